-- Maintains rowship.seeded_table and rowship.generated_value. See SeededTables.

-- Records the values that this transaction has written from first_column_number on, and that are random or have this office's ID. Those are
-- values which script does not spell out, in a column that is a UUID or has a VOLATILE default other than a sequence.
-- It reads the key's columns, or each column while there is no key, and records at most 10,000 random values of each.
CREATE OR REPLACE FUNCTION rowship.record_generated_values(seeded_relation regclass, first_column_number int, script text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  candidate record;
  -- An update and a rewrite also give an application's rows this transaction's ID. A system column is written only when its table is created.
  is_inserted boolean := (
    SELECT rowship.is_own_xmin(a.xmin) OR pg_stat_get_xact_tuples_updated(c.oid) = 0 AND NOT rowship.is_own_xmin(c.xmin)
    FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid AND attname = 'ctid' WHERE c.oid = seeded_relation);
BEGIN
  FOR candidate IN
    SELECT attname, attnum FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = seeded_relation AND attnum >= first_column_number AND NOT attisdropped
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'p' AND attnum <> ALL (conkey))
      AND ((rowship.get_base_type(atttypid, -1)).base_oid = 'uuid'::regtype OR EXISTS (
        SELECT FROM regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') function_oids JOIN pg_proc p ON p.oid = function_oids[1]::oid
        WHERE provolatile = 'v' AND proname <> 'nextval'))
  LOOP
    EXECUTE format($insert$
      INSERT INTO rowship.generated_value SELECT $1, $2, md5(concat(t.%2$I))::uuid, $4 FROM ONLY %1$s t
      WHERE CASE WHEN rowship.is_own_xmin(t.xmin) THEN strpos($3, lower(concat(t.%2$I) COLLATE "C")) = 0 END ORDER BY 3 LIMIT 10000 ON CONFLICT DO NOTHING$insert$,
      seeded_relation, candidate.attname) USING seeded_relation, candidate.attnum, lower(script COLLATE "C"), is_inserted;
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
    SELECT c.oid, relnatts, CASE WHEN pg_stat_get_xact_tuples_inserted(c.oid) > 0 THEN 1 ELSE s.column_count + 1 END AS first_column_number,
      pg_stat_get_xact_tuples_inserted(c.oid) > 0 AS has_inserts, pg_stat_get_xact_tuples_deleted(c.oid) > 0 AS has_deletes
    FROM pg_class c LEFT JOIN rowship.seeded_table s ON s.relation = c.oid
    WHERE c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) AND relkind = 'r' AND relpersistence <> 't'
      AND (pg_stat_get_xact_tuples_inserted(c.oid) > 0 OR s.relation IS NOT NULL)
      AND has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')
      AND rowship.is_local_target(c, ARRAY(SELECT relation::oid FROM rowship.replicated_table))
  LOOP
    -- An application's delete does not count, because the other offices keep their rows. An insert can follow TRUNCATE.
    IF written.has_deletes OR written.has_inserts THEN
      DELETE FROM rowship.generated_value WHERE relation = written.oid AND written.has_deletes AND NOT is_inserted;
      PERFORM rowship.prune_generated_values(written.oid);
    END IF;
    IF written.has_inserts OR NOT written.has_deletes AND written.first_column_number IS NOT NULL THEN
      PERFORM rowship.record_generated_values(written.oid, written.first_column_number, script);
      INSERT INTO rowship.seeded_table VALUES (written.oid, written.relnatts) ON CONFLICT (relation) DO UPDATE SET column_count = excluded.column_count;
    ELSE
      UPDATE rowship.seeded_table SET column_count = NULL WHERE relation = written.oid;
    END IF;
  END LOOP;
END $$;
