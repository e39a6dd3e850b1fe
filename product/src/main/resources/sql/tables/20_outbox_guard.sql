-- See OutboxGuard. The agent updates the row, and increments the number in the name.
CREATE TABLE rowship.outbox_guard_0 (generation bigint NOT NULL) WITH (autovacuum_enabled = false);
INSERT INTO rowship.outbox_guard_0 VALUES (0);
