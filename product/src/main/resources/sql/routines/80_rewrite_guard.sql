-- The planner check of RewriteGuard. pg_relation_filenode reads the current catalog, and the query reads the MVCC snapshot.
CREATE OR REPLACE FUNCTION rowship.refuse_snapshot_before_rewrite(table_oid oid) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
      AND EXISTS (SELECT FROM pg_class WHERE oid = table_oid AND relfilenode <> pg_relation_filenode(table_oid) AND relfilenode <> 0) THEN
    RAISE serialization_failure USING HINT = 'Retry the transaction.',
      MESSAGE = format('the table %s has been rewritten since this transaction took its snapshot', table_oid::regclass);
  END IF;
  RETURN true;
END $$;

-- Returns whether this transaction has rewritten the table. A rewrite fills a transient table, whose OID becomes the file node,
-- and keeps its lock on that OID.
CREATE OR REPLACE FUNCTION rowship.is_own_rewrite(table_oid oid) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp
RETURN EXISTS (SELECT FROM pg_catalog.pg_locks l JOIN pg_catalog.pg_class c ON c.relfilenode = l.relation
  WHERE c.oid = table_oid AND c.relfilenode <> c.oid AND l.pid = pg_catalog.pg_backend_pid());
