DROP FUNCTION rowship.refuse_row, rowship.restamp_row;
