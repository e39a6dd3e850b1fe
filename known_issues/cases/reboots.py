"""A table add after a plain reboot, while another office is offline."""

import sys
import time

from harness import Cluster, ITEM_SCHEMA, register_case, run_cases, wait_until

SCHEMA = ITEM_SCHEMA + "CREATE TABLE customer (id int PRIMARY KEY, name text);"


def run_table_add_after_reboot(started_offices):
    cluster = Cluster(SCHEMA, ["item"])
    cluster.offices = ["head", "hub-1", "hub-2"]
    with cluster:
        cluster.run_sql("hub-1", "INSERT INTO customer VALUES (1, 'hub-1')")
        for office in cluster.offices:
            cluster.run_command("cluster", "kill", office)
        for office in started_offices:
            cluster.run_command("cluster", "start", office)
        cluster.run_command("table", "add", "customer", "--assume-current")
        start_time = time.monotonic()
        cluster.run_sql("head", "INSERT INTO item (value) VALUES ('later')")
        wait_until(lambda: cluster.run_sql("hub-1", "SELECT 1 FROM item"), "the head office's edit of item at hub-1",
                   25, interval_seconds=0.5)
        return f"the edit arrived after {time.monotonic() - start_time:.0f} s"


@register_case
def check_table_add_with_offline_sibling():
    """A rebooted office keeps applying its connected parent's edits after a table add while its sibling is offline."""
    return run_table_add_after_reboot(["head", "hub-1"])


@register_case
def check_table_add_with_offline_sibling_control():
    """It does so if its sibling is online."""
    return run_table_add_after_reboot(["head", "hub-1", "hub-2"])


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
