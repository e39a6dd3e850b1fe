-- Rows that break a constraint only together with another office's rows, and rows that a repair replaced.

-- An eviction holds the values of a row whose stamp is in rowship.tombstone; is_head is false once a later
-- change has replaced it. An orphan is also in its table. Each office derives these entries from its rows.
CREATE TABLE rowship.violation (
  LIKE rowship.conflict_entry INCLUDING DEFAULTS,
  cause text NOT NULL CHECK (cause IN ('eviction', 'orphan', 'repair')),
  is_exclusion boolean NOT NULL DEFAULT false,
  -- The key and the change ID of each row that collides with an evicted one, in descending rank.
  colliders jsonb NOT NULL DEFAULT '[]',
  -- What the office must have applied before it reports the entry.
  frontier bytea NOT NULL DEFAULT '\x00',
  PRIMARY KEY (table_id, cause, key, origin, counter)
);
ALTER TABLE rowship.violation DROP conflict_id;
ALTER TABLE rowship.violation
  ADD conflict_id bigint NOT NULL GENERATED ALWAYS AS (
    ('x' || left(md5(cause || md5(int4send(table_id) || key || int8send(origin) || int8send(counter))), 16))::bit(64)::bigint
      & 9223372036854775807) STORED,
  ADD kind text NOT NULL GENERATED ALWAYS AS (CASE WHEN cause = 'orphan' THEN 'foreign_key_violation'
    WHEN cause = 'repair' THEN 'repair' WHEN is_exclusion THEN 'exclusion_violation' ELSE 'unique_violation' END) STORED;
CREATE INDEX ON rowship.violation (conflict_id);
CREATE INDEX ON rowship.violation (cause, table_id, key) WHERE is_head;
CREATE INDEX ON rowship.violation (detected_at) WHERE is_head AND NOT is_reported;

CREATE VIEW rowship.conflict_log AS
SELECT conflict_id, table_id, key, origin, edited_at, detected_at, 'concurrent_edit'::text AS kind, is_head, is_reported,
  row_key, losing_row::jsonb, exact_values::jsonb, NULL::jsonb AS colliders
FROM rowship.conflict_entry
UNION ALL
SELECT conflict_id, table_id, key, origin, edited_at, detected_at, kind, is_head, is_reported,
  row_key, losing_row::jsonb, exact_values::jsonb, CASE WHEN cause = 'eviction' THEN colliders END
FROM rowship.violation;

-- What apply transactions may have violated: the keys of rows that they wrote, or the values that they removed
-- from the columns that foreign_key references. table_id is the table that has the constraint.
CREATE TABLE rowship.pending_check (
  check_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  -- If set, the check runs again once each transaction up to this one has ended.
  repeat_after xid8,
  table_id int NOT NULL,
  item_count int NOT NULL,
  foreign_key text,
  frontier bytea NOT NULL,
  keys bytea[],
  removed_values jsonb
);
ALTER TABLE rowship.pending_check ALTER keys SET STORAGE EXTERNAL;

-- Keeping the winner deletes the evicted row, which would otherwise return when its collider goes away.
CREATE FUNCTION rowship.delete_evicted_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  evicted record;
BEGIN
  SELECT v.*, r.relation INTO evicted
  FROM rowship.violation v JOIN rowship.replicated_table r USING (table_id)
    JOIN rowship.tombstone t USING (table_id, key, origin, counter)
  WHERE v.conflict_id = NEW.conflict_id AND v.cause = 'eviction' AND t.placeholder_counter IS NULL FOR UPDATE OF t;
  IF NOT FOUND THEN
    RETURN NULL;
  ELSIF evicted.token_holder <> 0
      AND NOT (evicted.token_holder = rowship.get_office_id() AND rowship.is_token_usable(evicted.origin, evicted.counter)) THEN
    PERFORM rowship.raise_token_error(evicted.relation, evicted.row_key, evicted.token_holder);
  END IF;
  PERFORM rowship.capture_delete(evicted.table_id, evicted.shape_id, evicted.key, evicted.relation,
    evicted.origin, evicted.counter, evicted.version, evicted.token_holder, evicted.token_epoch);
  RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION rowship.delete_evicted_row FROM PUBLIC;
CREATE TRIGGER delete_evicted_row AFTER INSERT ON rowship.resolution
  FOR EACH ROW WHEN (NEW.keep = 'winner') EXECUTE FUNCTION rowship.delete_evicted_row();
