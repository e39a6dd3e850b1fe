"""Cases that combine several operations."""

import sys
import time

from harness import DEPOT_A, ITEM_SCHEMA, Cluster, assert_true, register_case, run_cases

HUB_A, HUB_B = "hub-1", "hub-2"
BRANCH = ["head", HUB_A, DEPOT_A]


class SmallCluster(Cluster):
    """A cluster of the given offices only."""

    def __init__(self, offices, *arguments, **options):
        super().__init__(*arguments, **options)
        self.offices = list(offices)


def run_key_changes(head_statement):
    with SmallCluster(BRANCH[:2], ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1, 'invoice')") as cluster:
        cluster.cut_link(HUB_A)
        cluster.run_sql("head", head_statement)
        cluster.run_sql(HUB_A, "UPDATE item SET id = 3 WHERE id = 1")
        cluster.heal_link(HUB_A)
        cluster.assert_converged()
        time.sleep(8)
        rows = cluster.run_sql("head", "SELECT id, value FROM item ORDER BY id")
        conflicts = cluster.run_sql("head", "SELECT state, kept, resolved_by, losing_row, winning_row FROM rowship.conflict")
        assert_true(len(rows) == 1 or any(conflict[0] == "open" for conflict in conflicts),
                    f"one row became {rows}, without an open conflict: {conflicts}")
        return f"rows: {rows}; conflicts: {conflicts}"


@register_case
def check_two_key_changes():
    """Two offices that give one row different keys get one row or an open conflict."""
    return run_key_changes("UPDATE item SET id = 2 WHERE id = 1")


@register_case
def check_two_key_changes_control():
    """A key change and a concurrent update of another column leave an open conflict."""
    return run_key_changes("UPDATE item SET value = 'paid' WHERE id = 1")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
