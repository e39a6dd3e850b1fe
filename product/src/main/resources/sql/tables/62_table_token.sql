-- Replicated, and always without rows. The token of the key table_id, kept in its tombstone, is that
-- table's "table token". Its holder is the first holder of each key that has no home office.
CREATE TABLE rowship.table_token (table_id int PRIMARY KEY);

-- One row for each protected table. Whoever creates a token under the table token share-locks the row, and a
-- transfer of the table token updates it. So the transfer waits for them, and an older snapshot fails.
CREATE TABLE rowship.table_token_lock (locked_table_id int PRIMARY KEY);

-- One row for each call of acquire_table_tokens. It counts while its session has the advisory lock hold_id.
CREATE UNLOGGED TABLE rowship.token_hold (
  hold_id int GENERATED ALWAYS AS IDENTITY (CYCLE) PRIMARY KEY,
  requested_at timestamptz NOT NULL DEFAULT clock_timestamp(),
  pid int NOT NULL DEFAULT pg_backend_pid(),
  role_name name NOT NULL,
  held_table_id int NOT NULL,
  is_whole_table boolean NOT NULL,
  -- Whether the call has returned.
  is_complete boolean NOT NULL DEFAULT false
);
CREATE UNLOGGED TABLE rowship.token_hold_key (hold_id int, key_image bytea, PRIMARY KEY (hold_id, key_image));
