"""Concurrent refreshes of a materialized view in a migration."""

import sys

from harness import Cluster, ITEM_SCHEMA, register_case, run_cases

SCHEMA = ITEM_SCHEMA + """CREATE TABLE setting (name text PRIMARY KEY);
CREATE MATERIALIZED VIEW report AS SELECT id FROM item WITH NO DATA; CREATE UNIQUE INDEX ON report (id);"""
FUNCTION = "CREATE FUNCTION refresh_report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN REFRESH MATERIALIZED VIEW {option} report; RETURN NULL; END $$;"
TRIGGER = "CREATE TRIGGER refresh_report AFTER INSERT ON setting EXECUTE FUNCTION refresh_report();"


def create_cluster(schema):
    cluster = Cluster(schema, ["item"])
    cluster.offices = ["head", "hub-1"]
    return cluster


def run_refresh_in_trigger(option):
    with create_cluster(SCHEMA + FUNCTION.format(option=option) + TRIGGER) as cluster:
        # The view stays unpopulated at hub-1, as after a join.
        cluster.run_sql("head", "REFRESH MATERIALIZED VIEW report")
        result = cluster.apply_migration("INSERT INTO setting VALUES ('region')", check=False)
        cluster.run_sql("head", "INSERT INTO item (value) VALUES ('later')")
        cluster.assert_converged(15)
        return f"schema apply exited with {result.returncode}"


@register_case
def check_concurrent_refresh_in_trigger():
    """A migration whose trigger refreshes a view concurrently is refused, or runs at every office."""
    return run_refresh_in_trigger("CONCURRENTLY")


@register_case
def check_concurrent_refresh_in_trigger_control():
    """A migration whose trigger refreshes a view without CONCURRENTLY runs at every office."""
    return run_refresh_in_trigger("")


@register_case
def check_plain_refresh_beside_function_definition():
    """A migration may populate a view and define, without a call, a function that refreshes it concurrently."""
    with create_cluster(SCHEMA) as cluster:
        cluster.apply_migration("REFRESH MATERIALIZED VIEW report;" + FUNCTION.format(option="CONCURRENTLY"))
        cluster.assert_converged(15)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
