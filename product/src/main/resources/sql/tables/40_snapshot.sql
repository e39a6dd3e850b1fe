-- The snapshot that was built for each peer and that it has not yet merged.
CREATE TABLE rowship.outgoing_state (peer_id int PRIMARY KEY, parcel_id bigint NOT NULL, header bytea NOT NULL);

-- The tables that refuse reads until the first copy, with the row security that they had before.
CREATE TABLE rowship.guarded_table (relation regclass PRIMARY KEY, had_row_security boolean NOT NULL, was_forced boolean NOT NULL);
