-- Gives what a superuser owns in the replicated tables' schemas to a role without a login. The agent must act as their
-- owner, and a member of a superuser could become one. The role can still read and write what their triggers and views use.
ALTER ROLE ${owner} BYPASSRLS;
GRANT pg_read_all_data, pg_write_all_data TO ${owner};
GRANT ${owner} TO ${agent};

DO $rowship$
DECLARE
  owner text := (SELECT oid::regrole FROM pg_roles WHERE rolname = ${owner_name});
  superusers oid[] := ARRAY(SELECT oid FROM pg_roles WHERE rolsuper);
  namespaces oid[] := ARRAY(SELECT DISTINCT relnamespace FROM rowship.replicated_table, rowship.get_table_tree(relation) part
    JOIN pg_class c ON c.oid = part WHERE relnamespace <> 'rowship'::regnamespace);
  command text;
BEGIN
  EXECUTE format('GRANT CREATE ON DATABASE %I TO %s', current_database(), owner);
  FOREACH command IN ARRAY ARRAY(
    SELECT format('GRANT USAGE, CREATE ON SCHEMA %s TO ', unnest(namespaces)::regnamespace)
    UNION ALL
    -- An owned sequence follows its table.
    SELECT format('ALTER TABLE %s OWNER TO ', oid::regclass) FROM pg_class c
    WHERE relnamespace = ANY (namespaces) AND relowner = ANY (superusers) AND relkind IN ('r', 'p', 'v', 'm', 'S') AND NOT EXISTS (
      SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND (deptype = 'e' OR relkind = 'S' AND deptype IN ('a', 'i')))
    UNION ALL
    SELECT format('ALTER TYPE %s OWNER TO ', oid::regtype) FROM pg_type
    WHERE typnamespace = ANY (namespaces) AND typowner = ANY (superusers) AND rowship.is_application_object('pg_type', oid, typnamespace)
    UNION ALL
    SELECT format('ALTER ROUTINE %s OWNER TO ', p.oid::regprocedure) FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE pronamespace = ANY (namespaces) AND proowner = ANY (superusers) AND lanpltrusted AND NOT prosecdef
      AND rowship.is_application_object('pg_proc', p.oid, pronamespace)
  ) LOOP
    EXECUTE command || owner;
  END LOOP;
END $rowship$;
