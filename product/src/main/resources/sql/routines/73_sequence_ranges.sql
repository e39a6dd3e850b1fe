-- Gives this office its range of a sequence, and keeps the sequence above the values that it gave before a restore.

-- The position in each range at 10,000 values a second.
CREATE OR REPLACE FUNCTION rowship.get_range_clock() RETURNS bigint LANGUAGE sql
RETURN greatest(0, (date_part('epoch', clock_timestamp()) - 1735689600) * 1e4)::int8;

-- Returns how far a counter that is ahead of its clock must jump in a new incarnation. Each restore of one backup then
-- starts above what the earlier ones drew. If the earlier clock was ahead too, the low bits of the clock separate them.
CREATE OR REPLACE FUNCTION rowship.compute_counter_jump(clock bigint, earlier_clock bigint, period bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN CASE WHEN earlier_clock <= clock THEN clock - earlier_clock ELSE clock % period END;

CREATE OR REPLACE FUNCTION rowship.record_original_sequence(sequence regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO rowship.original_sequence SELECT sequence::text, value FROM pg_sequence_last_value(sequence) value WHERE value < 1::int8 << 51
  ON CONFLICT (name) DO UPDATE SET last_value = excluded.last_value;
END $$;

CREATE OR REPLACE FUNCTION rowship.assign_sequence_range(sequence regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  range_start bigint := rowship.get_office_id()::int8 << 51;
BEGIN
  PERFORM rowship.record_original_sequence(sequence);
  EXECUTE format('ALTER SEQUENCE %s AS bigint MINVALUE %s MAXVALUE %s START %s RESTART',
    sequence, range_start, range_start + (1::int8 << 44) - 1, range_start + rowship.get_range_clock());
END $$;

-- Advances the sequences that have this office's range to the clock, once in each incarnation.
CREATE OR REPLACE FUNCTION rowship.advance_sequence_ranges() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- A minute of the clock, which exceeds what concurrent callers draw between the read and setval.
  margin constant bigint := 600000;
  clock bigint := rowship.get_range_clock();
  s pg_sequence;
  next_value bigint;
BEGIN
  -- The lock excludes a second caller. The exception releases it at once.
  LOCK TABLE rowship.range_lock IN EXCLUSIVE MODE;
  IF pg_sequence_last_value('rowship.range_origin') IS DISTINCT FROM rowship.get_origin() THEN
    FOR s IN SELECT q.* FROM pg_sequence q JOIN pg_class c ON c.oid = seqrelid
      WHERE pg_has_role(relowner, 'USAGE') AND rowship.has_office_range(q) AND seqmin >> 51 = rowship.get_office_id()
    LOOP
      next_value := coalesce(pg_sequence_last_value(s.seqrelid), s.seqstart) + s.seqincrement;
      IF next_value < s.seqmin + clock THEN
        PERFORM setval(s.seqrelid, s.seqmin + clock);
      ELSIF next_value > s.seqmin + clock + margin THEN
        PERFORM setval(s.seqrelid, least(s.seqmax,
          next_value + margin + rowship.compute_counter_jump(clock, pg_sequence_last_value('rowship.range_clock'), 1::int8 << 30)));
      END IF;
    END LOOP;
    PERFORM setval('rowship.range_clock', clock), setval('rowship.range_origin', rowship.get_origin());
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

-- Gives this office's range to the key sequences of the tables, and to those that have another office's range.
CREATE OR REPLACE FUNCTION rowship.assign_sequence_ranges(tables regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.assign_sequence_range(seqrelid) FROM pg_sequence q JOIN pg_class c ON c.oid = seqrelid
  WHERE pg_has_role(relowner, 'USAGE') AND seqmin <> rowship.get_office_id()::int8 << 51
    AND (rowship.has_office_range(q) OR seqrelid IN (
      -- A head office of format 1 adds a table whose key is too narrow for the range.
      SELECT sequence FROM rowship.get_key_sequences(tables) JOIN pg_attribute ON attrelid = relation AND attname = column_name
      WHERE is_assignable GROUP BY sequence
      HAVING NOT bool_or((rowship.get_base_type(atttypid, atttypmod)).base_oid IN ('int2'::regtype, 'int4'::regtype))));
END $$;

-- For tables that already replicate. A sequence stays as it is if its use is a guess, or a column is too narrow for the range.
CREATE OR REPLACE FUNCTION rowship.find_missing_bound_ranges(tables regclass[]) RETURNS SETOF regclass
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT missing.sequence FROM (
    SELECT sequence, array_agg(relation) AS relations FROM rowship.get_key_sequences(tables, omits_ranged => true)
    WHERE is_bound GROUP BY sequence HAVING bool_and(is_assignable)) missing
  WHERE NOT EXISTS (SELECT FROM rowship.get_global_key_columns(missing.relations) JOIN pg_attribute ON attrelid = relation AND attname = column_name
    WHERE (rowship.get_base_type(atttypid, atttypmod)).base_oid IN ('int2'::regtype, 'int4'::regtype));
END $$;

CREATE OR REPLACE FUNCTION rowship.assign_bound_ranges(tables regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.assign_sequence_range(sequence) FROM rowship.find_missing_bound_ranges(tables) sequence;
END $$;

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

-- The agent calls this once it has advanced the sequences.
CREATE OR REPLACE FUNCTION rowship.record_directory_time() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  seconds bigint := rowship.get_directory_seconds();
BEGIN
  IF seconds IS NOT NULL AND seconds IS DISTINCT FROM pg_sequence_last_value('rowship.directory_time') THEN
    PERFORM rowship.record_restore();
    PERFORM setval('rowship.directory_time', seconds);
  END IF;
END $$;

-- IMMUTABLE lets each plan compute it once, so it costs nothing for a row.
CREATE OR REPLACE FUNCTION rowship.may_be_restored() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN rowship.is_restored();
END $$;

-- Returns whether a restored sequence has given key before it was advanced, which this function does.
-- A column that no sequence feeds only refers to an existing key.
CREATE OR REPLACE FUNCTION rowship.is_stale_key(key bigint, key_table regclass, key_column name) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF key >> 44 <> rowship.get_office_id() << 7 OR NOT rowship.is_restored()
      OR NOT EXISTS (SELECT FROM pg_sequence s WHERE rowship.has_office_range(s)) THEN
    RETURN false;
  END IF;
  PERFORM rowship.advance_sequence_ranges();
  IF key & ((1::int8 << 44) - 1) >= pg_sequence_last_value('rowship.range_clock') THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM rowship.get_key_sequences(ARRAY(SELECT relation FROM rowship.replicated_table WHERE definition IS NOT NULL))
    WHERE relation = key_table AND column_name = key_column);
END $$;

-- The same for a text that ends with a sequence's value. That value has 16 to 19 digits, and a prefix can end with more.
CREATE OR REPLACE FUNCTION rowship.has_stale_suffix(key text, key_table regclass, key_column name) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  digits text := substring(right(key, 19) COLLATE "C" FROM '[0-9]*$');
BEGIN
  FOR digit_count IN 16 .. length(digits) LOOP
    IF rowship.is_stale_key(least(right(digits, digit_count)::numeric, 9223372036854775807)::int8, key_table, key_column) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

REVOKE ALL ON FUNCTION rowship.assign_sequence_range, rowship.advance_sequence_ranges, rowship.assign_bound_ranges,
  rowship.get_directory_seconds, rowship.record_directory_time, rowship.is_restored, rowship.record_restore, rowship.record_original_sequence,
  rowship.is_slot_missing, rowship.may_be_restored, rowship.is_stale_key, rowship.has_stale_suffix FROM PUBLIC;
