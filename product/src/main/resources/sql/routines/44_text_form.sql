-- Values travel in their text form. These functions cover the types whose output function alters a value.

-- Returns the type and all types inside it.
CREATE OR REPLACE FUNCTION rowship.list_contained_types(outer_type oid) RETURNS SETOF pg_type
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN QUERY SELECT * FROM pg_type WHERE oid = ANY (ARRAY(
    WITH RECURSIVE contained (type_oid) AS (SELECT outer_type UNION SELECT rowship.get_part_types(type_oid) FROM contained) TABLE contained));
END $$;

CREATE OR REPLACE FUNCTION rowship.contains_xml(outer_type oid) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.list_contained_types(outer_type) WHERE oid = 'xml'::regtype);
END $$;

-- Returns whether the type of sample is a user's type that contains xml. For a null constant, a plan evaluates it once.
CREATE OR REPLACE FUNCTION rowship.has_nested_xml(sample anyelement) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pg_typeof(sample)::oid >= 16384 AND rowship.contains_xml(pg_typeof(sample));
END $$;

-- Returns the text form of value with each xml value as it is stored, whereas the output function of xml drops a
-- declaration and a leading newline. With checks_xml, it raises the error of an office that could not read that form.
CREATE OR REPLACE FUNCTION rowship.format_nested_xml(value anyelement, checks_xml boolean) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC' SET jit = off AS $$
DECLARE
  base pg_type;
  result text;
BEGIN
  SELECT * INTO base FROM pg_type WHERE oid = pg_typeof(CASE WHEN false THEN value END);
  IF base.oid = 'xml'::regtype THEN
    result := value::xml::text;
    PERFORM xmlparse(CONTENT result) WHERE checks_xml;
  ELSIF base.typtype = 'c' THEN
    EXECUTE (SELECT format('SELECT concat(ROW(%s))', string_agg(format(
        CASE WHEN rowship.contains_xml(atttypid) THEN 'rowship.format_nested_xml(($1).%I, $2)' ELSE '($1).%I' END, attname), ', ' ORDER BY attnum))
      FROM pg_attribute WHERE attrelid = base.typrelid AND attnum > 0 AND NOT attisdropped)
    INTO result USING value, checks_xml;
  ELSIF base.typcategory = 'A' THEN
    -- An array of placeholders has the braces and bounds, and an array of one element has its quotes.
    SELECT format(concat(array_fill('%s'::text, array_agg(array_length(value, n)), array_agg(array_lower(value, n)))),
      VARIADIC ARRAY(SELECT left(substr(concat(ARRAY[rowship.format_nested_xml(unnest(value), checks_xml)]), 2), -1)))
    INTO result FROM generate_series(1, array_ndims(value)) n HAVING count(*) > 0;
  END IF;
  RETURN coalesce(result, concat(value));
END $$;

-- Returns whether a value of the type may differ from what its text form reads as. Those of tsquery and jsonpath regroup operands,
-- and an extension's can round, as that of tdigest does. The input functions of the other built-in types here refuse some values that
-- their operators compute. The listed extensions' types are known to be exact, and skip the cost.
CREATE OR REPLACE FUNCTION rowship.may_have_inexact_text(outer_type oid) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM rowship.list_contained_types(outer_type) WHERE oid = ANY ('{tsquery,jsonpath,circle,line,timetz,regproc,regoper}'::regtype[])
  OR oid >= 16384 AND typtype = 'b' AND typcategory <> 'A'
    AND typname NOT IN ('citext', 'geography', 'geometry', 'hstore', 'ltree', 'raster', 'vector'));

-- Returns what other offices will store for value, which belongs to column_name of relation.
-- runs_code means that a domain in its type can call a user's function.
CREATE OR REPLACE FUNCTION rowship.reparse_value(value anyelement, relation regclass, column_name text, runs_code boolean) RETURNS anyelement
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp ${text_format_settings} AS $$
DECLARE
  literal text := CASE WHEN rowship.has_nested_xml(CASE WHEN false THEN value END) THEN rowship.format_nested_xml(value, false) ELSE concat(value) END;
  parsed record;
BEGIN
  IF runs_code THEN
    PERFORM rowship.check_session_objects(relation), set_config('search_path', rowship.get_planned_path(), true);
  END IF;
  parsed := ROW(rowship.parse_literal(literal, value));
  IF runs_code THEN
    SET LOCAL search_path = pg_catalog, pg_temp;
  END IF;
  IF record_image_eq(parsed, ROW(value)) THEN
    RETURN value;
  END IF;
  -- Equal values can be stored differently. Not each type has a binary format, nor each text one in the client's encoding.
  BEGIN
    -- The binary format of jsonpath is its text.
    IF record_send(parsed) = record_send(ROW(value))
        AND NOT EXISTS (SELECT FROM rowship.list_contained_types(pg_typeof(value)) WHERE oid = 'jsonpath'::regtype) THEN
      RETURN value;
    END IF;
  EXCEPTION WHEN undefined_function OR untranslatable_character THEN
  END;
  RAISE NOTICE 'column % of % stores the value of its text form, which differs from the given value', quote_ident(column_name), relation;
  RETURN parsed.f1;
END $$;

CREATE OR REPLACE FUNCTION rowship.is_inexact_value(value anyelement, relation regclass, column_name text, runs_code boolean) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
BEGIN
  RETURN NOT record_image_eq(ROW(value), ROW(rowship.reparse_value(value, relation, column_name, runs_code)));
END $$;

GRANT EXECUTE ON FUNCTION rowship.list_contained_types, rowship.contains_xml, rowship.has_nested_xml, rowship.format_nested_xml TO PUBLIC;
REVOKE ALL ON FUNCTION rowship.reparse_value FROM PUBLIC;
