#!/usr/bin/env python3
"""Times the return of a depot whose backlog is much larger than the table. Needs psycopg2.

  local    does everything on a temporary cluster of two offices
  write    writes the backlog at the hub, while you keep the depot cut off
  measure  runs --heal-command, and times the catch-up while a writer at the depot measures its waits
"write" and "measure" take running offices, such as those of multi_host/office.sh with scenario.py's schema and seed.
"""
import argparse
import contextlib
import json
import random
import re
import shlex
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2
from two_offices import INSERT, ROWSHIP, SCHEMA, UPDATE, System, run_at_all, run_cluster, run_pgbench, run_sql

NETWORK = "offices: {hub: {id: 1}, depot: {id: 2, parent: hub}}\ntables: {shipment: {}, observed: {}}"
SERVER_SETTINGS = ["shared_buffers=4GB", "max_wal_size=8GB", "checkpoint_timeout=30min", "maintenance_work_mem=512MB"]
OBSERVER = """
CREATE TRIGGER observe BEFORE UPDATE ON observed FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
ALTER TABLE observed ENABLE REPLICA TRIGGER observe"""
ROUND_CHANGE_COUNT = 800_000
MARKER = "end of the backlog"
TIMEOUT_S = 3600


def write_backlog(arguments: argparse.Namespace) -> None:
    """Writes in rounds, so that the log never lags far behind and the slot retains little WAL."""
    hub_url, client_rows = arguments.urls[0], arguments.rows // 8

    def wait_until_sealed(row_total: int) -> int:
        query = "SELECT coalesce(max(row_total), 0) FROM (SELECT row_total FROM rowship.segment WHERE lane = rowship.get_office_id() ORDER BY position DESC LIMIT 1) s"
        while (sealed_total := run_sql(hub_url, query)[0][0]) < row_total:
            time.sleep(0.2)
        return sealed_total

    script = f"""\\set first random(0, {client_rows - 1})
{UPDATE} WHERE id = ANY (ARRAY(SELECT 1 + :client_id::int + (:first::bigint + i * 7919) % {client_rows} * 8 FROM generate_series(0, 99) i));"""
    row_total = wait_until_sealed(0)
    for _ in range(arguments.changes // ROUND_CHANGE_COUNT):
        run_pgbench(hub_url + "?options=-csynchronous_commit%3Doff", script, "-t", ROUND_CHANGE_COUNT // 800)
        wait_until_sealed(row_total)
        row_total += ROUND_CHANGE_COUNT
    run_sql(hub_url, f"UPDATE shipment SET note = '{MARKER}' WHERE id = 0")
    wait_until_sealed(row_total + 1)


def measure_catch_up(arguments: argparse.Namespace) -> dict:
    depot = System("depot", arguments.urls, lambda _: None)
    if run_sql(arguments.urls[1], "SELECT note FROM shipment WHERE id = 0") == [(MARKER,)]:
        raise RuntimeError("the depot already has the backlog")
    start_time, waits = time.monotonic(), []
    subprocess.run(arguments.heal_command, shell=True, check=True)
    with ThreadPoolExecutor() as executor, contextlib.closing(psycopg2.connect(arguments.urls[1])) as connection:
        connection.autocommit = True
        arrival = executor.submit(lambda: depot.wait_for_marker(MARKER, TIMEOUT_S) or time.monotonic())
        while not arrival.done():
            update_time = time.monotonic()
            connection.cursor().execute(f"{UPDATE} WHERE id = {random.randint(1, arguments.rows)}")
            waits.append(time.monotonic() - update_time)
            time.sleep(0.05)
    # The depot's next edit waits until its WAL sender has passed the merge.
    upstream = System("hub", arguments.urls[::-1], lambda _: None)
    upstream.wait_for_marker(upstream.write_marker(), TIMEOUT_S)
    result = {"catch_up_s": round(arrival.result() - start_time, 1), "longest_write_s": round(max(waits), 2),
              "next_edit_at_hub_s": round(time.monotonic() - arrival.result(), 1)}
    depot.check_copies()
    return result


def run_locally(arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        work_directory, directory = Path(name), Path(name) / "cluster"
        work_directory.chmod(0o755)
        files = {"config": NETWORK, "schema": SCHEMA + "CREATE TABLE observed (id int PRIMARY KEY);",
                 "seed": f"{INSERT} generate_series(0, {arguments.rows}) n; VACUUM ANALYZE shipment"}
        for option, text in files.items():
            (work_directory / option).write_text(text)
        run_cluster(directory, "up", *[f"--{option}={work_directory / option}" for option in files],
                    *[f"--set={setting}" for setting in SERVER_SETTINGS])
        try:
            offices = json.loads((directory / "cluster.json").read_text())["offices"]
            arguments.urls = [offices[office]["admin_url"] for office in ("hub", "depot")]
            if arguments.replay:
                run_sql(arguments.urls[1], OBSERVER)
            run_sql(arguments.urls[1], "VACUUM ANALYZE shipment")
            run_cluster(directory, "link", "cut", "depot")
            write_backlog(arguments)
            run_at_all(arguments.urls, "CHECKPOINT")
            command = f"{shlex.quote(str(ROWSHIP))} cluster"
            link = f"depot --directory {shlex.quote(str(directory))} >/dev/null"
            for office, cores in zip(("hub", "depot"), arguments.cores):
                run_cluster(directory, "kill", office)
                subprocess.run(["taskset", "-c", cores, ROWSHIP, "cluster", "start", office, "--directory", directory],
                               check=True, stdout=subprocess.DEVNULL)
            arguments.heal_command = f"{command} link heal {link}; {command} link slow --delay-ms 10 --mbit-s {arguments.mbit_s} {link}"
            result = measure_catch_up(arguments)
            agent_id = (directory / "_cluster/run/depot-agent.pid").read_text().split()[0]
            result["depot_agent_peak_mib"] = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{agent_id}/status").read_text())[0]) // 1024
            agent_log = (directory / "_cluster/logs/depot-agent.log").read_text()
            result["repack_s"] = [int(ms) / 1000 for ms in re.findall(r"repacked .* in (\d+) ms", agent_log)]
            # The first merge is the first copy.
            result["merge_s"] = [int(ms) / 1000 for ms in re.findall(r"merged a state .* in (\d+) ms", agent_log)[1:]]
            print(json.dumps(result), flush=True)
            for check in ("wait", "verify"):
                subprocess.run([ROWSHIP, check, "--directory", directory], check=True)
        finally:
            run_cluster(directory, "down")


def main() -> None:
    actions = {"local": run_locally, "write": write_backlog, "measure": lambda arguments: print(json.dumps(measure_catch_up(arguments)))}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=actions)
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--changes", type=int, default=80_000_000)
    parser.add_argument("--urls", nargs=2, metavar=("HUB", "DEPOT"), help="superuser URLs, for write and measure")
    parser.add_argument("--heal-command", default="true", help="by default, start measure at the moment of the heal")
    parser.add_argument("--cores", nargs=2, default=[], metavar=("HUB", "DEPOT"), help="CPU lists for local, such as 0-3 4-7")
    parser.add_argument("--mbit-s", type=float, default=100, help="for local; the round trip is 20 ms")
    parser.add_argument("--replay", action="store_true", help="for local: a replica trigger on another table forces replay")
    arguments = parser.parse_args()
    if arguments.action != "local" and not arguments.urls:
        parser.error(f"{arguments.action} needs --urls")
    actions[arguments.action](arguments)


if __name__ == "__main__":
    main()
