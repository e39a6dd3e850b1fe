"""Cases for a corrected row whose backlog renumbers a unique column."""

import sys
import time

from harness import assert_true, register_case, run_cases, wait_until
from operator_tools import HUB_A, SmallCluster

ROW_COUNT = 12000


def run_renumbering(amount):
    seed = f"INSERT INTO item SELECT id, id, 1 FROM generate_series(1, {ROW_COUNT}) id"
    with SmallCluster(["head", HUB_A], "CREATE TABLE item (id int PRIMARY KEY, position int UNIQUE, amount int)", ["item"], seed) as cluster:
        cluster.assert_converged()
        cluster.run_sql("head", "ALTER TABLE item ADD CHECK (amount > 0)")
        cluster.run_sql(HUB_A, f"INSERT INTO item VALUES (0, 0, {amount})")
        if amount < 0:
            wait_until(lambda: "item_amount_check" in cluster.read_agent_log("head"), "the rejection")
        cluster.run_sql(HUB_A, "UPDATE item SET position = -position", "UPDATE item SET position = 1 - position WHERE id > 0",
                        "UPDATE item SET amount = 1 WHERE id = 0")
        start_time, max_write_seconds, is_applied = time.monotonic(), 0, False
        while not is_applied and time.monotonic() - start_time < 120:
            write_time = time.monotonic()
            cluster.try_sql("head", "SET lock_timeout = '100s'; SELECT FROM item WHERE id = 1 FOR UPDATE")
            max_write_seconds = max(max_write_seconds, time.monotonic() - write_time)
            is_applied = bool(cluster.run_sql("head", "SELECT 1 FROM item WHERE id = 1 AND position = 2"))
            time.sleep(0.5)
        result = f"applied: {is_applied} after {time.monotonic() - start_time:.0f} s; the longest row lock wait at head was {max_write_seconds:.0f} s"
        assert_true(is_applied and max_write_seconds < 20, result)
        return result


@register_case
def check_correction_after_renumbering():
    """A correction after a renumbering of 12,000 rows is applied within 2 minutes, and does not stall the writers."""
    return run_renumbering(-1)


@register_case
def check_correction_after_renumbering_control():
    """The same without the invalid row."""
    return run_renumbering(1)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
