-- A neighbor's rows of a table that is about to be removed here. See RemovedRowExchange.
CREATE TABLE rowship.removed_row (
  row_number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, table_id int NOT NULL, key bytea NOT NULL, row_values bytea NOT NULL);

-- The removed tables that lack changes from before their removal, which no neighbor could supply. An operator deletes the rows.
CREATE TABLE rowship.stale_table (table_name text PRIMARY KEY);
