#!/usr/bin/env python3
"""Prints the backend CPU time for one row, in microseconds, with each variant of the triggers.

Each file is SQL that replaces the trigger functions of the table of benchmarks/two_offices.py.
The variants take turns. The server must be local, because the time is read from /proc.
Usage: trigger_cost.py ADMIN_URL FILE...
"""
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path

import psycopg2

ROW_COUNT = 2000
ROUND_COUNT = 21
UPDATE = "UPDATE shipment SET status = 'in_transit', note = 'scan', updated_at = now() WHERE id"
INSERT = "INSERT INTO shipment SELECT n, n, 'PF0123456789AB', 1, 2, 'booked', 3.5, 4.5, 'dock', now()"
LOOP = "DO $$ BEGIN FOR n IN {first}..{last} LOOP %s; COMMIT; END LOOP; END $$"
# Each statement runs on the rows that the last one left.
STATEMENTS = [("insert", LOOP % INSERT), ("update", LOOP % f"{UPDATE} = n"), ("delete", LOOP % "DELETE FROM shipment WHERE id = n"),
              ("bulk insert", INSERT + " FROM generate_series({first} + 1e12::int8, {last} + 1e12::int8) n"),
              ("bulk update", UPDATE + " BETWEEN {first} + 1e12::int8 AND {last} + 1e12::int8"),
              ("bulk delete", "DELETE FROM shipment WHERE id BETWEEN {first} + 1e12::int8 AND {last} + 1e12::int8")]


def main() -> None:
    connection = psycopg2.connect(sys.argv[1], options="-c synchronous_commit=off -c enable_seqscan=off -c jit=off")
    connection.autocommit = True
    cursor = connection.cursor()
    statistics_file = Path(f"/proc/{connection.get_backend_pid()}/schedstat")
    samples = defaultdict(list)
    first = int(time.time()) % 1000 * 1_000_000 + 100_000_000
    for _ in range(ROUND_COUNT):
        for path in sys.argv[2:]:
            cursor.execute("RESET session_replication_role;" + Path(path).read_text())
            first += ROW_COUNT
            for name, statement in STATEMENTS:
                start_ns = int(statistics_file.read_text().split()[0])
                cursor.execute(statement.format(first=first, last=first + ROW_COUNT - 1))
                time.sleep(0.005)  # The kernel updates the figure when the backend sleeps.
                samples[path, name].append((int(statistics_file.read_text().split()[0]) - start_ns) / ROW_COUNT / 1000)
    print(" " * 24, *(f"{name:>12}" for name, _ in STATEMENTS))
    for path in sys.argv[2:]:
        print(f"{Path(path).stem:24}", *(f"{statistics.median(samples[path, name]):12.1f}" for name, _ in STATEMENTS))


if __name__ == "__main__":
    main()
