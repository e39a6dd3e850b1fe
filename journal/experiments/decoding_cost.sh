#!/usr/bin/env bash
# Prints the CPU seconds of each way to pass over the WAL of 300,000 applied changes, three times.
# Usage: decoding_cost.sh POSTGRES_BIN PORT, as a user other than root.
set -euo pipefail
bin=$1 directory=$(mktemp -d)
export PGHOST=$directory PGPORT=$2 PGDATABASE=postgres
trap '"$bin/pg_ctl" -s -D "$directory" -m immediate stop; rm -rf "$directory"' EXIT
"$bin/initdb" -N -A trust --locale=C -D "$directory" >/dev/null
"$bin/pg_ctl" -s -D "$directory" -l "$directory/log" start -o "-k $directory -h '' -c wal_level=logical -c fsync=off \
  -c shared_buffers=1GB -c max_wal_size=4GB -c wal_compression=lz4 -c jit=off"
psql -qAt -v ON_ERROR_STOP=1 >/dev/null <<'SQL'
CREATE TABLE shipment AS SELECT i::bigint id, i % 90000 customer, i % 40 depot, repeat(md5(i::text), 3) label,
  encode(sha512(int4send(i)), 'hex') note FROM generate_series(1, 1800000) i;
ALTER TABLE shipment ADD PRIMARY KEY (id); CREATE INDEX ON shipment (customer); CREATE INDEX ON shipment (depot);
CREATE TABLE outbox (id int); CREATE PUBLICATION p FOR TABLE outbox; VACUUM ANALYZE shipment; CHECKPOINT;
SELECT pg_create_logical_replication_slot(plugin, plugin) FROM unnest('{pgoutput,test_decoding}'::name[]) plugin;
SELECT pg_replication_origin_create('apply'); SELECT pg_replication_origin_session_setup('apply');
CREATE FUNCTION get_keys(first_index bigint, key_count int) RETURNS bigint[]
  RETURN ARRAY(SELECT (first_index + i) * 1112461 % 1800000 FROM generate_series(1, key_count) i);
CREATE FUNCTION read_cpu_seconds() RETURNS numeric RETURN round(split_part(pg_read_file('/proc/self/stat'), ' ', 14)::numeric / 100
  + split_part(pg_read_file('/proc/self/stat'), ' ', 15)::numeric / 100, 2);
DO $$ BEGIN FOR b IN 0..299 LOOP
  UPDATE shipment SET depot = depot + 1 WHERE id = ANY ((SELECT get_keys(b * 600, 600))::bigint[]);
  WITH deleted AS (DELETE FROM shipment WHERE id = ANY ((SELECT get_keys(900000 + b * 200, 200))::bigint[]) RETURNING *)
  INSERT INTO shipment SELECT 9000000 + b * 200 + row_number() OVER (), customer, depot, label, note FROM deleted;
  COMMIT;
END LOOP; END $$;
SQL
measure_query() {
  echo "SELECT read_cpu_seconds() start \gset
    SELECT count(*) FROM $2 \gset
    SELECT '$1', read_cpu_seconds() - :start" | psql -qAt
}
pgoutput="pg_logical_slot_peek_binary_changes('pgoutput', NULL, NULL, 'proto_version', '2', 'publication_names', 'p'"
psql -Atc "SELECT pg_size_pretty(max(pg_current_wal_lsn() - restart_lsn)) FROM pg_replication_slots"
for _ in 1 2 3; do
  measure_query pgoutput "$pgoutput)"
  [[ $("$bin/postgres" -V) == *' 15.'* ]] || measure_query 'origin none' "$pgoutput, 'origin', 'none')"
  measure_query only-local "pg_logical_slot_peek_changes('test_decoding', NULL, NULL, 'only-local', 'on')"
  measure_query fast-forward "pg_copy_logical_replication_slot('pgoutput', 'copy', true) s, pg_replication_slot_advance(s.slot_name, pg_current_wal_lsn())"
done
