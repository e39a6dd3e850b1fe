#!/usr/bin/python3
"""Cases for promotion and the checks of migrations."""

import contextlib
import json
import os
import subprocess
import sys
from unittest import mock

import harness
from harness import DEPOT_B, ITEM_SCHEMA, ROWSHIP, CheckFailed, Cluster, assert_exercised, assert_true, register_case, run_cases, wait_until

HUB_A, HUB_B, STANDBY = "hub-1", "hub-2", "reserve"
TWO_OFFICES = {"head": None, HUB_A: "head"}
THREE_OFFICES = TWO_OFFICES | {HUB_B: "head"}


class CustomCluster(Cluster):
    """A cluster whose tree is parent_names, which maps each office to its parent."""

    def __init__(self, parent_names, *arguments, **options):
        super().__init__(*arguments, **options)
        self.parent_names, self.offices = parent_names, list(parent_names)

    def start_cluster(self):
        with mock.patch.dict(harness.PARENTS, self.parent_names):
            super().start_cluster()

    def get_uplink(self, office):
        result = self.run_command("status", "--json", "--office", office, check=False)
        entries = json.loads(result.stdout or "{}").get("offices", [])
        return next((entry.get("uplink") for entry in entries if entry["name"] == office), None)

    def get_parent(self, office):
        query = f"SELECT p.name FROM rowship.office o JOIN rowship.office p ON p.id = o.parent_id WHERE o.name = '{office}'"
        return self.get_value(office, query, is_admin=True)

    def is_insert_delivered(self, origin, destination, timeout_seconds):
        key = self.get_value(origin, "INSERT INTO item (value) VALUES ('probe') RETURNING id")
        return poll_condition(lambda: self.get_value(destination, f"SELECT count(*) FROM item WHERE id = {key}"), timeout_seconds)

    def promote_office(self, office, *options, check=True):
        return self.run_command("office", "promote", "--office", office, "--old-head-destroyed", *options, check=check)


def poll_condition(predicate, timeout_seconds):
    """Returns whether predicate became true."""
    try:
        return bool(wait_until(predicate, "an optional step", timeout_seconds))
    except CheckFailed:
        return False


def run_promotion_without_reserve(is_standby):
    with CustomCluster(THREE_OFFICES | {STANDBY: "head"}, ITEM_SCHEMA, ["item"]) as cluster:
        if is_standby:
            cluster.run_command("office", "fallback", STANDBY, "--standby")
        cluster.assert_converged()
        for office in ("head", STANDBY):
            cluster.run_command("cluster", "kill", office)
        cluster.promote_office(HUB_A, "--without", STANDBY, "--timeout", "60s")
        assert_true(cluster.is_insert_delivered(HUB_B, HUB_A, 60), f"an insert at {HUB_B} did not reach {HUB_A} within 60 s")
        return f"{HUB_A} is the head office"


@register_case
def check_promotion_without_standby():
    """A hub can be promoted after the head office and its standby are destroyed together, if the other hub can dial it."""
    return run_promotion_without_reserve(is_standby=True)


@register_case
def check_promotion_without_standby_control():
    """It can if the second destroyed office is no standby."""
    return run_promotion_without_reserve(is_standby=False)


def start_unprivileged_agent(cluster, office):
    """Replaces the agent of office by one that obeys file modes, also under root."""
    cluster.run_command("cluster", "kill", office, "--process", "agent")
    prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.geteuid() == 0 else []
    with open(cluster.root / f"{office}-agent.log", "a") as log_file:
        cluster.added_agents[office] = subprocess.Popen(
            [*prefix, ROWSHIP, "run", "--directory", cluster.directory / office], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)


def run_promotion_with_directory_mode(mode):
    with CustomCluster(THREE_OFFICES | {DEPOT_B: HUB_B}, ITEM_SCHEMA, ["item"]) as cluster, contextlib.ExitStack() as stack:
        start_unprivileged_agent(cluster, DEPOT_B)
        cluster.assert_converged()
        directory = cluster.directory / DEPOT_B
        stack.callback(directory.chmod, directory.stat().st_mode)
        directory.chmod(mode)
        assert_exercised(cluster.is_insert_delivered(DEPOT_B, HUB_A, 30), f"{DEPOT_B} does not replicate with the directory mode {mode:o}")
        cluster.run_command("cluster", "kill", "head")
        cluster.promote_office(HUB_A)
        is_delivered = cluster.is_insert_delivered(DEPOT_B, HUB_A, 60)
        restart_count = (cluster.root / f"{DEPOT_B}-agent.log").read_text().count("replication restarts")
        assert_true(is_delivered, f"an insert at {DEPOT_B} did not reach {HUB_A} within 60 s; its agent restarted {restart_count} times")
        return f"the agent of {DEPOT_B} restarted {restart_count} times"


@register_case
def check_promotion_restart_loop():
    """A depot that replicates with an unwritable directory continues after a promotion."""
    return run_promotion_with_directory_mode(0o555)


@register_case
def check_promotion_restart_loop_control():
    """It continues if its directory is writable."""
    return run_promotion_with_directory_mode(0o755)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
