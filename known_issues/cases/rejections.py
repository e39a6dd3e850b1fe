"""Cases for saved rows that a constraint refuses at another office."""

import sys

from harness import ITEM_SCHEMA, register_case, run_cases
from operator_tools import HUB_A, SmallCluster


@register_case
def check_offline_row_violates_migration():
    """Copies converge without an operator if an offline office has saved a row that a migration's constraint refuses."""
    with SmallCluster(["head", HUB_A], ITEM_SCHEMA, ["item"]) as cluster:
        cluster.assert_converged()
        cluster.cut_link(HUB_A)
        cluster.run_sql(HUB_A, "INSERT INTO item (value) VALUES ('')")
        migration_file = cluster.write_file("migration.sql", "ALTER TABLE item ADD CHECK (value <> '')")
        cluster.run_command("schema", "apply", "--allow-constraints", "--assume-current", migration_file)
        cluster.heal_link(HUB_A)
        cluster.assert_converged(120)


def run_correction(intermediate_sql):
    schema = "CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, amount int)"
    with SmallCluster(["head", HUB_A], schema, ["item"], "INSERT INTO item VALUES (1, 1, 1), (2, 2, 1)") as cluster:
        cluster.assert_converged()
        cluster.cut_link(HUB_A)
        migration_file = cluster.write_file("migration.sql", "ALTER TABLE item ADD CHECK (amount > 0)")
        cluster.run_command("schema", "apply", "--allow-constraints", "--assume-current", migration_file)
        # The pauses give each transaction its own segment.
        cluster.run_sql(HUB_A, "INSERT INTO item VALUES (5, 5, -1)", "SELECT pg_sleep(0.5)", intermediate_sql, "SELECT pg_sleep(0.5)",
                        "UPDATE item SET amount = 1 WHERE id = 5")
        cluster.heal_link(HUB_A)
        cluster.assert_converged(25)


@register_case
def check_correction_after_swap():
    """Correcting a rejected row at its origin suffices, although two other rows have swapped unique values meanwhile."""
    run_correction("UPDATE item SET code = 0 WHERE id = 1; UPDATE item SET code = 1 WHERE id = 2; UPDATE item SET code = 2 WHERE id = 1")


@register_case
def check_correction_after_swap_control():
    """The same without the swap."""
    run_correction("UPDATE item SET code = 0 WHERE id = 1")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
