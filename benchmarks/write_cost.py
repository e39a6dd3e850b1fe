#!/usr/bin/env python3
"""Compares the cost of writes to a replicated and a plain table, with both offices' agents running.

Prints the median and the range of each ratio, and fails if the copies differ. Needs psycopg2 and Linux.
"""
import argparse
import io
import json
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psycopg2

from two_offices import CLIENT_COUNT, COLUMNS, INSERT, SCHEMA, UPDATE, System, create_systems, run_pgbench, run_sql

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


def read_cpu_seconds(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def measure_bulk(system: System, url: str, row_count: int, offset: int, samples: dict[str, list[float]]) -> None:
    connection = psycopg2.connect(url)
    connection.autocommit = True
    cursor = connection.cursor()
    copy_data = io.StringIO()
    cursor.copy_expert(f"COPY (SELECT {OFFSET_COLUMNS} FROM source) TO STDOUT".replace(":offset", str(offset + row_count)), copy_data)
    [(sender_id,)] = run_sql(system.urls[0], "SELECT active_pid FROM pg_replication_slots")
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
            system.wait_for_marker(system.write_marker())
            samples[f"{name}: WAL sender µs a row, {table}"].append((read_cpu_seconds(sender_id) - sender_start) / row_count * 1e6)
        samples[f"{name}: plain µs a row"].append(seconds["plain"] / row_count * 1e6)
        samples[f"{name}: times slower"].append(seconds["shipment"] / seconds["plain"])
    connection.close()


def measure_single(system: System, url: str, write_count: int, offset: int, samples: dict[str, list[float]]) -> None:
    count = write_count // CLIENT_COUNT
    prefix = f"\\set id {offset} + :client_id * {count} + :done\n\\set done :done + 1\n"
    for name, template in SINGLE_STATEMENTS.items():
        rates = {}
        for table in TABLES:
            rates[table] = run_pgbench(url, prefix + template.replace("shipment", table), "-t", count, "-D", "done=0")
            system.wait_for_marker(system.write_marker())
        samples[f"{name}: plain transactions/s"].append(rates["plain"])
        samples[f"{name}: percent of plain"].append(100 * rates["shipment"] / rates["plain"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bulk-rows", type=int, default=100_000)
    parser.add_argument("--write-count", type=int, default=24_000, help="transactions for each single-row figure")
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--cluster-option", action="append", default=[], help="an option of 'rowship cluster up'")
    parser.set_defaults(rows=0, skip_native=True)
    arguments = parser.parse_args()
    samples: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as work_directory:
        Path(work_directory).chmod(0o755)
        with create_systems(Path(work_directory), arguments) as [system]:
            url = json.loads(Path(work_directory, "cluster", "cluster.json").read_text())["offices"]["head"]["url"]
            run_sql(url, SCHEMA.replace("shipment", "plain"))
            run_sql(url, f"{SCHEMA} {INSERT} generate_series(1, {arguments.bulk_rows}) n".replace("shipment", "source"))
            run_key_count = arguments.write_count + 2 * arguments.bulk_rows + 1
            for offset in range(1, arguments.run_count * run_key_count, run_key_count):
                measure_single(system, url, arguments.write_count, offset, samples)
                measure_bulk(system, url, arguments.bulk_rows, offset + arguments.write_count, samples)
            system.check_copies()
    for name, values in samples.items():
        print(f"{name}: {statistics.median(values):.1f} ({min(values):.1f} to {max(values):.1f})")


if __name__ == "__main__":
    main()
