"""Functions for the cases of reports.py."""

import urllib.parse

from harness import Cluster, ScenarioNotExercised, wait_until

HEAD, HUB, DEPOT = "head", "hub-1", "depot-1"
BULK_SCHEMA = "CREATE TABLE bulk (id bigint PRIMARY KEY, value text);"


class Refused(Exception):
    """Rowship refused a set-up step."""


def create_cluster(schema="", tables=(), seed="", offices=(HEAD, HUB), **options):
    """Returns a cluster of offices that also replicates the table bulk."""
    cluster = Cluster(BULK_SCHEMA + schema, ["bulk", *tables], seed, **options)
    cluster.offices = list(offices)
    return cluster


def get_application_role(cluster):
    return urllib.parse.urlsplit(cluster.urls[HEAD]["url"]).username


def get_output(result):
    return result.stdout + result.stderr


def add_tables(cluster, *tables):
    """Runs `rowship table add`, and returns its output. Raises Refused if it exits with a non-zero status."""
    result = cluster.run_command("table", "add", *tables, check=False)
    if result.returncode != 0:
        raise Refused(get_output(result))
    cluster.tables += tables
    cluster.assert_converged()
    return get_output(result)


def poll_condition(predicate, timeout_seconds):
    """Returns whether predicate became true within timeout_seconds."""
    try:
        return bool(wait_until(predicate, "a condition", timeout_seconds, ScenarioNotExercised))
    except ScenarioNotExercised:
        return False


def create_other_database(cluster, office, name):
    """Creates a database on the server of office, which run_sql reaches under name."""
    cluster.run_sql(office, f"CREATE DATABASE {name} OWNER {get_application_role(cluster)}", is_admin=True)
    cluster.urls[name] = {key: f"{url.rsplit('/', 1)[0]}/{name}" for key, url in cluster.urls[office].items()}
