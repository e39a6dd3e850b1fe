"""Cases for capture, replica triggers and tokens."""

import sys

from harness import ITEM_SCHEMA, assert_equal, assert_exercised, register_case, run_cases, wait_until
from operator_tools import SmallCluster

HEAD, HUB, OTHER_HUB, DEPOT = "head", "hub-1", "hub-2", "depot-1"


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


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
