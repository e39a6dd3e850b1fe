-- Without it: a sequence in a restored file copy repeats its values until the agent starts

-- PostgreSQL writes this file only in initdb, and no copy can preserve the time of a file's last status change.
CREATE OR REPLACE FUNCTION rowship.read_directory_time() RETURNS timestamptz
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT change FROM pg_stat_file('PG_VERSION', true));
EXCEPTION WHEN insufficient_privilege THEN
  -- The function's owner is no longer a superuser.
  RETURN NULL;
END $$;
GRANT EXECUTE ON FUNCTION rowship.read_directory_time() TO PUBLIC;
