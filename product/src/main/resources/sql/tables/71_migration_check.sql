-- The definition_digest of each row of rowship.list_row_checks that a migration has created, and that migration's version.
CREATE TABLE rowship.migration_check (definition_digest text PRIMARY KEY, version int NOT NULL);
