-- Halts, adoption and retention. None of these tables is replicated.

-- The origins with which each neighbor has connected. Only the newest may connect again.
CREATE TABLE rowship.peer_origin (
  origin bigint PRIMARY KEY,
  peer_id int NOT NULL,
  arrival_number bigint GENERATED ALWAYS AS IDENTITY
);

-- While this table has a row, the agent does not start. "rowship office recover" deletes it.
CREATE TABLE rowship.halt (
  kind text NOT NULL CHECK (kind IN ('CLONE', 'ROLLBACK')),
  message text NOT NULL,
  origin bigint NOT NULL,
  -- The knowledge that the neighbor had acknowledged before the histories diverged.
  delivered bytea NOT NULL,
  peer_id int NOT NULL,
  -- The office that was rolled back, and those of its changes that both histories certainly share.
  forked_office_id int NOT NULL,
  common bytea NOT NULL
);

-- The neighbors to which a discarded copy may have shipped changes of office_id with reused IDs.
CREATE TABLE rowship.suspect_peer (
  peer_id int,
  office_id int,
  common bytea NOT NULL,
  -- The changes that discarded_witness does not describe. NULL at other offices than office_id.
  unwitnessed bytea,
  is_confirmed boolean NOT NULL DEFAULT false,
  PRIMARY KEY (peer_id, office_id)
);

-- One witness for each of this office's own segments in a discarded log, while a neighbor is suspect.
CREATE TABLE rowship.discarded_witness (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  edited_at_micros bigint NOT NULL
);

-- Rows that were set aside for the first copy. They have the columns of a change without a base.
CREATE TABLE rowship.adopted_row (
  origin bigint NOT NULL,
  counter bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  version bigint NOT NULL DEFAULT 0,
  edited_at timestamptz NOT NULL,
  token_epoch bigint NOT NULL DEFAULT 0,
  token_holder int NOT NULL,
  table_id int NOT NULL,
  shape_id int NOT NULL,
  key bytea NOT NULL,
  row_values bytea
);

-- The values that migrations dropped from rows in adopted_row, until they can be published in discarded_entry.
-- No column is named table_id, so that the entries survive the removal of their table.
CREATE TABLE rowship.adopted_value (
  version int NOT NULL,
  source_table_id int NOT NULL,
  table_name text NOT NULL,
  row_key jsonb NOT NULL,
  row_values jsonb NOT NULL,
  edited_at timestamptz NOT NULL
);

-- The origins in adopted_row that "rowship office adopt" has approved for publication.
CREATE TABLE rowship.approved_adoption (origin bigint PRIMARY KEY);

-- One row, which an administrator may update at any time.
CREATE TABLE rowship.retention (
  -- The newest part of the log stays, so that a restored or moved peer can be served by replay.
  recent_log_bytes bigint NOT NULL DEFAULT pg_size_bytes('64MB') CHECK (recent_log_bytes >= 0),
  -- Older segments are deleted even if a peer lacks them. That peer then gets a state transfer.
  max_log_bytes bigint NOT NULL DEFAULT pg_size_bytes('8GB') CHECK (max_log_bytes >= recent_log_bytes),
  resolved_conflict_age interval NOT NULL DEFAULT '90 days' CHECK (resolved_conflict_age >= '0')
);
CREATE UNIQUE INDEX ON rowship.retention ((true));
INSERT INTO rowship.retention DEFAULT VALUES;

-- These tables are queues. The default would let them collect dead rows in proportion to their size.
ALTER TABLE rowship.segment SET (autovacuum_vacuum_scale_factor = 0.02, toast.autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE rowship.part SET (autovacuum_vacuum_scale_factor = 0.02, toast.autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE rowship.tombstone SET (autovacuum_vacuum_scale_factor = 0.02);

-- The tables that refuse reads until the first copy, with the row security that they had before.
CREATE TABLE rowship.guarded_table (relation regclass PRIMARY KEY, had_row_security boolean NOT NULL, was_forced boolean NOT NULL);

-- IMMUTABLE makes the planner call it, so a policy raises the error although the table is empty.
CREATE FUNCTION rowship.refuse_before_first_copy() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE = 'this office does not have its first copy of the rows',
    HINT = 'Run "rowship status" to see the progress of the copy.';
END $$;
