-- The samples of neighbors' changes that have left the log. See NeighborSampleArchive.
CREATE TABLE rowship.sample_batch (
  -- The size of all batches so far, including this one and the deleted ones.
  byte_total bigint PRIMARY KEY,
  origin bigint NOT NULL,
  first_counter bigint NOT NULL,
  last_counter bigint NOT NULL,
  encoded bytea NOT NULL
);
CREATE INDEX sample_batch_counter ON rowship.sample_batch (origin, first_counter);
