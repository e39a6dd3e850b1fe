"""Cases for snapshot transfers, table exchanges and first copies."""

import json
import sys

from harness import DEPOT_A, Cluster, ScenarioNotExercised, assert_true, register_case, run_cases, wait_until

HUB_A = "hub-1"
BULK_SCHEMA = "CREATE TABLE bulk (id bigint PRIMARY KEY, value text);"


def create_chain(schema, tables, seed="", **options):
    """Returns a cluster of head, hub-1 and depot-1."""
    cluster = Cluster(schema, tables, seed, **options)
    cluster.offices = ["head", HUB_A, DEPOT_A]
    return cluster


def kill_agent(cluster, office):
    cluster.run_command("cluster", "kill", office, "--process", "agent")


def start_office(cluster, office):
    cluster.run_command("cluster", "start", office)


def poll_condition(predicate, timeout_seconds):
    """Returns whether predicate became true within timeout_seconds."""
    try:
        return bool(wait_until(predicate, "a condition", timeout_seconds, ScenarioNotExercised))
    except ScenarioNotExercised:
        return False


def run_locked_table_case(restarts_agent):
    with create_chain(BULK_SCHEMA + "CREATE TABLE archive (id bigint PRIMARY KEY);", ["bulk", "archive"]) as cluster:
        with cluster.open_connection(HUB_A) as maintenance:
            # VACUUM FULL and CLUSTER hold this lock.
            maintenance.cursor().execute("BEGIN; LOCK TABLE archive")
            if restarts_agent:
                kill_agent(cluster, HUB_A)
                start_office(cluster, HUB_A)
            cluster.run_sql("head", "INSERT INTO bulk VALUES (1, 'relayed')")
            is_relayed = poll_condition(lambda: cluster.get_value(DEPOT_A, "SELECT count(*) FROM bulk"), 60)
            waiters = cluster.run_sql(HUB_A, "SELECT left(query, 70) FROM pg_stat_activity WHERE wait_event_type = 'Lock'", is_admin=True)
            problems = json.loads(cluster.run_command("status", "--json", check=False).stdout)["problems"]
        cluster.assert_converged()
        assert_true(is_relayed, f"hub-1 relayed a change of another table only after the lock ended (60 s); its agent waited in {waiters}; "
                                f"status: {[problem['message'] for problem in problems]}")
        return "relayed during the lock"


@register_case
def check_locked_table_blocks_agent_start():
    """A hub whose agent restarts while one table is locked, as by VACUUM FULL, relays the changes of other tables."""
    return run_locked_table_case(True)


@register_case
def check_locked_table_blocks_agent_start_control():
    """A hub whose agent keeps running while one table is locked relays the changes of other tables."""
    return run_locked_table_case(False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
