"""Cases for restores and recoveries."""

import re
import secrets
import subprocess
import sys

from harness import DEPOT_A, ITEM_SCHEMA, assert_equal, assert_true, find_free_ports, register_case, run_cases, run_writers
from known import (
    HUB_A, HUB_B, THREE_OFFICES, TWO_OFFICES, SmallCluster, build_seed_sql, create_base_backup, destroy_office, get_item_value,
    has_first_copy, insert_padding, poll_condition, require_condition, restore_data_directory, restore_dump, start_agent, stop_agent,
    update_items)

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


@register_case
def check_restore_with_late_proof():
    """A hub's replaced edit is no conflict after a restore, although a neighbor without its log connects before the one with it."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(2)) as cluster:
        stop_agent(cluster, HUB_A)
        update_items(cluster, HUB_A, "in backup", [1])
        backup_directory = create_base_backup(cluster, HUB_A, "backup")
        start_agent(cluster, HUB_A)
        cluster.assert_converged()
        update_items(cluster, HUB_A, "later", [1])
        cluster.assert_converged()
        rebuild_office(cluster, "head")
        cluster.assert_converged()
        stop_agent(cluster, DEPOT_A)
        restore_data_directory(cluster, HUB_A, backup_directory)
        cluster.run_command("cluster", "start", HUB_A)
        require_condition(lambda: get_item_value(cluster, HUB_A, 1) == "later", "the later edit at hub-1", 90)
        start_agent(cluster, DEPOT_A)
        cluster.assert_converged()
        assert_equal(cluster.run_sql("head", LOSERS_QUERY), [], "the conflicts")


def update_assigned_rows(cursor, office):
    """The column `value` names the only office that may update a row next, so no two edits are concurrent."""
    cursor.execute("UPDATE item SET value = (%s)[1 + floor(random() * 3)] WHERE value = %s AND random() < 0.1", (list(THREE_OFFICES), office))


@register_case
def check_hub_restore_under_load():
    """No edit that a hub has saved between its backup and its restore is a conflict, although all offices write meanwhile."""
    neighbors = ("head", DEPOT_A)

    def wait_for_hub_edits(cluster):
        start_time = cluster.get_value(HUB_A, "SELECT now()")
        query = f"SELECT count(*) >= 100 FROM item WHERE _origin >> 48 = 2 AND _edited_at > '{start_time}'::timestamptz + '2 s'"
        require_condition(lambda: all(cluster.get_value(office, query) for office in neighbors), "edits of hub-1 at its neighbors")

    seed = f"INSERT INTO item SELECT g, '{HUB_A}' FROM generate_series(1, 1000) g;"
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], seed) as cluster:
        with run_writers(cluster, neighbors, lambda cursor, index: update_assigned_rows(cursor, neighbors[index]), 0.1):
            with run_writers(cluster, [HUB_A], lambda cursor, _: update_assigned_rows(cursor, HUB_A), 0.1):
                wait_for_hub_edits(cluster)
                backup_directory = create_base_backup(cluster, HUB_A, "backup")
                wait_for_hub_edits(cluster)
                # The neighbors then return different prefixes of the lost edits.
                cluster.cut_link(DEPOT_A)
                stop_agent(cluster, HUB_A)
            restore_data_directory(cluster, HUB_A, backup_directory)
            cluster.heal_link(DEPOT_A)
            cluster.run_command("cluster", "start", HUB_A)
            # An update of a restored row would be a true conflict, so hub-1 only inserts.
            cluster.run_sql(HUB_A, "INSERT INTO item (value) VALUES ('head')")
            cluster.run_command("wait", "--timeout", "40s")
        cluster.assert_converged(20)
        cluster.assert_no_conflicts()
        return f"{cluster.get_value('head', 'SELECT sum(_version) FROM item')} row versions"


def copy_data_directory(cluster, office, name):
    """Leaves the processes of office stopped."""
    cluster.run_command("cluster", "kill", office)
    subprocess.run(["cp", "-a", cluster.get_data_directory(office), cluster.root / name], check=True)
    return cluster.root / name


def edit_with_counter(cluster, counter, value, key):
    cluster.run_command("cluster", "start", DEPOT_A, "--process", "database")
    cluster.run_sql(DEPOT_A, f"SELECT setval('rowship.change_counter', {counter}, false)", is_admin=True)
    update_items(cluster, DEPOT_A, value, [key])


def back_up_hub_and_depot(cluster):
    """Returns the depot's next counter and the backups, and leaves both offices stopped."""
    # An origin that survives a restart stands in for a resumed memory snapshot.
    cluster.run_sql(DEPOT_A, "CREATE OR REPLACE FUNCTION rowship.get_origin() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS "
                             f"'BEGIN RETURN {cluster.get_value(DEPOT_A, 'SELECT rowship.get_origin()', is_admin=True)}; END'", is_admin=True)
    update_items(cluster, DEPOT_A, "shared", [3])
    cluster.assert_converged()
    counter = cluster.get_value(DEPOT_A, "SELECT last_value + 1 FROM rowship.change_counter", is_admin=True)
    backups = {office: copy_data_directory(cluster, office, f"{office}-backup") for office in (DEPOT_A, HUB_A)}
    return counter, backups


@register_case
def check_rollback_below_restored_hub():
    """An edit after a memory rollback is kept, although the hub has lost the first history too, and the head office has no sample."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(3)) as cluster:
        cluster.run_sql("head", "UPDATE rowship.retention SET recent_log_bytes = 0", is_admin=True)
        counter, backups = back_up_hub_and_depot(cluster)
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
        assert_second_edit_is_kept(cluster)


@register_case
def check_rollback_before_hub_catch_up():
    """An edit after a memory rollback is kept, although it is on its way to a restored hub when the head office connects there."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(3)) as cluster:
        origin_definition = cluster.get_value(DEPOT_A, "SELECT pg_get_functiondef('rowship.get_origin'::regproc)")
        counter, backups = back_up_hub_and_depot(cluster)
        edit_with_counter(cluster, counter, "first", 1)
        update_items(cluster, DEPOT_A, "first", [2])
        for office in backups:
            cluster.run_command("cluster", "start", office)
        cluster.assert_converged()
        update_items(cluster, "head", "later", [1, 2])
        cluster.assert_converged()
        stop_agent(cluster, "head")
        for office, backup_directory in backups.items():
            restore_data_directory(cluster, office, backup_directory)
        # The size of the first edit delays the second on the slow link.
        edit_with_counter(cluster, counter, secrets.token_hex(4 << 20), 1)
        update_items(cluster, DEPOT_A, "second", [2])
        cluster.run_sql(DEPOT_A, origin_definition, is_admin=True)
        cluster.slow_link(DEPOT_A, 0.5)
        byte_count = cluster.get_sent_byte_count(DEPOT_A)
        for office in backups:
            cluster.run_command("cluster", "start", office)
        require_condition(lambda: cluster.get_sent_byte_count(DEPOT_A) > byte_count + 100_000, "the start of the depot's transfer")
        start_agent(cluster, "head")
        require_condition(lambda: get_item_value(cluster, HUB_A, 2) == "later", "the later edit at hub-1")
        cluster.heal_link(DEPOT_A)
        assert_second_edit_is_kept(cluster)


def assert_second_edit_is_kept(cluster):
    cluster.assert_converged()
    assert_true(poll_condition(lambda: ("second",) in cluster.run_sql("head", LOSERS_QUERY + " UNION SELECT value FROM item"), 10),
                "the second edit is in neither the table nor the conflict log")


def start_standby(cluster, office):
    """Adds the URL of a standby of office, without hot_standby_feedback, under the name `standby`."""
    url, (port,) = cluster.urls[office]["admin_url"], find_free_ports(1)
    directory = create_base_backup(cluster, office, "standby")
    cluster.run_server_program("touch", directory / "standby.signal")
    with open(directory / "postgresql.auto.conf", "a") as configuration_file:
        configuration_file.write(f"port = {port}\nprimary_conninfo = '{url}'\n")
    cluster.start_server(directory, cluster.postgres_bin)
    cluster.urls["standby"] = {"admin_url": re.sub(r":\d+/", f":{port}/", url)}


def set_primary_url(cluster, url):
    cluster.run_client_program("psql", cluster.urls["standby"]["admin_url"], "-c", f"ALTER SYSTEM SET primary_conninfo = '{url}'",
                               "-c", "SELECT pg_reload_conf()")


def dump_standby_across_truncation(cluster):
    """Starts the agent of hub-1, which truncates the outbox while the standby is disconnected, after the snapshot of the returned dump."""
    files_query = "SELECT array_agg(pg_relation_filenode('rowship.outbox_' || i)) FROM generate_series(0, 2) i"
    with cluster.open_connection(HUB_A) as reader, cluster.open_connection("standby", is_admin=True) as exporter:
        # Without this snapshot, the replay of pruning would cancel the standby's.
        reader.cursor().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM item")
        cursor = exporter.cursor()
        cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
        files = cluster.get_value("standby", files_query, is_admin=True)
        set_primary_url(cluster, "")
        require_condition(lambda: not cluster.get_value("standby", "SELECT count(*) FROM pg_stat_wal_receiver", is_admin=True), "the disconnection")
        start_agent(cluster, HUB_A)
        require_condition(lambda: cluster.get_value(HUB_A, files_query, is_admin=True) != files, "the truncation of the outbox", 90)
        set_primary_url(cluster, cluster.urls[HUB_A]["admin_url"])
        require_condition(lambda: cluster.get_value("standby", files_query, is_admin=True) != files, "the replay of the truncation", 90)
        return cluster.run_client_program("pg_dump", cluster.urls["standby"]["admin_url"], f"--snapshot={cursor.fetchone()[0]}")


@register_case
def check_dump_from_standby():
    """Two consecutive edits of a row are no conflict after the restore of a standby's dump that lacks their outbox entries."""
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        cluster.cut_link(DEPOT_A)
        stop_agent(cluster, HUB_A)
        for value in ("first", "second"):
            update_items(cluster, HUB_A, value, [1])
        insert_padding(cluster, HUB_A)
        start_standby(cluster, HUB_A)
        dump = dump_standby_across_truncation(cluster)
        require_condition(lambda: get_item_value(cluster, "head", 1) == "second", "both edits at head")
        restore_dump(cluster, HUB_A, dump)
        cluster.cut_link(HUB_A)
        cluster.heal_link(DEPOT_A)
        start_agent(cluster, HUB_A)
        require_condition(lambda: get_item_value(cluster, DEPOT_A, 1) == "second", "the net effect at depot-1", 90)
        cluster.heal_link(HUB_A)
        cluster.run_command("wait", "--timeout", "90s")
        cluster.assert_no_conflicts()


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


@register_case
def check_retirement_after_disk_restore():
    """A retired office's late edit does not replace a row, although the head office's whole disk is older than the retirement."""
    with SmallCluster(("head", HUB_A, HUB_B), ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        backup_directory = create_base_backup(cluster, "head", "backup")
        stop_agent(cluster, HUB_B)
        cluster.run_command("office", "retire", HUB_B, "--refuse-late-edits")
        cluster.run_command("wait")
        update_items(cluster, HUB_B, "late", [1])
        stop_agent(cluster, HUB_A)
        restore_data_directory(cluster, "head", backup_directory)
        (cluster.directory / "head" / "tree.json").unlink(missing_ok=True)
        cluster.run_command("cluster", "start", "head")
        start_agent(cluster, HUB_B)
        assert_true(not poll_condition(lambda: get_item_value(cluster, "head", 1) == "late", 20), "the late edit has replaced the row")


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
        # The cut connection would deliver the publication after the heal.
        stop_agent(cluster, "head")
        cluster.heal_link(HUB_A)
        start_agent(cluster, "head")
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
