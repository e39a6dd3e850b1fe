-- The parts of capture that are the same for every table. Only the triggers call them.

CREATE OR REPLACE FUNCTION rowship.redefine_has_rows() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION rowship.has_rows() RETURNS boolean LANGUAGE sql IMMUTABLE AS %L',
    'SELECT ' || NEW.has_rows);
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER redefine_has_rows AFTER UPDATE OF has_rows ON rowship.local_state
  FOR EACH ROW EXECUTE FUNCTION rowship.redefine_has_rows();
ALTER TABLE rowship.local_state ENABLE ALWAYS TRIGGER redefine_has_rows;

-- Reads the table, because the first copy is visible slightly before the plans are invalidated.
CREATE OR REPLACE FUNCTION rowship.check_first_copy(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT has_rows FROM rowship.local_state) THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('cannot write to %s: this office does not have its first copy of the rows', relation),
      HINT = 'Run "rowship status" to see the progress of the copy.';
  END IF;
END $$;

-- Captures the delete of an evicted row. Returns false if its tombstone no longer has the given change ID.
CREATE OR REPLACE FUNCTION rowship.capture_evicted_delete(table_id int, shape_id int, key_image bytea, origin bigint, counter bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_count int;
BEGIN
  PERFORM pg_current_xact_id();
  EXECUTE format($sql$
    WITH deleted AS (
      UPDATE rowship.tombstone_%s
      SET (origin, counter, version, edited_at) = (rowship.get_origin(), nextval('rowship.change_counter'), version + 1, clock_timestamp())
      WHERE (compact_key, origin, counter) = (rowship.get_compact_key($5), $2, $3)
      RETURNING origin, counter, version, edited_at, token_epoch, token_holder)
    INSERT INTO rowship.outbox_%s SELECT *, $1, $2, $3, $4, $5 FROM deleted $sql$,
    table_id, pg_sequence_last_value('rowship.outbox_index')) USING table_id, origin, counter, shape_id, key_image;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  RETURN row_count > 0;
END $$;

-- Raises the error for a row that failed a check. key_image is null if the key is unchanged.
CREATE OR REPLACE FUNCTION rowship.refuse_row(relation regclass, key_image bytea, values_image bytea) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF length(key_image) > ${max_key_bytes} THEN
    RAISE program_limit_exceeded USING MESSAGE = format('a key of %s has %s bytes; Rowship replicates at most %s',
      relation, length(key_image), ${max_key_bytes});
  ELSIF length(values_image) > ${max_image_bytes} THEN
    RAISE program_limit_exceeded USING MESSAGE = format('a row of %s has %s bytes; Rowship replicates at most %s',
      relation, length(values_image), ${max_image_bytes});
  END IF;
  RAISE triggered_action_exception USING MESSAGE = format('a trigger on %s changed or skipped the stamp of a row', relation);
END $$;

-- Corrects the stamp of a row whose key was deleted while the insert ran. The replica role suppresses
-- ordinary triggers, and restamp_triggers.sql exempts PostgreSQL's constraint checks from that.
CREATE OR REPLACE FUNCTION rowship.restamp_row(relation regclass, key_condition text, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET session_replication_role = replica AS $$
DECLARE
  row_count bigint;
BEGIN
  -- Only a superuser may name this parameter in the function's SET clause.
  SET LOCAL rowship.is_restamping = on;
  EXECUTE format('UPDATE %s t SET _version = ($1)._version, _token_holder = ($1)._token_holder,
    _token_epoch = ($1)._token_epoch WHERE %s AND t._origin = ($1)._origin AND t._origin_counter = ($1)._origin_counter',
    relation, key_condition) USING new_row;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  SET LOCAL rowship.is_restamping = off;
  IF row_count <> 1 THEN
    RAISE triggered_data_change_violation USING
      MESSAGE = format('a trigger changed a re-inserted row of %s while the statement that inserted it was running', relation),
      HINT = 'Change the row in a later statement, or from a deferred trigger.';
  END IF;
END $$;

REVOKE ALL ON FUNCTION rowship.redefine_has_rows, rowship.check_first_copy, 
  rowship.capture_evicted_delete, rowship.refuse_row, rowship.restamp_row FROM PUBLIC;
