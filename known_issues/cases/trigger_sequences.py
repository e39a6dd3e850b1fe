"""Sequences that a trigger reads through a variable."""

import sys

from harness import Cluster, assert_equal, register_case, run_cases

SCHEMA = """CREATE SEQUENCE key_seq; CREATE TABLE orders (id bigint PRIMARY KEY DEFAULT 0, customer text);
CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE next_id bigint := nextval('key_seq'); BEGIN NEW.id := {}; RETURN NEW; END $$;
CREATE TRIGGER set_key BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_key();"""


def run_inserts(key_expression):
    cluster = Cluster(SCHEMA.format(key_expression), ["orders"])
    cluster.offices = ["head", "hub-1"]
    with cluster:
        cluster.cut_link("hub-1")
        for office in cluster.offices:
            assert_equal(cluster.try_sql(office, f"INSERT INTO orders (customer) VALUES ('{office}')"), None, f"error of the insert at {office}")
        cluster.heal_link("hub-1")
        cluster.assert_converged()
        cluster.assert_rows("SELECT customer FROM orders ORDER BY 1", [("head",), ("hub-1",)])


@register_case
def check_key_from_expression():
    """Both offices keep their order if a trigger computes its key from a variable that a sequence has set."""
    run_inserts("next_id + 1000")


@register_case
def check_key_from_expression_control():
    """The same if the trigger copies the variable."""
    run_inserts("next_id")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
