-- The history of schema changes.

CREATE OR REPLACE VIEW rowship.discarded_value WITH (security_barrier) AS
SELECT e.version AS migration, e.table_name, e.row_key, e.row_values, rowship.get_office_name(e.id >> 51) AS office, e.edited_at
FROM rowship.discarded_entry e
  LEFT JOIN rowship.replicated_table t USING (table_id)
  LEFT JOIN pg_class c ON c.oid = t.relation
WHERE e.table_id <> 1 AND CASE WHEN c.oid IS NULL THEN has_table_privilege('rowship.discarded_entry', 'SELECT')
  ELSE has_schema_privilege(c.relnamespace, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') AND NOT row_security_active(c.oid) END;
GRANT SELECT ON rowship.discarded_value TO PUBLIC;

-- Inside a function, a script cannot commit or roll back a part of its migration.
CREATE OR REPLACE FUNCTION rowship.run_script(script text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE script;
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
    format('ALTER %s ADD CONSTRAINT %I %s', owner, conname, pg_get_constraintdef(k.oid))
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
