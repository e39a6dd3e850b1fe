"""Migrations."""

import sys

import psycopg2

from harness import CheckFailed, assert_equal, register_case, run_cases
from operator_tools import BRANCH, SmallCluster

SCAN_SCHEMA = """
CREATE TABLE scan (id bigint, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE TABLE scan_default PARTITION OF scan DEFAULT;
"""
NEW_PARTITION = "CREATE TABLE scan_2028 PARTITION OF scan FOR VALUES IN (2028);"


def run_conditional_copy(year):
    with SmallCluster(BRANCH[:2], SCAN_SCHEMA + "CREATE TABLE local_note (scan_id bigint); CREATE TABLE local_step (code text);", ["scan"]) as cluster:
        cluster.assert_converged()
        cluster.cut_link("hub-1")
        cluster.run_sql("hub-1", f"INSERT INTO scan VALUES (1, {year}); INSERT INTO local_step VALUES ('INSERT INTO local_note SELECT id FROM scan')")
        cluster.apply_migration(NEW_PARTITION + "INSERT INTO local_note VALUES (0); DO 'DECLARE code text; BEGIN FOR code IN TABLE local_step LOOP EXECUTE code; END LOOP; END'")
        cluster.heal_link("hub-1")
        cluster.assert_converged()
        assert_equal(cluster.run_sql("hub-1", "TABLE local_note ORDER BY 1"), [(0,), (1,)], "local_note at hub-1")


@register_case
def check_migration_branch_copies_no_rows():
    """SQL that only hub-1 has stored copies the rows that the migration moves to a new partition."""
    run_conditional_copy(2028)


@register_case
def check_migration_branch_copies_no_rows_control():
    """The same if no row belongs to the new partition."""
    run_conditional_copy(2027)


def run_column_rename(seeded_kind):
    schema = """CREATE TABLE item (id bigint PRIMARY KEY); CREATE TABLE rate (id bigint PRIMARY KEY, kind text); CREATE TABLE contract (name text);
        CREATE FUNCTION is_contended(kind text) RETURNS boolean LANGUAGE plpgsql
        AS $$ DECLARE is_listed boolean := false; BEGIN
          IF kind <> 'spot' THEN EXECUTE 'SELECT count(*) > 0 FROM public.contract WHERE name = ' || quote_literal(kind) INTO is_listed; END IF;
          RETURN is_listed;
        END $$;"""
    with SmallCluster(BRANCH[:2], schema, ["item"]) as cluster:
        cluster.run_sql("head", f"INSERT INTO rate VALUES (1, '{seeded_kind}')")
        cluster.run_command("table", "add", "rate", "--token", "--token-condition", "public.is_contended(kind)")
        cluster.apply_migration("ALTER TABLE contract RENAME name TO title", check=False)
        try:
            cluster.run_sql("head", "INSERT INTO rate VALUES (2, 'annual')")
        except psycopg2.errors.UndefinedColumn as error:
            raise CheckFailed(f"an insert fails after the migration: {error.diag.message_primary}") from error


@register_case
def check_condition_branch_reads_renamed_column():
    """A migration is refused if it renames a column that a token_condition reads by dynamic SQL in a branch which the first row does not take."""
    run_column_rename("spot")


@register_case
def check_condition_branch_reads_renamed_column_control():
    """The same if the first row takes that branch."""
    run_column_rename("annual")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
