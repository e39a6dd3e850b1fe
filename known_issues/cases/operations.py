#!/usr/bin/python3
"""Cases for the operator's procedures."""

import sys

from harness import assert_equal, assert_exercised, assert_true, format_line, register_case, run_cases
from operations_network import Network, Office

TWO_OFFICES = {"head": None, "depot-1": "head"}
SCHEMA = """
CREATE TABLE item (id bigint PRIMARY KEY, value text);
CREATE TABLE rate (id int PRIMARY KEY, amount int);
CREATE TABLE invoice (id int PRIMARY KEY, value text);
INSERT INTO item SELECT id, 'seed' FROM generate_series(1, 5) id;
INSERT INTO rate SELECT id, 0 FROM generate_series(1, 5) id;
"""
TABLES = {"item": {}, "rate": {"token": True}}


def join_with_adoption(network, extra_row_sql, *options):
    """Adds depot-9, whose database has the schema and rows that `init` saw, and one more row."""
    depot = network.offices["depot-9"] = Office(network, "depot-9", network.create_server("depot-9"))
    network.create_database(depot.server, SCHEMA)
    depot.run_sql(extra_row_sql)
    depot.join("--adopt", *options, invitation_file=network.invite_office("depot-9", "--id", 9, "--parent", "head"))
    depot.start_agent()
    return depot


def run_removal_beside_adoption(adopts_first):
    with Network({"head": None}, SCHEMA, TABLES) as network:
        head = network["head"]
        depot = join_with_adoption(network, "INSERT INTO item VALUES (50, 'only at depot-9')", "--wait")
        head.run_command("wait", "--allow-unadopted")
        if adopts_first:
            depot.run_command("office", "adopt")
        if head.run_command("table", "remove", "item", "--timeout", "30s", check=False).returncode != 0:
            assert_exercised(not adopts_first, "table remove failed after the adoption")
            return "table remove was refused"
        head.run_command("wait", "--timeout", "10s", check=False)
        depot.run_command("office", "adopt")
        network.assert_converged()
        network.assert_equal_rows("SELECT id FROM item ORDER BY id")
        return "the rows are equal"


@register_case
def check_table_remove_with_rows_aside():
    """`table remove` is refused while an office has rows of the table set aside, or leaves equal rows everywhere."""
    return run_removal_beside_adoption(adopts_first=False)


@register_case
def check_table_remove_with_rows_aside_control():
    """It leaves equal rows after `office adopt`."""
    return run_removal_beside_adoption(adopts_first=True)


def run_removal_of_fixed_table(key_definition):
    with Network({"head": None}, SCHEMA, TABLES) as network:
        head, insert = network["head"], "INSERT INTO scan (code) VALUES (md5(random()::text))"
        head.run_sql("CREATE ROLE clerk LOGIN PASSWORD 'secret'", user="postgres")
        head.run_sql(f"CREATE TABLE scan (code text {key_definition})", "GRANT SELECT, INSERT ON scan TO clerk")
        head.run_sql(insert, user="clerk")
        if head.run_command("table", "add", "scan", "--dry-run", "--fix-script", "fix.sql", check=False).returncode != 0:
            head.run_command("schema", "apply", "fix.sql")
        head.run_command("table", "add", "scan")
        head.run_sql(insert, user="clerk")
        head.run_command("table", "remove", "scan")
        error = head.try_sql(insert, user="clerk")
        assert_true(error is None, f"the insert after table remove failed: {format_line(error)}")
        return "the insert works before, during and after the replication"


@register_case
def check_removal_breaks_row_id_inserts():
    """A role that could insert into a table without a key still can after the fix script, `table add` and `table remove`."""
    return run_removal_of_fixed_table("")


@register_case
def check_removal_breaks_row_id_inserts_control():
    """It can if the table had a primary key, so that the fix script added none."""
    return run_removal_of_fixed_table("PRIMARY KEY")


def run_forced_uninstall(has_first_copy):
    with Network(TWO_OFFICES, SCHEMA, TABLES, joined_names=["head"]) as network:
        depot = Office(network, "depot-1", network.create_server("depot-1"))
        network.create_database(depot.server, SCHEMA)
        depot.run_sql("INSERT INTO item VALUES (50, 'only at depot-1')")
        depot.join("--adopt", *(["--wait"] if has_first_copy else []))
        depot.run_command("uninstall", "--force", "--dry-run")
        depot.run_command("uninstall", "--force")
        assert_equal(depot.get_value("SELECT count(*) FROM item"), 6, "rows of item")
        return "the rows are in the plain table"


@register_case
def check_forced_uninstall_with_rows_aside():
    """`uninstall --force` puts the rows that are set aside back into their tables, also after the first copy."""
    return run_forced_uninstall(has_first_copy=True)


@register_case
def check_forced_uninstall_with_rows_aside_control():
    """It does so before the first copy."""
    return run_forced_uninstall(has_first_copy=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
