"""Clusters, backups and statements for the cases in documented.py."""

import contextlib
import os
import re
import shutil
import subprocess
import time

import psycopg2

from harness import CheckFailed, Cluster, ScenarioNotExercised, assert_exercised, build_random_text_sql, format_line, wait_until

HEAD, HUB_A, HUB_B, DEPOT_A = "head", "hub-1", "hub-2", "depot-1"
TWO_OFFICES, CHAIN, TWO_HUBS, FOUR_OFFICES = (HEAD, HUB_A), (HEAD, HUB_A, DEPOT_A), (HEAD, HUB_A, HUB_B), (HEAD, HUB_A, HUB_B, DEPOT_A)
CONVERGENCE_SECONDS = 120


class SmallCluster(Cluster):
    """A cluster of only the given offices."""

    def __init__(self, offices, *arguments, **options):
        super().__init__(*arguments, **options)
        self.offices = list(offices)

    def run_command(self, *arguments, **options):
        """Passes ROWSHIP_JAVA_OPTIONS to the cluster's agents too."""
        if arguments[:2] == ("cluster", "up"):
            arguments += tuple(f"--agent-java-option={option}" for option in os.environ.get("ROWSHIP_JAVA_OPTIONS", "").split())
        return super().run_command(*arguments, **options)


class SetupRefused(Exception):
    """Set-up refused the schema with a message that names the cause."""


@contextlib.contextmanager
def start_unless_refused(cluster, refusal_pattern):
    """Starts cluster, and raises SetupRefused if set-up fails with a message that matches refusal_pattern."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(cluster)
        except CheckFailed as error:
            if refusal_pattern and re.search(refusal_pattern, str(error)):
                raise SetupRefused(error) from error
            raise
        yield cluster


def accept_refusal(function, *arguments):
    try:
        return function(*arguments)
    except SetupRefused as error:
        return f"set-up refuses the schema: {error}"


def build_seed_sql(row_count):
    return f"INSERT INTO item SELECT g, 'seed' FROM generate_series(1, {row_count}) g;"


def build_acquire_sql(table, key, timeout_seconds):
    return f"""CALL rowship.acquire_token('{table}', '{{"id": {key}}}', '{timeout_seconds}s')"""


def stop_agents(cluster, *offices):
    for office in offices:
        cluster.run_command("cluster", "kill", office, "--process", "agent")


def start_agents(cluster, *offices, check=True):
    for office in offices:
        cluster.run_command("cluster", "start", office, "--process", "agent", check=check)


def stop_office(cluster, office):
    cluster.run_command("cluster", "kill", office)


def start_office(cluster, office, check=True):
    cluster.run_command("cluster", "start", office, check=check)


def poll_condition(predicate, timeout_seconds):
    """Returns whether predicate became true within timeout_seconds."""
    try:
        return bool(wait_until(lambda: predicate() or time.sleep(1.5), "an optional step", timeout_seconds))
    except CheckFailed:
        return False


def require_condition(predicate, subject, timeout_seconds=60):
    return wait_until(lambda: predicate() or time.sleep(0.7), subject, timeout_seconds, ScenarioNotExercised)


def try_get_value(cluster, office, query, is_admin=False):
    """Returns None if the query fails, as it does before the first copy and during crash recovery."""
    with contextlib.suppress(psycopg2.Error):
        return cluster.get_value(office, query, is_admin)
    return None


def get_item_value(cluster, office, key):
    return try_get_value(cluster, office, f"SELECT (SELECT value FROM item WHERE id = {key})")


def update_items(cluster, office, value, keys):
    """Commits one transaction for each key."""
    cluster.run_sql(office, *[f"UPDATE item SET value = '{value}' WHERE id = {key}" for key in keys])


def insert_padding(cluster, office, transaction_count=12, table="item"):
    """Commits transactions of 1 MB after compression. Retention deletes at least 4 MB at a time."""
    for batch in range(transaction_count):
        cluster.run_sql(office, f"INSERT INTO {table} (value) SELECT {build_random_text_sql(8192, f'g + {batch * 250}')} "
                                "FROM generate_series(1, 250) g")
        time.sleep(0.3)


def expire_log(cluster, office, origin_office_id, end_time):
    """Sets the retention of acknowledged segments to 0, and waits until office has none of origin_office_id from before end_time."""
    cluster.run_sql(office, "UPDATE rowship.retention SET recent_log_bytes = 0, recent_log_age = '0'", is_admin=True)
    query = f"SELECT count(*) FROM rowship.segment WHERE lane = {origin_office_id} AND logged_at < '{end_time}'"
    require_condition(lambda: not cluster.get_value(office, query, is_admin=True), f"the expiry of the log at {office}", 150)


def create_base_backup(cluster, office, name):
    data_directory = cluster.create_server_directory(name)
    cluster.run_client_program("pg_basebackup", cluster.urls[office]["admin_url"], "-D", data_directory, "--checkpoint=fast", "--no-sync")
    subprocess.run(["chown", "-R", f"{cluster.server_owner.st_uid}:{cluster.server_owner.st_gid}", data_directory], check=True)
    return data_directory


def restore_data_directory(cluster, office, backup_directory):
    """Replaces the data directory of office, and leaves its processes stopped."""
    stop_office(cluster, office)
    shutil.rmtree(cluster.get_data_directory(office))
    backup_directory.rename(cluster.get_data_directory(office))


def copy_disk(cluster, office):
    """Stops office, copies its directory with its database, and starts it again."""
    stop_office(cluster, office)
    subprocess.run(["cp", "-a", cluster.directory / office, cluster.root / f"{office}-disk"], check=True)
    start_office(cluster, office)
    return cluster.root / f"{office}-disk"


def restore_disk(cluster, office, disk_directory):
    """Replaces the directory of office with its database, and leaves its processes stopped."""
    stop_office(cluster, office)
    shutil.rmtree(cluster.directory / office)
    disk_directory.rename(cluster.directory / office)


def start_database_with_environment(cluster, office, *assignments):
    """Restarts office with the environment variables in assignments, which only its PostgreSQL server gets."""
    data_directory = cluster.get_data_directory(office)
    stop_office(cluster, office)
    (data_directory / "postmaster.pid").unlink(missing_ok=True)
    cluster.added_servers.append((cluster.postgres_bin, data_directory))
    cluster.run_server_program("env", *assignments, cluster.postgres_bin / "pg_ctl", "-D", data_directory,
                               "-l", data_directory / "server.log", "-w", "start")
    start_agents(cluster, office)
