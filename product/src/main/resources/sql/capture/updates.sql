-- Captures updated rows.
<<updates>>
DECLARE
  old_row record;
  base_origins bigint[];
  base_counters bigint[];
  masks bigint[];
BEGIN
  SELECT r._origin AS origin, r._origin_counter AS counter, r._version AS version, ${is_bulk} AS is_bulk${old_values}
  INTO old_row FROM ${old_source} r LIMIT 1;
  is_bulk := old_row.is_bulk;
  ${token_guard}
  ${log_stale_saves}
  IF NOT is_bulk THEN
    ${append_single}
    EXIT updates WHEN FOUND;
  ELSIF is_bulk IS NULL THEN
    EXIT updates;
  END IF;
  -- Both transition tables have the same order.
  SELECT array_agg(n.origin), array_agg(n.counter), array_agg(n.mask) INTO base_origins, base_counters, masks
  FROM (SELECT o.origin, o.counter, ${unchanged_columns} AS mask
    FROM ${numbered_old_rows} o FULL JOIN ${numbered_new_rows} n USING (row_index) ORDER BY row_index) n;
  ${append_bulk}
  ${capture_key_changes}
END;
