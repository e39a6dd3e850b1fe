#!/usr/bin/env python3
"""Times bulk statements on several kinds of table, beside a running agent.

Each cell has the time as a multiple of an equal plain table's, and the WAL sender's microseconds for a replicated row.
Usage, as root: bulk_write_cost.py EXECUTABLE ROW_COUNT ROUND_COUNT [KIND...]
"""
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

from trigger_instructions import COLUMNS, INSERT

PARTITIONS = "".join(f"; CREATE TABLE @_{index} PARTITION OF @ FOR VALUES WITH (MODULUS 4, REMAINDER {index})" for index in range(4))
DEFINITIONS = {
    "ordinary": f"({COLUMNS})",
    "partitioned": f"({COLUMNS}) PARTITION BY HASH (id)" + PARTITIONS,
    "with_check": f"({COLUMNS}, CHECK (price > 0))",
    "with_unique": f"({COLUMNS}, UNIQUE (customer_id))",
    "with_domain": f"({COLUMNS.replace('status text', 'status label')})",
    "foreign_key": f"({COLUMNS}, FOREIGN KEY (origin_depot) REFERENCES depot)",
    "text_key": f"({COLUMNS.replace('bigint', 'text', 1)})",
    "uuid_key": f"({COLUMNS.replace('bigint', 'uuid', 1)})",
    "composite": f"({COLUMNS.replace(' PRIMARY KEY', '')}, PRIMARY KEY (origin_depot, id))",
    "protected": f"({COLUMNS})",
}
KEYS = {"text_key": "'PF' || n", "uuid_key": "md5(n::text)::uuid"}
STATEMENTS = {
    "insert": "INSERT INTO @ TABLE source",
    "update": "UPDATE @ SET status = 'in_transit', updated_at = now()",
    "delete": "DELETE FROM @",
    "re-insert": "INSERT INTO @ TABLE source",
    "key update": "UPDATE @ SET id = {new_key}",
}
executable, row_count, round_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
kinds = sys.argv[4:] or list(DEFINITIONS)
directory = Path(tempfile.mkdtemp())


def run_cluster(*arguments: str) -> None:
    subprocess.run([executable, "cluster", *arguments, f"--directory={directory}/cluster"], check=True, stdout=subprocess.DEVNULL)


def run_sql(*statements: str, url_name: str = "url") -> str:
    url = json.loads((directory / "cluster/cluster.json").read_text())["offices"]["head"][url_name]
    return subprocess.check_output(["psql", "-qAt", url, *(f"--command={statement}" for statement in statements)], text=True)


def read_sender_nanos() -> int:
    lsn = run_sql("SELECT pg_current_wal_flush_lsn()").strip()
    while not (pid := run_sql(f"SELECT pid FROM pg_stat_replication WHERE sent_lsn >= '{lsn}'", url_name="admin_url").strip()):
        time.sleep(0.05)
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])


def measure_statement(statement: str, kind: str) -> tuple[float, float]:
    millis = []
    for table in f"plain_{kind}", kind:
        start_nanos = read_sender_nanos()
        millis.append(float(re.search(r"Time: ([\d.]+)", run_sql("\\timing on", statement.replace("@", table)))[1]))
    return millis[1] / millis[0], (read_sender_nanos() - start_nanos) / row_count / 1000


def measure_round(kind: str, first_key: int) -> list[tuple[float, float]]:
    key = KEYS.get(kind, "n")
    run_sql(f"CREATE UNLOGGED TABLE source (LIKE plain_{kind})", INSERT.replace("{key}", key, 1).format(table="source", key="n")
            + f" FROM generate_series({first_key}, {first_key + row_count - 1}) n")
    cells = [measure_statement(statement.format(new_key=key.replace("n", "(-customer_id)")), kind) for statement in STATEMENTS.values()]
    run_sql(f"DROP TABLE source; DELETE FROM plain_{kind}; DELETE FROM {kind}", f"VACUUM FULL plain_{kind}, {kind}")
    return cells


directory.chmod(0o777)
(directory / "config").write_text("offices:\n  head: {id: 1}\ntables:\n" + "".join(f"  {kind}: {{token: {kind == 'protected'}}}\n".lower() for kind in kinds))
(directory / "schema").write_text("CREATE DOMAIN label AS text; CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot VALUES (1);" + "".join(
    f"CREATE TABLE @ {DEFINITIONS[kind]}; CREATE INDEX ON @ (customer_id);".replace("@", prefix + kind) for kind in kinds for prefix in ("", "plain_")))
run_cluster("up", f"--config={directory}/config", f"--schema={directory}/schema", "--set=shared_buffers=2GB", "--set=max_wal_size=8GB")
try:
    print(" " * 12 + "".join(f"{name:>12}" for name in STATEMENTS))
    for kind in kinds:
        rounds = [measure_round(kind, 1 + index * row_count) for index in range(round_count)]
        print(f"{kind:12}" + "".join("{:7.1f}{:5.1f}".format(*map(median, zip(*cells))) for cells in zip(*rounds)), flush=True)
finally:
    run_cluster("down")
    subprocess.run(["rm", "-r", directory])
