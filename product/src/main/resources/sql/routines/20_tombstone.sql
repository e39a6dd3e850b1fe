-- Access to tombstones for SQL that is the same for every table. TombstoneTable generates the rest.

-- Removes the column count and the first column's type from a key image, and its length if it is an integer.
CREATE OR REPLACE FUNCTION rowship.get_compact_key(key_image bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN substr(key_image, CASE WHEN substr(key_image, 5, 4) = oidsend('int8'::regtype) THEN 13 ELSE 9 END);

CREATE OR REPLACE FUNCTION rowship.find_tombstone(table_id bigint, key_image bytea)
RETURNS TABLE (origin bigint, counter bigint, version bigint, edited_at timestamptz, token_epoch int, token_holder int)
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  RETURN QUERY EXECUTE format('SELECT origin, counter, version, edited_at, token_epoch, token_holder
    FROM rowship.tombstone_%s WHERE compact_key = $1', table_id) USING rowship.get_compact_key(key_image);
END $$;

REVOKE ALL ON FUNCTION rowship.get_compact_key, rowship.find_tombstone(bigint, bytea) FROM PUBLIC;
