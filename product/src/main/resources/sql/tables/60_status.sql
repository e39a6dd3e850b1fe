-- The agent replaces this one row every few seconds. It is unlogged, so an idle office writes no WAL for it.
CREATE UNLOGGED TABLE rowship.status_snapshot (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  updated_at timestamptz NOT NULL,
  status json NOT NULL,
  reports bytea NOT NULL -- The last report of each office, for the agent's next start.
);
