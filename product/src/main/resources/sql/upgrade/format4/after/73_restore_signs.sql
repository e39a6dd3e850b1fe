DROP FUNCTION IF EXISTS rowship.record_directory_time, rowship.record_restore, rowship.is_restored, rowship.get_directory_seconds,
  rowship.is_slot_missing;
DROP SEQUENCE IF EXISTS rowship.directory_time, rowship.restored_origin;
