DROP FUNCTION IF EXISTS rowship.draws_unobserved_block, rowship.can_read_lastval, rowship.read_lastval;
