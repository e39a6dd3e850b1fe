-- Captures the delete of a row trigger and returns, unless the key has a tombstone. A WITH query starts much more slowly.
DECLARE
  delete_counter bigint := rowship.draw_counter();
  delete_time timestamptz := clock_timestamp();
BEGIN
  INSERT INTO ${tombstones} VALUES (${stamp}, ${compact_key}) ON CONFLICT DO NOTHING;
  IF FOUND THEN
    ${append_delete}
    IF rowship.may_have_written(TG_RELID) THEN
      ${restamp}
    END IF;
    RETURN NULL;
  END IF;
END;
