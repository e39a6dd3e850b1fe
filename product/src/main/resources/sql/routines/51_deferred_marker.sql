-- Attributes the writes of deferred triggers to the resolution that queued them. PostgreSQL fires deferred triggers in the
-- order of their events, so a start marker and an end marker, which are deferred triggers too, enclose a resolution's.

-- Makes the capture triggers log the rows that this transaction replaces for a conflict. A null conflict_id ends that.
CREATE OR REPLACE FUNCTION rowship.set_resolving_conflict(conflict_id bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF conflict_id IS NOT NULL THEN
    -- The caller can have made all constraints immediate, and deferred some of its own again.
    SET CONSTRAINTS rowship.fire_deferred_marker DEFERRED;
    PERFORM set_config('rowship.deferred_conflict', conflict_id::text, true);
  END IF;
  INSERT INTO rowship.deferred_marker SELECT NULL::bigint WHERE current_setting('rowship.resolving_conflict', true) <> '';
  INSERT INTO rowship.deferred_marker SELECT $1 WHERE $1 IS NOT NULL;
  PERFORM set_config('rowship.resolving_conflict', concat(conflict_id), true);
END $$;

-- SET CONSTRAINTS fires named triggers without the markers. Their writes count for the last conflict whose markers are pending.
-- Returns the conflict for which the running capture trigger must log its rows, or null.
CREATE OR REPLACE FUNCTION rowship.find_resolving_conflict() RETURNS bigint LANGUAGE plpgsql SET standard_conforming_strings = on AS $$
DECLARE
  call_stack text;
BEGIN
  IF current_setting('rowship.resolving_conflict', true) <> '' THEN
    RETURN current_setting('rowship.resolving_conflict');
  ELSIF pg_trigger_depth() < 2 THEN
    RETURN NULL;
  END IF;
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  RETURN CASE WHEN concat_ws(' ', call_stack, current_query()) ~* '\mset\s+constraints\M(?!\s+all\M)' THEN current_setting('rowship.deferred_conflict') END;
END $$;
REVOKE ALL ON FUNCTION rowship.find_resolving_conflict FROM PUBLIC;

-- The enclosed triggers can queue further ones, so each marker queues a successor. The end marker deletes both successors
-- if nothing was written between them, which their command IDs show. A marker that fires inside the insert of its
-- predecessor is not deferred, and neither are the other triggers then.
CREATE OR REPLACE FUNCTION rowship.fire_deferred_marker() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  successor record;
  start_successor text[] := string_to_array(current_setting('rowship.start_marker', true), ' ');
BEGIN
  DELETE FROM rowship.deferred_marker WHERE ctid = NEW.ctid;
  IF NOT FOUND THEN
    RETURN NULL;
  ELSIF (pg_trigger_depth() > NEW.predecessor_depth) IS NOT TRUE THEN
    INSERT INTO rowship.deferred_marker VALUES (NEW.conflict_id, pg_trigger_depth()) RETURNING ctid AS tid, cmin::text::bigint AS command_id INTO successor;
    IF NEW.conflict_id IS NOT NULL THEN
      PERFORM set_config('rowship.start_marker', concat_ws(' ', successor.tid, successor.command_id), true);
    ELSIF (successor.command_id > start_successor[2]::bigint + 2) IS NOT TRUE THEN
      DELETE FROM rowship.deferred_marker WHERE ctid IN (successor.tid, start_successor[1]::tid);
    END IF;
  END IF;
  IF NEW.conflict_id IS NULL THEN
    PERFORM set_config('rowship.start_marker', '', true), set_config('rowship.deferred_conflict', '', true);
  END IF;
  PERFORM set_config('rowship.resolving_conflict', concat(NEW.conflict_id), true);
  RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION rowship.fire_deferred_marker FROM PUBLIC;

DROP TRIGGER IF EXISTS fire_deferred_marker ON rowship.deferred_marker;
CREATE CONSTRAINT TRIGGER fire_deferred_marker AFTER INSERT ON rowship.deferred_marker DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION rowship.fire_deferred_marker();
