"""Cases for capture, replica triggers and tokens."""

import sys

from harness import ITEM_SCHEMA, ScenarioNotExercised, assert_equal, assert_exercised, register_case, run_cases, wait_until
from operator_tools import SmallCluster

HEAD, HUB, OTHER_HUB, DEPOT = "head", "hub-1", "hub-2", "depot-1"
ACQUISITION = """CALL rowship.acquire_token('item', '{"id": 1}', '2 min')"""


@register_case
def check_merging_role_skips_trigger():
    """A role that records a merge by hand cannot skip a guarded trigger for another row."""
    schema = ITEM_SCHEMA + """
        CREATE TABLE audit (id bigint);
        CREATE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';"""
    with SmallCluster([HEAD, HUB], schema, ["item"], "INSERT INTO item VALUES (1);") as cluster:
        cluster.apply_migration("CREATE TRIGGER audit AFTER INSERT ON item FOR EACH ROW WHEN (NOT rowship.is_merging()) EXECUTE FUNCTION audit_item()")
        cluster.cut_link(HUB)
        for office in (HEAD, HUB):
            cluster.run_sql(office, f"UPDATE item SET value = '{office}'")
        cluster.heal_link(HUB)
        wait_until(lambda: cluster.get_value(HEAD, "SELECT count(*) FROM rowship.conflict"), "the conflict", error_type=ScenarioNotExercised)
        cluster.try_sql(HEAD, """
            SELECT rowship.insert_resolutions(ARRAY[conflict_id], 'merged'), set_config('rowship.merged_conflict', conflict_id::text, true)
            FROM rowship.conflict; INSERT INTO item VALUES (2)""")
        assert_equal(cluster.run_sql(HEAD, "TABLE audit"), cluster.run_sql(HEAD, "SELECT id FROM item WHERE id = 2"), "the audited rows")


@register_case
def check_returning_version_of_replaced_row():
    """A function's `RETURNING _version` is the stored version if the calling statement deletes the key."""
    with SmallCluster([HEAD], ITEM_SCHEMA, ["item"], "INSERT INTO item VALUES (1);") as cluster:
        cluster.run_sql(HEAD, "CREATE FUNCTION insert_item(bigint) RETURNS bigint LANGUAGE sql AS 'INSERT INTO item VALUES ($1) RETURNING _version'")
        returned_version = cluster.get_value(HEAD, "DELETE FROM item RETURNING insert_item(id)")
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
    """The head office's edit of a once revoked row does not hold its later changes behind another retired office's."""
    schema = ITEM_SCHEMA + "CREATE TABLE note (id int PRIMARY KEY, value text);"
    seed = "INSERT INTO item VALUES (1); INSERT INTO note VALUES (1);"
    with SmallCluster([HEAD, HUB, OTHER_HUB, DEPOT], schema, ["item", "note"], seed, ["item"]) as cluster:
        cluster.run_sql(DEPOT, ACQUISITION)
        cluster.assert_converged()
        cluster.run_command("office", "retire", DEPOT)
        # Until the agent has read the retirement, a call would get an ordinary release.
        wait_until(lambda: cluster.get_value(HEAD, "SELECT _token_epoch >= 1000000 FROM item"), "the revocation", error_type=ScenarioNotExercised)
        cluster.run_sql(HUB, ACQUISITION)
        holder_query = "SELECT _token_holder FROM item"
        wait_until(lambda: cluster.get_value(OTHER_HUB, holder_query) == cluster.get_value(HUB, holder_query), "the grant",
                   error_type=ScenarioNotExercised)
        with cluster.open_connection(OTHER_HUB) as locker:
            locker.cursor().execute("BEGIN; SELECT FROM note FOR UPDATE")
            cluster.run_sql(HUB, "UPDATE note SET value = 'blocked'")
            cluster.run_sql(HEAD, ACQUISITION)
            cluster.run_command("office", "retire", HUB)
            cluster.run_sql(HEAD, "UPDATE item SET value = 'edited'; INSERT INTO note VALUES (2)")
            wait_until(lambda: cluster.get_value(OTHER_HUB, "SELECT count(*) = 2 FROM note"), "the head office's transaction", 20)


@register_case
def check_serializable_orphan_takes_freed_key():
    """A SERIALIZABLE statement can give an orphan a key that it has just freed, as on a plain table."""
    schema = "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent);"
    with SmallCluster([HEAD, HUB], schema, ["parent", "child"], "INSERT INTO parent VALUES (1), (2);") as cluster:
        cluster.cut_link(HUB)
        cluster.run_sql(HUB, "INSERT INTO child VALUES (1, 1), (2, 2)")
        cluster.run_sql(HEAD, "DELETE FROM parent WHERE id = 2")
        cluster.heal_link(HUB)
        cluster.assert_converged()
        error = cluster.try_sql(HUB, "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE child SET id = id - 1; COMMIT")
        assert_equal(error, None, "the update's error")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
