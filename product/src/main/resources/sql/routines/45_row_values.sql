-- SQL fragments for rows of any table. "Exact values" are a JSON object whose values, read with ->>, are literals.

-- Returns the replicated columns. A cast to base_type has no modifier or domain, so it never truncates.
CREATE OR REPLACE FUNCTION rowship.get_columns(relation regclass)
RETURNS TABLE (name text, declared_type text, base_type text, is_key boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  key_columns text[] := rowship.get_key_columns(relation);
BEGIN
  RETURN QUERY WITH RECURSIVE resolved (attnum, attname, declared, type_oid) AS (
    SELECT attnum, attname::text, format_type(atttypid, atttypmod), atttypid FROM pg_attribute
    WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
      AND attname <> ALL (${stamp_column_names}::name[])
    UNION ALL
    SELECT attnum, attname, declared, (SELECT typbasetype FROM pg_type WHERE oid = type_oid) FROM resolved WHERE type_oid <> 0)
  SELECT attname COLLATE "default", declared, format_type(type_oid, -1), attname = ANY (key_columns)
  FROM resolved WHERE (SELECT typtype <> 'd' FROM pg_type WHERE oid = type_oid) ORDER BY attnum;
END $$;

-- Returns whether a cast from text to the type would run a user's function instead of the type's input function.
-- IMMUTABLE lets a plan evaluate it once, together with its choice of the cast.
CREATE OR REPLACE FUNCTION rowship.has_text_cast(target regtype) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_cast WHERE castsource = 'text'::regtype AND castmethod = 'f' AND casttarget >= 16384
    AND casttarget = (rowship.get_base_type(target, -1)).base_oid);
END $$;

-- Calls the input function of the type of sample, which no cast can be made to do.
CREATE OR REPLACE FUNCTION rowship.parse_literal(literal text, sample anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE AS $$
DECLARE
  parsed record := pg_catalog.jsonb_populate_record(ROW(sample), pg_catalog.jsonb_build_object('f1', literal));
BEGIN
  RETURN parsed.f1;
END $$;

-- Returns SQL for the value whose text form is text_sql. The CASE keeps a domain from checking the sample.
CREATE OR REPLACE FUNCTION rowship.get_literal_sql(text_sql text, type_name text) RETURNS text LANGUAGE sql STABLE
RETURN format(CASE WHEN rowship.has_text_cast(type_name::regtype)
  THEN 'rowship.parse_literal(%1$s, CASE WHEN false THEN NULL::%2$s END)::%2$s' ELSE '(%s)::%s' END, text_sql, type_name);

-- Returns SQL for a column's value in the JSON expression values_sql. It means the same under any search path.
CREATE OR REPLACE FUNCTION rowship.get_column_sql(values_sql text, column_name text, base_type text) RETURNS text LANGUAGE sql STABLE
RETURN rowship.get_literal_sql(format('%s OPERATOR(pg_catalog.->>) %L', values_sql, column_name),
  (SELECT format('%s.%I', typnamespace::regnamespace, typname) FROM pg_type WHERE oid = base_type::regtype));

-- Returns the condition that the row t has the key in the JSON expression key_sql.
CREATE OR REPLACE FUNCTION rowship.get_key_match(relation regclass, key_sql text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT string_agg(format('t.%I OPERATOR(pg_catalog.=) %s', name, rowship.get_column_sql(key_sql, name, base_type)), ' AND ')
  FROM rowship.get_columns(relation) WHERE is_key);

-- Returns SQL for the text form of a value, without a cast that a user has defined. Only xml's cast keeps its declaration.
CREATE OR REPLACE FUNCTION rowship.get_text_sql(value_sql text, base_type text) RETURNS text LANGUAGE sql STABLE
RETURN format(CASE base_type WHEN 'xml' THEN '(%s)::text'
  WHEN 'xml[]' THEN '(%s)::text[]::text'
  ELSE 'CASE WHEN rowship.has_nested_xml(CASE WHEN false THEN %1$s END) THEN rowship.format_nested_xml(%1$s, false)'
    ' WHEN pg_catalog.num_nulls(%1$s) = 0 THEN pg_catalog.concat(%1$s) END' END, value_sql);

-- Returns SQL for the names of the columns in which the row t differs from the exact values in values_sql.
-- Null column_names compares all columns.
CREATE OR REPLACE FUNCTION rowship.get_difference_sql(relation regclass, column_names text[], values_sql text) RETURNS text
LANGUAGE sql STABLE
RETURN (SELECT format('pg_catalog.array_remove(ARRAY[%s]::text[], NULL)', string_agg(
    format('CASE WHEN %s COLLATE "C" IS DISTINCT FROM %s THEN %L END', rowship.get_text_sql(format('t.%I', name), base_type),
      rowship.get_text_sql(rowship.get_column_sql(values_sql, name, base_type), base_type), name), ', '))
  FROM rowship.get_columns(relation) WHERE column_names IS NULL OR name = ANY (column_names));

-- Returns null if either row is deleted, or if this office's types reject the values.
CREATE OR REPLACE FUNCTION rowship.get_differing_columns(relation regclass, key jsonb, exact_values jsonb) RETURNS text[]
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp
SET DateStyle = 'ISO' SET IntervalStyle = postgres SET lc_monetary = 'C' SET extra_float_digits = 3 AS $$
DECLARE
  column_names text[];
BEGIN
  EXECUTE format('SELECT %s FROM %s t WHERE %s',
    rowship.get_difference_sql(relation, NULL, '$1'), relation, rowship.get_key_condition(relation, key))
  INTO column_names USING exact_values;
  RETURN column_names;
EXCEPTION WHEN data_exception OR integrity_constraint_violation THEN
  RETURN NULL;
END $$;
