-- The expression of a statistics object, which the planner evaluates for each query of its table. Unlike a policy, it also refuses
-- a query that names a partition, reads through a superuser's view or bypasses row security. It admits superusers, the agent, and
-- DDL that has locked such a table, because an index build plans a scan too.
CREATE OR REPLACE FUNCTION rowship.refuse_query_before_first_copy() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- This comes first, because pg_restore builds indexes before it grants access to the schema rowship.
  IF EXISTS (SELECT FROM pg_locks JOIN pg_statistic_ext ON stxrelid = relation AND stxnamespace = 'rowship'::regnamespace
      WHERE pid = pg_backend_pid() AND mode ~ '^(Share|AccessExclusive)') THEN
    RETURN true;
  END IF;
  IF (SELECT has_rows FROM rowship.local_state)
    OR (SELECT pg_has_role(relowner, 'USAGE') OR pg_get_userbyid(relowner) = session_user FROM pg_class WHERE oid = 'rowship.local_state'::regclass) THEN
    RETURN true;
  END IF;
  RETURN rowship.refuse_before_first_copy();
END $$;
