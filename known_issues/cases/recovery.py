"""Cases for restores and recoveries."""

import re
import sys

from harness import DEPOT_A, ITEM_SCHEMA, find_free_ports, register_case, run_cases
from known import HUB_A, THREE_OFFICES, SmallCluster, build_seed_sql, create_base_backup, get_item_value, insert_padding, require_condition, restore_dump, start_agent, stop_agent, update_items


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


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
