"""Networks and clients for the cases in overload.py."""

import contextlib
import json
import re
import threading
import time
from pathlib import Path

import psycopg2

from harness import CheckFailed, Cluster, assert_true, format_line

TWO_OFFICES = {"head": None, "hub-1": "head"}
CONVERGENCE_SECONDS = 120


class Network(Cluster):
    """A cluster of the offices in parents, which maps each name to its parent."""

    def __init__(self, parents, schema, tables, seed="", token_tables=(), settings=None):
        super().__init__(schema, tables, seed, token_tables, settings={"max_wal_size": "512MB"} | (settings or {}))
        self.parents, self.offices = parents, list(parents)

    def start_cluster(self):
        lines = ["offices:"]
        for office_id, (office, parent) in enumerate(self.parents.items(), 1):
            lines.append(f"  {office}: {{id: {office_id}{f', parent: {parent}' if parent else ''}}}")
        lines.append("tables:")
        lines += [f"  {table}: {json.dumps({'token': table in self.token_tables})}" for table in self.tables]
        self.run_command(
            "cluster", "up", "--config", self.write_file("network.yaml", "\n".join(lines) + "\n"),
            "--schema", self.write_file("schema.sql", self.schema), "--seed", self.write_file("seed.sql", self.seed),
            *[f"--set={name}={value}" for name, value in self.settings.items()])
        self.urls = json.loads((self.directory / "cluster.json").read_text())["offices"]
        self.postgres_bin = Path(self.get_value("head", "SELECT setting FROM pg_config WHERE name = 'BINDIR'", is_admin=True))
        self.server_owner = self.get_data_directory("head").stat()

    def run_long_sql(self, office, *statements):
        return self.run_sql(office, "SET statement_timeout = 0", *statements)

    def get_agent_process_id(self, office):
        return int(re.search(r"\d+", (self.directory / "_cluster" / "run" / f"{office}-agent.pid").read_text())[0])

    def is_agent_running(self, office):
        with contextlib.suppress(OSError):
            return Path("/proc", str(self.get_agent_process_id(office)), "stat").read_text().rsplit(")")[-1].split()[0] != "Z"
        return False

    def assert_agents_running(self):
        for office in self.offices:
            assert_true(self.is_agent_running(office),
                        f"the agent of {office} has exited: {format_line(self.read_agent_log(office)[-300:])}")

    def read_server_log(self, office):
        return "".join(path.read_text(errors="replace")
                       for path in (self.directory / "_cluster" / "logs").glob(f"{office}-*.log") if "agent" not in path.name)

    def measure_convergence(self, timeout_seconds=CONVERGENCE_SECONDS):
        """Returns the seconds that `wait` took, after it has compared all copies."""
        start_time = time.monotonic()
        result = self.run_command("wait", "--timeout", f"{timeout_seconds}s", check=False)
        seconds = time.monotonic() - start_time
        self.assert_agents_running()
        if result.returncode != 0:
            raise CheckFailed(f"no convergence within {timeout_seconds} s: {format_line(result.stdout + result.stderr, 700)}")
        for table in self.tables:
            digests = {office: self.get_table_digest(office, table) for office in self.offices}
            assert_true(len(set(digests.values())) == 1, f"copies of {table} differ; (row count, hash): {digests}")
        return seconds

    def measure_delivery(self, sender, receiver, timeout_seconds=CONVERGENCE_SECONDS):
        """Returns the seconds until a new row of the table item is visible at receiver, or None after timeout_seconds."""
        key = self.get_value(sender, "INSERT INTO item (value) VALUES ('probe') RETURNING id")
        start_time = time.monotonic()
        with self.open_connection(receiver) as connection:
            cursor = connection.cursor()
            while time.monotonic() - start_time < timeout_seconds:
                cursor.execute("SELECT 1 FROM item WHERE id = %s", (key,))
                if cursor.fetchone():
                    return time.monotonic() - start_time
                time.sleep(0.02)
        return None


class Clients:
    """Runs run_transaction(cursor, index) on one connection of each office, and records each duration and error."""

    def __init__(self, cluster, offices, run_transaction, interval_seconds):
        self.cluster, self.run_transaction, self.interval_seconds = cluster, run_transaction, interval_seconds
        self.stop_event, self.durations, self.errors = threading.Event(), [], []
        self.threads = [threading.Thread(target=self.run_client, args=entry) for entry in enumerate(offices)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *exception_info):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def run_client(self, index, office):
        next_time = time.monotonic()
        while not self.stop_event.wait(max(0, next_time - time.monotonic())):
            try:
                with self.cluster.open_connection(office) as connection:
                    while not self.stop_event.wait(max(0, next_time - time.monotonic())):
                        start_time = time.monotonic()
                        next_time = max(next_time, start_time - 1) + self.interval_seconds
                        self.run_transaction(connection.cursor(), index)
                        self.durations.append(time.monotonic() - start_time)
            except psycopg2.Error as error:
                self.errors.append(f"{office}: {error.pgcode} {format_line(error, 200)}")
                next_time = max(next_time, time.monotonic() + 0.05)
