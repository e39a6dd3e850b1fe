-- How an application acquires many tokens of a table, and holds them for its session.

-- Ends this session's holds on a table, and those that its failed calls have left, once the transaction ends.
-- The agent deletes their keys.
CREATE OR REPLACE FUNCTION rowship.end_token_holds("table" regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  id int;
BEGIN
  FOR id IN DELETE FROM rowship.token_hold h WHERE h.pid = pg_backend_pid()
    AND (NOT h.is_complete OR h.held_table_id = (SELECT t.table_id FROM rowship.replicated_table t WHERE t.relation = "table"))
    RETURNING h.hold_id
  LOOP
    PERFORM pg_advisory_xact_lock('rowship.token_hold'::regclass::int, id);
    PERFORM pg_advisory_unlock('rowship.token_hold'::regclass::int, id);
  END LOOP;
END $$;

-- Returns the new hold's ID, or null if the table has no tokens.
-- deadline is unused. The routines of earlier releases pass it, and a call of one can span an upgrade.
CREATE OR REPLACE FUNCTION rowship.create_token_hold("table" regclass, is_whole_table boolean, deadline timestamptz) RETURNS int
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  replicated rowship.replicated_table;
  caller name := rowship.get_calling_role();
  id int;
BEGIN
  SELECT * INTO replicated FROM rowship.replicated_table t WHERE t.relation = "table";
  IF NOT FOUND THEN
    RAISE invalid_parameter_value USING MESSAGE = format('table %s is not replicated', coalesce("table"::text, 'NULL'));
  END IF;
  PERFORM rowship.check_token_privilege(caller, "table");
  IF NOT replicated.token THEN
    RETURN NULL;
  END IF;
  PERFORM rowship.end_token_holds(NULL);
  -- Any role can hold the lock of an ID, so such an ID is skipped.
  LOOP
    id := nextval('rowship.token_hold_hold_id_seq');
    EXIT WHEN pg_try_advisory_lock('rowship.token_hold'::regclass::int, id);
  END LOOP;
  INSERT INTO rowship.token_hold (hold_id, role_name, held_table_id, is_whole_table) OVERRIDING SYSTEM VALUE
  VALUES (id, caller, replicated.table_id, is_whole_table);
  RETURN id;
END $$;

-- Adds a JSON array of keys to a hold, or for null all keys that have a token. Returns whether any was new.
CREATE OR REPLACE FUNCTION rowship.add_token_hold_keys(id int, keys jsonb) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_id int;
  has_new_keys boolean;
BEGIN
  SELECT h.held_table_id INTO STRICT table_id FROM rowship.token_hold h WHERE h.hold_id = id AND h.pid = pg_backend_pid();
  EXECUTE format('WITH added AS (INSERT INTO rowship.token_hold_key SELECT $1, k FROM rowship.list_token_keys_%s($2) k'
    ' ON CONFLICT DO NOTHING RETURNING 1) SELECT EXISTS (TABLE added)', table_id) INTO has_new_keys USING id, keys;
  RETURN has_new_keys;
END $$;

-- Adds the keys that match condition, which runs with the caller's privileges. Returns whether any was new.
CREATE OR REPLACE FUNCTION rowship.add_matching_hold_keys(id int, "table" regclass, condition text, deadline timestamptz)
RETURNS boolean LANGUAGE plpgsql SET lock_timeout = 0 SET extra_float_digits = 1 AS $$
DECLARE
  has_new_keys boolean;
BEGIN
  PERFORM pg_catalog.set_config('lock_timeout',
    least(greatest(extract(epoch FROM deadline - pg_catalog.clock_timestamp()) * 1000, 100), 2e9)::int::text, true);
  IF condition IS NULL THEN
    RETURN rowship.add_token_hold_keys(id, NULL);
  END IF;
  EXECUTE pg_catalog.format(
    'SELECT bool_or(has_new_keys) FROM (SELECT rowship.add_token_hold_keys($1, jsonb_agg(key)) AS has_new_keys FROM ('
    || E'SELECT jsonb_build_object(%s) AS key, row_number() OVER () / 10000 AS batch FROM %s WHERE (\n%s\n)) k GROUP BY batch) b',
    (SELECT pg_catalog.string_agg(pg_catalog.format('%1$L, %1$I', name), ', ') FROM pg_catalog.unnest(rowship.get_key_columns("table")) name),
    "table", condition) INTO has_new_keys USING id;
  RETURN has_new_keys IS TRUE;
EXCEPTION WHEN lock_not_available THEN
  RAISE SQLSTATE 'RS002' USING MESSAGE = pg_catalog.format(
    'timed out waiting for the tokens of %s: another transaction has locked the table exclusively', "table");
END $$;

-- Asks the agent for the tokens of a hold's keys, and returns the request's ID.
CREATE OR REPLACE FUNCTION rowship.request_token_hold(id int) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  NOTIFY rowship_token_request;
  INSERT INTO rowship.token_request (requested_at, role_name, table_ids, row_keys, key_images, hold_id)
  SELECT requested_at, role_name, ARRAY[held_table_id], '{}', '{}', hold_id FROM rowship.token_hold
  WHERE hold_id = id AND pid = pg_backend_pid() RETURNING request_id;
$$;

CREATE OR REPLACE FUNCTION rowship.complete_token_hold(id int) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  UPDATE rowship.token_hold SET is_complete = true WHERE hold_id = id AND pid = pg_backend_pid();
$$;

-- Returns whether another office holds a key of the hold's table, other than one of another office's rowship.next_key().
CREATE OR REPLACE FUNCTION rowship.lacks_hold_tokens(id int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_id int;
  lacks_tokens boolean;
BEGIN
  SELECT h.held_table_id INTO STRICT table_id FROM rowship.token_hold h WHERE h.hold_id = id AND h.pid = pg_backend_pid();
  EXECUTE format('SELECT rowship.lacks_tokens_%s()', table_id) INTO lacks_tokens;
  RETURN lacks_tokens;
END $$;

-- Holds the tokens of a JSON array of keys, which need no rows. "rowship token acquire --hold" calls it.
CREATE OR REPLACE PROCEDURE rowship.hold_key_tokens("table" regclass, keys jsonb, timeout interval) LANGUAGE plpgsql AS $$
DECLARE
  started_at timestamptz := pg_catalog.clock_timestamp();
  hold_id int;
  request_id bigint;
BEGIN
  CALL rowship.begin_token_call('rowship.hold_key_tokens', timeout);
  hold_id := rowship.create_token_hold("table", false, started_at + timeout);
  IF hold_id IS NOT NULL THEN
    PERFORM rowship.add_token_hold_keys(hold_id, keys);
    request_id := rowship.request_token_hold(hold_id);
    CALL rowship.await_token_request(request_id, started_at, timeout);
    PERFORM rowship.complete_token_hold(hold_id);
  END IF;
  COMMIT;
END $$;

-- Acquires the tokens of the rows that match condition. A null condition includes the keys without a row.
CREATE OR REPLACE PROCEDURE rowship.acquire_table_tokens(
  "table" regclass, condition text DEFAULT NULL, timeout interval DEFAULT '5 minutes') LANGUAGE plpgsql AS $$
DECLARE
  started_at timestamptz := pg_catalog.clock_timestamp();
  hold_id int;
  request_id bigint;
  has_new_keys boolean;
  pass int := 0;
BEGIN
  CALL rowship.begin_token_call('rowship.acquire_table_tokens', timeout);
  hold_id := rowship.create_token_hold("table", condition IS NULL, started_at + timeout);
  IF hold_id IS NULL THEN
    COMMIT;
    RETURN;
  END IF;
  -- The last holders' changes arrive with the tokens, and can make more rows match. The limit
  -- ends the call while other offices keep inserting under their own keys. They can also acquire
  -- any other new key while the hold is stalled, and a whole table needs those.
  LOOP
    pass := pass + 1;
    EXIT WHEN pass > 4 AND condition IS NOT NULL;
    has_new_keys := rowship.add_matching_hold_keys(hold_id, "table", condition, started_at + timeout);
    EXIT WHEN pass > 1 AND NOT has_new_keys;
    EXIT WHEN CASE WHEN pass > 4 THEN NOT rowship.lacks_hold_tokens(hold_id) END;
    request_id := rowship.request_token_hold(hold_id);
    CALL rowship.await_token_request(request_id, started_at, timeout);
  END LOOP;
  PERFORM rowship.complete_token_hold(hold_id);
  -- The caller's next statements need their own isolation level, and their rollback must not end the hold.
  COMMIT;
END $$;

CREATE OR REPLACE FUNCTION rowship.release_table_tokens("table" regclass) RETURNS void LANGUAGE sql
RETURN rowship.end_token_holds("table");
