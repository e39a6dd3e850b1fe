-- The state transfer that was built for each peer and that it has not yet merged.
CREATE TABLE rowship.outgoing_state (peer_id int PRIMARY KEY, parcel_id bigint NOT NULL, header bytea NOT NULL);

-- The tables that have a temporary fillfactor while they are repacked for a state. Null is the default fillfactor.
CREATE TABLE rowship.original_fillfactor (relation regclass PRIMARY KEY, fillfactor int, temporary_fillfactor int NOT NULL);

-- The tables that refuse reads until the first copy, with the row security that they had before.
CREATE TABLE rowship.guarded_table (relation regclass PRIMARY KEY, had_row_security boolean NOT NULL, was_forced boolean NOT NULL);
