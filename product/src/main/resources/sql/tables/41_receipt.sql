-- Applications draw receipt numbers, which the agent sees at once because sequences are not transactional.
CREATE SEQUENCE rowship.receipt_counter;

-- All transactions that committed before this receipt number was drawn have reached the destination.
CREATE TABLE rowship.confirmed_receipt (
  origin bigint NOT NULL,
  destination text NOT NULL CHECK (destination IN ('parent', 'head')),
  last_number bigint NOT NULL,
  PRIMARY KEY (origin, destination)
);
