"""Times `partition expire` for journal/partition-expiry.md. Usage: partition_expiry.py DIRECTORY BASE_PORT ROW_COUNT..."""

import contextlib
import itertools
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

import psycopg2

directory, base_port, row_counts = Path(sys.argv[1]), sys.argv[2], [int(text) for text in sys.argv[3:]]
keys = itertools.count()


def run_rowship(*arguments):
    subprocess.run([Path(__file__).parents[2] / "bin/rowship", *arguments, "--directory", directory / "cluster"], check=True, stdout=subprocess.DEVNULL)


def open_cursor(office):
    connection = psycopg2.connect(json.loads((directory / "cluster/cluster.json").read_text())["offices"][office]["admin_url"])
    connection.autocommit = True
    return connection.cursor()


def query_value(cursor, sql):
    cursor.execute(sql)
    return cursor.fetchone()[0]


@contextlib.contextmanager
def run_writer(office, latencies):
    """Inserts into a partition that stays, 50 times a second."""
    is_stopped = threading.Event()

    def insert_rows():
        cursor = open_cursor(office)
        while not is_stopped.wait(0.02):
            started_at = time.time()
            cursor.execute("INSERT INTO scan (id, month) VALUES (%s, -1)", (next(keys),))
            latencies.append(time.time() - started_at)

    thread = threading.Thread(target=insert_rows)
    thread.start()
    yield
    is_stopped.set()
    thread.join()


def wait_until_dropped(cursor, month):
    started_at = time.time()
    while query_value(cursor, f"SELECT to_regclass('scan_{month}') IS NOT NULL"):
        time.sleep(0.02)
    return time.time() - started_at


def measure_expiry(month):
    """The office late has changed a row of the partition, and keeps writing. The office idle has no change."""
    cursors = {office: open_cursor(office) for office in ("head", "idle", "late")}
    size_sql = "SELECT pg_database_size(current_database()) / 1e6::float8"
    sizes = {office: query_value(cursor, size_sql) for office, cursor in cursors.items()}
    latencies = {"head": [], "idle": [0], "late": []}
    seconds = {}
    for office in ("idle", "late"):
        run_rowship("cluster", "link", "cut", office)
    cursors["late"].execute(f"UPDATE scan SET site = 0 WHERE (id, month) = (1, {month})")
    with run_writer("head", latencies["head"]):
        started_at = time.time()
        run_rowship("partition", "expire", f"scan_{month}")
        seconds["head"] = time.time() - started_at
    for office in ("idle", "late"):
        with run_writer(office, latencies[office]) if office == "late" else contextlib.nullcontext():
            healing = threading.Thread(target=run_rowship, args=("cluster", "link", "heal", office))
            healing.start()
            while query_value(cursors[office], "SELECT coalesce(max(version), 0) FROM rowship.migration") <= month:
                time.sleep(0.02)
            seconds[office] = wait_until_dropped(cursors[office], month)
            healing.join()
    run_rowship("wait")
    assert query_value(cursors["idle"], "SELECT count(*) FROM rowship.discarded_value") == month + 1
    for office, cursor in cursors.items():
        print(f"{row_counts[month]} rows, {office}: {seconds[office]:.2f} s, slowest insert {max(latencies[office]):.2f} s,"
              f" {sizes[office]:.1f} MB before, {query_value(cursor, size_sql):.1f} MB after", flush=True)


files = {
    "config": "offices: {head: {id: 1}, idle: {id: 2, parent: head}, late: {id: 3, parent: head}}\ntables: {scan: {}}",
    "schema": "CREATE TABLE scan (id bigint, month int, site int DEFAULT 7, PRIMARY KEY (id, month)) PARTITION BY RANGE (month);"
    "CREATE TABLE scan_current PARTITION OF scan FOR VALUES FROM (-1) TO (0);"
    + "".join(f"CREATE TABLE scan_{month} PARTITION OF scan FOR VALUES FROM ({month}) TO ({month + 1});" for month in range(len(row_counts))),
    "seed": "".join(f"INSERT INTO scan SELECT generate_series(1, {count}), {month};" for month, count in enumerate(row_counts)),
}
directory.mkdir()
for name, text in files.items():
    (directory / name).write_text(text)
try:
    run_rowship("cluster", "up", f"--base-port={base_port}", *(f"--{name}={directory / name}" for name in files))
    for month in range(len(row_counts)):
        measure_expiry(month)
    run_rowship("verify")
finally:
    run_rowship("cluster", "down")
