"""Cases in which an application's SQL behaves differently than on a plain table, or a receipt is wrong."""

import sys
import threading
import psycopg2

from harness import Cluster, assert_equal, assert_exercised, register_case, run_cases

HUB = "hub-1"


class SmallCluster(Cluster):
    """A cluster of the head office and one hub."""

    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        self.offices = ["head", HUB]


def run_parent_updates(update_sql):
    """Two transactions each insert a child of one customer, and then run update_sql on that customer."""
    schema = """
        CREATE TABLE @customer (id bigint PRIMARY KEY, code text UNIQUE, order_count int);
        CREATE TABLE @shipment (id bigint PRIMARY KEY, customer_id bigint REFERENCES @customer);
    """
    with SmallCluster(schema.replace("@", "") + schema.replace("@", "plain_"), ["customer", "shipment"]) as cluster:
        outcomes = {}
        for prefix in ("plain_", ""):
            cluster.run_sql(HUB, f"INSERT INTO {prefix}customer VALUES (1, 'C-1', 0)")
            barrier, results = threading.Barrier(2), []

            def run_transaction(shipment_id):
                with cluster.open_connection(HUB) as connection:
                    cursor = connection.cursor()
                    cursor.execute(f"BEGIN; INSERT INTO {prefix}shipment VALUES ({shipment_id}, 1)")
                    barrier.wait()
                    try:
                        cursor.execute(update_sql.replace("@", prefix) + "; COMMIT")
                        results.append("committed")
                    except psycopg2.Error as error:
                        results.append(error.pgcode)

            threads = [threading.Thread(target=run_transaction, args=(shipment_id,)) for shipment_id in (1, 2)]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            outcomes[prefix] = sorted(results)
        assert_exercised(outcomes["plain_"] == ["committed"] * 2, f"outcomes on the plain tables: {outcomes['plain_']}")
        assert_equal(outcomes[""], outcomes["plain_"], "outcomes of the two transactions on the replicated tables")
        cluster.assert_converged()


@register_case
def check_unchanged_unique_column_deadlock():
    """Two transactions that insert a child and then save its parent with an unchanged unique column both commit."""
    run_parent_updates("UPDATE @customer SET code = 'C-1', order_count = order_count + 1 WHERE id = 1")


@register_case
def check_unchanged_unique_column_deadlock_control():
    """The same transactions commit if the UPDATE does not assign the unique column."""
    run_parent_updates("UPDATE @customer SET order_count = order_count + 1 WHERE id = 1")


def run_index_beside_local_insert(script):
    with SmallCluster("CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE history (entry text);", ["item"]) as cluster:
        script_file = cluster.directory / "_index.sql"
        script_file.write_text(script)
        result = cluster.run_command("schema", "apply", script_file, check=False)
        assert_equal(result.stderr if result.returncode else "accepted", "accepted", "the migration")


@register_case
def check_index_beside_local_insert():
    """A migration can index a replicated table and insert a local row in one DO block."""
    run_index_beside_local_insert("DO $$ BEGIN CREATE INDEX ON item (name); INSERT INTO history VALUES ('indexed'); END $$")


@register_case
def check_index_beside_local_insert_control():
    """The same, in two statements."""
    run_index_beside_local_insert("CREATE INDEX ON item (name); INSERT INTO history VALUES ('indexed')")


def run_partition_copy(template):
    schema = """CREATE TABLE sale (id bigint, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE sale_default PARTITION OF sale DEFAULT;"""
    with SmallCluster(schema, ["sale"]) as cluster:
        cluster.cut_link(HUB)
        cluster.run_sql(HUB, "INSERT INTO sale VALUES (1, 5)")
        cluster.apply_migration("CREATE TABLE sale_1 PARTITION OF sale FOR VALUES FROM (0) TO (10)")
        cluster.apply_migration(f"CREATE TABLE sale_2 (LIKE {template} INCLUDING ALL); ALTER TABLE sale ATTACH PARTITION sale_2 FOR VALUES FROM (10) TO (20)")
        cluster.heal_link(HUB)
        cluster.assert_converged()
        cluster.assert_rows("SELECT stxname FROM pg_statistic_ext WHERE stxnamespace <> 'rowship'::regnamespace", [])


@register_case
def check_partition_like_moved_rows():
    """LIKE ... INCLUDING ALL of a partition that has received moved rows copies none of Rowship's objects."""
    run_partition_copy("sale_1")


@register_case
def check_partition_like_moved_rows_control():
    """The same, with the parent as the template."""
    run_partition_copy("sale")


def run_deallocation(target):
    with SmallCluster("CREATE TABLE item (id int PRIMARY KEY);", ["item"]) as cluster:
        result = cluster.apply_migration(f"PREPARE probe AS SELECT 1; DEALLOCATE {target}; ALTER TABLE item ADD name text", check=False)
        assert_equal(result.stderr if result.returncode else "accepted", "accepted", "the migration")
        cluster.assert_converged(30)


@register_case
def check_migration_deallocates_all():
    """A migration can contain DEALLOCATE ALL."""
    run_deallocation("ALL")


@register_case
def check_migration_deallocates_all_control():
    """The same, with the statement's name."""
    run_deallocation("probe")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
