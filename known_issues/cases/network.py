#!/usr/bin/python3
"""Cases for slow links."""

import sys
import time

from harness import (
    DEPOT_A, DEPOT_B, ITEM_SCHEMA, CheckFailed, Cluster, ScenarioNotExercised, assert_exercised, build_random_text_sql, register_case, run_cases,
    wait_until)


def poll_condition(predicate, timeout_seconds):
    try:
        return bool(wait_until(predicate, "an optional step", timeout_seconds))
    except CheckFailed:
        return False


def require_condition(predicate, subject, timeout_seconds=40):
    return wait_until(predicate, subject, timeout_seconds, ScenarioNotExercised)


def insert_item(cluster, office, value):
    return cluster.get_value(office, f"INSERT INTO item (value) VALUES ('{value}') RETURNING id")


def has_item(cluster, office, value):
    time.sleep(0.1)
    return cluster.get_value(office, f"SELECT count(*) > 0 FROM item WHERE value = '{value}'")


def run_snapshot_beside_slow_snapshot(is_slow_hub_connected):
    with Cluster(ITEM_SCHEMA, ["item"]) as cluster:
        hubs = ("hub-1", "hub-2")
        cluster.run_command("cluster", "kill", "head", "--process", "agent")
        for hub, depot, batch_count in zip(hubs, (DEPOT_A, DEPOT_B), (40, 2)):
            cluster.cut_link(hub)
            cluster.run_sql(hub, "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0", is_admin=True)
            cluster.run_sql(depot, *[f"INSERT INTO item (value) SELECT {build_random_text_sql(2048, f'g + {batch * 100}')} "
                                     "FROM generate_series(1, 100) g" for batch in range(batch_count)])
        for hub in hubs:
            require_condition(lambda: cluster.get_value(hub, "SELECT count(*) > 0 AND count(*) % 200 = 0 FROM item"), f"the rows at {hub}")
        # A sweep, which also deletes small amounts of the log, runs every 15 s.
        time.sleep(18)
        for hub in hubs:
            cluster.run_sql(hub, "UPDATE rowship.retention SET recent_log_bytes = DEFAULT, max_log_bytes = DEFAULT", is_admin=True)
        if is_slow_hub_connected:
            cluster.heal_link("hub-1")
            cluster.slow_link("hub-1", 0.128, 50)
        cluster.run_command("cluster", "start", "head")
        if is_slow_hub_connected:
            require_condition(lambda: cluster.is_link_connected("hub-1"), "the link of hub-1")
            time.sleep(3)
        cluster.heal_link("hub-2")
        insert_item(cluster, DEPOT_B, "live")
        start_time = time.monotonic()
        if not poll_condition(lambda: has_item(cluster, "head", "live"), 40):
            raise CheckFailed(f"40 s after its unlimited link healed, the head office lacks the edits behind hub-2: "
                              f"{cluster.run_command('status', check=False).stdout}")
        assert_exercised("merged a snapshot from office 3" in cluster.read_agent_log("head"), "hub-2 needed no snapshot transfer")
        return f"the live row took {time.monotonic() - start_time:.1f} s"


@register_case
def check_snapshot_behind_slow_link():
    """A hub on a fast link catches up, although another hub sends the head office a snapshot at 128 kbit/s."""
    return run_snapshot_beside_slow_snapshot(True)


@register_case
def check_snapshot_behind_slow_link_control():
    """The same while the other hub is still offline."""
    return run_snapshot_beside_slow_snapshot(False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
