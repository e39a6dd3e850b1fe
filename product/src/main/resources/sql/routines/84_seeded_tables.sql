-- Maintains rowship.seeded_table. See SeededTables.

-- Returns whether this transaction has written a row of the table whose key is random or has this office's ID. That is a key
-- which script does not spell out, in a column that is a UUID or has a VOLATILE default other than a sequence.
CREATE OR REPLACE FUNCTION rowship.has_generated_keys(relation regclass, script text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  column_name name;
  has_key boolean;
BEGIN
  FOR column_name IN
    SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE conrelid = relation AND contype = 'p' AND ((rowship.get_base_type(atttypid, -1)).base_oid = 'uuid'::regtype OR EXISTS (
      SELECT FROM regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') function_oids JOIN pg_proc p ON p.oid = function_oids[1]::oid
      WHERE provolatile = 'v' AND proname <> 'nextval'))
  LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s t WHERE CASE WHEN rowship.is_own_xmin(t.xmin) THEN strpos($1, lower(concat(t.%I) COLLATE "C")) = 0 END)',
      relation, column_name) INTO has_key USING lower(script COLLATE "C");
    IF has_key THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION rowship.record_seeded_tables(script text) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  -- TRUNCATE leaves an empty file.
  DELETE FROM rowship.seeded_table s WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = s.relation)
    OR s.relation IN (SELECT relation FROM rowship.replicated_table)
    OR CASE WHEN s.relation IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))
      THEN pg_relation_size(s.relation) = 0 END;
  UPDATE rowship.seeded_table SET has_generated_keys = false WHERE pg_stat_get_xact_tuples_deleted(relation) > 0;
  WITH written AS MATERIALIZED (
    SELECT c.oid FROM pg_class c
    WHERE c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) AND relkind = 'r' AND relpersistence <> 't'
      AND pg_stat_get_xact_tuples_inserted(c.oid) > 0 AND has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')
      AND rowship.is_local_target(c, ARRAY(SELECT relation::oid FROM rowship.replicated_table)))
  INSERT INTO rowship.seeded_table AS s SELECT oid, rowship.has_generated_keys(oid, script) FROM written
  ON CONFLICT (relation) DO UPDATE SET has_generated_keys = s.has_generated_keys OR excluded.has_generated_keys;
$$;
