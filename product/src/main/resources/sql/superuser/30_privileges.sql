-- Without it: the agent cannot checkpoint after a catch-up, so crash recovery can take longer

GRANT pg_checkpoint TO ${agent};
-- It names the directory that has this server's pg_dump.
GRANT EXECUTE ON FUNCTION pg_config TO ${agent};

DO $rowship$
DECLARE
  role text;
BEGIN
  FOR role IN SELECT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') FROM pg_namespace, aclexplode(nspacl)
    WHERE nspname = 'rowship' AND privilege_type = 'CREATE' AND grantee <> nspowner AND pg_get_userbyid(grantee) <> ${agent_name}
  LOOP
    EXECUTE 'REVOKE CREATE ON SCHEMA rowship FROM ' || role || ' CASCADE';
  END LOOP;
END $rowship$;
