-- Without it: the agent cannot repair its publication if that is dropped or altered
CREATE OR REPLACE FUNCTION rowship.restore_publication() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DROP PUBLICATION IF EXISTS rowship_outbox;
  CREATE PUBLICATION rowship_outbox FOR TABLE ONLY rowship.outbox_0, ONLY rowship.outbox_1, ONLY rowship.outbox_2
    WITH (publish = 'insert');
END $$;
REVOKE ALL ON FUNCTION rowship.restore_publication FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.restore_publication TO ${agent};
