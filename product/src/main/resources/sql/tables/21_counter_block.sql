-- The first counter of each block that a transaction has reserved. See routines/25_counter.sql.
CREATE SEQUENCE rowship.counter_block MINVALUE ${first_block_counter} INCREMENT ${block_size};

-- Each session caches one whole cycle, so it counts through a block without shared state.
-- The values are far from any key, because lastval() shows them to a superuser.
CREATE UNLOGGED SEQUENCE rowship.block_offset
  MINVALUE ${min_block_offset} MAXVALUE ${max_block_offset} CACHE ${block_size} CYCLE;

-- Its currval() is the ID of the transaction that drew the session's last counter, negated unless it has a block.
CREATE UNLOGGED SEQUENCE rowship.counter_owner MINVALUE -9223372036854775807;

-- Takes the value that lastval() had before a counter was drawn.
CREATE UNLOGGED SEQUENCE rowship.restored_lastval MINVALUE -9223372036854775808 CYCLE;

-- An insert with a lower counter looks for its key's tombstone before it is stamped.
CREATE UNLOGGED SEQUENCE rowship.lookup_limit;

-- The counters of transactions that were prepared and have not committed. Their gaps stay open,
-- because a restored backup can still commit them.
CREATE TABLE rowship.prepared_counters (
  origin bigint NOT NULL,
  transaction_id xid8 NOT NULL,
  first_counter bigint NOT NULL,
  last_counter bigint NOT NULL,
  PRIMARY KEY (origin, transaction_id, first_counter)
);
