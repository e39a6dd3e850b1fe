-- The local tables into which migrations have inserted rows at this office. column_count is the table's highest column number
-- after the last migration. It is null if a migration has since deleted rows, which may have been all of the inserted ones.
CREATE TABLE rowship.seeded_table (relation regclass PRIMARY KEY, column_count int);

-- The keys that migrations have given those rows, and that differ at each office. is_inserted is false if the row may be one that the migration only updated.
CREATE TABLE rowship.generated_value (
  relation regclass,
  column_number int,
  value_hash uuid,
  is_inserted boolean NOT NULL,
  PRIMARY KEY (relation, column_number, value_hash)
);
