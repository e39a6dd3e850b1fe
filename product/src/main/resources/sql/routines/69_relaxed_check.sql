-- A relaxed check is a CHECK or NOT NULL constraint that binds applications, but not the rows that Rowship applies. It has the form
-- CHECK (NULLIF(condition, marker)) NOT VALID. In the replica role the marker is false, so a false condition gives null, which passes.
-- The condition is always evaluated, so a row for which it raises an error is rejected whether or not an office has relaxed it.
-- The constraint holds all of its state, so it survives a dump. schema_description.sql reads the same form.

-- The test of conbin avoids the table lock of pg_get_constraintdef.
CREATE OR REPLACE FUNCTION rowship.is_relaxed_check(k pg_constraint, kind_pattern text) RETURNS boolean LANGUAGE sql STABLE
RETURN CASE WHEN starts_with(k.conbin::text, '{NULLIFEXPR') THEN pg_get_constraintdef(k.oid) ~ ('[{]replica,rowship_(' || kind_pattern || ')[}]') ELSE false END;

-- Returns the schemas of the constraint's operators outside pg_catalog, or an empty string. The text of IS DISTINCT FROM, NULLIF and
-- CASE x WHEN cannot name its operator's schema, so it selects another operator or none without them in the search path.
CREATE OR REPLACE FUNCTION rowship.get_operator_schemas(k pg_constraint) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT coalesce(string_agg(DISTINCT oprnamespace::regnamespace::text, ', '), '') FROM pg_depend JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
  WHERE classid = 'pg_constraint'::regclass AND objid = k.oid AND oprnamespace <> 'pg_catalog'::regnamespace);

-- Runs script with schemas, which is a list or empty, after the caller's search path.
CREATE OR REPLACE FUNCTION rowship.execute_with_schemas(schemas text, script text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  earlier_path pg_catalog.text := pg_catalog.current_setting('search_path');
BEGIN
  PERFORM pg_catalog.set_config('search_path', pg_catalog.concat_ws(', ', 'pg_catalog', nullif(earlier_path, ''), nullif(schemas, '')), true);
  EXECUTE script;
  PERFORM pg_catalog.set_config('search_path', earlier_path, true);
END $$;

-- Returns the statement that replaces a constraint and keeps its comment.
CREATE OR REPLACE FUNCTION rowship.format_check_replacement(k pg_constraint, condition text, suffix text) RETURNS text LANGUAGE sql STABLE
RETURN format('SELECT rowship.execute_with_schemas(%L, %L)', rowship.get_operator_schemas(k),
  format('ALTER TABLE %s DROP CONSTRAINT %I, ADD CONSTRAINT %2$I CHECK (%3$s)%4$s%5$s', k.conrelid::regclass, k.conname, condition,
    CASE WHEN k.connoinherit THEN ' NO INHERIT' END, suffix)
  || coalesce(format('; COMMENT ON CONSTRAINT %I ON %s IS ', k.conname, k.conrelid::regclass) || quote_literal(obj_description(k.oid, 'pg_constraint')), ''));

-- Lists the relaxed checks of the replicated tables. member is the table or the partition that has the constraint. restore_statement
-- fails while a row violates the condition, and unvalidated_statement does not. is_reported is false if the condition reads the clock,
-- so that valid rows come to violate it, if it takes the whole row, or if its text needs operator_schemas.
CREATE OR REPLACE FUNCTION rowship.list_relaxed_checks()
RETURNS TABLE (table_id int, member regclass, constraint_name name, condition text, is_reported boolean, restore_statement text, unvalidated_statement text,
  operator_schemas text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET standard_conforming_strings = on SET jit = off
  SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = postgres SET extra_float_digits = 3 AS $$
  WITH relaxed AS MATERIALIZED (SELECT k, k.* FROM pg_constraint k WHERE coninhcount = 0 AND conrelid <> 0 AND starts_with(conbin::text, '{NULLIFEXPR')
    AND connamespace::regnamespace::text <> 'rowship_shadow')
  SELECT t.table_id, conrelid::regclass, conname, condition,
    conbin::text !~ format('SQLVALUEFUNCTION|:funcid (%s) ', (SELECT string_agg(oid::text, '|') FROM pg_proc
      WHERE proname IN ('now', 'transaction_timestamp', 'statement_timestamp', 'clock_timestamp'))) AND (0 = ANY (conkey)) IS NOT TRUE
      AND (rowship.get_operator_schemas(k) = '' OR conbin::text !~ '.[{](DISTINCTEXPR|NULLIFEXPR|CASEEXPR [^{]* :arg [{])'),
    CASE WHEN rowship.is_relaxed_check(k, 'check') THEN rowship.format_check_replacement(k, condition, '')
      ELSE format('ALTER TABLE %s DROP CONSTRAINT %I, ', conrelid::regclass, conname) || format(
        CASE WHEN current_setting('server_version_num')::int >= 180000 AND conname !~ '_rowship_not_null$' THEN 'ADD CONSTRAINT %2$I NOT NULL %1$I'
          ELSE 'ALTER %I SET NOT NULL' END, (SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1]), conname) END,
    rowship.format_check_replacement(k, condition, ' NOT VALID'), rowship.get_operator_schemas(k)
  FROM relaxed JOIN rowship.replicated_table t ON t.relation = coalesce(pg_partition_root(conrelid), conrelid),
    substring(pg_get_expr(conbin, conrelid) FROM '^NULLIF[(](.*), [(]current_setting[(][^,]*[{]replica,rowship_') condition
  WHERE rowship.is_relaxed_check(k, 'check|not_null') ORDER BY 1, 2, 3;
$$;

-- Returns the statement that relaxes the constraint which an error names: the check rejecting_name, or else NOT NULL on null_column.
-- It returns no row unless that is a validated constraint of a user's replicated table, of its partition or of their shadow.
-- is_direct is true if it was created at this office after the table's last migration.
CREATE OR REPLACE FUNCTION rowship.find_check_relaxation(schema_name text, table_name text, rejecting_name text, null_column text)
RETURNS TABLE (statement text, description text, is_direct boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET standard_conforming_strings = on SET jit = off
  SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = postgres SET extra_float_digits = 3 AS $$
  WITH ancestor AS (
    SELECT a.member, a.depth, a.member = t.relation AS is_root, t.definition -> 'check or not-null constraints' AS recorded_names,
      'current_setting(''session_replication_role'') <> ALL (''{replica,rowship_%s}'')' AS marker
    FROM (SELECT CASE schema_name WHEN 'rowship_shadow' THEN substring(table_name FROM '^table_([0-9]+)$')::oid::regclass
        ELSE (SELECT c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = (schema_name, table_name)) END) r (rejecting)
      JOIN rowship.replicated_table t ON t.relation = coalesce(pg_partition_root(rejecting), rejecting) AND t.definition IS NOT NULL,
      LATERAL (SELECT rejecting, 0 UNION ALL SELECT * FROM pg_partition_ancestors(rejecting) WITH ORDINALITY) a (member, depth))
  SELECT statement, description, is_direct FROM (
    SELECT rowship.format_check_replacement(k, format('NULLIF(%s, %s)', pg_get_expr(conbin, conrelid), format(marker, 'check')), ' NOT VALID'),
      format('the constraint %I of %s', conname, member), is_root AND NOT recorded_names ? ('constraint ' || conname), depth
    FROM ancestor JOIN pg_constraint k ON conrelid = member AND conname = rejecting_name
    WHERE contype = 'c' AND coninhcount = 0 AND convalidated AND conkey IS NOT NULL AND NOT starts_with(conname, 'rowship_')
      AND NOT rowship.is_relaxed_check(k, 'check|not_null')
    UNION ALL
    SELECT format('ALTER TABLE %s ALTER %I DROP NOT NULL; ALTER TABLE %1$s ADD CONSTRAINT %3$I CHECK (NULLIF(num_nulls(%2$I) = 0, %4$s)) NOT VALID', member, attname,
        coalesce((SELECT conname FROM pg_constraint WHERE conrelid = member AND contype = 'n' AND conkey = ARRAY[attnum]),
          CASE WHEN octet_length(attname) > 46 THEN md5(attname) ELSE attname END || '_rowship_not_null'), format(marker, 'not_null')),
      format('NOT NULL on %s.%I', member, attname), is_root AND NOT recorded_names ? ('not null ' || attname), depth
    FROM ancestor JOIN pg_attribute ON attrelid = member AND attname = null_column WHERE attnotnull AND rejecting_name IS NULL
      -- PostgreSQL refuses DROP NOT NULL for these columns.
      AND NOT EXISTS (
        SELECT FROM ancestor top, LATERAL (SELECT top.member UNION SELECT relid FROM pg_partition_tree(top.member)) p (part)
          JOIN pg_attribute a ON a.attrelid = part AND a.attname = null_column
        WHERE top.is_root AND (a.attidentity <> '' OR EXISTS (
          SELECT FROM pg_index WHERE indrelid = part AND (indisreplident OR indisprimary) AND a.attnum = ANY (indkey[:indnkeyatts - 1]))))
  ) c (statement, description, is_direct, depth) ORDER BY depth DESC LIMIT 1;
$$;
