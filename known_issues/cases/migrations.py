"""Migrations."""

import sys

import psycopg2

from harness import CheckFailed, register_case, run_cases
from operator_tools import BRANCH, SmallCluster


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
