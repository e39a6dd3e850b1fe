-- What proves this office's history to be the one that its neighbors know, beyond the segment log.

-- One change of a deleted segment: of the newest in each other channel, and of the first own ones that a neighbor has not acknowledged.
-- A negative position marks one of the last changes of a neighbor in a snapshot from it.
CREATE TABLE rowship.history_sample (
  position bigint NOT NULL,
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  edited_at_micros bigint NOT NULL,
  lane int NOT NULL,
  PRIMARY KEY (lane, position)
);

-- Version vectors of this office's own changes. OwnHistory describes each kind.
CREATE TABLE rowship.own_history (kind text PRIMARY KEY CHECK (kind IN ('CHECKED', 'DISCARDED')), encoded bytea NOT NULL);

-- Of two running copies of an office, the one with the higher priority replicates. It is the time of the set-up or of the last
-- "office recover", or after a start at another location, that time negated.
CREATE TABLE rowship.copy_priority (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  priority bigint NOT NULL DEFAULT extract(epoch FROM clock_timestamp()) * 1e6,
  location_hash text
);
INSERT INTO rowship.copy_priority DEFAULT VALUES;
