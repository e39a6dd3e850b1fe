-- Looks rows up by a key such as {"id": 7}, with the caller's privileges.

-- Returns the primary key's columns, in order. PL/pgSQL keeps the plan for the whole session.
CREATE OR REPLACE FUNCTION rowship.get_key_columns(relation regclass) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN (SELECT array_agg(a.attname::text ORDER BY k.position)
    FROM pg_constraint c, unnest(c.conkey) WITH ORDINALITY k (attnum, position), pg_attribute a
    WHERE c.conrelid = relation AND c.contype = 'p' AND a.attrelid = relation AND a.attnum = k.attnum);
END $$;

-- Returns an SQL condition on the alias t that selects the row with this key.
CREATE OR REPLACE FUNCTION rowship.get_key_condition(relation regclass, key jsonb) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  key_columns text[] := rowship.get_key_columns(relation);
BEGIN
  IF NOT EXISTS (SELECT FROM rowship.replicated_table r WHERE r.relation = get_key_condition.relation) THEN
    RAISE invalid_parameter_value USING MESSAGE = format('table %s is not replicated', relation);
  END IF;
  IF jsonb_typeof(key) IS DISTINCT FROM 'object' OR NOT jsonb_strip_nulls(key) ?& key_columns OR key - key_columns <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('key %s must be a JSON object with exactly the primary key columns of %s: %s',
      key, relation, array_to_string(key_columns, ', '));
  END IF;
  RETURN (SELECT string_agg(format('t.%I = %L', name, key ->> name), ' AND ') FROM unnest(key_columns) name);
END $$;

-- Like to_jsonb. A value that jsonb cannot hold, or whose type's cast to json fails, becomes its text form.
CREATE OR REPLACE FUNCTION rowship.convert_to_jsonb(value anyelement) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(value);
EXCEPTION WHEN OTHERS THEN
  RETURN to_jsonb(concat(value));
END $$;

-- Like convert_to_jsonb for a literal, which stays a string if the type rejects it.
CREATE OR REPLACE FUNCTION rowship.convert_text_to_jsonb(literal text, type_name text) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  converted_value jsonb;
BEGIN
  EXECUTE format('SELECT pg_catalog.to_jsonb(%s)', rowship.get_literal_sql('$1', type_name::regtype::text)) INTO converted_value USING literal;
  RETURN converted_value;
EXCEPTION WHEN OTHERS THEN
  RETURN to_jsonb(literal);
END $$;

-- Like convert_to_jsonb for each column of a table's row.
CREATE OR REPLACE FUNCTION rowship.convert_row_to_jsonb(table_row anyelement) RETURNS jsonb
LANGUAGE plpgsql STABLE SET extra_float_digits = 3 AS $$
DECLARE
  converted_row jsonb;
BEGIN
  RETURN to_jsonb(table_row);
EXCEPTION WHEN OTHERS THEN
  EXECUTE format('SELECT pg_catalog.to_jsonb(r.*) FROM (SELECT %s) r',
    (SELECT string_agg(format('rowship.convert_to_jsonb(($1).%1$I) AS %1$I', attname), ', ')
      FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.typrelid = attrelid
      WHERE t.oid = pg_typeof(table_row) AND attnum > 0 AND NOT attisdropped))
  INTO converted_row USING table_row;
  RETURN converted_row;
END $$;

-- Returns the row with its stamp, or null if there is none.
CREATE OR REPLACE FUNCTION rowship.get_stamped_row(relation regclass, key jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stamped_row jsonb;
BEGIN
  EXECUTE format('SELECT rowship.convert_row_to_jsonb(t.*) FROM %s t WHERE %s', relation, rowship.get_key_condition(relation, key))
  INTO stamped_row;
  RETURN stamped_row;
END $$;

-- Returns no row if the key has none. A version is confirmed once the parent has applied it.
CREATE OR REPLACE FUNCTION rowship.get_row_status("table" regclass, key jsonb)
RETURNS TABLE (version bigint, confirmed boolean, origin text, token_holder text, edited_at timestamptz)
LANGUAGE sql STABLE BEGIN ATOMIC
  SELECT s._version,
    o.parent_id IN (0, s._source) OR EXISTS (
      SELECT FROM rowship.confirmed_change c WHERE c.origin = s._origin AND c.counters @> s._origin_counter),
    rowship.get_office_name(s._origin >> 48), rowship.get_office_name(s._token_holder), s._edited_at
  FROM rowship.get_stamped_row("table", key) stamped_row, rowship.office o,
    jsonb_to_record(stamped_row) s (
      _version bigint, _source int, _origin bigint, _origin_counter bigint, _token_holder int, _edited_at timestamptz)
  WHERE stamped_row IS NOT NULL AND o.id = rowship.get_office_id();
END;
