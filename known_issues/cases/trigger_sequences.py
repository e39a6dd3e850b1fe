"""Sequences that a trigger reads through a variable."""

import sys

from harness import Cluster, assert_equal, register_case, run_cases

TRIGGER = """CREATE FUNCTION set_columns() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE {declaration} BEGIN {body}; RETURN NEW; END $$;
CREATE TRIGGER set_columns BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_columns();"""
KEY_ASSIGNMENT = "SELECT nextval('key_seq') INTO next_id; NEW.id := next_id"


def run_inserts(key_type, declaration, body):
    schema = (f"CREATE SEQUENCE key_seq; CREATE SEQUENCE receipt_seq; CREATE TABLE orders (id {key_type} PRIMARY KEY, receipt int, customer text);"
              + TRIGGER.format(declaration=declaration, body=body))
    cluster = Cluster(schema, ["orders"])
    cluster.offices = ["head", "hub-1"]
    with cluster:
        cluster.cut_link("hub-1")
        for office in cluster.offices:
            assert_equal(cluster.try_sql(office, f"INSERT INTO orders (customer) VALUES ('{office}')"), None, f"error of the insert at {office}")
        cluster.heal_link("hub-1")
        cluster.assert_converged()
        cluster.assert_rows("SELECT customer FROM orders ORDER BY 1", [("head",), ("hub-1",)])


@register_case
def check_key_from_initialized_variable():
    """Both offices keep their order if a trigger copies its key from a variable with an initial value."""
    run_inserts("bigint DEFAULT 0", "next_id bigint := 0;", KEY_ASSIGNMENT)


@register_case
def check_receipt_beside_initialized_variable():
    """The sequence of an int column gets no range if the key is copied from a variable with an initial value."""
    run_inserts("bigint", "next_id bigint := 0;", KEY_ASSIGNMENT + "; NEW.receipt := nextval('receipt_seq')")


@register_case
def check_initialized_variable_control():
    """Both schemas work if the variable has no initial value."""
    run_inserts("bigint DEFAULT 0", "next_id bigint;", KEY_ASSIGNMENT)
    run_inserts("bigint", "next_id bigint;", KEY_ASSIGNMENT + "; NEW.receipt := nextval('receipt_seq')")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
