-- See routines/58_stale_save.sql. A winner that this office saved has never stood in place of its loser here.
-- The small statements keep the large one from starting for a row without a loser.
DECLARE
  may_have_loser boolean;
BEGIN
  IF is_bulk THEN
    may_have_loser := EXISTS (SELECT FROM rowship.conflict_entry e WHERE e.table_id = ${table_id} AND e.is_head);
  ELSIF ${single_origin} >> 48 <> ${office_id} THEN
    SELECT true INTO may_have_loser FROM rowship.conflict_entry e
    WHERE e.table_id = ${table_id} AND e.key = (SELECT n.key FROM ${rows} n) AND e.is_head LIMIT 1;
  END IF;
  IF may_have_loser AND coalesce(current_setting('rowship.resolving_conflict', true), '') = '' AND NOT rowship.is_merging() THEN
    PERFORM rowship.publish_overwritten_row(${relation}, ${table_id}, ${shape_id}, n.key, n.origin, n.counter, n.edited_at, n.row_json, n.text_row)
    FROM ${rows} n WHERE CASE WHEN n.origin >> 48 <> ${office_id}
        AND EXISTS (SELECT FROM rowship.conflict_entry e WHERE e.table_id = ${table_id} AND e.key = n.key AND e.is_head OFFSET 0)
      THEN rowship.is_stale_write(${table_id}, n.key, n.version, n.row_json, ${saved_row}, ${counter_names}) END;
  END IF;
END;
