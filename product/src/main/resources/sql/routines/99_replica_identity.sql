-- Under a user's publication FOR ALL TABLES, PostgreSQL refuses to update or delete rows without a replica identity.
DO $$
DECLARE
  relation regclass;
BEGIN
  FOREACH relation IN ARRAY ARRAY(
    SELECT c.oid FROM pg_class c WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r' AND relreplident <> 'f'
      AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
  ) LOOP
    EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', relation);
  END LOOP;
END $$;
