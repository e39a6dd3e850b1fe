-- The scripts that have run in this database, and the upgrade steps that have.
CREATE TABLE rowship.installed_script (name text PRIMARY KEY, checksum text NOT NULL);
GRANT SELECT ON rowship.installed_script TO PUBLIC;
