-- A delete draws its counter when it is captured, after the statements that its triggers have run. So a statement's first
-- deleted row records a mark, the last counter before it. Once the transaction has a nested statement, or a write that was
-- captured before a delete of the same statement, each delete gets a hint in the outbox with that mark, by which the agent orders it.
-- The marks of a table are in a setting, indexed by trigger depth.
-- It is a list and no array literal, whose nulls would depend on array_nulls.
-- An application can change that setting, and so only the order of its own transaction's deletes among other keys' changes.

CREATE OR REPLACE FUNCTION rowship.get_last_counter() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN rowship.has_counter_block() THEN currval('rowship.block_position') ELSE currval('rowship.change_counter') END;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN 0;
END $$;

-- For a trigger's WHEN clause, which runs as soon as the row is deleted. It returns false.
-- A SET clause would double its time, so it qualifies every function and operator instead.
CREATE OR REPLACE FUNCTION rowship.mark_delete(setting_name text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stored pg_catalog.text;
  marks bigint[];
  depth_index int;
BEGIN
  stored := pg_catalog.current_setting(setting_name, true);
  -- These are shortcuts for the client's own statement. A digit sorts after a comma.
  IF pg_catalog.int4eq(pg_catalog.pg_trigger_depth(), 0) THEN
    IF pg_catalog.text_pattern_ge(stored, '0') THEN
      RETURN false;
    ELSIF pg_catalog.textne(stored, '') IS NOT TRUE THEN
      RETURN pg_catalog.set_config(setting_name, rowship.get_last_counter()::pg_catalog.text, true) IS NULL;
    END IF;
  END IF;
  marks := CASE WHEN pg_catalog.textne(stored, '') THEN pg_catalog.string_to_array(stored, ',', '')::pg_catalog.int8[]
    ELSE ARRAY[NULL::pg_catalog.int8] END;
  depth_index := pg_catalog.int4pl(pg_catalog.pg_trigger_depth(), 1);
  IF marks[depth_index] IS NULL THEN
    marks[depth_index] := rowship.get_last_counter();
    stored := pg_catalog.set_config(setting_name, pg_catalog.array_to_string(marks, ',', ''), true);
  END IF;
  RETURN false;
END $$;

-- Returns the mark of the statement that is being captured, or null. That of a cascade is one level deeper.
CREATE OR REPLACE FUNCTION rowship.get_delete_mark(setting_name text) RETURNS bigint LANGUAGE sql
RETURN (array_remove((string_to_array(current_setting(setting_name, true), ',', '')::bigint[])[pg_trigger_depth():], NULL))[1];

CREATE OR REPLACE FUNCTION rowship.clear_delete_mark(setting_name text) RETURNS text LANGUAGE sql
RETURN set_config(setting_name, CASE WHEN pg_trigger_depth() = 1 THEN ''
  ELSE coalesce(array_to_string((string_to_array(current_setting(setting_name, true), ','))[:pg_trigger_depth() - 1], ','), '') END, true);

CREATE OR REPLACE FUNCTION rowship.has_nested_writes() RETURNS boolean LANGUAGE sql
RETURN current_setting('rowship.has_nested_writes', true) = 'on';

REVOKE ALL ON FUNCTION rowship.get_delete_mark, rowship.clear_delete_mark, rowship.has_nested_writes FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.get_last_counter, rowship.mark_delete TO PUBLIC;
