-- A migration of format 2 recorded the invalid copies of a cancelled REINDEX CONCURRENTLY as part of the definition.
UPDATE rowship.replicated_table t
SET definition = jsonb_set(definition, '{unique or exclusion constraints}', rowship.describe_table(relation) -> 'unique or exclusion constraints')
WHERE EXISTS (SELECT FROM pg_index i WHERE rowship.is_reindex_copy(i) AND coalesce(pg_partition_root(i.indrelid), i.indrelid) = t.relation)
  AND definition -> 'unique or exclusion constraints' @> (rowship.describe_table(relation) -> 'unique or exclusion constraints');
