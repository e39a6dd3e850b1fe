DROP FUNCTION IF EXISTS rowship.draw_block_counter, rowship.reserve_first_block, rowship.reserve_block, rowship.get_window_start,
  rowship.accept_window_counter;
DROP SEQUENCE IF EXISTS rowship.block_offset;
