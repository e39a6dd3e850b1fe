"""Samples snapshots of one office."""

import time

import psycopg2

from .connection import RECONNECT_DELAY_SECONDS, open_cursor
from .record import RecordWriter, Snapshot

INTERVAL_SECONDS = 0.5

# One statement is one snapshot. It counts only the entries beyond those that the connection has seen.
SNAPSHOT_SQL = """
SELECT id, coalesce(s.sequence, 0), coalesce(seen.entry_count, 0) + (
  SELECT count(*) FROM entry e WHERE e.stream_id = id AND e.entry_index > coalesce(seen.entry_count, 0))
FROM stream s FULL JOIN unnest(%s::bigint[], %s::int[]) seen (id, entry_count) USING (id)"""


def sample_snapshots(office: str, url: str, writer: RecordWriter, deadline: float) -> None:
    while time.time() < deadline:
        try:
            sample_connection(office, url, writer, deadline)
        except psycopg2.Error:
            time.sleep(RECONNECT_DELAY_SECONDS)


def sample_connection(office: str, url: str, writer: RecordWriter, deadline: float) -> None:
    connected_at = time.time()
    cursor = open_cursor(url)
    seen: dict[int, tuple[int, int, int]] = {}
    try:
        while time.time() < deadline:
            cursor.execute(SNAPSHOT_SQL, (list(seen), [row[2] for row in seen.values()]))
            changed_rows = [row for row in cursor.fetchall() if seen.get(row[0]) != row]
            writer.append(Snapshot(office, connected_at, time.time(), changed_rows))
            seen.update((row[0], row) for row in changed_rows)
            time.sleep(INTERVAL_SECONDS)
    finally:
        cursor.connection.close()
