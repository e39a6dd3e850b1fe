#!/usr/bin/python3
"""Cases for failover and promotion beside further faults."""

import sys
import time

from failover_faults_support import TreeCluster
from harness import ITEM_SCHEMA, LINK_TIMEOUT_SECONDS, CheckFailed, register_case, run_cases, wait_until

SCHEMA = ITEM_SCHEMA + "CREATE TABLE rate (id bigint PRIMARY KEY, value bigint);"
SEED = "INSERT INTO rate SELECT g, 0 FROM generate_series(1, 20) g"
ONE_HUB = {"head": None, "hub-1": "head"}
TWO_HUBS = ONE_HUB | {"hub-2": "head"}
TWO_HUBS_AND_DEPOT = TWO_HUBS | {"depot-1": "hub-1"}
CONVERGENCE_SECONDS = 120


def create_cluster(parents, **options):
    return TreeCluster(parents, SCHEMA, ["item", "rate"], SEED, ["rate"], **options)


def assert_edit_arrives(cluster, origin, destination, timeout_seconds=CONVERGENCE_SECONDS):
    start_time = time.monotonic()
    key = cluster.get_value(origin, "INSERT INTO item (value) VALUES ('probe') RETURNING id")
    try:
        wait_until(lambda: time.sleep(0.5) or cluster.run_sql(destination, f"SELECT 1 FROM item WHERE id = {key}"),
                   f"an edit of {origin} at {destination}", timeout_seconds)
    except CheckFailed as error:
        link_lines = [line.split(" - ", 1)[1] for line in cluster.read_agent_log(origin).splitlines() if "uplink" in line or "link to" in line.lower()]
        raise CheckFailed(f"{error}; last link messages of {origin}: {link_lines[-3:]}")
    return f"the edit arrived after {time.monotonic() - start_time:.0f} s"


def run_offline_move(retires_hub):
    with create_cluster(TWO_HUBS_AND_DEPOT) as cluster:
        pairs = [("hub-1", "head"), ("hub-1", "hub-2"), ("depot-1", "hub-2")]
        for office, peer in reversed(pairs):
            cluster.control("link", "cut", office, "--peer", peer)
        cluster.run_at("head", "office", "move", "depot-1", "--parent", "hub-2")
        if retires_hub:
            cluster.run_at("head", "office", "retire", "hub-1")
        time.sleep(LINK_TIMEOUT_SECONDS)
        for office, peer in pairs:
            cluster.control("link", "heal", office, "--peer", peer)
        return assert_edit_arrives(cluster, "depot-1", "head")


@register_case
def check_retired_parent_hides_move():
    """A depot that was moved while it was offline finds its new parent, although its retired old parent still runs."""
    return run_offline_move(retires_hub=True)


@register_case
def check_retired_parent_hides_move_control():
    """The same, if the old parent is not retired."""
    return run_offline_move(retires_hub=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
