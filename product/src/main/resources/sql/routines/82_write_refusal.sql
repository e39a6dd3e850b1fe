-- The trigger of a table that is being removed. The head office's own tools may resolve conflicts, because it issues the removal after them.
CREATE OR REPLACE FUNCTION rowship.refuse_write_before_removal() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF session_user = current_user AND EXISTS (SELECT FROM rowship.office WHERE id = rowship.get_office_id() AND parent_id = 0) THEN
    RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END;
  END IF;
  RAISE object_not_in_prerequisite_state USING
    MESSAGE = format('the table %s is read-only until "rowship table remove" has reached every office', TG_RELID::regclass),
    HINT = 'Retry later. At the head office, "rowship status" names the awaited offices, and "rowship table remove --cancel" ends the removal.';
END $$;

-- The capture triggers call it to name the cause for which they refuse a write.
CREATE OR REPLACE FUNCTION rowship.refuse_capture(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF rowship.is_former_database() THEN
    RAISE read_only_sql_transaction USING
      MESSAGE = format('cannot write to %s: the agent of this office has moved to another database, so the edit would not replicate', relation),
      HINT = 'Connect to the current database of this office. To use this one again, see "Promote a standby" in the runbooks of Rowship.';
  END IF;
  RAISE triggered_action_exception USING MESSAGE = format('a trigger on %s changed or skipped the stamp of a row', relation);
END $$;

REVOKE ALL ON FUNCTION rowship.refuse_capture FROM PUBLIC;
