-- Returns the statements that give the search path schema_names to the caller's functions that an error's context names.
CREATE OR REPLACE FUNCTION rowship.list_search_path_fixes(context text, schema_names text) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  SELECT format('ALTER FUNCTION %s SET search_path = %s', p.oid::regprocedure, concat_ws(', ', nullif(schema_names, ''), 'pg_temp'))
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid >= 16384 AND prokind = 'f' AND prosqlbody IS NULL AND lanname NOT IN ('c', 'internal')
    AND pg_has_role(proowner, 'USAGE') AND pronamespace <> 'rowship'::regnamespace AND coalesce(proconfig::text, '') !~ 'search_path='
    AND context ~ ('(^|\W)' || regexp_replace(proname, '\W', '.', 'g') || '(\W|$)');
$$;
