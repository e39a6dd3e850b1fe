-- The validated foreign keys from or to replicated tables. pg_restore cannot create one that has an orphan.
CREATE TABLE rowship.foreign_key (
  table_name text,
  name text,
  definition text NOT NULL,
  -- Changes with each restore of a dump.
  database_id text NOT NULL,
  PRIMARY KEY (table_name, name)
);
