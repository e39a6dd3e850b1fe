-- Drawing a change counter replaces the session's lastval(), so the triggers save and restore it. The planner inlines these functions.

-- Returns the value that the application has drawn, or null if last_value is a block offset. next_key() adds the office ID to its counter.
CREATE OR REPLACE FUNCTION rowship.convert_lastval(last_value bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN last_value BETWEEN ${min_block_offset} AND ${max_block_offset} THEN NULL
  WHEN last_value NOT BETWEEN 1::int8 << 44 AND 1::int8 << 51 THEN last_value
  WHEN last_value = currval('rowship.key_counter') THEN last_value | (${office_id}::bigint << 51) ELSE last_value END;

-- Makes lastval() return last_value, or fail if that is null. The second setval hides the value from other sessions, and keeps this session's.
CREATE OR REPLACE FUNCTION rowship.restore_lastval(last_value bigint) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN last_value IS NULL THEN nextval('rowship.missing_lastval')
  WHEN nextval('rowship.restored_lastval') IS NULL OR setval('rowship.restored_lastval', last_value) IS NULL THEN NULL
  ELSE setval('rowship.restored_lastval', 0, false) END;

REVOKE ALL ON FUNCTION rowship.convert_lastval, rowship.restore_lastval FROM PUBLIC;
