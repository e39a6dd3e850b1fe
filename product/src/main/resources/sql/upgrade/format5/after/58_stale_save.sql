DROP FUNCTION IF EXISTS rowship.is_stale_save;
