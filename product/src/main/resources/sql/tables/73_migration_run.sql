-- The last migration that each office has run, by the neighbors' statements. A restore removes it from schema_version for a while.
CREATE TABLE rowship.migration_run (office_id int PRIMARY KEY, version int NOT NULL);
