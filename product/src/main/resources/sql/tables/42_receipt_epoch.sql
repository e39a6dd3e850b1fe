-- Like confirmed_receipt, which keeps the receipts of release 0.2.0. See rowship.get_crash_epoch.
-- Waiting calls of that release lock their table until the agent confirms them, so an upgrade cannot alter it.
CREATE TABLE rowship.confirmed_epoch_receipt (LIKE rowship.confirmed_receipt, crash_epoch bigint NOT NULL,
  PRIMARY KEY (origin, destination, crash_epoch));
