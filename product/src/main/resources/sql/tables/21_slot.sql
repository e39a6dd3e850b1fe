-- What the agent relies on when it resumes its replication slot. It has at most one row.
CREATE TABLE rowship.slot_state (
  -- The server's timeline and the version of the publication when the slot was created.
  fingerprint text PRIMARY KEY,
  -- The agent has let the slot advance this far. A slot that is beyond it has skipped changes.
  confirmed_lsn pg_lsn NOT NULL
);

-- Version vectors of own changes that a restore brought in the tables, but in no log or outbox.
CREATE TABLE rowship.unlogged_change (encoded bytea NOT NULL);
