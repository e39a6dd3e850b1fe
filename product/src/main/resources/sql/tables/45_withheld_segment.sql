-- See WithheldSegments. A segment's own row follows those of its chunks, and has the largest int as part_index.
CREATE TABLE rowship.withheld_segment (
  position bigint NOT NULL,
  part_index int NOT NULL,
  checksum bigint,
  bytes bytea NOT NULL,
  PRIMARY KEY (position, part_index)
);
