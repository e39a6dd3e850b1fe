-- The protected rows that a transaction has deleted or given another key. An insert of the same key can be captured
-- before that removal has stored its tombstone. The agent deletes the committed entries.
CREATE UNLOGGED TABLE rowship.removed_token (
  origin bigint NOT NULL,
  transaction_id bigint NOT NULL,
  -- The row's counter, or 0 if an earlier transaction has written the row.
  counter bigint NOT NULL,
  table_id int NOT NULL,
  key_hash bytea NOT NULL
);
CREATE INDEX ON rowship.removed_token (transaction_id, key_hash);
