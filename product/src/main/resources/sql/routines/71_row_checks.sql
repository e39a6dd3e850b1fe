-- Returns whether an expression tree calls only IMMUTABLE functions. A cast from text can read the clock, as for 'now'.
CREATE OR REPLACE FUNCTION rowship.is_immutable_expression(tree text) RETURNS boolean LANGUAGE sql STABLE
RETURN tree !~ 'SQLVALUEFUNCTION|:resulttype (1082|1083|1114|1184|1266) :resultcollid 0 :coerceformat' AND NOT EXISTS (
  SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') function_oids JOIN pg_proc ON oid = function_oids[1]::oid WHERE provolatile <> 'i');

-- Lists the objects that can reject a single row of a table, and that direct DDL can add at one office: CHECK and NOT NULL constraints,
-- also those of domains, and the indexes that are not unique. id is the same after a rename, and definition_digest after a restore.
CREATE OR REPLACE FUNCTION rowship.list_row_checks(relation regclass)
RETURNS TABLE (id text, drop_statement text, definition_digest text, is_immutable boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off
  SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = postgres AS $$
  WITH member AS (SELECT rowship.get_table_tree(relation)::oid), used AS (SELECT rowship.get_used_types(relation))
  SELECT id, drop_statement, md5(drop_statement || definition), is_immutable FROM (
    SELECT oid::text, format('ALTER %s DROP CONSTRAINT %I',
        CASE contypid WHEN 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END, conname),
      pg_get_constraintdef(oid), rowship.is_immutable_expression(conbin::text)
    FROM pg_constraint WHERE contype = 'c' AND coninhcount = 0 AND (conrelid IN (TABLE member) OR contypid IN (TABLE used))
    UNION ALL
    SELECT indexrelid::text, format('DROP INDEX %s', indexrelid::regclass), pg_get_indexdef(indexrelid), true
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indrelid IN (TABLE member) AND NOT (indisunique OR indisexclusion OR relispartition OR relname ~ '^rowship_build_[0-9]+$') AND (indexprs IS NOT NULL OR indpred IS NOT NULL
      OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey) AND attlen < 0))
    UNION ALL
    SELECT concat_ws(' ', attrelid, attnum), format('ALTER TABLE %s ALTER %I DROP NOT NULL', attrelid::regclass, attname), '', true
    FROM pg_attribute a WHERE attrelid IN (TABLE member) AND attnum > 0 AND attnotnull AND attidentity = '' AND attname <> ALL (${stamp_column_names}::name[])
      AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND (indisprimary OR indisreplident) AND attnum = ANY (indkey))
      AND NOT EXISTS (SELECT FROM pg_inherits JOIN pg_attribute p ON p.attrelid = inhparent
        WHERE inhrelid = a.attrelid AND p.attname = a.attname AND p.attnotnull)
    UNION ALL
    SELECT oid::text, format('ALTER DOMAIN %s DROP NOT NULL', oid::regtype), '', true FROM pg_type WHERE oid IN (TABLE used) AND typnotnull
  ) c (id, drop_statement, definition, is_immutable);
$$;
