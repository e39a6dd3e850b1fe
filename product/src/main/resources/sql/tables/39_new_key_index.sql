-- For the view rowship.key_change_eviction.
CREATE INDEX conflict_entry_new_key ON rowship.conflict_entry (new_key) WHERE new_key IS NOT NULL;
