-- The modes that the head office has sent with its schema, or with "table add". A name need not exist yet.
CREATE TABLE rowship.head_sequence (name text PRIMARY KEY, mode text NOT NULL);

-- The counter of each ranged sequence that the agent has last seen, and the incarnation in which it did.
-- stale_counters are those that the sequence may have given twice, before it was advanced in that or an earlier incarnation.
CREATE TABLE rowship.sequence_position (
  sequence regclass PRIMARY KEY,
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  stale_counters int8multirange NOT NULL DEFAULT '{}'
);

-- The counter to which the incarnation range_origin has advanced the ranged sequences.
CREATE SEQUENCE rowship.range_floor MINVALUE 0;

-- The most that a sequence had then moved beyond its row in sequence_position.
CREATE SEQUENCE rowship.unrecorded_span MINVALUE 0;

CREATE SEQUENCE rowship.narrow_key_counter;

-- An installation of format 3 has recorded no value for a sequence that had given none. Earlier formats have recorded nothing.
INSERT INTO rowship.original_sequence
SELECT format('%s.%I', relnamespace::regnamespace, relname), 0 FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid, rowship.local_state
WHERE seqmin = office_id::int8 << 51 AND format_version = 3 AND NOT EXISTS (SELECT FROM rowship.installed_script WHERE name LIKE 'upgrade/%')
ON CONFLICT DO NOTHING;
