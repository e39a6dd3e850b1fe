-- Compares each row that keeping a loser or a merge has replaced, and the loser's own key, with the table. Returns for each a hash
-- of what it replaces, and JSON for the first rows. A row's values share 40,000 characters, which bounds the agent's memory.
WITH conflict AS MATERIALIZED (
  SELECT conflict_id, table_name, row_key,
    -- The text forms of the row with the loser's key, because the log's JSON hides some changes.
    nullif(current_setting('rowship.previewed_row'), '')::jsonb AS previewed_row
  FROM rowship.conflict
  WHERE conflict_id = ? AND kept <> 'winner' AND NOT rowship.is_row_violation(kind)),
replaced AS (
  SELECT 1 + p.row_index AS row_index, t.relation::text AS table_name, p.row_values || coalesce(p.text_forms, '{}') AS old_row,
    (SELECT jsonb_object_agg(name, p.row_values -> name) FROM unnest(rowship.get_key_columns(t.relation)) name) AS row_key
  FROM conflict c, LATERAL (SELECT * FROM rowship.replaced_row_log p WHERE p.conflict_id = c.conflict_id OFFSET 0) p
    JOIN rowship.readable_table t USING (table_id)
  WHERE p.resolver_origin = rowship.get_origin() AND p.keep <> 'winner' AND p.row_values <> 'null' AND (p.row_index > 0 OR previewed_row IS NULL)),
compared AS MATERIALIZED (
  SELECT r.*, json_row || coalesce(rowship.select_text_forms(rowship.get_text_row(table_name::regclass, row_key), json_row), '{}') AS new_row
  FROM replaced r, rowship.get_stamped_row(table_name::regclass, row_key) json_row
  UNION ALL
  SELECT CASE WHEN previewed_row IS NOT NULL THEN 1 END, table_name, previewed_row, row_key, rowship.get_text_row(table_name::regclass, row_key)
  FROM conflict c
  WHERE previewed_row IS NOT NULL OR NOT EXISTS (SELECT FROM replaced r WHERE (r.table_name, r.row_key) = (c.table_name, c.row_key)))
SELECT sha256(convert_to(jsonb_build_array(table_name, row_key, action, d.old_values)::text, 'UTF8')),
  CASE WHEN row_number() OVER (ORDER BY row_index) <= ? THEN
    jsonb_build_object('table', table_name, 'row_key', row_key::text, 'columns', d.columns, 'action', action)::text END
FROM compared, LATERAL (SELECT CASE WHEN old_row IS NULL THEN 'insert' WHEN new_row IS NULL THEN 'delete' ELSE 'update' END) a (action), LATERAL (
  SELECT jsonb_object_agg(name, old_value) AS old_values, jsonb_agg(jsonb_build_object('name', name,
    'before', rowship.truncate_text(old_value, share),
    'after', rowship.truncate_text(new_value, share))) AS columns
  FROM (SELECT name, old_row ->> name, new_row ->> name, (20000 / count(*) OVER ())::int FROM rowship.get_columns(table_name::regclass)
    WHERE (old_row -> name)::text IS DISTINCT FROM (new_row -> name)::text) changed (name, old_value, new_value, share)) d
WHERE d.columns IS NOT NULL ORDER BY row_index
