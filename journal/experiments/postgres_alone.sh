#!/usr/bin/env bash
# Times the heavy workload's 2 million changes without Rowship: 4 connections, sorted batches of 1,000.
# Usage: postgres_alone.sh URL. It damages that office of 12 million rows, whose agent must be stopped.
set -euo pipefail
psql -q "$1" -c CHECKPOINT
select_numbers() { echo "ARRAY(SELECT i * 7416407 % 12000000 + 1 FROM generate_series($1 + b * $2::bigint, $1 + (b + 1) * $2 - 1) i)"; }
SECONDS=0
for index in 0 1 2 3; do
  psql -q "$1" -c "SET session_replication_role = replica; SET synchronous_commit = off; SET enable_seqscan = off;
    SET enable_bitmapscan = off; SET jit = off" -c "DO \$\$ BEGIN FOR b IN $((index * 500))..$((index * 500 + 499)) LOOP
      UPDATE shipment SET status = 'delivered', destination_depot = (destination_depot + 1) % 40, updated_at = now()
      WHERE id = ANY ($(select_numbers 8000000 600));
      WITH deleted AS (DELETE FROM shipment WHERE id = ANY ($(select_numbers 10000000 200)) RETURNING *)
      INSERT INTO shipment SELECT 100000000 + b * 200 + row_number() OVER (), customer_id, tracking_code, origin_depot,
        destination_depot, status, weight_kg, price, note, updated_at, revision, $(psql -At "$1" -c "SELECT string_agg(attname, ',' ORDER BY attnum)
          FROM pg_attribute WHERE attrelid = 'shipment'::regclass AND attname ~ '^_'") FROM deleted;
      COMMIT;
    END LOOP; END \$\$" &
done
wait
echo "$SECONDS s"
