-- See routines/42_evicted_duplicate.sql. A resolution that deletes a winner does so to keep its loser.
IF rowship.has_surrogate_key(${relation}) THEN
  IF coalesce(current_setting('rowship.resolving_conflict', true), '') = ''
      AND EXISTS (SELECT FROM rowship.violation v WHERE v.cause = 'eviction' AND v.table_id = ${table_id} AND v.is_head) THEN
    PERFORM rowship.delete_evicted_duplicates(${table_id}, n.row_values) FROM ${rows} n;
    DECLARE
      link_statement text;
    BEGIN
      FOR link_statement IN SELECT rowship.list_evicted_link_statements(${relation}, ${table_id}) LOOP
        EXECUTE link_statement;
      END LOOP;
    END;
  END IF;
END IF;
