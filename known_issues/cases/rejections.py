"""Cases for saved rows that a constraint or trigger refuses at another office."""

import os
import subprocess
import sys

from harness import ITEM_SCHEMA, assert_true, register_case, run_cases
from known import poll_condition, require_condition
from operator_tools import HUB_A, SmallCluster


@register_case
def check_set_aside_after_lost_request():
    """`conflict set-aside` ends within a minute if the blocked office's agent is killed during its request."""
    with SmallCluster(["head", HUB_A], ITEM_SCHEMA, ["item"]) as cluster:
        cluster.assert_converged()
        cluster.cut_link(HUB_A)
        cluster.run_sql(HUB_A, "INSERT INTO item (value) VALUES ('')")
        migration_file = cluster.write_file("migration.sql", "ALTER TABLE item ADD CHECK (value <> '')")
        cluster.run_command("schema", "apply", "--allow-constraints", "--assume-current", migration_file)
        cluster.heal_link(HUB_A)
        require_condition(lambda: "blocked" in cluster.run_command("status", "--office", HUB_A, check=False).stdout, "the blocked channel")
        waiter_query = "SELECT count(*) FROM pg_locks WHERE relation = 'rowship.replaced_row'::regclass AND mode = 'RowExclusiveLock' AND NOT granted"
        with cluster.open_connection("head", is_admin=True) as connection:
            connection.cursor().execute("BEGIN; LOCK rowship.replaced_row IN SHARE MODE")
            with subprocess.Popen([cluster.executable, "conflict", "set-aside", "--office", HUB_A], stdout=subprocess.DEVNULL,
                                  stderr=subprocess.DEVNULL, env=os.environ | {"ROWSHIP_DIRECTORY": str(cluster.directory)}) as command:
                try:
                    require_condition(lambda: cluster.get_value("head", waiter_query) > 0, "the request at head")
                    cluster.run_command("cluster", "kill", "head", "--process", "agent")
                    assert_true(poll_condition(lambda: command.poll() is not None, 60), "the command still waits 60 s after the kill")
                finally:
                    command.kill()


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
