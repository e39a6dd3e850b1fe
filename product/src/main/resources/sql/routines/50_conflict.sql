-- The conflict log as applications see it.

-- A role sees the conflicts of a table only if it can read all of that table's rows and columns.
CREATE OR REPLACE VIEW rowship.readable_table AS
SELECT t.table_id, t.relation FROM rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation
WHERE c.relnamespace <> 'rowship'::regnamespace AND has_schema_privilege(c.relnamespace, 'USAGE')
  AND has_table_privilege(t.relation, 'SELECT') AND (NOT row_security_active(t.relation) OR EXISTS (
    -- The policies of a first copy hide no row, and remain until the agent can lock the table.
    SELECT FROM rowship.guarded_table g WHERE g.relation = t.relation AND NOT g.had_row_security));

CREATE OR REPLACE VIEW rowship.readable_conflict WITH (security_barrier) AS
SELECT e.conflict_id, t.relation, e.row_key FROM rowship.conflict_log e JOIN rowship.readable_table t USING (table_id) WHERE e.is_reported;

CREATE OR REPLACE FUNCTION rowship.get_change_id(stamped_row jsonb) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (stamped_row ->> '_origin') || ':' || (stamped_row ->> '_origin_counter');

-- Returns null unless the winner is a delete or is evicted. A view calls functions with the privileges of its reader.
CREATE OR REPLACE FUNCTION rowship.find_tombstone_stamp(conflict_id bigint) RETURNS jsonb
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('_origin', d.origin, '_origin_counter', d.counter, '_version', d.version,
      '_edited_at', d.edited_at, '_token_epoch', d.token_epoch)
    FROM rowship.conflict_log e, rowship.find_tombstone(e.table_id, e.key) d WHERE e.conflict_id = $1 AND e.colliders IS NULL LIMIT 1);
END $$;

-- Converts the new key of a key change to the form of row_key. See ChangeKind.
CREATE OR REPLACE FUNCTION rowship.format_new_key(relation regclass, new_key text) RETURNS jsonb LANGUAGE sql STABLE STRICT
RETURN coalesce((SELECT jsonb_object_agg(k.name, v.value) FROM unnest(rowship.get_key_columns(relation)) WITH ORDINALITY k (name, position)
  JOIN jsonb_array_elements(new_key::jsonb) WITH ORDINALITY v (value, position) USING (position)), '{}');

-- The losers of diverging key changes, while one new row is evicted by the other. The table then has one row, and the eviction is
-- the conflict to resolve. The loser is open again if that eviction ends without a resolution.
-- A loser's first winner depends on the order of arrival, so it takes the new keys from all losers of the old key.
CREATE OR REPLACE VIEW rowship.key_change_eviction AS
SELECT e.conflict_id, e.new_key, v.conflict_id AS eviction_id
FROM rowship.conflict_entry e, LATERAL (
    SELECT rowship.format_new_key(t.relation, e.new_key), ARRAY(
      SELECT DISTINCT rowship.format_new_key(t.relation, other_key)
      FROM rowship.conflict_entry s, unnest(ARRAY[s.new_key, s.first_winner_new_key]) other_key
      WHERE s.table_id = e.table_id AND s.key = e.key AND s.is_head AND other_key IS NOT NULL)
    FROM rowship.replicated_table t WHERE t.table_id = e.table_id OFFSET 0) k (own_key, new_keys),
  unnest(k.new_keys) evicted_key, LATERAL (SELECT * FROM rowship.violation WHERE row_key = evicted_key OFFSET 0) v
WHERE e.new_key IS NOT NULL AND e.is_head AND k.own_key IN (evicted_key, v.colliders -> 0 -> 'key')
  AND (v.table_id, v.cause) = (e.table_id, 'eviction') AND v.is_head AND v.is_reported AND v.colliders -> 0 -> 'key' = ANY (k.new_keys);

-- Resolves the losers that an eviction stands for. The trigger's name precedes delete_evicted_row, which ends that eviction.
CREATE OR REPLACE FUNCTION rowship.resolve_key_changes() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
  new_keys text[] := ARRAY(
    SELECT to_jsonb(ARRAY(SELECT colliding_key -> name FROM unnest(rowship.get_key_columns(t.relation)) name))::text
    FROM rowship.violation v JOIN rowship.replicated_table t USING (table_id), unnest(ARRAY[v.row_key, v.colliders -> 0 -> 'key']) colliding_key
    WHERE v.conflict_id = NEW.conflict_id AND v.cause = 'eviction');
BEGIN
  IF new_keys <> '{}' THEN
    INSERT INTO rowship.resolution (conflict_id, keep, resolved_by)
    SELECT conflict_id, 'winner', NEW.resolved_by FROM rowship.key_change_eviction WHERE new_key = ANY (new_keys) AND eviction_id = NEW.conflict_id
    ON CONFLICT DO NOTHING;
  END IF;
  RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION rowship.resolve_key_changes FROM PUBLIC;
CREATE OR REPLACE TRIGGER add_key_change_resolutions AFTER INSERT ON rowship.resolution
  FOR EACH ROW WHEN (NEW.keep <> 'merged') EXECUTE FUNCTION rowship.resolve_key_changes();

-- Returns whether the winner, of which winner_stamp has the stamp columns, was edited again after the conflict. Null if unknown.
-- An office can get a later edit before the loser, so an unchanged winner proves nothing unless this office saved it.
-- No ancestor of a winner with the loser's version outranks the loser, so its author has not seen the conflict.
CREATE OR REPLACE FUNCTION rowship.is_edited_again(conflict_id bigint, winner_stamp jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT CASE
      WHEN (w._origin, w._origin_counter) = (e.first_winner_origin, e.first_winner_counter) AND e.is_first_winner_local THEN false
      -- A token transfer changes the ID and the version, and is no edit.
      WHEN w._token_epoch <> e.token_epoch THEN NULL
      WHEN w._version <= greatest(e.version, 1) THEN false
      WHEN (w._origin, w._origin_counter) <> (e.first_winner_origin, e.first_winner_counter) THEN true END
    FROM jsonb_to_record($2) w (_origin bigint, _origin_counter bigint, _version bigint, _token_epoch bigint), (
      SELECT c.version, c.token_epoch, c.first_winner_origin, c.first_winner_counter, c.is_first_winner_local
      FROM rowship.conflict_entry c WHERE c.conflict_id = $1
      UNION ALL SELECT v.version, v.token_epoch, NULL, NULL, NULL FROM rowship.violation v WHERE v.conflict_id = $1) e
    LIMIT 1);
END $$;

-- Of concurrent resolutions, it shows the one whose row is in the table. An evicted row is listed before it is reported,
-- because it is not in its table.
CREATE OR REPLACE VIEW rowship.conflict_detail WITH (security_barrier) AS
SELECT e.conflict_id, t.relation, e.row_key, e.losing_row, e.losing_row || coalesce(e.exact_values, '{}') AS losing_values,
  e.kind, e.detected_at, e.origin AS losing_origin, e.edited_at AS losing_edited_at,
  CASE WHEN r.conflict_id IS NOT NULL THEN 'resolved' WHEN NOT e.is_reported THEN 'provisional'
    WHEN e.is_head AND NOT EXISTS (SELECT FROM rowship.key_change_eviction k WHERE k.conflict_id = e.conflict_id OFFSET 0) THEN 'open'
    ELSE 'superseded' END AS state,
  -- Offices can have seen different colliders, so a resolved eviction shows the one that its resolution found.
  e.colliders, coalesce(CASE WHEN e.colliders IS NULL OR p.row_values IS NULL THEN e.colliders -> 0 -> 'key' ELSE (
    SELECT jsonb_object_agg(name, p.row_values -> name) FROM unnest(rowship.get_key_columns(t.relation)) name
    HAVING bool_and(p.row_values ? name)) END, e.row_key) AS winning_key,
  rowship.find_tombstone_stamp(e.conflict_id) AS tombstone_stamp,
  coalesce(p.keep, r.keep) AS kept, coalesce(p.resolved_at, r.resolved_at) AS resolved_at, coalesce(p.resolved_by, r.resolved_by) AS resolved_by,
  -- The merger resolves only equal rows by itself, and logs no second copy.
  coalesce(p.row_values, CASE WHEN (r.resolved_by, r.keep) = ('rowship', 'winner') THEN coalesce(e.losing_row, 'null') END) AS resolved_winning_row,
  p.resolver_origin, p.origin AS resolved_winning_origin, p.edited_at AS resolved_winning_edited_at,
  (SELECT v.losing_row::jsonb FROM rowship.violation v
    WHERE e.colliders IS NULL AND (v.cause, v.table_id, v.key) = ('eviction', e.table_id, e.key) AND v.is_head
      AND concat(v.origin, ':', v.counter) = rowship.get_change_id(rowship.find_tombstone_stamp(e.conflict_id))) AS evicted_winning_row,
  -- A token transfer gives an evicted row a new change ID, and so a new entry.
  (SELECT v.conflict_id FROM rowship.violation v, rowship.violation old
    WHERE e.colliders IS NOT NULL AND old.conflict_id = e.conflict_id AND (v.cause, v.table_id, v.key) = ('eviction', e.table_id, e.key)
      AND v.is_head AND v.edited_at = e.edited_at AND v.token_epoch > old.token_epoch ORDER BY v.token_epoch DESC LIMIT 1) AS moved_conflict_id
FROM rowship.conflict_log e
  JOIN rowship.readable_table t USING (table_id)
  LEFT JOIN rowship.resolution r USING (conflict_id)
  LEFT JOIN LATERAL (
    SELECT * FROM rowship.replaced_row_log p WHERE r.conflict_id IS NOT NULL AND p.conflict_id = r.conflict_id AND p.row_index = 0
      AND NOT rowship.is_row_violation(e.kind)
      -- A negative epoch marks an adopted resolution, which has not taken effect.
      AND p.result_epoch >= 0
    ORDER BY p.result_epoch DESC, p.result_version DESC, p.result_edited_at DESC, p.resolver_origin DESC LIMIT 1) p ON true
-- DuplicateLosers withdraws an entry by that time.
WHERE (e.is_reported OR e.is_head AND e.colliders IS NOT NULL) AND r.resolved_at IS DISTINCT FROM 'epoch';

-- Writers mirror their rows into a table exchange, but the agent logs their conflicts later, so an MVCC snapshot that spans the
-- exchange can lack them. Only such a snapshot sees a deleted row in exchanged_snapshot. At READ COMMITTED, a query takes its snapshot
-- after its locks, so this refuses only one that reuses an older snapshot, as in a STABLE function.
CREATE OR REPLACE FUNCTION rowship.check_conflict_snapshot() RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM rowship.exchanged_snapshot WHERE xmax <> '0') THEN
    RAISE serialization_failure USING MESSAGE = 'a table exchange has replaced the conflict log since this query took its snapshot',
      HINT = 'Repeat the transaction.';
  END IF;
  RETURN true;
END $$;

-- The winner is read from the table, so it costs a lookup only in queries that select it.
CREATE OR REPLACE VIEW rowship.conflict AS
SELECT conflict_id, relation::text AS table_name, row_key, losing_row,
  coalesce(rowship.get_stamped_row(relation, winning_key) - ${stamp_column_names}::text[], evicted_winning_row) AS winning_row,
  rowship.get_office_name(losing_origin >> 48) AS losing_office,
  rowship.get_office_name((w.stamp ->> '_origin')::bigint >> 48) AS winning_office,
  losing_edited_at, (w.stamp ->> '_edited_at')::timestamptz AS winning_edited_at,
  kind, state, detected_at, kept, resolved_at, resolved_by,
  rowship.get_change_id(w.stamp) AS winning_change,
  rowship.get_differing_columns(relation, winning_key, losing_values) AS differing_columns,
  CASE WHEN kept <> 'winner' AND NOT rowship.is_row_violation(kind) THEN nullif(resolved_winning_row, 'null') END AS replaced_row,
  (SELECT jsonb_agg(jsonb_build_object('table', t.relation::text, 'row', p.row_values) ORDER BY p.resolver_origin, p.row_index)
    FROM rowship.replaced_row_log p JOIN rowship.readable_table t USING (table_id)
    WHERE p.conflict_id = c.conflict_id AND p.keep <> 'winner'
      AND (p.row_index > 0 OR p.resolver_origin <> c.resolver_origin OR p.row_index = 0 AND p.result_epoch < 0)) AS other_replaced_rows,
  (SELECT e.merge_error FROM rowship.conflict_entry e WHERE c.state = 'open' AND e.conflict_id = c.conflict_id LIMIT 1) AS merge_error,
  (SELECT v.return_error FROM rowship.violation v WHERE c.state = 'open' AND v.conflict_id = c.conflict_id LIMIT 1) AS return_error,
  CASE WHEN state <> 'resolved' THEN rowship.is_edited_again(conflict_id, w.stamp) END AS edited_again,
  (SELECT rowship.format_new_key(c.relation, e.new_key) FROM rowship.conflict_entry e WHERE e.conflict_id = c.conflict_id LIMIT 1) AS losing_new_key,
  (SELECT rowship.format_new_key(c.relation, e.first_winner_new_key) FROM rowship.conflict_entry e WHERE e.conflict_id = c.conflict_id
    AND concat(e.first_winner_origin, ':', e.first_winner_counter) = rowship.get_change_id(w.stamp) LIMIT 1) AS winning_new_key
FROM rowship.conflict_detail c, LATERAL (SELECT coalesce(rowship.get_stamped_row(relation, winning_key), tombstone_stamp) AS stamp) w
WHERE rowship.check_conflict_snapshot();
GRANT SELECT ON rowship.readable_conflict, rowship.conflict_detail, rowship.conflict TO PUBLIC;
