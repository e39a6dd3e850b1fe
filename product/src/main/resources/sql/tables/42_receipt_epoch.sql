-- See rowship.get_crash_epoch. A receipt of release 0.2.0 has none, which counts as 0.
ALTER TABLE rowship.confirmed_receipt ADD crash_epoch bigint NOT NULL DEFAULT 0,
  DROP CONSTRAINT confirmed_receipt_pkey, ADD PRIMARY KEY (origin, destination, crash_epoch);
