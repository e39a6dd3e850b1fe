"""Migrations, `table add` and upgrades."""

import sys
import re
import time
from pathlib import Path

from harness import ITEM_SCHEMA, ROWSHIP, assert_equal, register_case, run_cases
from operator_tools import BRANCH, SmallCluster, poll_condition

SCAN_SCHEMA = """
CREATE TABLE scan (id bigint, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE TABLE scan_default PARTITION OF scan DEFAULT;
"""
NEW_PARTITION = "CREATE TABLE scan_2028 PARTITION OF scan FOR VALUES IN (2028);"


def run_orphan_cleanup(year):
    with SmallCluster(BRANCH[:2], SCAN_SCHEMA + "CREATE TABLE local_note (scan_id bigint);", ["scan"]) as cluster:
        cluster.assert_converged()
        cluster.cut_link("hub-1")
        cluster.run_sql("hub-1", f"INSERT INTO scan VALUES (1, {year}), (2, 2020); INSERT INTO local_note VALUES (1), (2)")
        result = cluster.apply_migration(NEW_PARTITION + "DELETE FROM local_note WHERE scan_id NOT IN (SELECT id FROM scan);", check=False)
        cluster.heal_link("hub-1")
        cluster.assert_converged(20)
        assert_equal(cluster.run_sql("hub-1", "TABLE local_note ORDER BY 1"), [(1,), (2,)], "local_note at hub-1")
        return f"schema apply exited with {result.returncode}"


@register_case
def check_migration_deletes_local_rows():
    """A migration that deletes orphaned local rows keeps those whose parents are in the default partition."""
    return run_orphan_cleanup(2028)


@register_case
def check_migration_deletes_local_rows_control():
    """The same if no row belongs to the new partition."""
    return run_orphan_cleanup(2027)


def run_report_across_partition_move(year):
    with SmallCluster(BRANCH[:2], SCAN_SCHEMA, ["scan"]) as cluster:
        cluster.assert_converged()
        cluster.cut_link("hub-1")
        cluster.run_sql("hub-1", f"INSERT INTO scan VALUES (1, {year})")
        cluster.apply_migration(NEW_PARTITION)
        with cluster.open_connection("hub-1") as connection:
            cursor = connection.cursor()
            cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            cluster.heal_link("hub-1")
            poll_condition(lambda: cluster.get_value("hub-1", "SELECT to_regclass('scan_2028')"), 20)
            cursor.execute(f"SELECT (SELECT count(*) FROM scan), (SELECT count(*) FROM scan WHERE year = {year})")
            assert_equal(cursor.fetchone(), (1, 1), "the row count without and with the condition on year")


@register_case
def check_report_misses_moved_row():
    """A REPEATABLE READ transaction finds a saved row that a migration moves out of the default partition."""
    run_report_across_partition_move(2028)


@register_case
def check_report_misses_moved_row_control():
    """The same for a row that stays in the default partition."""
    run_report_across_partition_move(2027)


def run_table_add(hub_predicate):
    with SmallCluster(BRANCH[:2], ITEM_SCHEMA + "CREATE TABLE invoice (id bigint PRIMARY KEY, code text, state text);", ["item"]) as cluster:
        cluster.run_sql("head", "CREATE UNIQUE INDEX ON invoice (code) WHERE state = 'open'")
        cluster.run_sql("hub-1", f"CREATE UNIQUE INDEX ON invoice (code) WHERE {hub_predicate}")
        cluster.run_command("table", "add", "invoice")
        if cluster.run_command("wait", "--timeout", "15s", check=False).returncode != 0:
            return "the migration waits at hub-1"
        cluster.run_sql("head", "INSERT INTO invoice VALUES (1, 'A', 'paid')", "INSERT INTO invoice VALUES (2, 'A', 'open')")
        cluster.assert_converged(20)
        time.sleep(10)
        print({office: cluster.run_sql(office, "SELECT id FROM invoice") for office in cluster.offices})
        cluster.assert_rows("SELECT id FROM invoice ORDER BY 1", [(1,), (2,)])


@register_case
def check_added_index_predicate():
    """`table add` fails at an office whose unique index has another predicate."""
    return run_table_add("state <> 'void'")


@register_case
def check_added_index_predicate_control():
    """With equal predicates, both offices have both rows."""
    return run_table_add("state = 'open'")


def run_erasure(drops_column):
    schema = "CREATE TABLE customer (id bigint PRIMARY KEY, name text, phone text);"
    with SmallCluster(BRANCH[:2], schema, ["customer"], "INSERT INTO customer VALUES (1, 'seed');") as cluster:
        cluster.assert_converged()
        cluster.cut_link("hub-1")
        cluster.run_sql("hub-1", "UPDATE customer SET phone = 'personal data'")
        cluster.run_sql("head", "UPDATE customer SET name = 'personal data'")
        cluster.heal_link("hub-1")
        cluster.assert_converged()
        if drops_column:
            cluster.apply_migration("ALTER TABLE customer DROP phone")
            cluster.assert_converged()
        runbook = (Path(ROWSHIP).parent.parent / "docs" / "runbooks.md").read_text()
        scripts = re.findall(r"(?s)```sql\n(.*?)```", runbook[runbook.index("## Erase"):])
        cluster.run_sql("head", scripts[0])
        cluster.assert_converged()
        for office in cluster.offices:
            cluster.run_sql(office, *scripts[1:], is_admin=True)
        time.sleep(135)
        cluster.assert_rows("SELECT losing_row FROM rowship.conflict UNION ALL SELECT row_values FROM rowship.discarded_value", [])


@register_case
def check_erasure_keeps_discarded_value():
    """The erasure runbook removes a customer's value of a dropped column."""
    run_erasure(True)


@register_case
def check_erasure_keeps_discarded_value_control():
    """The same without the migration."""
    run_erasure(False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
