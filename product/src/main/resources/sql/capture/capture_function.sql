-- Appends the changes to the outbox. A nested statement is captured before the one that contains it, so the changes
-- of one key can come in any order. Where that hides a base, a link is appended, and the agent completes the chain.
-- The plans are cached for statements of any size, so they use only index probes and FULL JOIN, which is no nested loop.
-- A single row has statements of its own, which start much faster.
CREATE OR REPLACE FUNCTION ${function}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off
SET plan_cache_mode = force_generic_plan ${value_settings}
AS $rowship$
#variable_conflict use_variable
DECLARE
  outbox_index bigint := pg_sequence_last_value('rowship.outbox_index');
  is_bulk boolean;
  changes refcursor;
  row_count bigint;
  base_origin bigint;
  base_counter bigint;
  delete_mark bigint;
  unused_result text;
BEGIN
  IF rowship.is_former_database() OR NOT rowship.is_stamp_final(${relations}) THEN
    PERFORM rowship.refuse_capture(TG_RELID);
  END IF;
  -- A mark that a write finds belongs to a delete of its own statement, which will be captured after it.
  IF pg_trigger_depth() > 1 OR ${captures_writes} AND current_setting('rowship.delete_marks_${table_id}', true) <> ''
      AND NOT rowship.captures_rows(${is_partitioned}) THEN
    unused_result := set_config('rowship.has_nested_writes', 'on', true);
  END IF;
  ${body}
  IF rowship.is_drawing_block() THEN
    unused_result := rowship.stop_drawing_block();
  END IF;
  RETURN NULL;
END $rowship$;

REVOKE ALL ON FUNCTION ${function} FROM PUBLIC;
