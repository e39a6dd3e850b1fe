#!/usr/bin/python3
"""Measures token requests beside an office or a channel that is behind. ROWSHIP selects the build.

Usage: token_lag.py CASE... | --all
"""

import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "known_issues/cases"))

import psycopg2
from documented_support import DEPOT_A, FOUR_OFFICES, HEAD, HUB_A, HUB_B, SmallCluster, build_acquire_sql
from harness import ITEM_SCHEMA, register_case, run_cases, run_writers

KEY_COUNT = 200
SCHEMA = ITEM_SCHEMA + "CREATE TABLE note (id bigint PRIMARY KEY, value text);"
SEED = f"INSERT INTO item SELECT g, 'seed' FROM generate_series(0, {KEY_COUNT}) g; INSERT INTO note VALUES (1, 'seed');"


def create_cluster():
    return SmallCluster(FOUR_OFFICES, SCHEMA, ["item", "note"], SEED, token_tables=["item"])


def create_client(latencies, key_count=KEY_COUNT, get_timeout_seconds=lambda: 1):
    """Returns a writer that appends each request's seconds, or None for a timeout, to latencies[writer_index]."""

    def request_token(cursor, writer_index):
        key, started_at = int(key_count * random.random() ** 2), time.monotonic()
        try:
            cursor.execute(build_acquire_sql("item", key, get_timeout_seconds()))
            latencies.setdefault(writer_index, []).append(time.monotonic() - started_at)
            cursor.execute("UPDATE item SET value = %s WHERE id = %s", (str(started_at), key))
        except psycopg2.Error as error:
            if error.pgcode == "RS002":
                latencies.setdefault(writer_index, []).append(None)

    return request_token


def warm_up(cluster):
    with run_writers(cluster, FOUR_OFFICES, create_client({}), 0.1):
        time.sleep(8)
    cluster.run_sql(HEAD, "CALL rowship.acquire_table_tokens('item', NULL, '1 min')")
    cluster.assert_converged()


def format_share(values):
    return f"{sum(value is not None and value <= 1 for value in values)} of {len(values)} granted within 1 s"


@register_case
def check_lagging_requester():
    """A depot cannot apply the head office's channel for 25 s, and keeps requesting the same rows as the other offices."""
    return measure_other_offices(DEPOT_A, HEAD)


@register_case
def check_outgoing_backlog():
    """The same while the head office cannot apply the depot's channel."""
    return measure_other_offices(HEAD, DEPOT_A)


def measure_other_offices(blocked_office, channel_office):
    with create_cluster() as cluster, cluster.open_connection(blocked_office) as connection:
        warm_up(cluster)
        latencies = {}
        offices = [HEAD, HUB_A, HUB_B] * 3
        with run_writers(cluster, offices, create_client(latencies), 0.25):
            connection.cursor().execute("BEGIN; SELECT FROM note FOR UPDATE")
            cluster.run_sql(channel_office, "UPDATE note SET value = 'blocked'")
            time.sleep(10)
            latencies.clear()
            with run_writers(cluster, [DEPOT_A] * 3, create_client({}), 0.25):
                time.sleep(15)
        connection.cursor().execute("ROLLBACK")
        cluster.assert_converged()
        return "other offices: " + format_share(sum(latencies.values(), []))


@register_case
def check_waiting_grant():
    """A hub requests a row directly behind another row's grant, whose release it cannot apply."""
    with create_cluster() as cluster, cluster.open_connection(HUB_A) as connection:
        warm_up(cluster)
        milliseconds = []
        for index in range(1, 8):
            connection.cursor().execute("BEGIN; SELECT FROM note FOR UPDATE")
            cluster.run_sql(HUB_B, f"UPDATE note SET value = '{index}'", build_acquire_sql("item", 0, 30), "UPDATE item SET value = 'a' WHERE id = 0")
            cluster.run_sql(HEAD, build_acquire_sql("item", 0, 30))
            cluster.run_sql(HUB_B, build_acquire_sql("item", 0, 30))
            started_at = time.monotonic()
            cluster.run_sql(HUB_A, build_acquire_sql("item", index, 30))
            milliseconds.append(round(1000 * (time.monotonic() - started_at)))
            connection.cursor().execute("ROLLBACK")
            cluster.run_sql(HEAD, build_acquire_sql("item", 0, 30))
            time.sleep(1.5)
        return f"{sorted(milliseconds)} ms"


@register_case
def check_transfer_backlog():
    """A depot applies 30 s of transfers of 10 rows, after one channel was blocked at it. Many calls time out, so their tokens return unwritten."""
    with create_cluster() as cluster, cluster.open_connection(DEPOT_A) as connection:
        warm_up(cluster)
        connection.cursor().execute("BEGIN; SELECT FROM note FOR UPDATE")
        cluster.run_sql(HUB_B, "UPDATE note SET value = 'hub'")
        return measure_backlog(cluster, lambda: connection.cursor().execute("ROLLBACK"))


@register_case
def check_offline_transfer_backlog():
    """The same after the depot's agent was paused."""
    with create_cluster() as cluster:
        warm_up(cluster)
        cluster.run_command("cluster", "pause", DEPOT_A, "--process", "agent")
        return measure_backlog(cluster, lambda: cluster.run_command("cluster", "resume", DEPOT_A, "--process", "agent"))


def measure_backlog(cluster, end_fault):
    epoch_sql = "SELECT sum(_token_epoch) FROM item"
    first_epoch_sum = cluster.get_value(HEAD, epoch_sql)
    with run_writers(cluster, [HEAD, HUB_A, HUB_B] * 3, create_client({}, 10, lambda: round(random.uniform(0.01, 0.2), 3)), 0.02):
        time.sleep(30)
    time.sleep(2)
    transfer_count = cluster.get_value(HEAD, epoch_sql) - first_epoch_sum
    end_fault()
    started_at = time.monotonic()
    cluster.run_sql(DEPOT_A, build_acquire_sql("item", 0, 110))
    seconds = time.monotonic() - started_at
    cluster.assert_converged()
    cluster.assert_no_conflicts()
    return f"the busiest row's token took {seconds:.1f} s, behind {transfer_count} transfers"


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
