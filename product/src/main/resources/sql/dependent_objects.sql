-- The objects that keep the column obstacles of a set of tables from being fixed, each after those that it depends on,
-- with the statement that drops it and those that create it again.
WITH RECURSIVE retyped (relation, column_name) AS (
  SELECT relation::oid, column_name FROM (SELECT ?::regclass[]) t (tables), LATERAL (
    SELECT * FROM rowship.find_column_obstacles(tables) UNION ALL SELECT * FROM rowship.find_implied_references(tables)) c WHERE fix IS NOT NULL
  UNION SELECT inhrelid, column_name FROM retyped JOIN pg_inherits ON inhparent = relation),
-- A view stands for its rule and its row type.
edge AS MATERIALIZED (
  SELECT DISTINCT CASE WHEN r.oid IS NULL THEN classid ELSE 'pg_class'::regclass END::regclass AS catalog, coalesce(ev_class, objid) AS oid,
    CASE WHEN t.oid IS NULL THEN refclassid ELSE 'pg_class'::regclass END AS refclassid, coalesce(typrelid, refobjid) AS refobjid, refobjsubid
  FROM pg_depend LEFT JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid AND rulename = '_RETURN'
    LEFT JOIN pg_type t ON refclassid = 'pg_type'::regclass AND t.oid = refobjid AND typrelid <> 0
  WHERE classid = ANY ('{pg_rewrite,pg_trigger,pg_policy,pg_proc}'::regclass[]) AND objid >= 16384 AND ev_class IS DISTINCT FROM refobjid),
dependent (catalog, oid, depth) AS (
  SELECT catalog, oid, 1 FROM retyped JOIN pg_attribute ON attrelid = relation AND attname = column_name
    JOIN edge ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
  UNION SELECT e.catalog, e.oid, depth + 1 FROM dependent d JOIN edge e ON refclassid = d.catalog AND refobjid = d.oid WHERE depth < 100),
object AS (
  SELECT catalog, oid, max(depth) AS depth, upper(type) AS kind, identity
  FROM dependent, pg_identify_object(catalog, oid, 0) GROUP BY catalog, oid, type, identity),
-- The completion follows the change of the owner, as whom PostgreSQL builds an index and refreshes a materialized view,
-- and the REVOKE, which also removes the privileges on columns.
definition (catalog, oid, statement, completion, owner, acl) AS (
  SELECT catalog, oid,
    format(E'CREATE %s %s%s AS\n%s%s', kind, identity, ' WITH (' || array_to_string(reloptions, ', ') || ')',
      rtrim(pg_get_viewdef(oid), ';'), CASE WHEN relkind = 'm' THEN ' WITH NO DATA' END),
    nullif(concat_ws(E';\n',
      (SELECT string_agg(pg_get_indexdef(indexrelid), E';\n') FROM pg_index WHERE indrelid = c.oid),
      (SELECT string_agg(part, E';\n') FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum, LATERAL (
          VALUES (format('ALTER VIEW %s ALTER %I SET DEFAULT ', identity, attname) || pg_get_expr(adbin, adrelid)),
            (format('COMMENT ON COLUMN %s.%I IS ', identity, attname) || quote_literal(col_description(attrelid, attnum)))
          UNION ALL
          SELECT format('GRANT %s (%I) ON %s TO %s%s', privilege_type, attname, identity, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
            CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
          FROM aclexplode(attacl)) p (part)
        WHERE attrelid = c.oid),
      CASE WHEN relkind = 'm' AND relispopulated THEN 'REFRESH MATERIALIZED VIEW ' || identity END), ''),
    relowner, coalesce(relacl, acldefault('r', relowner))
  FROM object JOIN pg_class c USING (oid) WHERE catalog = 'pg_class'::regclass
  UNION ALL
  SELECT catalog, oid, pg_get_functiondef(oid), NULL, proowner, coalesce(proacl, acldefault('f', proowner))
  FROM object JOIN pg_proc USING (oid) WHERE catalog = 'pg_proc'::regclass
  UNION ALL
  SELECT catalog, oid, concat(pg_get_triggerdef(oid), format(E';\nALTER TABLE %s ', tgrelid::regclass)
    || CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA' END || format(' TRIGGER %I', tgname)), NULL, NULL, NULL
  FROM object JOIN pg_trigger USING (oid) WHERE catalog = 'pg_trigger'::regclass AND tgparentid = 0 AND tgfoid::regproc::text !~ '\.lo_manage$'
  UNION ALL
  -- An earlier fix drops the rules of the tables themselves.
  SELECT catalog, oid, rtrim(pg_get_ruledef(oid), ';'), NULL, NULL, NULL FROM object JOIN pg_rewrite USING (oid)
  WHERE catalog = 'pg_rewrite'::regclass AND coalesce(pg_partition_root(ev_class), ev_class) <> ALL (?::regclass[])
  UNION ALL
  SELECT catalog, oid, format('CREATE POLICY %s AS %s FOR %s TO %s%s%s', identity,
    CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
    CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
    (SELECT string_agg(coalesce(nullif(role, 0)::regrole::text, 'PUBLIC'), ', ') FROM unnest(polroles) role),
    ' USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')'), NULL, NULL, NULL
  FROM object JOIN pg_policy USING (oid) WHERE catalog = 'pg_policy'::regclass)
SELECT format('DROP %s %s;', kind, identity), concat_ws(E';\n', statement,
  format('ALTER %s %s OWNER TO ', kind, identity) || owner::regrole,
  -- Default privileges may have granted more than the object had.
  (SELECT format('REVOKE ALL ON %s FROM PUBLIC', target) || coalesce(string_agg(DISTINCT ', ' || grantee::regrole, ''), '')
    FROM pg_default_acl, aclexplode(nullif(defaclacl, '{}')) WHERE grantee <> 0 HAVING acl IS NOT NULL),
  (SELECT string_agg(format('GRANT %s ON %s TO %s%s', privileges, target, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
      CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), E';\n')
    FROM (SELECT grantee, is_grantable, string_agg(privilege_type, ', ') AS privileges FROM aclexplode(nullif(acl, '{}')) GROUP BY 1, 2) g),
  completion,
  (SELECT format('COMMENT ON %s %s IS %L', kind, identity, description) FROM pg_description WHERE classoid = catalog AND objoid = oid AND objsubid = 0)) || ';'
FROM object JOIN definition USING (catalog, oid), concat(CASE WHEN catalog = 'pg_proc'::regclass THEN 'ROUTINE ' END, identity) target
ORDER BY depth, identity
