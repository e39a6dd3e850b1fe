-- Captures each updated row with a changed key as a delete and an insert.
IF row_count < cardinality(base_counters) THEN
  DECLARE
    key_changes boolean[] := ARRAY(SELECT n.local_counter <> n.counter AND ${is_changed} FROM ${rows} n);
  BEGIN
    IF true = ANY (key_changes) THEN
      -- The deletes need hints if later rows may have been captured already.
      SELECT min(n.counter) - 1 INTO delete_mark FROM ${rows} n WHERE key_changes[n.row_index]
      HAVING rowship.has_nested_writes() OR rowship.get_last_counter() - min(n.counter) >= count(*);
      ${capture_old_keys}
      ${capture_new_keys}
      ${restamp_old_keys}
      ${queue_checks}
    END IF;
  END;
END IF;
