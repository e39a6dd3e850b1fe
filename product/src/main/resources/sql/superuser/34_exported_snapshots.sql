-- Without it: a dump from an exported snapshot can lack outbox entries
CREATE OR REPLACE FUNCTION rowship.list_exported_snapshots() RETURNS SETOF text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ SELECT pg_ls_dir('pg_snapshots') $$;
REVOKE ALL ON FUNCTION rowship.list_exported_snapshots() FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.list_exported_snapshots() TO ${agent};
