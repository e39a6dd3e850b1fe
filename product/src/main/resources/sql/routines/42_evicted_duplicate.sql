-- Two offices can insert the same fact under different surrogate keys, as in a many-to-many table. One row is then evicted, and
-- would return when the other is deleted. So a delete also deletes the evicted duplicates that its office has.

-- Returns whether the table's key is one column that is no part of a row's meaning, beside another unique or exclusion constraint.
-- That is a generated key, a UUID, or the key of a table with a unique combination of foreign key columns.
CREATE OR REPLACE FUNCTION rowship.query_surrogate_key(relation regclass) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  referencing_columns smallint[] := ARRAY(SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = relation AND contype = 'f');
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_index k JOIN pg_attribute a ON (a.attrelid, a.attnum) = (k.indrelid, k.indkey[0])
      JOIN pg_index u ON u.indrelid = k.indrelid AND NOT u.indisprimary AND (u.indisunique OR u.indisexclusion)
    WHERE k.indrelid = relation AND k.indisprimary AND k.indnkeyatts = 1 AND a.attnum <> ALL (referencing_columns)
      AND (a.atthasdef OR a.attidentity <> '' OR a.atttypid = 'uuid'::regtype
        OR u.indnkeyatts > 1 AND u.indkey[0:u.indnkeyatts - 1] <@ referencing_columns));
END $$;

-- A trigger's plan evaluates it once, like rowship.has_replica_triggers.
CREATE OR REPLACE FUNCTION rowship.has_surrogate_key(relation regclass) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN rowship.query_surrogate_key(relation);

-- Returns whether this office may delete the evicted row. A provisional one may be a later insert.
CREATE OR REPLACE FUNCTION rowship.is_deletable_eviction(v rowship.violation) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN v.cause = 'eviction' AND v.is_head AND v.is_reported
    AND (v.token_holder = 0 OR v.token_holder = rowship.get_office_id() AND rowship.is_token_usable(v.origin, v.counter))
    AND (v.origin, v.counter) = (SELECT d.origin, d.counter FROM rowship.find_tombstone(v.table_id, v.key) d);
END $$;

-- Keeps the winner of each eviction that has the values of a deleted row.
CREATE OR REPLACE FUNCTION rowship.delete_evicted_duplicates(deleted_table_id int, deleted_values bytea) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  v rowship.violation;
BEGIN
  FOR v IN SELECT * FROM rowship.violation WHERE md5(row_values) = md5(deleted_values) LOOP
    CONTINUE WHEN (v.table_id = deleted_table_id AND v.row_values = deleted_values AND rowship.is_deletable_eviction(v)) IS NOT TRUE;
    INSERT INTO rowship.resolution (conflict_id, keep, resolved_by) VALUES (v.conflict_id, 'winner', 'rowship') ON CONFLICT DO NOTHING;
    PERFORM rowship.publish_conflict(v.conflict_id);
  END LOOP;
END $$;

-- Deletes an evicted row that links the same rows as a deleted one, with other values. No resolution is saved, so its entry
-- stays as a superseded loser that can be kept.
CREATE OR REPLACE FUNCTION rowship.delete_evicted_link(v rowship.violation) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF rowship.is_deletable_eviction(v) THEN
    IF rowship.capture_evicted_delete(v.table_id, v.shape_id, v.key, v.origin, v.counter) THEN
      PERFORM rowship.publish_conflict(v.conflict_id);
    END IF;
  END IF;
END $$;

-- Returns a statement for each unique combination of foreign key columns, which calls rowship.delete_evicted_link for a trigger's old_rows.
-- It reads all evictions of the table, so there is none if the rows have no column in which they could differ.
CREATE OR REPLACE FUNCTION rowship.list_evicted_link_statements(relation regclass, table_id int) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT format($sql$SELECT count(rowship.delete_evicted_link(v)) FROM rowship.violation v
      WHERE v.cause = 'eviction' AND v.table_id = %s AND v.is_head AND (%s) IN (SELECT %s FROM old_rows o WHERE num_nulls(%s) = 0)$sql$,
    table_id, string_agg(format('v.losing_row ->> %L', attname), ', '), string_agg(format('concat(o.%I)', attname), ', '), string_agg(format('o.%I', attname), ', '))
  FROM pg_index u JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
  WHERE indrelid = relation AND indisunique AND indisvalid AND indpred IS NULL AND indnkeyatts > 1
    AND indkey[0:indnkeyatts - 1] <@ ARRAY(SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = relation AND contype = 'f')
    AND indnkeyatts + 1 < (SELECT count(*) FROM rowship.get_columns(relation))
  GROUP BY indexrelid;
END $$;

REVOKE ALL ON FUNCTION rowship.query_surrogate_key, rowship.has_surrogate_key, rowship.is_deletable_eviction, rowship.delete_evicted_duplicates,
  rowship.delete_evicted_link, rowship.list_evicted_link_statements FROM PUBLIC;
