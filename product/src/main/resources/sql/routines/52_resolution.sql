-- Resolving a conflict for one side, with the caller's privileges.

-- These views check the caller's privileges without row security, which would make a backup role's dump fail.
CREATE OR REPLACE VIEW rowship.new_resolution AS
SELECT conflict_id, keep FROM rowship.resolution r WHERE EXISTS (
  SELECT FROM rowship.readable_conflict c WHERE c.conflict_id = r.conflict_id AND has_table_privilege(c.relation, 'UPDATE') OFFSET 0)
WITH CHECK OPTION;
CREATE OR REPLACE VIEW rowship.new_replaced_row AS
SELECT conflict_id, resolver_origin, row_index, table_id, keep, origin, counter, edited_at,
  result_epoch, result_version, result_edited_at, row_values
FROM rowship.replaced_row r WHERE resolver_origin = rowship.get_origin() AND row_index IN (0, rowship.get_text_index(0)) AND EXISTS (
  SELECT FROM rowship.readable_conflict c WHERE c.conflict_id = r.conflict_id AND has_table_privilege(c.relation, 'UPDATE') OFFSET 0)
WITH CHECK OPTION;
GRANT INSERT ON rowship.new_resolution, rowship.new_replaced_row TO PUBLIC;

-- Returns how many of the conflicts had no resolution. The plan may be cached while the conflict log is small.
CREATE OR REPLACE FUNCTION rowship.insert_resolutions(conflict_ids bigint[], keep text) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
  row_count bigint;
BEGIN
  INSERT INTO rowship.new_resolution SELECT unnest(conflict_ids), keep ON CONFLICT DO NOTHING;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  RETURN row_count;
END $$;

-- Logs one stamped row of relation for each conflict. A deleted row has only its stamp.
CREATE OR REPLACE FUNCTION rowship.log_replaced_rows(
  relation regclass, keep text, conflict_ids bigint[], row_indexes int[], stamped_rows jsonb[], are_replaced boolean[])
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off SET TimeZone = 'UTC'
SET DateStyle = 'ISO' SET IntervalStyle = postgres SET lc_monetary = 'C' SET extra_float_digits = 3 AS $$
DECLARE
  max_kept_bytes CONSTANT int := 65536;
  text_row_sql text := rowship.get_text_row_sql(relation, false);
BEGIN
  INSERT INTO rowship.new_replaced_row
  SELECT u.conflict_id, rowship.get_origin(), u.row_index, t.table_id, keep, s._origin, s._origin_counter, s._edited_at,
    coalesce(s._token_epoch, 0), coalesce(s._version, 0) + u.is_replaced::int,
    coalesce(CASE WHEN NOT u.is_replaced THEN s._edited_at END, clock_timestamp()),
    CASE WHEN u.is_replaced OR pg_column_size(u.stamped_row) <= max_kept_bytes
      THEN coalesce(nullif(u.stamped_row - ${stamp_column_names}::text[], '{}'), 'null') END
  FROM unnest(conflict_ids, row_indexes, stamped_rows, are_replaced) u (conflict_id, row_index, stamped_row, is_replaced),
    jsonb_to_record(u.stamped_row) s (_origin bigint, _origin_counter bigint, _edited_at timestamptz, _token_epoch bigint, _version bigint),
    rowship.replicated_table t
  WHERE t.relation = log_replaced_rows.relation;
  IF text_row_sql IS NOT NULL THEN
    EXECUTE format($sql$
      INSERT INTO rowship.new_replaced_row
      SELECT u.conflict_id, rowship.get_origin(), rowship.get_text_index(u.row_index), r.table_id, 'winner', NULL, NULL, NULL, 0, 0, now(), w.text_forms
      FROM unnest($1, $2, $3, $4) u (conflict_id, row_index, stamped_row, is_replaced), rowship.replicated_table r, LATERAL (
        SELECT rowship.select_text_forms(%s, u.stamped_row) FROM %s t
        WHERE %s AND concat(t._origin, ':', t._origin_counter) = rowship.get_change_id(u.stamped_row) OFFSET 0) w (text_forms)
      WHERE r.relation = $5 AND w.text_forms IS NOT NULL AND (u.is_replaced OR pg_column_size(u.stamped_row) <= $6)$sql$,
      text_row_sql, relation, rowship.get_key_match(relation, 'u.stamped_row'))
    USING conflict_ids, row_indexes, stamped_rows, are_replaced, relation, max_kept_bytes;
  END IF;
END $$;

-- Returns the winner that this transaction has logged for that conflict, with the last row_index so far, or null.
CREATE OR REPLACE FUNCTION rowship.get_running_resolution() RETURNS rowship.replaced_row_log LANGUAGE plpgsql AS $$
DECLARE
  resolving_id bigint := rowship.find_resolving_conflict();
  winner rowship.replaced_row_log;
BEGIN
  SELECT * INTO winner FROM rowship.replaced_row_log p
  WHERE (p.conflict_id, p.resolver_origin, p.row_index, p.resolved_at) = (resolving_id, rowship.get_origin(), 0, now());
  SELECT max(p.row_index) INTO winner.row_index FROM rowship.replaced_row_log p
  WHERE p.conflict_id = winner.conflict_id AND p.resolver_origin = winner.resolver_origin;
  RETURN winner;
END $$;
REVOKE ALL ON FUNCTION rowship.get_running_resolution FROM PUBLIC;

-- Writes exact values to the row with this key, which the caller has locked if it exists.
-- Their dates and intervals read alike in each style, so the table's triggers keep the caller's.
CREATE OR REPLACE FUNCTION rowship.write_row(relation regclass, key jsonb, exact_values jsonb, row_exists boolean) RETURNS void
LANGUAGE plpgsql SET lc_monetary = 'C' AS $$
DECLARE
  names text;
  literals text;
  assignments text;
  row_count bigint;
BEGIN
  SELECT string_agg(quote_ident(v.key), ', '), string_agg(quote_nullable(v.value), ', '),
    string_agg(format('%I = %L', v.key, v.value), ', ') FILTER (WHERE NOT write_row.key ? v.key)
  INTO names, literals, assignments
  FROM jsonb_each_text(exact_values) v
    JOIN pg_attribute a ON a.attrelid = relation AND a.attname = v.key AND a.attgenerated = '';
  IF NOT row_exists THEN
    EXECUTE format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)', relation, names, literals);
  ELSIF assignments IS NOT NULL THEN
    EXECUTE format('UPDATE %s t SET %s WHERE %s', relation, assignments, rowship.get_key_condition(relation, key));
  ELSE
    RETURN;
  END IF;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  -- A trigger may skip a write that changes nothing, or perform it itself.
  IF row_count = 0 AND (rowship.get_differing_columns(relation, key, exact_values)
      OPERATOR(pg_catalog.&&) ARRAY(SELECT pg_catalog.jsonb_object_keys(exact_values))) IS NOT FALSE THEN
    RAISE triggered_action_exception USING MESSAGE = format('a trigger on %s skipped the write of the loser with the key %s', relation, key);
  END IF;
END $$;

-- Saves a loser as a new edit, and deletes the rows that it collides with. The caller has logged the winner.
CREATE OR REPLACE FUNCTION rowship.save_loser(conflict rowship.conflict_detail, row_exists boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  key_condition text := rowship.get_key_condition(conflict.relation, conflict.row_key);
  is_eviction boolean := conflict.colliders IS NOT NULL AND conflict.state = 'open' AND NOT row_exists;
  deleted_condition text := CASE WHEN conflict.losing_row IS NULL THEN key_condition END;
  earlier_force_edit text := coalesce(pg_catalog.current_setting('rowship.force_edit', true), '');
  deleted_count bigint;
BEGIN
  -- A migration converts only the entries that this office has derived itself.
  IF EXISTS (SELECT FROM pg_catalog.jsonb_object_keys(conflict.losing_row) k (name) WHERE k.name NOT LIKE '% (dropped by migration %)'
      AND k.name NOT IN (SELECT c.name FROM rowship.get_columns(conflict.relation) c)) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'the loser of conflict %s has columns that %s no longer has; save its losing_row yourself', conflict.conflict_id, conflict.relation);
  END IF;
  PERFORM rowship.set_resolving_conflict(conflict.conflict_id);
  IF is_eviction THEN
    -- A collider that was edited since it was logged is not deleted. If it still collides, the write fails.
    SELECT string_agg(format('%s AND t._origin = %s AND t._origin_counter = %s',
      rowship.get_key_condition(conflict.relation, collider -> 'key'), collider -> 'origin', collider -> 'counter'), ' OR ')
    INTO deleted_condition FROM jsonb_array_elements(conflict.colliders) collider;
  END IF;
  IF deleted_condition IS NOT NULL THEN
    EXECUTE format('DELETE FROM %s t WHERE %s', conflict.relation, deleted_condition);
    GET DIAGNOSTICS deleted_count = ROW_COUNT;
    -- A key without a row could not be locked.
    IF deleted_count > 0 AND NOT (row_exists OR is_eviction) THEN
      RAISE serialization_failure USING MESSAGE = format('the winner of conflict %s has changed; read it again', conflict.conflict_id);
    END IF;
  END IF;
  IF conflict.losing_row IS NOT NULL THEN
    PERFORM rowship.write_row(conflict.relation, conflict.row_key, conflict.losing_values, row_exists);
  END IF;
  PERFORM rowship.set_resolving_conflict(NULL);
  IF is_eviction THEN
    -- Another office may keep the winner meanwhile. If its delete won, both rows would be gone; a second edit outranks it.
    SET LOCAL rowship.force_edit = on;
    EXECUTE format('UPDATE %s t SET _version = _version WHERE %s', conflict.relation, key_condition);
    PERFORM pg_catalog.set_config('rowship.force_edit', earlier_force_edit, true);
  END IF;
END $$;

-- This is an overload and no default, so that an upgrade keeps the objects that depend on it.
CREATE OR REPLACE FUNCTION rowship.resolve_conflict(conflict_id bigint, keep text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM rowship.resolve_conflict(conflict_id, keep, NULL);
END $$;

-- Marks a conflict as resolved. With winning_change, it fails if the winner is no longer that change.
CREATE OR REPLACE FUNCTION rowship.resolve_conflict(conflict_id bigint, keep text, winning_change text)
RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
  conflict rowship.conflict_detail := rowship.get_resolvable_conflict(conflict_id);
  saves_loser boolean := keep = 'loser' AND NOT rowship.is_row_violation(conflict.kind);
  winner jsonb;
  row_exists boolean;
BEGIN
  IF keep IS NULL OR keep NOT IN ('winner', 'loser') THEN
    RAISE invalid_parameter_value USING MESSAGE = format('keep is %L, expected ''winner'' or ''loser''', keep);
  ELSIF conflict.kept = keep THEN
    RETURN;
  ELSIF conflict.kept IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('conflict %s was already resolved by %s',
      conflict_id, CASE conflict.kept WHEN 'merged' THEN 'merging' ELSE 'keeping the ' || conflict.kept END);
  ELSIF conflict.state = 'provisional' THEN
    RAISE serialization_failure USING MESSAGE = format(
      'conflict %s is provisional: its row may return when this office has applied the earlier changes of the others', conflict_id);
  ELSIF conflict.moved_conflict_id IS NOT NULL THEN
    PERFORM rowship.resolve_conflict(conflict.moved_conflict_id, keep, winning_change);
    IF rowship.insert_resolutions(ARRAY[conflict_id], keep) > 0 THEN
      SELECT CASE moved.resolved_winning_row WHEN 'null' THEN '{}' ELSE moved.resolved_winning_row END
        || jsonb_build_object('_origin', moved.resolved_winning_origin, '_edited_at', moved.resolved_winning_edited_at)
      INTO winner FROM rowship.get_resolvable_conflict(conflict.moved_conflict_id) moved;
      PERFORM rowship.log_replaced_rows(conflict.relation, keep, ARRAY[conflict_id], '{0}', ARRAY[winner], ARRAY[saves_loser]);
    END IF;
    RETURN;
  END IF;
  winner := rowship.lock_stamped_row(conflict.relation, conflict.row_key, saves_loser);
  row_exists := winner IS NOT NULL;
  IF NOT row_exists AND conflict.winning_key <> conflict.row_key THEN
    winner := rowship.lock_stamped_row(conflict.relation, conflict.winning_key, saves_loser);
  END IF;
  winner := coalesce(winner, conflict.tombstone_stamp || coalesce(conflict.evicted_winning_row, '{}'), '{}');
  IF winning_change <> coalesce(rowship.get_change_id(winner), '') THEN
    RAISE serialization_failure USING MESSAGE = format('the winner of conflict %s has changed; read it again', conflict_id);
  END IF;
  IF rowship.insert_resolutions(ARRAY[conflict_id], keep) = 0 THEN
    -- The insert has waited for a concurrent resolution, which the second call sees.
    PERFORM rowship.resolve_conflict(conflict_id, keep, winning_change);
    RETURN;
  END IF;
  -- An orphan is its own winner, and can be accepted again after its acceptance has ended.
  IF NOT rowship.is_row_violation(conflict.kind) THEN
    PERFORM rowship.log_replaced_rows(conflict.relation, keep, ARRAY[conflict_id], '{0}', ARRAY[winner], ARRAY[saves_loser]);
  END IF;
  IF saves_loser THEN
    PERFORM rowship.save_loser(conflict, row_exists);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION rowship.get_resolvable_conflict(resolved_id bigint) RETURNS rowship.conflict_detail
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
  conflict rowship.conflict_detail;
BEGIN
  SELECT * INTO conflict FROM rowship.conflict_detail WHERE conflict_id = resolved_id;
  IF NOT FOUND THEN
    RAISE no_data_found USING MESSAGE = format('conflict %s does not exist, or you cannot read its table', resolved_id);
  ELSIF NOT has_table_privilege(conflict.relation, 'UPDATE') THEN
    RAISE insufficient_privilege USING MESSAGE = format('resolving conflict %s needs UPDATE on %s', resolved_id, conflict.relation);
  END IF;
  RETURN conflict;
END $$;

-- Like get_stamped_row. With is_locking, the row is locked for a write first.
CREATE OR REPLACE FUNCTION rowship.lock_stamped_row(relation regclass, key jsonb, is_locking boolean) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_readable boolean := NOT is_locking;
BEGIN
  IF is_locking THEN
    EXECUTE format('SELECT true FROM %s t WHERE %s FOR UPDATE', relation, rowship.get_key_condition(relation, key)) INTO is_readable;
  END IF;
  RETURN CASE WHEN is_readable THEN rowship.get_stamped_row(relation, key) END;
END $$;
