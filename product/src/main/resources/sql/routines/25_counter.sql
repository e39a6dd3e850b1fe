-- Draws change counters so that the agent can tell which ones an open transaction may own.
-- A transaction draws from change_counter only within a window, which starts at its first draw. Later it reserves
-- whole blocks. The setting rowship.counter_window has the window's start, or 'block'. An application can set or reset it,
-- so each draw verifies it: a wrong value only wastes counters. See journal/counter-gaps.md.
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

-- Gap closing relies on the transaction ID being assigned before the block is drawn.
CREATE OR REPLACE FUNCTION rowship.reserve_block() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN setval('rowship.counter_owner', txid_current()) IS NOT NULL THEN nextval('rowship.counter_block') END;

CREATE OR REPLACE FUNCTION rowship.reserve_first_block() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.lock_counters(coalesce(pg_sequence_last_value('rowship.counter_block'), ${first_block_counter})),
    set_config('rowship.counter_window', 'block', true);
  RETURN rowship.reserve_block() + (nextval('rowship.block_offset') - ${min_block_offset});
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

-- The planner inlines the next functions.
CREATE OR REPLACE FUNCTION rowship.get_window_start() RETURNS bigint LANGUAGE sql
RETURN greatest(0, coalesce(nullif(current_setting('rowship.counter_window', true), ''),
  set_config('rowship.counter_window', coalesce(pg_sequence_last_value('rowship.change_counter'), 0)::text, true))::bigint);

-- Returns whether the transaction may use the counter, and then records it as the owner.
-- The agent orders a transaction's changes by their counters, so no single counter may follow a block.
CREATE OR REPLACE FUNCTION rowship.accept_window_counter(counter bigint, window_start bigint) RETURNS boolean LANGUAGE sql
RETURN counter > window_start AND counter <= window_start + ${block_size}
  AND (rowship.has_statistics() AND pg_stat_get_xact_blocks_fetched('rowship.counter_block'::regclass) = 0
    OR NOT rowship.may_own_counters(false))
  AND setval('rowship.counter_owner', -txid_current()) IS NOT NULL;

CREATE OR REPLACE FUNCTION rowship.draw_window_counter(window_start bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN rowship.lock_counters(window_start) THEN nextval('rowship.change_counter') END;

CREATE OR REPLACE FUNCTION rowship.has_counter_block() RETURNS boolean LANGUAGE sql
RETURN current_setting('rowship.counter_window', true) = 'block';

-- In one expression, no cancellation can come between the end of a block and the reservation of the next.
CREATE OR REPLACE FUNCTION rowship.draw_block_counter() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN nextval('rowship.block_offset') = ${min_block_offset} OR currval('rowship.counter_owner') <> txid_current()
  THEN rowship.reserve_block() ELSE currval('rowship.counter_block') END + (currval('rowship.block_offset') - ${min_block_offset});

CREATE OR REPLACE FUNCTION rowship.draw_counter() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  drawn_counter bigint;
BEGIN
  ${draw_counter}
  RETURN drawn_counter;
END $$;

REVOKE ALL ON FUNCTION rowship.lock_all_counters, rowship.lock_counters,
  rowship.has_statistics, rowship.draw_ordered_counter, rowship.reserve_block, rowship.reserve_first_block,
  rowship.may_own_counters, rowship.get_window_start, rowship.accept_window_counter,
  rowship.draw_window_counter, rowship.has_counter_block, rowship.draw_block_counter, rowship.draw_counter FROM PUBLIC;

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
