#!/usr/bin/env python3
"""Times a backlog that is much larger than the table, by state transfer and by replay.

The head office has two depots, and both miss the same changes. One has a replica trigger on another
table, so it is served by replay; for the other, the agent chooses. They are healed in turn, while a
writer at the depot measures how long its updates wait. Needs psycopg2.
"""
import argparse
import contextlib
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2
from two_offices import INSERT, ROWSHIP, SCHEMA, SERVER_SETTINGS, UPDATE, System, run_cluster, run_pgbench, run_sql

NETWORK = """offices: {head: {id: 1}, chosen: {id: 2, parent: head}, replay: {id: 3, parent: head}}
tables: {shipment: {}, observed: {}}"""
OBSERVER = """
CREATE TRIGGER observe BEFORE UPDATE ON observed FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
ALTER TABLE observed ENABLE REPLICA TRIGGER observe"""


def measure_catch_up(directory: Path, system: System, marker: str, row_count: int) -> dict:
    run_cluster(directory, "link", "heal", system.name)
    start_time, waits = time.monotonic(), []
    with ThreadPoolExecutor() as executor, contextlib.closing(psycopg2.connect(system.urls[1])) as connection:
        connection.autocommit = True
        arrival = executor.submit(lambda: system.wait_for_marker(marker) or time.monotonic())
        while not arrival.done():
            update_time = time.monotonic()
            connection.cursor().execute(f"{UPDATE} WHERE id = {random.randint(1, row_count)}")
            waits.append(time.monotonic() - update_time)
            time.sleep(0.05)
    agent_log = (directory / "_cluster" / "logs" / f"{system.name}-agent.log").read_text()
    return {"depot": system.name, "state_transfers": agent_log.count("merged a state") - 1,
            "catch_up_s": round(arrival.result() - start_time, 1), "longest_write_s": round(max(waits), 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_400_000)
    parser.add_argument("--changes", type=int, default=16_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        work_directory, directory = Path(name), Path(name) / "cluster"
        work_directory.chmod(0o755)
        files = {"config": NETWORK, "schema": SCHEMA + "CREATE TABLE observed (id int PRIMARY KEY);",
                 "seed": f"{INSERT} generate_series(0, {arguments.rows}) n; ANALYZE shipment"}
        for option, text in files.items():
            (work_directory / option).write_text(text)
        run_cluster(directory, "up", *[f"--{option}={work_directory / option}" for option in files],
                    *[f"--set={setting}" for setting in SERVER_SETTINGS])
        try:
            urls = {name: office["admin_url"] for name, office in json.loads((directory / "cluster.json").read_text())["offices"].items()}
            run_sql(urls["replay"], OBSERVER)
            systems = [System(name, [urls["head"], urls[name]], lambda _: None) for name in ("chosen", "replay")]
            for system in systems:
                run_cluster(directory, "link", "cut", system.name)
            script = f"""\\set first random(0, {arguments.rows // 8 - 1})
{UPDATE} WHERE id = ANY (ARRAY(SELECT 1 + :client_id::int + (:first::bigint + i * 7919) % {arguments.rows // 8} * 8 FROM generate_series(0, 99) i));"""
            run_pgbench(urls["head"] + "?options=-csynchronous_commit%3Doff", script, "-t", arguments.changes // 800)
            marker = systems[0].write_marker()
            while run_sql(urls["head"], "SELECT max(row_total) FROM rowship.segment")[0][0] < arguments.changes // 800 * 800:
                time.sleep(0.5)
            for system in systems:
                print(json.dumps(measure_catch_up(directory, system, marker, arguments.rows)), flush=True)
            for command in ("wait", "verify"):
                subprocess.run([ROWSHIP, command, "--directory", directory], check=True)
        finally:
            run_cluster(directory, "down")


if __name__ == "__main__":
    main()
