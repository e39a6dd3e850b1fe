-- Constraints that the migration with this version has added, and that wait for a snapshot to correct the rows.
CREATE TABLE rowship.deferred_constraint (
  create_statement text NOT NULL,
  is_foreign_key boolean NOT NULL,
  table_id int NOT NULL,
  version int NOT NULL
);
