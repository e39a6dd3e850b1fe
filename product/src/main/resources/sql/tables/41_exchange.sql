-- Empty, except to an MVCC snapshot that precedes a table exchange and reads the tables after it. Such a
-- snapshot, as in a dump, sees the new rows, and finds their version vector here.
CREATE TABLE rowship.exchanged_snapshot (covered bytea NOT NULL);

-- The neighbors at or beyond which a replica trigger needs each change.
CREATE TABLE rowship.observing_neighbor (peer_id int PRIMARY KEY);
