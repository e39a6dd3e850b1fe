-- The changes that this office had applied, and that were not under their key when their successors arrived. A row that still has
-- such an ID may have been moved to another key behind the triggers. A later comparison that finds no difference deletes the entry.
CREATE TABLE rowship.absent_base (
  entry_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  table_id int NOT NULL,
  change_ids bytea NOT NULL
);
