-- Returns the tables, their partitions and their columns' types whose name or schema matches keyword_pattern. PostgreSQL versions
-- print such a name differently, and the IDs of tables and schema versions are derived from the printed names.
CREATE OR REPLACE FUNCTION rowship.find_keyword_names(tables regclass[], keyword_pattern text) RETURNS TABLE (message text, fix text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT DISTINCT format('the %s has the name %s, which is a keyword only from PostgreSQL 16 or 17, so offices with different versions could not replicate it; rename it',
    description, name), NULL
  FROM (
    SELECT 'table ' || oid::regclass, relname, relnamespace FROM pg_class WHERE oid = ANY (rowship.add_partitions(tables)::oid[])
    UNION SELECT 'type ' || oid::regtype, typname, typnamespace FROM pg_type
    WHERE oid IN (SELECT rowship.get_used_types(relation) FROM unnest(tables) relation)) o (object_description, object_name, namespace)
    JOIN pg_namespace n ON n.oid = namespace,
    LATERAL (VALUES (object_description, object_name), ('schema of the ' || object_description, nspname)) v (description, name)
  WHERE name ~ ('^(' || keyword_pattern || ')$') ORDER BY 1;
$$;
