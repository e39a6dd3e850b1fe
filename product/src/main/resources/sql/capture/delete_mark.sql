-- Takes the statement's mark into delete_mark, if its deletes need hints. See routines/32_delete_order.sql.
IF rowship.has_nested_writes() THEN
  delete_mark := rowship.get_delete_mark('rowship.delete_marks_${table_id}');
  unused_result := rowship.clear_delete_mark('rowship.delete_marks_${table_id}');
ELSE
  unused_result := set_config('rowship.delete_marks_${table_id}', '', true);
END IF;
