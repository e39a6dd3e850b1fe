-- The query of ApplicationSettings. time_zone is null if it is the server's.
WITH relation AS MATERIALIZED (
  SELECT oid, relnamespace, relowner FROM pg_class WHERE oid IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '~rowship_stamp')
    AND relnamespace IS DISTINCT FROM to_regnamespace('rowship')
), check_constraint AS MATERIALIZED (
  SELECT c.oid, a.atttypid AS type_id, c.conbin::text AS tree
  FROM relation r JOIN pg_constraint c ON c.conrelid = r.oid AND c.contype = 'c'
    LEFT JOIN pg_attribute a ON a.attrelid = r.oid AND a.attnum = ANY (c.conkey)
  UNION ALL
  SELECT c.oid, c.contypid, c.conbin::text FROM pg_constraint c JOIN pg_type t ON t.oid = c.contypid
  WHERE c.contypid >= 16384 AND c.contype = 'c' AND (t.typowner IN (SELECT relowner FROM relation) OR EXISTS (
    SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, t.typarray)
      AND classid = 'pg_class'::regclass AND objid IN (SELECT oid FROM relation)))
), expression (classid, objid) AS (
  SELECT 'pg_constraint'::regclass, oid FROM check_constraint
  UNION SELECT 'pg_class', indexrelid FROM relation r JOIN pg_index ON indrelid = r.oid
  UNION SELECT 'pg_class', oid FROM relation
  UNION SELECT 'pg_attrdef', d.oid FROM relation r JOIN pg_attrdef d ON adrelid = r.oid
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) AND attgenerated <> ''
  UNION SELECT 'pg_trigger', t.oid FROM relation r JOIN pg_trigger t ON tgrelid = r.oid AND tgenabled IN ('A', 'R')
), user_function AS MATERIALIZED (
  SELECT p.proconfig FROM expression JOIN pg_depend d USING (classid, objid)
    JOIN pg_proc p ON d.refclassid = 'pg_proc'::regclass AND p.oid = d.refobjid JOIN pg_language l ON l.oid = p.prolang
  WHERE l.lanname NOT IN ('c', 'internal') AND p.pronamespace IS DISTINCT FROM to_regnamespace('rowship')
    AND p.pronamespace IS DISTINCT FROM to_regnamespace('rowship_shadow')
), database AS (
  SELECT oid, datdba FROM pg_database WHERE datname = current_database()
), setting AS (
  SELECT lower(split_part(entry, '=', 1)) AS name, substr(entry, strpos(entry, '=') + 1) AS value,
    row_number() OVER (ORDER BY setrole = 0, setdatabase = 0, setrole) AS rank
  FROM pg_db_role_setting, unnest(setconfig) entry
  WHERE setdatabase IN (0, (SELECT oid FROM database)) AND (setrole = 0 OR setrole IN (SELECT relowner FROM relation))
), candidate_schema (name, rank) AS (
  SELECT coalesce(replace(part[1], '""', '"'), lower(part[2])), rank * 1000 + position
  FROM (SELECT value, rank FROM setting WHERE name = 'search_path'
      UNION ALL SELECT reset_val, 1000 FROM pg_settings WHERE name = 'search_path') path,
    regexp_matches(value, '"((?:[^"]|"")*)"|([^", ]+)', 'g') WITH ORDINALITY m (part, position)
  UNION ALL SELECT nspname, 2000000 FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM relation)
), trusted_schema AS (
  -- A function in the path can overload a built-in one. The tables' owners already run code in this
  -- session, so a schema qualifies if only they and the administrators can create objects in it.
  SELECT n.nspname, min(c.rank) AS rank FROM candidate_schema c JOIN pg_namespace n ON n.nspname = c.name
  WHERE n.nspname !~ '^pg_' AND NOT EXISTS (
    SELECT FROM aclexplode(coalesce(n.nspacl, '{}') || acldefault('n', n.nspowner)) a LEFT JOIN pg_roles g ON g.oid = a.grantee
    WHERE a.privilege_type = 'CREATE' AND (g.rolsuper OR g.rolname = 'pg_database_owner' OR g.oid = (SELECT datdba FROM database)
      OR EXISTS (SELECT FROM relation WHERE pg_has_role(g.oid, relowner, 'MEMBER'))) IS NOT TRUE)
  GROUP BY 1
)
SELECT
  concat_ws(', ', 'pg_catalog', (SELECT string_agg(quote_ident(nspname), ', ' ORDER BY rank, nspname) FROM trusted_schema), 'pg_temp') AS search_path,
  EXISTS (SELECT FROM user_function WHERE coalesce(proconfig::text, '') !~ 'search_path=') AS needs_search_path,
  -- 1184 is the type ID of timestamptz in an expression tree.
  EXISTS (SELECT FROM user_function) OR EXISTS (
      SELECT FROM check_constraint WHERE tree ~ '[tT]ype(Id)? 1184 ' OR type_id::regtype::text ~ 'tstz|with time zone') AS needs_time_zone,
  (SELECT value FROM setting WHERE name = 'timezone' ORDER BY rank LIMIT 1) AS time_zone,
  EXISTS (SELECT FROM pg_proc WHERE proname = 'get_server_time_zone' AND pronamespace = to_regnamespace('rowship')) AS can_read_server_zone
