-- Starts the upgrade of a database of format 1.

-- Format 1 has the tables of these scripts, and DatabaseUpgrade has run 22_outbox_chunk.sql.
CREATE TABLE rowship.installed_script (name text PRIMARY KEY, checksum text NOT NULL);
GRANT SELECT ON rowship.installed_script TO PUBLIC;
INSERT INTO rowship.installed_script SELECT 'tables/' || name || '.sql', '' FROM unnest(ARRAY[
  '00_installed_script', '10_catalog', '10_office', '20_outbox', '20_tombstone', '22_outbox_chunk', '30_conflict', '35_constraint',
  '40_log', '40_snapshot', '50_adoption', '50_recovery', '60_status', '60_token', '70_migration']) name;
