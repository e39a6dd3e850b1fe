"""Cases that combine several operations."""

import sys
import time

from harness import DEPOT_A, ITEM_SCHEMA, Cluster, assert_equal, assert_exercised, assert_true, register_case, run_cases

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


def run_staging_uninstall(runs_uninstall):
    with SmallCluster(BRANCH[:2], ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1, 'seed')") as cluster:
        admin_url = cluster.urls[HUB_A]["admin_url"]
        cluster.run_sql(HUB_A, f"CREATE TABLESPACE archive LOCATION '{cluster.create_server_directory('archive')}'",
                        "ALTER TABLE item SET TABLESPACE archive", is_admin=True)
        cluster.run_command("upgrade", "--office", HUB_A, "--database", admin_url)
        role = cluster.get_value(HUB_A, "SELECT min(usename) FROM pg_stat_activity WHERE application_name = 'rowship-agent'", is_admin=True)
        state_query = (f"SELECT has_tablespace_privilege('{role}', 'archive', 'CREATE'), (SELECT array_agg(slot_name) FROM pg_replication_slots), "
                       f"(SELECT array_agg(roleid::regrole::text ORDER BY roleid) FROM pg_auth_members WHERE member = '{role}'::regrole)")
        earlier_state = cluster.run_sql(HUB_A, state_query, is_admin=True)
        assert_exercised(earlier_state[0][0], f"{role} lacks CREATE on the tablespace before the copy")
        cluster.run_sql(HUB_A, "CREATE DATABASE staging", is_admin=True)
        staging_url = admin_url.rsplit("/", 1)[0] + "/staging"
        cluster.run_client_program("psql", staging_url, "-X", input_text=cluster.run_client_program("pg_dump", admin_url))
        if runs_uninstall:
            cluster.run_command("uninstall", "--database", staging_url, "--force", directory=cluster.root / "absent")
        later_state = cluster.run_sql(HUB_A, state_query, is_admin=True)
        cluster.run_command("cluster", "kill", HUB_A, "--process", "agent")
        cluster.run_command("cluster", "start", HUB_A)
        for key, office in enumerate(cluster.offices, 2):
            cluster.run_sql(office, f"INSERT INTO item VALUES ({key}, 'later')")
        cluster.assert_converged()
        doctor = cluster.run_command("doctor", "--office", HUB_A, check=False)
        assert_equal(later_state, earlier_state, f"replication works; doctor exits with {doctor.returncode} "
                     f"({[line for line in doctor.stdout.splitlines() if 'tablespace' in line]}); the live agent's (CREATE on the tablespace, slots, roles)")
        return "the live office is unchanged"


@register_case
def check_staging_uninstall_revokes_tablespace():
    """`uninstall` on a staging copy leaves the privileges of the live office on the same server unchanged."""
    return run_staging_uninstall(runs_uninstall=True)


@register_case
def check_staging_uninstall_revokes_tablespace_control():
    """Restoring the staging copy leaves them unchanged."""
    return run_staging_uninstall(runs_uninstall=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
