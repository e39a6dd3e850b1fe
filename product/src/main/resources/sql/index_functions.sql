-- The DO block of IndexFunctions.
DECLARE
  relation regclass := ${table};
  command text;
BEGIN
  EXECUTE format('EXPLAIN SELECT FROM %s', relation);
EXCEPTION WHEN undefined_function OR undefined_object OR undefined_table THEN
  FOREACH command IN ARRAY ARRAY(
    SELECT DISTINCT CASE WHEN NOT pg_has_role(p.proowner, 'USAGE') AND to_regprocedure('rowship.pin_extension_function(oid)') IS NOT NULL
        AND EXISTS (SELECT FROM pg_depend e WHERE (e.classid, e.objid, e.deptype) = (p.tableoid, p.oid, 'e'))
      THEN format('SELECT rowship.pin_extension_function(%s::oid)', p.oid)
      ELSE format('ALTER FUNCTION %s SET search_path = %s', p.oid::regprocedure, concat_ws(', ',
        p.pronamespace::regnamespace, nullif(c.relnamespace, p.pronamespace)::regnamespace,
        nullif(to_regnamespace('public'), p.pronamespace)::regnamespace, 'pg_temp')) END
    FROM pg_class c JOIN pg_index i ON i.indrelid = c.oid
      JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = i.indexrelid AND d.refclassid = 'pg_proc'::regclass
      JOIN pg_proc p ON p.oid = d.refobjid JOIN pg_language l ON l.oid = p.prolang
    WHERE (c.oid = relation OR c.oid IN (SELECT relid FROM pg_partition_tree(relation)))
      AND l.lanname NOT IN ('c', 'internal') AND coalesce(p.proconfig::text, '') !~ 'search_path='
  ) LOOP
    EXECUTE command;
  END LOOP;
END
