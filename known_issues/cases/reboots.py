"""A table add after a plain reboot, while another office is offline."""

import sys
import time

from harness import Cluster, DEPOT_A, ITEM_SCHEMA, register_case, run_cases, wait_until
from known import HUB_A, THREE_OFFICES, SmallCluster, require_condition

SCHEMA = ITEM_SCHEMA + "CREATE TABLE customer (id int PRIMARY KEY, name text);"


def assert_edit_follows_table_add(cluster, office):
    cluster.run_command("table", "add", "customer", "--assume-current")
    start_time = time.monotonic()
    cluster.run_sql("head", "INSERT INTO item (value) VALUES ('later')")
    wait_until(lambda: cluster.run_sql(office, "SELECT 1 FROM item WHERE value = 'later'"), f"the head office's edit of item at {office}",
               25, interval_seconds=0.5)
    return f"the edit arrived after {time.monotonic() - start_time:.0f} s"


def run_table_add_after_reboot(started_offices):
    cluster = Cluster(SCHEMA, ["item"])
    cluster.offices = ["head", "hub-1", "hub-2"]
    with cluster:
        cluster.run_sql("hub-1", "INSERT INTO customer VALUES (1, 'hub-1')")
        for office in cluster.offices:
            cluster.run_command("cluster", "kill", office)
        for office in started_offices:
            cluster.run_command("cluster", "start", office)
        return assert_edit_follows_table_add(cluster, "hub-1")


@register_case
def check_table_add_with_offline_sibling():
    """A rebooted office keeps applying its connected parent's edits after a table add while its sibling is offline."""
    return run_table_add_after_reboot(["head", "hub-1"])


@register_case
def check_table_add_with_offline_sibling_control():
    """It does so if its sibling is online."""
    return run_table_add_after_reboot(["head", "hub-1", "hub-2"])


def run_table_add_after_move(reboots_depot):
    with SmallCluster(THREE_OFFICES, SCHEMA, ["item"]) as cluster:
        cluster.run_sql(DEPOT_A, "INSERT INTO customer VALUES (1, 'depot-1')")
        cluster.run_command("cluster", "kill", HUB_A)
        if reboots_depot:
            cluster.run_command("cluster", "kill", DEPOT_A)
        cluster.run_command("office", "move", DEPOT_A, "--parent", "head")
        if reboots_depot:
            cluster.run_command("cluster", "start", DEPOT_A)
        cluster.run_sql("head", "INSERT INTO item (value) VALUES ('moved')")
        require_condition(lambda: cluster.run_sql(DEPOT_A, "SELECT 1 FROM item"), "the link to the new parent", 60)
        time.sleep(5)
        return assert_edit_follows_table_add(cluster, DEPOT_A)


@register_case
def check_table_add_with_offline_former_parent():
    """A rebooted depot keeps applying its connected parent's edits after a table add while its former parent is offline."""
    return run_table_add_after_move(reboots_depot=True)


@register_case
def check_table_add_with_offline_former_parent_control():
    """It does so without the reboot."""
    return run_table_add_after_move(reboots_depot=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
