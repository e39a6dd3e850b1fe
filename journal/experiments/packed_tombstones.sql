-- Measures tombstones in packed chunks, for journal/packed-tombstones.md. Run it with psql in an empty database.
\set key_count 1000000
\set chunk_key_count 256
SET jit = off;

CREATE TABLE tombstone (
  origin bigint, counter bigint, version bigint, edited_at timestamptz, token_epoch int, token_holder int, compact_key bytea PRIMARY KEY, new_key text);

-- Each array is a byte string of fixed-width offsets from its minimum. So SQL reads one element without a decompressor,
-- and TOAST compresses what repeats.
CREATE TYPE packed_array AS (minimum bigint, width int, offsets bytea);
CREATE TABLE chunk (
  last_key bytea PRIMARY KEY, key_count int, key_prefix bytea, key_suffixes bytea,
  origins bigint[], origin_indexes packed_array, counters packed_array, versions packed_array, edit_times packed_array
) WITH (toast_tuple_target = 8000);

CREATE FUNCTION pack_array(numbers bigint[]) RETURNS packed_array LANGUAGE sql IMMUTABLE AS $$
  SELECT minimum, width, (SELECT string_agg(substr(int8send(n - minimum), 9 - width), '' ORDER BY index) FROM unnest(numbers) WITH ORDINALITY u (n, index))
  FROM (SELECT min(n), length(ltrim(int8send(max(n) - min(n)), '\x00')) FROM unnest(numbers) n) m (minimum, width) $$;

CREATE FUNCTION read_element(packed packed_array, index int) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN (packed).minimum + ('x' || lpad(encode(substr((packed).offsets, index * (packed).width + 1, (packed).width), 'hex'), 16, '0'))::bit(64)::bigint;

CREATE FUNCTION pack_tombstones(chunk_key_count int) RETURNS void LANGUAGE sql AS $$
  INSERT INTO chunk SELECT keys[cardinality(keys)], cardinality(keys), substr(keys[1], 1, prefix_length),
    (SELECT string_agg(substr(key, prefix_length + 1), '' ORDER BY key) FROM unnest(keys) key), distinct_origins,
    pack_array(ARRAY(SELECT array_position(distinct_origins, origin)::int8 FROM unnest(origins) origin)),
    pack_array(counters), pack_array(versions), pack_array(edit_times)
  FROM (SELECT array_agg(compact_key ORDER BY compact_key) AS keys, array_agg(DISTINCT origin) AS distinct_origins,
      array_agg(origin ORDER BY compact_key) AS origins, array_agg(counter ORDER BY compact_key) AS counters,
      array_agg(version ORDER BY compact_key) AS versions, array_agg((extract(epoch FROM edited_at) * 1e6)::int8 ORDER BY compact_key) AS edit_times
    FROM (SELECT *, (row_number() OVER (ORDER BY compact_key) - 1) / chunk_key_count AS chunk_index FROM tombstone) t GROUP BY chunk_index) c,
    LATERAL (SELECT max(n) FROM generate_series(0, length(keys[1]) - 1) n WHERE substr(keys[1], 1, n) = substr(keys[cardinality(keys)], 1, n)) p (prefix_length) $$;

CREATE FUNCTION find_stored_version(key bytea) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT version FROM tombstone WHERE compact_key = key);
END $$;

-- What an insert would run after it has found no ordinary tombstone. Keys have one length here.
CREATE FUNCTION find_packed_version(key bytea) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
  candidate record;
  suffix bytea;
  low int := 0;
  high int;
BEGIN
  SELECT key_count, key_prefix, key_suffixes, versions INTO candidate FROM chunk WHERE last_key >= key ORDER BY last_key LIMIT 1;
  IF NOT FOUND OR substr(key, 1, length(candidate.key_prefix)) <> candidate.key_prefix THEN
    RETURN NULL;
  END IF;
  suffix := substr(key, length(candidate.key_prefix) + 1);
  high := candidate.key_count - 1;
  WHILE low < high LOOP
    IF substr(candidate.key_suffixes, (low + high) / 2 * length(suffix) + 1, length(suffix)) < suffix THEN
      low := (low + high) / 2 + 1;
    ELSE
      high := (low + high) / 2;
    END IF;
  END LOOP;
  RETURN CASE WHEN substr(candidate.key_suffixes, low * length(suffix) + 1, length(suffix)) = suffix THEN read_element(candidate.versions, low) END;
END $$;

CREATE FUNCTION time_lookups(function_name text, keys bytea[]) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
  started_at timestamptz := clock_timestamp();
BEGIN
  EXECUTE format('SELECT count(%I(key)) FROM unnest($1) key', function_name) USING keys;
  RETURN round(extract(epoch FROM clock_timestamp() - started_at) * 1e6 / cardinality(keys), 1);
END $$;

-- new_key_sql is a key that an application inserts later. The times are microseconds for each key, the lowest of three runs.
CREATE FUNCTION measure_workload(key_count int, chunk_key_count int, columns_sql text, new_key_sql text,
  OUT stored_bytes numeric, OUT packed_bytes numeric, OUT wrong_count bigint, OUT stored_miss_time numeric, OUT packed_miss_time numeric,
  OUT stored_hit_time numeric, OUT packed_hit_time numeric) LANGUAGE plpgsql AS $$
DECLARE
  old_keys bytea[];
  new_keys bytea[];
BEGIN
  TRUNCATE tombstone, chunk;
  EXECUTE format('INSERT INTO tombstone (token_epoch, token_holder, origin, counter, version, edited_at, compact_key)
    SELECT 0, 0, %s FROM generate_series(1::int8, %s) n', columns_sql, key_count);
  PERFORM pack_tombstones(chunk_key_count);
  ANALYZE tombstone, chunk;
  stored_bytes := round(pg_total_relation_size('tombstone')::numeric / key_count, 1);
  packed_bytes := round(pg_total_relation_size('chunk')::numeric / key_count, 1);
  old_keys := ARRAY(SELECT compact_key FROM tombstone ORDER BY random() LIMIT 20000);
  EXECUTE format('SELECT array_agg(%s) FROM generate_series(1::int8, 20000) n', new_key_sql) INTO new_keys;
  SELECT count(*) INTO wrong_count FROM unnest(old_keys || new_keys) key WHERE find_packed_version(key) IS DISTINCT FROM find_stored_version(key);
  SELECT min(time_lookups('find_stored_version', new_keys)), min(time_lookups('find_packed_version', new_keys)),
    min(time_lookups('find_stored_version', old_keys)), min(time_lookups('find_packed_version', old_keys))
  INTO stored_miss_time, packed_miss_time, stored_hit_time, packed_hit_time FROM generate_series(1, 3);
END $$;

SELECT name, m.* FROM (VALUES
  ('bigint, purged in key order', $$1::int8 << 48, n, 2, '2026-01-01'::timestamptz + n / 10000 * interval '1 day', int8send(n)$$, 'int8send(n + 9e9::int8)'),
  ('bigint, single deletes at 40 offices', $$(1 + random() * 39)::int8 << 48, random() * 1e8, 2 + random() * 5,
    '2026-01-01'::timestamptz + random() * interval '365 days', int8send(n * 10)$$, 'int8send(n + 9e9::int8)'),
  ('random uuid, purged by day', $$1::int8 << 48, n, 2, '2026-01-01'::timestamptz + n / 10000 * interval '1 day', uuid_send(gen_random_uuid())$$,
    'uuid_send(gen_random_uuid())')) workload (name, columns_sql, new_key_sql),
  measure_workload(:key_count, :chunk_key_count, columns_sql, new_key_sql) m;
