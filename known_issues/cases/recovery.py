"""Cases for restores, recoveries and the operator's checks."""

import os
import subprocess
import sys
import unittest.mock

from harness import DEPOT_A, ITEM_SCHEMA, assert_equal, assert_exercised, assert_true, register_case, run_cases
from known import (
    HUB_A, THREE_OFFICES, TWO_OFFICES, SmallCluster, build_seed_sql, create_base_backup, destroy_office, get_item_value,
    has_first_copy, insert_padding, poll_condition, require_condition, restore_data_directory, start_agent, stop_agent, update_items)

LOSERS_QUERY = "SELECT losing_row->>'value' FROM rowship.conflict"


@register_case
def check_restore_without_sample():
    """A backup's last edit, which was replaced since, is no conflict after a restore."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(2)) as cluster:
        stop_agent(cluster, DEPOT_A)
        update_items(cluster, DEPOT_A, "in backup", [1])
        backup_directory = create_base_backup(cluster, DEPOT_A, "backup")
        start_agent(cluster, DEPOT_A)
        cluster.assert_converged()
        update_items(cluster, "head", "later", [1])
        cluster.assert_converged()
        restore_data_directory(cluster, DEPOT_A, backup_directory)
        destroy_office(cluster, HUB_A)
        cluster.run_command("cluster", "start", HUB_A)
        require_condition(lambda: has_first_copy(cluster, HUB_A), "the first copy at hub-1")
        stop_agent(cluster, "head")
        cluster.run_command("cluster", "start", DEPOT_A)
        require_condition(lambda: get_item_value(cluster, DEPOT_A, 1) == "later", "the later edit at depot-1", 90)
        start_agent(cluster, "head")
        cluster.assert_converged()
        assert_equal(cluster.run_sql("head", LOSERS_QUERY), [], "the conflicts")


def copy_data_directory(cluster, office, name):
    """Leaves the processes of office stopped."""
    cluster.run_command("cluster", "kill", office)
    subprocess.run(["cp", "-a", cluster.get_data_directory(office), cluster.root / name], check=True)
    return cluster.root / name


def edit_with_counter(cluster, counter, value, key):
    cluster.run_command("cluster", "start", DEPOT_A, "--process", "database")
    cluster.run_sql(DEPOT_A, f"SELECT setval('rowship.change_counter', {counter}, false)", is_admin=True)
    update_items(cluster, DEPOT_A, value, [key])


@register_case
def check_rollback_below_restored_hub():
    """An edit after a memory rollback is kept, although the hub has lost the first history too."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(3)) as cluster:
        cluster.run_sql("head", "UPDATE rowship.retention SET recent_log_bytes = 0", is_admin=True)
        # An origin that survives a restart stands in for a resumed memory snapshot.
        cluster.run_sql(DEPOT_A, "CREATE OR REPLACE FUNCTION rowship.get_origin() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS "
                                 f"'BEGIN RETURN {cluster.get_value(DEPOT_A, 'SELECT rowship.get_origin()', is_admin=True)}; END'", is_admin=True)
        update_items(cluster, DEPOT_A, "shared", [3])
        cluster.assert_converged()
        counter = cluster.get_value(DEPOT_A, "SELECT last_value + 1 FROM rowship.change_counter", is_admin=True)
        backups = {office: copy_data_directory(cluster, office, f"{office}-backup") for office in (DEPOT_A, HUB_A)}
        edit_with_counter(cluster, counter, "first", 1)
        for office in backups:
            cluster.run_command("cluster", "start", office)
        cluster.assert_converged()
        update_items(cluster, "head", "later", [1, 2])
        update_end = cluster.get_value("head", "SELECT clock_timestamp()")
        insert_padding(cluster, "head")
        require_condition(lambda: not cluster.get_value(
            "head", f"SELECT count(*) FROM rowship.segment WHERE lane = 1 AND logged_at < '{update_end}'", is_admin=True),
            "the deletion of the segments at head", 90)
        stop_agent(cluster, "head")
        for office, backup_directory in backups.items():
            restore_data_directory(cluster, office, backup_directory)
        edit_with_counter(cluster, counter, "second", 2)
        for office in backups:
            cluster.run_command("cluster", "start", office)
        require_condition(lambda: get_item_value(cluster, HUB_A, 2) == "second", "the second edit at hub-1")
        start_agent(cluster, "head")
        cluster.assert_converged()
        assert_true(poll_condition(lambda: ("second",) in cluster.run_sql("head", LOSERS_QUERY + " UNION SELECT value FROM item WHERE id = 2"), 10),
                    "the second edit is in neither the table nor the conflict log")


@register_case
def check_wait_with_unadopted_rows():
    """`wait` fails while rows are set aside."""
    with SmallCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        cluster.assert_converged()
        # This is how a recovery sets a row aside.
        cluster.run_sql(HUB_A, "INSERT INTO rowship.adopted_row (origin, edited_at, token_holder, table_id, shape_id, key) "
                               "VALUES (rowship.get_origin() + 1, now(), 0, 0, 0, '')", is_admin=True)
        assert_true(cluster.run_command("wait", check=False).returncode != 0, "wait exited with 0")


@register_case
def check_verify_skips_released_schema():
    """`verify` fails for a constraint that only an office with 0.1.0 has."""
    # The integration tests leave that release there.
    released_program = os.path.abspath(os.environ.get("RELEASED_ROWSHIP", "cluster/target/release-0.1.0/bin/rowship"))
    assert_exercised(os.path.exists(released_program), f"{released_program} does not exist; set RELEASED_ROWSHIP")

    class ReleasedCluster(SmallCluster):
        def start_cluster(self):
            with unittest.mock.patch("harness.ROWSHIP", released_program):
                super().start_cluster()

    with ReleasedCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"]) as cluster:
        cluster.run_sql(HUB_A, "SET session_replication_role = replica", "ALTER TABLE item ADD UNIQUE (value)", is_admin=True)
        stop_agent(cluster, "head")
        start_agent(cluster, "head")
        cluster.assert_converged()
        assert_true(cluster.run_command("verify", check=False).returncode != 0, "verify exited with 0")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
