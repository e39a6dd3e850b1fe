-- pg_sleep and PostgreSQL's timeouts follow the wall clock, so a backward step prolongs a wait by its size.

-- Returns the later of latest_time and the clock, and shows that second in an advisory lock until the transaction ends.
-- The agent cancels a statement whose lock is in the future.
CREATE OR REPLACE FUNCTION rowship.mark_timed_wait(INOUT latest_time timestamptz)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  latest_time := greatest(latest_time, clock_timestamp());
  -- The cast keeps the low bits, which pg_locks shows as an unsigned number.
  PERFORM pg_try_advisory_xact_lock_shared('rowship.receipt_counter'::regclass::int, date_part('epoch', latest_time)::int8::bit(32)::int);
END $$;

-- Sleeps under such a mark, for a caller that cannot commit. The rollback of the subtransaction releases the lock.
CREATE OR REPLACE FUNCTION rowship.sleep_with_mark(INOUT latest_time timestamptz, seconds float8)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  latest_time := rowship.mark_timed_wait(latest_time);
  PERFORM pg_sleep(seconds);
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

GRANT EXECUTE ON FUNCTION rowship.mark_timed_wait, rowship.sleep_with_mark TO PUBLIC;
