-- Captures one row of a partitioned table. See routines/31_row_capture.sql.
IF ${is_same_key} THEN
  IF NEW._version > OLD._version THEN
    NEW._counter := NEW._origin_counter;
    ${capture_update}
  END IF;
ELSE
  IF TG_OP <> 'INSERT' THEN
    IF rowship.has_nested_writes() THEN
      delete_mark := coalesce(NEW._origin_counter - 1, rowship.get_delete_mark('rowship.delete_marks_${table_id}'));
    END IF;
    ${capture_delete}
  END IF;
  IF TG_OP <> 'DELETE' THEN
    ${capture_insert}
  END IF;
  IF TG_OP = 'UPDATE' THEN
    ${queue_checks}
  END IF;
END IF;
