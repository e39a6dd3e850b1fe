"""Reads several tables in one snapshot, at a given isolation level, and tries to span a table exchange."""

import random
import threading
import time

import psycopg2
from psycopg2.extensions import cursor as Cursor

from .connection import RECONNECT_DELAY_SECONDS, connect_cursor
from .operations import choose_recent_item_keys
from .record import Scan, Snapshot
from .schema import COUNTER_ROW_COUNT

LOCK_POLL_SECONDS = 0.025
LOCK_HOLD_SECONDS = 0.25
SAMPLED_KEY_COUNT = 40

# Each query returns pairs. Only "cells" can use an index-only scan, and only "toasted_cells" reads the TOAST tables.
QUERIES = {
    "streams": "SELECT id, sequence FROM stream",
    "cells": "SELECT stream_id, sum((2 * cell_index + 1) * value) FROM cell GROUP BY 1",
    "toasted_cells": """SELECT stream_id, sum((2 * cell_index + 1) * coalesce(ltrim(padded_value)::bigint, value))
        FROM cell GROUP BY 1""",
    "items": "SELECT id, (SELECT edit_id FROM item WHERE item.id = k.id) FROM unnest(%(item_keys)s) k (id)",
    "counters": "SELECT id, edit_id FROM counter WHERE id = ANY (%(counter_keys)s)",
}
SUBQUERIES = {
    name: f"(SELECT coalesce(json_agg(json_build_array(k, v) ORDER BY k), '[]') FROM ({query}) pair (k, v))"
    for name, query in QUERIES.items()
}
LOCK_SQL = "SELECT FROM pg_locks WHERE relation = 'stream'::regclass AND mode = 'AccessExclusiveLock'"
# The column is read with the snapshot, and the function reads the current catalog.
FILE_CHANGE_SQL = "(SELECT relfilenode <> pg_relation_filenode(oid) FROM pg_class WHERE oid = 'stream'::regclass)"


def delay_exclusive_locks(url: str, stopped: threading.Event) -> None:
    """Holds a table lock without a snapshot, so that an exchange waits long enough for the scanners to notice it."""
    while not stopped.is_set():
        try:
            with connect_cursor(url) as cursor:
                while not stopped.is_set():
                    cursor.execute("BEGIN; LOCK TABLE stream IN ACCESS SHARE MODE")
                    time.sleep(LOCK_HOLD_SECONDS)
                    cursor.execute("COMMIT")
        except psycopg2.Error:
            time.sleep(RECONNECT_DELAY_SECONDS)


class Scanner:
    def __init__(self, generator: random.Random, isolation_level: str, interval_seconds: float, started_at: float) -> None:
        self._generator = generator
        self._isolation_level = isolation_level
        self._interval_seconds = interval_seconds
        self._started_at = started_at

    def read_snapshot(self, cursor: Cursor, snapshot: Snapshot, seen: dict[int, tuple]) -> Snapshot:
        self._wait_for_exclusive_lock(cursor, self._generator.uniform(0, 2 * self._interval_seconds))
        cell_query = self._generator.choice(("cells", "toasted_cells"))
        names = self._generator.sample(("streams", cell_query, "items", "counters"), 4)
        parameters = {
            "item_keys": choose_recent_item_keys(self._generator, self._started_at, SAMPLED_KEY_COUNT),
            "counter_keys": self._generator.sample(range(COUNTER_ROW_COUNT // 5), SAMPLED_KEY_COUNT),
        }
        started_at = time.time()
        cursor.execute(
            f"""BEGIN ISOLATION LEVEL {self._isolation_level}; SET LOCAL max_parallel_workers_per_gather = 0;
            SELECT set_config('enable_seqscan', %s, true)""",
            (self._generator.choice(("on", "off")),),
        )
        if self._isolation_level == "READ COMMITTED":
            cursor.execute("SELECT " + ", ".join(SUBQUERIES[name] for name in names), parameters)
            rows = dict(zip(names, cursor.fetchone()))
            is_repeatable = True
        else:
            rows = {name: self._query_in_savepoint(cursor, name, parameters) for name in names}
            is_repeatable = self._query_in_savepoint(cursor, names[0], parameters) == rows[names[0]]
        cursor.execute(f"SELECT {FILE_CHANGE_SQL}")
        spans_exchange = cursor.fetchone()[0]
        cursor.execute("ROLLBACK")
        sequences = dict.fromkeys(seen, 0) | dict(rows["streams"])
        return snapshot._replace(
            started_at=started_at,
            streams=[(stream_id, sequence, None) for stream_id, sequence in sequences.items()],
            scan=Scan(self._isolation_level, rows[cell_query], rows["items"], rows["counters"], is_repeatable, spans_exchange),
        )

    def _query_in_savepoint(self, cursor: Cursor, name: str, parameters: dict[str, list[int]]) -> list:
        """A rollback to the savepoint releases the table's lock, and keeps the snapshot."""
        if self._generator.random() < 0.1:
            time.sleep(self._generator.random() ** 3)
        cursor.execute(f"SAVEPOINT query; SELECT {SUBQUERIES[name]}", parameters)
        rows = cursor.fetchone()[0]
        if self._generator.random() < 0.7:
            cursor.execute("ROLLBACK TO query")
        return rows

    def _wait_for_exclusive_lock(self, cursor: Cursor, timeout_seconds: float) -> None:
        deadline = time.time() + timeout_seconds
        while time.time() < deadline:
            cursor.execute(LOCK_SQL)
            time.sleep(self._generator.uniform(0, 2 * LOCK_POLL_SECONDS))
            if cursor.rowcount:
                return
