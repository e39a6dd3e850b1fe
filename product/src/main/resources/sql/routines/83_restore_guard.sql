-- Makes the replicated tables refuse writes while a dump is restored. A restore creates the capture triggers after all rows
-- and indexes, so it would miss earlier writes. No part of a table's definition can refuse a delete, so the dump installs
-- triggers of its own, in the schema rowship_restore:
--   1. It creates types before tables. The default of restore_start is checked when it is parsed, which calls start_restore_guard.
--   2. That creates an event trigger, which guards each table with stamp columns in the transaction that creates it.
--   3. A dump refreshes materialized views last. The refresh of restore_end drops the schema, with all triggers.
CREATE OR REPLACE FUNCTION rowship.start_restore_guard() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $rowship$
BEGIN
  IF current_setting('is_superuser') = 'off' OR to_regclass('rowship.local_state') IS NOT NULL OR to_regnamespace('rowship_restore') IS NOT NULL THEN
    RETURN true;
  END IF;
  BEGIN
    -- It succeeds only in pg_upgrade, which admits no application and refreshes no view.
    PERFORM binary_upgrade_set_record_init_privs(false);
    RETURN true;
  EXCEPTION WHEN cant_change_runtime_param THEN
  END;
  CREATE SCHEMA rowship_restore;

  -- Each session of a restore turns check_function_bodies off. A dump without rows refreshes no view, and ends with the event triggers.
  CREATE FUNCTION rowship_restore.refuse_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
  BEGIN
    IF NOT (current_setting('is_superuser') = 'on' AND current_setting('check_function_bodies') = 'off')
        AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'rowship_guard_ddl') THEN
      RAISE object_not_in_prerequisite_state USING
        MESSAGE = format('cannot write to %s while a dump is being restored, because the edit would not replicate', TG_RELID::regclass),
        HINT = 'Retry after the restore has ended, including its section post-data.';
    END IF;
    RETURN NULL;
  END $$;

  CREATE FUNCTION rowship_restore.guard_tables(relations oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
  DECLARE
    relation regclass;
  BEGIN
    FOR relation IN SELECT c.oid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attname = '_origin_counter'
      WHERE c.oid = ANY (relations) AND relkind IN ('r', 'p')
    LOOP
      EXECUTE format('CREATE OR REPLACE TRIGGER "!rowship_restore_guard" BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s'
        ' EXECUTE FUNCTION rowship_restore.refuse_write()', relation);
    END LOOP;
  END $$;

  CREATE FUNCTION rowship_restore.follow_restore() RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
  SET lock_timeout = '500ms' SET client_min_messages = warning AS $$
  DECLARE
    replication_role text := current_setting('session_replication_role');
  BEGIN
    IF current_setting('is_superuser') = 'off' THEN
      RETURN;
    ELSIF TG_TAG = 'CREATE TABLE' AND current_setting('check_function_bodies') = 'off' THEN
      PERFORM rowship_restore.guard_tables(array_agg(objid)) FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass;
    ELSIF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'rowship.restore_end') THEN
      -- The replica role disables the DDL guard. A lock timeout releases the other tables, so no application deadlocks.
      SET LOCAL session_replication_role = replica;
      LOOP
        BEGIN
          DROP SCHEMA rowship_restore CASCADE;
          EXIT;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
          PERFORM pg_sleep(0.1);
        END;
      END LOOP;
      PERFORM set_config('session_replication_role', replication_role, true);
    END IF;
  END $$;

  CREATE EVENT TRIGGER rowship_follow_restore ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'REFRESH MATERIALIZED VIEW')
    EXECUTE FUNCTION rowship_restore.follow_restore();
  ALTER EVENT TRIGGER rowship_follow_restore ENABLE ALWAYS;
  -- A table on which a type depends can precede restore_start.
  PERFORM rowship_restore.guard_tables(array_agg(oid)) FROM pg_class;
  RETURN true;
END $rowship$;

REVOKE ALL ON FUNCTION rowship.start_restore_guard FROM PUBLIC;

DO $$
BEGIN
  IF to_regtype('rowship.restore_start') IS NULL THEN
    CREATE DOMAIN rowship.restore_check AS boolean CHECK (rowship.start_restore_guard());
    CREATE DOMAIN rowship.restore_start AS rowship.restore_check[] DEFAULT '{true}';
    CREATE MATERIALIZED VIEW rowship.restore_end AS SELECT true AS is_complete;
  END IF;
END $$;
