"""A retired office hands over a token release that it could not send before its retirement."""

import sys

from harness import Cluster, assert_equal, assert_exercised, register_case, run_cases, wait_until

SCHEMA = """CREATE TABLE counter (id bigint PRIMARY KEY, value int);
CREATE TABLE marker (id bigint PRIMARY KEY);"""


def retire_token_holder(has_recall):
    with Cluster(SCHEMA, ["counter", "marker"], "INSERT INTO counter (id, value) VALUES (1, 0);", ["counter"], without_office="depot-2") as cluster:
        cluster.run_sql("hub-2", """CALL rowship.acquire_token('counter', '{"id": 1}')""", "UPDATE counter SET value = 1")
        cluster.assert_converged()
        epoch_query = "SELECT _token_epoch FROM counter"
        held_epoch = cluster.get_value("hub-2", epoch_query)
        cluster.cut_link("hub-2", "up")
        if has_recall:
            cluster.try_sql("head", """CALL rowship.acquire_token('counter', '{"id": 1}', '4s')""")
            assert_exercised(cluster.get_value("hub-2", epoch_query) > held_epoch, "hub-2 has not released the token")
        cluster.cut_link("hub-2")
        cluster.run_sql("hub-2", "INSERT INTO marker (id) VALUES (1)")
        cluster.run_command("office", "retire", "hub-2")
        cluster.offices.remove("hub-2")
        cluster.run_sql("head", """CALL rowship.acquire_token('counter', '{"id": 1}')""", "UPDATE counter SET value = value + 1")
        wait_until(lambda: not cluster.is_link_connected("hub-2"), "the link's timeout", interval_seconds=1)
        cluster.heal_link("hub-2")
        wait_until(lambda: cluster.get_value("head", "SELECT count(*) FROM marker"), "the handover of the late changes")
        cluster.assert_converged()
        cluster.assert_rows("SELECT value FROM counter", [(2,)])
        assert_equal(cluster.run_sql("head", "SELECT state, losing_office, losing_row, winning_row FROM rowship.conflict"), [], "conflicts at head")


@register_case
def check_late_token_release():
    """A retired office's token release, which is no edit, logs no conflict."""
    retire_token_holder(has_recall=True)


@register_case
def check_late_token_release_control():
    """Retiring a holder that has not released its token logs no conflict."""
    retire_token_holder(has_recall=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
