#!/usr/bin/env python3
"""Counts the bytes for each changed row on one link: TCP payload in both directions, TLS included.

Uses the table of two_offices.py. Prints one JSON line for live edits and one for a backlog. Needs psycopg2.
"""
import argparse
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from two_offices import INSERT, SCHEMA, UPDATE, System, run_cluster, run_pgbench, run_sql, write_backlog


def count_link_bytes(directory: Path) -> int:
    return sum(json.loads(run_cluster(directory, "status", "--json"))["offices"]["reader"]["traffic"].values())


def measure_live_edits(directory: Path, writer_urls: list[str], reader_url: str, arguments: argparse.Namespace) -> dict:
    """Each writer updates rows of its own, so there are no conflicts."""
    def write_edits(index: int, duration_s: int) -> None:
        script = f"\\set id 1 + {index} + {len(writer_urls)} * random(0, {arguments.rows // len(writer_urls) - 1})\n{UPDATE} WHERE id = :id;\n"
        run_pgbench(writer_urls[index], script, "-T", duration_s, "--rate", arguments.rate / len(writer_urls))

    samples = []
    for duration_s in (10, arguments.duration_s):
        with ThreadPoolExecutor(len(writer_urls)) as executor:
            list(executor.map(write_edits, range(len(writer_urls)), [duration_s] * len(writer_urls)))
        samples.append((count_link_bytes(directory), run_sql(reader_url, "SELECT sum(_version)::int8 FROM shipment")[0][0]))
    byte_count, row_count = (after - before for before, after in zip(*samples))
    return {"rows": row_count, "bytes_per_row": round(byte_count / row_count, 1)}


def measure_backlog(directory: Path, system: System, arguments: argparse.Namespace) -> dict:
    system.wait_for_marker(system.write_marker())
    system.set_enabled(False)
    write_backlog(system.urls[0], "update", arguments.rows, arguments.backlog_rows, 0)
    marker = system.write_marker()
    byte_count = count_link_bytes(directory)
    system.set_enabled(True)
    system.wait_for_marker(marker)
    byte_count = count_link_bytes(directory) - byte_count
    system.check_copies()
    return {"rows": arguments.backlog_rows, "bytes_per_row": round(byte_count / arguments.backlog_rows, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--backlog-rows", type=int, default=2_000_000, help="0 skips the backlog")
    parser.add_argument("--writer-count", type=int, default=1, help="the head office and its other children")
    parser.add_argument("--rate", type=int, default=3000, help="live edits/s of all writers")
    parser.add_argument("--duration-s", type=int, default=20)
    arguments = parser.parse_args()
    writers = ["head", *(f"depot-{index}" for index in range(1, arguments.writer_count))]
    children = "".join(f"  {name}: {{id: {index + 2}, parent: head}}\n" for index, name in enumerate(["reader", *writers[1:]]))
    files = {"config": f"offices:\n  head: {{id: 1}}\n{children}tables:\n  shipment: {{}}\n", "schema": SCHEMA,
             "seed": f"{INSERT} generate_series(0, {arguments.rows}) n"}
    with tempfile.TemporaryDirectory() as work_name:
        work_directory = Path(work_name)
        work_directory.chmod(0o755)
        for name, text in files.items():
            (work_directory / name).write_text(text)
        directory = work_directory / "cluster"
        run_cluster(directory, "up", *(f"--{name}={work_directory / name}" for name in files))
        try:
            urls = {name: office["admin_url"] for name, office in json.loads((directory / "cluster.json").read_text())["offices"].items()}
            result = measure_live_edits(directory, [urls[name] for name in writers], urls["reader"], arguments)
            print(json.dumps({"workload": "live", **result}), flush=True)
            if arguments.backlog_rows:
                system = System("rowship", [urls["head"], urls["reader"]],
                                lambda enabled: run_cluster(directory, "link", "heal" if enabled else "cut", "reader"))
                print(json.dumps({"workload": "backlog", **measure_backlog(directory, system, arguments)}))
        finally:
            run_cluster(directory, "down")


if __name__ == "__main__":
    main()
