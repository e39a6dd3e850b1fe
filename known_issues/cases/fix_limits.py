"""Cases for the limits of the resolution log, of adoption, of the log's checksums and of migration recovery."""

import sys

from harness import ITEM_SCHEMA, ROWSHIP, assert_equal, assert_exercised, assert_true, register_case, run_cases
from known import (
    HUB_A, TWO_OFFICES, SmallCluster, build_seed_sql, destroy_office, get_item_value, has_first_copy, poll_condition, require_condition,
    start_agent, stop_agent)
from versions import create_previous_head, upgrade_head


def run_resolution_trigger(timing):
    schema = ITEM_SCHEMA + f"""
        CREATE TABLE note (id int PRIMARY KEY);
        CREATE FUNCTION delete_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM note WHERE id = NEW.id; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER delete_note AFTER UPDATE ON item DEFERRABLE INITIALLY {timing}
          FOR EACH ROW EXECUTE FUNCTION delete_note();"""
    with SmallCluster(TWO_OFFICES, schema, ["item", "note"], build_seed_sql(1)) as cluster:
        cluster.assert_converged()
        stop_agent(cluster, HUB_A)
        for office in TWO_OFFICES:
            cluster.run_sql(office, f"UPDATE item SET value = '{office}'")
        start_agent(cluster, HUB_A)
        require_condition(lambda: cluster.run_sql("head", "SELECT 1 FROM rowship.conflict"), "the conflict at head")
        cluster.run_sql("head", "INSERT INTO note VALUES (1)", "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict")
        assert_exercised(not cluster.run_sql("head", "SELECT id FROM note"), "the trigger has not deleted the note")
        cluster.assert_converged()
        replaced_rows = cluster.get_value("head", "SELECT other_replaced_rows FROM rowship.conflict")
        assert_true(replaced_rows, f"other_replaced_rows is {replaced_rows!r}, although the resolution has deleted a note")


@register_case
def check_resolution_with_deferred_trigger():
    """`other_replaced_rows` has the row that a deferred trigger of a resolution deletes."""
    run_resolution_trigger("DEFERRED")


@register_case
def check_resolution_with_deferred_trigger_control():
    """The same with an immediate trigger."""
    run_resolution_trigger("IMMEDIATE")


def run_adoption(table_identifier):
    migration = f"CREATE TABLE {table_identifier} (id int PRIMARY KEY);"
    with SmallCluster(["head"], ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        cluster.apply_migration(migration)
        cluster.run_command("table", "add", "customer")
        cluster.schema += migration
        cluster.join_office(HUB_A, "INSERT INTO customer VALUES (1)", ["--adopt"])
        cluster.start_added_agent(HUB_A)
        log_file = cluster.root / f"{HUB_A}-agent.log"
        require_condition(lambda: "already exists" in log_file.read_text() or has_first_copy(cluster, HUB_A), "the first copy or a failed migration", 60)
        assert_true(poll_condition(lambda: has_first_copy(cluster, HUB_A), 15),
                    "hub-1 has no first copy 15 s after its migration failed on a relation that already exists")


@register_case
def check_adoption_with_quoted_table():
    """`join --adopt` ends for a database that already has a table that a migration creates under a quoted name."""
    run_adoption('"customer"')


@register_case
def check_adoption_with_quoted_table_control():
    """The same with an unquoted name."""
    run_adoption("customer")


def format_value_offset(value):
    """Returns SQL for the 1-based offset of value in a segment. Small blocks are not compressed."""
    return f"position('{value}'::bytea IN encoded)"


def wait_until_logged(cluster, office, value):
    query = f"SELECT 1 FROM rowship.segment WHERE {format_value_offset(value)} > 0"
    require_condition(lambda: cluster.run_sql(office, query, is_admin=True), f"a segment with {value!r} at {office}")


def flip_logged_bit(cluster, office, value):
    """Changes the second character of value in the log of office."""
    offset = format_value_offset(value)
    cluster.run_sql(office, f"UPDATE rowship.segment SET encoded = set_byte(encoded, {offset}, get_byte(encoded, {offset}) # 1) "
                            f"WHERE {offset} > 0", is_admin=True)


def add_hub(cluster):
    cluster.join_office(HUB_A)
    cluster.start_added_agent(HUB_A)
    require_condition(lambda: has_first_copy(cluster, HUB_A), "the first copy at hub-1", 90)


@register_case
def check_damaged_segment_from_before_upgrade():
    """An upgraded office sends no wrong value from a damaged segment that release 0.2.0 has written."""
    with create_previous_head(ITEM_SCHEMA, build_seed_sql(1)) as cluster:
        add_hub(cluster)
        cluster.kill_added_agent(HUB_A)
        cluster.run_sql("head", "INSERT INTO item VALUES (2, 'unsent')")
        wait_until_logged(cluster, "head", "unsent")
        upgrade_head(cluster)
        cluster.kill_added_agent("head")
        flip_logged_bit(cluster, "head", "unsent")
        for office in TWO_OFFICES:
            cluster.start_added_agent(office)
        assert_equal(require_condition(lambda: get_item_value(cluster, HUB_A, 2), "the row at hub-1", 60), "unsent", "the value at hub-1")


def run_origin_loss(is_damaged):
    with SmallCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        cluster.assert_converged()
        with cluster.open_connection("head", is_admin=True) as connection:
            connection.cursor().execute("BEGIN; LOCK item IN SHARE MODE")
            for key, value in ((2, "earlier"), (3, "intact")):
                cluster.run_sql(HUB_A, f"INSERT INTO item VALUES ({key}, '{value}')")
                wait_until_logged(cluster, "head", value)
            stop_agent(cluster, "head")
        destroy_office(cluster, HUB_A)
        if is_damaged:
            flip_logged_bit(cluster, "head", "earlier")
        start_agent(cluster, "head")
        cluster.run_command("cluster", "start", HUB_A)
        cluster.assert_converged(60)
        cluster.assert_rows("SELECT value FROM item WHERE id = 3", [("intact",)])


@register_case
def check_change_behind_damaged_segment():
    """An intact, unapplied change behind a damaged one survives the loss of its origin's disk."""
    run_origin_loss(is_damaged=True)


@register_case
def check_change_behind_damaged_segment_control():
    """The same without the damage."""
    run_origin_loss(is_damaged=False)


def run_migration_loss(has_invited_office):
    with create_previous_head(ITEM_SCHEMA, build_seed_sql(1)) as cluster:
        add_hub(cluster)
        if has_invited_office:
            cluster.run_command("office", "invite", "hub-2", "--id=3", "--parent=head", "--output", cluster.root / "invitation")
            require_condition(lambda: cluster.get_value(HUB_A, "SELECT count(*) FROM rowship.office", is_admin=True) == 3, "the invitation at hub-1")
        with cluster.open_connection(HUB_A, is_admin=True) as connection:
            # While hub-1 cannot store the first migration, head does not offer the second.
            connection.cursor().execute("BEGIN; LOCK rowship.migration IN SHARE MODE")
            for column in ("first_column", "second_column"):
                cluster.run_command("schema", "apply", "--assume-current", cluster.write_file(f"{column}.sql", f"ALTER TABLE item ADD {column} int"))
            cluster.run_sql("head", "INSERT INTO item (id, value, second_column) VALUES (2, 'received', 2)")
            wait_until_logged(cluster, HUB_A, "received")
            destroy_office(cluster, "head")
            cluster.kill_added_agent(HUB_A)
        cluster.executable = ROWSHIP
        cluster.start_added_agent(HUB_A)
        assert_true(poll_condition(lambda: get_item_value(cluster, HUB_A, 2), 30),
                    f"hub-1 has not applied the row in its log after 30 s; its log ends with {(cluster.root / f'{HUB_A}-agent.log').read_text()[-400:]}")


@register_case
def check_migration_lost_before_upgrade():
    """An upgraded office applies the changes behind a migration that a head office with release 0.2.0 has lost with its disk."""
    run_migration_loss(has_invited_office=True)


@register_case
def check_migration_lost_before_upgrade_control():
    """The same without an invited office, so that release 0.2.0 stores the migration's copy in the channel."""
    run_migration_loss(has_invited_office=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
