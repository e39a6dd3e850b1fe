-- Only the automatic set-aside of format 4 read these.
DROP TABLE rowship.migration_check;
DROP FUNCTION IF EXISTS rowship.list_row_checks;
