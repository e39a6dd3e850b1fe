-- A row's superseded losers expire with its last conflict. See ConflictRetention.
CREATE INDEX conflict_entry_superseded ON rowship.conflict_entry (table_id, key) WHERE NOT is_head;
