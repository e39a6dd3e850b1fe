-- Why the head office has not completed a "table remove" as of the migration version. At most one row.
CREATE TABLE rowship.removal_delay (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton), version int NOT NULL, cause text NOT NULL);
