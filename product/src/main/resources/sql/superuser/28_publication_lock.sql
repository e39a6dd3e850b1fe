-- Without it: an insert that is open while its table joins or leaves a publication can miss a remote delete of its key

-- A publication changes the result of rowship.needs_placeholders, so its DDL must wait for the table's writers.
CREATE OR REPLACE FUNCTION rowship.lock_published_tables() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  published regclass;
BEGIN
  FOR published IN
    SELECT DISTINCT g.tgrelid FROM pg_publication p, pg_get_publication_tables(p.pubname::text) member, pg_trigger g
    WHERE g.tgrelid = member.relid AND g.tgname = '~rowship_stamp'
  LOOP
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', published);
  END LOOP;
END $$;

REVOKE ALL ON FUNCTION rowship.lock_published_tables FROM PUBLIC;
DROP EVENT TRIGGER IF EXISTS rowship_before_publication;
CREATE EVENT TRIGGER rowship_before_publication ON ddl_command_start
  WHEN TAG IN ('ALTER PUBLICATION', 'DROP PUBLICATION') EXECUTE FUNCTION rowship.lock_published_tables();
DROP EVENT TRIGGER IF EXISTS rowship_after_publication;
CREATE EVENT TRIGGER rowship_after_publication ON ddl_command_end
  WHEN TAG IN ('CREATE PUBLICATION', 'ALTER PUBLICATION') EXECUTE FUNCTION rowship.lock_published_tables();
