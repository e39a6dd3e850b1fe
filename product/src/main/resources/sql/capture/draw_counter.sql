-- Draws a counter into drawn_counter. See routines/25_counter.sql.
-- Each function has its own copy. Callers with different search paths would make a shared one plan it at each call.
IF rowship.draws_unobserved_block() THEN
  drawn_counter := rowship.draw_block_counter();
ELSE
  DECLARE
    window_start bigint;
    saved_lastval bigint;
  BEGIN
    IF rowship.can_read_lastval() THEN
      saved_lastval := rowship.read_lastval();
    END IF;
    IF rowship.has_counter_block() THEN
      drawn_counter := rowship.draw_block_counter();
    ELSE
      window_start := rowship.get_window_start();
      drawn_counter := rowship.draw_window_counter(window_start);
      IF NOT rowship.accept_window_counter(drawn_counter, window_start) THEN
        drawn_counter := rowship.reserve_first_block();
      END IF;
    END IF;
    IF saved_lastval IS NOT NULL THEN
      PERFORM pg_catalog.nextval('rowship.restored_lastval'), pg_catalog.setval('rowship.restored_lastval', saved_lastval);
    END IF;
  END;
END IF;
