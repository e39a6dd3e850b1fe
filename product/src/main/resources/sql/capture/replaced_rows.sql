-- Logs the rows that a resolution replaces through cascades, collisions and triggers, whether or not its caller may read them.
IF current_setting('rowship.resolving_conflict', true) <> '' OR current_setting('rowship.deferred_conflict', true) <> '' THEN
  DECLARE
    resolution rowship.replaced_row_log := rowship.get_running_resolution();
  BEGIN
    INSERT INTO rowship.replaced_row (conflict_id, resolver_origin, row_index, table_id, origin, counter, edited_at,
      result_epoch, result_version, result_edited_at, keep, row_values)
    SELECT resolution.conflict_id, resolution.resolver_origin, e.row_index, ${table_id},
      n.origin, n.counter, n.edited_at, n.token_epoch, n.version + 1, clock_timestamp(), e.keep, e.row_values
    FROM (SELECT n.*, resolution.row_index + (row_number() OVER ())::int AS row_index FROM ${rows} n
        -- The winner is logged already. Seeded rows share a change ID.
        WHERE resolution.conflict_id IS NOT NULL AND ((resolution.table_id, resolution.origin, resolution.counter) = (${table_id}, n.origin, n.counter)
          AND resolution.row_values @> n.logged_key) IS NOT TRUE) n,
      LATERAL (VALUES (n.row_index, resolution.keep, n.row_json),
        (rowship.get_text_index(n.row_index), 'winner', rowship.select_text_forms(n.text_row, n.row_json))) e (row_index, keep, row_values)
    WHERE e.row_values IS NOT NULL AND e.row_index > -2147483648;
  END;
END IF;
