"""Cases for restores and recoveries."""

import subprocess
import sys

from harness import DEPOT_A, ITEM_SCHEMA, assert_equal, assert_true, register_case, run_cases
from known import (
    HUB_A, THREE_OFFICES, TWO_OFFICES, SmallCluster, build_seed_sql, create_base_backup, destroy_office, get_item_value,
    has_first_copy, poll_condition, require_condition, restore_data_directory, start_agent, stop_agent, update_items)

LOSERS_QUERY = "SELECT losing_row->>'value' FROM rowship.conflict"


def rebuild_office(cluster, office):
    destroy_office(cluster, office)
    cluster.run_command("cluster", "start", office)
    require_condition(lambda: has_first_copy(cluster, office), f"the first copy at {office}", 90)


@register_case
def check_restore_without_sample():
    """A backup's last edit, which was replaced since, is no conflict after a restore, although all other offices were rebuilt."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(2)) as cluster:
        stop_agent(cluster, DEPOT_A)
        update_items(cluster, DEPOT_A, "in backup", [1])
        backup_directory = create_base_backup(cluster, DEPOT_A, "backup")
        start_agent(cluster, DEPOT_A)
        cluster.assert_converged()
        update_items(cluster, "head", "later", [1])
        cluster.assert_converged()
        restore_data_directory(cluster, DEPOT_A, backup_directory)
        for office in (HUB_A, "head"):
            rebuild_office(cluster, office)
        cluster.run_command("cluster", "start", DEPOT_A)
        require_condition(lambda: get_item_value(cluster, DEPOT_A, 1) == "later", "the later edit at depot-1", 90)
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
    """An edit after a memory rollback is kept, although the hub has lost the first history too, and the head office has no sample."""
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
        cluster.assert_converged()
        rebuild_office(cluster, "head")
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
def check_restore_before_table_remove():
    """A restored office gets back its edits of a table that was removed since."""
    with SmallCluster(TWO_OFFICES, ITEM_SCHEMA + "CREATE TABLE note (id int PRIMARY KEY);", ["item", "note"], build_seed_sql(1)) as cluster:
        backup_directory = create_base_backup(cluster, HUB_A, "backup")
        update_items(cluster, HUB_A, "later", [1])
        cluster.run_command("table", "remove", "item")
        cluster.tables.remove("item")
        cluster.assert_converged()
        cluster.run_sql("head", "UPDATE rowship.retention SET recent_log_age = '0'", is_admin=True)
        require_condition(lambda: cluster.get_value("head", "SELECT count(*) <= 1 FROM rowship.segment WHERE lane = 2", is_admin=True),
                          "the deletion of the segments at head", 120)
        restore_data_directory(cluster, HUB_A, backup_directory)
        cluster.run_command("cluster", "start", HUB_A)
        cluster.assert_converged()
        cluster.assert_rows("SELECT value FROM item", [("later",)])


@register_case
def check_head_older_than_children():
    """A head office whose whole disk is older than its only child gets its later edits back."""
    with SmallCluster(("head",), ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        backup_directory = create_base_backup(cluster, "head", "backup")
        cluster.join_office(HUB_A)
        cluster.start_added_agent(HUB_A)
        update_items(cluster, "head", "later", [1])
        cluster.assert_converged()
        restore_data_directory(cluster, "head", backup_directory)
        (cluster.directory / "head" / "tree.json").unlink()
        cluster.run_command("cluster", "start", "head")
        if not poll_condition(lambda: get_item_value(cluster, "head", 1) == "later", 20):
            cluster.run_command("office", "invite", HUB_A, "--id", "2", "--parent", "head")
            require_condition(lambda: get_item_value(cluster, "head", 1) == "later", "the later edit after a new invitation", 120)
            assert_true(False, "the head office got its edit back only after a new invitation")


def run_publication_at_child(is_child_offline):
    schema = ITEM_SCHEMA + "CREATE TABLE customer (id int PRIMARY KEY, name text);"
    with SmallCluster(THREE_OFFICES, schema, ["item"]) as cluster:
        cluster.run_sql(HUB_A, "INSERT INTO customer VALUES (1, 'in backup'), (2, 'deleted')")
        backup_directory = create_base_backup(cluster, HUB_A, "backup")
        with cluster.open_connection(HUB_A) as blocker:
            blocker.cursor().execute("BEGIN; UPDATE customer SET name = 'current'; DELETE FROM customer WHERE id = 2")
            cluster.run_command("table", "add", "customer", "--assume-current")
            require_condition(lambda: cluster.run_sql(HUB_A, "SELECT 1 FROM rowship.migration", is_admin=True), "the migration at hub-1")
            cluster.cut_link(HUB_A)
            blocker.cursor().execute("COMMIT")
        require_condition(lambda: cluster.run_sql(DEPOT_A, "SELECT id FROM customer"), "the publication at depot-1")
        if is_child_offline:
            cluster.cut_link(DEPOT_A)
        restore_data_directory(cluster, HUB_A, backup_directory)
        cluster.heal_link(HUB_A)
        cluster.run_command("cluster", "start", HUB_A)
        require_condition(lambda: cluster.run_sql(HUB_A, "SELECT 1 FROM rowship.migration WHERE applied_at IS NOT NULL", is_admin=True),
                          "the repeated `table add` at hub-1", 120)
        cluster.heal_link(DEPOT_A)
        cluster.run_command("wait", "--allow-unadopted", "--timeout", "90s")
        cluster.assert_rows("SELECT id, name FROM customer ORDER BY id", [(1, "current")])


@register_case
def check_publication_at_offline_child():
    """A hub's backup from before `table add` reverts no row, although only an offline child has the first publication."""
    run_publication_at_child(is_child_offline=True)


@register_case
def check_publication_at_offline_child_control():
    """The same if the child is online."""
    run_publication_at_child(is_child_offline=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
