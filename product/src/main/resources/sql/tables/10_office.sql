-- Replicated. parent_id is 0 for the head office.
CREATE TABLE rowship.office (
  id int PRIMARY KEY,
  name text NOT NULL,
  parent_id int NOT NULL,
  address text,
  retired boolean NOT NULL DEFAULT false,
  -- Whether the office may hand over its edits after it is retired.
  accepts_late_edits boolean NOT NULL DEFAULT true
);
GRANT SELECT ON rowship.office TO PUBLIC;

-- Replicated and append-only. One row for each move, and one with new_parent_id 0 for each retirement.
CREATE TABLE rowship.office_move (
  id bigint PRIMARY KEY,
  office_id int NOT NULL,
  old_parent_id int NOT NULL,
  new_parent_id int NOT NULL
);
