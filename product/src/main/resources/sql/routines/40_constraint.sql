-- Rows that break a constraint only together with another office's rows, and rows that a repair replaced.

-- Returns the cast of a foreign key's column to its operator's type. Without it, the operator's name can select another one.
CREATE OR REPLACE FUNCTION rowship.format_operand_cast(operand_type oid, column_type oid) RETURNS text LANGUAGE sql STABLE
RETURN coalesce((SELECT '::' || format_type(oid, -1) FROM pg_type WHERE oid = operand_type AND oid <> column_type AND typtype <> 'p'), '');

-- Returns the row_index of one of up to 255 parts of a replaced row's JSON.
CREATE OR REPLACE FUNCTION rowship.get_part_index(row_index int, part_index int) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN -2 - (row_index + 1::bigint) * 256 - part_index;

-- Returns the row_index of the text forms that a replaced row's JSON does not show. See rowship.select_text_forms.
CREATE OR REPLACE FUNCTION rowship.get_text_index(row_index int) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN rowship.get_part_index(row_index, 255);

-- Returns whether a conflict of this kind has no loser, but one row that stays in its table.
CREATE OR REPLACE FUNCTION rowship.is_row_violation(kind text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN kind IN ('foreign_key_violation', 'check_violation');

CREATE OR REPLACE VIEW rowship.stored_replaced_row AS
SELECT conflict_id, resolver_origin, row_index, table_id, origin, counter, edited_at, result_epoch, result_version, result_edited_at,
  resolved_at, resolved_by, keep, row_values
FROM rowship.replaced_row
UNION ALL TABLE rowship.format1_replaced_row;

-- Joins the parts of large rows.
CREATE OR REPLACE VIEW rowship.replaced_row_log AS
SELECT conflict_id, resolver_origin, row_index, table_id, origin, counter, edited_at, result_epoch, result_version, result_edited_at,
  resolved_at, resolved_by, keep, coalesce(row_values, (
    SELECT string_agg(p.row_values #>> '{}', '' ORDER BY p.row_index DESC)::jsonb FROM rowship.stored_replaced_row p
    WHERE (p.conflict_id, p.resolver_origin) = (r.conflict_id, r.resolver_origin)
      AND p.row_index BETWEEN rowship.get_part_index(r.row_index, 254) AND rowship.get_part_index(r.row_index, 0))) AS row_values,
  (SELECT p.row_values FROM rowship.stored_replaced_row p WHERE jsonb_typeof(p.row_values) = 'object'
    AND (p.conflict_id, p.resolver_origin, p.row_index) = (r.conflict_id, r.resolver_origin, rowship.get_text_index(r.row_index)) LIMIT 1) AS text_forms
FROM rowship.stored_replaced_row r WHERE row_index >= -1;

-- The last branch has the entries that only other offices have derived. See rowship.publish_conflict.
CREATE OR REPLACE VIEW rowship.conflict_log AS
SELECT conflict_id, table_id, key, origin, edited_at, detected_at, 'concurrent_edit'::text AS kind, is_head, is_reported,
  row_key, losing_row::jsonb, exact_values::jsonb, NULL::jsonb AS colliders
FROM rowship.conflict_entry
UNION ALL
SELECT conflict_id, table_id, key, origin, edited_at, detected_at,
  -- A row that violates a relaxed check is logged like an orphan. See TableConstraints.RelaxedCheck.
  CASE WHEN foreign_key_names::text ~ '[{,]"CHECK ' THEN 'check_violation' ELSE kind END, is_head, is_reported,
  row_key, losing_row::jsonb, exact_values::jsonb, CASE WHEN cause = 'eviction' THEN colliders END
FROM rowship.violation
UNION ALL
SELECT conflict_id, table_id, decode(row_values ->> 'key', 'hex'), origin, edited_at, resolved_at, row_values ->> 'kind', false, true,
  (SELECT jsonb_object_agg(k.name, p.row_values -> 'key_values' -> (k.position::int - 1))
    FROM rowship.replicated_table t, unnest(rowship.get_key_columns(t.relation)) WITH ORDINALITY k (name, position) WHERE t.table_id = p.table_id),
  nullif(rowship.convert_published_conflict(row_values) -> 'losing_row', 'null'),
  nullif(rowship.convert_published_conflict(row_values) -> 'exact_values', 'null'),
  CASE WHEN row_values ->> 'kind' IN ('unique_violation', 'exclusion_violation') THEN '[]'::jsonb END
FROM rowship.replaced_row p
WHERE row_index = -1 AND NOT EXISTS (
  SELECT FROM rowship.conflict_entry e WHERE e.conflict_id = p.conflict_id AND e.is_reported
  UNION ALL
  SELECT FROM rowship.violation v WHERE v.conflict_id = p.conflict_id AND (v.is_reported OR v.is_head)
  UNION ALL
  SELECT FROM rowship.replaced_row o WHERE o.conflict_id = p.conflict_id AND o.resolver_origin < p.resolver_origin AND o.row_index = -1
  UNION ALL
  -- A partial office omits the keys that it does not hold. An integer can be subscribed with leading zeros.
  SELECT FROM rowship.local_subscription l, rowship.table_scope s WHERE s.scoped_table_id = p.table_id AND NOT EXISTS (
    SELECT FROM unnest(s.key_indexes) key_index, unnest(l.scope_values) scope_value WHERE p.row_values -> 'key_values' ->> key_index
      IN (scope_value, CASE WHEN scope_value ~ '^-?[0-9]+$' THEN scope_value::numeric::text END))
  OFFSET 0);

-- Returns the JSON of a log entry that replicates.
CREATE OR REPLACE FUNCTION rowship.build_published_entry(
  relation regclass, kind text, key_image bytea, row_key jsonb, losing_row jsonb, exact_values jsonb, shape_id int) RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object('kind', kind, 'key', encode(key_image, 'hex'), 'losing_row', losing_row, 'exact_values', exact_values,
  'shape_id', shape_id, 'key_values', ARRAY(SELECT row_key -> name FROM unnest(rowship.get_key_columns(relation)) name));

-- Log entries as row -1 of rowship.replaced_row, which format 2 ignores. A migration can rename the key's columns.
CREATE OR REPLACE VIEW rowship.unpublished_conflict AS
SELECT e.conflict_id, rowship.get_origin() AS resolver_origin, -1 AS row_index, e.table_id, e.origin, NULL::bigint AS counter, e.edited_at,
  0 AS result_epoch, 0 AS result_version, now() AS result_edited_at, now() AS resolved_at, 'rowship' AS resolved_by, 'winner' AS keep, p.row_values
FROM rowship.conflict_log e JOIN rowship.replicated_table t USING (table_id),
  rowship.build_published_entry(t.relation, e.kind, e.key, e.row_key, e.losing_row, e.exact_values,
    (SELECT shape_id FROM rowship.conflict_entry WHERE conflict_id = e.conflict_id
      UNION ALL SELECT shape_id FROM rowship.violation WHERE conflict_id = e.conflict_id LIMIT 1)) p (row_values)
WHERE NOT rowship.is_row_violation(e.kind) AND octet_length(p.row_values::text) < ${max_image_bytes} - 2000
  AND NOT EXISTS (SELECT FROM rowship.replaced_row_log r WHERE r.conflict_id = e.conflict_id AND r.row_index = -1 OFFSET 0);

-- Replicates the log entry on which an edit acts. Each office derives its own entries, and one that applies the edit
-- together with the entry's cause derives none.
CREATE OR REPLACE FUNCTION rowship.publish_conflict(published_id bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  INSERT INTO rowship.replaced_row SELECT * FROM rowship.unpublished_conflict WHERE conflict_id = published_id LIMIT 1;
END $$;

-- Runs for an insert of the key of an evicted row. A provisionally evicted row is expected to return, so it keeps its key.
CREATE OR REPLACE FUNCTION rowship.replace_evicted_row(relation regclass, conflict_id bigint, is_reported boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  primary_key record;
BEGIN
  IF NOT is_reported THEN
    SELECT conname, nspname, relname INTO primary_key
    FROM pg_constraint k JOIN pg_class c ON c.oid = k.conrelid JOIN pg_namespace s ON s.oid = c.relnamespace
    WHERE k.conrelid = relation AND k.contype = 'p';
    RAISE unique_violation USING MESSAGE = format('duplicate key value violates unique constraint "%s"', primary_key.conname),
      DETAIL = format('The row with this key is provisionally evicted, as conflict %s.', conflict_id),
      HINT = 'Retry when this office has applied the earlier changes of the other offices. "rowship status" shows what it lacks.',
      CONSTRAINT = primary_key.conname, SCHEMA = primary_key.nspname, TABLE = primary_key.relname;
  END IF;
  PERFORM rowship.publish_conflict(conflict_id);
END $$;

-- Keeping the winner deletes the evicted row, which would otherwise return when its collider goes away.
-- So does keeping a delete that has lost to an evicted row.
CREATE OR REPLACE FUNCTION rowship.delete_evicted_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
  evicted record;
BEGIN
  SELECT v.*, r.relation INTO evicted FROM (
    SELECT v.* FROM rowship.violation v WHERE NEW.keep = 'winner' AND v.conflict_id = NEW.conflict_id
    UNION ALL
    SELECT v.* FROM rowship.conflict_entry e JOIN rowship.violation v USING (table_id, key)
    WHERE NEW.keep = 'loser' AND e.conflict_id = NEW.conflict_id AND e.row_values IS NULL
      AND (v.origin, v.counter) = (SELECT d.origin, d.counter FROM rowship.find_tombstone(v.table_id, v.key) d)) v
    JOIN rowship.replicated_table r USING (table_id)
  WHERE v.cause = 'eviction' AND v.is_head AND NOT EXISTS (
    SELECT FROM rowship.violation n WHERE (n.table_id, n.cause, n.key, n.edited_at) = (v.table_id, v.cause, v.key, v.edited_at)
      AND n.token_epoch > v.token_epoch);
  IF NOT FOUND THEN
    RETURN NULL;
  ELSIF NOT evicted.is_reported
      OR NOT rowship.capture_evicted_delete(evicted.table_id, evicted.shape_id, evicted.key, evicted.origin, evicted.counter) THEN
    RAISE serialization_failure USING MESSAGE = format('the evicted row of conflict %s is changing; read it again', NEW.conflict_id);
  ELSIF evicted.token_holder <> 0
      AND NOT (evicted.token_holder = rowship.get_office_id() AND rowship.is_token_usable(evicted.origin, evicted.counter)) THEN
    PERFORM rowship.raise_token_error(evicted.relation, evicted.row_key, evicted.token_holder);
  ELSIF NEW.keep = 'loser' THEN
    PERFORM rowship.publish_conflict(evicted.conflict_id);
  END IF;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER delete_evicted_row AFTER INSERT ON rowship.resolution
  FOR EACH ROW WHEN (NEW.keep <> 'merged') EXECUTE FUNCTION rowship.delete_evicted_row();

CREATE OR REPLACE FUNCTION rowship.publish_resolved_conflict() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.publish_conflict(NEW.conflict_id);
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER publish_resolved_conflict AFTER INSERT ON rowship.resolution
  FOR EACH ROW WHEN (NEW.keep = 'loser' OR current_setting('rowship.resolving_conflict', true) <> '')
  EXECUTE FUNCTION rowship.publish_resolved_conflict();

REVOKE ALL ON FUNCTION rowship.publish_conflict, rowship.replace_evicted_row, rowship.delete_evicted_row,
  rowship.publish_resolved_conflict FROM PUBLIC;
