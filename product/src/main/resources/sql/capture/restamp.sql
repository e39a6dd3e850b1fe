-- Makes each row that stands beside its key's tombstone the successor of that tombstone.
IF EXISTS (SELECT FROM ${rows} n, ${stored_pair}) THEN
  ${append_links}
  -- The update evaluates the table's constraints, generated columns and index expressions again.
  IF EXISTS (SELECT FROM rowship.list_table_functions(rowship.add_partitions(ARRAY[${relation}]), false)) THEN
    PERFORM rowship.check_session_objects(${relation});
    PERFORM set_config('search_path', rowship.get_application_path(), true);
  END IF;
  -- The replica role suppresses ordinary triggers, and restamp_triggers.sql exempts constraint checks from that.
  SET LOCAL session_replication_role = replica;
  SET LOCAL rowship.is_restamping = on;
  WITH removed AS (
    DELETE FROM ${tombstones} r USING ${rows} n, ${stored_pair}
    WHERE r.compact_key = ANY (ARRAY[n.compact_key]) RETURNING r.version, r.token_epoch, r.token_holder, ${key_columns})
  UPDATE ${table} t SET _version = greatest(t._version, d.version + 1),
    _token_epoch = greatest(t._token_epoch, rowship.get_next_epoch(d.token_epoch, d.token_holder, t._token_holder))
  FROM removed d WHERE ${key_match};
  SET LOCAL search_path = pg_catalog, pg_temp;
  SET LOCAL rowship.is_restamping = off;
  SET LOCAL session_replication_role = origin;
  -- A change of the role resets the session's plans, which must not repeat for each row.
  SET LOCAL rowship.lookup_mode = always;
END IF;
