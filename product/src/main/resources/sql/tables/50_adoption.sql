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
