-- The head office's copy of each table that it has removed, as of the removal. See FinalCopies.
CREATE TABLE rowship.final_copy (schema_version_id int PRIMARY KEY, relation regclass NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE rowship.final_row (
  schema_version_id int, row_number bigint, key bytea NOT NULL, row_values bytea NOT NULL, PRIMARY KEY (schema_version_id, row_number));

-- One row for each "office recover" that has emptied the tables. Such an office has no first copy, but is not a new one.
CREATE TABLE rowship.discarded_copy (discarded_at timestamptz NOT NULL DEFAULT now());
