DROP FUNCTION IF EXISTS rowship.is_row_older;
