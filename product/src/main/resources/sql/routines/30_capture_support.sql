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

-- Returns the tombstone of a key, or a row of nulls. The table is often empty when the plan is cached,
-- and each insert adds a placeholder, so a sequential scan would make a series of inserts quadratic.
CREATE OR REPLACE FUNCTION rowship.find_tombstone(row_table_id int, key_image bytea) RETURNS rowship.tombstone
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  tombstone rowship.tombstone;
BEGIN
  SELECT * INTO tombstone FROM rowship.tombstone t
  WHERE t.table_id = row_table_id AND t.key = key_image AND t.placeholder_counter IS NULL;
  RETURN tombstone;
END $$;

-- Most inserted keys have no entry, and this lookup starts faster than find_tombstone.
CREATE OR REPLACE FUNCTION rowship.has_tombstone_entry(row_table_id int, key_image bytea) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
  PERFORM FROM rowship.tombstone t WHERE t.table_id = row_table_id AND t.key = key_image;
  RETURN FOUND;
END $$;

-- Writes the tombstone and the outbox row of a delete, and returns its counter. The arguments
-- describe the deleted row.
CREATE OR REPLACE FUNCTION rowship.capture_delete(
  deleted_table_id int, deleted_shape_id int, key_image bytea, relation regclass,
  old_origin bigint, old_counter bigint, old_version bigint, old_holder int, old_epoch bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  new_counter bigint := nextval('rowship.change_counter');
  new_version bigint := old_version + 1;
  deleted_at timestamptz := clock_timestamp();
  outbox_index bigint;
BEGIN
  -- Most keys have no entry, and this statement starts much faster than the next.
  INSERT INTO rowship.tombstone (origin, counter, version, edited_at, token_epoch, token_holder, table_id, key)
  VALUES (rowship.get_origin(), new_counter, new_version, deleted_at, old_epoch, old_holder, deleted_table_id, key_image)
  ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    INSERT INTO rowship.tombstone AS t (origin, counter, version, edited_at, token_epoch, token_holder, table_id, key)
    VALUES (rowship.get_origin(), new_counter, new_version, deleted_at, old_epoch, old_holder, deleted_table_id, key_image)
    ON CONFLICT ON CONSTRAINT tombstone_pkey DO UPDATE SET
      origin = excluded.origin, counter = excluded.counter, version = excluded.version, edited_at = excluded.edited_at,
      token_epoch = excluded.token_epoch, token_holder = excluded.token_holder, placeholder_counter = NULL
    -- A placeholder of this transaction that is newer than the deleted row belongs to a re-insert that
    -- a trigger made before this delete was captured.
    WHERE t.placeholder_counter IS NULL OR age(t.xmin) > 0
      OR NOT rowship.is_own_uncommitted_row(t.xmin)
      OR (old_origin = rowship.get_origin() AND t.placeholder_counter <= old_counter);
    IF NOT FOUND THEN
      RAISE triggered_data_change_violation USING
        MESSAGE = format('a trigger re-inserted a row of %s while the statement that deleted it was running', relation),
        HINT = 'Insert the row in a later statement, or from a deferred trigger.';
    END IF;
  END IF;
  ${append_delete}
  RETURN new_counter;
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

-- Returns whether a visible row with this xmin was written by the current transaction.
CREATE OR REPLACE FUNCTION rowship.is_own_uncommitted_row(row_xmin xid) RETURNS boolean LANGUAGE sql
RETURN pg_xact_status((pg_current_xact_id()::text::bigint - age(row_xmin))::text::xid8) = 'in progress';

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

REVOKE ALL ON FUNCTION rowship.redefine_has_rows, rowship.check_first_copy, rowship.find_tombstone, rowship.has_tombstone_entry,
  rowship.capture_delete, rowship.refuse_row, rowship.is_own_uncommitted_row, rowship.restamp_row FROM PUBLIC;
