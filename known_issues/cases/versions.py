"""Cases for networks with two releases of Rowship or two major versions of PostgreSQL."""

import os
import sys
from pathlib import Path

from harness import ITEM_SCHEMA, ROWSHIP, assert_equal, assert_exercised, register_case, run_cases
from known import HUB_A, TWO_OFFICES, SmallCluster, build_seed_sql, has_first_copy, require_condition, restore_dump, stop_agent

# The upgrade tests extract this release.
PREVIOUS_ROWSHIP = Path("target/release-0.2.0/bin/rowship").absolute()
FUNCTION_TEMPLATE = "CREATE FUNCTION run_migration() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {} END $$; SELECT run_migration()"


def create_previous_head(schema, seed):
    assert_exercised(PREVIOUS_ROWSHIP.exists(), f"{PREVIOUS_ROWSHIP} does not exist; run the upgrade tests first")
    return SmallCluster(["head"], schema, ["item"], seed, executable=PREVIOUS_ROWSHIP)


def upgrade_head(cluster):
    """All later commands and agents also use the current release."""
    stop_agent(cluster, "head")
    cluster.executable = ROWSHIP
    cluster.added_directories["head"] = cluster.directory / "head"
    cluster.start_added_agent("head")
    require_condition(lambda: run_head_command(cluster, "upgrade").returncode == 0, "the upgrade of head", 90)


def run_head_command(cluster, *arguments):
    return cluster.run_command(*arguments, directory=cluster.directory / "head", check=False,
                               environment={"ROWSHIP_DATABASE": cluster.urls["head"]["admin_url"]})


@register_case
def check_late_value_after_upgrade():
    """`rowship.discarded_value` lists a retired office's late edit of a table that release 0.2.0 has removed."""
    with create_previous_head(ITEM_SCHEMA + "CREATE TABLE note (id int PRIMARY KEY);", build_seed_sql(1)) as cluster:
        cluster.run_command("table", "add", "note")
        cluster.join_office(HUB_A)
        cluster.start_added_agent(HUB_A)
        require_condition(lambda: has_first_copy(cluster, HUB_A), "the first copy at hub-1", 90)
        cluster.kill_added_agent(HUB_A)
        cluster.run_sql(HUB_A, "INSERT INTO note VALUES (1)", "INSERT INTO item VALUES (2)")
        cluster.run_command("table", "remove", "note", "--allow-offline", "--assume-current")
        cluster.run_command("office", "retire", HUB_A)
        upgrade_head(cluster)
        cluster.start_added_agent(HUB_A)
        require_condition(lambda: cluster.run_sql("head", "SELECT id FROM item WHERE id = 2"), "the last edit of hub-1 at head", 90)
        assert_equal(cluster.get_value("head", "SELECT count(*) FROM rowship.discarded_value", is_admin=True), 1, "the discarded values")


@register_case
def check_uninstall_after_upgrade():
    """After `uninstall`, a sequence that release 0.2.0 has set up does not repeat the key of a deleted row."""
    with create_previous_head("CREATE TABLE item (id bigserial PRIMARY KEY)", "INSERT INTO item DEFAULT VALUES; DELETE FROM item") as cluster:
        upgrade_head(cluster)
        cluster.kill_added_agent("head")
        require_condition(lambda: run_head_command(cluster, "uninstall").returncode == 0, "`uninstall` at head")
        assert_equal(cluster.get_value("head", "INSERT INTO item DEFAULT VALUES RETURNING id"), 2, "the key after the deleted key 1")


@register_case
def check_wait_with_unadopted_rows():
    """`wait` fails at an upgraded head office while an office with release 0.2.0 has rows that are set aside."""
    with create_previous_head(ITEM_SCHEMA, build_seed_sql(1)) as cluster:
        cluster.join_office(HUB_A, "INSERT INTO item VALUES (2, 'local')", ["--adopt"])
        cluster.start_added_agent(HUB_A)
        require_condition(lambda: has_first_copy(cluster, HUB_A), "the first copy at hub-1", 90)
        upgrade_head(cluster)
        assert_exercised(run_head_command(cluster, "wait", "--allow-unadopted", "--timeout", "90s").returncode == 0, "no convergence")
        assert_exercised(cluster.get_value(HUB_A, "SELECT count(*) FROM rowship.adopted_row", is_admin=True), "no row is set aside")
        assert_equal(run_head_command(cluster, "wait", "--timeout", "90s").returncode, 1, "the exit code of `wait`")


@register_case
def check_dump_from_before_upgrade():
    """A migration creates a table after the restore of a dump of release 0.2.0 into an empty database."""
    with create_previous_head(ITEM_SCHEMA, build_seed_sql(1)) as cluster:
        restore_dump(cluster, "head", cluster.run_client_program("pg_dump", cluster.urls["head"]["admin_url"]))
        upgrade_head(cluster)
        assert_exercised(run_head_command(cluster, "wait", "--timeout", "90s").returncode == 0, "no convergence")
        result = run_head_command(cluster, "schema", "apply", cluster.write_file("note.sql", "CREATE TABLE note (id int PRIMARY KEY)"))
        assert_equal(result.returncode, 0, f"the exit code of `schema apply`, which printed {result.stderr!r}")


def create_mixed_cluster(schema, tables):
    other_bin = os.environ.get("ROWSHIP_OTHER_POSTGRES_BIN")
    assert_exercised(other_bin, "ROWSHIP_OTHER_POSTGRES_BIN is not set")
    return SmallCluster(TWO_OFFICES, schema, tables, up_options=[f"--office-postgres-bin={HUB_A}={other_bin}"])


def run_table_add(table):
    with create_mixed_cluster(ITEM_SCHEMA + f'CREATE TABLE "{table}" (id int PRIMARY KEY)', ["item"]) as cluster:
        cluster.run_command("table", "add", table)
        cluster.run_sql("head", f'INSERT INTO "{table}" VALUES (1)')
        cluster.tables.append(f'"{table}"')
        cluster.assert_converged(20)


@register_case
def check_keyword_table_name():
    """A table named `system_user` replicates from PostgreSQL 15 to a later version."""
    run_table_add("system_user")


@register_case
def check_keyword_table_name_control():
    """The same with a name that is no keyword."""
    run_table_add("customer")


def run_partition_attachment(migration_template):
    schema = "CREATE TABLE scan (id int PRIMARY KEY, number bigint GENERATED BY DEFAULT AS IDENTITY) PARTITION BY LIST (id);"
    with create_mixed_cluster(schema + "CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)", ["scan"]) as cluster:
        cluster.apply_migration(migration_template.format(
            "CREATE TABLE scan_2 (LIKE scan INCLUDING ALL); ALTER TABLE scan ATTACH PARTITION scan_2 FOR VALUES IN (2);"))
        cluster.run_sql("head", "INSERT INTO scan VALUES (2)")
        cluster.assert_converged(20)


@register_case
def check_function_attaches_identity():
    """A function that attaches a partition with an identity column on PostgreSQL 15 also runs on version 17 or later."""
    run_partition_attachment(FUNCTION_TEMPLATE)


@register_case
def check_function_attaches_identity_control():
    """The same as separate statements."""
    run_partition_attachment("{}")


def run_index_creation(migration_template):
    with create_mixed_cluster(ITEM_SCHEMA, ["item"]) as cluster:
        cluster.apply_migration(migration_template.format("""
            CREATE FUNCTION trim_value(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT btrim($1)';
            CREATE FUNCTION normalize_value(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim_value($1))';
            CREATE INDEX ON item (normalize_value(value));"""))
        cluster.assert_converged(20)


@register_case
def check_function_creates_function_and_index():
    """A function that indexes its own function with an unqualified name on PostgreSQL 15 also runs on version 17 or later."""
    run_index_creation(FUNCTION_TEMPLATE)


@register_case
def check_function_creates_function_and_index_control():
    """The same as separate statements."""
    run_index_creation("{}")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
