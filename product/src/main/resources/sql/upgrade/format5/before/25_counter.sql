-- The earlier triggers call these. They must share the position in a block with the new triggers.
CREATE OR REPLACE FUNCTION rowship.draw_block_counter() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN rowship.draw_counter(); END';
CREATE OR REPLACE FUNCTION rowship.reserve_first_block() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN rowship.draw_counter(); END';
