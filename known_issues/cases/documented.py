#!/usr/bin/python3
"""Cases for restores, keys, conflicts and readers."""

import concurrent.futures
import io
import subprocess
import sys
import time

import psycopg2

from documented_support import (
    CHAIN, CONVERGENCE_SECONDS, DEPOT_A, FOUR_OFFICES, HEAD, HUB_A, HUB_B, SmallCluster, TWO_OFFICES, accept_refusal, build_acquire_sql,
    build_seed_sql, copy_disk, get_item_value, poll_condition, require_condition,
    restore_disk, start_agents, start_database_with_environment, start_office, start_unless_refused, stop_agents, stop_office,
    update_items)
from harness import CASES, ITEM_SCHEMA, assert_equal, assert_exercised, assert_true, format_line, run_cases

OTHER_SCHEMA = "CREATE TABLE other_item (id bigint PRIMARY KEY DEFAULT rowship.next_key(), value text);"


def add_case(name, description, function, *arguments):
    """Registers function(*arguments) as the case name. description states the expected behavior."""

    def run_case():
        return accept_refusal(function, *arguments)

    run_case.__doc__ = description
    CASES[name] = run_case


def run_keys_from_ticket_table(tables, declaration_sql=""):
    schema = "CREATE TABLE ticket (id bigserial PRIMARY KEY); CREATE TABLE item (id bigint PRIMARY KEY, value text);" + declaration_sql
    refusal_pattern = "ticket" not in tables and not declaration_sql and r"ticket_id_seq|item\.id"
    with start_unless_refused(SmallCluster(TWO_OFFICES, schema, tables), refusal_pattern) as cluster:
        cluster.cut_link(HUB_A)
        for office in cluster.offices:
            cluster.run_sql(office, f"WITH t AS (INSERT INTO ticket DEFAULT VALUES RETURNING id) INSERT INTO item SELECT id, '{office}' FROM t")
        cluster.heal_link(HUB_A)
        cluster.assert_converged()
        cluster.assert_rows("SELECT value FROM item ORDER BY 1", [(HEAD,), (HUB_A,)])
        return "both rows are in the table"


add_case("keys_from_local_sequence", "Keys from a local table's sequence differ between offices, or set-up asks for a declaration.",
         run_keys_from_ticket_table, ["item"])
add_case("keys_from_local_sequence_control", "They differ if the sequence's table is replicated.", run_keys_from_ticket_table, ["item", "ticket"])


def run_join(join_sql):
    schema = "CREATE TABLE dock (dock_id bigint PRIMARY KEY, name text); CREATE TABLE visit (visit_id bigint PRIMARY KEY, dock_id bigint);"
    with SmallCluster((HEAD,), schema, ["dock", "visit"]) as cluster:
        cluster.run_sql(HEAD, "INSERT INTO dock VALUES (1, 'north')", "INSERT INTO visit VALUES (1, 1), (2, 1)")
        try:
            row_count = cluster.get_value(HEAD, f"SELECT count(*) FROM visit {join_sql}")
        except psycopg2.errors.FeatureNotSupported as error:
            return f"the query is refused: {error}"
        assert_equal(row_count, 2, f"the row count of visit {join_sql}")
        return "the join returns 2 rows"


add_case("natural_join", "A NATURAL JOIN of replicated tables returns the rows of plain tables, or fails with 0A000.",
         run_join, "NATURAL JOIN dock")
add_case("natural_join_control", "JOIN ... USING returns them.", run_join, "JOIN dock USING (dock_id)")


def copy_table(cursor, source):
    output = io.StringIO()
    cursor.copy_expert(f"COPY {source} TO STDOUT", output)
    return output.getvalue().splitlines()


def run_copy_across_rewrite(source):
    schema = "CREATE TABLE item (id bigint PRIMARY KEY, amount int); CREATE TABLE total (id bigint PRIMARY KEY, amount int);"
    with SmallCluster((HEAD,), schema, ["item", "total"], "INSERT INTO item VALUES (1, 10); INSERT INTO total VALUES (1, 10);") as cluster, \
            cluster.open_connection(HEAD) as connection:
        cursor = connection.cursor()
        cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.run_sql(HEAD, "BEGIN; INSERT INTO item VALUES (2, 5); UPDATE total SET amount = 15; COMMIT")
        cluster.apply_migration("ALTER TABLE item ALTER amount TYPE bigint")
        try:
            exported_rows = copy_table(cursor, source), copy_table(cursor, "total (amount)")
        except psycopg2.Error as error:
            return f"the export is refused with {error.pgcode}"
        assert_equal(exported_rows, (["10"], ["10"]), "the items and the total in one REPEATABLE READ export")
        return "the export shows its snapshot"


add_case("copy_to_across_rewrite", "`COPY table TO` in an older REPEATABLE READ transaction shows its snapshot or fails after a rewrite.",
         run_copy_across_rewrite, "item (amount)")
add_case("copy_to_across_rewrite_control", "So does `COPY (query) TO`.", run_copy_across_rewrite, "(SELECT amount FROM item)")


def run_link_delete(has_foreign_keys):
    references = ("REFERENCES person", "REFERENCES team") if has_foreign_keys else ("", "")
    schema = """CREATE TABLE person (id bigint PRIMARY KEY); CREATE TABLE team (id bigint PRIMARY KEY);
        CREATE TABLE member (id bigserial PRIMARY KEY, person_id bigint {}, team_id bigint {}, created_at timestamptz DEFAULT now(),
                             UNIQUE (person_id, team_id));""".format(*references)
    with SmallCluster(TWO_OFFICES, schema, ["person", "team", "member"], "INSERT INTO person VALUES (1); INSERT INTO team VALUES (1);") as cluster:
        stop_agents(cluster, HUB_A)
        for office in cluster.offices:
            cluster.run_sql(office, "INSERT INTO member (person_id, team_id) VALUES (1, 1)")
        start_agents(cluster, HUB_A)
        cluster.assert_converged()
        require_condition(lambda: cluster.get_value(HEAD, "SELECT count(*) FROM rowship.conflict WHERE state = 'open'"), "the eviction at head")
        cluster.run_sql(HEAD, "DELETE FROM member WHERE person_id = 1 AND team_id = 1")
        poll_condition(lambda: cluster.get_value(HEAD, "SELECT count(*) FROM member"), 15)
        cluster.assert_converged()
        cluster.assert_rows("SELECT person_id, team_id FROM member", [])
        return "the link stays deleted"


add_case("deleted_link_returns", "A link that two offices added, and that was then deleted, stays deleted in a table without foreign keys.",
         run_link_delete, False)
add_case("deleted_link_returns_control", "It stays deleted in a table with foreign keys.", run_link_delete, True)


def run_key_round_trip(office):
    with SmallCluster(FOUR_OFFICES, "CREATE TABLE item (id bigserial PRIMARY KEY, value int);", ["item"]) as cluster:
        rows = cluster.run_sql(office, "INSERT INTO item (value) SELECT generate_series(1, 100) RETURNING id, value")
        # JSON.parse in JavaScript converts each number to a double, as float does.
        wrong_count = sum(cluster.run_sql(office, f"SELECT value FROM item WHERE id = {int(float(key))}") != [(value,)] for key, value in rows)
        assert_true(not wrong_count, f"as doubles, {wrong_count} of 100 keys of {office} select another row or none, such as {rows[0][0]}")
        return f"the keys of {office} are safe integers"


add_case("keys_exceed_safe_integers", "Default bigserial keys of the office with ID 4 survive a JavaScript client.", run_key_round_trip, DEPOT_A)
add_case("keys_exceed_safe_integers_control", "Those of the office with ID 3 survive it.", run_key_round_trip, HUB_B)


def assert_token_usable(cluster, office, key, subject):
    error = (cluster.try_sql(office, build_acquire_sql("item", key, CONVERGENCE_SECONDS - 10))
             or cluster.try_sql(office, f"UPDATE item SET value = 'after start' WHERE id = {key}"))
    assert_true(not error, f"{subject}: {format_line(error)}")
    return f"{office} wrote the row"


def run_rebooted_head(is_hub_offline):
    with SmallCluster(FOUR_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1), token_tables=["item"]) as cluster:
        cluster.run_sql(HUB_A, build_acquire_sql("item", 1, 30), "UPDATE item SET value = 'before reboot'")
        cluster.assert_converged()
        if is_hub_offline:
            stop_agents(cluster, HUB_B)
        stop_office(cluster, HEAD)
        start_office(cluster, HEAD)
        return assert_token_usable(cluster, DEPOT_A, 1, "head, the holder hub-1 and depot-1 are connected, but the token does not move")


add_case("rebooted_head_with_offline_hub", "After a reboot of head, a token moves between two online offices while another hub is offline.",
         run_rebooted_head, True)
add_case("rebooted_head_with_offline_hub_control", "It moves while that hub is online.", run_rebooted_head, False)


def run_stolen_office(is_head_offline):
    with SmallCluster(CHAIN, ITEM_SCHEMA, ["item"], build_seed_sql(100)) as cluster:
        disk_directory = copy_disk(cluster, HUB_A)
        cluster.assert_converged()
        stop_agents(cluster, DEPOT_A)
        cluster.run_command("office", "retire", DEPOT_A, "--refuse-late-edits")
        cluster.offices.remove(DEPOT_A)
        cluster.assert_converged()
        cluster.run_sql(DEPOT_A, "DELETE FROM item")
        if is_head_offline:
            stop_agents(cluster, HEAD)
        restore_disk(cluster, HUB_A, disk_directory)
        start_office(cluster, HUB_A)
        cluster.run_sql(HUB_A, "INSERT INTO item VALUES (1000, 'after retirement')")
        start_agents(cluster, DEPOT_A, check=False)
        has_read = poll_condition(lambda: get_item_value(cluster, DEPOT_A, 1000), 40)
        time.sleep(2)
        start_agents(cluster, HEAD)
        cluster.assert_converged()
        row_count = cluster.get_value(HEAD, "SELECT count(*) FROM item WHERE id <= 100")
        assert_true(not has_read and row_count == 100, f"the retired depot-1 has received a later row: {has_read}; head keeps {row_count} of the "
                                                       f"100 rows that it deleted; conflicts: {cluster.get_value(HEAD, 'SELECT count(*) FROM rowship.conflict')}")
        return "the retired office neither reads nor writes"


add_case("restored_hub_admits_retired_office", "An office retired with --refuse-late-edits stays out after its hub's whole disk is restored offline.",
         run_stolen_office, True)
add_case("restored_hub_admits_retired_office_control", "It stays out if head is online.", run_stolen_office, False)


def run_clock_step(agent_state, statement):
    with SmallCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1), token_tables=["item"]) as cluster, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        library = subprocess.run(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True).stdout.strip()
        clock_file = cluster.write_file("clock-offset", "+0\n")
        clock_file.chmod(0o644)
        start_database_with_environment(cluster, HUB_A, f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={clock_file}", "FAKETIME_NO_CACHE=1",
                                        "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1")
        cluster.assert_converged()
        stop_agents(cluster, HEAD)
        if agent_state == "stopped":
            stop_agents(cluster, HUB_A)
        cluster.run_sql(HUB_A, "INSERT INTO item (value) VALUES ('undelivered')")
        with cluster.open_connection(HUB_A) as connection:
            start_time = time.monotonic()
            call = executor.submit(connection.cursor().execute, statement)
            time.sleep(1)
            if agent_state == "paused":
                cluster.run_command("cluster", "pause", HUB_A, "--process", "agent")
            if call.done():
                assert_exercised(time.monotonic() - start_time < 20, "the call has timed out before the clock step")
                return f"the call ended before the clock step: {format_line(call.exception())}"
            cluster.write_file("next-offset", "-3600\n").replace(clock_file)
            concurrent.futures.wait([call], timeout=60)
            is_done, seconds = call.done(), time.monotonic() - start_time
            connection.cancel()
            concurrent.futures.wait([call])
        assert_true(is_done, f"{statement} still ran after {seconds:.0f} s")
        return f"the call ended after {seconds:.0f} s: {format_line(call.exception(), 200)}"


add_case("clock_step_with_paused_agent", "`acquire_token` times out although the clock steps back an hour while the agent is paused.",
         run_clock_step, "paused", build_acquire_sql("item", 1, 20))
add_case("clock_step_with_paused_agent_control", "It times out while the agent runs.", run_clock_step, "running", build_acquire_sql("item", 1, 20))


def run_child_inserts_and_parent_saves(tables):
    schema = ITEM_SCHEMA + """CREATE TABLE customer (id bigint PRIMARY KEY, code text UNIQUE, order_count int);
        CREATE TABLE purchase (id bigint PRIMARY KEY, customer_id bigint REFERENCES customer);"""
    with start_unless_refused(SmallCluster((HEAD,), schema, tables), "customer" in tables and "customer_code_key") as cluster, \
            cluster.open_connection(HEAD) as first, cluster.open_connection(HEAD) as second, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.run_sql(HEAD, "INSERT INTO customer VALUES (1, 'A', 0)")
        for key, connection in enumerate((first, second)):
            connection.cursor().execute(f"BEGIN; INSERT INTO purchase VALUES ({key}, 1)")
        saves = [executor.submit(connection.cursor().execute, "UPDATE customer SET code = 'A', order_count = order_count + 1 WHERE id = 1; COMMIT")
                 for connection in (first, second)]
        assert_equal([save.exception().pgcode for save in saves if save.exception()], [], "the SQLSTATEs of the two transactions")
        return "both transactions committed"


add_case("unchanged_unique_column_deadlock", "Two transactions that each insert a child and save all columns of its parent both commit (K31).",
         run_child_inserts_and_parent_saves, ["customer", "purchase"])
add_case("unchanged_unique_column_deadlock_control", "They commit on local tables (K31).", run_child_inserts_and_parent_saves, ["item"])


def run_migration_of_published_row(weight):
    with SmallCluster(TWO_OFFICES, "CREATE TABLE item (id bigint PRIMARY KEY, weight int);", ["item"]) as cluster:
        cluster.run_sql(HUB_A, "CREATE PUBLICATION archive FOR TABLE item (id, weight) WITH (publish = 'insert, update')", is_admin=True)
        cluster.run_sql(HUB_A, "SELECT pg_create_logical_replication_slot('archive', 'pgoutput')", is_admin=True)
        cluster.cut_link(HUB_A)
        cluster.run_sql(HUB_A, f"INSERT INTO item VALUES (1, {weight})")
        script_path = cluster.write_file("check.sql", "ALTER TABLE item ADD CHECK (weight > 0)")
        cluster.run_command("schema", "apply", script_path, "--allow-constraints", "--assume-current")
        cluster.heal_link(HUB_A)
        cluster.assert_converged()
        # A synchronous commit flushes the migration's WAL, which decoding needs.
        cluster.run_sql(HUB_A, "SET synchronous_commit = on", "CREATE TABLE flush_marker ()", is_admin=True)
        insert_count = cluster.get_value(HUB_A, """SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
            'archive', NULL, NULL, 'proto_version', '1', 'publication_names', 'archive') WHERE get_byte(data, 0) = ascii('I')""", is_admin=True)
        assert_equal(insert_count, 1, "the number of published inserts")
        return "the insert is published once"


add_case("migration_republishes_row", "A migration does not publish the insert of a row that violates its check again.", run_migration_of_published_row, -1)
add_case("migration_republishes_row_control", "It does not publish a valid row again.", run_migration_of_published_row, 1)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
