-- Without it: Flyway or Django can change the head office's schema directly, and the other offices get only the history row

-- A tool can commit its DDL before it inserts the history row, or use another connection for that row. So the DDL is refused.
-- The exception RS999 rolls back any effect of the agent's functions and tables. See 00_guard_role.sql.
CREATE OR REPLACE FUNCTION rowship.guard_tool_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on AS $$
DECLARE
  client_role name := coalesce(nullif(current_setting('role'), 'none'), session_user);
  history regclass;
BEGIN
  IF current_setting('application_name') COLLATE "C" ~ '^(psql|pg_|pgAdmin|rowship(-agent)?$)'
      OR coalesce(nullif(current_setting('rowship.local_ddl', true), ''), 'off')::boolean THEN
    RETURN;
  ELSIF TG_EVENT = 'ddl_command_start' THEN
    -- Such a statement commits in steps, so its end is too late. A concurrent REFRESH runs ALTER TABLE on a temporary table.
    IF current_query() COLLATE "C" !~* (CASE TG_TAG WHEN 'ALTER TABLE' THEN '\mdetach\M.*' ELSE '' END || '\mconcurrently\M') THEN
      RETURN;
    END IF;
  ELSIF TG_EVENT = 'sql_drop' THEN
    IF NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary) THEN
      RETURN;
    END IF;
  ELSIF TG_TAG IN ('REFRESH MATERIALIZED VIEW', 'REINDEX')
      OR NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
    RETURN;
  END IF;
  SELECT tgrelid INTO history FROM rowship.replicated_table JOIN pg_trigger ON tgrelid = relation AND tgname = 'rowship_migration_history'
  WHERE has_table_privilege(client_role, tgrelid, 'INSERT') LIMIT 1;
  IF FOUND AND NOT rowship.is_application_outside_head() AND NOT EXISTS (TABLE rowship.migration_column) THEN
    RAISE feature_not_supported USING
      MESSAGE = format('%s is refused: it would change only the head office, while the replicated table %s would tell every office '
        'that the migration is done; pass the SQL to "rowship schema apply", or run Django''s rowship_migrate', TG_TAG, history),
      HINT = format('For DDL that no migration tool runs, and that is meant for this office only, first run "SET rowship.local_ddl = on". '
        'A superuser can make that permanent with "ALTER ROLE %I SET rowship.local_ddl = on", if the tool has another role.', session_user);
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

ALTER FUNCTION rowship.guard_tool_ddl OWNER TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_guard_tool_ddl_start;
CREATE EVENT TRIGGER rowship_guard_tool_ddl_start ON ddl_command_start
  WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX', 'DROP INDEX') EXECUTE FUNCTION rowship.guard_tool_ddl();
DROP EVENT TRIGGER IF EXISTS rowship_guard_tool_ddl_end;
CREATE EVENT TRIGGER rowship_guard_tool_ddl_end ON ddl_command_end EXECUTE FUNCTION rowship.guard_tool_ddl();
DROP EVENT TRIGGER IF EXISTS rowship_guard_tool_drop;
CREATE EVENT TRIGGER rowship_guard_tool_drop ON sql_drop EXECUTE FUNCTION rowship.guard_tool_ddl();
