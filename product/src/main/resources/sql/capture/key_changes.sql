-- Captures each updated row with a changed key as a delete and an insert.
IF row_count < cardinality(base_counters) THEN
  DECLARE
    key_changes boolean[] := ARRAY(SELECT n.local_counter <> n.counter AND ${is_changed} FROM ${rows} n);
  BEGIN
    IF true = ANY (key_changes) THEN
      IF rowship.has_nested_writes() THEN
        SELECT min(n.counter) - 1 INTO delete_mark FROM ${rows} n WHERE key_changes[n.row_index];
      END IF;
      ${capture_old_keys}
      ${capture_new_keys}
      ${restamp_old_keys}
    END IF;
  END;
END IF;
