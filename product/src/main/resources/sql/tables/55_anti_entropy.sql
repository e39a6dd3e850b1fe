-- The background comparison of this office's copy with its neighbors'. None of these tables is replicated.

-- One row. An administrator may update run_interval at any time. With null, only urgent requests are served.
CREATE TABLE rowship.anti_entropy (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  run_interval interval DEFAULT '1 day' CHECK (run_interval > '0'),
  -- The rows of this office that anti-entropy has changed since the installation.
  repaired_row_count bigint NOT NULL DEFAULT 0
);
INSERT INTO rowship.anti_entropy DEFAULT VALUES;

-- The result of the last complete comparison with each neighbor, whichever of the two ran it.
CREATE TABLE rowship.comparison (
  peer_id int PRIMARY KEY,
  completed_at timestamptz NOT NULL,
  differing_row_count bigint NOT NULL,
  differences text[] NOT NULL,
  -- Those of this office when it last ran one itself. A restore changes the first, and an upgrade the second.
  origin bigint,
  format_version int
);

-- Each row is deleted by the first complete comparison that starts after its commit.
CREATE TABLE rowship.comparison_request (
  request_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  peer_id int NOT NULL,
  -- The copies are likely to differ, so "rowship wait" waits for the comparison.
  is_urgent boolean NOT NULL,
  -- Change IDs that both offices claim, and that may name different changes.
  unproven bytea,
  -- Whether this office's heads with those IDs must be copied to adopted_row before the link opens.
  needs_staging boolean NOT NULL DEFAULT false,
  -- Their origin in adopted_row.
  staged_origin bigint,
  -- Change IDs that one of the offices may claim without having the change.
  hidden bytea,
  -- Own change IDs among which gaps were closed without proof. Those that the peer's next hello claims become hidden.
  closed_gaps bytea
);
