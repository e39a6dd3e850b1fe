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


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
