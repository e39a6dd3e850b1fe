-- The tokens of an incarnation are suspended until it has a row here with no pending office.
-- The table is unlogged, so that recovery from the crash of one backend empties it. Such a crash keeps
-- the incarnation, but can lose relayed changes for which a restored neighbor relies on this office.
CREATE UNLOGGED TABLE rowship.token_resumption (
  origin bigint PRIMARY KEY,
  pending_ids int[] NOT NULL,
  -- False while the office has recovered its own changes, but not yet those that it had relayed.
  is_caught_up boolean NOT NULL DEFAULT true
);

-- The changes of author_origin above counter were made after the incarnation local_origin started,
-- so no earlier incarnation can have used a token that one of them hands over.
CREATE TABLE rowship.token_watermark (
  local_origin bigint NOT NULL,
  author_origin bigint NOT NULL,
  counter bigint NOT NULL,
  PRIMARY KEY (local_origin, author_origin)
);

-- The rows of office_move that this office knew while its tokens were resumed and only its current
-- links were open. This disk has all that it exchanged over the links that those moves ended.
CREATE TABLE rowship.settled_move (id bigint PRIMARY KEY);

-- The incarnation key_floor_origin has generated the key counters above key_floor, and no earlier one has.
-- They are sequences so that every session sees them at once, and no rollback resets them.
CREATE SEQUENCE rowship.key_floor;
CREATE SEQUENCE rowship.key_floor_origin;

-- A caller renews expires_at while it waits, so a cancelled call leaves no request behind.
CREATE UNLOGGED TABLE rowship.token_request (
  request_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  requested_at timestamptz NOT NULL DEFAULT clock_timestamp(),
  expires_at timestamptz NOT NULL DEFAULT clock_timestamp() + interval '2 seconds',
  -- These two identify the call in pg_stat_activity.
  statement_started_at timestamptz NOT NULL DEFAULT statement_timestamp(),
  pid int NOT NULL DEFAULT pg_backend_pid(),
  is_granted boolean NOT NULL DEFAULT false,
  -- The agent writes these two: the index into the arrays of the key that it waits for, and why.
  waiting_index int,
  waiting_for text,
  role_name name NOT NULL,
  table_ids int[] NOT NULL,
  row_keys jsonb[] NOT NULL,
  key_images bytea[] NOT NULL,
  -- Set for acquire_table_tokens. The agent then writes the one key that it waits for to the arrays.
  hold_id int,
  -- The holder of the awaited key.
  holder_id int
) WITH (fillfactor = 50, vacuum_truncate = false);
CREATE INDEX ON rowship.token_request (expires_at);
