-- A migration that rewrites a table gives this table the next number. A dump with an older MVCC snapshot would read the
-- rewritten table as empty; it fails instead, because it cannot lock this table by the name that it sees.
CREATE TABLE rowship.rewrite_guard_0 ();
