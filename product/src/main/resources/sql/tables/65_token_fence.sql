-- Replicated. One row for each office that uses its tokens before it has heard from all offices that can have its
-- earlier changes. TokenFence describes the columns; the arrays are half-open ranges of counters.
CREATE TABLE rowship.token_fence (
  office_id int PRIMARY KEY,
  origin bigint NOT NULL,
  known_origins bigint[] NOT NULL,
  known_starts bigint[] NOT NULL,
  known_ends bigint[] NOT NULL
);

-- It has a row while the office has used its tokens on this disk, and has seen no sign of a restore since.
CREATE TABLE rowship.current_disk (is_current boolean PRIMARY KEY);
