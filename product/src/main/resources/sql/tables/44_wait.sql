-- rowship.sleep_without_clock analyzes this table. Each row has a page of its own, and no statistics are stored.
CREATE TABLE rowship.sleep_page (filler text) WITH (fillfactor = 10, autovacuum_enabled = false);
ALTER TABLE rowship.sleep_page ALTER filler SET STATISTICS 0;
INSERT INTO rowship.sleep_page SELECT repeat('x', 800) FROM generate_series(1, 5);

-- rowship.flush_wal truncates this table, which has no rows.
CREATE TABLE rowship.wal_flush ();
