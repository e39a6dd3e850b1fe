"""Cases for the apply path, constraints between rows, resolutions, merges and `conflict set-aside`."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import DEPOT_A, DEPOT_B, Cluster, assert_equal, register_case, run_cases, wait_until
from known import HUB_A, TWO_OFFICES, SmallCluster, require_condition

PARCEL_SCHEMA = "CREATE TABLE parcel (id bigint PRIMARY KEY, code text UNIQUE, weight int);"
# The trigger delays apply's commit while another session holds advisory lock 1.
COMMIT_DELAY_SQL = """
CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN WHILE NOT pg_try_advisory_xact_lock(1) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON parcel INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delay_commit();
ALTER TABLE parcel ENABLE REPLICA TRIGGER delay_commit;"""


def run_trigger_behind_successor(is_delayed):
    with Cluster(PARCEL_SCHEMA, ["parcel"], seed="INSERT INTO parcel VALUES (1, 'A', 1), (9, 'L', 1)") as cluster:
        cluster.run_sql(DEPOT_B, "CREATE TABLE audit (position serial, operation text, parcel_id bigint, weight int)",
                        "GRANT ALL ON audit, audit_position_seq TO PUBLIC", """
            CREATE FUNCTION audit_parcel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO public.audit (operation, parcel_id, weight) VALUES (TG_OP, coalesce(NEW.id, OLD.id), NEW.weight); RETURN NULL; END $$""",
            "CREATE TRIGGER audit_parcel AFTER INSERT OR UPDATE OR DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION audit_parcel()",
            "ALTER TABLE parcel ENABLE REPLICA TRIGGER audit_parcel")
        cluster.run_sql(DEPOT_B, f"ALTER TABLE audit ADD CONSTRAINT refusal CHECK (parcel_id <> {9 if is_delayed else 0})")
        cluster.run_sql(DEPOT_A, "UPDATE parcel SET weight = 2 WHERE id = 9", "UPDATE parcel SET weight = 20 WHERE id = 1",
                        "INSERT INTO parcel VALUES (2, 'B', 7)")
        wait_until(lambda: cluster.get_value("head", "SELECT count(*) FROM parcel WHERE id = 2"), "parcel 2 at head")
        time.sleep(2)
        cluster.run_sql("head", "UPDATE parcel SET weight = 30 WHERE id = 1", "DELETE FROM parcel WHERE id = 2")
        wait_until(lambda: cluster.get_value(DEPOT_B, "SELECT weight = 30 FROM parcel WHERE id = 1"), "the successor at depot-2")
        cluster.run_sql(DEPOT_B, "ALTER TABLE audit DROP CONSTRAINT refusal")
        cluster.assert_converged()
        cluster.assert_no_conflicts()
        assert_equal(cluster.run_sql(DEPOT_B, "SELECT operation, parcel_id, weight FROM audit WHERE parcel_id < 9 ORDER BY parcel_id, position"),
                     [("UPDATE", 1, 20), ("UPDATE", 1, 30), ("INSERT", 2, 7), ("DELETE", 2, None)], "trigger calls")


@register_case
def check_trigger_behind_successor():
    """A replica trigger fires for each non-concurrent change, also if another office's successor arrives over 20 s earlier."""
    return run_trigger_behind_successor(True)


@register_case
def check_trigger_behind_successor_control():
    """A replica trigger fires for each change of a row that two offices edit in turn."""
    return run_trigger_behind_successor(False)


def wait_for_backend(cluster, condition):
    require_condition(lambda: cluster.run_sql("head", f"SELECT pid FROM pg_stat_activity WHERE {condition}", is_admin=True),
                      f"a backend with {condition}")


def run_writer_during_commit(has_open_writer):
    with SmallCluster(TWO_OFFICES, PARCEL_SCHEMA, ["parcel"], "INSERT INTO parcel VALUES (1, 'A'), (9, 'L')") as cluster:
        cluster.run_sql("head", COMMIT_DELAY_SQL)
        cluster.cut_link(HUB_A)
        cluster.run_sql("head", "INSERT INTO parcel VALUES (2, 'B')")
        cluster.run_sql(HUB_A, "UPDATE parcel SET code = 'B' WHERE id = 1; UPDATE parcel SET code = 'C' WHERE id = 1")
        with ThreadPoolExecutor(1) as executor, cluster.open_connection("head") as blocker:
            blocker.cursor().execute("SELECT pg_advisory_lock(1)")
            if has_open_writer:
                blocker.cursor().execute("BEGIN; SELECT FROM parcel WHERE id = 9 FOR UPDATE")
            cluster.heal_link(HUB_A)
            wait_for_backend(cluster, "wait_event = 'PgSleep'")
            query = "SELECT id FROM parcel WHERE id = 2 FOR UPDATE"
            locked_rows = executor.submit(cluster.run_sql, "head", query)
            wait_for_backend(cluster, f"wait_event_type = 'Lock' AND query = '{query}'")
        assert_equal(locked_rows.result(), [(2,)], query)


@register_case
def check_writer_during_commit():
    """A writer finds a row that a committing apply transaction has evicted and returned, while another writer is open."""
    run_writer_during_commit(has_open_writer=True)


@register_case
def check_writer_during_commit_control():
    """The same without the other writer."""
    run_writer_during_commit(has_open_writer=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
