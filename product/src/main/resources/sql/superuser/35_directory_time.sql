-- Without it: a sequence in a restored file copy repeats its values until the agent starts

-- PostgreSQL writes this file only in initdb, and no copy can preserve the time of a file's last status change.
CREATE OR REPLACE FUNCTION rowship.read_directory_time() RETURNS timestamptz
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT change FROM pg_stat_file('PG_VERSION', true));
GRANT EXECUTE ON FUNCTION rowship.read_directory_time() TO PUBLIC;
