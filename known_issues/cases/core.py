"""Cases for evictions and `conflict set-aside`."""

import contextlib
import sys
import time

from harness import Cluster, assert_equal, register_case, run_cases, wait_until

HUB_A, HUB_B = "hub-1", "hub-2"


def create_star(schema, tables, seed="", **options):
    """Returns a cluster of head, hub-1 and hub-2."""
    cluster = Cluster(schema, tables, seed, **options)
    cluster.offices = ["head", HUB_A, HUB_B]
    return cluster


@contextlib.contextmanager
def isolate_office(cluster, office):
    cluster.cut_link(office)
    yield
    cluster.heal_link(office)


def register_pair(name, description, function, argument, control_argument):
    """Registers function(argument) as the case name, and function(control_argument) as name_control."""
    for suffix, value in (("", argument), ("_control", control_argument)):
        def run_variant(value=value):
            return function(value)
        run_variant.__name__, run_variant.__doc__ = f"check_{name}{suffix}", description
        register_case(run_variant)


@contextlib.contextmanager
def create_returning_row(trigger_action):
    """Evicts booking 1, closes its day, and frees its code. trigger_action runs for an insert into a closed day."""
    schema = f"""
        CREATE TABLE closed_day (day int PRIMARY KEY);
        CREATE TABLE booking (id int PRIMARY KEY, code text UNIQUE, day int);
        CREATE TABLE parcel (id int PRIMARY KEY, code text UNIQUE);
        CREATE FUNCTION guard_closed_day() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.day IN (TABLE public.closed_day_list) THEN {trigger_action}; END IF;
          RETURN NEW; END $$;
        CREATE VIEW closed_day_list AS SELECT day FROM closed_day;
        CREATE TRIGGER guard_closed_day BEFORE INSERT ON booking FOR EACH ROW EXECUTE FUNCTION guard_closed_day();
        ALTER TABLE booking ENABLE ALWAYS TRIGGER guard_closed_day;"""
    with create_star(schema, ["closed_day", "booking", "parcel"]) as cluster:
        with isolate_office(cluster, HUB_A):
            cluster.run_sql(HUB_A, "INSERT INTO booking VALUES (1, 'X', 10)", "INSERT INTO parcel VALUES (1, 'P')")
            cluster.run_sql(HUB_B, "INSERT INTO booking VALUES (2, 'X', 20)", "INSERT INTO parcel VALUES (2, 'P')")
        cluster.assert_converged()
        cluster.assert_rows("SELECT id FROM booking", [(2,)])
        cluster.run_sql("head", "INSERT INTO closed_day VALUES (10)", "UPDATE booking SET code = 'Y'")
        time.sleep(4)
        yield cluster


def run_return_with_custom_sqlstate(sqlstate):
    with create_returning_row(f"RAISE 'closed day' USING ERRCODE = '{sqlstate}'") as cluster:
        cluster.run_sql("head", "UPDATE parcel SET code = 'Q'")
        wait_until(lambda: cluster.get_value("head", "SELECT count(*) FROM parcel") == 2, "the return of the unrelated parcel 1", 25)


register_pair("return_with_custom_sqlstate", "A return that a trigger refuses with its own SQLSTATE does not stop other returns.",
              run_return_with_custom_sqlstate, "45000", "P0001")


def run_merge_after_set_aside(edits_row):
    schema = """
        CREATE TABLE parcel (id int PRIMARY KEY, weight int);
        CREATE FUNCTION rowship_merge(winner parcel, loser parcel) RETURNS TABLE (weight int) STABLE LANGUAGE sql AS
          'SELECT greatest(winner.weight, loser.weight)';"""
    with create_star(schema, ["parcel"], "INSERT INTO parcel VALUES (1, 1);") as cluster:
        cluster.run_sql(HUB_B, "ALTER TABLE parcel ADD CHECK (weight < 100)")
        cluster.run_sql(HUB_A, "UPDATE parcel SET weight = 500")
        time.sleep(4)
        cluster.run_command("conflict", "set-aside")
        cluster.assert_converged(20)
        if edits_row:
            cluster.run_sql(HUB_B, "UPDATE parcel SET weight = 2")
        time.sleep(4)
        assert_equal(cluster.run_sql("head", "SELECT state, kept, (SELECT weight > 99 FROM parcel) FROM rowship.conflict"),
                     [("open", None, False)], "(state, kept, whether head has the rejected weight) before the migration")
        cluster.apply_migration("CREATE INDEX ON parcel (weight)")
        time.sleep(4)
        assert_equal(cluster.run_sql("head", "SELECT state, kept FROM rowship.conflict"), [("open", None)], "the set-aside conflict")
        cluster.assert_converged(20)


register_pair("merge_after_set_aside", "No merge function is called for a set-aside row, also after an edit and a migration.",
              run_merge_after_set_aside, True, False)


def run_bulk_collision_empty_table(code_offset):
    with create_star("CREATE TABLE parcel (id int PRIMARY KEY, code int UNIQUE);", ["parcel"]) as cluster:
        with isolate_office(cluster, HUB_A):
            cluster.run_sql(HUB_A, "INSERT INTO parcel SELECT i, i FROM generate_series(1, 20000) i")
            cluster.run_sql(HUB_B, f"INSERT INTO parcel SELECT -i, i + {code_offset} FROM generate_series(1, 20000) i")
        for _ in range(2):
            time.sleep(8)
            for office in cluster.offices:
                print(office, cluster.run_sql(office, "SELECT (now() - query_start)::text, left(query, 900) FROM pg_stat_activity WHERE state = 'active' "
                                              "AND backend_type = 'client backend' AND pid <> pg_backend_pid()", is_admin=True), flush=True)
        cluster.assert_converged(110)


register_pair("bulk_collision_empty_table", "Two imports of 20,000 colliding rows converge within 2 minutes.",
              run_bulk_collision_empty_table, 0, 20000)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
