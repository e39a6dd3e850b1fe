-- The tables that the office was installed with. A new office starts from them and replays the migrations.
CREATE TABLE rowship.initial_table (name text PRIMARY KEY, token boolean NOT NULL, token_condition text);

-- The migrations that this office has received, numbered from 1. They do not travel in the channels,
-- because one batch of changes can hold both a migration and changes that need it.
CREATE TABLE rowship.migration (version int PRIMARY KEY, encoded bytea NOT NULL, applied_at timestamptz);

-- Why the next migration does not succeed here. At most one row.
-- needs_backfill is whether its last attempt found rows that violate a CHECK or NOT NULL constraint.
CREATE TABLE rowship.migration_failure (cause text NOT NULL, needs_backfill boolean NOT NULL DEFAULT false);

-- The origin under which this office last had all migrations of each neighbor.
CREATE TABLE rowship.migration_sync (neighbor_id int PRIMARY KEY, origin bigint NOT NULL);

-- How to convert a change of an earlier schema version to the next one. Null if the table was removed.
CREATE TABLE rowship.earlier_shape (shape_id int PRIMARY KEY, step bytea);

-- Replicated. Each migration gives this table a new schema version, and a row from each office that runs it. So before
-- the migration, an office cannot apply the later changes of another, and "rowship wait" cannot end.
CREATE TABLE rowship.schema_version (id bigint PRIMARY KEY DEFAULT rowship.next_key(), version int NOT NULL);

-- Replicated. Values that a migration discarded at their origin before the head office had seen them.
-- A row with table_id 1 is instead a copy of the migration, in table_name: see MigrationRecovery.
CREATE TABLE rowship.discarded_entry (
  id bigint PRIMARY KEY DEFAULT rowship.next_key(),
  version int NOT NULL,
  table_id int NOT NULL,
  table_name text NOT NULL,
  row_key jsonb NOT NULL,
  row_values jsonb NOT NULL,
  edited_at timestamptz NOT NULL
);

-- Has rows only inside a migration's transaction: one of zeros, and each new column with the default that it was created with.
CREATE TABLE rowship.migration_column (
  relation oid, column_number smallint, first_default text, PRIMARY KEY (relation, column_number));
