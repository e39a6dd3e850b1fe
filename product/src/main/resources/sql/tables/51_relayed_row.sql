-- The ID and the base of a received change that a recovery has set aside. It needs no adoption if that ID arrives again.
ALTER TABLE rowship.adopted_row ADD received_origin bigint, ADD received_counter bigint, ADD base_origin bigint, ADD base_counter bigint;
