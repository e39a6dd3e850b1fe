-- The ID of a change that was set aside because it is unproven. It needs no adoption if a history sample proves it.
ALTER TABLE rowship.adopted_row ADD unproven_origin bigint, ADD unproven_counter bigint;
