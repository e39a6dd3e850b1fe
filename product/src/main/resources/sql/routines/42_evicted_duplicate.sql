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

-- Keeps the winner of each reported eviction that has the values of a deleted row. A provisional one may be a later insert.
CREATE OR REPLACE FUNCTION rowship.delete_evicted_duplicates(deleted_table_id int, deleted_values bytea) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  duplicate_id bigint;
BEGIN
  FOR duplicate_id IN SELECT v.conflict_id FROM (SELECT * FROM rowship.violation WHERE md5(row_values) = md5(deleted_values) OFFSET 0) v
    WHERE v.cause = 'eviction' AND v.is_head AND v.table_id = deleted_table_id
      AND v.row_values = deleted_values AND v.is_reported
      AND (v.token_holder = 0 OR v.token_holder = rowship.get_office_id() AND rowship.is_token_usable(v.origin, v.counter))
      AND (v.origin, v.counter) = (SELECT d.origin, d.counter FROM rowship.find_tombstone(v.table_id, v.key) d)
  LOOP
    INSERT INTO rowship.resolution (conflict_id, keep, resolved_by) VALUES (duplicate_id, 'winner', 'rowship') ON CONFLICT DO NOTHING;
    PERFORM rowship.publish_conflict(duplicate_id);
  END LOOP;
END $$;

REVOKE ALL ON FUNCTION rowship.query_surrogate_key, rowship.has_surrogate_key, rowship.delete_evicted_duplicates FROM PUBLIC;
