-- pg_sleep and PostgreSQL's timeouts follow the wall clock, so a backward step prolongs a wait by its size.

-- Returns the later of latest_time and the clock, and shows that second in an advisory lock until the transaction ends.
-- The agent cancels a statement whose lock is in the future.
CREATE OR REPLACE FUNCTION rowship.mark_timed_wait(INOUT latest_time timestamptz)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  latest_time := greatest(latest_time, clock_timestamp());
  PERFORM pg_try_advisory_xact_lock_shared(${timed_wait_lock_base} + date_part('epoch', latest_time)::int8);
END $$;

-- The agent has the key 0 of this lock class, unless another role held it at the agent's start. See AgentLock.
CREATE OR REPLACE FUNCTION rowship.is_agent_running() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pg_try_advisory_xact_lock_shared('rowship.local_state'::regclass::int, 0) THEN
    RETURN true;
  END IF;
  -- The exception releases the lock at once.
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
  RETURN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 'rowship.local_state'::regclass AND objsubid = 2
    AND mode = 'ExclusiveLock' AND granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
END $$;

-- Sleeps for about 20 ms. The cost delay of ANALYZE is a relative sleep, which no step of the clock prolongs.
CREATE OR REPLACE FUNCTION rowship.sleep_without_clock() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms'
SET vacuum_cost_delay = 5 SET vacuum_cost_limit = 1 SET vacuum_cost_page_hit = 1 SET vacuum_cost_page_miss = 1 AS $$
BEGIN
  ANALYZE rowship.sleep_page;
  -- The exception releases the lock at once.
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' OR lock_not_available THEN
END $$;

-- Sleeps between two polls. Without an agent, nothing would cancel the statement, so it detects the step itself.
CREATE OR REPLACE FUNCTION rowship.sleep_between_polls(latest_time timestamptz, seconds float8) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_is_in_recovery() OR rowship.is_agent_running() THEN
    PERFORM pg_sleep(seconds);
  ELSIF latest_time > clock_timestamp() + interval '3 seconds' THEN
    RAISE query_canceled USING MESSAGE = 'canceling statement because the clock stepped back', HINT = 'Repeat the call.';
  ELSE
    PERFORM rowship.sleep_without_clock();
  END IF;
END $$;

-- Sleeps under a mark, for a caller that cannot commit. The rollback of the subtransaction releases the lock.
CREATE OR REPLACE FUNCTION rowship.sleep_with_mark(INOUT latest_time timestamptz, seconds float8)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  latest_time := rowship.mark_timed_wait(latest_time);
  PERFORM rowship.sleep_between_polls(latest_time, seconds);
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

GRANT EXECUTE ON FUNCTION rowship.mark_timed_wait, rowship.is_agent_running, rowship.sleep_without_clock,
  rowship.sleep_between_polls, rowship.sleep_with_mark TO PUBLIC;
