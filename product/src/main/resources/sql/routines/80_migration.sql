-- The history of schema changes.

CREATE OR REPLACE VIEW rowship.discarded_value WITH (security_barrier) AS
SELECT e.version AS migration, e.table_name, e.row_key, e.row_values, rowship.get_office_name(e.id >> 51) AS office, e.edited_at
FROM rowship.discarded_entry e
  LEFT JOIN rowship.replicated_table t USING (table_id)
  LEFT JOIN pg_class c ON c.oid = t.relation
WHERE CASE WHEN c.oid IS NULL THEN has_table_privilege('rowship.discarded_entry', 'SELECT')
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
