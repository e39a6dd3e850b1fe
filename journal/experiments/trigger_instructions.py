#!/usr/bin/env python3
"""Prints the thousands of instructions that a write of one row costs, for several kinds of table.

Creates an office with EXECUTABLE in DIRECTORY, unless it exists, and runs a single-user backend under callgrind on
copies of it. The profiles stay in DIRECTORY. Run it as root, with postgres on the path.
"""
import argparse
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SINGLE_COUNT = 100
BULK_COUNT = 4000
COLUMNS = """id bigint PRIMARY KEY, customer_id bigint NOT NULL, tracking_code text NOT NULL, origin_depot int NOT NULL,
  destination_depot int NOT NULL, status text NOT NULL, weight_kg numeric(10,2) NOT NULL, price numeric(12,2) NOT NULL, note text,
  updated_at timestamptz NOT NULL"""
DEFINITIONS = {
    "plain": f"({COLUMNS})",
    "ordinary": f"({COLUMNS})",
    "with_check": f"({COLUMNS}, CHECK (price > 0))",
    "with_unique": f"({COLUMNS}, UNIQUE (customer_id, id))",
    "with_domain": f"({COLUMNS.replace('status text', 'status label')})",
    "protected": f"({COLUMNS})",
    "partitioned": f"({COLUMNS}) PARTITION BY RANGE (id); CREATE TABLE only_partition PARTITION OF partitioned DEFAULT",
}
INSERT = "INSERT INTO {table} SELECT {key}, {key}, 'PF0123456789AB', 1, 2, 'booked', 3.5, 4.5, 'dock', now()"
UPDATE = "UPDATE {table} SET status = 'in_transit', note = 'scan', updated_at = now() WHERE id"
DELETE = "DELETE FROM {table} WHERE id"
RESUME_TOKENS = "INSERT INTO rowship.token_resumption VALUES (rowship.get_origin(), ARRAY[]::int[])"
# Callgrind writes a profile at each call of pg_sleep.
BOUNDARY = "SELECT pg_sleep(0)"
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]


def build_script(table: str) -> str:
    statements = [RESUME_TOKENS, "SET SESSION AUTHORIZATION app", f"PREPARE i (int8) AS {INSERT.replace('{key}', '$1')}",
                  f"PREPARE u (int8) AS {UPDATE} = $1", f"PREPARE d (int8) AS {DELETE} = $1"]
    statements += [f"EXECUTE {name} ({-index})" for name in "iud" for index in range(1, 13)] + [BOUNDARY]
    for name in "iud":
        statements += [f"EXECUTE {name} ({index})" for index in range(SINGLE_COUNT)] + [BOUNDARY]
    statements += [f"EXECUTE {name} ({-100 - index})" for index in range(SINGLE_COUNT) for name in "iud"] + [BOUNDARY]
    for suffix, first_key in ("", 10000), (" RETURNING id", 20000):
        statements += [f"{INSERT.replace('{key}', str(-first_key - index))}{suffix}" for index in range(SINGLE_COUNT)] + [BOUNDARY]
    statements += ["DELETE FROM {table} WHERE id < 0", BOUNDARY]
    insert = f"{INSERT} FROM generate_series({SINGLE_COUNT + 1}, {SINGLE_COUNT + BULK_COUNT}) n"
    for statement in insert, f"{UPDATE} > {SINGLE_COUNT}", f"{DELETE} > {SINGLE_COUNT}", insert, "UPDATE {table} SET id = id + 1000000":
        statements += [statement, BOUNDARY]
    return "".join(f"{statement};\n\n" for statement in statements).format(table=table, key="n")


def run_backend(command: list[str], script: str) -> None:
    errors = subprocess.run(AS_POSTGRES + command, input=script, text=True, capture_output=True, cwd="/").stderr
    if "ERROR" in errors or "FATAL" in errors:
        sys.exit(errors[:2000])


def create_office(executable: str, directory: Path) -> None:
    directory.mkdir()
    directory.chmod(0o777)
    (directory / "config").write_text("offices:\n  head: {id: 1}\ntables:\n" + "".join(
        f"  {table}: {{token: {table == 'protected'}}}\n".lower() for table in list(DEFINITIONS)[1:]))
    (directory / "schema").write_text("CREATE DOMAIN label AS text;" + "".join(
        f"CREATE TABLE {table} {definition}; CREATE INDEX ON {table} (customer_id);" for table, definition in DEFINITIONS.items()))
    for arguments in ["up", f"--config={directory}/config", f"--schema={directory}/schema"], ["down"]:
        subprocess.run([executable, "cluster", *arguments, f"--directory={directory}/cluster"], check=True, stdout=subprocess.DEVNULL)


def measure_table(directory: Path, setup_script: str, table: str) -> str:
    with tempfile.TemporaryDirectory() as copy:
        subprocess.run(["cp", "-aT", directory / "cluster/head/postgres", copy], check=True)
        postgres = ["postgres", "--single", "-j", "-D", copy, "-c", "fsync=off", "-c", "shared_buffers=64MB", "app"]
        run_backend(postgres, setup_script)
        run_backend(["valgrind", "--tool=callgrind", "--dump-before=pg_sleep", f"--callgrind-out-file={directory / table}", *postgres],
                    build_script(table))
    row_counts = [SINGLE_COUNT] * 3 + [3 * SINGLE_COUNT] + [SINGLE_COUNT] * 2 + [2 * SINGLE_COUNT] + [BULK_COUNT] * 5
    totals = [int(re.findall(r"^totals: (\d+)", (directory / f"{table}.{index + 2}").read_text(), re.M)[0]) for index in range(len(row_counts))]
    return f"{table:12}" + "".join(f"{total / count / 1000:8.1f}" for total, count in zip(totals, row_counts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("directory", type=lambda path: Path(path).resolve())
    parser.add_argument("--setup", type=Path, help="SQL without blank lines that runs first, and can replace the triggers")
    parser.add_argument("--tables", nargs="+", default=list(DEFINITIONS))
    arguments = parser.parse_args()
    if not arguments.directory.exists():
        create_office(arguments.executable, arguments.directory)
    setup_script = arguments.setup.read_text() if arguments.setup else ""
    print("Single insert, update, delete, mixed, unprepared insert, with RETURNING; delete of 200 rows; bulk insert, update, delete, re-insert, key update")
    with ThreadPoolExecutor() as executor:
        print(*executor.map(lambda table: measure_table(arguments.directory, setup_script, table), arguments.tables), sep="\n")


if __name__ == "__main__":
    main()
