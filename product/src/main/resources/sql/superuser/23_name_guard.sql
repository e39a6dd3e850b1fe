-- Without it: constraints, generated columns and triggers do not find names in a schema in which other roles can create objects

-- See routines/74_application_path.sql. The exception RS999 rolls back any effect of the agent's functions.
CREATE OR REPLACE FUNCTION rowship.guard_names() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'pg_temp' OR object_type IN ('schema', 'extension')) THEN
    PERFORM rowship.refuse_name_collisions();
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

ALTER FUNCTION rowship.guard_names() OWNER TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_guard_names;
CREATE EVENT TRIGGER rowship_guard_names ON ddl_command_end EXECUTE FUNCTION rowship.guard_names();
