-- How applications ask the agent for tokens.

CREATE OR REPLACE VIEW rowship.token_wait WITH (security_barrier) AS
SELECT r.pid, r.role_name, r.requested_at, CASE WHEN r.hold_id IS NULL THEN cardinality(r.row_keys)
    ELSE (SELECT count(*)::int FROM rowship.token_hold_key k WHERE k.hold_id = r.hold_id) END AS row_count, t.relation::text AS table_name,
  r.row_keys[coalesce(r.waiting_index, 1)] AS row_key, r.waiting_for
FROM rowship.token_request r JOIN rowship.replicated_table t ON t.table_id = r.table_ids[coalesce(r.waiting_index, 1)]
WHERE NOT r.is_granted AND r.expires_at > clock_timestamp() AND pg_has_role(r.role_name, 'USAGE');
GRANT SELECT ON rowship.token_wait TO PUBLIC;

-- Inside a SECURITY DEFINER function, current_user is no longer the caller.
CREATE OR REPLACE FUNCTION rowship.get_calling_role() RETURNS name LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('role'), 'none'), session_user);

CREATE OR REPLACE FUNCTION rowship.find_token(table_id int, row_key jsonb,
  OUT key_image bytea, OUT holder int, OUT epoch bigint, OUT is_usable boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
  EXECUTE format('SELECT * FROM rowship.find_token_%s($1)', table_id) INTO key_image, holder, epoch, is_usable USING row_key;
END $$;

-- Returns the holder as this office knows it, also of a deleted key and of one that never existed.
CREATE OR REPLACE FUNCTION rowship.get_token_status("table" regclass, key jsonb,
  OUT holder text, OUT epoch bigint, OUT is_writable boolean, OUT is_suspended boolean)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.get_key_condition("table", key);
  IF NOT has_any_column_privilege(rowship.get_calling_role(), "table", 'SELECT, INSERT, UPDATE') THEN
    RAISE insufficient_privilege USING MESSAGE = format('reading a token of %s needs SELECT, INSERT or UPDATE on it', "table");
  END IF;
  SELECT rowship.get_office_name(s.holder), s.epoch, s.holder = 0 OR s.is_usable, s.holder = ${office_id} AND NOT s.is_usable
  INTO holder, epoch, is_writable, is_suspended
  FROM (SELECT t.table_id FROM rowship.replicated_table t WHERE t.relation = "table" AND t.token OFFSET 0) t,
    rowship.find_token(t.table_id, key) s;
  IF NOT FOUND THEN
    SELECT 0, true, false INTO epoch, is_writable, is_suspended;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION rowship.check_token_privilege(role_name name, relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT has_any_column_privilege(role_name, relation, 'INSERT, UPDATE') AND NOT has_table_privilege(role_name, relation, 'DELETE') THEN
    RAISE insufficient_privilege USING MESSAGE = format('acquiring a token of %s needs INSERT, UPDATE or DELETE on it', relation);
  END IF;
  PERFORM rowship.refuse_non_writer(t.relation, t.writers) FROM rowship.replicated_table t
  WHERE t.relation = check_token_privilege.relation AND NOT t.writers -> 'offices' @> '[{"id": ${office_id}}]';
END $$;

-- Returns the new request's ID, or null if none of the tables has tokens.
CREATE OR REPLACE FUNCTION rowship.create_token_request(relations regclass[], keys jsonb[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  request rowship.token_request;
  item record;
  key_image bytea;
BEGIN
  IF cardinality(keys) > 1000 THEN
    RAISE program_limit_exceeded USING MESSAGE = format('a call requests %s tokens, expected at most 1000', cardinality(keys));
  END IF;
  request.role_name := rowship.get_calling_role();
  FOR item IN SELECT u.*, t.table_id, t.token FROM unnest(relations, keys) u (relation, key)
    LEFT JOIN rowship.replicated_table t USING (relation)
  LOOP
    PERFORM rowship.get_key_condition(item.relation, item.key);
    PERFORM rowship.check_token_privilege(request.role_name, item.relation);
    CONTINUE WHEN NOT item.token;
    request.table_ids := request.table_ids || item.table_id;
    request.row_keys := array_append(request.row_keys, item.key);
    EXECUTE format('SELECT rowship.list_token_keys_%s($1)', item.table_id) INTO key_image USING jsonb_build_array(item.key);
    request.key_images := array_append(request.key_images, key_image);
    IF length(key_image) > 2500 THEN
      RAISE program_limit_exceeded USING MESSAGE = format('a key of %s has more than 2500 bytes', item.relation);
    END IF;
  END LOOP;
  IF request.table_ids IS NOT NULL THEN
    INSERT INTO rowship.token_request (role_name, table_ids, row_keys, key_images)
    VALUES (request.role_name, request.table_ids, request.row_keys, request.key_images)
    RETURNING request_id INTO request.request_id;
    NOTIFY rowship_token_request;
  END IF;
  RETURN request.request_id;
END $$;

-- Reads the rows of a request, and returns the first that this office may not write. cause is null if there is none.
CREATE OR REPLACE FUNCTION rowship.find_missing_token(request rowship.token_request, has_agent boolean,
  OUT key_index int, OUT cause text) LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
  token record;
BEGIN
  key_index := 1;
  cause := (SELECT 'this office does not have its first copy of the rows' FROM rowship.local_state WHERE NOT has_rows);
  WHILE cause IS NULL AND key_index <= cardinality(request.row_keys) LOOP
    token := rowship.find_token(request.table_ids[key_index], request.row_keys[key_index]);
    IF token.holder = 0 OR token.is_usable THEN
      key_index := key_index + 1;
    ELSIF token.holder = ${office_id} OR rowship.is_retired() THEN
      cause := rowship.describe_token_suspension();
    ELSIF has_agent AND request.waiting_for IS NOT NULL THEN
      key_index := request.waiting_index;
      cause := request.waiting_for;
    ELSE
      cause := format('%s holds it, and the agent of this office %s', coalesce(rowship.get_office_name(token.holder), 'an unknown office'),
        CASE WHEN has_agent THEN 'has not taken the request' ELSE 'is not running' END);
    END IF;
  END LOOP;
EXCEPTION WHEN lock_not_available THEN
  cause := 'another transaction has locked the table exclusively';
END $$;

-- Returns null once the rows are writable, and otherwise what the request waits for. It deletes
-- the request on success and if is_last. A holder needs no agent, so without one it reads the rows.
CREATE OR REPLACE FUNCTION rowship.poll_token_request(id bigint, is_last boolean) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  request rowship.token_request;
  has_agent boolean := rowship.is_agent_running();
  key_index int := 1;
  cause text;
BEGIN
  SELECT * INTO STRICT request FROM rowship.token_request r WHERE r.request_id = id AND r.pid = pg_backend_pid();
  IF request.is_granted AND request.hold_id IS NOT NULL THEN
    -- The agent withdraws an expired grant unless it is locked.
    SELECT * INTO STRICT request FROM rowship.token_request r WHERE r.request_id = id FOR NO KEY UPDATE;
  END IF;
  IF NOT request.table_ids <@ ARRAY(SELECT t.table_id FROM rowship.replicated_table t) THEN
    RAISE invalid_parameter_value USING MESSAGE = 'a table of this token request is not replicated any more: "rowship table remove" has removed it';
  END IF;
  IF NOT request.is_granted AND request.hold_id IS NOT NULL THEN
    cause := CASE WHEN rowship.is_retired() THEN rowship.describe_token_suspension()
      WHEN NOT has_agent THEN 'the agent of this office is not running'
      ELSE coalesce(request.waiting_for, 'the request is pending') END;
  ELSIF request.hold_id IS NOT NULL THEN
    -- Keeps the tokens while this transaction looks for more keys, however long that takes.
    LOCK TABLE rowship.token_hold_key IN ROW SHARE MODE;
  ELSIF NOT request.is_granted AND (is_last OR NOT has_agent
    OR (request.waiting_for IS NULL AND request.requested_at < clock_timestamp() - interval '1 second')) THEN
    SELECT * INTO key_index, cause FROM rowship.find_missing_token(request, has_agent);
  ELSIF NOT request.is_granted THEN
    cause := 'the request is pending';
  END IF;
  IF cause IS NULL THEN
    -- A grant is applied with an asynchronous commit. This transaction's commit flushes it only if
    -- it has written WAL, which the unlogged request table does not.
    PERFORM pg_logical_emit_message(true, 'rowship', '');
  END IF;
  IF cause IS NULL OR is_last THEN
    DELETE FROM rowship.token_request r WHERE r.request_id = id;
  ELSIF request.expires_at < clock_timestamp() + interval '1 second' THEN
    UPDATE rowship.token_request r SET expires_at = DEFAULT WHERE r.request_id = id AND r.expires_at = request.expires_at;
  END IF;
  IF cause IS NULL OR NOT is_last THEN
    RETURN cause;
  END IF;
  RETURN coalesce('the token of row ' || request.row_keys[key_index]::text, 'the tokens') || ' of '
    || (SELECT t.relation::text FROM rowship.replicated_table t WHERE t.table_id = request.table_ids[key_index]) || ': ' || cause;
END $$;

-- The agent holds an advisory lock for each request that it has read and not yet granted. Waits up
-- to 250 ms for that lock, and returns false at once if it is free. The lock only wakes the caller.
CREATE OR REPLACE FUNCTION rowship.await_token_answer(id bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
DECLARE
  lock_class int := 'rowship.token_request'::regclass::int;
  lock_key int := id % 2147483648;
BEGIN
  IF pg_try_advisory_xact_lock_shared(lock_class, lock_key) THEN
    RETURN false;
  END IF;
  PERFORM pg_advisory_xact_lock_shared(lock_class, lock_key);
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN true;
END $$;

-- Returns the server's message, in its language, for a COMMIT where transaction control is refused.
CREATE OR REPLACE FUNCTION rowship.get_atomic_commit_error() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  COMMIT;
EXCEPTION WHEN invalid_transaction_termination THEN
  RETURN SQLERRM;
END $$;

-- Commits, and refuses a call in a transaction block or with an invalid timeout.
CREATE OR REPLACE PROCEDURE rowship.begin_token_call(procedure_name text, timeout interval) LANGUAGE plpgsql AS $$
BEGIN
  IF timeout IS NULL OR timeout < '0' THEN
    RAISE invalid_parameter_value USING MESSAGE = pg_catalog.format('expected a timeout that is not negative, but got %L', timeout);
  END IF;
  -- A COMMIT always fails under an exception handler, but with another message in a transaction block.
  BEGIN
    COMMIT;
  EXCEPTION WHEN invalid_transaction_termination THEN
    IF SQLERRM = rowship.get_atomic_commit_error() THEN
      RAISE invalid_transaction_termination USING
        MESSAGE = procedure_name || ' cannot run inside a transaction block, because it commits its request',
        HINT = 'Call it in autocommit mode, as a statement of its own, before the transaction that writes. '
          'Since PostgreSQL 18, the later statements of a batch or pipeline are in a transaction block; pass all keys to one call.';
    END IF;
  END;
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
END $$;

-- Commits the request, and returns once it is granted. A null request_id needs no token.
CREATE OR REPLACE PROCEDURE rowship.await_token_request(request_id bigint, started_at timestamptz, timeout interval)
LANGUAGE plpgsql AS $$
DECLARE
  elapsed interval;
  latest_time timestamptz := started_at;
  has_waited boolean := false;
  cause text;
BEGIN
  WHILE request_id IS NOT NULL LOOP
    COMMIT AND CHAIN;
    latest_time := rowship.mark_timed_wait(latest_time);
    elapsed := latest_time - started_at;
    -- The sleep gives the agent time to take its lock, and paces the loop if there is no agent.
    PERFORM rowship.sleep_between_polls(latest_time, least(greatest(pg_catalog.date_part('epoch', elapsed * 2), 0.003), 0.025))
    WHERE NOT has_waited;
    has_waited := CASE WHEN timeout - elapsed > '275 ms' THEN rowship.await_token_answer(request_id) ELSE false END;
    cause := rowship.poll_token_request(request_id, elapsed >= timeout);
    EXIT WHEN cause IS NULL;
    IF elapsed >= timeout THEN
      COMMIT;
      RAISE SQLSTATE 'RS002' USING MESSAGE = pg_catalog.format('timed out after %s waiting for %s', timeout, cause);
    END IF;
  END LOOP;
END $$;

-- keys maps table names to a key or an array of keys: {"rate": [{"id": 7}, {"id": 8}]}.
CREATE OR REPLACE PROCEDURE rowship.acquire_tokens(keys jsonb, timeout interval DEFAULT '30 seconds') LANGUAGE plpgsql AS $$
DECLARE
  started_at timestamptz := pg_catalog.clock_timestamp();
  request_id bigint;
BEGIN
  IF pg_catalog.jsonb_typeof(keys) IS DISTINCT FROM 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE = pg_catalog.format('expected a JSON object of tables and keys, but got %L', keys);
  END IF;
  CALL rowship.begin_token_call('rowship.acquire_token', timeout);
  SELECT rowship.create_token_request(pg_catalog.array_agg(t.key::regclass), pg_catalog.array_agg(k.value)) INTO request_id
  FROM pg_catalog.jsonb_each(keys) t, pg_catalog.jsonb_array_elements(
    CASE pg_catalog.jsonb_typeof(t.value) WHEN 'array' THEN t.value ELSE pg_catalog.jsonb_build_array(t.value) END) k;
  CALL rowship.await_token_request(request_id, started_at, timeout);
  -- In a pipeline or a procedure, the caller's next statements would share this READ COMMITTED transaction and its locks.
  COMMIT;
END $$;

-- key is one key such as {"id": 7}, or an array of keys.
CREATE OR REPLACE PROCEDURE rowship.acquire_token("table" regclass, key jsonb, timeout interval DEFAULT '30 seconds')
LANGUAGE plpgsql AS $$
DECLARE
  keys jsonb;
BEGIN
  IF "table" IS NULL THEN
    RAISE invalid_parameter_value USING MESSAGE = 'table is null, expected a replicated table';
  END IF;
  keys := pg_catalog.jsonb_build_object("table"::text, key);
  CALL rowship.acquire_tokens(keys, timeout);
END $$;

REVOKE ALL ON FUNCTION rowship.find_token, rowship.find_missing_token FROM PUBLIC;
