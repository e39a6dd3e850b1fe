-- The history of schema changes.

-- Returns row_values as parts that are below the size limit of a replicated row, and what to add to the row_key of each.
CREATE OR REPLACE FUNCTION rowship.split_discarded_values(row_values jsonb) RETURNS TABLE (marker jsonb, part jsonb)
LANGUAGE plpgsql IMMUTABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  part_length CONSTANT int := 1 << 22;
  whole text := row_values::text;
  digest text;
BEGIN
  IF octet_length(whole) <= 4 * part_length THEN
    RETURN QUERY SELECT '{}'::jsonb, row_values;
  ELSE
    digest := md5(whole);
    RETURN QUERY SELECT jsonb_build_object('_version', jsonb_build_array(digest, start)), to_jsonb(substr(whole, start, part_length))
    FROM generate_series(1, length(whole), part_length) start;
  END IF;
END $$;

-- Several offices can save one value, and several edits can have it; it is listed once, with the last edit time.
-- Two reserved column names can extend an entry's row_key: _origin is the office
-- of the edit if another one saved it, and _version identifies a part.
CREATE OR REPLACE VIEW rowship.discarded_value WITH (security_barrier) AS
SELECT e.version AS migration, e.table_name, e.row_key, e.row_values, rowship.get_office_name(e.office_id) AS office, e.edited_at
FROM (
  SELECT version, table_id, table_name, row_key, office_id, max(edited_at) AS edited_at,
    coalesce(whole, string_agg(part, '' ORDER BY marker -> 1)::jsonb) AS row_values
  FROM (
    SELECT version, table_id, table_name, row_key - '{_origin,_version}'::text[] AS row_key, max(edited_at) AS edited_at,
      coalesce((row_key ->> '_origin')::int8, id >> 51) AS office_id, row_key -> '_version' AS marker,
      CASE WHEN row_key -> '_version' IS NULL THEN row_values END AS whole,
      CASE WHEN row_key -> '_version' IS NOT NULL THEN row_values #>> '{}' END COLLATE "C" AS part
    FROM rowship.discarded_entry GROUP BY 1, 2, 3, 4, 6, 7, 8, 9) entry
  GROUP BY version, table_id, table_name, row_key, office_id, whole, marker -> 0) e
  LEFT JOIN rowship.replicated_table t USING (table_id)
  LEFT JOIN pg_class c ON c.oid = t.relation
WHERE e.table_id <> 1 AND CASE WHEN c.oid IS NULL THEN has_table_privilege('rowship.discarded_entry', 'SELECT')
  ELSE has_schema_privilege(c.relnamespace, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') AND NOT row_security_active(c.oid) END;
GRANT SELECT ON rowship.discarded_value TO PUBLIC;

-- Inside a function, a script cannot commit or roll back a part of its migration. PostgreSQL parses a whole script before it runs
-- the first statement, so a statement that is passed alone must not be parsed with a setting of the statements before it.
-- The driver closes its connection if a query ends with another client encoding or date format, so the latter applies only in here.
CREATE OR REPLACE FUNCTION rowship.run_script(script text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  date_style pg_catalog.text := pg_catalog.current_setting('rowship.script_date_style', true);
BEGIN
  IF NOT pg_catalog.current_setting('standard_conforming_strings')::boolean THEN
    SET LOCAL standard_conforming_strings = on;
    script := pg_catalog.concat('SET LOCAL standard_conforming_strings = off;', script);
  END IF;
  IF pg_catalog.textne(date_style, '') THEN
    PERFORM pg_catalog.set_config('DateStyle', date_style, true);
  END IF;
  EXECUTE script;
  date_style := pg_catalog.current_setting('DateStyle');
  IF pg_catalog.starts_with(date_style, 'ISO') THEN
    date_style := '';
  ELSE
    SET DateStyle = ISO;
    SET LOCAL rowship.has_restored_format = on;
  END IF;
  PERFORM pg_catalog.set_config('rowship.script_date_style', date_style, true);
  IF pg_catalog.textne(pg_catalog.current_setting('client_encoding'), 'UTF8') THEN
    SET client_encoding = 'UTF8';
    SET LOCAL rowship.has_restored_format = on;
  END IF;
END $$;

-- Returns whether the relation is one of table_oids or their partitions, or a materialized view that this transaction has written.
CREATE OR REPLACE FUNCTION rowship.is_row_source(relation pg_class, row_xmin xid, table_oids oid[]) RETURNS boolean LANGUAGE sql STABLE
RETURN coalesce(pg_partition_root(relation.oid), relation.oid) = ANY (table_oids) OR relation.relkind = 'm' AND rowship.is_own_xmin(row_xmin);

-- Returns whether the relation is an application's table or sequence outside table_oids. An extension's own tables are its bookkeeping.
CREATE OR REPLACE FUNCTION rowship.is_local_target(relation pg_class, table_oids oid[]) RETURNS boolean LANGUAGE sql STABLE
RETURN relation.relkind IN ('r', 'p', 'S') AND coalesce(pg_partition_root(relation.oid), relation.oid) <> ALL (table_oids)
  AND (relation.relpersistence = 't' OR rowship.is_application_object('pg_class', relation.oid, relation.relnamespace));

-- Counts this transaction's accesses to each relation, also those that it has rolled back. write_count has the written rows, and the
-- write locks, which a statement takes even if no row matches. It has each access to a sequence, whose lock outlasts a rollback to a savepoint.
-- The kind "local" includes the catalogs of roles and databases.
-- The kind "source" omits a table whose scans can be the checks of its foreign key to a written local table.
CREATE OR REPLACE FUNCTION rowship.list_row_accesses(table_oids oid[])
RETURNS TABLE (relation_oid bigint, kind text, scan_count bigint, write_count bigint)
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH write_lock AS MATERIALIZED (
    SELECT relation, count(*) AS lock_count FROM pg_locks
    WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') GROUP BY relation
  ), access AS MATERIALIZED (
    SELECT * FROM (
      SELECT oid, pg_stat_get_xact_numscans(oid), CASE WHEN relkind IN ('i', 'I') THEN 0 ELSE pg_stat_get_xact_tuples_inserted(oid)
        + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) + coalesce(lock_count, 0)
        -- RangedSequences checks the sequences from which it has removed the bounds.
        + CASE WHEN oid IN (SELECT seqrelid FROM pg_sequence WHERE seqmin >= -9223372036854775807) THEN pg_stat_get_xact_blocks_fetched(oid) ELSE 0 END END
      FROM pg_class LEFT JOIN write_lock ON relation = oid) a (oid, scans, writes)
    WHERE scans + writes > 0)
  SELECT a.oid::int8, CASE WHEN c.relisshared AND c.relname ~ '^pg_(auth|d)' OR rowship.is_local_target(c, table_oids) THEN 'local'
      WHEN c.oid < 16384 OR c.relnamespace = 'rowship'::regnamespace THEN 'catalog'
      WHEN rowship.is_row_source(c, c.xmin, table_oids) AND NOT EXISTS (
        SELECT FROM pg_constraint JOIN write_lock ON relation = confrelid JOIN pg_class parent ON parent.oid = confrelid
        WHERE conrelid = c.oid AND rowship.is_local_target(parent, table_oids)) THEN 'source' ELSE 'other' END,
    CASE WHEN c.oid < 16384 THEN 0 ELSE scans END, writes
  FROM access a LEFT JOIN pg_index ON indexrelid = a.oid JOIN pg_class c ON c.oid = coalesce(indrelid, a.oid);
$$;

CREATE OR REPLACE FUNCTION rowship.count_source_scans(table_oids oid[]) RETURNS bigint LANGUAGE sql
RETURN (SELECT coalesce(sum(scan_count), 0) FROM rowship.list_row_accesses(table_oids) WHERE kind = 'source');

-- Returns whether a migration's script has started a statement that writes a local table or sequence. The agent owns its copies of rows.
CREATE OR REPLACE FUNCTION rowship.has_local_write_lock(table_oids oid[]) RETURNS boolean LANGUAGE sql
RETURN EXISTS (SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
  AND pg_get_userbyid(relowner) <> session_user AND rowship.is_local_target(c, table_oids));

-- Returns the commands that repeat the builds of the indexes and materialized views which this transaction has created, and which call a function
-- that needs the session's search path and that the caller cannot alter.
CREATE OR REPLACE FUNCTION rowship.list_foreign_function_builds() RETURNS TABLE (command text, function_name text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  -- REINDEX would use the cached expressions, in which the function is already inlined.
  SELECT DISTINCT CASE relkind WHEN 'i' THEN replace(pg_get_indexdef(c.oid), format('INDEX %I ON ', relname), 'INDEX ON ')
    ELSE format('REFRESH MATERIALIZED VIEW %s', c.oid::regclass) END, p.oid::regprocedure::text
  FROM pg_depend d JOIN pg_proc p ON p.oid = refobjid JOIN pg_language l ON l.oid = prolang
    LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid) JOIN pg_class c ON c.oid = coalesce(ev_class, objid)
  WHERE refclassid = 'pg_proc'::regclass AND classid IN ('pg_class'::regclass, 'pg_rewrite'::regclass) AND rowship.is_own_xmin(d.xmin)
    AND relkind IN ('i', 'm') AND relispopulated AND prosqlbody IS NULL AND lanname NOT IN ('c', 'internal') AND NOT pg_has_role(proowner, 'USAGE')
    AND coalesce(proconfig::text, '') !~ 'search_path=' AND rowship.is_application_object('pg_proc', p.oid, pronamespace);
$$;

-- Plans statement with the caller's role and search path.
CREATE OR REPLACE FUNCTION rowship.explain_statement(statement text, OUT plan jsonb)
LANGUAGE plpgsql SET standard_conforming_strings = on AS $$
BEGIN
  EXECUTE pg_catalog.concat('EXPLAIN (VERBOSE, FORMAT JSON) ', statement) INTO plan;
END $$;

-- Returns whether plan, the JSON of EXPLAIN VERBOSE, reads a row source and writes a local table or creates one.
CREATE OR REPLACE FUNCTION rowship.plans_derived_rows(plan jsonb, table_oids oid[], creates_table boolean) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT (bool_or(node ->> 'Node Type' <> 'ModifyTable' AND rowship.is_row_source(c, c.xmin, table_oids))
    AND bool_or(creates_table OR node ->> 'Node Type' = 'ModifyTable' AND rowship.is_local_target(c, table_oids))) IS TRUE
  FROM jsonb_path_query(plan, 'strict $.** ? (exists (@."Relation Name"))') node
    JOIN pg_class c ON relname = node ->> 'Relation Name' JOIN pg_namespace n ON n.oid = relnamespace
  WHERE nspname = node ->> 'Schema' OR n.oid = pg_my_temp_schema() AND node ->> 'Schema' = 'pg_temp';
$$;

-- The planner check of MovedRowGuard. pg_partition_root reads the current catalog, and the query reads the MVCC snapshot.
-- A READ COMMITTED statement runs with a later snapshot than its planner, except in a function that is not VOLATILE.
CREATE OR REPLACE FUNCTION rowship.refuse_snapshot_before_partition(partition_oid oid) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  call_stack text;
BEGIN
  IF (pg_partition_root(partition_oid) <> partition_oid) IS NOT TRUE OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = partition_oid) THEN
    RETURN true;
  END IF;
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  -- The first line is this function's. A frame has a signature after "PL/pgSQL", or a name in the quotes of lc_messages.
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') OR (
      SELECT provolatile <> 'v' FROM string_to_table(call_stack, E'\n') WITH ORDINALITY frame (line, depth) JOIN pg_proc
        ON proname = coalesce(btrim(substring(line FROM 'PL/pgSQL[^(]*[ .]("[^"]+"|[^ .(]+)\('), '"'),
          substring(line FROM 'SQL[^"\u00ab\u00bb]*["\u00ab\u00bb]\s?([^"\u00ab\u00bb]*[^"\u00ab\u00bb\s])'))
      WHERE depth > 1 ORDER BY depth, provolatile LIMIT 1) THEN
    RAISE serialization_failure USING HINT = 'Retry the transaction.',
      MESSAGE = format('a migration has moved rows to the partition %s since this transaction took its snapshot', partition_oid::regclass);
  END IF;
  RETURN true;
END $$;

-- Renames the keys of an object. new_names maps old names to new ones.
CREATE OR REPLACE FUNCTION rowship.rename_keys(object jsonb, new_names jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE STRICT
RETURN coalesce((SELECT jsonb_object_agg(coalesce(new_names ->> key, key), value) FROM jsonb_each(object)), '{}');

-- Lists what restricts the rows of a table, apart from its primary key. id is the same after a rename.
CREATE OR REPLACE FUNCTION rowship.list_constraints(relation regclass)
RETURNS TABLE (id text, is_foreign_key boolean, drop_statement text, create_statement text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH member AS (SELECT rowship.get_table_tree(relation)::oid), used AS (SELECT rowship.get_used_types(relation))
  SELECT k.oid::text, contype = 'f', format('ALTER %s DROP CONSTRAINT %I', owner, conname),
    format('ALTER %s ADD CONSTRAINT %I %s', owner, conname, pg_get_constraintdef(k.oid)) || coalesce(
      format('; COMMENT ON CONSTRAINT %I ON %s IS ', conname, regexp_replace(owner, '^TABLE ', '')) || quote_literal(obj_description(k.oid, 'pg_constraint')), '')
  FROM pg_constraint k, concat(CASE WHEN contypid = 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END) owner
  WHERE contype IN ('c', 'u', 'x', 'f') AND conparentid = 0 AND coninhcount = 0
    AND (conrelid IN (TABLE member) OR confrelid IN (TABLE member) OR contypid IN (TABLE used))
  UNION ALL
  SELECT indexrelid::text, false, format('DROP INDEX %s', indexrelid::regclass),
    replace(pg_get_indexdef(indexrelid), ' ON ONLY ' || indrelid::regclass, ' ON ' || indrelid::regclass)
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid
  WHERE indrelid IN (TABLE member) AND indisunique AND NOT relispartition
    AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')
  UNION ALL
  SELECT 'column ' || attnum, false, format('ALTER TABLE %s ALTER %I DROP NOT NULL', relation, attname),
    format('ALTER TABLE %s ALTER %I SET NOT NULL', relation, attname)
  FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND attnotnull AND attidentity = ''
  UNION ALL
  SELECT oid::text, false, format('ALTER DOMAIN %s DROP NOT NULL', oid::regtype), format('ALTER DOMAIN %s SET NOT NULL', oid::regtype)
  FROM pg_type WHERE oid IN (TABLE used) AND typnotnull;
$$;
