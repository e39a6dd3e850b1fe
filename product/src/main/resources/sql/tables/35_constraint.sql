-- An eviction holds the values of a row whose stamp is in a tombstone; is_head is false once a later
-- change has replaced it. An orphan is also in its table. Each office derives these entries from its rows.
CREATE TABLE rowship.violation (
  LIKE rowship.conflict_entry INCLUDING DEFAULTS,
  cause text NOT NULL CHECK (cause IN ('eviction', 'orphan', 'repair')),
  is_exclusion boolean NOT NULL DEFAULT false,
  -- The key and the change ID of each row that collides with an evicted one, in descending rank.
  colliders jsonb NOT NULL DEFAULT '[]',
  -- What the office must have applied before it reports the entry.
  frontier bytea NOT NULL DEFAULT '\x00',
  PRIMARY KEY (table_id, cause, key, origin, counter)
);
ALTER TABLE rowship.violation DROP conflict_id;
ALTER TABLE rowship.violation
  ADD conflict_id bigint NOT NULL GENERATED ALWAYS AS (
    ('x' || left(md5(cause || md5(int4send(table_id) || key || int8send(origin) || int8send(counter))), 16))::bit(64)::bigint
      & 9223372036854775807) STORED,
  ADD kind text NOT NULL GENERATED ALWAYS AS (CASE WHEN cause = 'orphan' THEN 'foreign_key_violation'
    WHEN cause = 'repair' THEN 'repair' WHEN is_exclusion THEN 'exclusion_violation' ELSE 'unique_violation' END) STORED;
CREATE INDEX ON rowship.violation (conflict_id);
CREATE INDEX ON rowship.violation (cause, table_id, key) WHERE is_head;
CREATE INDEX ON rowship.violation (detected_at) WHERE is_head AND NOT is_reported;

-- What apply transactions may have violated: the keys of rows that they wrote, or the values that they removed
-- from the columns that foreign_key references. table_id is the table that has the constraint.
CREATE TABLE rowship.pending_check (
  check_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  -- If set, the check runs again once each transaction up to this one has ended.
  repeat_after xid8,
  table_id int NOT NULL,
  item_count int NOT NULL,
  foreign_key text,
  frontier bytea NOT NULL,
  keys bytea[],
  removed_values jsonb
);
ALTER TABLE rowship.pending_check ALTER keys SET STORAGE EXTERNAL;
