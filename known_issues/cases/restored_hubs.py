"""A hub and its depot are restored to before a table add."""

import shutil
import subprocess
import sys

from harness import Cluster, DEPOT_A, ITEM_SCHEMA, ScenarioNotExercised, assert_exercised, build_random_text_sql, register_case, run_cases, wait_until

SCHEMA = ITEM_SCHEMA + "CREATE TABLE customer (id int PRIMARY KEY, name text);"
CUSTOMER_QUERY = "SELECT id, name FROM customer ORDER BY 1"


def create_base_backup(cluster, office):
    directory = cluster.create_server_directory(f"{office}-backup")
    cluster.run_client_program("pg_basebackup", cluster.urls[office]["admin_url"], "-D", directory, "--checkpoint=fast", "--no-sync")
    subprocess.run(["chown", "-R", f"{cluster.server_owner.st_uid}:{cluster.server_owner.st_gid}", directory], check=True)
    return directory


def run_restore_before_table_add(restored_offices):
    cluster = Cluster(SCHEMA, ["item"])
    cluster.offices = ["head", "hub-1", DEPOT_A]
    with cluster:
        cluster.run_sql(DEPOT_A, "INSERT INTO customer VALUES (1, 'in backup'), (2, 'deleted')")
        # An open transaction keeps the migration pending at the depot during the backups.
        with cluster.open_connection(DEPOT_A) as blocker:
            blocker.cursor().execute("BEGIN; SELECT * FROM customer")
            cluster.run_command("table", "add", "customer")
            wait_until(lambda: cluster.run_sql(DEPOT_A, "SELECT 1 FROM rowship.migration", is_admin=True), "the pending migration",
                       error_type=ScenarioNotExercised)
            backups = {office: create_base_backup(cluster, office) for office in restored_offices}
            cluster.run_sql(DEPOT_A, "UPDATE customer SET name = 'current' WHERE id = 1", "DELETE FROM customer WHERE id = 2",
                            f"INSERT INTO item SELECT g, {build_random_text_sql(1024, 'g')} FROM generate_series(1, 4000) g")
        cluster.assert_converged()
        cluster.assert_rows(CUSTOMER_QUERY, [(1, "current")])
        for office in backups:
            cluster.run_command("cluster", "kill", office)
        for office, directory in backups.items():
            shutil.rmtree(cluster.get_data_directory(office))
            directory.rename(cluster.get_data_directory(office))
        cluster.slow_link("hub-1", 2)
        for office in reversed(restored_offices):
            cluster.run_command("cluster", "start", office)
        assert_exercised(cluster.run_command("wait", "--allow-unadopted", "--timeout", "60s", check=False).returncode == 0, "wait timed out")
        cluster.assert_rows(CUSTOMER_QUERY, [(1, "current")])


@register_case
def check_publication_behind_resumed_hub():
    """A depot that is restored with its hub publishes no row again while its log is still returning to the hub."""
    run_restore_before_table_add(["hub-1", DEPOT_A])


@register_case
def check_publication_behind_resumed_hub_control():
    """A depot that is restored alone publishes no row again."""
    run_restore_before_table_add([DEPOT_A])


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
