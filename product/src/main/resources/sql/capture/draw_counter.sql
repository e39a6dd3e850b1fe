-- Draws a counter into drawn_counter. See routines/25_counter.sql.
-- Each function has its own copy. Callers with different search paths would make a shared one plan it at each call.
DECLARE
  window_start bigint;
  saved_lastval bigint;
BEGIN
  ${save_lastval}
  IF rowship.has_counter_block() THEN
    drawn_counter := rowship.draw_block_counter();
  ELSE
    window_start := rowship.get_window_start();
    drawn_counter := rowship.draw_window_counter(window_start);
    IF NOT rowship.accept_window_counter(drawn_counter, window_start) THEN
      drawn_counter := rowship.reserve_first_block();
    END IF;
  END IF;
  saved_lastval := rowship.restore_lastval(saved_lastval);
END;
