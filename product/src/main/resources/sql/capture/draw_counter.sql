-- Draws a counter into drawn_counter, and sets is_first_draw if the transaction has certainly drawn no other. See routines/25_counter.sql.
-- Each function has its own copy. Callers with different search paths would make a shared one plan it at each call.
DECLARE
  ownership bigint;
  window_start bigint;
  saved_lastval bigint;
  is_retry boolean;
  unused_setting pg_catalog.text;
BEGIN
  IF rowship.is_drawing_block() THEN
    drawn_counter := rowship.advance_block_position();
  END IF;
  WHILE drawn_counter IS NULL LOOP
    BEGIN
      ownership := rowship.get_counter_ownership();
      IF ownership OPERATOR(pg_catalog.=) 0 THEN
        window_start := rowship.open_counter_window();
        is_first_draw := true;
      ELSIF ownership OPERATOR(pg_catalog.<) 0 THEN
        window_start := pg_catalog.currval('rowship.window_start'::pg_catalog.regclass);
      ELSIF rowship.has_counter_block() THEN
        drawn_counter := rowship.advance_block_position();
        unused_setting := rowship.start_drawing_block(drawn_counter);
        EXIT WHEN drawn_counter IS NOT NULL;
      END IF;
      saved_lastval := pg_catalog.lastval();
      IF rowship.is_missing_lastval(saved_lastval) THEN
        saved_lastval := NULL;
      ELSE
        saved_lastval := rowship.convert_lastval(saved_lastval);
      END IF;
      drawn_counter := rowship.draw_window_counter(window_start);
      IF rowship.is_in_window(drawn_counter, window_start) IS NOT TRUE THEN
        drawn_counter := rowship.reserve_counter_block();
      END IF;
      IF saved_lastval IS NULL THEN
        saved_lastval := rowship.restore_lastval(NULL);
      ELSE
        saved_lastval := rowship.restore_lastval(saved_lastval);
      END IF;
      EXIT;
    EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege OR internal_error THEN
      IF is_retry THEN
        RAISE;
      END IF;
      is_retry := true;
      drawn_counter := NULL;
      PERFORM rowship.define_lastval(), rowship.define_counter_state();
    END;
  END LOOP;
END;
