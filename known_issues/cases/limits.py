"""Cases for the remainders of fixes."""

import subprocess
import sys
import psycopg2

from harness import ITEM_SCHEMA, assert_equal, assert_true, register_case, run_cases
from operator_tools import SmallCluster

HUB = "hub-1"
PAIR = ["head", HUB]


def is_accepted(cluster, office, statement):
    try:
        cluster.run_sql(office, statement)
    except psycopg2.Error:
        return False
    return True


@register_case
def check_disk_snapshot_repeats_sequence():
    """A sequence in a restored disk snapshot gives no saved key before the agent starts."""
    insert = "INSERT INTO item VALUES (nextval('item_id_seq')) RETURNING id"
    with SmallCluster(PAIR, "CREATE TABLE item (id bigserial PRIMARY KEY);", ["item"]) as cluster:
        cluster.assert_converged()
        data_directory, backup_directory = cluster.get_data_directory(HUB), cluster.root / "backup"
        cluster.run_command("cluster", "kill", HUB)
        subprocess.run(["cp", "-a", data_directory, backup_directory], check=True)
        cluster.run_command("cluster", "start", HUB, "--process", "database")
        saved_key = cluster.get_value(HUB, insert)
        cluster.run_command("cluster", "start", HUB)
        cluster.assert_converged()
        cluster.run_command("cluster", "kill", HUB)
        # A disk snapshot keeps the status change time of PG_VERSION.
        replaced_directory = cluster.create_server_directory("replaced")
        for source, target in ((data_directory, replaced_directory), (backup_directory, data_directory)):
            for path in set(source.iterdir()) - {source / "PG_VERSION"}:
                path.rename(target / path.name)
        cluster.run_command("cluster", "start", HUB, "--process", "database")
        assert_true(cluster.get_value(HUB, insert) != saved_key, f"the key {saved_key} was issued twice")


@register_case
def check_retired_holder_keeps_writing():
    """A row has one writer after its offline holder is retired."""
    with SmallCluster(PAIR, ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1);", ["item"]) as cluster:
        acquisition = """CALL rowship.acquire_token('item', '{"id": 1}', '2 min')"""
        cluster.run_sql(HUB, acquisition)
        cluster.run_command("cluster", "kill", HUB, "--process", "agent")
        cluster.run_command("office", "retire", HUB)
        is_accepted(cluster, "head", acquisition)
        writers = [office for office in PAIR if is_accepted(cluster, office, f"UPDATE item SET value = '{office}'")]
        assert_equal(writers, ["head"], "offices that can write the row")


@register_case
def check_removed_table_keeps_offline_edit():
    """An offline office's edit reaches the head office after `table remove --allow-offline`."""
    with SmallCluster(PAIR, ITEM_SCHEMA + "CREATE TABLE note (id int PRIMARY KEY);", ["item", "note"]) as cluster:
        cluster.assert_converged()
        cluster.run_command("cluster", "kill", HUB, "--process", "agent")
        cluster.run_sql(HUB, "INSERT INTO note VALUES (1)")
        cluster.run_command("table", "remove", "note", "--allow-offline", "--assume-current")
        cluster.run_command("cluster", "start", HUB)
        cluster.assert_converged()
        cluster.assert_rows("SELECT id FROM note", [(1,)])


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
