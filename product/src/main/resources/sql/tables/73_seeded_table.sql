-- The local tables into which migrations have inserted rows at this office. has_generated_keys is whether other offices gave them other keys.
CREATE TABLE rowship.seeded_table (relation regclass PRIMARY KEY, has_generated_keys boolean NOT NULL);
