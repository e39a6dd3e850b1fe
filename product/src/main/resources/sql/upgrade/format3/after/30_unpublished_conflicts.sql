-- The old triggers let an insert replace a provisionally evicted row, whose entry is then its last copy.
-- The agent replicates those entries, and the closed ones on which this office's resolutions have acted.
WITH replaced AS (
  UPDATE rowship.violation v SET is_reported = true, is_head = false
  WHERE cause = 'eviction' AND is_head AND NOT is_reported AND table_id IN (SELECT table_id FROM rowship.replicated_table)
    AND NOT EXISTS (SELECT FROM rowship.find_tombstone(v.table_id, v.key) d WHERE (d.origin, d.counter) = (v.origin, v.counter))
  RETURNING conflict_id)
INSERT INTO rowship.format1_replaced_row
SELECT c.* FROM (
  TABLE replaced
  UNION
  SELECT conflict_id FROM rowship.replaced_row_log p JOIN rowship.conflict_log e USING (conflict_id)
  WHERE p.row_index = 0 AND p.keep <> 'winner' AND p.resolver_origin >> 48 = rowship.get_office_id() AND NOT e.is_head) e,
  LATERAL (SELECT * FROM rowship.unpublished_conflict c WHERE c.conflict_id = e.conflict_id LIMIT 1) c;
