-- The last value of each sequence before it got an office's range. An identity's sequence is replaced by one with the same name.
CREATE TABLE rowship.original_sequence (name text PRIMARY KEY, last_value bigint NOT NULL);
