-- Runs an applied update at its position among the AFTER triggers of a larger statement. See the class QueuedUpdates.
-- Replica triggers would inherit a SET clause, so these functions qualify every function and operator instead.

CREATE OR REPLACE FUNCTION rowship.run_queued_update() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  -- rowship.refuse_nested_write accepts one statement, and clears this.
  result pg_catalog.text := pg_catalog.set_config('rowship.runs_queued_update', 'on', true);
BEGIN
  DELETE FROM rowship.queued_update q WHERE q.ctid OPERATOR(pg_catalog.=) NEW.ctid;
  EXECUTE pg_catalog.textcat('EXECUTE ', pg_catalog.quote_ident(NEW.statement_name)) INTO result;
  IF result IS NULL THEN
    RAISE SQLSTATE 'RS004' USING MESSAGE = 'a busy row is not the base of its next change, so its batch is applied again';
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION rowship.fetch_row(source pg_catalog.refcursor) RETURNS record LANGUAGE plpgsql AS $$
DECLARE
  result record;
BEGIN
  FETCH source INTO result;
  RETURN result;
END $$;

REVOKE ALL ON FUNCTION rowship.run_queued_update, rowship.fetch_row FROM PUBLIC;

CREATE OR REPLACE TRIGGER run_queued_update AFTER INSERT ON rowship.queued_update FOR EACH ROW EXECUTE FUNCTION rowship.run_queued_update();
ALTER TABLE rowship.queued_update ENABLE REPLICA TRIGGER run_queued_update;
