-- Refuses statements that would make this office's copy differ from the others.

CREATE OR REPLACE FUNCTION rowship.refuse_statement() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE feature_not_supported USING
    MESSAGE = format('%s on the replicated table %s is refused: %s', TG_OP, TG_RELID::regclass, TG_ARGV[0]);
END $$;

-- The argument is the agent's application name. Each applied statement plans its trigger's WHEN clause anew, so most of the condition is here.
CREATE OR REPLACE FUNCTION rowship.refuse_nested_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('rowship.runs_queued_update', true) = 'on' THEN
    PERFORM set_config('rowship.runs_queued_update', '', true);
  ELSIF current_setting('application_name') = TG_ARGV[0] OR NOT rowship.is_internal_write() THEN
    RAISE feature_not_supported USING MESSAGE = format('%s on the replicated table %s is refused: an ENABLE ALWAYS or ENABLE REPLICA trigger'
      ' wrote to it while a change was applied, by Rowship or a subscription; make it an ordinary trigger, or write from a client,'
      ' whose writes replicate', TG_OP, TG_RELID::regclass);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION rowship.is_application_outside_head() RETURNS boolean LANGUAGE sql STABLE
RETURN NOT EXISTS (SELECT FROM rowship.office WHERE id = rowship.get_office_id() AND parent_id = 0)
  AND current_user <> (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = 'rowship.local_state'::regclass);

-- Returns whether the index is the invalid copy that REINDEX CONCURRENTLY creates, or leaves if it is cancelled.
CREATE OR REPLACE FUNCTION rowship.is_reindex_copy(i pg_index) RETURNS boolean LANGUAGE sql STABLE
RETURN NOT i.indisvalid AND (SELECT relname ~ '_cc(new|old)[0-9]*$' AND relkind = 'i' FROM pg_class WHERE oid = i.indexrelid);

-- Also covers the index that an office builds for a migration, until it has its name. See IndexSession.
CREATE OR REPLACE FUNCTION rowship.is_transient_index(i pg_index) RETURNS boolean LANGUAGE sql STABLE
RETURN rowship.is_reindex_copy(i) OR (SELECT relname ~ '^rowship_build_[0-9]+$' FROM pg_class WHERE oid = i.indexrelid);

-- Returns the table, the kind and the key columns of an index.
CREATE OR REPLACE FUNCTION rowship.describe_index(i pg_index) RETURNS text LANGUAGE sql STABLE
RETURN concat_ws(' ', i.indrelid::regclass, i.indisprimary, i.indisunique, i.indnullsnotdistinct, i.indpred IS NULL,
  ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[n])
    FROM generate_series(0, i.indnkeyatts - 1) n ORDER BY n));

-- Returns the constraint of each placeholder among the table's partitions. See PartitionExpiry.
CREATE OR REPLACE FUNCTION rowship.list_expiry_checks(relation regclass) RETURNS SETOF pg_constraint LANGUAGE sql STABLE ROWS 1 AS $$
  SELECT k.* FROM pg_partition_tree(relation) JOIN pg_constraint k ON conrelid = relid
  WHERE conname = 'partition_has_expired' AND contype = 'c' AND conkey IS NULL AND convalidated;
$$;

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
    'collations', ARRAY(SELECT concat_ws(' ', attrelid::regclass, attname, attcollation::regcollation) COLLATE "C" FROM pg_attribute
      WHERE attrelid = ANY (relation::oid || ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types)))
        AND attnum > 0 AND NOT attisdropped AND attcollation <> 0 ORDER BY 1),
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
      FROM pg_index, rowship.describe_index(pg_index) summary
      WHERE indrelid = ANY (tree) AND (indisunique OR indisexclusion) AND NOT rowship.is_transient_index(pg_index) GROUP BY summary ORDER BY 1),
    'unique or exclusion constraints'' operators, collations or deferral', ARRAY(
      SELECT DISTINCT concat_ws(' ', rowship.describe_index(i), indimmediate, indcollation::oid[]::regcollation[],
        ARRAY(SELECT (SELECT opcname FROM pg_opclass WHERE oid = class_oid) FROM unnest(indclass) class_oid),
        (SELECT conexclop::regoperator[] FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype = 'x')) COLLATE "C"
      FROM pg_index i WHERE indrelid = ANY (tree) AND (indisunique OR indisexclusion) AND indisvalid AND NOT rowship.is_transient_index(i) ORDER BY 1),
    'column types', ARRAY(
      SELECT concat_ws(' ', type_oid::regtype,
        ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = type_oid ORDER BY enumsortorder),
        ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_type t ON t.typrelid = attrelid
          WHERE t.oid = type_oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
      FROM unnest(types) type_oid ORDER BY 1),
    'check or not-null constraints', ARRAY(
      SELECT CASE WHEN rowship.is_relaxed_check(k, 'not_null')
        THEN 'not null ' || (SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1]) ELSE 'constraint ' || conname END
      FROM pg_constraint k WHERE contype IN ('c', 'x') AND (conrelid = relation OR contypid = ANY (types))
      UNION SELECT 'expiry ' || conrelid::regclass FROM rowship.list_expiry_checks(relation)
      UNION SELECT 'not null ' || attname FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND attnotnull
      UNION SELECT 'not null ' || oid::regtype FROM pg_type WHERE oid = ANY (types) AND typnotnull ORDER BY 1),
    'deferrability of a constraint', EXISTS (SELECT FROM pg_index WHERE indrelid = ANY (tree) AND NOT indimmediate AND NOT rowship.is_transient_index(pg_index)),
    'references that depend on the time zone', ARRAY(SELECT column_name FROM rowship.find_unstable_references(relation) ORDER BY 1),
    'cascades into local tables', ARRAY(SELECT rowship.get_local_cascades(relation)));
END $$;

-- The agent parses each default again, without the script's settings.
CREATE OR REPLACE FUNCTION rowship.record_migration_columns() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3
  SET lc_monetary = 'C' SET standard_conforming_strings = on AS $$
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
    HINT = 'Run "rowship schema apply FILE" or "rowship table remove TABLE" at the head office. Write an index there without CONCURRENTLY. A partition cannot be dropped or detached; DELETE its rows.';
END $$;

-- Refuses a new definition of a function on which a replicated table's generated columns, unique indexes or partition keys depend.
CREATE OR REPLACE FUNCTION rowship.check_function_definition(function_oid oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
BEGIN
  PERFORM rowship.refuse_ddl(format('CREATE FUNCTION would change %s, which computes stored values or unique keys of the replicated table %s',
    function_oid::regprocedure, t.relation))
  FROM rowship.replicated_table t WHERE t.relation IN (
    WITH RECURSIVE caller (class_id, object_id) AS (
      SELECT 'pg_proc'::regclass::oid, function_oid
      UNION
      SELECT dependent.* FROM caller, LATERAL (
        SELECT classid, objid FROM pg_depend WHERE refclassid = class_id AND refobjid = object_id
        UNION ALL
        -- PostgreSQL records no dependencies for a body that is a string.
        SELECT p.tableoid, p.oid FROM pg_proc callee JOIN pg_proc p USING (proowner)
        WHERE class_id = callee.tableoid AND callee.oid = object_id AND p.oid >= 16384 AND p.pronamespace <> 'rowship'::regnamespace
          AND p.prosrc ~* ('(^|\W)' || regexp_replace(callee.proname, '\W', '.', 'g') || '"?\s*\(') OFFSET 0) dependent
      WHERE class_id IN ('pg_proc'::regclass, 'pg_operator'::regclass))
    SELECT coalesce(pg_partition_root(member), member)::regclass FROM caller, LATERAL (
      SELECT indrelid FROM pg_index WHERE class_id = 'pg_class'::regclass AND indexrelid = object_id AND (indisunique OR indisexclusion)
      UNION ALL SELECT partrelid FROM pg_partitioned_table WHERE class_id = 'pg_class'::regclass AND partrelid = object_id
      UNION ALL SELECT adrelid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        WHERE class_id = d.tableoid AND d.oid = object_id AND attgenerated <> '') m (member));
END $$;
