-- The local tables into which migrations have inserted rows at this office. column_count is the table's highest column number
-- after the last migration.
CREATE TABLE rowship.seeded_table (relation regclass PRIMARY KEY, column_count int NOT NULL);

-- The values that migrations have given those rows, and that differ at each office.
CREATE TABLE rowship.generated_value (
  relation regclass,
  column_number int,
  value_hash uuid,
  PRIMARY KEY (relation, column_number, value_hash)
);
