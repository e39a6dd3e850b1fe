-- While this table has a row, the agent does not start. "rowship office recover" deletes it.
CREATE TABLE rowship.halt (
  kind text NOT NULL CHECK (kind IN ('CLONE', 'ROLLBACK')),
  message text NOT NULL,
  origin bigint NOT NULL,
  -- The version vector that the neighbor had acknowledged before the histories diverged.
  delivered bytea NOT NULL,
  peer_id int NOT NULL,
  -- The office that was rolled back, and those of its changes that both histories certainly share.
  forked_office_id int NOT NULL,
  common bytea NOT NULL
);
