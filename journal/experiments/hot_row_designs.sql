-- The serial time of one batch of hot-row-audit in each design. Run it as a superuser at the depot of a kept cluster.
SET session_replication_role = replica; SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan; SET jit = off;
CREATE TEMP TABLE timing (design text, parallel_micros float, serial_micros float);
CREATE FUNCTION pg_temp.mark_time() RETURNS int LANGUAGE sql RETURN length(set_config('probe.time', clock_timestamp()::text, true));
CREATE FUNCTION pg_temp.nest(k int, ids bigint[]) RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int; t tid;
BEGIN
  IF k = 0 THEN RETURN pg_temp.mark_time(); END IF;
  WITH w0 AS (UPDATE shipment SET status = 'x', destination_depot = destination_depot + 1, _version = 5 FROM unnest(ids[k * 4 + 1 : k * 4 + 3]) u (i) WHERE id = i RETURNING 1),
    w1 AS (INSERT INTO shipment (id, customer_id, tracking_code, origin_depot, destination_depot, status, weight_kg, price, note, updated_at)
      VALUES (-k, k, 'x', 1, k % 40, 'x', 1, 1, repeat('x', 128), now()) RETURNING 1),
    w2 AS (DELETE FROM shipment WHERE id = ids[k * 4 + 4] RETURNING 1)
  SELECT pg_temp.nest(k - 1 + 0 * c::int, ids) INTO n FROM (SELECT (SELECT count(*) FROM w0) + (SELECT count(*) FROM w1) + (SELECT count(*) FROM w2) c OFFSET 0) s;
  UPDATE rate SET revision = k, price_per_kg = 1, _version = k WHERE id = 1 AND ctid = current_setting('probe.tid')::tid RETURNING ctid INTO t;
  n := length(set_config('probe.tid', t::text, true));
  RETURN n;
END $$;
DO $$
DECLARE ids bigint[]; start timestamptz; middle timestamptz; finish timestamptz; t tid; design text; runs int := 130;
BEGIN
  FOR round IN 1..25 LOOP FOREACH design IN ARRAY '{loop,nested,triggers only,hot row only}'::text[] LOOP
    ids := ARRAY(SELECT id FROM shipment TABLESAMPLE BERNOULLI (1) LIMIT 600 FOR UPDATE);
    BEGIN
      t := (SELECT ctid FROM rate WHERE id = 1);
      PERFORM set_config('probe.tid', t::text, true), pg_temp.mark_time();
      start := clock_timestamp();
      IF design = 'nested' THEN PERFORM pg_temp.nest(runs, ids);
      ELSIF design = 'triggers only' THEN
        WITH w AS (UPDATE shipment SET status = 'x' WHERE id = ANY (ids) RETURNING 1) SELECT pg_temp.mark_time() INTO runs FROM (SELECT count(*) FROM w) s; runs := 100;
      ELSE FOR k IN 1..runs LOOP
        IF design = 'loop' THEN
          FOR j IN 1..3 LOOP UPDATE shipment SET status = 'x', destination_depot = destination_depot + 1, _version = 5 WHERE id = ids[k * 4 + j]; END LOOP;
          INSERT INTO shipment (id, customer_id, tracking_code, origin_depot, destination_depot, status, weight_kg, price, note, updated_at) VALUES (-k, k, 'x', 1, k % 40, 'x', 1, 1, repeat('x', 128), now());
          DELETE FROM shipment WHERE id = ids[k * 4 + 4];
        END IF;
        UPDATE rate SET revision = k, price_per_kg = 1, _version = k WHERE id = 1 AND ctid = t RETURNING ctid INTO t;
      END LOOP; END IF;
      finish := clock_timestamp(); middle := current_setting('probe.time');
      RAISE SQLSTATE 'RS999';
    EXCEPTION WHEN SQLSTATE 'RS999' THEN NULL;
    END;
    INSERT INTO timing VALUES (design, extract(epoch FROM middle - start) * 1e6 / runs / 6, extract(epoch FROM finish - middle) * 1e6 / runs / 6);
    runs := 130;
  END LOOP; END LOOP;
END $$;
SELECT design, round(percentile_disc(0.5) WITHIN GROUP (ORDER BY parallel_micros)) AS parallel, round(percentile_disc(0.5) WITHIN GROUP (ORDER BY serial_micros)::numeric, 1) AS serial FROM timing GROUP BY 1 ORDER BY 1;
