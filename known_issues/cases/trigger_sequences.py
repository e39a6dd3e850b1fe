"""Sequences whose use set-up has to guess."""

import sys

from harness import Cluster, assert_equal, assert_exercised, register_case, run_cases
from operator_tools import SmallCluster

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


def run_table_add(is_declared_by_migration):
    declaration = "COMMENT ON SEQUENCE public.hibernate_sequence IS 'rowship: local'"
    with SmallCluster(["head", "hub-1"], "CREATE TABLE item (id uuid PRIMARY KEY)", ["item"]) as cluster:
        cluster.apply_migration(
            "CREATE TABLE carrier (id bigserial PRIMARY KEY); CREATE SEQUENCE hibernate_sequence; CREATE TABLE revinfo (rev int PRIMARY KEY)")
        refusal = cluster.run_command("table", "add", "carrier", check=False)
        assert_exercised(declaration in refusal.stdout + refusal.stderr, "table add did not ask for the declaration")
        if is_declared_by_migration:
            cluster.apply_migration(declaration)
        else:
            cluster.run_sql("head", declaration)
        cluster.run_command("table", "add", "carrier")
        cluster.assert_converged()
        for office in cluster.offices:
            assert_equal(cluster.try_sql(office, "INSERT INTO revinfo VALUES (nextval('hibernate_sequence'))"), None, f"error of the insert at {office}")


@register_case
def check_sequence_declared_at_head():
    """Each office's local int key still works if `table add` accepts a sequence that plain SQL has declared local at the head office."""
    run_table_add(is_declared_by_migration=False)


@register_case
def check_sequence_declared_at_head_control():
    """The same if a migration has declared it."""
    run_table_add(is_declared_by_migration=True)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
