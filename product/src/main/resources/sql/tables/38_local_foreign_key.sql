-- The foreign keys from local tables to replicated ones. has_orphans is null while it is unknown.
CREATE TABLE rowship.local_foreign_key (
  name text PRIMARY KEY,
  has_orphans boolean,
  -- Lists the orphans.
  orphan_query text NOT NULL
);
