"""Stops the head office, promotes a hub, and restarts the old head office while the workload runs."""

import logging
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from psycopg2.extensions import cursor as Cursor

from . import kept_edits
from .checks.history import Violation
from .collect import DIGEST_QUERIES, QUIET_SECONDS, query_digests, query_offices, query_rows, wait_until_equal
from .connection import connect_cursor
from .failover import PAIR_KINDS
from .fault_events import FaultEvent
from .fault_plan import PlannedFault
from .local_cluster import CommandError, LocalCluster

LOG = logging.getLogger(__name__)
OLD_HEAD = "head"
START_SHARE = 0.3
LINK_KINDS = ("cut", "one_way_cut", "slow", "log_expiry")
UNSHIPPED_SECONDS = 1
COMMAND_RETRY_SECONDS = 600
LATE_EDIT_TIMEOUT_SECONDS = 300
PROMOTION_KINDS = ("promotion", "promotion_after_migration")


def add_promotion(faults: list[PlannedFault], new_head: str, duration_seconds: float, kind: str = "promotion") -> list[PlannedFault]:
    """Removes the faults that a retired office or a head office cannot have. The promotion's end is unknown."""
    offset = START_SHARE * duration_seconds
    kept = [PlannedFault(offset, 0, OLD_HEAD, kind, new_head)]
    for fault in faults:
        if fault.office == new_head and fault.option == "cut":
            kept.append(replace(fault, option="connected"))
        elif fault.kind in PAIR_KINDS and fault.option == OLD_HEAD and fault.offset_seconds > offset:
            kept += [replace(fault, option=new_head)] if fault.office != new_head else []
        elif fault.office == OLD_HEAD and fault.kind != "migration":
            kept += [fault] if fault.offset_seconds + fault.duration_seconds < offset else []
        elif not (fault.office == new_head and fault.kind in LINK_KINDS) and (fault.kind, fault.option) != ("expired_move", new_head):
            kept.append(fault)
    return sorted(kept, key=lambda fault: fault.offset_seconds)


def repeat_command(cluster: LocalCluster, office: str, *arguments: str) -> None:
    """The command fails while the office, or one that it needs, has another fault."""
    deadline = time.time() + COMMAND_RETRY_SECONDS
    while True:
        try:
            return cluster.run_command(*arguments, "--office", office, office=office)
        except (CommandError, OSError) as error:
            if time.time() > deadline:
                raise
            LOG.info("Repeating a command: %s", error)
            time.sleep(1)


def promote_office(cluster: LocalCluster, new_head: str, run_without_agent: Callable[[], object]) -> list[FaultEvent]:
    """Late edits rank below all others, so they are refused until the record has its final contents."""
    stopped_at = time.time()
    cluster.control_office(OLD_HEAD, "kill", "--process", "agent")
    run_without_agent()
    time.sleep(UNSHIPPED_SECONDS)
    cluster.control_office(OLD_HEAD, "kill")
    started_at = time.time()
    repeat_command(cluster, new_head, "office", "promote", "--old-head-destroyed", "--ca", str(cluster.directory / "_cluster/ca"))
    events = [FaultEvent(OLD_HEAD, "retirement", stopped_at, started_at), FaultEvent(new_head, "promotion", started_at, time.time())]
    repeat_command(cluster, new_head, "office", "retire", OLD_HEAD, "--refuse-late-edits")
    repeat_command(cluster, new_head, "wait")
    cluster.control_office(OLD_HEAD, "start")
    return [*events, FaultEvent(OLD_HEAD, "kill", stopped_at, time.time())]


def count_event_writes(cursor: Cursor) -> Counter[int]:
    """An office without the replica trigger shows only which events it has."""
    is_audited = query_rows(cursor, "SELECT 1 FROM pg_trigger WHERE tgname = 'record_event'")
    return Counter(row[0] for row in query_rows(cursor, "SELECT event_id FROM audit" if is_audited else "SELECT id FROM event"))


def find_wrong_events(late_events: set[int], write_counts: Counter[int]) -> list[int]:
    return [event for event in late_events if write_counts[event] != 1]


def check_late_edits(cluster: LocalCluster, retired_office: str, head: str, active_urls: dict[str, str]) -> list[Violation]:
    """Each event that only retired_office has must reach all offices once, and no protected row may change.

    Each edit behind a migration that only retired_office has must be kept at all offices.
    """

    def read_event_writes(urls: dict[str, str]) -> dict[str, Counter[int]]:
        return {office: counts or Counter() for office, counts in query_offices(urls, count_event_writes).items()}

    with connect_cursor(cluster.get_admin_url(retired_office)) as cursor:
        if not query_rows(cursor, "SELECT has_rows FROM rowship.local_state")[0][0]:
            LOG.info("%s stopped before its first copy, so it has no late edits", retired_office)
            return []
        # Its clients may have saved no event since it stopped.
        cursor.execute("INSERT INTO event VALUES (-rowship.get_office_id())")
        unmigrated_rows = kept_edits.collect_expected_rows(cursor, active_urls[head])
    old_events = read_event_writes({retired_office: cluster.get_admin_url(retired_office)})[retired_office].keys()
    late_events = old_events - read_event_writes(active_urls)[head].keys()
    counters = query_digests(active_urls, DIGEST_QUERIES["counter"])
    LOG.info("Accepting the late edits of %s, with %d events", retired_office, len(late_events))
    LOG.info("%d rows of %s follow an unshipped migration", len(unmigrated_rows), retired_office)
    cluster.run_command("office", "retire", retired_office, office=head)
    deadline = time.time() + LATE_EDIT_TIMEOUT_SECONDS
    while late_events - read_event_writes(active_urls)[head].keys() and time.time() < deadline:
        time.sleep(1)
    while kept_edits.check_kept_rows(unmigrated_rows, active_urls) and time.time() < deadline:
        time.sleep(1)
    violations = kept_edits.check_kept_rows(unmigrated_rows, active_urls)
    if wait_until_equal(active_urls, QUIET_SECONDS)[0] is None:
        violations.append(Violation("late_edits", "the copies never became equal after the late edits"))
    for office, counts in read_event_writes(active_urls).items():
        if wrong_events := find_wrong_events(late_events, counts):
            violations.append(Violation("late_edits", f"{office} did not write {len(wrong_events)} late events exactly once"))
    if query_digests(active_urls, DIGEST_QUERIES["counter"]) != counters:
        violations.append(Violation("late_edits", "a late edit has changed a protected row"))
    return violations
