-- Describes what the statements of a migration have done to the catalog.

-- Returns a digest of the catalog rows that this transaction has written with IDs from first_xid, and of the objects that it has dropped.
-- Two executions of the same DDL have the same digest, so it omits OIDs, expression trees, and the columns that VACUUM maintains.
CREATE OR REPLACE FUNCTION rowship.digest_catalog_changes(first_xid xid) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on AS $$
DECLARE
  written_rows text;
  digest text;
BEGIN
  SELECT string_agg(format('SELECT ROW(%L, %s)::text FROM %s WHERE age(xmin) <= age($1) AND rowship.is_own_xmin(xmin)',
    relname, column_names, relation), ' UNION ALL ') INTO written_rows
  FROM (
    SELECT relname, c.oid::regclass, string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND has_table_privilege(c.oid, 'SELECT') AND attnum > 0
      AND (atttypid <> ALL ('{oid,oid[],oidvector,pg_node_tree,xid,anyarray}'::regtype[]) OR attname ~ '(owner|tablespace|^relam)$')
      -- RestrictedSearchPath can set proconfig in either execution.
      AND attname !~ '^(rel(pages|tuples|all.*|has.*)|indcheckxmin|proconfig)$'
    GROUP BY 1, 2) catalog (relname, relation, column_names);
  -- Generated names end with an OID, and the option pg_attver differs in each execution. A dropped object keeps its lock.
  EXECUTE format($query$
    SELECT md5(string_agg(entry, ' ' ORDER BY entry COLLATE "C")) FROM (
      SELECT regexp_replace(entry, '[_=]\d+', '', 'g') FROM (%s) written (entry)
      UNION ALL
      SELECT class_id::text FROM pg_locks, coalesce(classid, 'pg_class'::regclass) class_id
      WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND locktype IN ('relation', 'object')
        AND pg_describe_object(class_id, coalesce(relation, objid), 0) IS NULL) entries (entry)$query$, written_rows) INTO digest USING first_xid;
  RETURN coalesce(digest, '');
END $$;

-- Returns the application's functions, text search configurations and dictionaries that an object calls, also indirectly. PostgreSQL records no dependencies
-- for a body that is a string, so its calls are found by name, and that name is then part of the digest. A function's own search path is not part of it.
CREATE OR REPLACE FUNCTION rowship.list_called_functions(caller_class regclass, caller_oid oid)
RETURNS TABLE (function_name text, definition_digest text)
LANGUAGE sql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on AS $$
  WITH RECURSIVE callee (class_id, object_id, is_named) AS (
    SELECT caller_class::oid, caller_oid, false
    UNION
    SELECT called.* FROM callee, LATERAL (
      SELECT refclassid, refobjid, false FROM pg_depend
      WHERE (classid, objid) = (class_id, object_id) AND refclassid = ANY ('{pg_proc,pg_operator,pg_ts_config,pg_ts_dict}'::regclass[])
      UNION ALL
      SELECT s.tableoid, s.oid, true FROM pg_proc caller
        JOIN (SELECT tableoid, oid, cfgname FROM pg_ts_config UNION ALL SELECT tableoid, oid, dictname FROM pg_ts_dict) s (tableoid, oid, name)
          ON s.oid >= 16384 AND caller.prosrc ~* ('[''."]' || regexp_replace(s.name, '\W', '.', 'g') || '"?''')
      WHERE (caller.tableoid, caller.oid) = (class_id, object_id)
      UNION ALL
      SELECT p.tableoid, p.oid, true FROM pg_proc caller JOIN pg_proc p ON p.oid >= 16384
        AND CASE WHEN strpos(lower(caller.prosrc), lower(p.proname)) > 0
          THEN caller.prosrc ~* ('(^|\W)' || regexp_replace(p.proname, '\W', '.', 'g') || '"?\s*\(')
            AND rowship.is_application_object('pg_proc', p.oid, p.pronamespace) AND EXISTS (
              SELECT FROM pg_namespace n WHERE n.oid = p.pronamespace AND (n.oid = caller.pronamespace OR nspname = 'public' OR n.nspname IN (SELECT rolname FROM pg_roles)
                OR strpos(lower(concat(caller.prosrc, caller.proconfig, ARRAY(SELECT setconfig::text FROM pg_db_role_setting))), lower(nspname)) > 0)) END
      WHERE (caller.tableoid, caller.oid) = (class_id, object_id)
      UNION ALL
      SELECT o.tableoid, o.oid, true FROM pg_proc caller JOIN pg_operator o ON o.oid >= 16384 AND strpos(caller.prosrc, oprname) > 0
      WHERE (caller.tableoid, caller.oid) = (class_id, object_id) OFFSET 0) called)
  SELECT 'function ' || p.oid::regprocedure, md5(ROW(CASE WHEN is_named THEN p.oid::regprocedure END, prolang, probin, proisstrict,
    -- White space counts only in literals, quoted names, comments and other languages.
    CASE WHEN (SELECT lanname FROM pg_language WHERE oid = prolang) IN ('sql', 'plpgsql')
      THEN btrim(regexp_replace(prosrc, $r$('[^']*'|"[^"]*"|\$\w*\$.*|--[^\r\n]*)|\s+$r$, '\1 ', 'g')) ELSE prosrc END,
    regexp_replace(concat(prosqlbody, proargdefaults), ':(location|stmt_location|stmt_len|list_start|list_end|rexpr_list_start|rexpr_list_end) -?\d+', '', 'g'),
    ARRAY(SELECT setting FROM unnest(proconfig) setting WHERE setting !~ '^search_path=' ORDER BY 1))::text)
  FROM callee JOIN pg_proc p ON (p.tableoid, p.oid) = (class_id, object_id)
  WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace)
  UNION
  SELECT 'text search configuration ' || c.oid::regconfig, md5(ROW(CASE WHEN is_named THEN c.oid::regconfig END, cfgparser, ARRAY(
    SELECT (maptokentype, dicttemplate, dictinitoption) FROM pg_ts_config_map JOIN pg_ts_dict d ON d.oid = mapdict
    WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno))::text)
  FROM callee JOIN pg_ts_config c ON (c.tableoid, c.oid) = (class_id, object_id) WHERE c.oid >= 16384
  UNION
  SELECT 'text search dictionary ' || d.oid::regdictionary, md5(ROW(CASE WHEN is_named THEN d.oid::regdictionary END, dicttemplate, dictinitoption)::text)
  FROM callee JOIN pg_ts_dict d ON (d.tableoid, d.oid) = (class_id, object_id) WHERE d.oid >= 16384;
$$;

-- Lists the objects of the tables whose stored values or accepted rows depend on an application's function, once for each function.
-- id is the same after a rename. That of an index which is not unique changes when the index is rebuilt.
CREATE OR REPLACE FUNCTION rowship.list_function_dependents(table_oids oid[], omitted_ids text[])
RETURNS TABLE (id text, description text, function_name text, definition_digest text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH caller AS MATERIALIZED (
    SELECT DISTINCT classid, objid FROM pg_depend WHERE refclassid = ANY ('{pg_proc,pg_operator,pg_ts_config,pg_ts_dict}'::regclass[]) AND refobjid >= 16384
      AND classid IN ('pg_attrdef'::regclass, 'pg_class'::regclass, 'pg_constraint'::regclass))
  SELECT concat(classid, ' ', id), description, f.* FROM caller, LATERAL (
    SELECT adrelid, concat(adrelid, ' ', adnum), format('the generated column %s.%I', adrelid::regclass, attname)
    FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (d.tableoid, d.oid) = (classid, objid) AND attgenerated <> ''
    UNION ALL
    SELECT indrelid, CASE WHEN indisunique OR indisexclusion THEN objid ELSE relfilenode END::text, 'the index ' || objid::regclass
    FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE (c.tableoid, c.oid) = (classid, objid) AND relkind = 'i'
    UNION ALL
    SELECT objid, 'key ' || objid, 'the partition key of ' || objid::regclass FROM pg_partitioned_table WHERE ('pg_class'::regclass, partrelid) = (classid, objid)
    UNION ALL
    SELECT coalesce(nullif(conrelid, 0), (SELECT relation FROM unnest(table_oids) relation
        WHERE contypid IN (SELECT rowship.get_used_types(relation)) LIMIT 1)), objid::text,
      format('the constraint %I of %s', conname, CASE conrelid WHEN 0 THEN contypid::regtype::text ELSE conrelid::regclass::text END)
    FROM pg_constraint k WHERE (k.tableoid, k.oid) = (classid, objid) AND contype = 'c' OFFSET 0
  ) dependent (relation, id, description), LATERAL (
    SELECT * FROM rowship.list_called_functions(classid, objid)
    WHERE coalesce(pg_partition_root(relation), relation) = ANY (table_oids) AND concat(classid, ' ', id) <> ALL (omitted_ids) OFFSET 0) f;
$$;

-- Returns the types of the tables' columns, in the form of ColumnType. With is_own_only, it omits those that this transaction has not altered.
CREATE OR REPLACE FUNCTION rowship.list_column_types(table_oids oid[], is_own_only boolean)
RETURNS TABLE (id text, description text, declared_type text, type_oid bigint, base_name text, base_modifier int, is_domain boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT concat(attrelid, ' ', attnum), format('%s.%I', attrelid::regclass, attname), format_type(atttypid, atttypmod), atttypid::int8,
    CASE WHEN b.base_oid < 16384 THEN (SELECT typname FROM pg_type WHERE oid = b.base_oid) ELSE '' END, b.base_modifier, b.base_oid <> atttypid
  FROM (SELECT * FROM pg_attribute WHERE attrelid = ANY (table_oids) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    AND (NOT is_own_only OR rowship.is_own_xmin(xmin)) OFFSET 0) a, rowship.get_base_type(atttypid, atttypmod) b;
$$;
