-- Without it: migrations with DO blocks or function calls are refused

-- While the setting rowship.executed_ddl is not empty, appends a JSON object and a comma to it for the start and the end of each
-- DDL statement. A rollback to a savepoint also reverts the setting. See DdlEvent.
-- The function has no settings of its own, because it records the statement's.
CREATE OR REPLACE FUNCTION rowship.record_executed_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE
  events pg_catalog.text := pg_catalog.current_setting('rowship.executed_ddl', true);
  counted_tables pg_catalog.text := pg_catalog.current_setting('rowship.counted_tables', true);
  call_stack pg_catalog.text;
  scan_count pg_catalog.int8 := 0;
BEGIN
  IF pg_catalog.texteq(coalesce(events, ''), '') THEN
    RETURN;
  END IF;
  IF pg_catalog.textne(counted_tables, '') THEN
    scan_count := rowship.count_source_scans(counted_tables::pg_catalog.oid[]);
  END IF;
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  PERFORM pg_catalog.set_config('rowship.executed_ddl', pg_catalog.concat(events, pg_catalog.json_build_object(
    'event', TG_EVENT, 'tag', TG_TAG, 'role', current_user, 'scan_count', scan_count,
    -- The first frame is this function's. The second has the statement in the quotes of lc_messages.
    'statement', pg_catalog.substring(call_stack COLLATE pg_catalog."C",
      $r$^[^\n]*?\n[^\n"\u00ab\u00bb]*?["\u00ab\u00bb](.*?)["\u00ab\u00bb]\n[^\n]*?PL/pgSQL$r$),
    'settings', pg_catalog.json_build_object(
      'search_path', pg_catalog.current_setting('search_path'), 'TimeZone', pg_catalog.current_setting('TimeZone'),
      'DateStyle', pg_catalog.current_setting('DateStyle'), 'IntervalStyle', pg_catalog.current_setting('IntervalStyle'),
      'standard_conforming_strings', pg_catalog.current_setting('standard_conforming_strings'))), ','), true);
END $$;

ALTER FUNCTION rowship.record_executed_ddl OWNER TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_record_ddl_start;
CREATE EVENT TRIGGER rowship_record_ddl_start ON ddl_command_start EXECUTE FUNCTION rowship.record_executed_ddl();
DROP EVENT TRIGGER IF EXISTS rowship_record_ddl_end;
CREATE EVENT TRIGGER rowship_record_ddl_end ON ddl_command_end EXECUTE FUNCTION rowship.record_executed_ddl();
