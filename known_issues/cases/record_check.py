#!/usr/bin/python3
"""Cases for failover and rejected rows."""

import sys
import time

from harness import DEPOT_A, DEPOT_B, Cluster, assert_equal, build_random_text_sql, register_case, run_cases, wait_until

ACCOUNT_SCHEMA = """
CREATE TABLE account (id bigint PRIMARY KEY, balance int NOT NULL);
CREATE TABLE scan (id bigint PRIMARY KEY DEFAULT rowship.next_key(), payload text);"""
ACCOUNT_SEED = "INSERT INTO account (id, balance) SELECT generate_series(1, 2), 100;"


def commit_separately(cluster, office, statements, interval_seconds=0.05):
    """The interval exceeds a capture round, so each transaction becomes a segment of its own."""
    with cluster.open_connection(office) as connection:
        for statement in statements:
            connection.cursor().execute(statement)
            time.sleep(interval_seconds)


def build_scan_inserts(transaction_count):
    return [f"INSERT INTO scan (payload) VALUES ({build_random_text_sql(640, index)})" for index in range(transaction_count)]


AUDIT_SQL = """
CREATE TABLE audit (position bigserial, balance int);
GRANT ALL ON audit, audit_position_seq TO PUBLIC;
CREATE FUNCTION record_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.audit (balance) VALUES (NEW.balance); RETURN NULL; END $$;
CREATE TRIGGER record_balance AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION record_balance();
ALTER TABLE account ENABLE ALWAYS TRIGGER record_balance;"""


def run_trigger_after_backlog(is_hub_down):
    edit_count = 40
    with Cluster(ACCOUNT_SCHEMA, ["account", "scan"], ACCOUNT_SEED, without_office=DEPOT_B) as cluster:
        cluster.run_sql(DEPOT_A, AUDIT_SQL)
        cluster.assert_converged()
        time.sleep(5)
        cluster.run_command("cluster", "kill", DEPOT_A, "--process", "agent")
        cluster.slow_link("hub-2", 0.5)
        for office in ("head", "hub-1"):
            commit_separately(cluster, office, [f"INSERT INTO scan (payload) SELECT {build_random_text_sql(8192, 'i')} FROM generate_series(1, 150) i"])
        for index, scan_insert in enumerate(build_scan_inserts(edit_count)):
            office = ("head", "hub-1")[index % 2]
            wait_until(lambda: cluster.get_value(office, "SELECT balance FROM account WHERE id = 1") == 100 + index, "the previous increment")
            commit_separately(cluster, office, [f"BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1; {scan_insert}; {scan_insert}; COMMIT"])
        for office in ("head", "hub-1"):
            commit_separately(cluster, office, build_scan_inserts(60))
        cluster.heal_link("hub-2")
        scan_count = 2 * (edit_count + 150 + 60)
        wait_until(lambda: cluster.get_value("hub-2", "SELECT count(*) FROM scan") == scan_count, "the catch-up of hub-2")
        if is_hub_down:
            cluster.run_command("cluster", "kill", "hub-1", "--process", "agent")
        cluster.run_command("cluster", "start", DEPOT_A)
        wait_until(lambda: cluster.get_value(DEPOT_A, "SELECT count(*) FROM scan") == scan_count, "the catch-up of depot-1", 120)
        cluster.run_command("cluster", "start", "hub-1")
        cluster.assert_converged()
        balances = [balance for balance, in cluster.run_sql(DEPOT_A, "SELECT balance FROM audit ORDER BY position")]
        assert_equal(balances, list(range(101, 101 + edit_count)), "the balances that the replica trigger of depot-1 saw")


@register_case
def check_trigger_misses_changes_after_failover():
    """A replica trigger sees each change of a backlog that its office gets from a fallback."""
    run_trigger_after_backlog(True)


@register_case
def check_trigger_misses_changes_after_failover_control():
    """The same holds for a backlog from the parent."""
    run_trigger_after_backlog(False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
