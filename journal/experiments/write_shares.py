#!/usr/bin/env python3
"""Prints the rate of single-row transactions on a plain and a replicated table, with two agents, one and none.

Each cell has both rates in thousands and their ratio.
Usage, as root: write_shares.py EXECUTABLE TRANSACTIONS_PER_CLIENT
"""
import itertools
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from trigger_instructions import COLUMNS, DELETE, INSERT, UPDATE

CLIENT_COUNT = 8
STATEMENTS = {"i": INSERT, "u": UPDATE + " = {key}", "d": DELETE + " = {key}"}
executable, transaction_count = sys.argv[1], int(sys.argv[2])
directory = Path(tempfile.mkdtemp())
first_keys = itertools.count(step=10**8)


def run_cluster(*arguments: str) -> None:
    subprocess.run([executable, "cluster", *arguments, f"--directory={directory}/cluster"], check=True, stdout=subprocess.DEVNULL)


def measure_rate(table: str, operations: str, first_key: int) -> float:
    script = "\\set n :n + 1\n\\set key :n + :client_id * 1000000\n"
    script += "".join(STATEMENTS[name].format(table=table, key=":key::int8") + ";\n" for name in operations)
    url = json.loads((directory / "cluster/cluster.json").read_text())["offices"]["head"]["url"]
    output = subprocess.run(
        f"pgbench -n -M prepared -f - -c {CLIENT_COUNT} -j {CLIENT_COUNT} -t {transaction_count // len(operations)} -D n={first_key}"
        f" {url}".split(), input=script, text=True, stdout=subprocess.PIPE, check=True).stdout
    return float(re.search(r"tps = ([\d.]+)", output)[1]) * len(operations) / 1000


def measure_state(name: str) -> None:
    first_key = next(first_keys)
    for operations in "i", "u", "d", "iud":
        first_key = next(first_keys) if operations == "iud" else first_key
        plain, replicated = (measure_rate(table, operations, first_key) for table in ("plain", "ordinary"))
        print(f"{operations} {plain:4.1f} {replicated:4.1f} {replicated / plain:4.0%}", end=" | ")
    print(name)


directory.chmod(0o777)
(directory / "config").write_text("offices:\n  head: {id: 1}\n  depot: {id: 2, parent: head}\ntables:\n  ordinary: {}\n")
(directory / "schema").write_text("".join(f"CREATE TABLE {table} ({COLUMNS}); CREATE INDEX ON {table} (customer_id);" for table in ("plain", "ordinary")))
run_cluster("up", f"--config={directory}/config", f"--schema={directory}/schema", "--set=shared_buffers=2GB")
try:
    for state in "warm-up", "both agents", "both agents":
        measure_state(state)
    for office, state in ("depot", "the origin's agent"), ("head", "no agent"):
        run_cluster("kill", office, "--process=agent")
        measure_state(state)
        measure_state(state)
finally:
    run_cluster("down")
    subprocess.run(["rm", "-r", directory])
