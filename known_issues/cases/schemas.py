"""Cases for set-up and schema changes. Each case X has the control X_control, which omits the trigger."""

import sys

from harness import assert_equal, register_case, run_cases
from schemas_network import ProductionNetwork


def run_unflagged_constraint(migrations):
    schema = ("CREATE DOMAIN amount AS numeric(10,2);"
              "CREATE TABLE scan (id bigint PRIMARY KEY, pieces int, price amount) PARTITION BY RANGE (id);"
              "CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10);")
    with ProductionNetwork(schema, ["scan"]) as network:
        network.initialize_head()
        results = {migration: network.run_command("schema", "apply", network.write_file("migration.sql", migration), "--dry-run", check=False)
                   for migration in migrations}
        assert_equal([migration for migration, result in results.items() if result.returncode == 0], [], "accepted migrations")


@register_case
def check_unflagged_constraint():
    """CHECK and NOT NULL need --allow-constraints, also on a partition, a domain or a generated column."""
    run_unflagged_constraint(["ALTER TABLE scan_1 ADD CHECK (pieces > 0)", "ALTER DOMAIN amount SET NOT NULL",
                              "ALTER TABLE scan ADD pairs int GENERATED ALWAYS AS (pieces / 2) STORED NOT NULL"])


@register_case
def check_unflagged_constraint_control():
    """CHECK and NOT NULL need --allow-constraints on a column of the root table."""
    run_unflagged_constraint(["ALTER TABLE scan ADD CHECK (pieces > 0)", "ALTER TABLE scan ALTER price SET NOT NULL"])


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
