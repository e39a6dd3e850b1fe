-- Without it: the agent's role and the tables' owners can become superusers through the DDL guard

-- The event triggers also fire for superusers, and they use functions and tables that the agent's role can replace.
-- So they run as the guard's role, which may run no DDL and therefore cannot alter them. They also roll back
-- whatever that code does: a setting, a temporary object or a deferred trigger would later act for the superuser.
CREATE OR REPLACE FUNCTION rowship.refuse_guard_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid
      WHERE e.evtname = 'rowship_refuse_guard_ddl' AND pg_get_userbyid(p.proowner) = current_user) THEN
    -- A separate statement, because other roles can lack the privilege to read pg_roles.
    IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
      RAISE insufficient_privilege USING MESSAGE = format('%s is refused: the role %I may run no DDL', TG_TAG, current_user);
    END IF;
  END IF;
END $$;
ALTER FUNCTION rowship.refuse_guard_ddl() OWNER TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_refuse_guard_ddl;
CREATE EVENT TRIGGER rowship_refuse_guard_ddl ON ddl_command_start EXECUTE FUNCTION rowship.refuse_guard_ddl();
ALTER EVENT TRIGGER rowship_refuse_guard_ddl ENABLE ALWAYS;

-- CREATE OR REPLACE keeps the owner of a function, and these run as a superuser.
DO $$
DECLARE
  function_name text;
BEGIN
  -- The names are printed first, because CASCADE can drop a later function.
  FOREACH function_name IN ARRAY ARRAY(SELECT p.oid::regprocedure::text FROM pg_proc p JOIN pg_roles r ON r.oid = p.proowner
    WHERE p.pronamespace = 'rowship'::regnamespace AND NOT r.rolsuper AND p.proname = ANY (${superuser_function_names}))
  LOOP
    EXECUTE format('DROP ROUTINE IF EXISTS %s CASCADE', function_name);
  END LOOP;
END $$;
