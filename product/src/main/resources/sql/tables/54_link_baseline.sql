-- For each neighbor whose link has not opened since an agent's start, the changes that it can have got from this office.
CREATE TABLE rowship.link_baseline (peer_id int PRIMARY KEY, encoded bytea NOT NULL);
