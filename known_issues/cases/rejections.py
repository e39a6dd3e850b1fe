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


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
