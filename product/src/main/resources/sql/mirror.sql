-- The trigger function that follows the writes to one table during an exchange. ChangeMirror substitutes the variables.
-- After a failed mirror write, the agent merges the key and waits again. Under SERIALIZABLE, that would starve the exchange.
CREATE OR REPLACE FUNCTION ${function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path FROM CURRENT SET TimeZone FROM CURRENT SET jit = off SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off ${settings} AS $rowship$
#variable_conflict use_column
<<mirror>>
DECLARE
  is_mirrored boolean := pg_sequence_last_value('rowship_shadow.mirror_deadline') > date_part('epoch', clock_timestamp());
BEGIN
  IF ${is_for_tombstones} THEN
    IF NOT EXISTS (SELECT FROM ${new_tombstones} n) THEN
      RETURN NULL;
    END IF;
  END IF;
  IF is_mirrored THEN
    BEGIN
      PERFORM rowship.check_session_objects(TG_RELID);
      IF ${is_for_tombstones} THEN
        -- A tombstone has no typed key, so it may end up beside a row of higher rank. The agent then deletes it.
        INSERT INTO rowship_shadow.saved_version SELECT t.table_id, t.key, ${tombstone_record}
        FROM ${new_tombstones} n JOIN ${tombstone_subquery} t ON t.compact_key = n.compact_key;
        INSERT INTO ${tombstones} AS t SELECT * FROM ${new_tombstones} n ON CONFLICT (compact_key) DO UPDATE
        SET (origin, counter, version, edited_at, token_epoch, token_holder, new_key)
          = (excluded.origin, excluded.counter, excluded.version, excluded.edited_at, excluded.token_epoch, excluded.token_holder, excluded.new_key)
        WHERE ${tombstone_rank} < (excluded.token_epoch, excluded.version, excluded.edited_at, excluded.origin, excluded.counter);
      ELSE
        IF TG_OP = 'DELETE' THEN
          ${delete_old_rows};
        ELSIF TG_OP = 'UPDATE' THEN
          ${delete_old_keys};
        END IF;
        IF TG_OP <> 'DELETE' THEN
          -- Only a row with the counter 0 can be from the snapshot.
          INSERT INTO rowship_shadow.saved_version
          SELECT ${table_id}, ${key_image}, ${row_record} FROM ${new_rows} n JOIN ${shadow} t ON ${key_match} WHERE t._counter = 0
          UNION ALL SELECT t.table_id, t.key, ${tombstone_record} FROM ${new_rows} n JOIN ${tombstone_subquery} t ON t.compact_key = ${compact_key};
          INSERT INTO ${shadow} AS t (${columns}) SELECT ${columns} FROM ${new_rows} n
          WHERE NOT EXISTS (SELECT FROM ${tombstones} t WHERE t.compact_key = ${compact_key} AND ${tombstone_rank} >= ${new_rank})
          ON CONFLICT (${key_columns}) DO UPDATE SET (${columns}) = (${excluded_columns}) WHERE ${row_rank} < ${excluded_rank};
          DELETE FROM ${tombstones} t USING ${new_rows} n WHERE t.compact_key = ${compact_key} AND ${tombstone_rank} < ${new_rank};
        END IF;
      END IF;
    EXCEPTION WHEN OTHERS THEN
      IF SQLSTATE = '40001' AND current_setting('transaction_isolation') = 'serializable' THEN
        RAISE;
      ELSIF SQLSTATE <> '40001' THEN
        RAISE LOG 'rowship could not mirror a write to %, and will merge it instead: %', TG_RELID::regclass, SQLERRM;
      END IF;
      is_mirrored := false;
    END;
  END IF;
  -- Each delete of a row also writes a tombstone.
  IF TG_OP <> 'DELETE' THEN
    INSERT INTO rowship_shadow.changed_key SELECT ${table_id}, ${changed_key}, mirror.is_mirrored FROM ${changed_rows} n;
  ELSIF NOT is_mirrored THEN
    INSERT INTO rowship_shadow.changed_key SELECT ${table_id}, ${key_image}, false FROM ${old_rows} n;
  END IF;
  RETURN NULL;
END $rowship$;
