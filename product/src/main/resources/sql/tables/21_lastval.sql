-- The session's last sequence while lastval() has no value to restore. An ordinary role cannot read it, so lastval() fails.
CREATE UNLOGGED SEQUENCE rowship.missing_lastval MINVALUE ${min_block_offset} MAXVALUE ${max_block_offset} CACHE ${block_size} CYCLE;

GRANT SELECT ON rowship.restored_lastval TO PUBLIC;
