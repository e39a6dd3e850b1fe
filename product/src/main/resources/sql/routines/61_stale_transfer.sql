-- Refuses a write on top of a stale token transfer until the agent has restored the edit that it hides, and otherwise
-- returns true. The condition is that of StaleTransfer.
CREATE OR REPLACE FUNCTION rowship.check_transfer(
  table_id int, key bytea, origin bigint, counter bigint, version bigint, edited_at timestamptz, token_epoch bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
  hidden record;
BEGIN
  SELECT t.relation, e.row_key INTO hidden FROM rowship.conflict_entry e JOIN rowship.replicated_table t ON t.table_id = e.table_id
  WHERE e.table_id = table_id AND e.key = key AND e.is_head AND e.is_reported
    AND e.token_holder = origin >> 48 AND e.origin >> 48 = origin >> 48
    AND (e.token_epoch, e.version, e.edited_at, e.origin, e.counter) > (token_epoch - 1, version - 1, edited_at, origin, counter)
    AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id);
  IF FOUND THEN
    RAISE SQLSTATE 'RS001' USING MESSAGE = format(
      'cannot write row %1$s of %2$s: its token came from a restored backup without the later edits; wait for them with CALL rowship.acquire_token(%2$L, %1$L, ''10s'')',
      hidden.row_key, hidden.relation);
  END IF;
  RETURN true;
END $$;

REVOKE ALL ON FUNCTION rowship.check_transfer FROM PUBLIC;
