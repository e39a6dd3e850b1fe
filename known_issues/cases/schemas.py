"""Cases of the application's sequences, foreign keys and dropped columns."""

import sys

from harness import Cluster, assert_equal, register_case, run_cases


def apply_fix_script(cluster, table):
    script = cluster.root / "fix.sql"
    cluster.run_command("table", "add", table, "--fix-script", script, check=False)
    cluster.run_command("schema", "apply", script)


@register_case
def check_cascade_catalog_queries():
    """A delete of parents without referencing rows does not query the catalog for each row."""
    schema = """CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE port (id int PRIMARY KEY, name text);
        CREATE TABLE route (port_id int REFERENCES port ON DELETE CASCADE)"""
    with Cluster(schema, ["item"]) as cluster:
        apply_fix_script(cluster, "port")
        cluster.run_sql("head", "INSERT INTO port SELECT generate_series(1, 1000)")
        scan_count = cluster.get_value(
            "head", "DELETE FROM port; SELECT seq_scan + idx_scan FROM pg_stat_xact_sys_tables WHERE relname = 'pg_constraint'")
        assert_equal(scan_count < 1000, True, f"{scan_count} scans of pg_constraint < 1000 rows")


@register_case
def check_timestamp_reference_in_another_time_zone():
    """A timestamp that references a timestamptz in its writer's time zone is no orphan."""
    schema = """CREATE TABLE departure (departs_at timestamptz PRIMARY KEY);
        CREATE TABLE booking (id int PRIMARY KEY, departs_at timestamp REFERENCES departure)"""
    with Cluster(schema, ["departure", "booking"]) as cluster:
        cluster.run_sql("head", """SET TimeZone = 'Pacific/Chatham';
            INSERT INTO departure VALUES ('2027-01-01 12:00'); INSERT INTO booking VALUES (1, '2027-01-01 12:00')""")
        cluster.assert_converged()
        cluster.assert_no_conflicts()


@register_case
def check_local_foreign_key_beside_moved_row():
    """A DO block whose constraints all rows satisfy passes at an office that must move a row."""
    schema = """CREATE TABLE item (id bigint PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE item_default PARTITION OF item DEFAULT;
        CREATE TABLE note (item_id int REFERENCES item)"""
    with Cluster(schema, ["item"], seed="INSERT INTO item VALUES (1)") as cluster:
        cluster.cut_link("hub-1")
        cluster.run_sql("hub-1", "INSERT INTO note VALUES (1)", "INSERT INTO item VALUES (150)")
        cluster.apply_migration(
            "DO 'BEGIN CREATE TABLE item_high PARTITION OF item FOR VALUES FROM (100) TO (200); ALTER TABLE note ALTER item_id TYPE bigint; END'")
        cluster.heal_link("hub-1")
        cluster.assert_converged(20)


@register_case
def check_cascade_of_recreated_foreign_key():
    """A foreign key that a migration creates again with a comment and without its cascade keeps its rows."""
    schema = """CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE port (id int PRIMARY KEY);
        CREATE TABLE route (port_id int REFERENCES port ON DELETE CASCADE)"""
    with Cluster(schema, ["item"]) as cluster:
        apply_fix_script(cluster, "port")
        cluster.apply_migration("""ALTER TABLE route DROP CONSTRAINT route_port_id_fkey, ADD FOREIGN KEY (port_id) REFERENCES port;
            COMMENT ON CONSTRAINT route_port_id_fkey ON route IS 'The origin'""")
        cluster.run_sql("head", "INSERT INTO port VALUES (1)", "INSERT INTO route VALUES (1)")
        cluster.try_sql("head", "DELETE FROM port")
        assert_equal(cluster.get_value("head", "SELECT count(*) FROM route"), 1, "row count of route")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
