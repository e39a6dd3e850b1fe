-- Maintains rowship.seeded_table and rowship.generated_value. See SeededTables.

-- Records the values that this transaction has written from first_column_number on, and that are random or have this office's ID. Those are
-- values which script does not spell out, in a column that is a UUID or has a VOLATILE default other than a sequence. Any column can become the key.
CREATE OR REPLACE FUNCTION rowship.record_generated_values(seeded_relation regclass, first_column_number int, script text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  candidate record;
BEGIN
  FOR candidate IN
    SELECT attname, attnum FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = seeded_relation AND attnum >= first_column_number AND NOT attisdropped
      AND ((rowship.get_base_type(atttypid, -1)).base_oid = 'uuid'::regtype OR EXISTS (
        SELECT FROM regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') function_oids JOIN pg_proc p ON p.oid = function_oids[1]::oid
        WHERE provolatile = 'v' AND proname <> 'nextval'))
  LOOP
    EXECUTE format($insert$
      INSERT INTO rowship.generated_value SELECT $1, $2, md5(concat(t.%2$I))::uuid FROM ONLY %1$s t
      WHERE CASE WHEN rowship.is_own_xmin(t.xmin) THEN strpos($3, lower(concat(t.%2$I) COLLATE "C")) = 0 END ON CONFLICT DO NOTHING$insert$,
      seeded_relation, candidate.attname) USING seeded_relation, candidate.attnum, lower(script COLLATE "C");
  END LOOP;
END $$;

-- Deletes the recorded values that no row of the table has.
CREATE OR REPLACE FUNCTION rowship.prune_generated_values(seeded_relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
DECLARE
  candidate record;
BEGIN
  FOR candidate IN
    SELECT attname, attnum FROM pg_attribute WHERE attrelid = seeded_relation AND NOT attisdropped
      AND attnum IN (SELECT column_number FROM rowship.generated_value WHERE relation = seeded_relation)
  LOOP
    EXECUTE format($delete$
      DELETE FROM rowship.generated_value v WHERE (v.relation, v.column_number) = ($1, $2)
        AND NOT EXISTS (SELECT FROM ONLY %s t WHERE md5(concat(t.%I))::uuid = v.value_hash)$delete$,
      seeded_relation, candidate.attname) USING seeded_relation, candidate.attnum;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION rowship.record_seeded_tables(script text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  written record;
BEGIN
  -- TRUNCATE leaves an empty file.
  WITH emptied AS (
    DELETE FROM rowship.seeded_table s WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = s.relation)
      OR s.relation IN (SELECT relation FROM rowship.replicated_table)
      OR CASE WHEN s.relation IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))
        THEN pg_relation_size(s.relation) = 0 END RETURNING relation)
  DELETE FROM rowship.generated_value WHERE relation = ANY (ARRAY(TABLE emptied));
  FOR written IN
    SELECT c.oid, relnatts, CASE WHEN pg_stat_get_xact_tuples_inserted(c.oid) > 0 THEN 1 ELSE s.column_count + 1 END AS first_column_number
    FROM pg_class c LEFT JOIN rowship.seeded_table s ON s.relation = c.oid
    WHERE c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) AND relkind = 'r' AND relpersistence <> 't'
      AND (pg_stat_get_xact_tuples_inserted(c.oid) > 0 OR s.relation IS NOT NULL)
      AND has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')
      AND rowship.is_local_target(c, ARRAY(SELECT relation::oid FROM rowship.replicated_table))
  LOOP
    -- An application's delete does not count, because the other offices keep their rows. An insert can follow TRUNCATE.
    IF pg_stat_get_xact_tuples_deleted(written.oid) + pg_stat_get_xact_tuples_inserted(written.oid) > 0 THEN
      PERFORM rowship.prune_generated_values(written.oid);
    END IF;
    PERFORM rowship.record_generated_values(written.oid, written.first_column_number, script);
    INSERT INTO rowship.seeded_table VALUES (written.oid, written.relnatts) ON CONFLICT (relation) DO UPDATE SET column_count = excluded.column_count;
  END LOOP;
END $$;
