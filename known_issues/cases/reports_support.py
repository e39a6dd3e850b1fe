"""Clusters and commands for the cases in user_reports.py."""

from harness import Cluster

HEAD, HUB, DEPOT = "head", "hub-1", "depot-1"
BULK_SCHEMA = "CREATE TABLE bulk (id bigint PRIMARY KEY, value text);"


class Refused(Exception):
    """Rowship refused a set-up step."""


def create_cluster(schema="", tables=(), seed="", offices=(HEAD, HUB), **options):
    """Returns a cluster of offices that also replicates the table bulk."""
    cluster = Cluster(BULK_SCHEMA + schema, ["bulk", *tables], seed, **options)
    cluster.offices = list(offices)
    return cluster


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
