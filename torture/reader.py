"""Samples snapshots of one office."""

import contextlib
import threading
import time
from collections.abc import Callable

import psycopg2
from psycopg2.extensions import cursor as Cursor

from .connection import RECONNECT_DELAY_SECONDS, connect_cursor, get_error_code, get_error_message
from .record import QueryError, RecordWriter, Snapshot

INTERVAL_SECONDS = 0.5

# One statement is one snapshot. It counts only the entries beyond those that the connection has seen.
SNAPSHOT_SQL = """
SELECT id, coalesce(s.sequence, 0), coalesce(seen.entry_count, 0) + (
  SELECT count(*) FROM entry e WHERE e.stream_id = id AND e.entry_index > coalesce(seen.entry_count, 0))
FROM stream s FULL JOIN unnest(%s::bigint[], %s::int[]) seen (id, entry_count) USING (id)"""

# Fills in an empty snapshot. The last argument has the latest row that the connection has seen of each stream.
SnapshotQuery = Callable[[Cursor, Snapshot, dict[int, tuple]], Snapshot]


def count_entries(cursor: Cursor, snapshot: Snapshot, seen: dict[int, tuple]) -> Snapshot:
    time.sleep(INTERVAL_SECONDS)
    started_at = time.time()
    cursor.execute(SNAPSHOT_SQL, (list(seen), [row[2] for row in seen.values()]))
    return snapshot._replace(started_at=started_at, streams=cursor.fetchall())


def sample_snapshots(office: str, url: str, query: SnapshotQuery, writer: RecordWriter, stopped: threading.Event) -> None:
    while not stopped.is_set():
        with contextlib.suppress(psycopg2.OperationalError):
            sample_connection(office, url, query, writer, stopped)
        time.sleep(RECONNECT_DELAY_SECONDS)


def sample_connection(office: str, url: str, query: SnapshotQuery, writer: RecordWriter, stopped: threading.Event) -> None:
    empty_snapshot = Snapshot(office, time.time(), 0.0, [])
    seen: dict[int, tuple] = {}
    with connect_cursor(url) as cursor:
        while not stopped.is_set():
            sent_at = time.time()
            try:
                snapshot = query(cursor, empty_snapshot, seen)
            except psycopg2.Error as error:
                code, message = get_error_code(error), get_error_message(error)
                return writer.append(QueryError(office, sent_at, time.time(), code, message, empty_snapshot.connected_at))
            changed_rows = [row for row in snapshot.streams if seen.get(row[0]) != row]
            writer.append(snapshot._replace(finished_at=time.time(), streams=changed_rows))
            seen.update((row[0], row) for row in changed_rows)
