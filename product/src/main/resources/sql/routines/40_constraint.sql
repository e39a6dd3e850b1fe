-- Rows that break a constraint only together with another office's rows, and rows that a repair replaced.

CREATE OR REPLACE VIEW rowship.conflict_log AS
SELECT conflict_id, table_id, key, origin, edited_at, detected_at, 'concurrent_edit'::text AS kind, is_head, is_reported,
  row_key, losing_row::jsonb, exact_values::jsonb, NULL::jsonb AS colliders
FROM rowship.conflict_entry
UNION ALL
SELECT conflict_id, table_id, key, origin, edited_at, detected_at, kind, is_head, is_reported,
  row_key, losing_row::jsonb, exact_values::jsonb, CASE WHEN cause = 'eviction' THEN colliders END
FROM rowship.violation;

-- Keeping the winner deletes the evicted row, which would otherwise return when its collider goes away.
CREATE OR REPLACE FUNCTION rowship.delete_evicted_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  evicted record;
BEGIN
  SELECT v.*, r.relation INTO evicted FROM rowship.violation v JOIN rowship.replicated_table r USING (table_id)
  WHERE v.conflict_id = NEW.conflict_id AND v.cause = 'eviction';
  IF NOT FOUND OR NOT rowship.capture_evicted_delete(evicted.table_id, evicted.shape_id, evicted.key, evicted.origin, evicted.counter) THEN
    RETURN NULL;
  ELSIF evicted.token_holder <> 0
      AND NOT (evicted.token_holder = rowship.get_office_id() AND rowship.is_token_usable(evicted.origin, evicted.counter)) THEN
    PERFORM rowship.raise_token_error(evicted.relation, evicted.row_key, evicted.token_holder);
  END IF;
  RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION rowship.delete_evicted_row FROM PUBLIC;
CREATE OR REPLACE TRIGGER delete_evicted_row AFTER INSERT ON rowship.resolution
  FOR EACH ROW WHEN (NEW.keep = 'winner') EXECUTE FUNCTION rowship.delete_evicted_row();
