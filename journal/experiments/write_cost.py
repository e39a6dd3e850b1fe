#!/usr/bin/env python3
"""Compares the cost of writes to a replicated and a plain table, with both offices' agents running.

Prints the median and the range of each ratio, and fails if the copies differ. Needs psycopg2 and Linux.
"""
import argparse
import contextlib
import io
import json
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psycopg2

CLIENT_COUNT = 8
NETWORK = "offices:\n  head: {id: 1}\n  depot: {id: 2, parent: head}\ntables:\n  shipment: {}\n"
COLUMNS = "id, customer_id, tracking_code, origin_depot, destination_depot, status, weight_kg, price, note, updated_at"
SCHEMA = """
CREATE TABLE shipment (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tracking_code text NOT NULL,
  origin_depot int NOT NULL, destination_depot int NOT NULL, status text NOT NULL, weight_kg numeric(10,2) NOT NULL,
  price numeric(12,2) NOT NULL, note text, updated_at timestamptz NOT NULL);
CREATE INDEX ON shipment (customer_id);"""
INSERT = f"""INSERT INTO shipment ({COLUMNS})
SELECT n, random() * 500000, 'PF' || upper(left(md5(n::text), 12)), n % 40, random() * 39, 'booked', random() * 900,
  random() * 3000, 'dock ' || n % 97, timestamptz '2026-01-01 UTC' - random() * interval '90 days' FROM """
UPDATE = "UPDATE shipment SET status = 'in_transit', note = 'scan ' || (random() * 1e6)::int, updated_at = now()"
SERVER_SETTINGS = ["shared_buffers=2GB", "max_wal_size=8GB", "checkpoint_timeout=30min", "wal_buffers=64MB"]
TABLES = ("plain", "shipment")
OFFSET_COLUMNS = COLUMNS.replace("id", "id + :offset", 1)
SINGLE_STATEMENTS = {
    "single insert": f"{INSERT}(SELECT :id::bigint AS n) s",
    "single update": f"{UPDATE} WHERE id = :id",
    "single delete": "DELETE FROM shipment WHERE id = :id",
}
BULK_STATEMENTS = {
    "bulk insert": f"INSERT INTO shipment ({COLUMNS}) SELECT {OFFSET_COLUMNS} FROM source",
    "bulk update": "UPDATE shipment SET status = 'in_transit', updated_at = now() WHERE id > :offset",
    "bulk delete": "DELETE FROM shipment WHERE id > :offset",
    "bulk re-insert": f"INSERT INTO shipment ({COLUMNS}) SELECT {OFFSET_COLUMNS} FROM source",
    "copy": f"COPY shipment ({COLUMNS}) FROM STDIN",
}


def run_sql(url: str, statement: str) -> list[tuple]:
    with contextlib.closing(psycopg2.connect(url)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement)
        return cursor.fetchall() if cursor.description else []


def run_pgbench(url: str, script: str, *arguments: object) -> float:
    """Returns transactions per second."""
    command = ["pgbench", "-n", "-M", "prepared", "-c", CLIENT_COUNT, "-j", 4, "-f", "-", *arguments, url]
    output = subprocess.run(list(map(str, command)), input=script, text=True, check=True, stdout=subprocess.PIPE).stdout
    return float(re.findall(r"^tps = ([\d.]+)", output, re.M)[0])


def wait_until_replicated(admin_urls: list[str]) -> None:
    marker = f"marker {time.monotonic_ns()}"
    run_sql(admin_urls[0], f"UPDATE shipment SET note = '{marker}' WHERE id = 0")
    deadline = time.monotonic() + 120
    while run_sql(admin_urls[1], "SELECT note FROM shipment WHERE id = 0") != [(marker,)]:
        if time.monotonic() > deadline:
            raise TimeoutError("the marker did not arrive within 120 s")
        time.sleep(0.05)


def read_cpu_seconds(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def measure_bulk(admin_urls: list[str], url: str, row_count: int, offset: int, samples: dict[str, list[float]]) -> None:
    connection = psycopg2.connect(url)
    connection.autocommit = True
    cursor = connection.cursor()
    copy_data = io.StringIO()
    cursor.copy_expert(f"COPY (SELECT {OFFSET_COLUMNS} FROM source) TO STDOUT".replace(":offset", str(offset + row_count)), copy_data)
    [(sender_id,)] = run_sql(admin_urls[0], "SELECT active_pid FROM pg_replication_slots")
    for name, template in BULK_STATEMENTS.items():
        seconds = {}
        for table in TABLES:
            statement = template.replace("shipment", table).replace(":offset", str(offset))
            sender_start, start_time = read_cpu_seconds(sender_id), time.monotonic()
            if name == "copy":
                cursor.copy_expert(statement, io.StringIO(copy_data.getvalue()), 1 << 16)
            else:
                cursor.execute(statement)
            seconds[table] = time.monotonic() - start_time
            wait_until_replicated(admin_urls)
            samples[f"{name}: WAL sender µs a row, {table}"].append((read_cpu_seconds(sender_id) - sender_start) / row_count * 1e6)
        samples[f"{name}: plain µs a row"].append(seconds["plain"] / row_count * 1e6)
        samples[f"{name}: times slower"].append(seconds["shipment"] / seconds["plain"])
    connection.close()


def measure_single(admin_urls: list[str], url: str, write_count: int, offset: int, samples: dict[str, list[float]]) -> None:
    count = write_count // CLIENT_COUNT
    prefix = f"\\set id {offset} + :client_id * {count} + :done\n\\set done :done + 1\n"
    for name, template in SINGLE_STATEMENTS.items():
        rates = {}
        for table in TABLES:
            rates[table] = run_pgbench(url, prefix + template.replace("shipment", table) + ";\n", "-t", count, "-D", "done=0")
            wait_until_replicated(admin_urls)
        samples[f"{name}: plain transactions/s"].append(rates["plain"])
        samples[f"{name}: percent of plain"].append(100 * rates["shipment"] / rates["plain"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bulk-rows", type=int, default=50_000)
    parser.add_argument("--write-count", type=int, default=24_000, help="transactions for each single-row figure")
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--executable", default="bin/rowship")
    arguments = parser.parse_args()
    samples: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as work_directory, contextlib.ExitStack() as cleanup:
        Path(work_directory).chmod(0o755)
        options = [f"--set={setting}" for setting in SERVER_SETTINGS]
        for name, text in {"config": NETWORK, "schema": SCHEMA, "seed": f"{INSERT} generate_series(0, 0) n"}.items():
            Path(work_directory, name).write_text(text)
            options.append(f"--{name}={work_directory}/{name}")
        directory_option = f"--directory={work_directory}/cluster"
        subprocess.run([arguments.executable, "cluster", "up", directory_option, *options], check=True)
        cleanup.callback(subprocess.run, [arguments.executable, "cluster", "down", directory_option])
        offices = json.loads(Path(work_directory, "cluster", "cluster.json").read_text())["offices"]
        url, admin_urls = offices["head"]["url"], [offices[name]["admin_url"] for name in ("head", "depot")]
        run_sql(url, SCHEMA.replace("shipment", "plain"))
        run_sql(url, f"{SCHEMA} {INSERT} generate_series(1, {arguments.bulk_rows}) n".replace("shipment", "source"))
        run_key_count = arguments.write_count + 2 * arguments.bulk_rows + 1
        offsets = range(1, arguments.run_count * run_key_count, run_key_count)
        for offset in offsets:
            measure_single(admin_urls, url, arguments.write_count, offset, samples)
        for offset in offsets:
            measure_bulk(admin_urls, url, arguments.bulk_rows, offset + arguments.write_count, samples)
        first, second = (run_sql(office_url, f"SELECT sum(hashtextextended(({COLUMNS})::text, 0)) FROM shipment") for office_url in admin_urls)
        if first != second:
            raise RuntimeError(f"the copies differ: {first} and {second}")
    for name, values in samples.items():
        print(f"{name}: {statistics.median(values):.1f} ({min(values):.1f} to {max(values):.1f})")


if __name__ == "__main__":
    main()
