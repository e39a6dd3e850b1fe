-- Captures inserted rows. The row insert has waited for any delete of its key, so only now is the tombstone certain.
<<inserts>>
DECLARE
  placeholder_tids tid[];
  tombstone_tids tid[];
  tombstone_origin bigint;
  tombstone_counter bigint;
BEGIN
  -- The inner condition is evaluated once for each plan, and needs a current snapshot.
  IF current_setting('transaction_isolation') = 'read committed' THEN
    IF NOT rowship.needs_placeholders(${relation}, true) THEN
      ${append_new_keys}
      EXIT inserts WHEN FOUND;
    END IF;
  END IF;
  -- This locks each key's entry. It takes no predicate lock, and raises 40001 for a tombstone that the snapshot lacks.
  -- The statement for one row starts much faster.
  INSERT INTO ${tombstones} AS d (compact_key) SELECT n.compact_key FROM ${rows} n WHERE n.version = 1 AND ${is_single_row}
  ON CONFLICT DO NOTHING RETURNING ARRAY[d.ctid] INTO placeholder_tids;
  IF NOT FOUND THEN
    -- So does the one for a row that was stamped as its tombstone's successor. It would take a predicate lock.
    IF NOT ${has_tokens} AND current_setting('transaction_isolation') <> 'serializable' THEN
      DELETE FROM ${tombstones} d USING ${rows} n
      WHERE ${is_single_row} AND d.compact_key = ANY (ARRAY[n.compact_key]) AND ${outranks_tombstone}
      RETURNING d.origin, d.counter INTO tombstone_origin, tombstone_counter;
      IF FOUND THEN
        PERFORM rowship.extend_lookup_limit();
        ${append_with_base}
        EXIT inserts;
      END IF;
    END IF;
    WITH locked AS (
      INSERT INTO ${tombstones} AS d (compact_key) SELECT DISTINCT ON (1) n.compact_key FROM ${rows} n
      ON CONFLICT (compact_key) DO UPDATE SET version = d.version RETURNING d.ctid AS tid, d.origin)
    SELECT array_agg(l.tid) FILTER (WHERE l.origin = 0), array_agg(l.tid) FILTER (WHERE l.origin <> 0)
    INTO placeholder_tids, tombstone_tids FROM locked l;
  END IF;
  DELETE FROM ${tombstones} d WHERE d.ctid = ANY (placeholder_tids);
  ${token_insert_guard}
  IF tombstone_tids IS NULL THEN
    ${append_without_bases}
    EXIT inserts;
  END IF;
  PERFORM rowship.extend_lookup_limit();
  ${append_with_bases}
  DELETE FROM ${tombstones} t WHERE t.ctid = ANY (ARRAY(SELECT CASE WHEN ${outranks_tombstone} THEN d.tid END FROM ${pairs}));
  GET DIAGNOSTICS row_count = ROW_COUNT;
  IF row_count < cardinality(tombstone_tids) THEN
    ${restamp}
  END IF;
END;
