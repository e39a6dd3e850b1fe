#!/usr/bin/env python3
"""Prints what the receiver's backends wait for during Rowship's catch-ups of benchmarks/two_offices.py.

Usage: catch_up_waits.py ROW_COUNT WORKLOAD:BACKLOG_ROW_COUNT...
Each figure is the mean number of the agent's backends in that state.
"""
import argparse
import collections
import contextlib
import sys
import tempfile
import time
from pathlib import Path

import psycopg2

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "benchmarks"))
import two_offices  # noqa: E402

WAITS = """SELECT CASE WHEN state = 'active' THEN coalesce(wait_event, 'cpu') ELSE 'agent' END FROM pg_stat_activity
WHERE application_name = 'rowship-agent' AND backend_type = 'client backend' AND state <> 'idle'"""


def sample_catch_up(system: two_offices.System, marker: str) -> str:
    waits, sample_count, logged_s, last_position = collections.Counter(), 0, 0.0, None
    with contextlib.closing(psycopg2.connect(system.urls[1])) as connection:
        connection.autocommit = True
        cursor = connection.cursor()

        def query_column(statement: str) -> list:
            cursor.execute(statement)
            return [row[0] for row in cursor]

        start_lsn = query_column("SELECT pg_current_wal_insert_lsn()")[0]
        system.set_enabled(True)
        start_time = time.monotonic()
        while query_column("SELECT note FROM shipment WHERE id = 0") != [marker]:
            waits.update(query_column(WAITS))
            sample_count += 1
            position = query_column("SELECT max(position) FROM rowship.segment WHERE lane = 1")
            if position != last_position:
                logged_s, last_position = time.monotonic() - start_time, position
            time.sleep(0.02)
        elapsed_s = time.monotonic() - start_time
        wal_mb = query_column(f"SELECT (pg_current_wal_insert_lsn() - '{start_lsn}') / 1e6")[0]
    means = ", ".join(f"{name} {count / sample_count:.1f}" for name, count in waits.most_common(7))
    return f"{elapsed_s:.2f} s, logged after {logged_s:.2f} s, {wal_mb:.0f} MB of WAL; {means}"


def main() -> None:
    arguments = argparse.Namespace(rows=int(sys.argv[1]), cluster_option=[], skip_native=True)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        with two_offices.create_systems(Path(directory), arguments) as (system,):
            for run_index, (workload, backlog_count) in enumerate(argument.split(":") for argument in sys.argv[2:]):
                system.set_enabled(False)
                two_offices.run_at_all(system.urls, "VACUUM shipment")
                two_offices.run_at_all(system.urls, "CHECKPOINT")
                two_offices.write_backlog(system.urls[0], workload, arguments.rows, int(backlog_count), run_index)
                print(workload, sample_catch_up(system, system.write_marker()), flush=True)


if __name__ == "__main__":
    main()
