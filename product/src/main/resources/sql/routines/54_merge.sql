-- Merging a loser into its winner, with the caller's privileges.

-- Returns the application's update triggers on relation and its partitions that do not test rowship.is_merging().
-- Bit 16 of tgtype is UPDATE.
CREATE OR REPLACE FUNCTION rowship.list_merge_triggers(relation regclass) RETURNS SETOF name LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp AS $$
  SELECT tgname FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
  WHERE tgrelid = ANY (relation::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(relation)))
    AND NOT tgisinternal AND tgtype & 16 <> 0 AND tgenabled IN ('O', 'A') AND pronamespace::regnamespace::text NOT IN ('rowship', 'rowship_shadow')
    AND strpos(pg_get_triggerdef(g.oid) || prosrc, 'is_merging()') = 0;
$$;

-- Merges conflicts of distinct rows of one table, and returns those that it refuses. Each row gets its exact
-- merged_values in assigned_columns, and keeps the winner's values in kept_columns. No other column may differ.
CREATE OR REPLACE FUNCTION rowship.merge_conflicts(relation regclass, assigned_columns text[], kept_columns text[],
  conflict_ids bigint[], winning_changes text[], merged_values jsonb[])
RETURNS TABLE (refused_id bigint, error_code text, error_message text)
LANGUAGE plpgsql SET DateStyle = 'ISO' SET IntervalStyle = postgres SET lc_monetary = 'C' SET extra_float_digits = 3
SET jit = off AS $$
DECLARE
  key_match text := rowship.get_key_match(relation, 'c.row_key');
  merge record;
  undecided_columns text;
  accepted_ids bigint[] := '{}';
  accepted_keys jsonb[] := '{}';
  stamped_rows jsonb[] := '{}';
  are_changed boolean[] := '{}';
  changed_ids bigint[] := '{}';
  changed_values jsonb[] := '{}';
  is_merged_singly boolean;
  step record;
BEGIN
  PERFORM rowship.check_merge_columns(relation, assigned_columns || kept_columns);
  -- The states are read after the locks, so a merge sees any resolution that it has waited for.
  EXECUTE format('SELECT count(*) FROM rowship.readable_conflict c, LATERAL (SELECT FROM %s t WHERE %s FOR NO KEY UPDATE) t
    WHERE c.conflict_id = ANY ($1) AND c.relation = $2', relation, key_match) USING conflict_ids, relation;
  FOR merge IN EXECUTE format($sql$
    WITH c AS MATERIALIZED (
      SELECT conflict_id, kind, state, row_key, losing_values FROM rowship.conflict_detail WHERE conflict_id = ANY ($1) AND relation = $4)
    SELECT u.*, c.kind, c.state, c.row_key, c.losing_values IS NOT NULL AS loser_exists, w.*
    FROM unnest($1, $2, $3) u (conflict_id, winning_change, row_values) FULL JOIN c USING (conflict_id) LEFT JOIN LATERAL (
      SELECT rowship.convert_row_to_jsonb(t.*) AS stamped_row, %s AS differing_columns, %s <> '{}' AS is_changed
      FROM %s t WHERE %s OFFSET 0) w ON true$sql$,
    rowship.get_difference_sql(relation, NULL, 'c.losing_values'), rowship.get_difference_sql(relation, assigned_columns, 'u.row_values'),
    relation, key_match) USING conflict_ids, winning_changes, merged_values, relation
  LOOP
    refused_id := merge.conflict_id;
    IF merge.state IS DISTINCT FROM 'open' THEN
      error_code := '40001';
      error_message := format('conflict %s is %s, expected open', refused_id, coalesce(merge.state, 'not in the log'));
    ELSIF merge.kind <> 'concurrent_edit' OR NOT merge.loser_exists THEN
      error_code := '55000';
      error_message := format('conflict %s is not a concurrent edit of two existing rows; use rowship.resolve_conflict', refused_id);
    ELSIF (merge.winning_change = rowship.get_change_id(merge.stamped_row)) IS NOT TRUE THEN
      error_code := '40001';
      error_message := format('the winner of conflict %s has changed; read it again', refused_id);
    ELSIF NOT merge.differing_columns <@ (assigned_columns || kept_columns) THEN
      SELECT string_agg(quote_ident(name), ', ') INTO undecided_columns FROM unnest(merge.differing_columns) name
      WHERE name <> ALL (assigned_columns || kept_columns);
      error_code := '22023';
      error_message := format('the rows differ in columns without a merged value: %s', undecided_columns);
    ELSE
      accepted_ids := array_append(accepted_ids, merge.conflict_id);
      accepted_keys := array_append(accepted_keys, merge.row_key);
      stamped_rows := array_append(stamped_rows, merge.stamped_row);
      are_changed := array_append(are_changed, merge.is_changed);
      IF merge.is_changed THEN
        changed_ids := array_append(changed_ids, merge.conflict_id);
        changed_values := array_append(changed_values, merge.row_values);
      END IF;
      CONTINUE;
    END IF;
    RETURN NEXT;
  END LOOP;

  IF cardinality(accepted_ids) <> (SELECT count(DISTINCT key) FROM unnest(accepted_keys) key) THEN
    RAISE invalid_parameter_value USING MESSAGE = 'conflict_ids has several conflicts of one row';
  END IF;
  PERFORM rowship.set_resolving_conflict(CASE WHEN cardinality(accepted_ids) = 1 THEN accepted_ids[1] END);
  IF rowship.insert_resolutions(accepted_ids, 'merged') < cardinality(accepted_ids) THEN
    RAISE serialization_failure USING MESSAGE = 'a conflict was resolved during its merge; read it again';
  END IF;
  PERFORM rowship.log_replaced_rows(
    relation, 'merged', accepted_ids, array_fill(0, ARRAY[cardinality(accepted_ids)]), stamped_rows, are_changed);
  -- The rows that a cascade or a trigger changes are logged for one conflict, so each merge that can have one has its own statement.
  is_merged_singly := cardinality(accepted_ids) = 1 OR EXISTS (
    SELECT FROM pg_catalog.pg_constraint c JOIN pg_catalog.pg_attribute a ON a.attrelid = c.confrelid AND a.attnum = ANY (c.confkey)
    WHERE relation IN (c.confrelid, pg_catalog.pg_partition_root(c.confrelid)) AND c.confupdtype IN ('c', 'n', 'd')
      AND (a.attname = ANY (assigned_columns) OR a.attgenerated <> ''))
    OR EXISTS (SELECT FROM rowship.list_merge_triggers(relation));
  FOR step IN SELECT CASE WHEN is_merged_singly THEN u.id END AS conflict_id, array_agg(u.id) AS ids, array_agg(u.row_values) AS row_values
    FROM unnest(changed_ids, changed_values) u (id, row_values) GROUP BY 1
  LOOP
    PERFORM rowship.set_resolving_conflict(step.conflict_id);
    IF (SELECT rowship.update_merged_rows(relation, assigned_columns, step.ids, step.row_values)) <> cardinality(step.ids) THEN
      RAISE triggered_action_exception USING MESSAGE = format('a trigger on %s skipped the update of a merge', relation);
    END IF;
  END LOOP;
  PERFORM rowship.set_resolving_conflict(NULL);
END $$;

CREATE OR REPLACE FUNCTION rowship.check_merge_columns(relation regclass, column_names text[]) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  refused record;
BEGIN
  SELECT name, c.is_key INTO refused FROM unnest(column_names) name LEFT JOIN rowship.get_columns(relation) c USING (name)
  WHERE c.is_key IS NOT FALSE;
  IF FOUND THEN
    RAISE invalid_parameter_value USING MESSAGE = format('a merge cannot set %I, which is %s of %s', refused.name,
      CASE WHEN refused.is_key THEN 'a key column' ELSE 'not a writable column' END, relation);
  END IF;
END $$;

-- Saves "values", which are JSON as in rowship.conflict, as an edit of the winner, and resolves the conflict.
CREATE OR REPLACE FUNCTION rowship.merge_conflict(conflict_id bigint, winning_change text, "values" jsonb) RETURNS void
LANGUAGE plpgsql SET DateStyle = 'ISO' SET IntervalStyle = postgres SET lc_monetary = 'C' SET extra_float_digits = 3 AS $$
DECLARE
  conflict rowship.conflict_detail := rowship.get_resolvable_conflict(conflict_id);
  winner jsonb := rowship.get_stamped_row(conflict.relation, conflict.row_key);
  assigned_columns text[] := '{}';
  kept_columns text[] := '{}';
  exact_values jsonb := '{}';
  literal text;
  target record;
  refusal record;
BEGIN
  IF jsonb_typeof("values") IS DISTINCT FROM 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('values is %L, expected a JSON object with a value for each differing column', "values");
  ELSIF winner IS NULL AND winning_change = rowship.get_change_id(conflict.tombstone_stamp) THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('the winner of conflict %s is a delete or is evicted, which cannot be merged; use rowship.resolve_conflict', conflict_id);
  END IF;
  PERFORM rowship.check_merge_columns(conflict.relation, ARRAY(SELECT jsonb_object_keys("values")));
  FOR target IN SELECT *, ("values" -> name)::text AS value FROM rowship.get_columns(conflict.relation) WHERE "values" ? name LOOP
    -- A value that is one side's JSON stands for that side's exact value. A null of both is the loser's.
    IF target.value = (winner -> target.name)::text AND (target.value <> 'null' OR (conflict.losing_row -> target.name)::text <> 'null') THEN
      kept_columns := kept_columns || target.name;
      CONTINUE;
    ELSIF target.value = (conflict.losing_row -> target.name)::text THEN
      literal := conflict.losing_values ->> target.name;
    ELSE
      EXECUTE format('SELECT %s FROM pg_catalog.jsonb_to_record($1) r (%I %s)',
        rowship.get_text_sql(format('r.%I', target.name), target.base_type), target.name, target.declared_type)
      INTO literal USING "values";
    END IF;
    assigned_columns := assigned_columns || target.name;
    exact_values := exact_values || jsonb_build_object(target.name, literal);
  END LOOP;
  SELECT * INTO refusal FROM rowship.merge_conflicts(
    conflict.relation, assigned_columns, kept_columns, ARRAY[conflict_id], ARRAY[winning_change], ARRAY[exact_values]);
  IF FOUND THEN
    RAISE USING ERRCODE = refusal.error_code, MESSAGE = refusal.error_message;
  END IF;
END $$;
