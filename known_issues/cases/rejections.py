"""Cases for saved rows that a constraint refuses at another office."""

import sys

from harness import DEPOT_A, ITEM_SCHEMA, ScenarioNotExercised, register_case, run_cases, wait_until
from operator_tools import BRANCH, HUB_A, SmallCluster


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


def run_refused_update(refusing_offices):
    with SmallCluster(BRANCH, ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1, 'billed')") as cluster:
        for office in refusing_offices:
            cluster.run_sql(office, """
                CREATE FUNCTION refuse_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'item is billed'; END $$;
                CREATE TRIGGER refuse_update AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION refuse_update();
                ALTER TABLE item ENABLE REPLICA TRIGGER refuse_update""")
        cluster.assert_converged()
        cluster.run_sql(DEPOT_A, "UPDATE item SET value = 'changed'")
        wait_until(lambda: all("item is billed" in cluster.read_agent_log(office) for office in refusing_offices),
                   "the rejections", error_type=ScenarioNotExercised)
        cluster.run_command("conflict", "set-aside")
        cluster.assert_converged(15)


@register_case
def check_two_offices_refuse_update():
    """conflict set-aside ends the wait for a row whose updates the replica triggers of two offices refuse."""
    run_refused_update(["head", HUB_A])


@register_case
def check_two_offices_refuse_update_control():
    """The same with the trigger at one office."""
    run_refused_update(["head"])


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
