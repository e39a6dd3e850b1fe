-- The segment log. position re-stamps each segment, and source is the office that it came from.
CREATE TABLE rowship.segment (
  position bigint NOT NULL,
  row_total bigint NOT NULL,
  byte_total bigint NOT NULL,
  parcel_id bigint,
  logged_at timestamptz NOT NULL DEFAULT now(),
  lane int NOT NULL,
  source int NOT NULL,
  encoded bytea NOT NULL,
  PRIMARY KEY (lane, position)
);
ALTER TABLE rowship.segment ALTER encoded SET STORAGE EXTERNAL;
CREATE INDEX ON rowship.segment (parcel_id) WHERE parcel_id IS NOT NULL;

CREATE TABLE rowship.part (
  parcel_id bigint NOT NULL,
  stored_at timestamptz NOT NULL DEFAULT now(),
  part_index int NOT NULL,
  source int NOT NULL,
  bytes bytea NOT NULL,
  PRIMARY KEY (parcel_id, part_index)
);
ALTER TABLE rowship.part ALTER bytes SET STORAGE EXTERNAL;

-- These tables are queues. The default would let them collect dead rows in proportion to their size.
ALTER TABLE rowship.segment SET (autovacuum_vacuum_scale_factor = 0.02, toast.autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE rowship.part SET (autovacuum_vacuum_scale_factor = 0.02, toast.autovacuum_vacuum_scale_factor = 0.02);

-- Each kind is the union of its rows, so concurrent transactions append without waiting.
CREATE TABLE rowship.knowledge (kind text NOT NULL CHECK (kind IN ('applied', 'floor')), encoded bytea NOT NULL);

-- The mark of each peer. The row with this office's own ID is the applier's.
-- Its version vector is that in encoded together with base, which is rarely rewritten.
CREATE TABLE rowship.mark (reader_id int PRIMARY KEY, encoded bytea NOT NULL, base bytea);

-- The changes whose version numbers the parent has confirmed.
CREATE TABLE rowship.confirmed_change (origin bigint PRIMARY KEY, counters int8multirange NOT NULL);
GRANT SELECT ON rowship.confirmed_change TO PUBLIC;

-- One row, which an administrator may update at any time.
CREATE TABLE rowship.retention (
  -- The newest part of the log stays, so that a restored or moved peer can be served by replay.
  recent_log_bytes bigint NOT NULL DEFAULT pg_size_bytes('64MB') CHECK (recent_log_bytes >= 0),
  -- Older segments are deleted even if a peer lacks them. That peer then gets a snapshot.
  max_log_bytes bigint NOT NULL DEFAULT pg_size_bytes('8GB') CHECK (max_log_bytes >= recent_log_bytes),
  resolved_conflict_age interval NOT NULL DEFAULT '90 days' CHECK (resolved_conflict_age >= '0'),
  -- A segment that every peer has is deleted at this age, even within recent_log_bytes.
  recent_log_age interval NOT NULL DEFAULT '7 days' CHECK (recent_log_age >= '0')
);
CREATE UNIQUE INDEX ON rowship.retention ((true));
INSERT INTO rowship.retention DEFAULT VALUES;
