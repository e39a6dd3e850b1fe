-- Captures updated rows, and returns.
DECLARE
  base_version bigint;
  base_origins bigint[];
  base_counters bigint[];
BEGIN
  SELECT n.origin, n.counter, n.version, ${is_bulk} INTO base_origin, base_counter, base_version, is_bulk FROM ${rows} n LIMIT 1;
  ${token_guard}
  ${log_stale_saves}
  IF NOT is_bulk THEN
    ${append_single}
    IF FOUND THEN
      RETURN NULL;
    END IF;
  ELSIF is_bulk IS NULL THEN
    RETURN NULL;
  END IF;
  -- Both transition tables have the same order.
  SELECT array_agg(n.origin), array_agg(n.counter) INTO base_origins, base_counters FROM ${rows} n;
  ${append_bulk}
  ${capture_key_changes}
END;
