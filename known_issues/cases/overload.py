#!/usr/bin/python3
"""Cases for large backlogs and long histories."""

import os
import sys
import time

from harness import assert_exercised, assert_true, register_case, run_cases, wait_until
from overload_support import TWO_OFFICES, Clients, Network

SCALE = float(os.environ.get("OVERLOAD_SCALE", "1"))
# PostgreSQL's defaults. A local cluster has higher values.
STOCK_SETTINGS = {"max_connections": 100, "max_prepared_transactions": 0}


def run_partitioned_catch_up(partition_count):
    schema = ("CREATE TABLE scan (id bigint, day int, shipment bigint, depot int, note text, PRIMARY KEY (id, day)) "
              "PARTITION BY RANGE (day); CREATE INDEX ON scan (shipment); CREATE INDEX ON scan (depot);")
    schema += "".join(f"CREATE TABLE scan_{day} PARTITION OF scan FOR VALUES FROM ({day}) TO ({day + 1});"
                      for day in range(partition_count))
    with Network(TWO_OFFICES, schema, ["scan"], settings=STOCK_SETTINGS) as cluster:
        cluster.cut_link("hub-1")
        with cluster.open_connection("head") as connection:
            for first_id in range(0, 100_000, 100):
                connection.cursor().execute("INSERT INTO scan SELECT id, %s, id, id %% 40, 'new' FROM generate_series(%s, %s) id",
                                            (partition_count - 1, first_id, first_id + 99))
            for first_id in range(0, 100_000, 100):
                connection.cursor().execute("UPDATE scan SET note = 'done' WHERE day = %s AND id BETWEEN %s AND %s",
                                            (partition_count - 1, first_id, first_id + 99))
        with Clients(cluster, ["hub-1"], lambda cursor, index: cursor.execute("SELECT * FROM scan WHERE shipment = 77"), 0.2) as reader:
            wait_until(lambda: len(reader.durations) >= 10 or reader.errors, "the first queries")
            assert_exercised(not reader.errors, f"a query failed before the catch-up: {reader.errors[:1]}")
            cluster.heal_link("hub-1")
            seconds = cluster.measure_convergence()
        restart_count = cluster.read_agent_log("hub-1").count("replication stopped")
        assert_true(not reader.errors and not restart_count,
                    f"{len(reader.errors)} queries failed and the agent restarted {restart_count} times in a catch-up of "
                    f"{seconds:.0f} s: {reader.errors[:1]}")
        return f"{len(reader.durations)} queries succeeded, and the catch-up took {seconds:.0f} s"


@register_case
def check_many_partitions():
    """An application's queries work during a catch-up of one partition of a table that has 1,095."""
    return run_partitioned_catch_up(int(1095 * SCALE))


@register_case
def check_many_partitions_control():
    """They work if the table has 73 partitions."""
    return run_partitioned_catch_up(73)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
