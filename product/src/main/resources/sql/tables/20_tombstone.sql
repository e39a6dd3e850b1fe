-- The stamp of each deleted row. Whoever writes a key that has no row locks its entry here first.
-- A placeholder is such a lock without a stamp; it outlives its transaction only beside a live row.
CREATE TABLE rowship.tombstone (
  origin bigint NOT NULL DEFAULT 0,
  counter bigint NOT NULL DEFAULT 0,
  version bigint NOT NULL DEFAULT 0,
  edited_at timestamptz NOT NULL DEFAULT 'epoch',
  token_epoch bigint NOT NULL DEFAULT 0,
  token_holder int NOT NULL DEFAULT 0,
  table_id int NOT NULL,
  -- Null for a tombstone. For a placeholder, the counter of the local insert, or 0.
  placeholder_counter bigint,
  key bytea NOT NULL,
  PRIMARY KEY (table_id, key)
) WITH (autovacuum_vacuum_scale_factor = 0.02);
CREATE INDEX ON rowship.tombstone (table_id) WHERE placeholder_counter IS NOT NULL;
