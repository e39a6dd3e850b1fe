DROP FUNCTION rowship.has_tombstone_entry, rowship.capture_delete, rowship.is_own_uncommitted_row, rowship.find_tombstone(int, bytea);
DROP TABLE rowship.tombstone, rowship.changed_tombstone;
DROP FUNCTION rowship.record_changed_tombstone;
