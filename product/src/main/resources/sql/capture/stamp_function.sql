-- The stamp trigger's functions for one replicated table. CaptureTriggers substitutes the variables.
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
    NEW._token_epoch := greatest(rowship.get_next_epoch(base.token_epoch, base.token_holder, NEW._token_holder),
      CASE WHEN base.token_holder = 0 THEN NEW._token_epoch END);
    -- A sampled row that has a tombstone starts a run of lookups, which ends at the first row without one.
    IF lookup_mode = '' THEN
      lookup_mode := set_config('rowship.lookup_mode', 'run', true);
    END IF;
  ELSIF lookup_mode = 'run' THEN
    lookup_mode := set_config('rowship.lookup_mode', '', true);
  END IF;
END $rowship$;

-- Stamps a row with a new key as the successor of the row that its statement or a concurrent one has taken from that key, which has no
-- visible tombstone yet. IMMUTABLE makes PL/pgSQL call it without a new snapshot, so it sees the table as that statement does.
CREATE OR REPLACE FUNCTION rowship.look_up_freed_key_${table_id}(INOUT NEW record)
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $rowship$
DECLARE
  freed record;
BEGIN
  SELECT t._version, t._token_epoch, t._token_holder INTO freed FROM ${table} t WHERE ${new_key_match};
  -- The token guard takes version 1 for a key that had no token, so a higher one needs its check here.
  IF FOUND AND (CASE WHEN freed._token_holder <> 0 OR NEW._token_holder = 0 THEN true ELSE ${may_insert_first_token} END) THEN
    NEW._version := greatest(NEW._version, freed._version + 2);
    NEW._token_epoch := greatest(NEW._token_epoch, rowship.get_next_epoch(freed._token_epoch, freed._token_holder, NEW._token_holder));
  END IF;
END $rowship$;

-- Records the new key of a row of a partitioned table. See routines/31_row_capture.sql.
CREATE OR REPLACE FUNCTION rowship.record_new_key_${table_id}(OLD record, NEW record) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp ${key_settings} AS $rowship$
BEGIN
  PERFORM rowship.exchange_new_key(${table_id}, OLD._origin, OLD._origin_counter, ${old_compact_key}, ${new_key});
END $rowship$;

-- Stamps the row. It runs last among the BEFORE triggers, so it sees the final values.
-- A SET clause would cost a third of its time, so it qualifies every function and operator instead.
-- A _counter that differs from _origin_counter marks a changed key, or a row that a row trigger captures.
CREATE OR REPLACE FUNCTION rowship.stamp_${table_id}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER ${stamp_settings} AS $rowship$
DECLARE
  drawn_counter bigint;
  unused_result bigint;
  is_first_draw boolean;
  needs_lookup boolean;
  query_text pg_catalog.text;
  call_stack pg_catalog.text;
BEGIN
  ${record_delete}
  -- OLD is null in an insert.
  IF ${is_same_key} THEN
    IF ${has_same_values} THEN
      IF rowship.get_boolean_setting('rowship.force_edit') IS NOT TRUE THEN
        IF rowship.captures_rows(${is_partitioned}) AND OLD._counter OPERATOR(pg_catalog.=) OLD._origin_counter THEN
          OLD._counter := OLD._counter OPERATOR(pg_catalog.+) 1;
        END IF;
        RETURN OLD;
      END IF;
    END IF;
    NEW._version := OLD._version OPERATOR(pg_catalog.+) 1;
    NEW._token_holder := OLD._token_holder;
    NEW._token_epoch := OLD._token_epoch;
    ${draw_counter}
    NEW._counter := CASE WHEN rowship.captures_rows(${is_partitioned}) THEN drawn_counter OPERATOR(pg_catalog.+) 1 ELSE drawn_counter END;
    -- A backfill keeps the edit time, so that any concurrent edit outranks it.
    NEW._edited_at := CASE WHEN rowship.get_boolean_setting('rowship.backfill')
      THEN OLD._edited_at ELSE pg_catalog.clock_timestamp() END;
  ELSE
    IF NOT rowship.has_rows() THEN
      PERFORM rowship.check_first_copy(TG_RELID);
    END IF;
    ${position_guard}
    IF OLD._version IS NOT NULL THEN
      PERFORM rowship.check_key_update(TG_RELID);
      ${record_removal}
    END IF;
    IF ${is_partitioned} AND OLD._version IS NOT NULL THEN
      unused_result := pg_catalog.setval('rowship.row_capture_owner', pg_catalog.txid_current());
      PERFORM rowship.record_new_key_${table_id}(OLD, NEW);
    END IF;
    NEW._version := 1;
    NEW._token_holder := ${first_token_holder};
    NEW._token_epoch := ${first_token_epoch};
    ${draw_counter}
    NEW._counter := CASE WHEN OLD._version IS NULL AND NOT rowship.captures_rows(${is_partitioned}) THEN drawn_counter ELSE drawn_counter OPERATOR(pg_catalog.+) 1 END;
    NEW._edited_at := pg_catalog.clock_timestamp();
    -- The lookup only saves a restamp, which resets the session's plans, takes predicate locks and runs the table's functions.
    -- After a key change it would also check unchanged foreign keys, and a row trigger would restamp each row separately.
    -- The token guard takes version 1 for a key that had no tombstone.
    needs_lookup := ${has_tokens} OR OLD._version IS NOT NULL OR rowship.captures_rows(${is_partitioned})
      OR rowship.has_replica_triggers(${relations}) OR rowship.has_table_functions(${relations});
    -- For one row, searching the statement's text costs less than caching the result.
    IF is_first_draw THEN
      query_text := rowship.normalize_query();
      needs_lookup := needs_lookup OR rowship.is_window_lookup_useful(drawn_counter) OR rowship.is_plain_insert(query_text) IS NOT TRUE;
    ELSE
      needs_lookup := needs_lookup OR rowship.is_lookup_useful(drawn_counter);
    END IF;
    IF needs_lookup IS NOT TRUE THEN
      GET DIAGNOSTICS call_stack = PG_CONTEXT;
      needs_lookup := rowship.is_nested_statement(call_stack);
    END IF;
    IF needs_lookup THEN
      NEW := rowship.look_up_base_${table_id}(NEW);
      IF OLD._version IS NOT NULL OR rowship.may_need_freed_key_lookup(query_text, 'rowship.delete_marks_${table_id}') THEN
        IF rowship.needs_freed_key_lookup(OLD._version IS NOT NULL, 'rowship.delete_marks_${table_id}') THEN
          NEW := rowship.look_up_freed_key_${table_id}(NEW);
        END IF;
      END IF;
    END IF;
  END IF;
  ${value_guard}
  NEW._origin := rowship.get_origin();
  NEW._origin_counter := drawn_counter;
  NEW._source := ${office_id};
  RETURN NEW;
END $rowship$;

REVOKE ALL ON FUNCTION rowship.look_up_base_${table_id}, rowship.look_up_freed_key_${table_id}, rowship.record_new_key_${table_id},
  rowship.stamp_${table_id} FROM PUBLIC;

-- Its condition is never true. See routines/32_delete_order.sql.
CREATE OR REPLACE TRIGGER "!rowship_mark_delete" AFTER DELETE ON ${table} FOR EACH ROW
  WHEN (rowship.mark_delete('rowship.delete_marks_${table_id}')) EXECUTE FUNCTION rowship.stamp_${table_id}();
