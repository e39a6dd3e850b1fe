-- Finds a row's losers with the highest versions. See routines/58_stale_save.sql.
DROP INDEX rowship.conflict_entry_table_id_key_idx;
CREATE INDEX conflict_entry_head ON rowship.conflict_entry (table_id, key, version) WHERE is_head;
