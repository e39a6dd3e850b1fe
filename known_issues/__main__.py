"""Runs the cases of docs/known-issues.md as expected failures. Run it from the project's root."""

import argparse
import os
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_issues.results import ERROR, classify_output

DIRECTORY = Path(__file__).resolve().parent
CASE_TIMEOUT_SECONDS = 900


def read_cases():
    """Returns (issue ID, module, case name) for each line of cases.txt."""
    lines = (DIRECTORY / "cases.txt").read_text().splitlines()
    return [tuple(line.split()) for line in lines if line and not line.startswith("#")]


def split_port_range(part_count):
    """Cases kill servers, so each job needs ports that no other job takes for free."""
    first_port, last_port = map(int, os.environ.get("ROWSHIP_PORT_RANGE", "10000-19999").split("-"))
    size = (last_port - first_port + 1) // part_count
    return [f"{first_port + index * size}-{first_port + (index + 1) * size - 1}" for index in range(part_count)]


def run_case(case, port_ranges):
    issue_id, module, name = case
    port_range = port_ranges.get()
    try:
        # timeout sends SIGTERM, on which the harness stops its cluster.
        output = subprocess.run(
            ["timeout", str(CASE_TIMEOUT_SECONDS), sys.executable, "-B", DIRECTORY / "cases" / f"{module}.py", name],
            env=os.environ | {"ROWSHIP_PORT_RANGE": port_range}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    finally:
        port_ranges.put(port_range)
    result = classify_output(output, name)
    print(f"{issue_id} {result}: {output if result == ERROR else output.splitlines()[-1][:300]}", flush=True)
    return result


def main():
    parser = argparse.ArgumentParser(prog="known_issues", description=__doc__)
    parser.add_argument("ids", nargs="*", help="issues such as W3; default: all")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 3), help="cases that run at once")
    options = parser.parse_args()
    cases = [case for case in read_cases() if not options.ids or case[0] in options.ids]
    if not cases:
        parser.error(f"no case belongs to {options.ids}")
    port_ranges = queue.SimpleQueue()
    for port_range in split_port_range(options.jobs):
        port_ranges.put(port_range)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda case: run_case(case, port_ranges), cases))
    print(", ".join(f"{result}: {results.count(result)}" for result in sorted(set(results))))
    return int(ERROR in results)


if __name__ == "__main__":
    sys.exit(main())
