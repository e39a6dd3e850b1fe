-- The default that set-up gives to a serial or identity key.

-- Returns an unused key in this office's 32-bit range. No clock fits into so few bits, so each incarnation
-- starts at another position, and a key that has a row or a tombstone moves the counter to a random one.
CREATE OR REPLACE FUNCTION rowship.draw_narrow_key(sequence regclass) RETURNS int
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  range_size constant int := CASE WHEN ${office_id} < 64 THEN 1 << 24 ELSE 1 << 18 END;
  range_start constant int := ${office_id} * range_size + CASE WHEN ${office_id} < 64 THEN 0 ELSE 1 << 30 END;
  lookup text;
  key int;
  is_used boolean;
BEGIN
  SELECT 'SELECT ' || coalesce(string_agg(format('EXISTS (SELECT FROM %s WHERE %I = $1) OR EXISTS (SELECT FROM rowship.tombstone_%s WHERE compact_key = int8send($1))',
    relation, attname, table_id), ' OR '), 'false') INTO lookup
  FROM pg_depend JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid
    JOIN rowship.replicated_table ON relation = adrelid JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
  WHERE refclassid = 'pg_class'::regclass AND refobjid = sequence;
  FOR attempt IN 1 .. 1000 LOOP
    key := range_start + (nextval('rowship.narrow_key_counter') + (rowship.get_origin() & (range_size - 1))) % range_size;
    EXECUTE lookup INTO is_used USING key;
    IF NOT is_used THEN
      PERFORM rowship.restore_lastval(key);
      RETURN key;
    END IF;
    PERFORM setval('rowship.narrow_key_counter', 1 + (random() * range_size)::int);
  END LOOP;
  RAISE sequence_generator_limit_exceeded USING MESSAGE = format('this office has used its %s 32-bit keys of %s', range_size, sequence),
    HINT = 'Widen the column to bigint, and give its sequence the comment ''rowship: default-only''.';
END $$;

-- Returns a new key by the mode of the sequence, and makes currval return it. It changes no sequence that has no mode.
CREATE OR REPLACE FUNCTION rowship.draw_key(sequence regclass) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  options record := pg_sequence_parameters(sequence);
  key bigint;
BEGIN
  IF options.minimum_value = rowship.get_range_start() THEN
    IF rowship.are_ranges_advanced() THEN
      key := nextval(sequence);
      IF key - rowship.get_range_start() > pg_sequence_last_value('rowship.range_floor') THEN
        RETURN key;
      END IF;
    END IF;
    PERFORM rowship.advance_sequence_ranges();
    RETURN nextval(sequence);
  ELSIF options.increment < 9223372036854775807 THEN
    RETURN rowship.next_key();
  END IF;
  RETURN setval(sequence, CASE WHEN options.data_type = 'int4'::regtype THEN rowship.draw_narrow_key(sequence) ELSE rowship.next_key() END);
END $$;

-- The agent has the privileges of the table's owner, and may lack those on another role's sequence.
CREATE OR REPLACE FUNCTION rowship.format_key_default(relation regclass, sequence regclass) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN CASE WHEN (SELECT relowner FROM pg_class WHERE oid = relation) = (SELECT relowner FROM pg_class WHERE oid = sequence)
  THEN format('rowship.draw_key(%L)', sequence) ELSE 'rowship.next_key()' END;

REVOKE ALL ON FUNCTION rowship.draw_narrow_key FROM PUBLIC;
