-- Without it: a new replica trigger also fires for Rowship's own updates and deletes

-- It runs as the role that alters the table, so it calls no function that the agent's role can replace.
CREATE OR REPLACE FUNCTION rowship.update_trigger_conditions() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET DateStyle = ISO SET extra_float_digits = 1
SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  relation regclass;
  is_replicated boolean := true;
  problem text;
BEGIN
  FOR relation IN
    SELECT DISTINCT coalesce(pg_partition_root(tgrelid), tgrelid) FROM pg_event_trigger_ddl_commands()
      JOIN pg_trigger ON classid = 'pg_class'::regclass AND tgrelid = objid AND tgname = '~rowship_stamp'
      JOIN pg_proc p ON p.oid = tgfoid AND pronamespace = 'rowship'::regnamespace
    WHERE current_setting('rowship.is_replacing_triggers', true) IS DISTINCT FROM 'on'
  LOOP
    -- A trigger from an earlier release does not block other commands. Set-up and the head office's migrations check the triggers themselves.
    IF current_setting('application_name') !~ '^rowship(-agent)?$' AND EXISTS (
        SELECT FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
        WHERE coalesce(pg_partition_root(tgrelid), tgrelid) = relation AND tgenabled IN ('A', 'R') AND age(g.xmin) <= 0
          AND pronamespace <> 'rowship'::regnamespace) THEN
      FOR problem IN ${mixed_triggers} LOOP
        RAISE feature_not_supported USING MESSAGE = problem;
      END LOOP;
    END IF;
    ${set_trigger_conditions}
  END LOOP;
END $$;

ALTER FUNCTION rowship.update_trigger_conditions OWNER TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_update_trigger_conditions;
CREATE EVENT TRIGGER rowship_update_trigger_conditions ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION rowship.update_trigger_conditions();
