"""Writes the oldest partitions of a scoped table at every office, while an operator keeps expiring them."""

import contextlib
import itertools
import logging
import random
import threading
import time
from collections import Counter
from typing import NamedTuple

import psycopg2
from psycopg2.extensions import cursor as Cursor

from .checks.history import Violation
from .collect import IS_UNPROVEN, query_offices, query_rows
from .connection import RECONNECT_DELAY_SECONDS, connect_cursor
from .fault_events import FaultEvent
from .local_cluster import CommandError, LocalCluster
from .one_way import may_be_lost
from .promotion import OLD_HEAD, repeat_command

LOG = logging.getLogger(__name__)
DAY_COUNT = 60
WRITE_INTERVAL_SECONDS = 0.1
EXPIRY_INTERVAL_SECONDS = 5
CONTENDED_KEY_COUNT = 5
SITE_SQL = "SELECT coalesce((SELECT scope_values[1]::int FROM rowship.office_subscription WHERE office_id = rowship.get_office_id()), 0)"
# _version does not exist until a rebuilt office replicates the table.
INSERT_SQL = "INSERT INTO scan (scan_id, day, site) VALUES (%(key)s, %(day)s, %(site)s) RETURNING _version"
CONTENDED_SQL = (
    """INSERT INTO scan (scan_id, day, site) VALUES (%(key)s, %(day)s, %(site)s)
      ON CONFLICT (scan_id, day, site) DO UPDATE SET value = random() RETURNING _version""",
    "DELETE FROM scan WHERE (scan_id, day, site) = (%(key)s, %(day)s, %(site)s) RETURNING _version",
    "UPDATE scan SET day = %(other_day)s WHERE (scan_id, day, site) = (%(key)s, %(day)s, %(site)s) RETURNING _version",
)
FIRST_DAY_SQL = "SELECT min(substr(relid::text, 6)::int) FROM pg_partition_tree('scan') WHERE relid::text ~ '^scan_[0-9]+$'"
DISCARDED_SQL = "SELECT (row_key ->> 'scan_id')::bigint FROM rowship.discarded_value WHERE table_name = 'public.scan'"
REMAINS_SQL = """SELECT day FROM scan UNION SELECT (row_key ->> 'day')::int FROM rowship.conflict
  WHERE table_name = 'scan' AND state = 'open'"""
CONFLICT_SQL = f"SELECT (row_key ->> 'scan_id')::bigint FROM rowship.conflict WHERE table_name = 'scan' AND NOT {IS_UNPROVEN}"


class Insert(NamedTuple):
    """An insert of a new key that was committed, or refused because its day had expired."""

    key: int
    day: int
    office: str
    finished_at: float
    is_committed: bool


class ScanContents(NamedTuple):
    """One office's final state. days are those that have a row or an open conflict."""

    first_day: int
    days: set[int]
    keys: set[int]
    discarded_keys: set[int]
    conflict_keys: set[int]
    is_partial: bool


def read_scan_contents(cursor: Cursor) -> ScanContents:
    sets = [{row[0] for row in query_rows(cursor, sql)} for sql in (REMAINS_SQL, "SELECT scan_id FROM scan", DISCARDED_SQL, CONFLICT_SQL)]
    is_partial = bool(query_rows(cursor, "TABLE rowship.local_subscription"))
    return ScanContents(query_rows(cursor, FIRST_DAY_SQL)[0][0], *sets, is_partial)


def find_expiry_violations(
    office: str, contents: ScanContents, inserts: list[Insert], archives: dict[int, set[int]], events: list[FaultEvent]
) -> list[Violation]:
    """archives has the keys that the head office had of each expired day, if the operator could read them."""
    expired_days = [day for day in contents.days if day < contents.first_day]
    violations = [Violation("expiry", f"{office} has a row or a conflict of the expired day {day}") for day in expired_days]
    violations += [Violation("no_false_conflict", f"{office} logs scan {key}, which has one edit") for key in contents.conflict_keys if key >= 0]
    for insert in inserts:
        if not insert.is_committed:
            if insert.key in contents.keys or insert.key in contents.discarded_keys:
                violations.append(Violation("expiry", f"{office} has a refused row: {insert}"))
        elif insert.day >= contents.first_day:
            if insert.key not in contents.keys and not contents.is_partial and not may_be_lost(insert, events):
                violations.append(Violation("no_loss", f"{office} lacks a row that has not expired: {insert}"))
        elif insert.day in archives and insert.key not in archives[insert.day]:
            if insert.key not in contents.discarded_keys and not contents.is_partial and not may_be_lost(insert, events):
                violations.append(Violation("no_loss", f"{office} lacks a late row of an expired day in discarded_value: {insert}"))
    return violations


class ExpiringTable:
    """A context manager, during which its clients and its operator run. Negative keys are contended."""

    SCHEMA = (
        "CREATE TABLE scan (scan_id bigint, day int, site int, value float8, PRIMARY KEY (scan_id, day, site)) PARTITION BY RANGE (day);\n"
        "CREATE TABLE scan_other PARTITION OF scan DEFAULT;\n"
    ) + "".join(f"CREATE TABLE scan_{day} PARTITION OF scan FOR VALUES FROM ({day}) TO ({day + 1});\n" for day in range(DAY_COUNT))

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self._cluster = cluster
        self._seed = seed
        self._keys = itertools.count()
        self._next_day = 0
        self._inserts: list[Insert] = []
        self._archives: dict[int, set[int]] = {}
        self._is_stopped = threading.Event()
        self._threads: list[threading.Thread] = []

    def __enter__(self) -> None:
        repeat_command(self._cluster, OLD_HEAD, "table", "add", "scan", "--scope", "site")
        self._threads = [threading.Thread(target=self._write_rows, args=entry) for entry in self._cluster.read_urls().items()]
        self._threads.append(threading.Thread(target=self._expire_partitions))
        for thread in self._threads:
            thread.start()

    def __exit__(self, *unused: object) -> None:
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    def _write_rows(self, office: str, url: str) -> None:
        """An insert that fails with another error has an unknown outcome, and is not recorded."""
        generator = random.Random(f"{self._seed}/{office}")
        while not self._is_stopped.wait(RECONNECT_DELAY_SECONDS):
            with contextlib.suppress(psycopg2.Error), connect_cursor(url) as cursor:
                site = query_rows(cursor, SITE_SQL)[0][0]
                while not self._is_stopped.wait(WRITE_INTERVAL_SECONDS):
                    key = next(self._keys)
                    day, other_day = (max(0, self._next_day + generator.randint(-3, 2)) for _ in range(2))
                    parameters = {"key": key, "day": day, "other_day": other_day, "site": site}
                    try:
                        cursor.execute(INSERT_SQL, parameters)
                        self._inserts.append(Insert(key, day, office, time.time(), True))
                    except psycopg2.errors.CheckViolation as error:
                        if error.diag.constraint_name == "partition_has_expired":
                            self._inserts.append(Insert(key, day, office, time.time(), False))
                    with contextlib.suppress(psycopg2.IntegrityError):
                        cursor.execute(generator.choice(CONTENDED_SQL), parameters | {"key": -generator.randint(1, CONTENDED_KEY_COUNT)})

    def _expire_partitions(self) -> None:
        while not self._is_stopped.wait(EXPIRY_INTERVAL_SECONDS) and self._next_day < DAY_COUNT - 1:
            try:
                self._expire_first_partition()
            except (CommandError, OSError, psycopg2.Error, ValueError) as error:
                LOG.info("Skipped an expiry: %s", error)

    def _expire_first_partition(self) -> None:
        """A restore or a promotion can undo an expiry. So only the last one's archive counts, if it could be read."""
        head = self._cluster.read_head()
        with connect_cursor(self._cluster.read_urls()[head]) as cursor:
            self._next_day = day = query_rows(cursor, FIRST_DAY_SQL)[0][0] or 0
            self._archives.pop(day, None)
            self._cluster.run_command("partition", "expire", f"scan_{day}", "--keep-at", head, "--office", head, office=None)
            self._next_day = day + 1
            self._archives[day] = {row[0] for row in query_rows(cursor, f"SELECT scan_id FROM scan_{day}")}

    def find_violations(self, urls: dict[str, str], events: list[FaultEvent]) -> list[Violation]:
        """urls must be a superuser's, and their offices connected."""
        # A restored head office can report that its archive is incomplete, which makes `wait` fail.
        query_offices(urls, lambda cursor: cursor.execute("DELETE FROM rowship.stale_table WHERE table_name ~ '^public.scan_'"))
        repeat_command(self._cluster, self._cluster.read_head(), "wait")
        results = query_offices(urls, read_scan_contents)
        outcomes = Counter(
            "refused" if not insert.is_committed else "late" if insert.key not in self._archives.get(insert.day, {insert.key}) else "other"
            for insert in self._inserts
        )
        LOG.info("The operator read %s archives of %s expired days. Inserts: %s", len(self._archives), self._next_day, dict(outcomes))
        violations = [] if len(outcomes) == 3 else [Violation("expiry", "the run lacks late or refused inserts")]
        if len({contents and contents.first_day for contents in results.values()}) > 1:
            violations.append(Violation("expiry", "an office is unreachable, or has other partitions"))
        for office, contents in results.items():
            if contents:
                violations += find_expiry_violations(office, contents, self._inserts, self._archives, events)
        return violations
