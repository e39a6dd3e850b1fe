"""Cases for long-lived application sessions: reserved keys, old MVCC snapshots and currval."""

import io
import sys

from harness import assert_equal, assert_exercised, register_case, run_cases
from known import HUB_A, TWO_OFFICES, SmallCluster, require_condition, restore_dump, start_agent
import psycopg2

BLOCK_SIZE = 50


@register_case
def check_reserved_keys_after_restore():
    """After the restore of a dump, an application that got 40001 and continues after the agent's start repeats no key."""
    schema = f"CREATE SEQUENCE customer_seq INCREMENT {BLOCK_SIZE}; CREATE TABLE customer (id bigint PRIMARY KEY, name text);"
    with SmallCluster(TWO_OFFICES, schema, ["customer"]) as cluster:
        reserved_keys = []

        def insert_customer(name):
            """Like Hibernate's default optimizer, it uses the BLOCK_SIZE keys that end with one result of nextval."""
            if not reserved_keys:
                last_key = cluster.get_value(HUB_A, "SELECT nextval('customer_seq')")
                reserved_keys.extend(range(last_key - BLOCK_SIZE + 1, last_key + 1))
            return cluster.try_sql(HUB_A, f"INSERT INTO customer VALUES ({reserved_keys.pop(0)}, '{name}')")

        dump = cluster.run_client_program("pg_dump", cluster.urls[HUB_A]["admin_url"])
        assert_exercised(not any(insert_customer(f"old {index}") for index in range(BLOCK_SIZE)), "an insert before the restore failed")
        cluster.assert_converged()
        cluster.cut_link(HUB_A)
        restore_dump(cluster, HUB_A, dump)
        error = insert_customer("refused")
        assert_exercised(error and error.pgcode == "40001", f"expected 40001 before the agent's start, got {error}")
        start_agent(cluster, HUB_A)
        require_condition(lambda: not cluster.get_value(HUB_A, "SELECT rowship.is_restored()", is_admin=True), "the agent's start", 90)
        saved_count = sum(insert_customer(f"new {index}") is None for index in range(BLOCK_SIZE - 1))
        cluster.heal_link(HUB_A)
        cluster.assert_converged()
        cluster.assert_rows("SELECT count(*), (SELECT count(*) FROM rowship.conflict) FROM customer", [(BLOCK_SIZE + saved_count, 0)])


@register_case
def check_copy_across_table_rewrite():
    """COPY table TO at REPEATABLE READ returns all rows, or fails with 40001, after a migration has rewritten that table."""
    schema = "CREATE TABLE shipment (id bigint PRIMARY KEY, grams int);"
    seed = "INSERT INTO shipment SELECT generate_series(1, 100), 5;"
    with SmallCluster(TWO_OFFICES, schema, ["shipment"], seed) as cluster, cluster.open_connection("head") as connection:
        cursor = connection.cursor()
        cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.run_command("schema", "apply", cluster.write_file("migration.sql", "ALTER TABLE shipment ALTER grams TYPE bigint"), "--assume-current")
        output = io.StringIO()
        try:
            cursor.copy_expert("COPY shipment TO STDOUT", output)
        except psycopg2.errors.SerializationFailure:
            return
        assert_equal(len(output.getvalue().splitlines()), 100, "rows that COPY returned")


@register_case
def check_stale_currval():
    """After an insert that uses a bigserial default, currval returns that row's key or fails."""
    schema = "CREATE TABLE invoice (id bigserial PRIMARY KEY, name text);"
    with SmallCluster(TWO_OFFICES, schema, ["invoice"]) as cluster, cluster.open_connection(HUB_A) as connection:
        cursor = connection.cursor()
        cursor.execute("INSERT INTO invoice (id, name) VALUES (nextval('invoice_id_seq'), 'first')")
        cursor.execute("INSERT INTO invoice (name) VALUES ('second')")
        try:
            cursor.execute("SELECT name FROM invoice WHERE id = currval('invoice_id_seq')")
        except psycopg2.errors.ObjectNotInPrerequisiteState:
            return
        assert_equal(cursor.fetchall(), [("second",)], "the row whose key currval returns")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
