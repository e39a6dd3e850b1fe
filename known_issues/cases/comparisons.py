"""Cases for verify and anti-entropy."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ITEM_SCHEMA, ScenarioNotExercised, assert_equal, assert_exercised, register_case, run_cases, wait_until
from operator_tools import HUB_A, HUB_B, SmallCluster, poll_condition

SEED = "INSERT INTO item SELECT generate_series(1, 9), 'seed'"


def run_changed_key(edited_id):
    with SmallCluster(["head", HUB_A], ITEM_SCHEMA, ["item"], SEED) as cluster:
        cluster.assert_converged()
        cluster.run_sql(HUB_A, "SET session_replication_role = replica", "UPDATE item SET id = 99 WHERE id = 1", is_admin=True)
        cluster.run_sql("head", f"UPDATE item SET value = 'edited' WHERE id = {edited_id}")
        wait_until(lambda: cluster.run_sql(HUB_A, "SELECT id FROM item WHERE value = 'edited'"), "the edit",
                   error_type=ScenarioNotExercised)
        cluster.run_sql(HUB_A, "UPDATE rowship.anti_entropy SET run_interval = '1 s'", is_admin=True)
        query = "SELECT id FROM item WHERE id = 99"
        poll_condition(lambda: cluster.run_sql("head", query), 60)
        assert_equal(cluster.run_sql("head", query), [], "the head office's rows with the changed key")


@register_case
def check_changed_key_spreads():
    """A key that was changed behind the triggers stays at its office, although another office edits the old key."""
    run_changed_key(1)


@register_case
def check_changed_key_spreads_control():
    """The same with an edit of another key."""
    run_changed_key(2)


def wait_for_loser(cluster, office, value, state):
    wait_until(lambda: (value, state) in cluster.run_sql(office, "SELECT losing_row ->> 'value', state FROM rowship.conflict"),
               f"the {state} loser '{value}' at {office}", error_type=ScenarioNotExercised)


def run_loser_in_transit(deletes_loser):
    seed = SEED + "; INSERT INTO item SELECT generate_series(101, 34100), 'seed'"
    with (SmallCluster(["head", HUB_A, HUB_B], ITEM_SCHEMA, ["item"], seed) as cluster, ThreadPoolExecutor() as executor,
          cluster.open_connection("head") as head, cluster.open_connection(HUB_A) as hub_a, cluster.open_connection(HUB_B) as hub_b):
        cluster.assert_converged()
        for row_id, connection in enumerate([head, hub_a, hub_b], 7):
            connection.cursor().execute(f"BEGIN; SELECT FROM item WHERE id = {row_id} FOR UPDATE")
        cluster.run_sql("head", *[f"UPDATE item SET value = gen_random_uuid() WHERE id = {row_id}" for row_id in (9, 2, 2, 2)])
        cluster.run_sql(HUB_B, "UPDATE item SET value = 'first' WHERE id = 2")
        wait_for_loser(cluster, HUB_A, "first", "open")
        # verify waits for this change, but not for those that are saved after it has started.
        cluster.run_sql(HUB_A, "UPDATE item SET value = 'delayed' WHERE id = 7")
        verification = executor.submit(cluster.run_command, "verify", "--json", check=False)
        time.sleep(8)
        cluster.run_sql(HUB_B, "UPDATE item SET value = 'second' WHERE id IN (2, 8);"
                        + "UPDATE item SET value = gen_random_uuid() WHERE id > 100;" * 3)
        wait_for_loser(cluster, "head", "second", "open")
        hub_b.close()
        cluster.run_sql("head", "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open'")
        for office in ["head", HUB_B]:
            wait_for_loser(cluster, office, "second", "resolved")
            if deletes_loser:
                # As retention does with resolved_conflict_age = 0.
                cluster.run_sql(office, "DELETE FROM rowship.conflict_entry", is_admin=True)
        head.close()
        report = json.loads(verification.result().stdout)
        assert_exercised(not report["problems"], f"verify omitted an office: {report['problems']}")
        assert_equal(report["differences"], [], "the rows that verify reports")


@register_case
def check_deleted_loser_in_transit():
    """verify reports no row while a resolved loser that the other offices have deleted is in transit with over 100,000 changes."""
    run_loser_in_transit(True)


@register_case
def check_deleted_loser_in_transit_control():
    """The same without the deletion."""
    run_loser_in_transit(False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
