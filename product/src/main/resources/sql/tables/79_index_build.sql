-- The migrations with CREATE INDEX CONCURRENTLY that have run here, and whose index this office has yet to build.
CREATE TABLE rowship.index_build (
  version int PRIMARY KEY,
  is_unique boolean NOT NULL,
  -- Why the last attempt failed.
  failure text,
  has_duplicates boolean NOT NULL DEFAULT false
);
