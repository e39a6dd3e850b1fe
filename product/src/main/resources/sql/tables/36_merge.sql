-- Replicated. The rows that each resolution found. Row 0 is the conflict's winner; the others are further rows
-- that keeping the loser replaced. Offices that resolve one conflict concurrently each add their own.
CREATE TABLE rowship.replaced_row (
  conflict_id bigint NOT NULL,
  resolver_origin bigint NOT NULL,
  row_index int NOT NULL,
  table_id int NOT NULL,
  origin bigint,
  counter bigint,
  edited_at timestamptz,
  -- The rank of the row that the resolution left. Of concurrent resolutions, the highest is in the table.
  result_epoch bigint NOT NULL,
  result_version bigint NOT NULL,
  result_edited_at timestamptz NOT NULL,
  resolved_at timestamptz NOT NULL DEFAULT now(),
  resolved_by text NOT NULL DEFAULT current_user,
  keep text NOT NULL CHECK (keep IN ('winner', 'loser', 'merged')),
  -- The JSON null for a deleted row. SQL null for a large row that the resolution did not replace.
  row_values jsonb,
  PRIMARY KEY (conflict_id, resolver_origin, row_index)
);

-- The head office's merger examines each loser once. merge_error says why one is still open.
ALTER TABLE rowship.conflict_entry ADD is_examined boolean NOT NULL DEFAULT false, ADD merge_error text;
CREATE INDEX conflict_entry_unexamined ON rowship.conflict_entry (table_id, key, conflict_id)
  WHERE is_head AND is_reported AND NOT is_examined;
CREATE INDEX conflict_entry_merge_failure ON rowship.conflict_entry (conflict_id) WHERE is_head AND merge_error IS NOT NULL;

-- The merge function with which each table's losers were examined. Another fingerprint has them examined again.
CREATE TABLE rowship.merge_function (table_id int PRIMARY KEY, fingerprint text NOT NULL);

-- The last incarnation that has applied all that its disk may have lost, and so may merge.
CREATE TABLE rowship.merge_barrier (origin bigint PRIMARY KEY);
INSERT INTO rowship.merge_barrier VALUES (0);
