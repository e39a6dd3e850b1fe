-- For the view rowship.key_change_eviction.
CREATE INDEX violation_row_key ON rowship.violation USING hash (row_key);
