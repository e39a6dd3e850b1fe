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
CREATE OR REPLACE FUNCTION rowship.check_first_copy(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT has_rows FROM rowship.local_state) IS NOT TRUE THEN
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
  EXECUTE format($sql$
    WITH deleted AS (
      UPDATE rowship.tombstone_%s
      SET (origin, counter, version, edited_at) = (rowship.get_origin(), rowship.draw_counter(), version + 1, clock_timestamp())
      WHERE (compact_key, origin, counter) = (rowship.get_compact_key($5), $2, $3)
      RETURNING origin, counter, version, edited_at, token_epoch, token_holder)
    INSERT INTO rowship.outbox_%s SELECT *, $1, $2, $3, $4, $5 FROM deleted $sql$,
    table_id, pg_sequence_last_value('rowship.outbox_index')) USING table_id, origin, counter, shape_id, key_image;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  RETURN row_count > 0;
END $$;

-- Returns the image of a key or a row, unless it is too large.
CREATE OR REPLACE FUNCTION rowship.check_image(image bytea, max_bytes int, kind text, relation regclass) RETURNS bytea
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF length(image) > max_bytes THEN
    RAISE program_limit_exceeded USING
      MESSAGE = format('a %s of %s has %s bytes; Rowship replicates at most %s', kind, relation, length(image), max_bytes);
  END IF;
  RETURN image;
END $$;

-- See ChangeKind.
CREATE OR REPLACE FUNCTION rowship.limit_new_key(new_key text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN length(convert_to(new_key, 'UTF8')) <= ${max_new_key_bytes} THEN new_key ELSE '[]' END;
END $$;

-- Appends the changes of a cursor to the outbox in chunks that fit a page, closes it, and returns their count.
CREATE OR REPLACE FUNCTION rowship.append_chunks(changes refcursor, relation regclass) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  outbox_index bigint := pg_sequence_last_value('rowship.outbox_index');
  change rowship.outbox_change;
  first_change rowship.outbox_change;
  more_changes rowship.outbox_change[];
  chunk_bytes bigint;
  change_count bigint := 0;
BEGIN
  FETCH changes INTO change;
  WHILE change.table_id IS NOT NULL LOOP
    first_change := change;
    first_change.row_values := rowship.check_image(change.row_values, ${max_image_bytes}, 'row', relation);
    more_changes := NULL;
    chunk_bytes := pg_column_size(change);
    LOOP
      FETCH changes INTO change;
      chunk_bytes := (chunk_bytes + pg_column_size(change)) | 7;
      -- A change that is too large or has a null starts a chunk, where it is refused. All fields are null after the last.
      EXIT WHEN chunk_bytes > 8000
        OR num_nulls(change.version, change.edited_at, change.token_epoch, change.token_holder, change.base_origin, change.base_counter) > 0;
      more_changes := more_changes || change;
    END LOOP;
    ${append_chunk}
    change_count := change_count + 1 + coalesce(cardinality(more_changes), 0);
  END LOOP;
  CLOSE changes;
  RETURN change_count;
END $$;

-- A WAL sender whose memory fills up within an upsert evicts one subtransaction, and before PostgreSQL 17 it scans all
-- for that. If they have equal sizes, this repeats for each. An occasional marker makes one larger, so it streams them all.
CREATE OR REPLACE FUNCTION rowship.is_marker_due() RETURNS boolean LANGUAGE sql
RETURN date_part('microseconds', clock_timestamp())::int % 61 = 0;

-- Stores a row of a tombstone table as the successor of its key's present tombstone, and returns the latter.
CREATE OR REPLACE FUNCTION rowship.replace_tombstone(tombstone anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE
  later record := tombstone;
  earlier record;
BEGIN
  EXECUTE format('DELETE FROM %s WHERE compact_key = $1 RETURNING *', pg_typeof(tombstone)) INTO STRICT earlier USING later.compact_key;
  later.version := greatest(later.version, earlier.version + 1);
  later.token_epoch := greatest(later.token_epoch, rowship.get_next_epoch(earlier.token_epoch, earlier.token_holder, later.token_holder));
  EXECUTE format('INSERT INTO %s SELECT ($1).*', pg_typeof(tombstone)) USING later;
  RETURN earlier;
END $$;

-- Discards the stamp that an UPDATE has assigned, so that the stamp trigger can compare whole rows.
CREATE OR REPLACE FUNCTION rowship.restore_stamp() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  ${restore_stamp}
  RETURN NEW;
END $$;

-- Returns whether the stamp trigger is enabled, and is the last BEFORE trigger of each row's insert or update.
CREATE OR REPLACE FUNCTION rowship.query_stamp_final(relations regclass[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  -- An answer from a snapshot that precedes the triggers would stay in the session's plan.
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') AND EXISTS (SELECT FROM unnest(relations) relation
      WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = '~rowship_stamp')) THEN
    RAISE serialization_failure USING MESSAGE = format('%s or a partition became replicated after this transaction began', relations[1]);
  END IF;
  -- The bits of tgtype are 1 for ROW, 2 for BEFORE, 4 for INSERT and 16 for UPDATE.
  RETURN NOT EXISTS (SELECT FROM unnest(relations) relation WHERE '~rowship_stamp' IS DISTINCT FROM (
    SELECT tgname FROM pg_trigger WHERE tgrelid = relation AND tgtype & 3 = 3 AND tgtype & 20 <> 0 AND tgenabled IN ('O', 'A')
    ORDER BY tgname DESC LIMIT 1));
END $$;

-- A trigger's plan evaluates it once, like rowship.has_replica_triggers.
CREATE OR REPLACE FUNCTION rowship.is_stamp_final(VARIADIC relations regclass[]) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN rowship.query_stamp_final(relations);

-- PostgreSQL stores a custom setting as it was spelled, and as an empty string after its reset.
CREATE OR REPLACE FUNCTION rowship.get_boolean_setting(setting_name text) RETURNS boolean LANGUAGE sql STABLE
RETURN nullif(current_setting(setting_name, true), '')::boolean;

CREATE OR REPLACE FUNCTION rowship.normalize_query() RETURNS text LANGUAGE sql
RETURN lower(btrim(current_query(), E'; \t\r\n') COLLATE "C");

-- Returns whether a result of normalize_query is one INSERT or COPY without RETURNING.
CREATE OR REPLACE FUNCTION rowship.is_plain_insert(query_text text) RETURNS boolean LANGUAGE sql
RETURN query_text LIKE ANY ('{insert%,copy%}') AND query_text NOT LIKE ALL ('{%returning%,%;%}');

-- Returns whether the client's statement may have RETURNING, which would show a version before its restamp.
-- Its text is searched only once: false is kept for the statement, and true for the transaction.
CREATE OR REPLACE FUNCTION rowship.may_return_stamp() RETURNS boolean LANGUAGE sql
RETURN CASE WHEN current_setting('rowship.plain_statement', true) = timestamptz_send(statement_timestamp())::text THEN false
  WHEN current_setting('rowship.lookup_mode', true) = 'always' THEN true
  WHEN rowship.is_plain_insert(rowship.normalize_query())
  THEN set_config('rowship.plain_statement', timestamptz_send(statement_timestamp())::text, true) IS NULL
  ELSE set_config('rowship.lookup_mode', 'always', true) IS NOT NULL END;

CREATE OR REPLACE FUNCTION rowship.is_window_lookup_useful(counter bigint) RETURNS boolean LANGUAGE sql
RETURN counter < pg_sequence_last_value('rowship.lookup_limit') OR current_setting('transaction_isolation') = 'serializable';

-- Returns whether an insert with this counter is likely to find a tombstone, or must not be restamped.
-- The stored row is the same with either answer.
CREATE OR REPLACE FUNCTION rowship.is_lookup_useful(counter bigint) RETURNS boolean LANGUAGE sql
RETURN CASE WHEN counter < ${first_block_counter} THEN rowship.is_window_lookup_useful(counter)
  ELSE counter % 127 = 0 OR current_setting('rowship.lookup_mode', true) <> '' END
  OR pg_trigger_depth() > 1 OR rowship.may_return_stamp();

CREATE OR REPLACE FUNCTION rowship.extend_lookup_limit() RETURNS bigint LANGUAGE sql
RETURN setval('rowship.lookup_limit', pg_sequence_last_value('rowship.change_counter') + 10000);

-- Returns false only if the transaction has stamped no row of the relation. A partitioned table has no statistics.
CREATE OR REPLACE FUNCTION rowship.may_have_written(relation oid, is_partitioned boolean) RETURNS boolean LANGUAGE sql
RETURN (NOT rowship.has_statistics() OR CASE WHEN is_partitioned THEN pg_stat_get_xact_blocks_fetched('rowship.counter_owner'::regclass)
    ELSE pg_stat_get_xact_tuples_inserted(relation) + pg_stat_get_xact_tuples_updated(relation) END > 0)
  AND rowship.may_own_counters(true);

-- Returns the token epoch of an insert over a tombstone. A first token outranks a concurrent unprotected insert of its key.
CREATE OR REPLACE FUNCTION rowship.get_next_epoch(base_epoch int, base_holder int, holder int) RETURNS int LANGUAGE sql IMMUTABLE
RETURN base_epoch + (base_holder = 0 AND holder <> 0)::int;

REVOKE ALL ON FUNCTION rowship.redefine_has_rows, rowship.check_first_copy, rowship.capture_evicted_delete,
  rowship.check_image, rowship.limit_new_key, rowship.append_chunks, rowship.is_marker_due, rowship.replace_tombstone, rowship.query_stamp_final, rowship.is_stamp_final,
  rowship.normalize_query, rowship.is_plain_insert, rowship.is_window_lookup_useful,
  rowship.may_return_stamp, rowship.is_lookup_useful, rowship.extend_lookup_limit, rowship.may_have_written, rowship.get_next_epoch FROM PUBLIC;
