-- Refuses statements that would make this office's copy differ from the others.

CREATE OR REPLACE FUNCTION rowship.refuse_statement() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE feature_not_supported USING
    MESSAGE = format('%s on the replicated table %s is refused: %s', TG_OP, TG_RELID::regclass, TG_ARGV[0]);
END $$;

-- Returns whether the index is the invalid copy that REINDEX CONCURRENTLY creates, or leaves if it is cancelled.
CREATE OR REPLACE FUNCTION rowship.is_reindex_copy(i pg_index) RETURNS boolean LANGUAGE sql STABLE
RETURN NOT i.indisvalid AND (SELECT relname ~ '_cc(new|old)[0-9]*$' AND relkind = 'i' FROM pg_class WHERE oid = i.indexrelid);

-- Returns what must be equal at all offices. It has no OIDs, expressions or locale order, which a restored dump changes.
CREATE OR REPLACE FUNCTION rowship.describe_table(relation regclass) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
  SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  tree oid[];
  types oid[];
  row_functions oid[];
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) THEN
    RETURN '{}';
  END IF;
  tree := ARRAY(SELECT rowship.get_table_tree(relation));
  types := ARRAY(SELECT rowship.get_used_types(relation));
  -- These are specific to the table, so a trigger that uses one elsewhere is part of its definition.
  row_functions := ARRAY(SELECT tgfoid FROM pg_trigger WHERE tgrelid = relation AND tgfoid::regproc::text ~ '^rowship[.].*_[0-9]+$');
  RETURN jsonb_build_object(
    'name', relation::text,
    'columns', ARRAY(SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), attgenerated, attidentity)
      FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY 1),
    'partitions', ARRAY(SELECT member::regclass::text COLLATE "C" FROM unnest(tree) member ORDER BY 1),
    'replication triggers', ARRAY(
      SELECT concat_ws(' ', tgrelid::regclass, tgname, tgfoid::regproc, tgenabled, tgtype, tgqual IS NULL,
        -- A restored dump can have other column numbers.
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr) ORDER BY 1))
      FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
      WHERE g.oid = ANY (ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = ANY (tree) UNION SELECT objid FROM pg_depend
        WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (row_functions) AND classid::regclass::text = 'pg_trigger'))
        AND p.pronamespace = 'rowship'::regnamespace ORDER BY 1),
    'unique or exclusion constraints', ARRAY(
      -- Different expressions are counted, so an index can be replaced only by way of an exact duplicate.
      SELECT summary || ' ' || count(DISTINCT concat_ws(' ', pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid), indclass, indcollation))
      FROM pg_index, concat_ws(' ', indrelid::regclass, indisprimary, indisunique, indnullsnotdistinct, indpred IS NULL,
        ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[n])
          FROM generate_series(0, indnkeyatts - 1) n ORDER BY n)) summary
      WHERE indrelid = ANY (tree) AND (indisunique OR indisexclusion) AND NOT rowship.is_reindex_copy(pg_index) GROUP BY summary ORDER BY 1),
    'column types', ARRAY(
      SELECT concat_ws(' ', type_oid::regtype,
        ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = type_oid ORDER BY enumsortorder),
        ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_type t ON t.typrelid = attrelid
          WHERE t.oid = type_oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
      FROM unnest(types) type_oid ORDER BY 1),
    'check or not-null constraints', ARRAY(
      SELECT 'constraint ' || conname FROM pg_constraint WHERE contype IN ('c', 'x') AND (conrelid = relation OR contypid = ANY (types))
      UNION SELECT 'not null ' || attname FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND attnotnull
      UNION SELECT 'not null ' || oid::regtype FROM pg_type WHERE oid = ANY (types) AND typnotnull),
    'cascades into local tables', ARRAY(SELECT rowship.get_local_cascades(relation)));
END $$;

CREATE OR REPLACE FUNCTION rowship.record_migration_columns() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO rowship.migration_column
  SELECT a.attrelid, a.attnum, coalesce(pg_get_expr(d.adbin, d.adrelid), pg_get_expr(y.typdefaultbin, 0))
  FROM pg_attribute a JOIN pg_type y ON y.oid = a.atttypid
    LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
  WHERE a.attnum > 0 AND rowship.is_own_xmin(a.xmin) AND a.attrelid = ANY (ARRAY(
    SELECT t.relation::oid FROM pg_locks l JOIN rowship.replicated_table t ON t.relation = l.relation
    WHERE l.pid = pg_backend_pid() AND l.mode = 'AccessExclusiveLock'))
  ON CONFLICT DO NOTHING;
$$;

CREATE OR REPLACE FUNCTION rowship.refuse_ddl(cause text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = cause || '; change replicated tables with "rowship schema apply"',
    HINT = 'Run "rowship schema apply FILE" or "rowship table remove TABLE" at the head office.';
END $$;
