-- The clock of next_key() when its counter last jumped ahead of it. Sequences, because a rollback must not undo these values.
CREATE SEQUENCE rowship.key_floor_clock MINVALUE 0;

-- The last incarnation that has advanced the sequences with an office range, and their clock at that time.
CREATE SEQUENCE rowship.range_origin;
CREATE SEQUENCE rowship.range_clock MINVALUE 0;

-- Only its lock is used, which unlike an advisory lock needs a privilege.
CREATE TABLE rowship.range_lock ();
