-- Draws change counters so that the agent can tell which ones an open transaction may own.
-- A transaction draws from change_counter only within a window, which starts at its first draw. Later it reserves
-- whole blocks. Its state is in the currval() of private sequences. Two settings, which an application can change, only
-- choose a faster path: a wrong value wastes counters or fails the statement. See journal/counter-gaps.md.
-- The stamp triggers call these functions with the application's search_path.

-- The session's pending statistics show what its transaction may have done, and an application cannot reset them.
CREATE OR REPLACE FUNCTION rowship.has_statistics() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('track_counts')::boolean;

-- Shows that the transaction may own any counter, by the first lock of this class that no other role holds exclusively.
CREATE OR REPLACE FUNCTION rowship.lock_all_counters() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lock_key int := 0;
BEGIN
  WHILE NOT pg_try_advisory_xact_lock_shared('rowship.change_counter'::regclass::int, lock_key) LOOP
    lock_key := lock_key + 1;
  END LOOP;
  RETURN true;
END $$;

-- Shows in open_counters that the transaction draws above start. Any role can hold that lock, so it never waits.
CREATE OR REPLACE FUNCTION rowship.lock_counters(start bigint) RETURNS boolean LANGUAGE sql
RETURN pg_try_advisory_xact_lock_shared(${counter_lock_prefix} + start) OR rowship.lock_all_counters();

-- Draws from change_counter in a window of its own, for a change whose counter must show when it was made.
CREATE OR REPLACE FUNCTION rowship.draw_ordered_counter() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  window_start bigint;
  counter bigint;
BEGIN
  LOOP
    -- Aligned windows keep the number of locks low.
    window_start := coalesce(pg_sequence_last_value('rowship.change_counter'), 0) / ${block_size} * ${block_size};
    PERFORM rowship.lock_counters(window_start);
    counter := nextval('rowship.change_counter');
    IF counter <= window_start + ${block_size} THEN
      RETURN counter;
    END IF;
  END LOOP;
END $$;

-- The setting ends with the block's lock, which a rollback to a savepoint releases.
CREATE OR REPLACE FUNCTION rowship.has_counter_block() RETURNS boolean LANGUAGE sql
RETURN current_setting('rowship.counter_window', true) = 'block';

-- Returns the first counter of a new block. Gap closing relies on the transaction ID being assigned before the block is drawn.
CREATE OR REPLACE FUNCTION rowship.reserve_counter_block() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF rowship.has_counter_block() IS NOT TRUE THEN
    PERFORM rowship.lock_counters(coalesce(pg_sequence_last_value('rowship.counter_block'), ${first_block_counter})),
      set_config('rowship.counter_window', 'block', true);
  END IF;
  -- An error must not leave the position of an earlier transaction with this one's ID.
  PERFORM setval('rowship.block_position', ${first_block_counter} - 1), setval('rowship.counter_owner', txid_current());
  RETURN setval('rowship.block_position', nextval('rowship.counter_block'));
END $$;

-- Returns whether the transaction has reserved a block, or with includes_window, drawn any counter.
-- Returns true also if DISCARD SEQUENCES has removed the answer.
CREATE OR REPLACE FUNCTION rowship.may_own_counters(includes_window boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN txid_current() OPERATOR(=) CASE WHEN includes_window
    THEN abs(currval('rowship.counter_owner')) ELSE currval('rowship.counter_owner') END;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  -- The installing transaction has statistics of counter_block because it created it.
  RETURN includes_window OR pg_sequence_last_value('rowship.counter_block') IS NOT NULL;
END $$;

-- Defines the state in a new session, and after DISCARD SEQUENCES.
-- The agent orders a transaction's changes by their counters, so no single counter may follow a block.
CREATE OR REPLACE FUNCTION rowship.define_counter_state() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  may_have_block boolean;
BEGIN
  PERFORM currval('rowship.counter_owner'), currval('rowship.window_start'), currval('rowship.block_position');
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  may_have_block := (NOT rowship.has_statistics() OR pg_stat_get_xact_blocks_fetched('rowship.counter_block'::regclass) > 0)
    AND rowship.may_own_counters(false);
  PERFORM setval('rowship.block_position', ${first_block_counter} - 1),
    setval('rowship.window_start', coalesce(pg_sequence_last_value('rowship.change_counter'), 0)),
    setval('rowship.counter_owner', CASE WHEN may_have_block THEN txid_current() ELSE -txid_current() END);
END $$;

-- The planner inlines the next functions. PL/pgSQL prepares an expression in each transaction that reaches it, with all its
-- branches, so draw_counter.sql branches between small expressions.

-- Returns 1 if the transaction has a block, -1 if it has a window, and otherwise 0, because an earlier transaction has a lower ID.
CREATE OR REPLACE FUNCTION rowship.get_counter_ownership() RETURNS bigint LANGUAGE sql
RETURN currval('rowship.counter_owner') / txid_current();

-- Returns the window's start.
CREATE OR REPLACE FUNCTION rowship.open_counter_window() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN setval('rowship.counter_owner', -txid_current()) IS NOT NULL
  THEN setval('rowship.window_start', coalesce(pg_sequence_last_value('rowship.change_counter'), 0)) END;

-- Each draw takes the lock again, because a rollback to a savepoint releases it.
CREATE OR REPLACE FUNCTION rowship.draw_window_counter(window_start bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN window_start IS NULL THEN NULL WHEN rowship.lock_counters(window_start) THEN nextval('rowship.change_counter') END;

CREATE OR REPLACE FUNCTION rowship.is_in_window(counter bigint, window_start bigint) RETURNS boolean LANGUAGE sql
RETURN counter - window_start <= ${block_size};

-- Returns the next counter of the transaction's block, or null. Unlike nextval, it leaves lastval() as it is.
CREATE OR REPLACE FUNCTION rowship.advance_block_position() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN currval('rowship.counter_owner') = txid_current() AND currval('rowship.block_position') % ${block_size} < ${block_size} - 1
  THEN setval('rowship.block_position', currval('rowship.block_position') + 1) END;

-- Returns whether the running statement has drawn from a block, so that currval() needs no exception block.
CREATE OR REPLACE FUNCTION rowship.is_drawing_block() RETURNS boolean LANGUAGE sql
RETURN current_setting('rowship.is_drawing_block', true) = 'on';

-- Statements of one row would gain nothing, so only some counters set it.
CREATE OR REPLACE FUNCTION rowship.start_drawing_block(counter bigint) RETURNS text LANGUAGE sql
RETURN CASE WHEN counter % 8 = 0 THEN set_config('rowship.is_drawing_block', 'on', true) END;

CREATE OR REPLACE FUNCTION rowship.stop_drawing_block() RETURNS text LANGUAGE sql
RETURN set_config('rowship.is_drawing_block', '', true);

CREATE OR REPLACE FUNCTION rowship.draw_counter() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  drawn_counter bigint;
  is_first_draw boolean;
BEGIN
  ${draw_counter}
  RETURN drawn_counter;
END $$;

REVOKE ALL ON FUNCTION rowship.lock_all_counters, rowship.lock_counters,
  rowship.has_statistics, rowship.draw_ordered_counter, rowship.has_counter_block, rowship.reserve_counter_block, rowship.may_own_counters,
  rowship.define_counter_state, rowship.get_counter_ownership, rowship.open_counter_window, rowship.draw_window_counter, rowship.is_in_window,
  rowship.advance_block_position, rowship.is_drawing_block, rowship.start_drawing_block, rowship.stop_drawing_block, rowship.draw_counter FROM PUBLIC;

-- The counters that open transactions may own. prepared_id is null unless the transaction is prepared.
CREATE OR REPLACE VIEW rowship.open_counters AS
WITH lock AS MATERIALIZED (TABLE pg_locks)
SELECT first_counter, last_counter,
  (SELECT p.transaction FROM lock x JOIN pg_prepared_xacts p ON p.transaction = x.transactionid
    WHERE l.pid IS NULL AND x.virtualtransaction = l.virtualtransaction LIMIT 1) AS prepared_id
FROM lock l, LATERAL (
  SELECT start + (start < ${first_block_counter})::int, CASE WHEN start < ${first_block_counter} THEN start + ${block_size} ELSE ${max_counter} END
  FROM (SELECT (l.classid::bigint << 32 | l.objid::bigint) # ${counter_lock_prefix} AS start) s
  WHERE l.objsubid = 1 AND start BETWEEN 0 AND ${max_counter}
  UNION ALL
  SELECT * FROM (VALUES (1, ${first_block_counter} - 1), (${first_block_counter}, ${max_counter})) all_counters
  WHERE l.objsubid = 2 AND l.classid = 'rowship.change_counter'::regclass) c (first_counter, last_counter)
WHERE l.locktype = 'advisory' AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database());
