-- Without it: the agent cannot checkpoint after a catch-up, so crash recovery can take longer

GRANT pg_checkpoint TO ${agent};
-- It names the directory that has this server's pg_dump.
GRANT EXECUTE ON FUNCTION pg_config TO ${agent};

-- Default privileges applied to these objects in format 1, and the agent does not own them.
DO $rowship$
DECLARE
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT format('REVOKE ALL ON SCHEMA rowship FROM %s CASCADE', grantee::regrole) FROM pg_namespace, aclexplode(nspacl)
    WHERE nspname = 'rowship' AND grantee NOT IN (0, nspowner) AND pg_get_userbyid(grantee) <> ${agent_name}
    UNION
    SELECT format('REVOKE ALL ON FUNCTION %s FROM %s CASCADE', oid::regprocedure, grantee::regrole) FROM pg_proc, aclexplode(proacl)
    WHERE pronamespace = 'rowship'::regnamespace AND prorettype = 'event_trigger'::regtype AND grantee NOT IN (0, proowner)
  ) LOOP
    EXECUTE command;
  END LOOP;
END $rowship$;
REVOKE CREATE ON SCHEMA rowship FROM PUBLIC;
