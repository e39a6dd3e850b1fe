"""After the workload: waits for equal copies, edits every protected row, and reads the final contents."""

import functools
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import psycopg2
from psycopg2.extensions import cursor as Cursor

from .connection import connect_cursor
from .operations import increment_counter
from .record import Conflict, Contents, RecordWriter, Settlement, write_results
from .scanner import QUERIES
from .schema import COUNTER_ROW_COUNT, REPLICATED_TABLES, SEED_EDIT_ID, SEEDED_TAG_COUNT
from .stream import Stream

T = TypeVar("T")
LOG = logging.getLogger(__name__)

CONVERGENCE_TIMEOUT_SECONDS = 300
QUIET_SECONDS = 5
# Equal copies can still change: a conflict behind a destroyed change is reported about 25 seconds after its detection.
FINAL_QUIET_SECONDS = 40
PROBE_TIMEOUT_SECONDS = 30
PROBE_STREAMS_PER_OFFICE = 4
FIRST_PROBE_STREAM_ID = 10**9
PROBED_TABLES = ("stream", "counter")

IS_UNEDITED_COLD_ITEM = f"(id < 0 AND edit_id = {SEED_EDIT_ID})"
IS_UNPROVEN = "conflict_id IN (SELECT conflict_id FROM rowship.conflict_entry WHERE version = 0)"
# The offices hold different shipments and scans, so only the checker and `verify` compare those.
DIGEST_SOURCES = {
    "stream": ("stream", "id, sequence"),
    "entry": ("entry", "stream_id, entry_index, transaction_id, payload"),
    "item": (f"item WHERE NOT {IS_UNEDITED_COLD_ITEM}", "id, edit_id, base_id, _version"),
    "cold_item": (f"(SELECT count(*), sum(id) FROM item WHERE {IS_UNEDITED_COLD_ITEM}) totals", "count, sum"),
    "label": ("label", "id, edit_id, code"),
    "counter": ("counter", "id, edit_id, base_id, value, _token_holder"),
    "event": ("event", "id"),
    "cell": ("cell", "stream_id, cell_index, value, padded_value"),
    "parcel": ("parcel", "id, edit_ids, total"),
    "movement": ("movement", "id, parcel_id"),
    "tag": ("tag", "id, name"),
    "prepared": ("pg_prepared_xacts", "gid"),
    "conflict": ("rowship.conflict WHERE state = 'open' AND table_name NOT IN ('shipment', 'scan')", "conflict_id, table_name, row_key, losing_row"),
}
DIGEST_QUERIES = {
    name: f"SELECT format('{name}=%s/%s', count(*), sum(hashtext(ROW({columns})::text))) FROM {source}"
    for name, (source, columns) in DIGEST_SOURCES.items()
}
DIGEST_SQL = "SELECT concat_ws(' ', {})".format(", ".join(f"({query})" for query in DIGEST_QUERIES.values()))
# Any write of a row changes its xmin, even one that keeps the values.
WRITE_DIGEST_SQL = "SELECT concat_ws(' ', {})".format(
    ", ".join(f"(SELECT sum(xmin::text::bigint) FROM {table})" for table in REPLICATED_TABLES)
)


def query_offices(urls: dict[str, str], query: Callable[[Cursor], T]) -> dict[str, T | None]:
    """Returns None for an office that fails."""

    def query_office(url: str) -> T | None:
        try:
            with connect_cursor(url) as cursor:
                return query(cursor)
        except psycopg2.Error:
            return None

    with ThreadPoolExecutor(len(urls)) as threads:
        return dict(zip(urls, threads.map(query_office, urls.values())))


def query_rows(cursor: Cursor, sql: str) -> list:
    cursor.execute(sql)
    return cursor.fetchall()


def query_digests(urls: dict[str, str], sql: str) -> dict[str, str | None]:
    return query_offices(urls, lambda cursor: query_rows(cursor, sql)[0][0])


def are_equal(digests: dict[str, str | None]) -> bool:
    return len(set(digests.values())) == 1 and None not in digests.values()


class ChangeTimes:
    """Records when each office's digest was last seen to change. An office that does not answer counts as changing."""

    def __init__(self) -> None:
        self.times: dict[str, float] = {}
        self._digests: dict[str, str | None] = {}

    def record_digests(self, digests: dict[str, str | None]) -> None:
        self.times |= {office: time.time() for office, digest in digests.items() if digest is None or digest != self._digests.get(office)}
        self._digests = digests


def wait_until_equal(
    urls: dict[str, str], quiet_seconds: float, stream_changes: ChangeTimes | None = None
) -> tuple[float | None, dict[str, str | None]]:
    """Returns the time from which all copies were equal for quiet_seconds, or None, and the last digests."""
    deadline = time.time() + CONVERGENCE_TIMEOUT_SECONDS
    equal_since = None
    previous_digests = None
    while True:
        is_last_attempt = time.time() > deadline
        # Hashing millions of entries would take a core from an office that is still catching up.
        digests = query_digests(urls, DIGEST_QUERIES["stream"])
        if stream_changes:
            stream_changes.record_digests(digests)
        if are_equal(digests) or is_last_attempt:
            digests = query_digests(urls, DIGEST_SQL)
        if not are_equal(digests):
            equal_since = None
        elif digests != previous_digests:
            equal_since = time.time()
        # The last attempt starts after the deadline, so it only supplies the digests for the report.
        if is_last_attempt:
            return None, digests
        if equal_since and time.time() > equal_since + quiet_seconds:
            return equal_since, digests
        previous_digests = digests
        time.sleep(1)


def log_differing_rows(urls: dict[str, str]) -> None:
    """Logs examples from two offices, for each digest that differs."""
    for name, (source, columns) in DIGEST_SOURCES.items():
        offices_by_digest = {digest: office for office, digest in query_digests(urls, DIGEST_QUERIES[name]).items() if digest}
        if len(offices_by_digest) > 1:
            pair = list(offices_by_digest.values())[:2]
            query = functools.partial(query_rows, sql=f"SELECT ROW({columns})::text FROM {source}")
            row_sets = [set(rows or []) for rows in query_offices({office: urls[office] for office in pair}, query).values()]
            for office, rows, other_rows in zip(pair, row_sets, reversed(row_sets)):
                extra_rows = sorted(rows - other_rows)
                LOG.warning("Of %s, only %s has %d rows of %s: %.1000s", pair, office, len(extra_rows), name, extra_rows[:3])


def find_rewriting_offices(urls: dict[str, str]) -> list[str]:
    before = query_digests(urls, WRITE_DIGEST_SQL)
    time.sleep(2)
    return [office for office, digest in query_digests(urls, WRITE_DIGEST_SQL).items() if digest != before[office]]


def probe_counters(urls: dict[str, str], record_directory: Path) -> None:
    """Increments each counter once, with the rows spread over all offices."""
    offices = list(urls) * PROBE_STREAMS_PER_OFFICE
    writer = RecordWriter(record_directory, "probes")
    deadline = time.time() + CONVERGENCE_TIMEOUT_SECONDS

    def probe_office(index: int) -> None:
        stream = Stream(offices[index], urls[offices[index]], FIRST_PROBE_STREAM_ID + index, writer)
        for key in range(index, COUNTER_ROW_COUNT, len(offices)):
            if time.time() < deadline and stream.acquire_token(key, PROBE_TIMEOUT_SECONDS):
                increment_counter(stream, key)
        stream.close()

    try:
        with ThreadPoolExecutor(len(offices)) as threads:
            list(threads.map(probe_office, range(len(offices))))
    finally:
        writer.close()


def read_contents(cursor: Cursor) -> Contents:
    cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    conflict_sql = """SELECT table_name, (row_key ->> 'id')::bigint, kind, state, losing_office,
        (losing_row ->> 'edit_id')::bigint, date_part('epoch', losing_edited_at), date_part('epoch', resolved_at)
        FROM rowship.conflict"""
    entry_sql = "SELECT stream_id, count(*), sum(transaction_id) FROM entry GROUP BY 1"
    received_sql = "SELECT DISTINCT stream_id FROM entry WHERE _source <> _origin >> 48"
    cold_item_sql = f"SELECT count(*), coalesce(sum(id), 0)::bigint FROM item WHERE {IS_UNEDITED_COLD_ITEM}"
    parcel_sql = "SELECT id, edit_ids, total, (SELECT count(*) FROM movement WHERE parcel_id = parcel.id) FROM parcel"
    tag_sql = f"""SELECT id FROM tag WHERE id >= 0
        UNION ALL (SELECT generate_series({-SEEDED_TAG_COUNT}, -1) EXCEPT SELECT id FROM tag)"""
    is_audited = query_rows(cursor, "SELECT 1 FROM pg_trigger WHERE tgname = 'record_event'")
    return Contents(
        streams=query_rows(cursor, "SELECT id, sequence FROM stream"),
        entries=[(stream_id, count, int(total)) for stream_id, count, total in query_rows(cursor, entry_sql)],
        received_streams=[row[0] for row in query_rows(cursor, received_sql)],
        items=query_rows(cursor, f"SELECT id, edit_id FROM item WHERE NOT {IS_UNEDITED_COLD_ITEM}"),
        cold_items=query_rows(cursor, cold_item_sql)[0],
        labels=query_rows(cursor, "SELECT id, edit_id, code FROM label"),
        counters=query_rows(cursor, "SELECT id, edit_id, value FROM counter"),
        events=[row[0] for row in query_rows(cursor, "SELECT id FROM event")],
        audit=query_rows(cursor, "SELECT event_id, xact_id FROM audit ORDER BY position") if is_audited else None,
        cells=[(stream_id, int(checksum)) for stream_id, checksum in query_rows(cursor, QUERIES["toasted_cells"])],
        parcels=query_rows(cursor, parcel_sql),
        edited_tags=[row[0] for row in query_rows(cursor, tag_sql)],
        shipments=query_rows(cursor, "SELECT id, edit_id FROM shipment"),
        unproven_edits=[Conflict(*row) for row in query_rows(cursor, f"{conflict_sql} WHERE {IS_UNPROVEN}")],
        conflicts=[Conflict(*row) for row in query_rows(cursor, f"{conflict_sql} WHERE NOT {IS_UNPROVEN}")],
    )


def get_convergence_time(
    first_equal_at: float, first_digests: dict[str, str | None], last_equal_at: float | None, last_digests: dict[str, str | None]
) -> float | None:
    """The probes change only PROBED_TABLES, so another change shows that the copies were not final at first_equal_at."""

    def get_unprobed_fields(digests: dict[str, str | None]) -> set[str]:
        fields = {field for digest in digests.values() for field in (digest or "").split()}
        return {field for field in fields if field.partition("=")[0] not in PROBED_TABLES}

    if last_equal_at and get_unprobed_fields(first_digests) == get_unprobed_fields(last_digests):
        return first_equal_at
    return last_equal_at


def collect_results(urls: dict[str, str], record_directory: Path, cold_item_count: int, partial_depot_count: int = 0) -> None:
    """urls must be a superuser's."""
    LOG.info("Waiting for equal copies")
    stream_changes = ChangeTimes()
    converged_at, digests = wait_until_equal(urls, QUIET_SECONDS, stream_changes)
    rewriting_offices = find_rewriting_offices(urls) if converged_at else []
    probe_started_at = time.time()
    if converged_at:
        LOG.info("The copies were equal at %.3f; incrementing each counter", converged_at)
        probe_counters(urls, record_directory)
        LOG.info("Waiting until the copies have not changed for %d s", FINAL_QUIET_SECONDS)
        first_digests = digests
        last_equal_at, digests = wait_until_equal(urls, FINAL_QUIET_SECONDS)
        converged_at = get_convergence_time(converged_at, first_digests, last_equal_at, digests)
    if not converged_at:
        log_differing_rows(urls)
    LOG.info("Reading the final contents")
    contents = {office: rows for office, rows in query_offices(urls, read_contents).items() if rows}
    settlement = Settlement(converged_at, digests, rewriting_offices, probe_started_at, stream_changes.times)
    write_results(record_directory, settlement, contents, cold_item_count, partial_depot_count)
