#!/usr/bin/env python3
"""Measures the CPU time and WAL with which an office applies conflicts and changes that overtake their bases.

Two offices each edit --edit-count rows while a third, the observer, is disconnected. Only the observer's
catch-up is measured. Prints one JSON line for each run, and fails on a wrong result. Needs psycopg2 and Linux.
"""
import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from two_offices import COLUMNS, INSERT, ROWSHIP, SCHEMA, SERVER_SETTINGS, UPDATE, run_at_all, run_cluster, run_pgbench, run_sql

NETWORK = """offices:
  head: {id: 1}
  depot: {id: 2, parent: head}
  observer: {id: 3, parent: head}
tables:
  shipment: {}
"""
WORKLOADS = {
    "disjoint": "the two offices edit different rows",
    "conflict": "both edit the same rows concurrently",
    "overtaking": "the depot edits the head office's edits in reverse order, so about half overtake their bases",
    "idle": "the observer's CPU time without traffic, and its commands' durations, with the conflicts so far",
}
IDLE_S = 60
ROWS_PER_TRANSACTION = 50


def read_cpu_seconds(process_id: int) -> float:
    """Includes the process's children, running or ended."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
        children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(read_cpu_seconds(int(child)) for child in children)


class Network:
    """The three offices of a local cluster."""

    def __init__(self, directory: Path, row_count: int) -> None:
        self.directory, self.row_count = directory, row_count
        self.urls = {name: office["admin_url"] for name, office in json.loads((directory / "cluster.json").read_text())["offices"].items()}
        self.next_index = 0

    def set_link(self, action: str, office: str) -> None:
        run_cluster(self.directory, "link", action, office)

    def edit_rows(self, office: str, first_index: int, edit_count: int, step: int = 1) -> None:
        script = "".join(f"\\set id{i} 2 + permute({first_index} + {step} * (:done + {i}), {self.row_count}, 0)\n"
                         for i in range(ROWS_PER_TRANSACTION))
        script += f"\\set done :done + {ROWS_PER_TRANSACTION}\n"
        script += f"{UPDATE} WHERE id IN ({', '.join(f':id{i}' for i in range(ROWS_PER_TRANSACTION))});\n"
        run_pgbench(self.urls[office] + "?options=-csynchronous_commit%3Doff", script,
                    "-c", 1, "-j", 1, "-t", edit_count // ROWS_PER_TRANSACTION, "-D", "done=0")

    def write_markers(self) -> str:
        marker = f"marker {time.monotonic_ns()}"
        for row_id, office in enumerate(("head", "depot")):
            run_sql(self.urls[office], f"UPDATE shipment SET note = '{marker}' WHERE id = {row_id}")
        return marker

    def wait_for_markers(self, office: str, marker: str, timeout_s: int = 600) -> None:
        deadline = time.monotonic() + timeout_s
        while run_sql(self.urls[office], "SELECT note FROM shipment WHERE id IN (0, 1)") != [(marker,)] * 2:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the markers did not arrive at {office} within {timeout_s} s")
            time.sleep(0.25)

    def read_counters(self) -> dict[str, float]:
        """Returns the observer's CPU time in microseconds and its WAL position."""
        data_directory, wal_bytes = run_sql(self.urls["observer"], "SELECT current_setting('data_directory'), pg_current_wal_insert_lsn() - '0/0'")[0]
        database_id = int(Path(data_directory, "postmaster.pid").read_text().split()[0])
        agent_id = int((self.directory / "_cluster" / "run" / "observer-agent.pid").read_text().split()[0])
        return {"database_us": read_cpu_seconds(database_id) * 1e6, "agent_us": read_cpu_seconds(agent_id) * 1e6, "wal_bytes": float(wal_bytes)}

    def count_conflicts(self) -> int:
        return run_sql(self.urls["observer"], "SELECT count(*) FROM rowship.conflict_detail")[0][0]


def write_backlog(network: Network, workload: str, edit_count: int) -> str:
    """Returns the marker that follows the backlog, once both writers have all of it."""
    first_index = network.next_index
    network.next_index += edit_count * (2 if workload == "disjoint" else 1)
    if workload == "conflict":
        network.set_link("cut", "depot")
    network.edit_rows("head", first_index, edit_count)
    if workload == "overtaking":
        network.wait_for_markers("depot", network.write_markers())
    network.edit_rows("depot", network.next_index - 1, edit_count, step=-1)
    network.set_link("heal", "depot")
    marker = network.write_markers()
    for office in ("head", "depot"):
        network.wait_for_markers(office, marker)
    return marker


def measure_catch_up(network: Network, workload: str, edit_count: int) -> dict:
    """Returns the cost of each pair of edits, one by each writer."""
    expected_count = network.count_conflicts() + (edit_count if workload == "conflict" else 0)
    network.set_link("cut", "observer")
    marker = write_backlog(network, workload, edit_count)
    before = network.read_counters()
    network.set_link("heal", "observer")
    network.wait_for_markers("observer", marker)
    after = network.read_counters()
    checksums = run_at_all(list(network.urls.values()), f"SELECT sum(hashtextextended(({COLUMNS})::text, 0)) FROM shipment")
    if checksums.count(checksums[0]) != len(checksums) or network.count_conflicts() != expected_count:
        raise RuntimeError(f"the checksums are {checksums}; {network.count_conflicts()} conflicts, expected {expected_count}")
    return {name: round((after[name] - before[name]) / edit_count, 1) for name in before}


def measure_idle(network: Network) -> dict:
    """Returns percentages of one core, and seconds."""
    before = network.read_counters()
    time.sleep(IDLE_S)
    after = network.read_counters()
    result = {f"{name}_percent": round((after[f"{name}_us"] - before[f"{name}_us"]) / IDLE_S / 1e4, 2) for name in ("database", "agent")}
    for command in (["status"], ["conflict", "list"]):
        start_time = time.monotonic()
        subprocess.run([ROWSHIP, *command, "--directory", network.directory, "--office", "observer"], check=True, stdout=subprocess.DEVNULL)
        result["_".join([*command, "s"])] = round(time.monotonic() - start_time, 2)
    return {"conflicts": network.count_conflicts(), **result}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS, help="; ".join(f"{name}: {text}" for name, text in WORKLOADS.items()))
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--edit-count", type=int, default=100_000)
    parser.add_argument("--cluster-option", action="append", default=[], help="an option of 'rowship cluster up'")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as work_directory:
        Path(work_directory).chmod(0o755)
        options: list[object] = [f"--set={setting}" for setting in SERVER_SETTINGS] + arguments.cluster_option
        for name, text in {"config": NETWORK, "schema": SCHEMA, "seed": f"{INSERT} generate_series(0, {arguments.rows + 1}) n"}.items():
            Path(work_directory, name).write_text(text)
            options += [f"--{name}", Path(work_directory, name)]
        directory = Path(work_directory, "cluster")
        run_cluster(directory, "up", *options)
        try:
            network = Network(directory, arguments.rows)
            run_at_all(list(network.urls.values()), "VACUUM ANALYZE shipment")
            for workload in arguments.workloads:
                result = measure_idle(network) if workload == "idle" else measure_catch_up(network, workload, arguments.edit_count)
                print(json.dumps({"workload": workload, **result}), flush=True)
        finally:
            run_cluster(directory, "down")


if __name__ == "__main__":
    main()
