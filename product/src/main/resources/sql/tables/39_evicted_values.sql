-- Finds the evicted duplicates of a deleted row. See routines/42_evicted_duplicate.sql.
CREATE INDEX violation_evicted_values ON rowship.violation (table_id, md5(row_values)) WHERE cause = 'eviction' AND is_head;
