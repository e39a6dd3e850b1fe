"""Cases for snapshot transfers and table exchanges."""

import sys

from harness import ITEM_SCHEMA, register_case, run_cases, wait_until
from known import DEPOT_A, HUB_A, THREE_OFFICES, SmallCluster, build_seed_sql, require_condition, start_agent, stop_agent


def raise_log_start(cluster, statement):
    """Runs statement at head, which then sends a snapshot instead of its changes."""
    query = "SELECT encoded::text FROM rowship.knowledge WHERE kind <> 'floor' ORDER BY 1"
    earlier_vectors = cluster.run_sql("head", query, is_admin=True)
    cluster.run_sql("head", statement)
    require_condition(lambda: cluster.run_sql("head", query, is_admin=True) != earlier_vectors, "the capture at head")
    stop_agent(cluster, "head")
    cluster.run_sql("head", "INSERT INTO rowship.knowledge SELECT 'floor', encoded FROM rowship.knowledge WHERE kind <> 'floor'", is_admin=True)
    start_agent(cluster, "head")


def run_snapshot_behind_hub_merge(row_count):
    with SmallCluster(THREE_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster, cluster.open_connection(HUB_A) as session:
        cluster.assert_converged()
        stop_agent(cluster, HUB_A)
        raise_log_start(cluster, f"INSERT INTO item SELECT 1 + g, 'new' FROM generate_series(1, {row_count}) g; ANALYZE item")
        session.cursor().execute("BEGIN; LOCK TABLE item IN SHARE MODE")
        start_agent(cluster, HUB_A)
        require_condition(
            lambda: cluster.get_value(HUB_A, "SELECT count(*) FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted"),
            "the merge at hub-1", 90)
        wait_until(lambda: cluster.get_value(DEPOT_A, "SELECT count(*) FROM item WHERE value = 'new'") == row_count,
                   f"{row_count} rows at depot-1, while a lock blocks the merge at hub-1", 30)


@register_case
def check_snapshot_behind_hub_merge():
    """A depot gets a snapshot of 20,000 rows before its hub has merged it."""
    run_snapshot_behind_hub_merge(20_000)


@register_case
def check_snapshot_behind_hub_merge_control():
    """The same with 200,000 rows."""
    run_snapshot_behind_hub_merge(200_000)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
