"""Cases for restores, first copies and tokens."""

import contextlib
import re
import sys
import time
import psycopg2

from harness import DEPOT_A, ITEM_SCHEMA, CheckFailed, Cluster, ScenarioNotExercised, assert_true, build_random_text_sql, format_line, register_case, run_cases, run_writers, wait_until

HUB_A, HUB_B = "hub-1", "hub-2"
TWO_OFFICES, THREE_OFFICES = ("head", HUB_A), ("head", HUB_A, DEPOT_A)
REPLICA_TRIGGER_SQL = """
CREATE FUNCTION observe_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER observe_item AFTER INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION observe_item();
ALTER TABLE item ENABLE REPLICA TRIGGER observe_item;"""


class SmallCluster(Cluster):
    """A cluster of only the given offices."""

    def __init__(self, offices, *arguments, **options):
        super().__init__(*arguments, **options)
        self.offices = list(offices)


def build_seed_sql(row_count):
    return f"INSERT INTO item SELECT g, 'seed' FROM generate_series(1, {row_count}) g;"


def stop_agent(cluster, office):
    cluster.run_command("cluster", "kill", office, "--process", "agent")


def start_agent(cluster, office):
    cluster.run_command("cluster", "start", office, "--process", "agent")


def get_item_value(cluster, office, key):
    return try_get_value(cluster, office, f"SELECT (SELECT value FROM item WHERE id = {key})")


def poll_condition(predicate, timeout_seconds):
    """Returns whether predicate became true. It is for steps that a correct build may skip or postpone."""
    try:
        return bool(wait_until(predicate, "an optional step", timeout_seconds))
    except CheckFailed:
        return False


def require_condition(predicate, subject, timeout_seconds=40):
    return wait_until(predicate, subject, timeout_seconds, ScenarioNotExercised)


def try_get_value(cluster, office, query, is_admin=False):
    """Returns None if the query fails, as it does before the first copy and during crash recovery."""
    with contextlib.suppress(psycopg2.Error):
        return cluster.get_value(office, query, is_admin)
    return None


def insert_padding(cluster, office):
    """Writes 12 MB of incompressible data in 6 transactions, because retention deletes at least 4 MB at a time."""
    cluster.run_sql(office, *[f"INSERT INTO item (value) SELECT {build_random_text_sql(8192, f'g + {batch * 500}')} "
                              "FROM generate_series(1, 500) g" for batch in range(6)])


def prepare_snapshot_transfer(cluster):
    """Stops the agent of depot-1, and updates all rows in segments that hub-1 then deletes."""
    cluster.run_sql(HUB_A, "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0", is_admin=True)
    stop_agent(cluster, DEPOT_A)
    cluster.run_sql("head", *[f"UPDATE item SET value = md5(id::text) || md5((-id)::text) WHERE id % 10 = {digit}" for digit in range(10)])
    require_condition(lambda: not cluster.get_value(HUB_A, "SELECT count(*) FROM item WHERE value = 'seed'") or time.sleep(0.5),
                      "the updates at hub-1", 180)
    update_end = cluster.get_value(HUB_A, "SELECT now()")
    insert_padding(cluster, "head")
    require_condition(lambda: cluster.get_value(
        HUB_A, f"SELECT count(*) = 0 FROM rowship.segment WHERE lane = 1 AND logged_at < '{update_end}'", is_admin=True),
        "the deletion of the updates' segments at hub-1", 90)


def has_caught_up(cluster):
    return get_item_value(cluster, DEPOT_A, 9) not in (None, "seed") or time.sleep(0.3)


def get_merge_log(cluster):
    return format_line([line for line in cluster.read_agent_log(DEPOT_A).splitlines() if re.search("in place|exchange", line)][-2:], 500)


def run_writer_during_merge(has_replica_trigger):
    row_count, wait_seconds = 600_000, []

    def update_row(cursor, writer_index):
        start_time = time.monotonic()
        cursor.execute("UPDATE item SET value = 'local' WHERE id = %s", [10 + len(wait_seconds) * 7919 % (row_count - 10)])
        wait_seconds.append(time.monotonic() - start_time)

    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(row_count)) as cluster:
        if has_replica_trigger:
            cluster.run_sql(DEPOT_A, REPLICA_TRIGGER_SQL, is_admin=True)
        prepare_snapshot_transfer(cluster)
        with run_writers(cluster, [DEPOT_A], update_row, 0.05):
            start_agent(cluster, DEPOT_A)
            wait_until(lambda: has_caught_up(cluster), "the catch-up of depot-1", 240)
        detail = f"the longest of {len(wait_seconds)} single-row updates at depot-1 took {max(wait_seconds):.1f} s; {get_merge_log(cluster)}"
        # docs/locks.md gives 5 s as the longest wait during a table exchange.
        assert_true(max(wait_seconds) <= 5, detail)
        return detail


@register_case
def check_writer_during_merge():
    """A local writer waits at most 5 s while an office with a replica trigger merges a snapshot of 600,000 rows."""
    return run_writer_during_merge(has_replica_trigger=True)


@register_case
def check_writer_during_merge_control():
    """The same, without the replica trigger."""
    return run_writer_during_merge(has_replica_trigger=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
