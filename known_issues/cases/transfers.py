"""Cases for snapshot transfers and table exchanges."""

import contextlib
import itertools
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import (
    ITEM_SCHEMA, ScenarioNotExercised, assert_equal, assert_exercised, assert_true, register_case, run_cases, run_writers,
    wait_until)
from known import DEPOT_A, HUB_A, THREE_OFFICES, TWO_OFFICES, SmallCluster, build_seed_sql, require_condition, start_agent, stop_agent

MISSING_CONFLICTS_SQL = """
CREATE TABLE local_edit (id bigint);
CREATE FUNCTION count_missing_conflicts() RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN
  IF NOT EXISTS (SELECT FROM item WHERE id = 200000) THEN RETURN NULL; END IF;
  RETURN count(*) FROM (TABLE local_edit EXCEPT SELECT (row_key ->> 'id')::bigint FROM rowship.conflict) missing;
END $$;"""


@register_case
def check_stable_function_spans_exchange():
    """A `STABLE` function that sees two concurrent inserts of a key also sees their conflict, across a table exchange."""
    keys = itertools.count(1)

    def insert_row(cursor, writer_index):
        cursor.execute("WITH saved AS (INSERT INTO item VALUES (%s, 'hub') ON CONFLICT DO NOTHING RETURNING id) "
                       "INSERT INTO local_edit TABLE saved", [next(keys)])

    with SmallCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"]) as cluster, cluster.open_connection(HUB_A) as reader:

        def read_missing_count():
            cursor = reader.cursor()
            cursor.execute("SELECT missing_count FROM count_missing_conflicts() missing_count WHERE missing_count IS NOT NULL")
            return cursor.fetchone()

        cluster.run_sql(HUB_A, MISSING_CONFLICTS_SQL)
        cluster.cut_link(HUB_A)
        cluster.run_sql("head", build_seed_sql(250_000))
        with run_writers(cluster, [HUB_A], insert_row, 0.01):
            cluster.heal_link(HUB_A)
            missing_count, = wait_until(read_missing_count, "the rows of head at hub-1", 120, ScenarioNotExercised, interval_seconds=0.001)
        assert_equal(missing_count, 0, "keys that both offices inserted, without a conflict")


def raise_log_start(cluster, statement):
    """Runs statement at head, which then sends a snapshot instead of its changes."""
    query = "SELECT encoded::text FROM rowship.knowledge WHERE kind <> 'floor' ORDER BY 1"
    earlier_vectors = cluster.run_sql("head", query, is_admin=True)
    cluster.run_sql("head", statement)
    require_condition(lambda: cluster.run_sql("head", query, is_admin=True) != earlier_vectors, "the capture at head")
    stop_agent(cluster, "head")
    cluster.run_sql("head", "INSERT INTO rowship.knowledge SELECT 'floor', encoded FROM rowship.knowledge WHERE kind <> 'floor'", is_admin=True)
    start_agent(cluster, "head")


@contextlib.contextmanager
def mount_tmpfs(size):
    assert_exercised(shutil.which("mount"), "mount is not installed")
    with tempfile.TemporaryDirectory(prefix="rowship-disk-") as directory:
        result = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], capture_output=True, text=True)
        assert_exercised(result.returncode == 0, f"cannot mount a tmpfs: {result.stderr}")
        try:
            yield Path(directory)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


def run_merge_on_small_disk(has_df):
    with mount_tmpfs("100m") as disk_directory, SmallCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"]) as cluster:
        cluster.assert_converged()
        stop_agent(cluster, HUB_A)
        # A publication rules out a table exchange.
        cluster.run_sql(HUB_A, "CREATE PUBLICATION item_changes FOR TABLE item", is_admin=True)
        if not has_df:
            # This is the function's result on a server that runs no programs.
            cluster.run_sql(HUB_A, "CREATE OR REPLACE FUNCTION rowship.read_free_space() RETURNS text RETURN NULL", is_admin=True)
        cluster.run_command("cluster", "kill", HUB_A)
        data_directory = cluster.get_data_directory(HUB_A)
        subprocess.run(["mv", data_directory / "pg_wal", disk_directory], check=True)
        (data_directory / "wal_disk").symlink_to(disk_directory)
        # This link resolves only for the server.
        (data_directory / "pg_wal").symlink_to("/proc/self/cwd/wal_disk/pg_wal")
        raise_log_start(cluster, "INSERT INTO item SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 120000) g")
        cluster.run_command("cluster", "start", HUB_A)

        def is_disk_full():
            return any(b"No space left on device" in path.read_bytes() for path in (cluster.directory / "_cluster" / "logs").glob(f"{HUB_A}-*.log"))

        require_condition(lambda: is_disk_full() or "of disk space are free" in cluster.read_agent_log(HUB_A), "the merge at hub-1", 90)
        assert_true(not is_disk_full(), "the merge has filled the WAL disk of hub-1")


@register_case
def check_merge_fills_unseen_disk():
    """A merge stops before it fills a WAL disk that neither the agent nor `df` can measure."""
    run_merge_on_small_disk(has_df=False)


@register_case
def check_merge_fills_unseen_disk_control():
    """The same with `df`."""
    run_merge_on_small_disk(has_df=True)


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
