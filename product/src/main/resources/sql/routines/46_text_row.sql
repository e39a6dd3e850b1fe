-- Returns the text form of each column, which unlike the row's JSON tells all values apart, or null if there is no row.
CREATE OR REPLACE FUNCTION rowship.get_text_row(relation regclass, key jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC'
SET DateStyle = 'ISO' SET IntervalStyle = postgres SET lc_monetary = 'C' SET extra_float_digits = 3 AS $$
DECLARE
  text_row jsonb;
BEGIN
  EXECUTE (SELECT format('SELECT jsonb_object(%L::text[], ARRAY[%s]) FROM %s t WHERE %s', array_agg(name),
      string_agg(rowship.get_text_sql(format('t.%I', name), base_type) || ' COLLATE "C"', ', '), relation, rowship.get_key_condition(relation, key))
    FROM rowship.get_columns(relation))
  INTO text_row;
  RETURN text_row;
END $$;
