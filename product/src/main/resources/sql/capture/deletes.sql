-- Captures deleted rows. A key already has a tombstone if the insert of the deleted row is not captured yet.
DECLARE
  unstored ${tombstones}[];
  deleted ${tombstones};
  earlier ${tombstones};
BEGIN
  ${append_deletes}
  FOREACH deleted IN ARRAY coalesce(unstored, '{}') LOOP
    DELETE FROM ${tombstones} d WHERE d.compact_key = deleted.compact_key RETURNING * INTO STRICT earlier;
    deleted.version := greatest(deleted.version, earlier.version + 1);
    deleted.token_epoch := greatest(deleted.token_epoch, rowship.get_next_epoch(earlier.token_epoch, earlier.token_holder, deleted.token_holder));
    INSERT INTO ${tombstones} SELECT deleted.*;
    ${append_link}
  END LOOP;
END;
