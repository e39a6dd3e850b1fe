-- Captures deleted rows. A key already has a tombstone if the insert of the deleted row is not captured yet.
<<deletes>>
DECLARE
  -- If this is false, no deleted key has a new row or a tombstone.
  may_have_written boolean;
  drawn_counter bigint;
  new_version bigint;
  deleted_at timestamptz;
  epoch int;
  holder int;
  deleted_key bytea;
  old_key record;
  changed_key text;
  is_first_draw boolean;
BEGIN
  SELECT n.origin, n.counter, n.version + 1, clock_timestamp(), n.token_epoch, n.token_holder, n.compact_key, ${is_bulk}
  INTO base_origin, base_counter, new_version, deleted_at, epoch, holder, deleted_key, is_bulk FROM ${rows} n LIMIT 1;
  EXIT deletes WHEN NOT FOUND;
  ${scope_delete_guard}
  ${token_guard}
  ${log_stale_deletes}
  IF NOT is_bulk THEN
    ${claim_single}
    ${read_new_key}
    ${draw_counter}
    ${append_single}
    IF is_first_draw IS NULL THEN
      may_have_written := rowship.may_have_written(${relation}, ${is_partitioned});
    END IF;
    IF may_have_written IS NOT TRUE THEN
      INSERT INTO ${tombstones} VALUES ${tombstone};
      EXIT deletes;
    END IF;
    INSERT INTO ${tombstones} VALUES ${tombstone} ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
      ${replace_single}
    END IF;
    ${append_marker}
    -- With the key as parameters, only its own partition is opened.
    SELECT ${key_columns} INTO old_key FROM ${rows} n;
    EXIT deletes WHEN NOT EXISTS (SELECT FROM ${table} t WHERE ${old_key_match});
  ELSE
    may_have_written := rowship.may_have_written(${relation}, ${is_partitioned});
    IF may_have_written THEN
      ${append_bulk_with_links}
    ELSE
      ${append_bulk}
    END IF;
    EXIT deletes WHEN NOT may_have_written;
    ${append_marker}
  END IF;
  ${restamp}
END;
