-- The WAL sender's cost is mostly for each outbox row, so one row can hold a chunk of a statement's changes:
-- the first in its own columns, and the others in more_changes.
CREATE TYPE rowship.outbox_change AS (
  origin bigint, counter bigint, version bigint, edited_at timestamptz, token_epoch bigint, token_holder int,
  table_id int, base_origin bigint, base_counter bigint, shape_id int, key bytea, row_values bytea);

-- The WAL sender cannot stream while it assembles an out-of-line value, and would spill to disk.
ALTER TABLE rowship.outbox_0 ADD more_changes rowship.outbox_change[], SET (toast_tuple_target = 8160);
ALTER TABLE rowship.outbox_1 ADD more_changes rowship.outbox_change[], SET (toast_tuple_target = 8160);
ALTER TABLE rowship.outbox_2 ADD more_changes rowship.outbox_change[], SET (toast_tuple_target = 8160);

-- One row for each change.
CREATE OR REPLACE VIEW rowship.outbox AS
WITH stored AS NOT MATERIALIZED (
  SELECT *, xmin AS row_xmin FROM rowship.outbox_0 UNION ALL SELECT *, xmin FROM rowship.outbox_1 UNION ALL SELECT *, xmin FROM rowship.outbox_2)
SELECT origin, counter, version, edited_at, token_epoch, token_holder, table_id, base_origin, base_counter, shape_id, key, row_values,
  transaction_id, write_lsn, row_xmin FROM stored
UNION ALL
SELECT (change).*, transaction_id, write_lsn, row_xmin
FROM (SELECT unnest(more_changes) AS change, transaction_id, write_lsn, row_xmin FROM stored WHERE more_changes IS NOT NULL) expanded;
