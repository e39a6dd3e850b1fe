-- Replicated. One row for each partial office, inserted with its row of rowship.office and never changed.
CREATE TABLE rowship.office_subscription (office_id int PRIMARY KEY, scope_values text[] NOT NULL);
GRANT SELECT ON rowship.office_subscription TO PUBLIC;

-- Replicated and append-only. The counters of retired offices that a row recovery has closed without their changes, as a version vector.
CREATE TABLE rowship.closed_change (id bigint PRIMARY KEY, encoded bytea NOT NULL);

-- The subscription with which this database was installed, and so the rows that it holds. A full office has no row.
CREATE TABLE rowship.local_subscription (scope_values text[] NOT NULL);

-- The scope columns' indexes in the primary key, from 0. A row outlasts its table's removal, because a hub still filters late changes.
CREATE TABLE rowship.table_scope (scoped_table_id int PRIMARY KEY, key_indexes int[] NOT NULL);

-- The scope columns of the tables in rowship.initial_table, as the network file names them.
ALTER TABLE rowship.initial_table ADD scope text[] NOT NULL DEFAULT '{}';
