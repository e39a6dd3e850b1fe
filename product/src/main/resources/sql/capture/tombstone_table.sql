-- The stamp of each deleted row of one table. A committed key has a row or a tombstone, never both.
-- An entry with the default stamp is a placeholder. Its transaction deletes it at once, and the dead
-- index entry still makes other writers of that key wait until the transaction ends.
CREATE TABLE ${tombstones} (
  origin bigint NOT NULL DEFAULT 0,
  counter bigint NOT NULL DEFAULT 0,
  version bigint NOT NULL DEFAULT 0,
  edited_at timestamptz NOT NULL DEFAULT 'epoch',
  token_epoch int NOT NULL DEFAULT 0,
  token_holder int NOT NULL DEFAULT 0,
  compact_key bytea PRIMARY KEY,
  -- If an update has changed the key: the new one. See ChangeKind.
  new_key text
) WITH (autovacuum_vacuum_scale_factor = 0.02);
