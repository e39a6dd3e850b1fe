-- Whether hidden has the IDs of rows that anti-entropy has delivered to this office, and that the peer may still lack.
ALTER TABLE rowship.comparison_request ADD COLUMN is_repair boolean NOT NULL DEFAULT false;
