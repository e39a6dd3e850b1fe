-- Captures one row of a partitioned table. See routines/31_row_capture.sql.
IF NEW._counter = NEW._origin_counter THEN
  -- It was stamped before the transaction changed a key, so a statement trigger captures it.
  RETURN NULL;
ELSIF ${is_same_key} THEN
  NEW._counter := NEW._origin_counter;
  ${capture_update}
ELSE
  IF TG_OP <> 'INSERT' THEN
    ${capture_delete}
  END IF;
  IF TG_OP <> 'DELETE' THEN
    ${capture_insert}
  END IF;
END IF;
