"""Keeps creating and dropping indexes concurrently, on tables that the workload writes."""

import logging
import random
import threading

from .checks.history import Violation
from .collect import query_digests
from .fault_events import FaultEvent
from .local_cluster import CommandError, LocalCluster
from .promotion import repeat_command

LOG = logging.getLogger(__name__)
INTERVAL_SECONDS = 6
# See MAX_CHANGE_COUNT in one_way.py.
MAX_SCRIPT_COUNT = 15
# Each is valid whichever earlier migrations were skipped or lost. No two rows violate the unique indexes.
SCRIPTS = (
    "CREATE INDEX CONCURRENTLY online_{0} ON item (edit_id)",
    "CREATE UNIQUE INDEX CONCURRENTLY online_{0} ON entry (entry_index, stream_id)",
    "CREATE UNIQUE INDEX CONCURRENTLY online_{0} ON counter (id, value); ALTER INDEX online_{0} RENAME TO online_renamed_{0}",
    "CREATE INDEX CONCURRENTLY online_{0} ON shipment (edit_id); DROP INDEX CONCURRENTLY IF EXISTS online_{1}",
)
INDEXES_SQL = """SELECT coalesce(string_agg(relname || ' ' || indisvalid, ', ' ORDER BY relname), '')
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relname ~ '^(online|rowship_build)_'"""


def find_index_violations(indexes_by_office: dict[str, str | None]) -> list[Violation]:
    """Each office must have the same valid indexes, at least one, and no temporary index."""
    indexes = set(indexes_by_office.values())
    if len(indexes) == 1 and all(text and "false" not in text and "rowship_build" not in text for text in indexes):
        return []
    return [Violation("online_index", f"the offices have the indexes {indexes_by_office}")]


class OnlineIndexes:
    """A context manager, during which its operator runs."""

    SCHEMA = ""

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._apply_scripts)

    def __enter__(self) -> None:
        self._thread.start()

    def __exit__(self, *unused: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _apply_scripts(self) -> None:
        script = self._cluster.run_directory / "index.sql"
        for number in range(2, 2 + MAX_SCRIPT_COUNT):
            script.write_text(self._generator.choice(SCRIPTS).format(number, number - 2))
            try:
                self._cluster.run_command("schema", "apply", str(script), "--office", self._cluster.read_head(), office=None)
            except (CommandError, OSError) as error:
                LOG.info("Skipped an index: %s", error)
            if self._is_stopped.wait(INTERVAL_SECONDS):
                return

    def find_violations(self, urls: dict[str, str], _events: list[FaultEvent]) -> list[Violation]:
        """The offices of urls must be connected."""
        repeat_command(self._cluster, self._cluster.read_head(), "wait")
        indexes_by_office = query_digests(urls, INDEXES_SQL)
        LOG.info("The concurrent indexes are: %s", indexes_by_office[self._cluster.read_head()])
        return find_index_violations(indexes_by_office)
