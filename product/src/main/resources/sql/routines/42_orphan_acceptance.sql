-- Tells the head office which foreign keys an orphan violated at the office that accepted it. The names replicate as a row of
-- rowship.replaced_row with a row_index that no view reads.

CREATE OR REPLACE FUNCTION rowship.get_acceptance_index() RETURNS int LANGUAGE sql IMMUTABLE RETURN -2147483647;

CREATE OR REPLACE FUNCTION rowship.record_accepted_keys() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
BEGIN
  INSERT INTO rowship.replaced_row (conflict_id, resolver_origin, row_index, table_id,
    result_epoch, result_version, result_edited_at, resolved_at, resolved_by, keep, row_values)
  SELECT r.conflict_id, rowship.get_origin(), rowship.get_acceptance_index(), v.table_id,
    0, 0, now(), r.resolved_at, 'rowship', 'winner', to_jsonb(v.foreign_key_names)
  FROM new_rows r, LATERAL (SELECT * FROM rowship.violation v WHERE v.conflict_id = r.conflict_id AND v.foreign_key_names IS NOT NULL LIMIT 1) v
  ON CONFLICT (conflict_id, resolver_origin, row_index) DO UPDATE SET resolved_at = excluded.resolved_at, row_values = excluded.row_values;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER record_accepted_keys AFTER INSERT ON rowship.resolution
  REFERENCING NEW TABLE new_rows EXECUTE FUNCTION rowship.record_accepted_keys();

-- Returns no row for an acceptance of format 3.
CREATE OR REPLACE FUNCTION rowship.get_accepted_keys(acceptance rowship.resolution) RETURNS SETOF text[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT jsonb_array_elements_text(p.row_values)) FROM rowship.replaced_row p
  WHERE (p.conflict_id, p.row_index, p.resolved_at) = (acceptance.conflict_id, rowship.get_acceptance_index(), acceptance.resolved_at);
$$;

REVOKE ALL ON FUNCTION rowship.record_accepted_keys, rowship.get_accepted_keys FROM PUBLIC;
