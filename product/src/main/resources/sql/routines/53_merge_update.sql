-- The UPDATE of a merge, during which alone rowship.is_merging() is true.
--
-- It runs with the caller's privileges, so the caller could repeat any call that it makes. An aggregate avoids that: PostgreSQL
-- checks its owner's privilege on its functions, and does not show its state to the caller. So the transition function, which
-- runs as the agent's role, can pass a secret to the final function, which runs as the caller.

-- Builds the statement for those of conflict_ids that this transaction has recorded as merged.
CREATE OR REPLACE FUNCTION rowship.prepare_merge_update(
  state rowship.merge_update, relation regclass, assigned_columns text[], conflict_ids bigint[], merged_values jsonb[])
RETURNS rowship.merge_update LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  state.secret := gen_random_uuid();
  state.merged_values := merged_values;
  state.row_keys := ARRAY(
    SELECT (SELECT e.row_key FROM rowship.conflict_entry e JOIN rowship.resolution r USING (conflict_id) JOIN rowship.replicated_table t USING (table_id)
      WHERE e.conflict_id = u.id AND t.relation = $2 AND r.keep = 'merged' AND r.resolved_at = now() LIMIT 1)
    FROM unnest(conflict_ids) u (id));
  -- Each name is qualified, because it runs under the caller's search path.
  state.statement := format('UPDATE %s t SET %s FROM ROWS FROM (pg_catalog.unnest($1), pg_catalog.unnest($2)) c (row_key, row_values) WHERE %s', relation,
    (SELECT string_agg(format('%I = %s', name, rowship.get_column_sql('c.row_values', name, base_type)), ', ')
      FROM rowship.get_columns(relation) WHERE name = ANY (assigned_columns) AND NOT is_key),
    rowship.get_key_match(relation, 'c.row_key'));
  INSERT INTO rowship.running_merge VALUES (md5(state.secret));
  RETURN state;
END $$;

-- Starts or ends the UPDATE that has this secret.
CREATE OR REPLACE FUNCTION rowship.set_merge_updating(secret text, is_updating boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF is_updating THEN
    UPDATE rowship.running_merge SET is_updating = true WHERE secret_hash = md5(secret);
  ELSE
    DELETE FROM rowship.running_merge WHERE secret_hash = md5(secret);
  END IF;
END $$;

-- Returns the number of updated rows. It has no unqualified name, which could be a function of the caller.
CREATE OR REPLACE FUNCTION rowship.run_merge_update(state rowship.merge_update) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  outer_hash pg_catalog.text := pg_catalog.current_setting('rowship.running_merge', true);
  row_count bigint;
BEGIN
  PERFORM pg_catalog.set_config('rowship.running_merge', pg_catalog.md5(state.secret), true), rowship.set_merge_updating(state.secret, true);
  EXECUTE state.statement USING state.row_keys, state.merged_values;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  PERFORM rowship.set_merge_updating(state.secret, false), pg_catalog.set_config('rowship.running_merge', outer_hash, true);
  RETURN row_count;
END $$;
REVOKE ALL ON FUNCTION rowship.prepare_merge_update, rowship.run_merge_update FROM PUBLIC;

CREATE OR REPLACE AGGREGATE rowship.update_merged_rows(relation regclass, assigned_columns text[], conflict_ids bigint[], merged_values jsonb[]) (
  STYPE = rowship.merge_update, SFUNC = rowship.prepare_merge_update, FINALFUNC = rowship.run_merge_update, FINALFUNC_MODIFY = READ_WRITE);
