-- Finds the evicted duplicates of a deleted row. See routines/42_evicted_duplicate.sql.
-- It has no other column and no predicate, because under stale statistics the planner would use those to look up keys.
CREATE INDEX violation_evicted_values ON rowship.violation (md5(row_values));
