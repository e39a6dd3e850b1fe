"""Runs the cases of docs/known-issues.md as expected failures. Run it from the project's root.

It exits with 1 if a deterministic case passes, or fails for another reason. The other cases' results are only reported.
"""

import argparse
import os
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from known_issues.results import ERROR, EXPECTED_FAILURE, classify_output

DIRECTORY = Path(__file__).resolve().parent
CASE_TIMEOUT_SECONDS = 900


class Case(NamedTuple):
    """A line of cases.txt. Only a deterministic case has a failure_pattern."""

    issue_id: str
    module: str
    name: str
    failure_pattern: str = ""


def read_cases() -> list[Case]:
    lines = (DIRECTORY / "cases.txt").read_text().splitlines()
    return [Case(*line.split(maxsplit=3)) for line in lines if line and not line.startswith("#")]


def split_port_range(part_count: int) -> list[str]:
    """Cases kill servers, so each job needs ports that no other job takes for free."""
    first_port, last_port = map(int, os.environ.get("ROWSHIP_PORT_RANGE", "10000-19999").split("-"))
    size = (last_port - first_port + 1) // part_count
    return [f"{first_port + index * size}-{first_port + (index + 1) * size - 1}" for index in range(part_count)]


def run_case(case: Case, port_ranges: queue.SimpleQueue) -> str | None:
    """Prints the case's result line, and returns it if a deterministic case has another result than the expected one."""
    port_range = port_ranges.get()
    try:
        # timeout sends SIGTERM, on which the harness stops its cluster.
        output = subprocess.run(
            ["timeout", str(CASE_TIMEOUT_SECONDS), sys.executable, "-B", DIRECTORY / "cases" / f"{case.module}.py", case.name],
            env=os.environ | {"ROWSHIP_PORT_RANGE": port_range}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    finally:
        port_ranges.put(port_range)
    result = classify_output(output, case.name, case.failure_pattern)
    line = f"{case.issue_id} {result}: {(output.splitlines() or ['no output'])[-1][:300]}"
    print(output + line if result == ERROR else line, flush=True)
    return line if case.failure_pattern and result != EXPECTED_FAILURE else None


def main() -> int:
    parser = argparse.ArgumentParser(prog="known_issues", description=__doc__)
    parser.add_argument("ids", nargs="*", help="issues such as V6; default: all")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="cases that run at once")
    options = parser.parse_args()
    cases = [case for case in read_cases() if not options.ids or case.issue_id in options.ids]
    if not cases:
        parser.error(f"no case belongs to {options.ids}")
    port_ranges = queue.SimpleQueue()
    for port_range in split_port_range(options.jobs):
        port_ranges.put(port_range)
    with ThreadPoolExecutor(options.jobs) as executor:
        # The other cases include heavy loads, which would delay the deterministic ones.
        failures = list(filter(None, executor.map(lambda case: run_case(case, port_ranges), [case for case in cases if case.failure_pattern])))
        list(executor.map(lambda case: run_case(case, port_ranges), [case for case in cases if not case.failure_pattern]))
    if failures:
        print("These known issues no longer fail as known_issues/cases.txt expects:", *failures, sep="\n", file=sys.stderr)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
