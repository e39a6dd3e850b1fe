-- Without it: an index on an extension's SQL function, such as ll_to_earth, can make the agent's queries fail

-- Gives an indexed function of an extension the search path with which the extension was created. See index_functions.sql.
CREATE OR REPLACE FUNCTION rowship.pin_extension_function(function_id oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
  extension_id oid;
BEGIN
  SELECT e.refobjid INTO extension_id FROM pg_proc p JOIN pg_depend e ON (e.classid, e.objid, e.deptype) = (p.tableoid, p.oid, 'e')
  WHERE p.oid = function_id AND NOT p.prosecdef AND coalesce(p.proconfig::text, '') !~ 'search_path=' AND EXISTS (
    SELECT FROM pg_depend d JOIN pg_index i ON i.indexrelid = d.objid
    WHERE (d.classid, d.refclassid, d.refobjid) = ('pg_class'::regclass, p.tableoid, p.oid));
  IF FOUND THEN
    EXECUTE format('ALTER FUNCTION %s SET search_path = %s, pg_temp', function_id::regprocedure, (
      SELECT string_agg(x.extnamespace::regnamespace::text, ', ' ORDER BY x.oid <> extension_id) FROM pg_extension x
      WHERE x.oid = extension_id OR x.oid IN (
        SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = (x.tableoid, extension_id, x.tableoid))));
  END IF;
END $$;
REVOKE ALL ON FUNCTION rowship.pin_extension_function(oid) FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.pin_extension_function(oid) TO ${agent};
