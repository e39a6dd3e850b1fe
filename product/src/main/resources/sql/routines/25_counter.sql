-- Draws change counters so that the agent can tell which ones an open transaction may own.
-- A transaction draws from change_counter only within a window, which starts at its first draw. Later it reserves
-- whole blocks. It announces both with a lock, and remembers them in the setting rowship.counter_window.
-- A rollback to a savepoint undoes the lock and the setting together. See journal/counter-gaps.md.
-- The stamp triggers call these functions with the application's search_path, so every name is qualified.

CREATE OR REPLACE FUNCTION rowship.announce_counters(last_value bigint, setting text) RETURNS text LANGUAGE sql
RETURN CASE WHEN pg_advisory_xact_lock_shared(${counter_lock_prefix} + last_value) IS NOT NULL
  THEN set_config('rowship.counter_window', setting, true) END;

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
    PERFORM pg_advisory_xact_lock_shared(${counter_lock_prefix} + window_start);
    counter := nextval('rowship.change_counter');
    IF counter <= window_start + ${block_size} THEN
      RETURN counter;
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION rowship.reserve_first_block() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.announce_counters(coalesce(pg_sequence_last_value('rowship.counter_block'), ${first_block_counter}), 'block');
  RETURN nextval('rowship.counter_block') + (nextval('rowship.block_offset') - ${min_block_offset});
END $$;

-- Returns what lastval() would return on a plain table, or else a value that is no key.
CREATE OR REPLACE FUNCTION rowship.read_lastval() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  last_value bigint := ${min_block_offset};
BEGIN
  last_value := lastval();
  RETURN last_value | CASE WHEN last_value = currval('rowship.key_counter') THEN ${office_id}::bigint << 51 ELSE 0 END;
EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
  RETURN last_value;
END $$;

CREATE OR REPLACE FUNCTION rowship.draw_window_counter() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  window_start bigint;
  counter bigint;
  saved_lastval bigint;
  setting pg_catalog.text := pg_catalog.current_setting('rowship.counter_window', true);
BEGIN
  -- For any other role, lastval() raises an error after a draw.
  IF pg_catalog.has_sequence_privilege(session_user, 'rowship.change_counter'::pg_catalog.regclass, 'SELECT') THEN
    saved_lastval := rowship.read_lastval();
  END IF;
  IF setting OPERATOR(pg_catalog.<>) '' THEN
    window_start := setting;
  ELSE
    window_start := coalesce(pg_catalog.pg_sequence_last_value('rowship.change_counter'), 0);
    setting := rowship.announce_counters(window_start, window_start::pg_catalog.text);
  END IF;
  counter := pg_catalog.nextval('rowship.change_counter');
  IF counter OPERATOR(pg_catalog.>) (window_start OPERATOR(pg_catalog.+) ${block_size}) THEN
    counter := rowship.reserve_first_block();
  END IF;
  IF saved_lastval IS NOT NULL THEN
    PERFORM pg_catalog.nextval('rowship.restored_lastval'), pg_catalog.setval('rowship.restored_lastval', saved_lastval);
  END IF;
  RETURN counter;
END $$;

-- The planner inlines the next functions.
CREATE OR REPLACE FUNCTION rowship.has_counter_block() RETURNS boolean LANGUAGE sql
RETURN current_setting('rowship.counter_window', true) = 'block';

-- In one expression, no cancellation can come between the end of a block and the reservation of the next.
CREATE OR REPLACE FUNCTION rowship.draw_block_counter() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN nextval('rowship.block_offset') = ${min_block_offset} THEN nextval('rowship.counter_block')
  ELSE currval('rowship.counter_block') + (currval('rowship.block_offset') - ${min_block_offset}) END;

CREATE OR REPLACE FUNCTION rowship.draw_counter() RETURNS bigint LANGUAGE sql
RETURN CASE WHEN rowship.has_counter_block() THEN rowship.draw_block_counter() ELSE rowship.draw_window_counter() END;

REVOKE ALL ON FUNCTION rowship.announce_counters, rowship.draw_ordered_counter, rowship.reserve_first_block,
  rowship.read_lastval, rowship.draw_window_counter, rowship.has_counter_block, rowship.draw_block_counter, rowship.draw_counter FROM PUBLIC;

-- The counters that open transactions may own. prepared_id is null unless the transaction is prepared.
CREATE OR REPLACE VIEW rowship.open_counters AS
WITH lock AS MATERIALIZED (TABLE pg_locks)
SELECT start + (start < ${first_block_counter})::int AS first_counter,
  CASE WHEN start < ${first_block_counter} THEN start + ${block_size} ELSE ${max_counter} END AS last_counter,
  (SELECT p.transaction FROM lock x JOIN pg_prepared_xacts p ON p.transaction = x.transactionid
    WHERE l.pid IS NULL AND x.virtualtransaction = l.virtualtransaction LIMIT 1) AS prepared_id
FROM lock l, LATERAL (SELECT (l.classid::bigint << 32 | l.objid::bigint) # ${counter_lock_prefix} AS start) s
WHERE l.locktype = 'advisory' AND l.objsubid = 1 AND start BETWEEN 0 AND ${max_counter}
  AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database());
