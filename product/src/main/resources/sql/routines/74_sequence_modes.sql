-- Sets the options of the application's sequences by their modes. See 71_sequences.sql.

-- Keeps the highest value that a sequence has given without a mode, or 0.
CREATE OR REPLACE FUNCTION rowship.record_original_value(sequence_name text, original_value bigint) RETURNS void LANGUAGE sql AS $$
  INSERT INTO rowship.original_sequence AS o VALUES (sequence_name, original_value)
  ON CONFLICT (name) DO UPDATE SET last_value = greatest(o.last_value, excluded.last_value);
$$;

-- Returns the value above which a sequence must continue once it loses its mode. restore_action has its name before any rename.
-- If no value was recorded, as before format 3, only this office's range is known to be unused.
CREATE OR REPLACE FUNCTION rowship.find_original_value(sequence regclass, restore_action text) RETURNS bigint
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(max(last_value), CASE WHEN rowship.get_current_mode(sequence) IN ('ranged', 'default-only')
    THEN greatest(pg_sequence_last_value(sequence), rowship.get_range_start() + rowship.get_range_clock()) ELSE 0 END)
  FROM rowship.original_sequence WHERE name = sequence::text OR strpos(restore_action, quote_literal(name)) > 0;
$$;

CREATE OR REPLACE FUNCTION rowship.set_sequence_mode(sequence regclass, mode text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  earlier_mode text := rowship.get_current_mode(sequence);
  increment bigint := CASE WHEN earlier_mode <> 'ranged' THEN 1 ELSE (SELECT abs(seqincrement) FROM pg_sequence WHERE seqrelid = sequence) END;
  last_value bigint := coalesce(pg_sequence_last_value(sequence), 0);
  start_counter bigint;
BEGIN
  IF earlier_mode IS NULL AND last_value < 1::int8 << 51 THEN
    PERFORM rowship.record_original_value(sequence::text, last_value);
  END IF;
  IF mode = 'ranged' THEN
    PERFORM rowship.advance_sequence_ranges() WHERE NOT rowship.are_ranges_advanced();
    start_counter := rowship.compute_current_floor(rowship.get_range_clock());
    EXECUTE format('ALTER SEQUENCE %s AS bigint INCREMENT %s NO CYCLE MINVALUE %s MAXVALUE %s START %s RESTART', sequence, increment,
      rowship.get_range_start(), rowship.get_range_start() | ((1::int8 << 48) - 1), rowship.get_range_start() + start_counter);
    -- The first block of keys ends with the first value.
    PERFORM rowship.raise_sequence(sequence, start_counter);
    PERFORM rowship.add_sequence_position(sequence);
  ELSE
    EXECUTE format('ALTER SEQUENCE %s AS %s INCREMENT 9223372036854775807 NO CYCLE CACHE 1 NO MINVALUE NO MAXVALUE START 1 RESTART',
      sequence, CASE mode WHEN '32-bit' THEN 'integer' ELSE 'bigint' END);
    PERFORM setval(sequence, 1);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION rowship.has_narrow_keys(tables regclass[]) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM rowship.get_global_key_columns(tables) JOIN pg_attribute ON attrelid = relation AND attname = column_name
  WHERE (rowship.get_base_type(atttypid, atttypmod)).base_oid IN ('int2'::regtype, 'int4'::regtype));

-- Returns the sequences whose options must change for the tables, and those that have another office's range.
-- One that feeds a column that is too narrow, as an earlier format permitted, stays as it is.
CREATE OR REPLACE FUNCTION rowship.find_pending_modes(tables regclass[]) RETURNS TABLE (sequence regclass, mode text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH use AS MATERIALIZED (
    SELECT sequence, mode, array_agg(relation) FILTER (WHERE is_bound) AS relations FROM rowship.get_sequence_uses(tables) GROUP BY 1, 2),
  target AS MATERIALIZED (
    SELECT sequence, seqmin, relations, rowship.get_current_mode(sequence) AS current_mode, CASE
      WHEN use.mode = 'ranged' OR use.mode <> 'local' AND relations IS NOT NULL THEN use.mode
      WHEN rowship.has_office_range(s) THEN 'ranged'
      WHEN use.mode IS NULL AND rowship.is_declared_ranged(sequence) AND sequence NOT IN (SELECT sequence FROM rowship.list_sequence_links()
        WHERE tables = '{}' OR coalesce(pg_partition_root(relation), relation) IN (SELECT relation FROM rowship.replicated_table)) THEN 'ranged' END AS mode
    FROM rowship.list_application_sequences() JOIN pg_sequence s ON seqrelid = sequence JOIN pg_class c ON c.oid = seqrelid LEFT JOIN use USING (sequence)
    WHERE pg_has_role(relowner, 'USAGE'))
  SELECT sequence, mode FROM target
  WHERE mode IS NOT NULL AND (mode IS DISTINCT FROM current_mode
      -- A sequence from a schema dump gives its first value whatever its increment.
      OR CASE WHEN mode = 'ranged' THEN seqmin <> rowship.get_range_start() ELSE pg_sequence_last_value(sequence) IS NULL END)
    AND (current_mode = 'ranged' OR NOT (SELECT rowship.has_narrow_keys(tables)) OR NOT rowship.has_narrow_keys(relations))
    -- A local table's sequence must fit into its columns, and into those that reference them.
    AND CASE WHEN mode IS NULL OR current_mode = 'ranged' OR relations IS NOT NULL THEN true ELSE NOT EXISTS (
      SELECT FROM rowship.list_sequence_links() l JOIN pg_attribute ON (attrelid, attnum) = (relation, column_number)
      WHERE CASE WHEN l.sequence = target.sequence THEN (rowship.get_base_type(atttypid, atttypmod)).base_oid IN ('int2'::regtype, 'int4'::regtype)
        OR rowship.has_narrow_keys(ARRAY[relation]) END) END;
$$;

CREATE OR REPLACE FUNCTION rowship.assign_sequence_modes(tables regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.set_sequence_mode(sequence, mode) FROM rowship.find_pending_modes(tables);
END $$;

-- Returns what another office needs to treat the sequences of the replicated tables alike.
CREATE OR REPLACE FUNCTION rowship.export_sequence_modes() RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(jsonb_agg(exported), '[]') FROM (
    SELECT sequence::text AS name, mode, last_value AS original_value, rowship.is_declared_ranged(sequence) AS is_declared
    FROM (SELECT sequence, mode FROM rowship.get_sequence_uses(rowship.list_root_tables())
      UNION SELECT sequence, 'ranged' FROM rowship.list_application_sequences() WHERE rowship.is_declared_ranged(sequence)) use LEFT JOIN rowship.original_sequence o ON o.name = sequence::text
    WHERE mode IS NOT NULL) exported;
$$;

CREATE OR REPLACE FUNCTION rowship.import_sequence_modes(exported jsonb) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO rowship.head_sequence SELECT name, mode, is_declared IS TRUE FROM jsonb_to_recordset(exported) s (name text, mode text, is_declared boolean)
  ON CONFLICT (name) DO UPDATE SET mode = excluded.mode, is_declared = excluded.is_declared;
  SELECT rowship.record_original_value(name, original_value) FROM jsonb_to_recordset(exported) s (name text, original_value bigint)
  WHERE original_value IS NOT NULL;
$$;

REVOKE ALL ON FUNCTION rowship.record_original_value, rowship.find_original_value, rowship.set_sequence_mode, rowship.assign_sequence_modes,
  rowship.export_sequence_modes, rowship.import_sequence_modes FROM PUBLIC;
