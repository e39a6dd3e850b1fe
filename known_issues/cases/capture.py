"""Cases for capture, replica triggers and tokens."""

import concurrent.futures
import shutil
import subprocess
import sys

from harness import (
    ITEM_SCHEMA, ScenarioNotExercised, assert_equal, assert_exercised, assert_true, register_case, run_cases, wait_until)
from operator_tools import SmallCluster

HEAD, HUB, OTHER_HUB, DEPOT = "head", "hub-1", "hub-2", "depot-1"
ACQUISITION = """CALL rowship.acquire_token('item', '{"id": 1}', '2 min')"""


@register_case
def check_migration_computes_inexact_value():
    """A value that a migration computes is the same at an office that joins later."""
    with SmallCluster([HEAD], ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1);") as cluster:
        cluster.apply_migration("ALTER TABLE item ADD query tsquery DEFAULT 'a & (b & c)'")
        cluster.schema = "SELECT 1"
        cluster.join_office(HUB)
        cluster.start_added_agent(HUB)
        cluster.assert_converged()
        query = "SELECT query = 'a & (b & c)' FROM item"
        assert_equal(cluster.get_value(HUB, query), cluster.get_value(HEAD, query), f"{query} at {HUB}")


@register_case
def check_advisory_lock_delays_protected_insert():
    """A session cannot block the inserts of a protected table by taking its advisory lock."""
    with SmallCluster([HEAD], ITEM_SCHEMA, ["item"], "", ["item"]) as cluster, cluster.open_connection(HEAD) as connection:
        cluster.run_sql(HEAD, ACQUISITION)
        table_id = cluster.get_value(HEAD, "SELECT table_id FROM rowship.replicated_table WHERE token", is_admin=True)
        connection.cursor().execute(f"SELECT pg_advisory_lock('rowship.table_token_lock'::regclass::int, {table_id})")
        assert_equal(cluster.try_sql(HEAD, "SET lock_timeout = '1s'; INSERT INTO item VALUES (2)"), None, "the insert's error")


@register_case
def check_returning_version_of_replaced_row():
    """`RETURNING _version` is the stored version if the statement also deletes the key."""
    with SmallCluster([HEAD], ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1);") as cluster:
        returned_version = cluster.get_value(
            HEAD, "WITH removed AS (DELETE FROM item RETURNING id) INSERT INTO item SELECT id FROM removed RETURNING _version")
        assert_equal(returned_version, cluster.get_value(HEAD, "SELECT _version FROM item"), "the returned version")


@register_case
def check_trigger_copies_and_cascades():
    """An eviction deletes no local rows although one trigger function both maintains a local copy and cascades."""
    schema = """
        CREATE TABLE customer (id bigint PRIMARY KEY, email text UNIQUE);
        CREATE TABLE customer_copy (id bigint PRIMARY KEY);
        CREATE TABLE note (customer_id bigint);
        CREATE FUNCTION on_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF TG_OP = 'INSERT' THEN INSERT INTO customer_copy VALUES (NEW.id);
          ELSE DELETE FROM customer_copy WHERE id = OLD.id; DELETE FROM note WHERE customer_id = OLD.id; END IF;
          RETURN NULL; END $$;
        CREATE TRIGGER on_change AFTER INSERT OR DELETE ON customer FOR EACH ROW EXECUTE FUNCTION on_change();
        ALTER TABLE customer ENABLE ALWAYS TRIGGER on_change;"""
    with SmallCluster([HEAD, HUB], schema, ["customer"]) as cluster:
        cluster.cut_link(HUB)
        cluster.run_sql(HEAD, "INSERT INTO customer VALUES (1, 'a')", "INSERT INTO note VALUES (1)")
        cluster.run_sql(HUB, "INSERT INTO customer VALUES (2, 'a')")
        cluster.heal_link(HUB)
        cluster.assert_converged()
        assert_exercised(cluster.run_sql(HEAD, "SELECT id FROM customer") == [(2,)], "row 1 was not evicted")
        cluster.run_sql(HUB, "UPDATE customer SET email = 'b'")
        wait_until(lambda: cluster.get_value(HEAD, "SELECT count(*) = 2 FROM customer"), "the return of row 1", 30)
        assert_equal(cluster.run_sql(HEAD, "TABLE note"), [(1,)], "the notes")


@register_case
def check_edit_of_revoked_row_waits():
    """The head office's edit of a once revoked row does not hold its later changes behind another office's."""
    schema = ITEM_SCHEMA + "CREATE TABLE note (id int PRIMARY KEY, value text);"
    seed = "INSERT INTO item VALUES (1); INSERT INTO note VALUES (1);"
    with SmallCluster([HEAD, HUB, OTHER_HUB, DEPOT], schema, ["item", "note"], seed, ["item"]) as cluster:
        cluster.run_sql(DEPOT, ACQUISITION)
        cluster.assert_converged()
        cluster.run_command("office", "retire", DEPOT)
        cluster.run_sql(HUB, ACQUISITION)
        holder_query = "SELECT _token_holder FROM item"
        wait_until(lambda: cluster.get_value(OTHER_HUB, holder_query) == cluster.get_value(HUB, holder_query), "the grant",
                   error_type=ScenarioNotExercised)
        with cluster.open_connection(OTHER_HUB) as locker:
            locker.cursor().execute("BEGIN; SELECT FROM note FOR UPDATE")
            cluster.run_sql(HUB, "UPDATE note SET value = 'blocked'")
            cluster.run_sql(HEAD, ACQUISITION)
            cluster.run_sql(HEAD, "UPDATE item SET value = 'edited'; INSERT INTO note VALUES (2)")
            wait_until(lambda: cluster.get_value(OTHER_HUB, "SELECT count(*) = 2 FROM note"), "the head office's transaction", 20)


@register_case
def check_clock_step_without_agent():
    """`wait_until_reached` ends after its timeout although the clock steps back while the agent is stopped."""
    assert_exercised(shutil.which("faketime"), "faketime is not installed")
    library = subprocess.run(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True).stdout.strip()
    with SmallCluster([HEAD, HUB], ITEM_SCHEMA, ["item"]) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.assert_converged()
        clock_file, data_directory = cluster.write_file("clock-offset", "+0\n"), cluster.get_data_directory(HUB)
        clock_file.chmod(0o644)
        cluster.run_command("cluster", "kill", HUB)
        (data_directory / "postmaster.pid").unlink(missing_ok=True)
        cluster.added_servers.append((cluster.postgres_bin, data_directory))
        cluster.run_server_program(
            "env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={clock_file}", "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_DISABLE_SHM=1", cluster.postgres_bin / "pg_ctl", "-D", data_directory, "-l", data_directory / "server.log", "-w", "start")
        cluster.run_sql(HUB, "INSERT INTO item VALUES (1)")
        with cluster.open_connection(HUB) as connection:
            call = executor.submit(connection.cursor().execute, "SELECT rowship.wait_until_reached('head', '10s')")
            wait_until(lambda: cluster.get_value(HUB, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the call",
                       error_type=ScenarioNotExercised)
            offset_file = cluster.write_file("next-offset", "-3600\n")
            offset_file.chmod(0o644)
            offset_file.replace(clock_file)
            is_done = bool(concurrent.futures.wait([call], timeout=20).done)
            connection.cancel()
            concurrent.futures.wait([call])
        assert_true(is_done, "a call with a timeout of 10 s still ran after 20 s")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
