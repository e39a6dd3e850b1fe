-- The trigger functions of one replicated table. CaptureSql substitutes the variables.
-- See journal/statement-capture.md for what each part costs.

-- Stamps a row with a new key as the successor of that key's tombstone, if there is one.
CREATE OR REPLACE FUNCTION rowship.look_up_base_${table_id}(INOUT NEW record)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off ${key_settings} AS $rowship$
DECLARE
  base ${tombstones};
  lookup_mode text := coalesce(current_setting('rowship.lookup_mode', true), '');
BEGIN
  IF current_setting('transaction_isolation') <> 'serializable' THEN
    SELECT * INTO base FROM ${tombstones} d WHERE d.compact_key = ${new_compact_key};
  ELSE
    -- A predicate lock would make inserts of different keys fail. An upsert takes none.
    BEGIN
      INSERT INTO ${tombstones} AS d (compact_key) VALUES (${new_compact_key})
      ON CONFLICT (compact_key) DO UPDATE SET version = d.version RETURNING * INTO base;
      RAISE SQLSTATE 'RS999';
    EXCEPTION WHEN SQLSTATE 'RS999' THEN
    END;
  END IF;
  IF base.origin <> 0 THEN
    NEW._version := base.version + 1;
    NEW._token_epoch := rowship.get_next_epoch(base.token_epoch, base.token_holder, NEW._token_holder);
  END IF;
  -- A sampled row that has a tombstone starts a run of lookups, which ends at the first row without one.
  IF lookup_mode <> 'always' AND (lookup_mode <> '') <> (NEW._version > 1) THEN
    PERFORM set_config('rowship.lookup_mode', CASE WHEN NEW._version > 1 THEN 'run' ELSE '' END, true);
  END IF;
END $rowship$;

-- Stamps the row. It runs last among the BEFORE triggers, so it sees the final values.
-- A SET clause would cost a third of its time, so it qualifies every function and operator instead.
-- It avoids draw_counter(), both of whose branches would be initialized in each transaction.
CREATE OR REPLACE FUNCTION rowship.stamp_${table_id}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER ${stamp_settings} AS $rowship$
BEGIN
  -- OLD is null in an insert.
  IF ${is_same_key} THEN
    IF ${has_same_values} THEN
      IF pg_catalog.texteq(pg_catalog.current_setting('rowship.force_edit', true), 'on') IS NOT TRUE THEN
        RETURN OLD;
      END IF;
    END IF;
    NEW._version := OLD._version OPERATOR(pg_catalog.+) 1;
    NEW._token_holder := OLD._token_holder;
    NEW._token_epoch := OLD._token_epoch;
    IF rowship.has_counter_block() THEN
      NEW._origin_counter := rowship.draw_block_counter();
    ELSE
      NEW._origin_counter := rowship.draw_window_counter();
    END IF;
    NEW._counter := NEW._origin_counter;
    -- A backfill keeps the edit time, so that any concurrent edit outranks it.
    NEW._edited_at := CASE WHEN pg_catalog.texteq(pg_catalog.current_setting('rowship.backfill', true), 'on')
      THEN OLD._edited_at ELSE pg_catalog.clock_timestamp() END;
  ELSE
    IF NOT rowship.has_rows() THEN
      PERFORM rowship.check_first_copy(TG_RELID);
    END IF;
    ${position_guard}
    NEW._version := 1;
    NEW._token_holder := ${first_token_holder};
    NEW._token_epoch := ${first_token_epoch};
    IF rowship.has_counter_block() THEN
      NEW._origin_counter := rowship.draw_block_counter();
    ELSE
      NEW._origin_counter := rowship.draw_window_counter();
    END IF;
    -- Different counters tell the capture trigger that an update has changed the key.
    NEW._counter := CASE WHEN OLD._version IS NULL THEN NEW._origin_counter ELSE NEW._origin_counter OPERATOR(pg_catalog.+) 1 END;
    NEW._edited_at := pg_catalog.clock_timestamp();
    -- The lookup only saves a restamp, which resets the session's plans, takes predicate locks and fires replica triggers.
    -- A row trigger would restamp each row separately.
    IF ${is_row_level} OR rowship.has_replica_triggers(${relations}) OR rowship.is_lookup_useful(NEW._origin_counter) THEN
      NEW := rowship.look_up_base_${table_id}(NEW);
    END IF;
  END IF;
  NEW._origin := rowship.get_origin();
  NEW._source := ${office_id};
  RETURN NEW;
END $rowship$;

-- Appends the changes to the outbox. A nested statement is captured before the one that contains it, so the changes
-- of one key can come in any order. Where that hides a base, a link is appended, and the agent completes the chain.
-- The plans are cached for statements of any size, so they use only index probes and FULL JOIN, which is no nested loop.
CREATE OR REPLACE FUNCTION rowship.capture_${table_id}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off
SET plan_cache_mode = force_generic_plan ${value_settings}
AS $rowship$
#variable_conflict use_variable
DECLARE
  outbox_index bigint := pg_sequence_last_value('rowship.outbox_index');
  row_count bigint;
  base_origins bigint[];
  base_counters bigint[];
  key_changes boolean[];
BEGIN
  IF NOT rowship.is_stamp_final(${relations}) THEN
    RAISE triggered_action_exception USING MESSAGE = format('a trigger on %s changed or skipped the stamp of a row', TG_RELID::regclass);
  END IF;
  IF TG_OP = 'UPDATE' THEN
    ${token_write_guard}
    -- One changed row needs no pairing, and this statement starts much faster.
    ${append_single_update}
    IF FOUND THEN
      RETURN NULL;
    END IF;
    -- Both transition tables have the same order.
    SELECT array_agg(r._origin), array_agg(r._origin_counter) INTO base_origins, base_counters FROM ${old_rows} r;
    ${append_updates}
    GET DIAGNOSTICS row_count = ROW_COUNT;
    IF row_count < cardinality(base_counters) THEN
      key_changes := ARRAY(
        SELECT n._counter <> n._origin_counter AND (n._origin_counter, n._origin) <> (base_counters[n.row_index], base_origins[n.row_index])
        FROM (SELECT r._counter, r._origin, r._origin_counter, row_number() OVER () AS row_index FROM ${new_rows} r) n);
      IF true = ANY (key_changes) THEN
        ${capture_old_keys}
        ${capture_new_keys}
        ${restamp_old_keys}
      END IF;
    END IF;
    RETURN NULL;
  END IF;
  -- A WAL sender whose memory fills up within an upsert evicts one subtransaction, and before PostgreSQL 17 it scans all
  -- for that. If they have equal sizes, this repeats for each. An occasional marker makes one larger, so it streams them all.
  IF rowship.has_counter_block() THEN
    IF date_part('microseconds', clock_timestamp())::int % 61 = 0 THEN
      ${append_marker}
    END IF;
  END IF;
  IF TG_OP = 'INSERT' THEN
    ${capture_inserts}
  ELSE
    ${token_write_guard}
    ${capture_row_delete}
    IF rowship.may_have_written(TG_RELID) THEN
      ${capture_deletes}
      ${restamp_deleted_keys}
    ELSE
      -- No deleted key has a new row or a tombstone.
      ${append_first_deletes}
    END IF;
  END IF;
  RETURN NULL;
END $rowship$;

REVOKE ALL ON FUNCTION rowship.look_up_base_${table_id}, rowship.stamp_${table_id}, rowship.capture_${table_id} FROM PUBLIC;
