-- Its trigger withheld replaced rows while an office had format 1.
SELECT 'DROP FUNCTION rowship.defer_replaced_row CASCADE' WHERE to_regproc('rowship.defer_replaced_row') IS NOT NULL
