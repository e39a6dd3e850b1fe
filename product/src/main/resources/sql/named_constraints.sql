-- The query of ConstraintNames: the indexes and constraints of the table in its parameter that DDL can drop or rename.
-- index_structure is null unless the index is unique or an exclusion. PostgreSQL versions quote different keywords.
WITH target AS (SELECT ?::regclass AS relation)
SELECT relname::text, true AS is_index, format('ALTER INDEX %s RENAME TO ', indexrelid::regclass) AS rename_command,
  CASE WHEN indisunique OR indisexclusion THEN left(md5(replace(rowship.describe_index(i), '"', '')), 8) END AS index_structure,
  left(md5(replace(concat(rowship.describe_index(i), indimmediate, substring(pg_get_indexdef(indexrelid, 0, true) FROM ' USING .*'),
    EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')), '"', '')), 8) AS definition
FROM target, rowship.get_table_tree(relation) member JOIN pg_index i ON indrelid = member JOIN pg_class c ON c.oid = indexrelid
WHERE NOT (relispartition OR indisprimary OR rowship.is_transient_index(i))
UNION ALL
SELECT conname, false, format('ALTER TABLE %s RENAME CONSTRAINT %I TO ', relation, conname), NULL,
  left(md5(replace(regexp_replace(pg_get_constraintdef(oid, true), ' NOT VALID$', ''), '"', '')), 8)
FROM target, pg_constraint WHERE conrelid = relation AND contype IN ('c', 'f') AND conparentid = 0
ORDER BY 1
