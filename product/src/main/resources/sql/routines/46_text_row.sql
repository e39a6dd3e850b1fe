-- Returns SQL for a JSON object with the text forms of the row t, or null if it would be empty. Unless has_all_columns, it
-- omits common types that JSON shows exactly.
CREATE OR REPLACE FUNCTION rowship.get_text_row_sql(relation regclass, has_all_columns boolean) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT format('jsonb_object(%L::text[], ARRAY[%s])', array_agg(name),
    string_agg(rowship.get_text_sql(format('t.%I', name), base_type) || ' COLLATE "C"', ', '))
  FROM rowship.get_columns(relation)
  WHERE has_all_columns OR base_type !~ '^(smallint|integer|bigint|numeric|boolean|text|character varying|uuid|bytea|date|timestamp with(out)? time zone)$'
  HAVING count(*) > 0);

-- Returns the text form of each column, which unlike the row's JSON tells all values apart, or null if there is no row.
CREATE OR REPLACE FUNCTION rowship.get_text_row(relation regclass, key jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC'
SET DateStyle = 'ISO' SET IntervalStyle = postgres SET lc_monetary = 'C' SET extra_float_digits = 3 AS $$
DECLARE
  text_row jsonb;
BEGIN
  EXECUTE format('SELECT %s FROM %s t WHERE %s', rowship.get_text_row_sql(relation, true), relation, rowship.get_key_condition(relation, key))
  INTO text_row;
  RETURN text_row;
END $$;

-- Returns the members of text_row that say more than those of json_row. The result is null if there are none, or if they are
-- too long for the console to show in full.
CREATE OR REPLACE FUNCTION rowship.select_text_forms(text_row jsonb, json_row jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN (SELECT jsonb_object_agg(key, value) FROM jsonb_each_text(text_row)
  WHERE value IS DISTINCT FROM json_row ->> key AND CASE jsonb_typeof(json_row -> key)
    WHEN 'boolean' THEN false WHEN 'string' THEN starts_with(ltrim(value), '"') ELSE true END
  HAVING sum(octet_length(value)) <= 4000000);
