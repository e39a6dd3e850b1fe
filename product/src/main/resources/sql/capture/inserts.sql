-- Captures inserted rows. The row insert has waited for any delete of its key, so only now is the tombstone certain.
<<inserts>>
DECLARE
  placeholder_tids tid[];
  tombstone_tids tid[];
BEGIN
  -- The inner condition is evaluated once for each plan, and needs a current snapshot.
  IF current_setting('transaction_isolation') = 'read committed' THEN
    IF NOT rowship.needs_placeholders(${relation}, true) THEN
      ${append_new_keys}
      EXIT inserts WHEN FOUND;
    END IF;
  END IF;
  -- This locks each key's entry. It takes no predicate lock, and raises 40001 for a tombstone that the snapshot lacks.
  WITH locked AS (
    INSERT INTO ${tombstones} AS d (compact_key) SELECT DISTINCT ON (1) n.compact_key FROM ${rows} n
    ON CONFLICT (compact_key) DO UPDATE SET version = d.version RETURNING d.ctid AS tid, d.origin)
  SELECT array_agg(l.tid) FILTER (WHERE l.origin = 0), array_agg(l.tid) FILTER (WHERE l.origin <> 0)
  INTO placeholder_tids, tombstone_tids FROM locked l;
  DELETE FROM ${tombstones} d WHERE d.ctid = ANY (placeholder_tids);
  ${token_insert_guard}
  IF tombstone_tids IS NULL THEN
    ${append_without_bases}
    EXIT inserts;
  END IF;
  PERFORM setval('rowship.lookup_limit', pg_sequence_last_value('rowship.change_counter') + 10000);
  ${append_with_bases}
  DELETE FROM ${tombstones} t WHERE t.ctid = ANY (ARRAY(SELECT CASE WHEN ${outranks_tombstone} THEN d.tid END FROM ${pairs}));
  GET DIAGNOSTICS row_count = ROW_COUNT;
  IF row_count < cardinality(tombstone_tids) THEN
    ${restamp}
  END IF;
END;
