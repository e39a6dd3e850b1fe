DROP FUNCTION IF EXISTS rowship.log_deleted_rows, rowship.record_resolutions, rowship.save_loser;
