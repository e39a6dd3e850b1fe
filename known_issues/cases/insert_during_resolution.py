"""An insert commits while resolve_conflict keeps a losing delete against a winning delete."""

import concurrent.futures
import sys

from harness import Cluster, assert_equal, assert_exercised, assert_true, register_case, run_cases, wait_until

SCHEMA = "CREATE TABLE item (id bigint PRIMARY KEY, value text);"


def resolve_beside_insert(is_concurrent):
    """Returns the resolution's SQLSTATE, the table's rows and the conflict's replaced rows at head."""
    with Cluster(SCHEMA, ["item"], "INSERT INTO item (id, value) VALUES (1, 'seed');", without_office="depot-2") as cluster:
        cluster.assert_converged()
        # The head office would resolve the two deletes, so it stays disconnected.
        cluster.cut_link("hub-1")
        cluster.cut_link("depot-1")
        for office in ("hub-1", "depot-1"):
            cluster.run_sql(office, "DELETE FROM item")
        cluster.heal_link("depot-1")
        conflict_id, winning_change = wait_until(
            lambda: cluster.run_sql("hub-1", "SELECT conflict_id, winning_change FROM rowship.conflict WHERE state = 'open'"), "the conflict")[0]
        assert_exercised(winning_change, "winning_change is null")
        statement = f"SELECT rowship.resolve_conflict({conflict_id}, 'loser', '{winning_change}')"
        with cluster.open_connection("hub-1") as connection, concurrent.futures.ThreadPoolExecutor() as executor:
            cursor = connection.cursor()
            # The table lock delays the resolution's DELETE until the insert has committed.
            cursor.execute("BEGIN; LOCK item IN SHARE MODE; INSERT INTO item (id, value) VALUES (1, 'inserted')")
            if not is_concurrent:
                cursor.execute("COMMIT")
            resolution = executor.submit(cluster.try_sql, "hub-1", statement)
            if is_concurrent:
                wait_until(lambda: cluster.get_value("hub-1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' "
                                                     "AND query LIKE 'SELECT rowship.resolve_conflict%'", is_admin=True), "the resolution's lock wait")
                cursor.execute("COMMIT")
            error = resolution.result()
        cluster.heal_link("hub-1")
        cluster.assert_converged()
        return (error and error.pgcode, cluster.run_sql("head", "SELECT id, value FROM item"),
                cluster.run_sql("head", f"SELECT replaced_row, other_replaced_rows FROM rowship.conflict WHERE conflict_id = {conflict_id}"))


def assert_insert_is_kept(sqlstate, rows, replaced_rows):
    detail = f"SQLSTATE {sqlstate}, rows {rows}, replaced rows {replaced_rows}"
    assert_true("inserted" in f"{rows} {replaced_rows}", f"the insert is in neither the table nor the log; {detail}")
    assert_equal((sqlstate, rows), ("40001", [(1, "inserted")]), f"the resolution with a stale winning_change ({detail})")


@register_case
def check_insert_during_resolution():
    """A resolution with winning_change does not delete a row that is inserted during the call."""
    assert_insert_is_kept(*resolve_beside_insert(is_concurrent=True))


@register_case
def check_insert_during_resolution_control():
    """A resolution with winning_change does not delete a row that was inserted before the call."""
    assert_insert_is_kept(*resolve_beside_insert(is_concurrent=False))


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
