-- The origins under which each child and the offices behind it last ran. See FirstRunProof.
CREATE TABLE rowship.descendant_origin (child_id int PRIMARY KEY, origins bigint[] NOT NULL);

-- The rows in adopted_row that a "table add" has set aside until it is known whether this office published them before a restore.
-- run_origin is the origin under which it ran the migration.
CREATE TABLE rowship.pending_publication (origin bigint PRIMARY KEY, version int NOT NULL, run_origin bigint NOT NULL);
