-- The partition that the last migration has expired, until its late edits are saved. See DetachedPartition.
CREATE TABLE rowship.detached_partition (
  version int PRIMARY KEY, table_id int NOT NULL, relation regclass NOT NULL, has_unseen_changes boolean NOT NULL);
