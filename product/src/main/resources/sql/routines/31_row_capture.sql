-- A row that moves between partitions can be in no transition table, or in one side of a pair. So once a transaction
-- has changed a key of a partitioned table, row triggers capture its further writes to such tables.
-- The stamp marks those rows. A delete has no stamp, so the trigger that sees it first claims it.

CREATE OR REPLACE FUNCTION rowship.owns_row_capture() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN currval('rowship.row_capture_owner') = txid_current_if_assigned() IS TRUE;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN true;
END $$;

-- Once true, it stays so until the transaction ends. The planner inlines it.
CREATE OR REPLACE FUNCTION rowship.captures_rows(is_partitioned boolean) RETURNS boolean LANGUAGE sql
RETURN is_partitioned AND (NOT rowship.has_statistics() OR pg_stat_get_xact_blocks_fetched('rowship.row_capture_owner'::regclass) > 0)
  AND rowship.owns_row_capture();

-- For a trigger's WHEN clause, which each statement plans again, with the application's privileges.
CREATE OR REPLACE FUNCTION rowship.is_row_trigger_due() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  RETURN rowship.captures_rows(true);
END $$;

-- Returns false if the delete of this row version was claimed before. An upsert takes no predicate lock.
CREATE OR REPLACE FUNCTION rowship.claim_delete(table_id int, origin bigint, counter bigint, compact_key bytea) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO rowship.claimed_delete VALUES (txid_current(), origin, counter, table_id, compact_key) ON CONFLICT DO NOTHING;
  RETURN FOUND;
END $$;

-- A move between partitions is captured as a plain delete, so the stamp trigger records the new key of the row version.
-- With a null new_key, it returns the recorded one, or null.
CREATE OR REPLACE FUNCTION rowship.exchange_new_key(table_id int, origin bigint, counter bigint, compact_key bytea, INOUT new_key text)
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO rowship.changed_row_key AS k VALUES (txid_current(), $2, $3, $1, $4, $5)
  ON CONFLICT ON CONSTRAINT changed_row_key_pkey DO UPDATE SET new_key = coalesce(excluded.new_key, k.new_key) RETURNING k.new_key INTO new_key;
END $$;

REVOKE ALL ON FUNCTION rowship.exchange_new_key, rowship.owns_row_capture, rowship.captures_rows, rowship.claim_delete FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.is_row_trigger_due TO PUBLIC;
