-- The conflict log as applications see it.

-- Returns nulls unless a delete has won. A view calls functions with the privileges of its reader.
CREATE OR REPLACE FUNCTION rowship.find_winning_delete(conflict_id bigint, OUT origin bigint, OUT edited_at timestamptz)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  SELECT d.origin, d.edited_at INTO origin, edited_at FROM rowship.conflict_log e, rowship.find_tombstone(e.table_id, e.key) d
  WHERE e.conflict_id = $1 AND e.colliders IS NULL;
END $$;

-- A role sees the conflicts of a table only if it can read all of that table's rows and columns.
-- The winner is read from the table, so it costs a lookup only in queries that select it.
CREATE OR REPLACE VIEW rowship.conflict_detail WITH (security_barrier) AS
SELECT e.conflict_id, t.relation, e.row_key, e.losing_row, e.exact_values, e.kind, e.detected_at,
  e.origin AS losing_origin, e.edited_at AS losing_edited_at,
  (rowship.find_winning_delete(e.conflict_id)).origin AS deleting_origin,
  (rowship.find_winning_delete(e.conflict_id)).edited_at AS deleted_at,
  CASE WHEN r.conflict_id IS NOT NULL THEN 'resolved' WHEN e.is_head THEN 'open' ELSE 'superseded' END AS state,
  r.keep AS kept, r.resolved_at, r.resolved_by,
  e.colliders, coalesce(e.colliders -> 0 -> 'key', e.row_key) AS winning_key
FROM rowship.conflict_log e
  JOIN rowship.replicated_table t USING (table_id)
  JOIN pg_class c ON c.oid = t.relation
  LEFT JOIN rowship.resolution r USING (conflict_id)
WHERE e.is_reported AND c.relnamespace <> 'rowship'::regnamespace AND has_schema_privilege(c.relnamespace, 'USAGE')
  AND has_table_privilege(t.relation, 'SELECT') AND NOT row_security_active(t.relation);

CREATE OR REPLACE VIEW rowship.conflict AS
SELECT conflict_id, relation::text AS table_name, row_key, losing_row,
  rowship.get_stamped_row(relation, winning_key) - ${stamp_column_names}::text[] AS winning_row,
  rowship.get_office_name(losing_origin >> 48) AS losing_office,
  rowship.get_office_name(
    coalesce(deleting_origin, (rowship.get_stamped_row(relation, winning_key) ->> '_origin')::bigint) >> 48) AS winning_office,
  losing_edited_at,
  coalesce(deleted_at, (rowship.get_stamped_row(relation, winning_key) ->> '_edited_at')::timestamptz) AS winning_edited_at,
  kind, state, detected_at, kept, resolved_at, resolved_by
FROM rowship.conflict_detail;
GRANT SELECT ON rowship.conflict_detail, rowship.conflict TO PUBLIC;

ALTER TABLE rowship.resolution ENABLE ROW LEVEL SECURITY;
DROP POLICY IF EXISTS writers_resolve ON rowship.resolution;
CREATE POLICY writers_resolve ON rowship.resolution FOR INSERT WITH CHECK (EXISTS (
  SELECT FROM rowship.conflict_detail c
  WHERE c.conflict_id = resolution.conflict_id AND has_table_privilege(c.relation, 'UPDATE')));
GRANT INSERT (conflict_id, keep) ON rowship.resolution TO PUBLIC;

-- Writes the given column values, as text, to the row with this key. Null deletes the row.
CREATE OR REPLACE FUNCTION rowship.write_row(relation regclass, key jsonb, row_values jsonb) RETURNS void
LANGUAGE plpgsql SET DateStyle = 'ISO,MDY' SET IntervalStyle = postgres SET lc_monetary = 'C' AS $$
DECLARE
  key_condition text := rowship.get_key_condition(relation, key);
  names text;
  literals text;
  assignments text;
  row_count bigint;
BEGIN
  IF row_values IS NULL THEN
    EXECUTE format('DELETE FROM %s t WHERE %s', relation, key_condition);
    RETURN;
  END IF;
  SELECT string_agg(quote_ident(v.key), ', '), string_agg(quote_nullable(v.value), ', '),
    string_agg(format('%I = %L', v.key, v.value), ', ') FILTER (WHERE NOT write_row.key ? v.key)
  INTO names, literals, assignments
  FROM jsonb_each_text(row_values) v
    JOIN pg_attribute a ON a.attrelid = relation AND a.attname = v.key AND a.attgenerated = '';
  EXECUTE format('UPDATE %s t SET %s WHERE %s', relation, coalesce(assignments, '_version = _version'), key_condition);
  GET DIAGNOSTICS row_count = ROW_COUNT;
  IF row_count = 0 THEN
    EXECUTE format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)', relation, names, literals);
  END IF;
END $$;

-- Marks a conflict as resolved. Keeping the loser writes it as a new edit, with the caller's privileges.
CREATE OR REPLACE FUNCTION rowship.resolve_conflict(conflict_id bigint, keep text) RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
  conflict rowship.conflict_detail;
  collider jsonb;
BEGIN
  IF keep IS NULL OR keep NOT IN ('winner', 'loser') THEN
    RAISE invalid_parameter_value USING MESSAGE = format('keep is %L, expected ''winner'' or ''loser''', keep);
  END IF;
  SELECT * INTO conflict FROM rowship.conflict_detail c WHERE c.conflict_id = conflict_id;
  IF NOT FOUND THEN
    RAISE no_data_found USING MESSAGE = format('conflict %s does not exist, or you cannot read its table', conflict_id);
  ELSIF conflict.kept = keep THEN
    RETURN;
  ELSIF conflict.kept IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('conflict %s was already resolved by keeping the %s', conflict_id, conflict.kept);
  ELSIF NOT has_table_privilege(conflict.relation, 'UPDATE') THEN
    RAISE insufficient_privilege USING MESSAGE = format('resolving conflict %s needs UPDATE on %s', conflict_id, conflict.relation);
  END IF;
  INSERT INTO rowship.resolution (conflict_id, keep) VALUES (conflict_id, keep);
  IF keep = 'loser' AND conflict.kind <> 'foreign_key_violation' THEN
    -- A collider that was edited since it was logged is not deleted. If it still collides, the write fails.
    FOR collider IN SELECT jsonb_array_elements(conflict.colliders) WHERE conflict.state = 'open' LOOP
      EXECUTE format('DELETE FROM %s t WHERE %s AND t._origin = %s AND t._origin_counter = %s', conflict.relation,
        rowship.get_key_condition(conflict.relation, collider -> 'key'), collider -> 'origin', collider -> 'counter');
    END LOOP;
    PERFORM rowship.write_row(conflict.relation, conflict.row_key, conflict.losing_row || coalesce(conflict.exact_values, '{}'));
  END IF;
END $$;
