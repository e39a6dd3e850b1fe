-- Finds the preceding value of a late edit. A row_key can exceed the size limit of an index entry.
CREATE INDEX discarded_entry_by_row ON rowship.discarded_entry (version, table_id, jsonb_hash_extended(row_key, 0), edited_at);
