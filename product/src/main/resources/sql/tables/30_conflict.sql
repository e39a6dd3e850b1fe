-- Bases that an applied change names and that have not arrived.
CREATE TABLE rowship.missing_base (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  version bigint NOT NULL,
  table_id int NOT NULL,
  key bytea NOT NULL,
  -- Tells the bases that were missing before a probe from later ones.
  sequence_number bigint GENERATED ALWAYS AS IDENTITY,
  PRIMARY KEY (table_id, key, origin, counter)
);

-- Changes that lost. is_head is false once a successor has replaced the loser. is_reported is
-- false while a missing base could still show that the loser is an ancestor of the winner.
CREATE TABLE rowship.conflict_entry (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  version bigint NOT NULL,
  edited_at timestamptz NOT NULL,
  token_epoch bigint NOT NULL,
  -- A hash of the row's key and the change ID, so it is the same at every office.
  conflict_id bigint NOT NULL,
  detected_at timestamptz NOT NULL DEFAULT now(),
  token_holder int NOT NULL,
  table_id int NOT NULL,
  shape_id int NOT NULL,
  is_head boolean NOT NULL,
  is_reported boolean NOT NULL,
  key bytea NOT NULL,
  row_values bytea,
  row_key jsonb NOT NULL,
  -- json is smaller than jsonb, and faster to write.
  losing_row json,
  -- The text form of each value that losing_row cannot hold exactly. Null if there is none.
  exact_values json,
  -- The change ID keeps a hash collision from dropping an entry. Listing and counting read only this index.
  PRIMARY KEY (conflict_id, origin, counter) INCLUDE (table_id, is_head, is_reported)
);
CREATE INDEX ON rowship.conflict_entry (table_id, key) WHERE is_head;
CREATE INDEX ON rowship.conflict_entry (detected_at) WHERE NOT is_reported;
CREATE INDEX conflict_entry_unreported ON rowship.conflict_entry (table_id, key) WHERE NOT is_reported;

-- Replicated.
CREATE TABLE rowship.resolution (
  conflict_id bigint PRIMARY KEY,
  keep text NOT NULL CHECK (keep IN ('winner', 'loser', 'merged')),
  resolved_at timestamptz NOT NULL DEFAULT now(),
  resolved_by text NOT NULL DEFAULT current_user
);
