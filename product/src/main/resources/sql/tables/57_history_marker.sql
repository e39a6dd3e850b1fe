-- The markers that this office has created or learned. arrival_index counts those of each creator from 1.
CREATE TABLE rowship.history_marker (
  marker_id bigint PRIMARY KEY,
  creator_id int NOT NULL,
  arrival_index bigint NOT NULL,
  encoded bytea NOT NULL,
  UNIQUE (creator_id, arrival_index)
);

-- The approved origins whose rows are published even if the table still has their values.
CREATE TABLE rowship.disputed_adoption (origin bigint PRIMARY KEY REFERENCES rowship.approved_adoption ON DELETE CASCADE);

ALTER TABLE rowship.own_history DROP CONSTRAINT own_history_kind_check, ADD CHECK (kind IN ('CHECKED', 'DISCARDED', 'MARKED', 'REUSED'));
