-- Captures inserted rows. The row insert has waited for any delete of its key, so only now is the tombstone certain.
<<inserts>>
DECLARE
  are_keys_locked boolean;
  are_keys_new boolean;
  is_reinsert boolean;
  is_serializable boolean;
  placeholder_tids tid[];
  tombstone_tids tid[];
BEGIN
  -- The inner condition is evaluated once for each plan, and needs a current snapshot.
  IF current_setting('transaction_isolation') = 'read committed' THEN
    IF NOT rowship.needs_placeholders(${relation}, true) THEN
      ${append_single_new_key}
      EXIT inserts WHEN FOUND;
      are_keys_locked := true;
    END IF;
  END IF;
  SELECT n.version > 1, ${is_bulk} INTO is_reinsert, is_bulk FROM ${rows} n LIMIT 1;
  EXIT inserts WHEN NOT FOUND;
  IF are_keys_locked IS NULL THEN
    ${append_marker}
    IF NOT (is_reinsert OR is_bulk) THEN
      INSERT INTO ${tombstones} AS d (compact_key) SELECT n.compact_key FROM ${rows} n
      ON CONFLICT DO NOTHING RETURNING ARRAY[d.ctid] INTO placeholder_tids;
    ELSIF NOT is_reinsert AND EXISTS (SELECT FROM ${rows} n OFFSET 1000) THEN
      -- For so many rows, a subtransaction costs less than ON CONFLICT.
      BEGIN
        WITH locked AS (INSERT INTO ${tombstones} AS d (compact_key) SELECT n.compact_key FROM ${rows} n RETURNING d.ctid AS tid)
        SELECT array_agg(l.tid) INTO placeholder_tids FROM locked l;
      EXCEPTION WHEN unique_violation THEN
      END;
    END IF;
  END IF;
  IF placeholder_tids IS NULL THEN
    -- Reading a tombstone by its key would take a predicate lock.
    is_serializable := current_setting('transaction_isolation') = 'serializable';
    IF is_reinsert AND NOT (is_bulk OR is_serializable OR ${has_tokens}) THEN
      DELETE FROM ${tombstones} d USING ${rows} n WHERE d.compact_key = ANY (ARRAY[n.compact_key]) AND ${outranks_tombstone}
      RETURNING d.origin, d.counter INTO base_origin, base_counter;
      IF FOUND THEN
        ${replace_single_evicted_row}
        PERFORM rowship.extend_lookup_limit();
        ${append_single_with_base}
        EXIT inserts;
      END IF;
    END IF;
    IF are_keys_locked IS NULL THEN
      -- This locks each key's entry, and raises 40001 for a tombstone that the snapshot lacks.
      WITH locked AS (
        INSERT INTO ${tombstones} AS d (compact_key) SELECT DISTINCT ON (1) n.compact_key FROM ${rows} n
        ON CONFLICT (compact_key) DO UPDATE SET version = d.version WHERE is_serializable RETURNING d.ctid AS tid, d.origin)
      SELECT array_agg(l.tid) FILTER (WHERE l.origin = 0), array_agg(l.tid) FILTER (WHERE l.origin <> 0)
      INTO placeholder_tids, tombstone_tids FROM locked l;
    END IF;
    IF NOT is_serializable THEN
      ${key_range_probe}
      IF are_keys_new IS NOT TRUE THEN
        SELECT array_agg(d.tid) INTO tombstone_tids FROM ${rows} n,
          LATERAL (SELECT d.ctid AS tid FROM ${tombstones} d WHERE d.compact_key = n.compact_key AND d.origin <> 0 FOR UPDATE) d;
      END IF;
    END IF;
  END IF;
  DELETE FROM ${tombstones} d WHERE d.ctid = ANY (placeholder_tids);
  IF tombstone_tids IS NOT NULL THEN
    ${token_guard}
    ${replace_evicted_rows}
    PERFORM rowship.extend_lookup_limit();
    ${append_with_bases}
    DELETE FROM ${tombstones} t WHERE t.ctid = ANY (ARRAY(SELECT CASE WHEN ${outranks_tombstone} THEN d.tid END FROM ${pairs}));
    GET DIAGNOSTICS row_count = ROW_COUNT;
    IF row_count < cardinality(tombstone_tids) THEN
      IF rowship.returns_version_column() AND EXISTS (SELECT FROM ${pairs} WHERE n.version <= d.version
          AND NOT rowship.is_own_xmin((SELECT t.xmin FROM ${tombstones} t WHERE t.ctid = d.tid))) THEN
        RAISE serialization_failure USING HINT = 'Repeat the transaction.',
          MESSAGE = format('a concurrent transaction has deleted the key in %s, so the returned _version would be too low', ${relation});
      END IF;
      ${restamp}
    END IF;
    EXIT inserts;
  END IF;
  ${new_key_token_guard}
  IF is_bulk THEN
    ${append_bulk}
  ELSE
    ${append_single}
  END IF;
END;
