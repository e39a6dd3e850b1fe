"""Inserts into a one-way table at every office, while an operator keeps changing its list of writers."""

import contextlib
import itertools
import logging
import random
import threading
import time
from collections import Counter
from typing import NamedTuple

import psycopg2

from .checks.history import Violation
from .collect import query_offices, query_rows
from .connection import RECONNECT_DELAY_SECONDS, connect_cursor
from .fault_events import FaultEvent
from .local_cluster import CommandError, LocalCluster
from .promotion import OLD_HEAD, repeat_command

LOG = logging.getLogger(__name__)
INSERT_INTERVAL_SECONDS = 0.1
CHANGE_INTERVAL_SECONDS = 5
# Each migration restarts a snapshot merge, and a promotion waits for all merges. So the migrations must end by themselves.
MAX_CHANGE_COUNT = 20
# A restored or rebuilt office can have the table before it replicates it, and then inserts no row.
# The statement's lock precedes its MVCC snapshot, and keeps the list from changing.
INSERT_SQL = """WITH entry AS (SELECT writers FROM rowship.replicated_table WHERE relation = 'rate'::regclass),
  inserted AS (INSERT INTO rate SELECT %s FROM entry)
  SELECT ARRAY(SELECT jsonb_array_elements(writers -> 'offices') ->> 'name') FROM entry"""
CONFLICTS_SQL = "SELECT count(*) FROM rowship.conflict WHERE table_name = 'public.rate' AND losing_row IS NOT NULL AND winning_row IS NULL"


class Insert(NamedTuple):
    """writers is the list that the office had, which is empty if every office may write."""

    key: int
    office: str
    finished_at: float
    is_committed: bool
    writers: list[str]


def may_be_lost(insert: Insert, events: list[FaultEvent]) -> bool:
    return any(
        event.office == insert.office
        and (event.kind == "retirement" or event.destroys_disk() and event.backup_time < insert.finished_at < event.ended_at)
        for event in events
    )


def find_insert_violations(inserts: list[Insert], keys: set[int], events: list[FaultEvent]) -> list[Violation]:
    """keys are those that one office has at the end."""
    violations = []
    for insert in inserts:
        if insert.is_committed != (not insert.writers or insert.office in insert.writers):
            violations.append(Violation("one_way", f"the outcome contradicts the office's list: {insert}"))
        elif insert.key in keys and not insert.is_committed:
            violations.append(Violation("one_way", f"a refused row exists: {insert}"))
        elif insert.key not in keys and insert.is_committed and not may_be_lost(insert, events):
            violations.append(Violation("no_loss", f"a row of the one-way table is missing: {insert}"))
    return violations


class OneWayTable:
    """A context manager, during which its clients and its operator run."""

    SCHEMA = "CREATE TABLE rate (id bigint PRIMARY KEY);\n"

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._keys = itertools.count()
        self._inserts: list[Insert] = []
        self._is_stopped = threading.Event()
        self._threads: list[threading.Thread] = []

    def __enter__(self) -> None:
        repeat_command(self._cluster, OLD_HEAD, "table", "add", "rate", "--writers", OLD_HEAD)
        repeat_command(self._cluster, OLD_HEAD, "wait")
        urls = self._cluster.read_urls()
        self._threads = [threading.Thread(target=self._insert_rows, args=entry) for entry in urls.items()]
        self._threads.append(threading.Thread(target=self._change_writers, args=(list(urls),)))
        for thread in self._threads:
            thread.start()

    def __exit__(self, *unused: object) -> None:
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    def _insert_rows(self, office: str, url: str) -> None:
        """An insert that fails with another error than RS004 has an unknown outcome, and is not recorded."""
        while not self._is_stopped.wait(RECONNECT_DELAY_SECONDS):
            with contextlib.suppress(psycopg2.Error), connect_cursor(url) as cursor:
                while not self._is_stopped.wait(INSERT_INTERVAL_SECONDS):
                    key = next(self._keys)
                    try:
                        rows = query_rows(cursor, INSERT_SQL % key)
                        if rows:
                            self._inserts.append(Insert(key, office, time.time(), True, rows[0][0]))
                    except psycopg2.Error as error:
                        if error.pgcode != "RS004":
                            raise
                        writers = str(error.diag.message_primary).partition("its writers are: ")[2].split(", ")
                        self._inserts.append(Insert(key, office, time.time(), False, writers))

    def _change_writers(self, offices: list[str]) -> None:
        for _ in range(MAX_CHANGE_COUNT):
            if self._is_stopped.wait(CHANGE_INTERVAL_SECONDS):
                return
            writers = self._generator.sample(offices, self._generator.randrange(4))
            option = f"--writers={','.join(writers)}" if writers else "--all-offices"
            try:
                self._cluster.run_command("table", "set-writers", "rate", option, "--office", self._cluster.read_head(), office=None)
            except (CommandError, OSError) as error:
                LOG.info("Skipped a change of the writers: %s", error)

    def find_violations(self, urls: dict[str, str], events: list[FaultEvent]) -> list[Violation]:
        """The offices of urls must be connected."""
        repeat_command(self._cluster, self._cluster.read_head(), "wait")
        outcomes = Counter(insert.is_committed for insert in self._inserts)
        list_count = len({tuple(insert.writers) for insert in self._inserts})
        LOG.info("The one-way table had %s commits and %s refusals under %s lists", outcomes[True], outcomes[False], list_count)
        violations = [] if len(outcomes) == 2 else [Violation("one_way", "the run lacks either commits or refusals")]
        results = query_offices(urls, lambda cursor: (query_rows(cursor, "SELECT id FROM rate"), query_rows(cursor, CONFLICTS_SQL)[0][0]))
        for office, result in results.items():
            if result is None or result[1]:
                violations.append(Violation("one_way", f"{office} is unreachable, or has set a permitted row aside"))
            else:
                violations += find_insert_violations(self._inserts, {row[0] for row in result[0]}, events)
        return violations
