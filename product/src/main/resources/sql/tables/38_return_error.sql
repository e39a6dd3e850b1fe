-- Why the table refuses an evicted row that no longer collides.
ALTER TABLE rowship.violation ADD return_error text;
-- The foreign keys that the table had when an orphan was last found. Only the head office records them.
ALTER TABLE rowship.violation ADD foreign_key_names text[];
CREATE INDEX violation_refused ON rowship.violation (table_id) WHERE is_head AND return_error IS NOT NULL;
