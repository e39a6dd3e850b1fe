-- If the loser is the delete of a key that an update has changed: the new key. See ChangeKind.
ALTER TABLE rowship.conflict_entry ADD new_key text, ADD first_winner_new_key text;

-- The key changes of partitioned tables, from the stamp trigger until capture. See routines/31_row_capture.sql.
CREATE UNLOGGED TABLE rowship.changed_row_key (LIKE rowship.claimed_delete INCLUDING INDEXES, new_key text);
