-- Format 1 lowered a table's fillfactor during a snapshot transfer. A value that a user has set since then stays.
DO $$
DECLARE
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT format('ALTER TABLE %s %s', relation, coalesce('SET (fillfactor = ' || fillfactor || ')', 'RESET (fillfactor)'))
    FROM rowship.original_fillfactor JOIN pg_class c ON c.oid = relation WHERE 'fillfactor=' || temporary_fillfactor = ANY (reloptions)
  ) LOOP
    EXECUTE command;
  END LOOP;
END $$;
DROP TABLE rowship.original_fillfactor;
