-- Its currval() is the session's last transaction that changed a key of a partitioned table. See routines/31_row_capture.sql.
CREATE UNLOGGED SEQUENCE rowship.row_capture_owner;

-- The row versions whose deletes such a transaction has captured. The agent deletes the committed entries.
CREATE UNLOGGED TABLE rowship.claimed_delete (
  transaction_id bigint,
  origin bigint,
  counter bigint,
  table_id int,
  compact_key bytea,
  PRIMARY KEY (transaction_id, origin, counter, table_id, compact_key)
);
