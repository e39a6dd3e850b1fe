-- Whether the head office's mode is declared in a comment. An inferred mode ends with the replication of the sequence's table.
ALTER TABLE rowship.head_sequence ADD is_declared boolean NOT NULL DEFAULT false;
