-- Gap closing relies on CACHE 1: a lower counter was drawn earlier.
CREATE SEQUENCE rowship.change_counter CACHE 1;

-- Triggers append to the outbox table that outbox_index names; the agent truncates the others.
-- A row with table_id 0 is a marker of the agent. Keys and values are in binary record format.
CREATE SEQUENCE rowship.outbox_index MINVALUE 0 MAXVALUE 2;
SELECT setval('rowship.outbox_index', 0);
CREATE TABLE rowship.outbox_0 (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  version bigint NOT NULL,
  edited_at timestamptz NOT NULL,
  token_epoch bigint NOT NULL,
  token_holder int NOT NULL,
  table_id int NOT NULL,
  base_origin bigint NOT NULL,
  base_counter bigint NOT NULL,
  shape_id int NOT NULL,
  key bytea NOT NULL,
  row_values bytea,
  transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
  -- Orders the writes of one origin. Unlike the counter, it is read after the write's lock waits.
  write_lsn pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn()
) WITH (autovacuum_enabled = false);
ALTER TABLE rowship.outbox_0 ALTER row_values SET STORAGE EXTERNAL;
CREATE TABLE rowship.outbox_1 (LIKE rowship.outbox_0 INCLUDING ALL) WITH (autovacuum_enabled = false);
CREATE TABLE rowship.outbox_2 (LIKE rowship.outbox_0 INCLUDING ALL) WITH (autovacuum_enabled = false);
CREATE VIEW rowship.outbox AS TABLE rowship.outbox_0 UNION ALL TABLE rowship.outbox_1 UNION ALL TABLE rowship.outbox_2;
CREATE PUBLICATION rowship_outbox FOR TABLE rowship.outbox_0, rowship.outbox_1, rowship.outbox_2
  WITH (publish = 'insert');
