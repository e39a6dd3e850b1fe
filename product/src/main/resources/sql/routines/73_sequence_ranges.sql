-- Keeps the ranged sequences above the values that they gave before a restore. Each incarnation is treated as one,
-- because a snapshot of the disk looks like a crash. A counter is a value less rowship.get_range_start().

-- The counter at 100,000 values a second.
CREATE OR REPLACE FUNCTION rowship.get_range_clock() RETURNS bigint LANGUAGE sql
RETURN greatest(0, (date_part('epoch', clock_timestamp()) - 1735689600) * 1e5)::int8;

-- Returns how far a counter that is ahead of its clock must jump in a new incarnation. Each restore of one backup then
-- starts above what the earlier ones drew. A clock that has gone back can show the same time after each restore, so the jump
-- is then random and below period, a power of 2. Unlike random(), a UUID ignores setseed().
CREATE OR REPLACE FUNCTION rowship.compute_counter_jump(clock bigint, earlier_clock bigint, period bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN earlier_clock <= clock AND clock > 0 THEN clock - earlier_clock ELSE uuid_hash_extended(gen_random_uuid(), 0) & (period - 1) END;

CREATE OR REPLACE FUNCTION rowship.are_ranges_advanced() RETURNS boolean LANGUAGE sql
RETURN pg_sequence_last_value('rowship.range_origin') IS NOT DISTINCT FROM rowship.get_origin();

CREATE OR REPLACE FUNCTION rowship.list_ranged_sequences() RETURNS TABLE (sequence regclass, increment bigint, start_counter bigint, counter bigint)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT seqrelid, seqincrement, seqstart - seqmin, coalesce(pg_sequence_last_value(seqrelid), seqstart) - seqmin
  FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
  WHERE seqmin = rowship.get_range_start() AND pg_has_role(relowner, 'USAGE') AND relpersistence <> 't';
$$;

-- Returns the floor of the last advance, plus the clock's progress since then.
CREATE OR REPLACE FUNCTION rowship.compute_current_floor(clock bigint) RETURNS bigint LANGUAGE sql
RETURN greatest(clock,
  pg_sequence_last_value('rowship.range_floor') + rowship.compute_counter_jump(clock, pg_sequence_last_value('rowship.range_clock'), 1::int8 << 33));

-- setval can put a sequence below the floor, as a tool does that resets it to the table's highest key after a restore.
CREATE OR REPLACE FUNCTION rowship.needs_advance() RETURNS boolean LANGUAGE sql
RETURN NOT rowship.are_ranges_advanced() OR EXISTS (SELECT FROM rowship.list_ranged_sequences() WHERE counter < pg_sequence_last_value('rowship.range_floor'));

-- Sets the ranged sequences to a common floor if that is needed. A later restore of one backup gets a higher floor.
CREATE OR REPLACE FUNCTION rowship.advance_sequence_ranges() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- Exceeds what concurrent callers draw between the read and setval.
  margin constant bigint := 10000;
  clock bigint := rowship.get_range_clock();
  new_floor bigint;
  earlier_floor bigint;
  span bigint;
BEGIN
  -- The lock excludes a second caller. The exception releases it at once.
  LOCK TABLE rowship.range_lock IN EXCLUSIVE MODE;
  IF rowship.needs_advance() THEN
    new_floor := rowship.compute_current_floor(clock);
    earlier_floor := pg_sequence_last_value('rowship.range_floor');
    -- A sequence that was set near its end must not exhaust the others.
    SELECT greatest(new_floor, max(greatest(counter, new_floor + counter - greatest(earlier_floor, start_counter)) + increment)) + margin
    INTO new_floor FROM rowship.list_ranged_sequences() WHERE counter < 7::int8 << 45;
    -- Each sequence is read just before it is set, so the span includes concurrent calls.
    SELECT max(position - p.counter) INTO span
    FROM rowship.list_ranged_sequences() s LEFT JOIN rowship.sequence_position p USING (sequence), rowship.raise_sequence(sequence, new_floor) position;
    -- The first advance of an incarnation has seen all stale values.
    PERFORM setval('rowship.unrecorded_span', greatest(span, 0)) WHERE NOT rowship.are_ranges_advanced();
    PERFORM setval('rowship.range_floor', new_floor),
      setval('rowship.range_clock', greatest(clock, pg_sequence_last_value('rowship.range_clock'))), setval('rowship.range_origin', rowship.get_origin());
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

-- Moves a ranged sequence to min_counter unless it is beyond it, and returns its earlier counter.
CREATE OR REPLACE FUNCTION rowship.raise_sequence(sequence regclass, min_counter bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  counter bigint := pg_sequence_last_value(sequence) - rowship.get_range_start();
BEGIN
  PERFORM setval(sequence, rowship.get_range_start() + min_counter) WHERE (counter >= min_counter) IS NOT TRUE;
  RETURN counter;
END $$;

-- Returns the counters that the sequence may have given before an advance. It had given the recorded counter before any backup
-- that has the record, so a block that an application has kept across a restart is not stale. The last term covers the rest of a block.
CREATE OR REPLACE FUNCTION rowship.get_stale_counters(p rowship.sequence_position) RETURNS int8multirange LANGUAGE sql
RETURN p.stale_counters + coalesce((
  SELECT int8multirange(int8range(p.counter, least(range_floor, p.counter + span + 4 * seqincrement * seqcache), '(]'))
  FROM pg_sequence, pg_sequence_last_value('rowship.unrecorded_span') span, pg_sequence_last_value('rowship.range_floor') range_floor
  WHERE seqrelid = p.sequence AND p.origin <> rowship.get_origin() AND span > 0 AND p.counter < range_floor), '{}');

CREATE OR REPLACE FUNCTION rowship.add_sequence_position(new_sequence regclass) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO rowship.sequence_position SELECT seqrelid, rowship.get_origin(), pg_sequence_last_value(seqrelid) - seqmin
  FROM pg_sequence WHERE seqrelid = new_sequence AND seqmin = rowship.get_range_start() ON CONFLICT DO NOTHING;
$$;

-- Does nothing while DDL locks or drops a sequence. An outdated record only makes more keys stale.
CREATE OR REPLACE FUNCTION rowship.record_sequence_positions() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '10ms' SET jit = off AS $$
BEGIN
  PERFORM rowship.advance_sequence_ranges() WHERE rowship.needs_advance();
  DELETE FROM rowship.sequence_position WHERE sequence NOT IN (SELECT seqrelid FROM pg_sequence WHERE seqmin = rowship.get_range_start());
  INSERT INTO rowship.sequence_position AS p
  SELECT sequence, rowship.get_origin(), counter FROM rowship.list_ranged_sequences()
  WHERE (sequence, rowship.get_origin(), counter) NOT IN (SELECT sequence, origin, counter FROM rowship.sequence_position)
  ON CONFLICT (sequence) DO UPDATE SET (origin, counter, stale_counters) = (excluded.origin, excluded.counter, rowship.get_stale_counters(p));
EXCEPTION WHEN lock_not_available OR internal_error OR insufficient_privilege THEN
END $$;

-- Returns whether a ranged sequence can have given key in this incarnation, and so no earlier incarnation can.
CREATE OR REPLACE FUNCTION rowship.is_fresh_key(key bigint) RETURNS boolean LANGUAGE sql
RETURN key >> 48 = rowship.get_range_start() >> 48 AND rowship.are_ranges_advanced() AND EXISTS (SELECT FROM rowship.list_ranged_sequences()
  WHERE key & ((1::int8 << 48) - 1) BETWEEN pg_sequence_last_value('rowship.range_floor') AND counter);

-- The planner inlines this part of the next function.
CREATE OR REPLACE FUNCTION rowship.may_be_stale_key(key bigint) RETURNS boolean LANGUAGE sql
RETURN key >> 48 = rowship.get_range_start() >> 48
  AND (NOT rowship.are_ranges_advanced() OR key - rowship.get_range_start() <= pg_sequence_last_value('rowship.range_floor'));

-- Returns whether the column's sequence may have given key before it was advanced, which this function does.
-- A column that no sequence feeds only refers to an existing key.
CREATE OR REPLACE FUNCTION rowship.is_stale_key(key bigint, key_table regclass, key_column name) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  stale_sequences oid[];
  cache_name text;
BEGIN
  IF NOT rowship.may_be_stale_key(key) THEN
    RETURN false;
  ELSIF NOT rowship.are_ranges_advanced() THEN
    PERFORM rowship.advance_sequence_ranges();
  END IF;
  stale_sequences := ARRAY(SELECT sequence FROM rowship.sequence_position p WHERE rowship.get_stale_counters(p) @> key - rowship.get_range_start());
  IF stale_sequences = '{}' OR rowship.get_boolean_setting('rowship.accept_stale_keys') THEN
    RETURN false;
  END IF;
  -- The query takes milliseconds, so the transaction keeps its result.
  cache_name := 'rowship.key_sequences_' || md5(key_table::oid || ' ' || key_column);
  IF coalesce(current_setting(cache_name, true), '') = '' THEN
    PERFORM set_config(cache_name, ARRAY(SELECT sequence::oid FROM rowship.get_sequence_uses(rowship.list_root_tables())
      WHERE relation = key_table AND coalesce(column_name, key_column) = key_column)::text, true);
  END IF;
  RETURN stale_sequences && current_setting(cache_name)::oid[];
END $$;

CREATE OR REPLACE FUNCTION rowship.may_have_stale_suffix(key text) RETURNS boolean LANGUAGE sql
RETURN octet_length(key) >= 16 AND ltrim(right(key, 16) COLLATE "C", '0123456789') = '';

-- Like is_stale_key, for a text that ends with a sequence's value. That value has 16 to 19 digits, and a prefix can end with more.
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

CREATE OR REPLACE FUNCTION rowship.raise_stale_key_error(key_table regclass, key_column name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE serialization_failure USING
    MESSAGE = format('the key %I of %s was drawn around a start of the database, and may have been issued before if that was a restore', key_column, key_table),
    HINT = 'The sequence has been advanced. Draw a new key, and repeat the transaction. If the key is not from nextval, set rowship.accept_stale_keys = on.';
END $$;

REVOKE ALL ON FUNCTION rowship.advance_sequence_ranges, rowship.raise_sequence, rowship.record_sequence_positions, rowship.list_ranged_sequences,
  rowship.needs_advance, rowship.add_sequence_position, rowship.is_fresh_key, rowship.is_stale_key, rowship.has_stale_suffix FROM PUBLIC;
