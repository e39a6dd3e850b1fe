-- Logs the rows that a resolution replaces through cascades, collisions and triggers, whether or not its caller may read them.
IF current_setting('rowship.resolving_conflict', true) <> '' THEN
  DECLARE
    resolution rowship.replaced_row_log := rowship.get_running_resolution();
  BEGIN
    INSERT INTO rowship.replaced_row (conflict_id, resolver_origin, row_index, table_id, origin, counter, edited_at,
      result_epoch, result_version, result_edited_at, keep, row_values)
    SELECT resolution.conflict_id, resolution.resolver_origin, resolution.row_index + row_number() OVER (), ${table_id},
      n.origin, n.counter, n.edited_at, n.token_epoch, n.version + 1, clock_timestamp(), resolution.keep, n.row_json
    FROM ${rows} n
    -- The winner is logged already. Seeded rows share a change ID.
    WHERE resolution.conflict_id IS NOT NULL AND ((resolution.table_id, resolution.origin, resolution.counter) = (${table_id}, n.origin, n.counter)
      AND resolution.row_values @> n.logged_key) IS NOT TRUE;
  END;
END IF;
