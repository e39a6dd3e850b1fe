-- An application's optimistic lock is a counter in the row. Two offices can raise it to the same value, so a session that has
-- read the loser passes the lock, and overwrites a winner that it has never seen. Such a winner is kept in the conflict log.

-- Returns the integer columns that are named like such a counter.
CREATE OR REPLACE FUNCTION rowship.list_lock_counters(relation regclass) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT name FROM rowship.get_columns(relation)
  WHERE NOT is_key AND base_type IN ('smallint', 'integer', 'bigint', 'numeric')
    AND lower(name COLLATE "C") ~ '(version|revision|opt_?lock|(^|_)(rev|ver))(_?(id|no|nr|num|number))?_?$';
$$;

-- Returns whether saved_row has the signs of a save of losing_row: it raises a counter that has one value in both sides, keeps none
-- of the winner's other values, and restores one of the loser's. A deliberate return to the loser's values has them too.
CREATE OR REPLACE FUNCTION rowship.is_stale_save(losing_row jsonb, winning_row jsonb, saved_row jsonb, counter_names text[]) RETURNS boolean
LANGUAGE sql IMMUTABLE
RETURN EXISTS (SELECT FROM unnest(counter_names) name WHERE losing_row -> name = winning_row -> name AND saved_row -> name <> winning_row -> name)
  AND (SELECT bool_and(saved_row -> key <> value) AND bool_or(saved_row -> key = losing_row -> key)
    FROM jsonb_each(winning_row) WHERE value <> losing_row -> key
      -- The log has a composite value as an object, and winning_row as text.
      AND (jsonb_typeof(value) = jsonb_typeof(losing_row -> key) OR 'null' IN (value, losing_row -> key)));

-- Replicates a superseded entry, in the form of rowship.unpublished_conflict.
CREATE OR REPLACE FUNCTION rowship.publish_overwritten_row(relation regclass, table_id int, shape_id int, key_image bytea,
  origin bigint, counter bigint, edited_at timestamptz, row_values jsonb, text_forms jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  entry jsonb := rowship.build_published_entry(relation, 'concurrent_edit', key_image, row_values, row_values, text_forms, shape_id);
BEGIN
  INSERT INTO rowship.replaced_row (conflict_id, resolver_origin, row_index, table_id, origin, edited_at,
    result_epoch, result_version, result_edited_at, resolved_by, keep, row_values)
  SELECT ('x' || left(md5(int4send($2) || key_image || int8send($5) || int8send($6)), 16))::bit(64)::bigint & 9223372036854775807,
    rowship.get_origin(), -1, $2, $5, $7, 0, 0, now(), 'rowship', 'winner', entry
  WHERE rowship.is_publishable(entry) ON CONFLICT DO NOTHING;
END $$;

REVOKE ALL ON FUNCTION rowship.publish_overwritten_row FROM PUBLIC;
