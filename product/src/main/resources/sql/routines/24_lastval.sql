-- Drawing a change counter replaces the session's lastval(), so the triggers save and restore it. The planner inlines the SQL functions.

CREATE OR REPLACE FUNCTION rowship.is_missing_lastval(last_value bigint) RETURNS boolean LANGUAGE sql
RETURN last_value BETWEEN ${min_block_offset} AND ${max_block_offset};

-- Returns the value that the application has drawn. next_key() adds the office ID to its counter.
CREATE OR REPLACE FUNCTION rowship.convert_lastval(last_value bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN last_value BETWEEN 1::int8 << 44 AND 1::int8 << 51 AND last_value = currval('rowship.key_counter')
  THEN last_value | (${office_id}::bigint << 51) ELSE last_value END;

-- Makes lastval() return last_value, or fail if that is null. The second setval hides the value from other sessions, and keeps this session's.
CREATE OR REPLACE FUNCTION rowship.restore_lastval(last_value bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN last_value IS NULL THEN nextval('rowship.missing_lastval')
  WHEN nextval('rowship.restored_lastval') IS NULL OR setval('rowship.restored_lastval', last_value) IS NULL THEN NULL
  ELSE setval('rowship.restored_lastval', 0, false) END;

-- Lets the agent's role call lastval() and convert_lastval without an error.
-- lastval() raises internal_error if another transaction drops the session's last sequence while it waits for that sequence's lock.
CREATE OR REPLACE FUNCTION rowship.define_lastval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  last_value bigint;
BEGIN
  last_value := lastval();
  last_value := rowship.convert_lastval(last_value);
EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege OR internal_error THEN
  IF last_value IS NOT NULL THEN
    PERFORM nextval('rowship.key_counter');
  END IF;
  PERFORM rowship.restore_lastval(last_value);
END $$;

REVOKE ALL ON FUNCTION rowship.is_missing_lastval, rowship.convert_lastval, rowship.restore_lastval, rowship.define_lastval FROM PUBLIC;
