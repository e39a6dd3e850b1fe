-- An application's optimistic lock is a counter in the row. Two offices can raise it to the same value, so a session that has
-- read the loser passes the lock, and overwrites a winner that it has never seen. Such a winner is kept in the conflict log.

-- Returns the columns that can be such a counter.
CREATE OR REPLACE FUNCTION rowship.list_counter_candidates(relation regclass) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT name FROM rowship.get_columns(relation)
  WHERE NOT is_key AND base_type IN ('smallint', 'integer', 'bigint', 'numeric') AND NOT EXISTS (
    SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = relation AND contype = 'f' AND attname = name);
$$;

-- Returns those of them that are named like one.
CREATE OR REPLACE FUNCTION rowship.list_lock_counters(relation regclass) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT name FROM rowship.list_counter_candidates(relation) name
  WHERE lower(name COLLATE "C") ~ '(version|revision|opt_?lock|(^|_)(rev|ver))(_?(id|no|nr|num|number))?_?$';
$$;

-- Returns whether a session that has read a loser can have passed its lock. That takes a counter with one value in the loser and
-- in winning_row. Without a counter's name, a column counts if the save raises it by 1, or, for a delete, if both sides have equally
-- many edits. saved_row is null for a delete. A deliberate write after a reload is the same statement, so it counts too.
-- A loser with the winner's values, such as a token's release beside its revocation, hides nothing.
-- A row's old losers have lower counters, so only those with the highest versions are read.
CREATE OR REPLACE FUNCTION rowship.is_stale_write(written_table_id int, key_image bytea, winning_version bigint, winning_row jsonb,
  saved_row jsonb, candidate_names text[], counter_names text[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT e.version, e.is_reported, e.losing_row FROM rowship.conflict_entry e
        WHERE e.table_id = written_table_id AND e.key = key_image AND e.is_head ORDER BY e.version DESC LIMIT 16) e,
      LATERAL (SELECT e.losing_row::jsonb OFFSET 0) l (losing_row), unnest(candidate_names) name
    WHERE CASE WHEN e.is_reported AND l.losing_row <> winning_row
      AND jsonb_typeof(winning_row -> name) = 'number' AND l.losing_row -> name = winning_row -> name THEN CASE
      WHEN name = ANY (counter_names) THEN saved_row -> name IS DISTINCT FROM winning_row -> name
      WHEN saved_row IS NULL THEN e.version = winning_version
      ELSE saved_row -> name = to_jsonb((winning_row -> name)::numeric + 1) END END);
END $$;

-- Equals ConflictStore.computeConflictId, so an edit that has also lost at some office is listed once.
CREATE OR REPLACE FUNCTION rowship.compute_conflict_id(table_id int, key_image bytea, origin bigint, counter bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
RETURN (SELECT bit_or(get_byte(digest, byte_index)::bigint << 8 * byte_index) & 9223372036854775807
  FROM sha256(int4send(table_id) || int8send(origin) || int8send(counter) || key_image) digest, generate_series(0, 7) byte_index);

-- Replicates a superseded entry, in the form of rowship.unpublished_conflict.
CREATE OR REPLACE FUNCTION rowship.publish_overwritten_row(relation regclass, table_id int, shape_id int, key_image bytea,
  origin bigint, counter bigint, edited_at timestamptz, row_values jsonb, text_forms jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  entry jsonb := rowship.build_published_entry(relation, 'concurrent_edit', key_image, row_values, row_values, text_forms, shape_id);
BEGIN
  INSERT INTO rowship.replaced_row (conflict_id, resolver_origin, row_index, table_id, origin, edited_at,
    result_epoch, result_version, result_edited_at, resolved_by, keep, row_values)
  SELECT rowship.compute_conflict_id($2, key_image, $5, $6),
    rowship.get_origin(), -1, $2, $5, $7, 0, 0, now(), 'rowship', 'winner', entry
  WHERE rowship.is_publishable(entry) ON CONFLICT DO NOTHING;
END $$;

REVOKE ALL ON FUNCTION rowship.is_stale_write, rowship.publish_overwritten_row FROM PUBLIC;
