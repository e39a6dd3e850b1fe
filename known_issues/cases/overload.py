#!/usr/bin/python3
"""Cases for large backlogs and long histories."""

import os
import sys
import time

from harness import CheckFailed, assert_exercised, assert_true, build_random_text_sql, format_line, register_case, run_cases, wait_until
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


def run_snapshot_with_old_conflicts(has_conflicts):
    """The backlog has about 12 MB, which the link carries in 85 s. The documents reached both offices long before."""
    schema = "CREATE TABLE document (id int PRIMARY KEY, image text); CREATE TABLE vehicle (id int PRIMARY KEY, position text);"
    seed = "INSERT INTO document SELECT generate_series(1, 100); INSERT INTO vehicle SELECT generate_series(1, 1000);"
    with Network(TWO_OFFICES, schema, ["document", "vehicle"], seed) as cluster:
        if has_conflicts:
            cluster.cut_link("hub-1")
        for office in cluster.offices:
            cluster.run_sql(office, f"UPDATE document SET image = {build_random_text_sql(400_000, f'{office!r} || id')}")
            if not has_conflicts:
                cluster.measure_convergence()
        cluster.heal_link("hub-1")
        cluster.measure_convergence()
        cluster.run_command("conflict", "resolve", "--all", "--keep", "winner", check=has_conflicts)
        cluster.measure_convergence()
        cluster.cut_link("hub-1")
        cluster.run_sql("head", *["UPDATE vehicle SET position = md5(random()::text) || md5(random()::text)"] * 360)
        backlog_bytes = cluster.get_value(
            "head", "SELECT sum(length(encoded)) FROM rowship.segment WHERE lane = 1", is_admin=True)
        cluster.heal_to_slow_link("hub-1", "head", 1.2)
        try:
            return f"{backlog_bytes} bytes of segments took {cluster.measure_convergence():.0f} s"
        except CheckFailed as error:
            status = cluster.run_command("status", check=False).stdout
            raise CheckFailed(f"the log has {backlog_bytes} bytes of segments; status: {status}; {format_line(error, 100)}") from None


@register_case
def check_snapshot_with_old_conflicts():
    """360,000 small changes cross 1.2 Mbit/s within 2 minutes, although 100 rows of 400 kB have a resolved conflict."""
    return run_snapshot_with_old_conflicts(has_conflicts=True)


@register_case
def check_snapshot_with_old_conflicts_control():
    """They do if those rows were edited without a conflict."""
    return run_snapshot_with_old_conflicts(has_conflicts=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
