-- Tells an application whether its committed transactions have reached the parent or the head office.

-- Returns the checkpointer's start time. A crash of one backend keeps the origin, but restarts that process, and can lose commits.
CREATE OR REPLACE FUNCTION rowship.get_crash_epoch() RETURNS bigint LANGUAGE sql STABLE
RETURN (SELECT (extract(epoch FROM max(backend_start)) * 1000000)::bigint FROM pg_catalog.pg_stat_get_activity(NULL) WHERE backend_type = 'checkpointer');

-- Returns a receipt for all transactions that have committed at this office.
CREATE OR REPLACE FUNCTION rowship.create_receipt() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- The head office is its own destination, and has a commit once the WAL is flushed up to here.
  insert_position numeric := pg_current_wal_insert_lsn() - '0/0';
BEGIN
  -- A running statement has locked its table, and not yet the outbox.
  IF pg_current_xact_id_if_assigned() IS NOT NULL AND EXISTS (
      SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
        AND (relation = ANY ('{rowship.outbox_0, rowship.outbox_1, rowship.outbox_2}'::regclass[])
          OR coalesce(pg_partition_root(relation), relation::regclass) IN (SELECT t.relation FROM rowship.replicated_table t))) THEN
    RAISE active_sql_transaction USING MESSAGE = 'this transaction has uncommitted changes to a replicated table',
      HINT = 'Commit first. A receipt covers the transactions that committed before it.';
  END IF;
  -- During a crash or a start, there can be no checkpointer. No office confirms the epoch 1, so has_reached then returns null.
  RETURN concat_ws('/', rowship.get_origin(), nextval('rowship.receipt_counter'), coalesce(rowship.get_crash_epoch(), 1), insert_position);
END $$;

CREATE OR REPLACE FUNCTION rowship.is_head_office() RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM rowship.office WHERE id = rowship.get_office_id() AND parent_id = 0);

-- A head office can have been replaced while its database was down, and a retired one never updates rowship.office.
-- A halt deletes the row of rowship.token_resumption.
CREATE OR REPLACE FUNCTION rowship.is_confirmed_head_office() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN rowship.is_head_office() AND NOT rowship.is_retired() AND EXISTS (
    SELECT FROM rowship.token_resumption r WHERE r.origin = rowship.get_origin() AND (r.pending_ids = '{}' OR r.is_head_confirmed));
END $$;

-- Returns null if the receipt was unconfirmed when the database restarted, since a restore may have lost its transactions.
CREATE OR REPLACE FUNCTION rowship.has_reached(destination text, receipt text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  numbers numeric[] := regexp_match(receipt, '^([0-9]{1,19})/([0-9]{1,19})(?:/([0-9]{1,19})/([0-9]{1,20}))?$');
BEGIN
  IF (destination IN ('parent', 'head')) IS NOT TRUE THEN
    RAISE invalid_parameter_value USING MESSAGE = format('destination is %L, expected ''parent'' or ''head''', destination);
  ELSIF div(numbers[1], 1::bigint << 48) IS DISTINCT FROM rowship.get_office_id() THEN
    RAISE invalid_parameter_value USING MESSAGE = format('receipt is %L, expected a result of rowship.create_receipt() at this office', receipt);
  END IF;
  RETURN EXISTS (SELECT FROM (SELECT *, 0 AS crash_epoch FROM rowship.confirmed_receipt UNION ALL TABLE rowship.confirmed_epoch_receipt) c
      WHERE c.origin = numbers[1]::bigint AND c.destination = has_reached.destination AND c.last_number >= numbers[2]
        AND c.crash_epoch = coalesce(numbers[3], 0))
    OR CASE WHEN numbers[1] = rowship.get_origin() AND numbers[3] = rowship.get_crash_epoch()
      THEN rowship.is_confirmed_head_office() AND pg_current_wal_flush_lsn() - '0/0' >= numbers[4] END;
END $$;

-- At the head office, flushes the WAL that open transactions have written, which no commit may do for many seconds.
CREATE OR REPLACE FUNCTION rowship.flush_wal() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
BEGIN
  IF pg_is_in_recovery() OR NOT rowship.is_head_office() THEN
    RETURN;
  ELSIF current_setting('server_version_num')::int >= 170000 THEN
    PERFORM pg_logical_emit_message(false, 'rowship', '', flush => true);
  ELSE
    -- The second TRUNCATE works in place, for which PostgreSQL flushes the WAL. Older minor releases do so only if the table has
    -- a free space map, which the insert creates by filling a page. The exception releases the lock.
    TRUNCATE rowship.wal_flush;
    INSERT INTO rowship.wal_flush SELECT FROM generate_series(1, current_setting('block_size')::int / 24);
    TRUNCATE rowship.wal_flush;
    RAISE SQLSTATE 'RS999';
  END IF;
EXCEPTION WHEN SQLSTATE 'RS999' OR lock_not_available OR read_only_sql_transaction THEN
END $$;

-- Returns false after the timeout. Without a receipt, it waits for all transactions that have committed.
CREATE OR REPLACE FUNCTION rowship.wait_until_reached(destination text, timeout interval DEFAULT '30 s', receipt text DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  started_at timestamptz := clock_timestamp();
  latest_time timestamptz := started_at;
  has_reached boolean;
BEGIN
  IF (timeout >= '0') IS NOT TRUE THEN
    RAISE invalid_parameter_value USING MESSAGE = format('timeout is %L, expected an interval of at least 0', timeout);
  ELSIF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    RAISE invalid_transaction_state USING
      MESSAGE = format('a %s transaction cannot see a later confirmation', current_setting('transaction_isolation')),
      HINT = 'Call rowship.wait_until_reached at the isolation level READ COMMITTED.';
  END IF;
  receipt := coalesce(receipt, rowship.create_receipt());
  -- A running agent flushes the WAL when it confirms the receipt.
  IF NOT rowship.is_agent_running() THEN
    PERFORM rowship.flush_wal() WHERE NOT rowship.has_reached(destination, receipt);
  END IF;
  LOOP
    has_reached := rowship.has_reached(destination, receipt);
    EXIT WHEN has_reached IS NOT FALSE OR clock_timestamp() - started_at >= timeout;
    latest_time := rowship.sleep_with_mark(latest_time, 0.02);
  END LOOP;
  RETURN has_reached;
END $$;

GRANT EXECUTE ON FUNCTION rowship.create_receipt, rowship.has_reached, rowship.flush_wal, rowship.wait_until_reached TO PUBLIC;
