-- Finds the replicated tables that DDL can have changed, so that its checks do not grow with the number of tables.

-- Returns the replicated tables whose definitions involve one of the given catalog objects.
CREATE OR REPLACE FUNCTION rowship.find_dependent_tables(class_ids oid[], object_ids oid[]) RETURNS regclass[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp
  SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  relations oid[];
BEGIN
  WITH RECURSIVE object (class_id, object_id) AS (
    SELECT * FROM unnest(class_ids, object_ids)
    UNION
    SELECT owner.* FROM unnest(class_ids, object_ids) o (class_id, object_id), LATERAL (
      SELECT 'pg_class'::regclass::oid, indrelid FROM pg_index WHERE class_id = 'pg_class'::regclass AND indexrelid = object_id
      UNION ALL SELECT 'pg_class'::regclass, ev_class FROM pg_rewrite WHERE class_id = tableoid AND oid = object_id
      UNION ALL SELECT 'pg_class'::regclass, conrelid FROM pg_constraint WHERE class_id = tableoid AND oid = object_id
      UNION ALL SELECT 'pg_type'::regclass, contypid FROM pg_constraint WHERE class_id = tableoid AND oid = object_id
      UNION ALL SELECT 'pg_class'::regclass, tgrelid FROM pg_trigger WHERE class_id = tableoid AND oid = object_id
      UNION ALL SELECT 'pg_proc'::regclass, tgfoid FROM pg_trigger WHERE class_id = tableoid AND oid = object_id
        AND starts_with(tgfoid::regproc::text, 'rowship.') OFFSET 0) owner (class_id, object_id)
    WHERE owner.object_id <> 0
    UNION
    SELECT dependent.* FROM object, LATERAL (
      SELECT 'pg_type'::regclass::oid, reltype FROM pg_class WHERE class_id = tableoid AND oid = object_id AND reltype <> 0
      UNION ALL SELECT 'pg_class'::regclass, tgrelid FROM pg_trigger WHERE class_id = tableoid AND oid = object_id AND NOT tgisinternal
      UNION ALL SELECT classid, objid FROM pg_depend WHERE refclassid = class_id AND refobjid = object_id
        AND classid::regclass::text IN ('pg_class', 'pg_type', 'pg_trigger') OFFSET 0) dependent)
  SELECT array_agg(object_id) INTO relations FROM object WHERE class_id = 'pg_class'::regclass;
  relations := relations || ARRAY(
    SELECT inhparent FROM pg_inherits WHERE inhrelid = ANY (relations)
    UNION SELECT confrelid FROM pg_constraint WHERE conrelid = ANY (relations) AND contype = 'f');
  relations := relations || ARRAY(SELECT pg_partition_root(member)::oid FROM unnest(relations) member);
  RETURN ARRAY(SELECT t.relation FROM rowship.replicated_table t WHERE t.relation = ANY (relations));
END $$;

-- Returns the replicated tables on which this transaction's DDL can have had an effect. DDL locks the
-- relations that it changes, but no other objects, so those are found by the xmin of their catalog rows.
CREATE OR REPLACE FUNCTION rowship.find_altered_tables() RETURNS regclass[]
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  WITH own_lock AS (SELECT * FROM pg_locks WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
  SELECT rowship.find_dependent_tables(array_agg(class_id), array_agg(object_id)) FROM (
    SELECT 'pg_class'::regclass::oid, relation FROM own_lock WHERE locktype = 'relation'
    UNION SELECT tableoid, oid FROM pg_type WHERE rowship.is_own_xmin(xmin)
      -- A dropped constraint leaves only its lock, which does not name the domain.
      OR typtype = 'd' AND EXISTS (SELECT FROM own_lock WHERE classid = 'pg_constraint'::regclass)
    UNION SELECT 'pg_type'::regclass, enumtypid FROM pg_enum WHERE rowship.is_own_xmin(xmin)
    UNION SELECT 'pg_type'::regclass, contypid FROM pg_constraint WHERE contypid > 0 AND rowship.is_own_xmin(xmin)
    UNION SELECT tableoid, oid FROM pg_namespace WHERE rowship.is_own_xmin(xmin)) object (class_id, object_id);
$$;
