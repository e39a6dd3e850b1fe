-- Names the application's objects on which "uninstall" would fail, without locking their tables: those that use the schema
-- rowship or a stamp column, and that it neither drops nor rewrites.
WITH stamp_column AS (
  SELECT 'pg_class'::regclass::oid, attrelid, attnum::int
  FROM rowship.replicated_table, rowship.get_table_tree(relation) member JOIN pg_attribute ON attrelid = member
  WHERE attname = ANY (?::name[])),
dependency AS MATERIALIZED (
  SELECT * FROM pg_depend WHERE deptype = 'n' AND refobjid >= 16384
    AND ((refclassid, refobjid, refobjsubid) IN (TABLE stamp_column) OR (pg_identify_object(refclassid, refobjid, 0)).schema = 'rowship'))
SELECT DISTINCT pg_describe_object(classid, objid, objsubid) FROM dependency
WHERE (pg_identify_object_as_address(classid, objid, 0)).object_names[1] !~ '^rowship(_shadow)?($|\.)'
  AND (classid, objid) NOT IN (
    SELECT classid, objid FROM pg_depend WHERE deptype = 'a' AND (refclassid, refobjid, refobjsubid) IN (TABLE stamp_column)
    UNION ALL
    SELECT g.tableoid, g.oid FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace::regnamespace::text IN ('rowship', 'rowship_shadow')
    UNION ALL
    SELECT tableoid, oid FROM pg_policy WHERE starts_with(polname, 'rowship_first_copy')
    UNION ALL
    SELECT classid, objid FROM dependency WHERE classid = 'pg_statistic_ext'::regclass AND starts_with(refobjid::regproc::text, 'rowship.refuse_')
    UNION ALL
    SELECT tableoid, oid FROM pg_event_trigger WHERE starts_with(evtname, 'rowship_'))
  AND (classid, refobjid) NOT IN (VALUES
    ('pg_attrdef'::regclass::oid, 'rowship.next_key'::regproc::oid), ('pg_attrdef'::regclass::oid, 'rowship.draw_key'::regproc::oid),
    ('pg_trigger'::regclass::oid, 'rowship.skips_trigger'::regproc::oid))
ORDER BY 1
