#!/usr/bin/env python3
"""Times catch-up and capture between two offices, beside PostgreSQL's own logical replication.

Both systems use the same two servers and the same table definition, in separate databases, and
take turns. Prints one JSON line for each run, and fails if the copies differ. Needs psycopg2.
"""
import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import psycopg2

ROWSHIP = Path(__file__).resolve().parent.parent / "bin" / "rowship"
CLIENT_COUNT = 8
FIRST_WRITE_KEY = 1_000_000_000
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
WIDE_NOTE = "(SELECT string_agg(md5(random()::text || id + part), ' ') FROM generate_series(1, 30) part)"
SERVER_SETTINGS = ["shared_buffers=2GB", "max_wal_size=8GB", "checkpoint_timeout=30min", "wal_buffers=64MB", "jit=off",
                   "wal_retrieve_retry_interval=200ms", "maintenance_work_mem=1GB"]
# Each statement changes the five rows :ids. {offset} differs between runs.
WORKLOADS = {
    "update": f"{UPDATE} WHERE id IN (:ids)",
    "skewed": f"{UPDATE} WHERE id = :ids",
    "indexed": f"{UPDATE}, customer_id = random() * 500000 WHERE id IN (:ids)",
    "wide": f"UPDATE shipment SET note = {WIDE_NOTE} WHERE id IN (:ids)",
    "insert": INSERT + "(SELECT :offset::bigint + 1 + :first::bigint + i AS n FROM generate_series(0, 4) i) s",
    "delete": "DELETE FROM shipment WHERE id IN (:ids)",
    "bulk": "",
}


def run_sql(url: str, statement: str) -> list[tuple]:
    with contextlib.closing(psycopg2.connect(url)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement)
        return cursor.fetchall() if cursor.description else []


def run_at_all(urls: list[str], statement: str) -> list[list[tuple]]:
    with ThreadPoolExecutor() as executor:
        return list(executor.map(lambda url: run_sql(url, statement), urls))


def run_pgbench(url: str, script: str, *arguments: object) -> float:
    """Returns transactions per second."""
    command = ["pgbench", "-n", "-M", "prepared", "-c", CLIENT_COUNT, "-j", 4, "-f", "-", *arguments, url]
    output = subprocess.run(list(map(str, command)), input=script, text=True, check=True, stdout=subprocess.PIPE).stdout
    return float(re.findall(r"^tps = ([\d.]+)", output, re.M)[0])


class System:
    """One replicated table: its two databases, and how to stop and resume its replication."""

    def __init__(self, name: str, urls: list[str], set_enabled: Callable[[bool], object]) -> None:
        self.name, self.urls, self.set_enabled = name, urls, set_enabled

    def write_marker(self) -> str:
        marker = f"marker {time.monotonic_ns()}"
        run_sql(self.urls[0], f"UPDATE shipment SET note = '{marker}' WHERE id = 0")
        return marker

    def wait_for_marker(self, marker: str, timeout_s: int = 600) -> None:
        deadline = time.monotonic() + timeout_s
        with contextlib.closing(psycopg2.connect(self.urls[1])) as connection:
            connection.autocommit = True
            cursor = connection.cursor()
            while cursor.execute("SELECT note FROM shipment WHERE id = 0") or cursor.fetchall() != [(marker,)]:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{self.name}: the marker did not arrive within {timeout_s} s")
                time.sleep(0.01)

    def check_copies(self) -> None:
        first, second = run_at_all(self.urls, f"SELECT count(*), sum(hashtextextended(({COLUMNS})::text, 0)) FROM shipment")
        if first != second:
            raise RuntimeError(f"{self.name}: the copies differ: {first} and {second}")


def write_backlog(url: str, workload: str, row_count: int, backlog_count: int, run_index: int) -> None:
    if workload == "bulk":
        run_sql(url, f"{UPDATE} WHERE id BETWEEN 1 AND {backlog_count}")
        return
    # permute() is a bijection, so the rows are distinct. Deletes continue where the last run ended.
    start, seed = (run_index * backlog_count, 0) if workload == "delete" else (0, run_index)
    script = f"\\set first :client_id * {backlog_count // CLIENT_COUNT} + :done\n\\set done :done + 5\n"
    if workload == "skewed":
        script += f"\\set ids 1 + permute(random_zipfian(1, {row_count}, 1.01), {row_count})\n{WORKLOADS[workload]};\n"
    else:
        script += "".join(f"\\set id{i} 1 + permute({start} + :first + {i}, {row_count}, {seed})\n" for i in range(5))
        script += WORKLOADS[workload].replace(":ids", ", ".join(f":id{i}" for i in range(5))) + ";\n"
    transaction_count = backlog_count // CLIENT_COUNT // (1 if workload == "skewed" else 5)
    run_pgbench(url + "?options=-csynchronous_commit%3Doff", script, "-t", transaction_count,
                "-D", "done=0", "-D", f"offset={row_count + run_index * backlog_count}")


def measure_catch_up(system: System, workload: str, arguments: argparse.Namespace, run_index: int) -> dict:
    system.wait_for_marker(system.write_marker())
    system.set_enabled(False)
    run_at_all(system.urls, "VACUUM shipment")
    run_at_all(system.urls, "CHECKPOINT")
    start_time = time.monotonic()
    write_backlog(system.urls[0], workload, arguments.rows, arguments.backlog_rows, run_index)
    write_s = time.monotonic() - start_time
    marker = system.write_marker()
    system.set_enabled(True)
    start_time = time.monotonic()
    system.wait_for_marker(marker)
    elapsed_s = time.monotonic() - start_time
    system.check_copies()
    return {"catch_up_s": round(elapsed_s, 1), "rows_per_s": round(arguments.backlog_rows / elapsed_s), "write_s": round(write_s, 1)}


def measure_writes(system: System, arguments: argparse.Namespace, run_index: int, pause: Callable[[bool], object]) -> dict:
    """Returns transactions per second for each statement."""
    count = arguments.write_count // CLIENT_COUNT
    # Each run inserts new keys, and deletes seeded rows that the earlier runs have left.
    prefix = f"\\set index {run_index * arguments.write_count} + :client_id * {count} + :done\n\\set done :done + 1\n"
    scripts = {
        "update": f"\\set id random(1, {arguments.rows})\n{UPDATE} WHERE id = :id;\n",
        "insert": f"{prefix}{INSERT}(SELECT {FIRST_WRITE_KEY} + :index::bigint AS n) s;\n",
        "delete": f"{prefix}\\set id 1 + permute(:index, {arguments.rows}, 1)\nDELETE FROM shipment WHERE id = :id;\n",
    }
    rates = {}
    for name, script in scripts.items():
        system.wait_for_marker(system.write_marker())
        pause(True)
        rates[f"{name}s_per_s"] = round(run_pgbench(system.urls[0], script, "-t", count, "-D", "done=0"))
        pause(False)
    system.wait_for_marker(system.write_marker())
    system.check_copies()
    return rates


def compare_writes(systems: list[System], directory: Path, arguments: argparse.Namespace) -> None:
    """Pauses Rowship's agents in turn, to separate their load on this machine from the cost of the triggers."""
    def pause_agents(*offices: str) -> Callable[[bool], object]:
        return lambda is_paused: [run_cluster(directory, "pause" if is_paused else "resume", office, "--process", "agent")
                                  for office in offices]

    variants = [("rowship", systems[0], pause_agents()), ("rowship, origin only", systems[0], pause_agents("depot")),
                ("rowship, triggers only", systems[0], pause_agents("depot", "head"))]
    variants += [("plain", native, lambda is_paused: systems[1].set_enabled(not is_paused)) for native in systems[1:]]
    for run_index, (name, system, pause) in enumerate(variants * arguments.run_count):
        print(json.dumps({"workload": "writes", "system": name, **measure_writes(system, arguments, run_index, pause)}), flush=True)


def create_native(admin_urls: list[str], seed: str) -> System:
    run_at_all(admin_urls, "CREATE DATABASE native")
    urls = [url.rsplit("/", 1)[0] + "/native" for url in admin_urls]
    run_at_all(urls, SCHEMA)
    run_sql(urls[0], f"SELECT setseed(0.5); {seed}")
    run_sql(urls[0], "CREATE PUBLICATION native FOR TABLE shipment")
    run_sql(urls[1], f"CREATE SUBSCRIPTION native CONNECTION '{urls[0]}' PUBLICATION native "
                     "WITH (binary, copy_data = false, enabled = false)")
    # With track_commit_timestamp on, PostgreSQL 18 logs a conflict for each changed row of another replication origin.
    run_sql(urls[1], "SELECT pg_replication_origin_session_setup('pg_' || oid) FROM pg_subscription WHERE subname = 'native'; "
                     f"SELECT setseed(0.5); {seed}")
    run_sql(urls[1], "ALTER SUBSCRIPTION native ENABLE")

    def set_enabled(enabled: bool) -> None:
        run_sql(urls[1], f"ALTER SUBSCRIPTION native {'ENABLE' if enabled else 'DISABLE'}")
        while run_sql(urls[0], "SELECT active FROM pg_replication_slots WHERE slot_name = 'native'") != [(enabled,)]:
            time.sleep(0.01)

    return System("native", urls, set_enabled)


def run_cluster(directory: Path, *arguments: object) -> str:
    command = [ROWSHIP, "cluster", *arguments, "--directory", directory]
    return subprocess.run(list(map(str, command)), check=True, text=True, stdout=subprocess.PIPE).stdout


@contextlib.contextmanager
def create_systems(work_directory: Path, arguments: argparse.Namespace) -> Iterator[list[System]]:
    seed = f"{INSERT} generate_series(0, {arguments.rows}) n"
    options: list[object] = [f"--set={setting}" for setting in SERVER_SETTINGS] + arguments.cluster_option
    for name, text in {"config": NETWORK, "schema": SCHEMA, "seed": seed}.items():
        (work_directory / name).write_text(text)
        options += [f"--{name}", work_directory / name]
    directory = work_directory / "cluster"
    run_cluster(directory, "up", *options)
    try:
        offices = json.loads((directory / "cluster.json").read_text())["offices"]
        urls = [offices[name]["admin_url"] for name in ("head", "depot")]
        systems = [System("rowship", urls, lambda enabled: run_cluster(directory, "link", "heal" if enabled else "cut", "depot"))]
        yield systems if arguments.skip_native else [*systems, create_native(urls, seed)]
    finally:
        run_cluster(directory, "down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=[*WORKLOADS, "writes"])
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--backlog-rows", type=int, default=2_000_000)
    parser.add_argument("--write-count", type=int, default=32_000, help="transactions for each figure of 'writes'")
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--skip-native", action="store_true")
    parser.add_argument("--cluster-option", action="append", default=[], help="an option of 'rowship cluster up'")
    arguments = parser.parse_args()
    if "writes" in arguments.workloads[:-1]:
        parser.error("'writes' deletes rows, so it must be the last workload")
    if "writes" in arguments.workloads and 4 * arguments.run_count * arguments.write_count > arguments.rows:
        parser.error("'writes' needs --rows of at least 4 * --run-count * --write-count")
    with tempfile.TemporaryDirectory() as work_directory:
        Path(work_directory).chmod(0o755)
        with create_systems(Path(work_directory), arguments) as systems:
            for workload in arguments.workloads:
                if workload == "writes":
                    compare_writes(systems, Path(work_directory) / "cluster", arguments)
                    continue
                for run_index in range(arguments.run_count):
                    for system in systems:
                        result = measure_catch_up(system, workload, arguments, run_index)
                        print(json.dumps({"workload": workload, "system": system.name, **result}), flush=True)


if __name__ == "__main__":
    main()
