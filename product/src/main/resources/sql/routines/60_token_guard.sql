-- The rules that decide whether this office may write a protected row.

-- next_key() calls this under its lock, before it advances the counter to clock_micros.
CREATE OR REPLACE FUNCTION rowship.record_key_floor(clock_micros bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pg_sequence_last_value('rowship.key_floor_origin') IS DISTINCT FROM rowship.get_origin() THEN
    PERFORM setval('rowship.key_floor', clock_micros);
    PERFORM setval('rowship.key_floor_origin', rowship.get_origin());
  END IF;
END $$;

CREATE OR REPLACE FUNCTION rowship.is_retired() RETURNS boolean LANGUAGE sql
RETURN pg_sequence_last_value('rowship.retirement') IS NOT NULL;

CREATE OR REPLACE FUNCTION rowship.are_tokens_resumed() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.token_resumption r WHERE r.origin = rowship.get_origin() AND r.pending_ids = '{}');
END $$;

CREATE OR REPLACE FUNCTION rowship.are_tokens_usable() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.token_resumption r WHERE r.origin = rowship.get_origin() AND (r.pending_ids = '{}' OR r.is_fenced));
END $$;

CREATE OR REPLACE FUNCTION rowship.is_fencing() RETURNS boolean LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.token_fence f JOIN rowship.office o ON o.id = f.office_id, rowship.office own
    WHERE NOT o.retired AND o.parent_id <> 0 AND own.id = ${office_id} AND own.parent_id = 0);
END $$;

-- Returns whether the given release is one that its office may lack. The condition is that of TokenFence.
CREATE OR REPLACE FUNCTION rowship.is_fenced(change_origin bigint, change_counter bigint) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.token_fence f JOIN rowship.office o ON o.id = f.office_id
    WHERE f.office_id = change_origin >> 48 AND f.origin <> change_origin AND NOT o.retired AND o.parent_id <> 0 AND NOT EXISTS (
      SELECT FROM unnest(f.known_origins, f.known_starts, f.known_ends) k (origin, range_start, range_end)
      WHERE k.origin = change_origin AND change_counter >= k.range_start AND change_counter < k.range_end));
END $$;

-- Returns whether a token that this office holds by the given change cannot come from an old disk.
-- A block counter does not show when its change was made, and no transfer has one.
CREATE OR REPLACE FUNCTION rowship.is_token_usable(change_origin bigint, change_counter bigint) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT rowship.is_retired() AND (
    change_origin = rowship.get_origin() AND change_origin IS DISTINCT FROM pg_sequence_last_value('rowship.unproven_origin')
    OR rowship.are_tokens_usable() OR change_counter < ${first_block_counter} AND EXISTS (
    SELECT FROM rowship.token_watermark w
    WHERE w.local_origin = rowship.get_origin() AND w.author_origin = change_origin AND w.counter < change_counter))
    AND (change_origin >> 48 = ${office_id} OR NOT rowship.is_fenced(change_origin, change_counter));
END $$;

-- Returns the office whose ID is in home_key, the first key column if that is a bigint.
-- In a session with enable_seqscan = off, the scan's cost would start the JIT compiler for each row.
CREATE OR REPLACE FUNCTION rowship.find_home_office(home_key bigint) RETURNS int LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  IF home_key >> 51 > 0 THEN
    RETURN (SELECT o.id FROM rowship.office o WHERE o.id = home_key >> 51);
  END IF;
  RETURN NULL;
END $$;

-- Returns the only office that may create the token of a key: its home office, or else the holder of the
-- table token. A retired office stays the first holder until the manager revokes the token.
CREATE OR REPLACE FUNCTION rowship.get_first_holder(table_id int, home_key bigint) RETURNS int
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  holder int := rowship.find_home_office(home_key);
BEGIN
  -- An upgrade creates the table tokens' tombstones in its last step.
  IF holder IS NULL AND to_regclass('rowship.tombstone_${table_token_id}') IS NOT NULL THEN
    SELECT d.token_holder INTO holder FROM rowship.tombstone_${table_token_id} d WHERE d.compact_key = int8send(table_id);
  END IF;
  IF holder IS NULL THEN
    SELECT o.id INTO holder FROM rowship.office o WHERE o.parent_id = 0 AND NOT o.retired;
  END IF;
  RETURN holder;
END $$;

-- Returns the lowest epoch of a key's first token. It includes the revocations of the table token, and so outranks
-- the first tokens that a retired holder has created. The stamp trigger calls this with the application's search_path.
CREATE OR REPLACE FUNCTION rowship.get_min_first_epoch(table_id int, home_key bigint) RETURNS int
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF rowship.find_home_office(home_key) IS NOT NULL OR to_regclass('rowship.tombstone_${table_token_id}') IS NULL THEN
    RETURN 0;
  END IF;
  RETURN coalesce((SELECT d.token_epoch FROM rowship.tombstone_${table_token_id} d WHERE d.compact_key = int8send(table_id)), 0)
    / ${revocation_epoch_step} * ${revocation_epoch_step};
END $$;

-- Returns the lowest epoch for the revocation of a table token. The retired holder's first token of an unprotected key
-- continues from that key's epoch, which can include earlier revocations. The next holder's must outrank it.
CREATE OR REPLACE FUNCTION rowship.get_min_revocation_epoch(table_id int) RETURNS int LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  relation regclass := (SELECT t.relation FROM rowship.replicated_table t WHERE t.table_id = $1 AND t.token_condition IS NOT NULL);
  max_epoch int;
BEGIN
  IF relation IS NOT NULL AND (SELECT count(*) FROM rowship.office WHERE retired) > 1 THEN
    EXECUTE format('SELECT greatest((SELECT max(_token_epoch) FROM %s WHERE _token_holder <> $1),'
      ' (SELECT max(token_epoch) FROM rowship.tombstone_%s WHERE token_holder <> $1))', relation, table_id) INTO max_epoch USING ${office_id};
  END IF;
  RETURN (coalesce(max_epoch, 0) / ${revocation_epoch_step} + 1) * ${revocation_epoch_step};
END $$;

-- Returns whether no earlier incarnation can have created the token of a key that has none here.
CREATE OR REPLACE FUNCTION rowship.is_first_token_usable(home_key bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT rowship.is_retired() AND (coalesce(pg_sequence_last_value('rowship.key_floor_origin') = rowship.get_origin()
      AND home_key # (${office_id}::bigint << 51)
        BETWEEN pg_sequence_last_value('rowship.key_floor') AND pg_sequence_last_value('rowship.key_counter'), false)
    OR rowship.are_tokens_usable() OR rowship.is_fresh_key(home_key) IS TRUE);
END $$;

-- New share locks of a row in rowship.table_token_lock pass a waiting transfer, but the lock of a view queues them.
CREATE OR REPLACE FUNCTION rowship.lock_table_token_queue(table_id int, lock_mode text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  queue regclass := to_regclass('rowship.table_token_queue_' || table_id);
BEGIN
  -- An upgrade creates the view after this function, and "table remove" drops it.
  IF queue IS NOT NULL THEN
    EXECUTE format('LOCK TABLE %s IN %s MODE', queue, lock_mode);
  END IF;
END $$;

-- Returns whether this office may create the token of a key, and keeps that so until the transaction ends.
CREATE OR REPLACE FUNCTION rowship.may_create_token(table_id int, home_key bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  holder int := rowship.find_home_office(home_key);
BEGIN
  IF holder IS NULL THEN
    PERFORM rowship.lock_table_token_queue(table_id, 'ROW EXCLUSIVE');
    PERFORM FROM rowship.table_token_lock WHERE locked_table_id = table_id FOR SHARE;
    IF NOT FOUND THEN
      RAISE serialization_failure USING MESSAGE = 'could not serialize access: the snapshot of this transaction predates the table token',
        HINT = 'Repeat the transaction.';
    END IF;
    holder := rowship.get_first_holder(table_id, NULL);
  END IF;
  RETURN (holder = ${office_id} AND rowship.is_first_token_usable(home_key)) IS TRUE;
END $$;

-- Like may_create_token, for an inserted row. The stamp trigger has chosen its epoch without the table token's lock.
CREATE OR REPLACE FUNCTION rowship.may_insert_first_token(table_id int, home_key bigint, epoch bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT rowship.may_create_token(table_id, home_key) THEN
    RETURN false;
  ELSIF epoch < rowship.get_min_first_epoch(table_id, home_key) THEN
    RAISE SQLSTATE 'RS001' USING MESSAGE = 'cannot insert a new key: a retired office held the table token when the statement began',
      HINT = 'Repeat the transaction.';
  END IF;
  RETURN true;
END $$;

-- Returns whether this transaction has removed a row of its key that precedes the insert with insert_counter.
-- The guards of that row then decide: the one of its removal, and that of its insert if this transaction made it.
CREATE OR REPLACE FUNCTION rowship.replaces_held_row(table_id int, compact_key bytea, insert_counter bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.removed_token r WHERE r.transaction_id = txid_current() AND r.key_hash = sha256(compact_key)
    AND r.table_id = $1 AND r.origin = rowship.get_origin() AND r.counter < insert_counter);
END $$;

CREATE OR REPLACE FUNCTION rowship.describe_token_suspension() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF rowship.is_retired() THEN
    RETURN format('%s is retired, and its tokens have returned to the head office', rowship.get_office_name(${office_id}));
  ELSIF EXISTS (TABLE rowship.halt) THEN
    RETURN format('the tokens of %s are suspended, because its replication is halted', rowship.get_office_name(${office_id}));
  ELSIF rowship.are_tokens_usable() THEN
    RETURN 'an office has released the token before a restore, and has yet to confirm that it knows that';
  END IF;
  RETURN format('the tokens of %s are suspended since its database started, until it has caught up with %s',
    rowship.get_office_name(${office_id}),
    coalesce((SELECT string_agg(rowship.get_office_name(id), ', ') FROM rowship.token_resumption r, unnest(r.pending_ids) id
      WHERE r.origin = rowship.get_origin()), 'its neighbors'));
END $$;

-- Refuses a write. Only the capture triggers call it.
CREATE OR REPLACE FUNCTION rowship.raise_token_error(relation regclass, row_key jsonb, holder int) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  caller name := rowship.get_calling_role();
BEGIN
  -- A cascade writes rows that the caller cannot read, and also ignores row security.
  IF EXISTS (SELECT FROM unnest(rowship.get_key_columns(relation)) name WHERE NOT has_column_privilege(caller, relation, name, 'SELECT'))
    OR EXISTS (SELECT FROM pg_class c, pg_roles r, pg_constraint k
      WHERE c.oid = relation AND c.relrowsecurity AND (c.relforcerowsecurity OR NOT pg_has_role(caller, c.relowner, 'USAGE'))
        AND r.rolname = caller AND NOT (r.rolsuper OR r.rolbypassrls)
        AND k.conrelid = relation AND (k.confdeltype IN ('c', 'n', 'd') OR k.confupdtype IN ('c', 'n', 'd'))) THEN
    RAISE SQLSTATE 'RS001' USING MESSAGE = format('cannot write a row of %s: %s', relation,
        CASE WHEN rowship.is_retired() OR holder = ${office_id} THEN rowship.describe_token_suspension()
          ELSE coalesce(rowship.get_office_name(holder), 'office ' || holder) || ' holds its token' END),
      DETAIL = format('The key is omitted, because the role %I cannot read all keys of the table.', caller);
  ELSIF rowship.is_retired() THEN
    RAISE SQLSTATE 'RS001' USING
      MESSAGE = format('cannot write row %s of %s: %s', row_key, relation, rowship.describe_token_suspension());
  ELSIF holder = ${office_id} THEN
    RAISE SQLSTATE 'RS001' USING
      MESSAGE = format('cannot write row %s of %s: %s', row_key, relation, rowship.describe_token_suspension()),
      HINT = format('CALL rowship.acquire_token(%L, %L, ''10s'') waits for that. If the office is isolated and its disk is current, an operator can run "rowship office vouch".',
        relation, row_key);
  END IF;
  RAISE SQLSTATE 'RS001' USING MESSAGE = format(
    'cannot write row %s of %s: %s holds its token; request it with CALL rowship.acquire_token(%L, %L, ''10s'')',
    row_key, relation, coalesce(rowship.get_office_name(holder), 'office ' || holder), relation, row_key);
END $$;

REVOKE ALL ON FUNCTION rowship.record_key_floor, rowship.is_retired, rowship.are_tokens_resumed, rowship.are_tokens_usable, rowship.is_fenced,
  rowship.is_fencing, rowship.is_token_usable, rowship.find_home_office,
  rowship.get_first_holder(int, bigint), rowship.may_create_token, rowship.get_min_first_epoch, rowship.get_min_revocation_epoch,
  rowship.may_insert_first_token, rowship.replaces_held_row, rowship.lock_table_token_queue,
  rowship.is_first_token_usable, rowship.describe_token_suspension, rowship.raise_token_error FROM PUBLIC;
