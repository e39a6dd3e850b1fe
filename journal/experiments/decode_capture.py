#!/usr/bin/env python3
"""Compares the outbox with a prototype that decodes the table itself. See journal/capture.md.

Each variant is a restored dump of one office, so no agent runs. Only updates are implemented.
Usage: PYTHONPATH=benchmarks journal/experiments/decode_capture.py [CLUSTER_UP_OPTION...]
"""
import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from two_offices import UPDATE, create_systems, run_pgbench, run_sql

ROW_COUNT = 200_000
DROP_CAPTURE = 'DROP TRIGGER "!rowship_capture" ON shipment; ALTER PUBLICATION rowship_outbox SET TABLE shipment;' \
    "ALTER PUBLICATION rowship_outbox SET (publish = 'insert, update, delete');"
STAMP_BASE = """
ALTER TABLE shipment ADD _base_origin bigint, ADD _base_counter bigint;
DO $$ BEGIN EXECUTE (SELECT replace(pg_get_functiondef(tgfoid), 'NEW._version := OLD._version + 1;',
    'NEW._version := OLD._version + 1; NEW._base_origin := OLD._origin; NEW._base_counter := OLD._origin_counter;')
  FROM pg_trigger WHERE tgrelid = 'shipment'::regclass AND tgname = '~rowship_stamp'); END $$;"""
VARIANTS = {
    "plain": DROP_CAPTURE + 'DROP TRIGGER "~rowship_stamp" ON shipment',
    "outbox": "",
    "base_in_row": DROP_CAPTURE + STAMP_BASE,
    "identity_full": DROP_CAPTURE + "ALTER TABLE shipment REPLICA IDENTITY FULL",
}
SCRIPT = f"\\set id random(1, {ROW_COUNT})\n{UPDATE} WHERE id = :id;\n"
DECODE = """SELECT count(*) FILTER (WHERE get_byte(data, 0) IN (ascii('I'), ascii('U')))
FROM pg_logical_slot_get_binary_changes('experiment', NULL, NULL,
  'proto_version', '1', 'publication_names', 'rowship_outbox', 'binary', 'true')"""


def measure_variant(url: str) -> str:
    durable_rate = run_pgbench(url, SCRIPT, "-T", 3)
    start_lsn = run_sql(url, "SELECT lsn FROM pg_create_logical_replication_slot('experiment', 'pgoutput')")[0][0]
    asynchronous_rate = run_pgbench(url + "?options=-csynchronous_commit%3Doff", SCRIPT, "-t", ROW_COUNT // 8)
    run_sql(url, f"{UPDATE} WHERE id = 0")  # Flushes the WAL.
    wal_bytes = run_sql(url, f"SELECT pg_current_wal_lsn() - '{start_lsn}'")[0][0]
    start_time = time.monotonic()
    row_count = run_sql(url, DECODE)[0][0]
    decode_rate = row_count / (time.monotonic() - start_time)
    run_sql(url, "SELECT pg_drop_replication_slot('experiment')")
    if row_count != ROW_COUNT + 1:
        raise RuntimeError(f"decoded {row_count} rows, expected {ROW_COUNT + 1}")
    return f"durable={durable_rate:.0f}/s async={asynchronous_rate:.0f}/s wal={wal_bytes / row_count:.0f}B decode={decode_rate:.0f}/s"


def main() -> None:
    arguments = argparse.Namespace(rows=ROW_COUNT, skip_native=True, cluster_option=sys.argv[1:])
    with tempfile.TemporaryDirectory() as work_directory:
        Path(work_directory).chmod(0o755)
        with create_systems(Path(work_directory), arguments) as systems:
            source_url = systems[0].urls[0]
            dump = subprocess.run(["pg_dump", source_url], check=True, stdout=subprocess.PIPE).stdout
            urls = {name: source_url.rsplit("/", 1)[0] + "/" + name for name in VARIANTS}
            for name, url in urls.items():
                run_sql(source_url, f"CREATE DATABASE {name}")
                subprocess.run(["psql", "-q", url], input=dump, check=True, stdout=subprocess.DEVNULL)
                run_sql(url, "SET session_replication_role = replica;" + VARIANTS[name])
                run_sql(url, "VACUUM ANALYZE shipment")
            for _ in range(3):
                for name, url in urls.items():
                    print(name, measure_variant(url), flush=True)


if __name__ == "__main__":
    main()
