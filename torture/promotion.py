"""Stops the head office, promotes a hub, and restarts the old head office while the workload runs."""

import logging
import time
from collections import Counter
from dataclasses import replace

from psycopg2.extensions import cursor as Cursor

from .checks.history import Violation
from .collect import DIGEST_QUERIES, QUIET_SECONDS, query_digests, query_offices, query_rows, wait_until_equal
from .connection import connect_cursor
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


def add_promotion(faults: list[PlannedFault], new_head: str, duration_seconds: float) -> list[PlannedFault]:
    """Removes the faults that a retired office or a head office cannot have. The promotion's end is unknown."""
    offset = START_SHARE * duration_seconds
    kept = [PlannedFault(offset, 0, OLD_HEAD, "promotion", new_head)]
    for fault in faults:
        if fault.office == new_head and fault.option == "cut":
            kept.append(replace(fault, option="connected"))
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


def promote_office(cluster: LocalCluster, new_head: str) -> list[FaultEvent]:
    """Late edits rank below all others, so they are refused until the record has its final contents."""
    stopped_at = time.time()
    cluster.control_office(OLD_HEAD, "kill", "--process", "agent")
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


def check_late_edits(cluster: LocalCluster, new_head: str, active_urls: dict[str, str]) -> list[Violation]:
    """Each event that only the old head office has must reach all offices once, and no protected row may change."""

    def read_event_writes(urls: dict[str, str]) -> dict[str, Counter[int]]:
        return {office: counts or Counter() for office, counts in query_offices(urls, count_event_writes).items()}

    with connect_cursor(cluster.get_admin_url(OLD_HEAD)) as cursor:
        if not query_rows(cursor, "SELECT has_rows FROM rowship.local_state")[0][0]:
            LOG.info("The old head office stopped before its first copy, so it has no late edits")
            return []
        # Its clients may have saved no event since it stopped.
        cursor.execute("INSERT INTO event VALUES (-1)")
    old_events = read_event_writes({OLD_HEAD: cluster.get_admin_url(OLD_HEAD)})[OLD_HEAD].keys()
    late_events = old_events - read_event_writes(active_urls)[new_head].keys()
    counters = query_digests(active_urls, DIGEST_QUERIES["counter"])
    LOG.info("Accepting the late edits, with %d events", len(late_events))
    cluster.run_command("office", "retire", OLD_HEAD, office=new_head)
    deadline = time.time() + LATE_EDIT_TIMEOUT_SECONDS
    while late_events - read_event_writes(active_urls)[new_head].keys() and time.time() < deadline:
        time.sleep(1)
    violations = []
    if wait_until_equal(active_urls, QUIET_SECONDS)[0] is None:
        violations.append(Violation("late_edits", "the copies never became equal after the late edits"))
    for office, counts in read_event_writes(active_urls).items():
        if wrong_events := [event for event in late_events if counts[event] != 1]:
            violations.append(Violation("late_edits", f"{office} did not write {len(wrong_events)} late events exactly once"))
    if query_digests(active_urls, DIGEST_QUERIES["counter"]) != counters:
        violations.append(Violation("late_edits", "a late edit has changed a protected row"))
    return violations
