#!/usr/bin/python3
"""Cases for migration tools and late edits."""

import sys

from harness import assert_exercised, assert_true, format_line, register_case, run_cases
from reports_support import HEAD, add_tables, create_cluster

SHIPMENT_SCHEMA = "CREATE TABLE shipment (id bigint PRIMARY KEY, status text);"


def run_direct_tool_migration(history_table, history_columns, history_values, office=HEAD, ddl="CREATE TABLE carrier (id bigint PRIMARY KEY)"):
    """Runs ddl, which creates the relation carrier, and inserts the history row over a direct connection, as a migration tool does."""
    with create_cluster(f"CREATE TABLE {history_table} ({history_columns});" + SHIPMENT_SCHEMA, ["shipment"]) as cluster:
        if "migration tool" in (output := add_tables(cluster, history_table)):
            return f"table add warns: {output}"
        error = cluster.try_sql(office, f"{ddl}; INSERT INTO {history_table} {history_values}")
        assert_exercised(not error or error.pgcode == "0A000", f"the tool's statements failed: {error}")
        cluster.assert_converged()
        states = {name: cluster.run_sql(name, f"SELECT to_regclass('carrier') IS NOT NULL, EXISTS (TABLE {history_table})")[0]
                  for name in cluster.offices}
        assert_true(all(has_relation == has_history for has_relation, has_history in states.values()),
                    f"the history and the schema disagree; (has carrier, has the history row): {states}")
        return f"refused: {format_line(error, 120)}" if error else "every office has the relation and the history row"


@register_case
def check_prisma_history_table():
    """A replicated _prisma_migrations does not mark a migration as done at an office that lacks its DDL."""
    return run_direct_tool_migration(
        "_prisma_migrations", "id varchar(36) PRIMARY KEY, checksum varchar(64) NOT NULL, finished_at timestamptz, "
        "migration_name varchar(255) NOT NULL, logs text, rolled_back_at timestamptz, started_at timestamptz NOT NULL DEFAULT now(), "
        "applied_steps_count int NOT NULL DEFAULT 0", "(id, checksum, finished_at, migration_name) VALUES ('a', 'b', now(), 'add_carrier')")


@register_case
def check_prisma_history_table_control():
    """With Flyway's history table, the same DDL is refused."""
    return run_direct_tool_migration("flyway_schema_history", "installed_rank int PRIMARY KEY, checksum int, installed_by text",
                                     "(installed_rank, checksum, installed_by) VALUES (1, 2, 'app')")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
