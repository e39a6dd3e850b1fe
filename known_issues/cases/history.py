"""Cases for writers that the agent delays."""

import contextlib
import os
import re
import signal
import sys
import time

from harness import DEPOT_A, Cluster, ScenarioNotExercised, assert_true, register_case, run_cases, wait_until

ITEM_SCHEMA = "CREATE TABLE item (id bigint PRIMARY KEY, value text);"
ITEM_SEED = "INSERT INTO item (id, value) SELECT generate_series(1, 3), 'seed';"


@contextlib.contextmanager
def hold_row_lock(cluster, office, row_id):
    with cluster.open_connection(office) as connection:
        connection.cursor().execute(f"BEGIN; SELECT FROM item WHERE id = {row_id} FOR UPDATE")
        yield


def wait_for_value(cluster, office, query, expected_value):
    wait_until(lambda: cluster.run_sql(office, query, is_admin=True) == [(expected_value,)], f"{query} = {expected_value!r} at {office}",
               error_type=ScenarioNotExercised)


def run_deadlock_with_two_batches(has_shared_row):
    with Cluster(ITEM_SCHEMA, ["item"], ITEM_SEED) as cluster, cluster.open_connection(DEPOT_A) as connection:
        cursor = connection.cursor()
        # The first blocker only raises the limit of apply's next lock wait to 20 s.
        with cluster.open_connection(DEPOT_A) as first_connection:
            first_connection.cursor().execute("BEGIN; SELECT FROM item WHERE id = 1 FOR SHARE")
            cluster.run_sql("head", "UPDATE item SET value = 'head' WHERE id IN (1, 3)")
            wait_for_value(cluster, "hub-1", "SELECT value FROM item WHERE id = 3", "head")
            time.sleep(20)
            cursor.execute("BEGIN; SELECT FROM item WHERE id = 1 FOR SHARE")
        time.sleep(2)
        cluster.run_sql("hub-1", f"UPDATE item SET value = 'hub' WHERE id IN ({'2, 3' if has_shared_row else '2'})")
        time.sleep(3)
        # The batch of head waits for this transaction, and the batch of hub-1 has written row 2.
        start_time = time.monotonic()
        cursor.execute("UPDATE item SET value = 'depot' WHERE id = 2")
        elapsed_seconds = time.monotonic() - start_time
        cursor.execute("COMMIT")
        cluster.assert_converged()
        assert_true(elapsed_seconds < 5, f"the UPDATE that closed the deadlock took {elapsed_seconds:.1f} s, expected about 0.05 s")
        return f"the UPDATE took {elapsed_seconds:.2f} s"


@register_case
def check_deadlock_through_batch_order():
    """Apply ends a deadlock with an application at once, also if one apply batch of the cycle waits for another."""
    return run_deadlock_with_two_batches(has_shared_row=True)


@register_case
def check_deadlock_through_batch_order_control():
    """The application does not wait if the two apply batches share no row."""
    return run_deadlock_with_two_batches(has_shared_row=False)


def run_write_beside_apply_batch(is_agent_paused):
    with Cluster(ITEM_SCHEMA, ["item"], ITEM_SEED) as cluster:
        agent_id = int(re.search(r"\d+", (cluster.directory / "_cluster" / "run" / f"{DEPOT_A}-agent.pid").read_text())[0])
        with contextlib.ExitStack() as cleanup:
            cursor = cleanup.enter_context(cluster.open_connection(DEPOT_A, is_admin=True)).cursor()
            cleanup.callback(os.kill, agent_id, signal.SIGCONT)

            def pause_in_transaction():
                """Leaves the agent paused only if its apply transaction keeps waiting for row 3."""
                os.kill(agent_id, signal.SIGSTOP)
                time.sleep(0.2)
                cursor.execute("SELECT FROM pg_locks WHERE NOT granted")
                if not (cursor.rowcount and is_agent_paused):
                    os.kill(agent_id, signal.SIGCONT)
                return cursor.rowcount

            # The lock only keeps the apply transaction open until the signal arrives.
            with hold_row_lock(cluster, DEPOT_A, 3):
                cluster.run_sql("head", "UPDATE item SET value = 'head'")
                wait_until(pause_in_transaction, "apply to wait for row 3", error_type=ScenarioNotExercised)
            error = cluster.try_sql(DEPOT_A, "SET lock_timeout = '75s'; UPDATE item SET value = 'depot' WHERE id = 1")
            sessions = cluster.run_sql(DEPOT_A, "SELECT state, (now() - xact_start)::text FROM pg_stat_activity "
                                                "WHERE backend_xid IS NOT NULL AND usename LIKE 'rowship_agent%'", is_admin=True)
        assert_true(error is None, f"a local UPDATE was still blocked after 75 s ({error and error.pgcode}); the agent's transactions: {sessions}")
        cluster.assert_converged()


@register_case
def check_write_with_paused_agent():
    """A local write waits for at most a minute for a row that apply has locked, also while the agent is paused."""
    run_write_beside_apply_batch(is_agent_paused=True)


@register_case
def check_write_with_paused_agent_control():
    """A local write waits for at most a minute for a row that a running agent has locked."""
    run_write_beside_apply_batch(is_agent_paused=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
