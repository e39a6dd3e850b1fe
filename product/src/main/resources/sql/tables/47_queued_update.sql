-- See routines/48_queued_update.sql. These rows never outlive their statement.
CREATE UNLOGGED TABLE rowship.queued_update (statement_name text NOT NULL);
