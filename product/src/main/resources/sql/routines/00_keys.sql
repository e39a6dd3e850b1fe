-- The key generator. It can be installed before the rest, so that a column default can name it.
DO $$
BEGIN
  -- IF NOT EXISTS would need the privilege to create it, which the agent lacks in a restored dump.
  IF pg_catalog.to_regnamespace('rowship') IS NULL THEN
    CREATE SCHEMA rowship;
  END IF;
END $$;
GRANT USAGE ON SCHEMA rowship TO PUBLIC;
CREATE SEQUENCE IF NOT EXISTS rowship.key_counter MAXVALUE 2251799813685247;

-- Only its lock is used, which unlike an advisory lock needs a privilege. ANALYZE would take that lock on a table.
DO $$ BEGIN
  IF to_regclass('rowship.key_counter_lock') IS NULL THEN
    CREATE VIEW rowship.key_counter_lock AS SELECT;
  END IF;
END $$;

-- The office ID above a 51-bit counter. The counter is kept within 100 ms of the microseconds since
-- 2025, so a restored database continues above the keys that it issued after the backup.
CREATE OR REPLACE FUNCTION rowship.next_key() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  counter bigint := nextval('rowship.key_counter');
  clock_micros bigint := (date_part('epoch', clock_timestamp()) - 1735689600) * 1e6;
  unused_result bigint;
BEGIN
  IF counter < clock_micros - 100000 THEN
    -- The lock keeps two callers from setting the counter back. The exception releases it at once.
    BEGIN
      LOCK TABLE rowship.key_counter_lock IN SHARE UPDATE EXCLUSIVE MODE;
      IF nextval('rowship.key_counter') < clock_micros - 100000 THEN
        -- The function does not exist before the rest is installed.
        IF to_regproc('rowship.record_key_floor') IS NOT NULL THEN
          PERFORM rowship.record_key_floor(clock_micros);
        END IF;
        PERFORM setval('rowship.key_counter', clock_micros);
      END IF;
      RAISE SQLSTATE 'RS999';
    EXCEPTION WHEN SQLSTATE 'RS999' THEN
      counter := nextval('rowship.key_counter');
    END;
  ELSIF counter > clock_micros + 100000 AND to_regproc('rowship.skip_earlier_keys') IS NOT NULL THEN
    PERFORM rowship.skip_earlier_keys(clock_micros);
    counter := nextval('rowship.key_counter');
  END IF;
  counter := (${office_id}::bigint << 51) | counter;
  -- An ordinary role cannot read the counter, so lastval() would fail.
  IF to_regproc('rowship.restore_lastval') IS NOT NULL THEN
    unused_result := rowship.restore_lastval(counter);
  END IF;
  RETURN counter;
END $$;

-- Returns whether Rowship updates only a stamp, or removes a row that can return. Any role can set the custom
-- settings, so they count only in the replica role, which no application can set.
CREATE OR REPLACE FUNCTION rowship.is_internal_write() RETURNS boolean LANGUAGE sql
RETURN current_setting('session_replication_role') = 'replica'
  AND (current_setting('rowship.internal_write', true) <> '' OR current_setting('rowship.is_restamping', true) = 'on') IS TRUE;

-- The condition that Rowship adds to replica triggers. One that will see a row's return also sees its removal.
-- Each statement plans the conditions of its triggers anew, and inlining an SQL function would take longer than writing a row.
-- A SET clause would be slow too, so it qualifies every function and operator instead.
CREATE OR REPLACE FUNCTION rowship.skips_trigger(sees_inserts boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN rowship.is_internal_write()
    AND (sees_inserts AND pg_catalog.texteq(pg_catalog.current_setting('rowship.internal_write', true), 'removal')) IS NOT TRUE;
END $$;

-- For the WHEN clause of a trigger that must not fire for a merge. Like next_key(), a schema can name it before "init".
-- Any role can set the setting, so it must name a row of rowship.running_merge. See 53_merge_update.sql.
CREATE OR REPLACE FUNCTION rowship.is_merging() RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  merge_hash text := nullif(current_setting('rowship.running_merge', true), '');
BEGIN
  IF merge_hash IS NULL THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM rowship.running_merge m WHERE m.secret_hash = merge_hash AND m.is_updating);
END $$;
