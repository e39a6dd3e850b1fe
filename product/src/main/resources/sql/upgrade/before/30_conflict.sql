CREATE INDEX conflict_entry_unreported ON rowship.conflict_entry (table_id, key) WHERE NOT is_reported;

DROP FUNCTION rowship.write_row(regclass, jsonb, jsonb);
-- Users' views may depend on rowship.conflict, so it is replaced and not dropped.
ALTER VIEW rowship.conflict_detail RENAME TO format1_conflict_detail;
DROP POLICY writers_resolve ON rowship.resolution;
REVOKE INSERT (conflict_id, keep) ON rowship.resolution FROM PUBLIC;
ALTER TABLE rowship.resolution DISABLE ROW LEVEL SECURITY, DROP CONSTRAINT resolution_keep_check,
  ADD CONSTRAINT resolution_keep_check CHECK (keep IN ('winner', 'loser', 'merged'));
