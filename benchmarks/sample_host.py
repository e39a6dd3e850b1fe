#!/usr/bin/env python3
"""Prints this host's counters as one line of JSON four times a second, until it is stopped.

Usage: sample_host.py DATABASE_URL AGENT_PID_FILE
It runs beside an office of office.sh, and summarize_hosts.py reads its output.
"""
import collections
import json
import re
import subprocess
import sys
import time
from pathlib import Path

TICKS_PER_SECOND = 100
QUERY = r"""
SELECT json_build_object(
  'processes', (SELECT json_agg(json_build_array(pid,
    CASE WHEN backend_type = 'walsender' THEN 'wal_sender' WHEN application_name LIKE 'rowship%' THEN 'backends'
      WHEN pid = pg_backend_pid() THEN 'sampler' WHEN backend_type = 'client backend' THEN 'applications' ELSE 'background' END,
    CASE state WHEN 'active' THEN coalesce(wait_event_type || ':' || wait_event, 'running')
      WHEN 'idle in transaction' THEN 'client' END)) FROM pg_stat_activity),
  'logged_rows', (SELECT coalesce(json_object_agg(n, row_total), '{}') FROM generate_series(0, 15) n,
    LATERAL (SELECT row_total FROM rowship.segment WHERE lane = n ORDER BY position DESC LIMIT 1) newest))
\watch 0.25
"""


def read_ticks(stat_path: Path) -> tuple[str, int]:
    """Returns a task's name and CPU ticks, or no ticks if it has exited."""
    try:
        name, fields = stat_path.read_text().split(" (", 1)[1].rsplit(") ", 1)
    except (OSError, IndexError):
        return "", 0
    return name, sum(map(int, fields.split()[11:13]))


def read_host_counters() -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    names = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    counters = {name: count / TICKS_PER_SECOND for name, count in zip(names, ticks)}
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    counters["disk_busy_s"] = max(int(fields[12]) for fields in disks) / 1000
    return counters


def main() -> None:
    database_url, pid_file = sys.argv[1], Path(sys.argv[2])
    last_ticks: dict[Path, int] = {}
    cpu_seconds: dict[str, float] = collections.defaultdict(float)

    def add_cpu_time(stat_path: Path, role: str) -> None:
        name, ticks = read_ticks(stat_path)
        key = "agent:" + re.sub(r"[-\d]+$", "", name) if role == "agent" else role
        cpu_seconds[key] += max(0, ticks - last_ticks.get(stat_path, 0)) / TICKS_PER_SECOND
        last_ticks[stat_path] = ticks

    while True:
        with subprocess.Popen(["psql", "-qAtX", database_url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as psql:
            psql.stdin.write(QUERY)
            psql.stdin.close()
            for line in filter(str.strip, psql.stdout):
                sample = json.loads(line)
                waits = collections.Counter()
                for pid, role, wait in sample.pop("processes"):
                    add_cpu_time(Path(f"/proc/{pid}/stat"), role)
                    if wait and role in ("backends", "applications"):
                        waits[f"{role}:{wait}"] += 1
                for stat_path in Path(f"/proc/{pid_file.read_text().strip()}/task").glob("*/stat"):
                    add_cpu_time(stat_path, "agent")
                cpu = {key: round(seconds, 2) for key, seconds in cpu_seconds.items() if seconds >= 0.5}
                print(json.dumps({"time": time.time(), **sample, "host": read_host_counters(), "cpu": cpu, "waits": waits}), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
