-- Why the table refuses an evicted row that no longer collides.
ALTER TABLE rowship.violation ADD return_error text;
CREATE INDEX violation_refused ON rowship.violation (table_id) WHERE is_head AND return_error IS NOT NULL;
