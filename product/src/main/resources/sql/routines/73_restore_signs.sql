-- Recognizes a restore. A snapshot of the disk has none of these signs.

-- A base backup, a dump and a standby lack the slot, until the agent has started.
CREATE OR REPLACE FUNCTION rowship.is_slot_missing() RETURNS boolean LANGUAGE sql
RETURN NOT EXISTS (SELECT FROM rowship.local_state JOIN pg_replication_slots s ON s.slot_name::text = local_state.slot_name WHERE database = current_database());

-- Returns null until "rowship upgrade" has run.
CREATE OR REPLACE FUNCTION rowship.get_directory_seconds() RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF to_regprocedure('rowship.read_directory_time()') IS NULL THEN
    RETURN NULL;
  END IF;
  RETURN extract(epoch FROM rowship.read_directory_time());
END $$;

-- A file copy has its slot. A snapshot of the disk also has the file times, and so cannot be told from a crash.
CREATE OR REPLACE FUNCTION rowship.is_restored() RETURNS boolean LANGUAGE sql
RETURN rowship.is_slot_missing() OR (rowship.get_directory_seconds() <> pg_sequence_last_value('rowship.directory_time')) IS TRUE;

-- Returns whether this incarnation began with a restore, also once the agent has removed the signs of it.
CREATE OR REPLACE FUNCTION rowship.record_restore() RETURNS boolean LANGUAGE sql
RETURN CASE WHEN rowship.is_restored() THEN setval('rowship.restored_origin', rowship.get_origin())
  ELSE pg_sequence_last_value('rowship.restored_origin') END IS NOT DISTINCT FROM rowship.get_origin();

CREATE OR REPLACE FUNCTION rowship.record_directory_time() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  seconds bigint := rowship.get_directory_seconds();
BEGIN
  IF seconds IS NOT NULL AND seconds IS DISTINCT FROM pg_sequence_last_value('rowship.directory_time') THEN
    PERFORM rowship.record_restore();
    PERFORM setval('rowship.directory_time', seconds);
  END IF;
END $$;

REVOKE ALL ON FUNCTION rowship.get_directory_seconds, rowship.record_directory_time, rowship.is_restored, rowship.record_restore,
  rowship.is_slot_missing FROM PUBLIC;
