"""Cases for extensions, subscribers and logical slots."""

import sys

from harness import CheckFailed, assert_true, register_case, run_cases
from reports_support import HEAD, HUB, add_tables, create_cluster, create_other_database, poll_condition


def run_subscriber_case(column_list):
    with create_cluster("CREATE TABLE invoice (id bigint PRIMARY KEY, amount int);") as cluster:
        create_other_database(cluster, HEAD, "warehouse")
        cluster.run_sql(HEAD, f"CREATE PUBLICATION warehouse FOR TABLE invoice {column_list}",
                        "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')", is_admin=True)
        cluster.run_sql("warehouse", "CREATE TABLE invoice (id bigint PRIMARY KEY, amount int)",
                        f"CREATE SUBSCRIPTION warehouse CONNECTION '{cluster.urls[HEAD]['admin_url']}' PUBLICATION warehouse "
                        "WITH (create_slot = false, copy_data = false)", is_admin=True)
        output = add_tables(cluster, "invoice")
        cluster.run_sql(HEAD, "INSERT INTO invoice VALUES (1, 70)")
        if poll_condition(lambda: cluster.run_sql("warehouse", "TABLE invoice", is_admin=True), 15):
            return "the subscriber has the row"
        error_count = cluster.get_value("warehouse", "SELECT apply_error_count FROM pg_stat_subscription_stats")
        raise CheckFailed(f"the subscriber lacks the row after {error_count} apply errors; table add printed: {output}")


@register_case
def check_existing_subscriber():
    """After `table add`, an existing subscriber of the table still gets its rows."""
    return run_subscriber_case("")


@register_case
def check_existing_subscriber_control():
    """After `table add`, the subscriber of a publication with a column list still gets its rows."""
    return run_subscriber_case("(id, amount)")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
