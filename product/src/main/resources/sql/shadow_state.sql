-- The working state of one table exchange.

-- The keys whose row, tombstone or conflict entries were written since the agent last merged them.
-- is_mirrored is false if the writer's transaction did not also write the shadow.
CREATE UNLOGGED TABLE rowship_shadow.changed_key (table_id int NOT NULL, key bytea NOT NULL, is_mirrored boolean NOT NULL, conflict_id bigint)
  WITH (autovacuum_enabled = off);

-- What the snapshot says about a key, unless that is just the shadow's row or tombstone. record is a version that was
-- removed from the shadow, which may also be a local one. block is a list of the snapshot's changes,
-- and block_bytes their uncompressed size.
CREATE UNLOGGED TABLE rowship_shadow.saved_version (table_id int NOT NULL, key bytea NOT NULL, record bytea, block bytea, block_bytes int)
  WITH (autovacuum_enabled = off);
CREATE INDEX ON rowship_shadow.saved_version (table_id, key);

-- The snapshot's superseded losers.
CREATE UNLOGGED TABLE rowship_shadow.received_loser (LIKE rowship.conflict_entry INCLUDING DEFAULTS) WITH (autovacuum_enabled = off);
CREATE INDEX ON rowship_shadow.received_loser (table_id, key);

-- The Unix time until which writers mirror their changes. It expires if the agent stops.
CREATE SEQUENCE rowship_shadow.mirror_deadline;
SELECT setval('rowship_shadow.mirror_deadline', 1);

-- Its row becomes all-visible once no older MVCC snapshot exists.
CREATE TABLE rowship_shadow.horizon_marker WITH (autovacuum_enabled = off) AS SELECT 0 AS generation;

-- For a transaction, the base of each change, and those that were not the only head of their keys.
CREATE UNLOGGED TABLE rowship_shadow.change_base (origin bigint NOT NULL, counter bigint NOT NULL, table_id int NOT NULL, key bytea NOT NULL)
  WITH (autovacuum_enabled = off);
CREATE UNLOGGED TABLE rowship_shadow.contested_base (LIKE rowship_shadow.change_base) WITH (autovacuum_enabled = off);
CREATE INDEX ON rowship_shadow.contested_base (table_id, key);
