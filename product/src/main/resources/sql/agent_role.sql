-- Gives the schema rowship to roles that are no superusers. AgentRole substitutes the variables.
GRANT pg_monitor TO ${agent};
GRANT SET ON PARAMETER session_replication_role, deadlock_timeout TO ${agent};
GRANT CREATE ON SCHEMA rowship TO ${agent};

-- Event triggers also fire for superusers, so the agent's role must not be able to replace their functions.
DO $rowship$
DECLARE
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT format('ALTER TABLE %s OWNER TO %I', c.oid::regclass, ${agent_name}) FROM pg_class c
    WHERE relnamespace = 'rowship'::regnamespace AND relkind IN ('r', 'p', 'v', 'm', 'S') AND NOT EXISTS (
      SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND relkind = 'S' AND deptype IN ('a', 'i'))
    UNION ALL
    SELECT format('ALTER TYPE %s OWNER TO %I', reltype::regtype, ${agent_name}) FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'c'
    UNION ALL
    SELECT format('ALTER DOMAIN %s OWNER TO %I', oid::regtype, ${agent_name}) FROM pg_type WHERE typnamespace = 'rowship'::regnamespace AND typtype = 'd'
    UNION ALL
    SELECT format('ALTER STATISTICS rowship.%I OWNER TO %I', stxname, ${agent_name}) FROM pg_statistic_ext WHERE stxnamespace = 'rowship'::regnamespace
    UNION ALL
    SELECT format('ALTER ROUTINE %s OWNER TO %I', oid::regprocedure,
      CASE WHEN prorettype = 'event_trigger'::regtype THEN ${guard_name} ELSE ${agent_name} END)
    FROM pg_proc WHERE pronamespace = 'rowship'::regnamespace
    UNION ALL
    SELECT DISTINCT format('GRANT %s TO %I', c.relowner::regrole, ${agent_name})
    FROM rowship.replicated_table, rowship.get_table_tree(relation) part JOIN pg_class c ON c.oid = part
    WHERE c.relnamespace <> 'rowship'::regnamespace
  ) LOOP
    EXECUTE command;
  END LOOP;
END $rowship$;
