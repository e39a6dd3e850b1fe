-- One row, written when the installation is complete.
CREATE TABLE rowship.local_state (
  format_version int NOT NULL,
  office_id int NOT NULL,
  -- False until a new or rebuilt office has merged its first snapshot.
  has_rows boolean NOT NULL,
  -- The slot that will deliver each uncaptured outbox row, or null while it is being replaced.
  slot_name text,
  -- The last origin under which the agent has captured all that earlier incarnations left.
  started_origin bigint
);
GRANT SELECT ON rowship.local_state TO PUBLIC;

CREATE TABLE rowship.replicated_table (
  table_id int PRIMARY KEY,
  relation regclass NOT NULL UNIQUE,
  token boolean NOT NULL,
  token_condition text,
  -- The migration that last changed the table's columns.
  migration_id int NOT NULL DEFAULT 0,
  -- By column name, the ALTER COLUMN action that restores a serial or identity column.
  restore_actions jsonb NOT NULL DEFAULT '{}',
  -- What the DDL guard compares. Null for the tables of this schema.
  definition jsonb
);
GRANT SELECT ON rowship.replicated_table TO PUBLIC;

-- One row for each DDL command that can affect how changes are applied. An apply transaction
-- commits only if the row count is still the one for which its statements were generated.
CREATE TABLE rowship.catalog_change (changed_at timestamptz NOT NULL DEFAULT now());

-- A copy of local_state.has_rows that plans fold into a constant. Replacing it invalidates them.
CREATE FUNCTION rowship.has_rows() RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT false';
