-- Only the currval() of these sequences is used. It belongs to the session, and an application cannot set it.

-- The value of change_counter before the first draw of the transaction in counter_owner. See routines/25_counter.sql.
CREATE UNLOGGED SEQUENCE rowship.window_start MINVALUE 0;

-- The last counter that the session has drawn from a block.
CREATE UNLOGGED SEQUENCE rowship.block_position;
