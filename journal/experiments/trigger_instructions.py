#!/usr/bin/env python3
"""Prints the thousands of instructions that one row of the table of benchmarks/two_offices.py costs.

Runs a single-user backend under callgrind, on a copy of a stopped data directory of that benchmark.
Each SQL file is run first, and can replace the triggers; it must have no blank line. The profiles
stay in the current directory. Run it as the owner of the data directory, with postgres on the path.
Usage: trigger_instructions.py DATA_DIRECTORY FILE...
"""
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SINGLE_COUNT = 200
BULK_COUNT = 1000
INSERT = "INSERT INTO shipment SELECT {0}, {0}, 'PF0123456789AB', 1, 2, 'booked', 3.5, 4.5, 'dock', now()"
UPDATE = "UPDATE shipment SET status = 'in_transit', note = 'scan', updated_at = now() WHERE id"
DELETE = "DELETE FROM shipment WHERE id"
NEW_KEY = 9_000_000
# Callgrind writes a profile at each call of pg_sleep.
BOUNDARY = "SELECT pg_sleep(0)"


def build_script() -> str:
    statements = ["SET ROLE app", f"PREPARE i (int8) AS {INSERT.format('$1')}", f"PREPARE u (int8) AS {UPDATE} = $1",
                  f"PREPARE d (int8) AS {DELETE} = $1"]
    statements += [f"EXECUTE {name} ({-index})" for name in "iud" for index in range(1, 13)] + [BOUNDARY]
    for name, first_key in ("i", NEW_KEY), ("u", NEW_KEY), ("d", 1000):
        statements += [f"EXECUTE {name} ({first_key + index})" for index in range(SINGLE_COUNT)] + [BOUNDARY]
    first, last = 2 * NEW_KEY + 1, 2 * NEW_KEY + BULK_COUNT
    statements += [f"{INSERT.format('n')} FROM generate_series({first}, {last}) n", BOUNDARY,
                   f"{UPDATE} BETWEEN {first} AND {last}", BOUNDARY, f"{DELETE} BETWEEN 2001 AND {2000 + BULK_COUNT}", BOUNDARY]
    return "".join(f"{statement};\n\n" for statement in statements)


def run_backend(command: list[str], script: str) -> None:
    errors = subprocess.run(command, input=script, text=True, capture_output=True, check=True).stderr
    if "ERROR" in errors:
        sys.exit(errors)


def main() -> None:
    for path in map(Path, sys.argv[2:]):
        with tempfile.TemporaryDirectory() as directory:
            copy = shutil.copytree(sys.argv[1], f"{directory}/data")
            postgres = ["postgres", "--single", "-j", "-D", copy, "-c", "fsync=off", "-c", "shared_buffers=64MB", "app"]
            run_backend(postgres, path.read_text())
            run_backend(["valgrind", "--tool=callgrind", "--dump-before=pg_sleep", f"--callgrind-out-file={path.stem}", *postgres],
                        build_script())
        totals = [int(re.findall(r"^totals: (\d+)", Path(f"{path.stem}.{index}").read_text(), re.M)[0]) for index in range(2, 8)]
        row_counts = [SINGLE_COUNT] * 3 + [BULK_COUNT] * 3
        print(f"{path.stem:24}", *(f"{total / count / 1000:8.1f}" for total, count in zip(totals, row_counts)))


if __name__ == "__main__":
    main()
