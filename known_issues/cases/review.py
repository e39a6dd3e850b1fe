"""Regression cases for mismatches between Rowship's assumptions and PostgreSQL or its JDBC driver."""

import sys
import time

from harness import ITEM_SCHEMA, Cluster, assert_true, register_case, run_cases, wait_until, ScenarioNotExercised

HEAD, HUB, OTHER_HUB = "head", "hub-1", "hub-2"


class TwoOfficeCluster(Cluster):
    def __init__(self, *arguments, **keyword_arguments):
        super().__init__(*arguments, **keyword_arguments)
        self.offices = [HEAD, HUB]


def run_slow_replica_trigger(deferral_clause):
    schema = ITEM_SCHEMA + f"""
        CREATE TABLE account (id bigint PRIMARY KEY, email text UNIQUE);
        CREATE FUNCTION check_slowly() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(20); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER check_slowly AFTER INSERT ON item {deferral_clause} FOR EACH ROW
          WHEN (NEW.value = 'slow' AND current_setting('session_replication_role') = 'replica') EXECUTE FUNCTION check_slowly();"""
    with TwoOfficeCluster(schema, ["item", "account"]) as cluster:
        cluster.run_sql(HUB, "ALTER TABLE item ENABLE ALWAYS TRIGGER check_slowly")
        cluster.run_sql(HEAD, "INSERT INTO item (value) VALUES ('fast')")
        cluster.assert_converged()
        cluster.run_sql(HEAD, "INSERT INTO item (value) VALUES ('slow')")

        def is_trigger_running():
            return cluster.get_value(HUB, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", is_admin=True)

        wait_until(is_trigger_running, "the trigger", 30, ScenarioNotExercised)
        start_time = time.monotonic()
        cluster.run_sql(HUB, "INSERT INTO account VALUES (1, 'a@example.com')")
        wait_until(lambda: cluster.get_value(HEAD, "SELECT count(*) FROM account"), f"the row of {HUB} at {HEAD}")
        delay_seconds = time.monotonic() - start_time
        detail = f"a local insert at {HUB} reached {HEAD} after {delay_seconds:.1f} s, during a trigger of 20 s"
        assert_true(delay_seconds < 10, detail)
        cluster.assert_converged()
        return detail


@register_case
def check_deferred_trigger_stalls_capture():
    """An office ships its own changes while a deferred ENABLE ALWAYS trigger runs for an applied change."""
    return run_slow_replica_trigger("DEFERRABLE INITIALLY DEFERRED")


@register_case
def check_deferred_trigger_stalls_capture_control():
    """The same holds if the trigger is not deferred."""
    return run_slow_replica_trigger("NOT DEFERRABLE")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
