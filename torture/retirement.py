"""Stops a hub or a depot, moves its children, retires it, and restarts it while the workload runs."""

import contextlib
import time

import psycopg2

from .collect import query_rows
from .connection import connect_cursor
from .fault_events import FaultEvent
from .fault_plan import MOVE_KINDS, PlannedFault
from .local_cluster import CommandError, LocalCluster
from .promotion import COMMAND_RETRY_SECONDS, UNSHIPPED_SECONDS, repeat_command

START_SHARE = 0.6
CHILDREN_SQL = "SELECT child.name FROM rowship.office child JOIN rowship.office parent ON parent.id = child.parent_id WHERE parent.name = '{}'"


def add_retirement(faults: list[PlannedFault], office: str, head: str, duration_seconds: float) -> list[PlannedFault]:
    """Removes the faults that a retired office cannot have. head is the head office at the end of the run."""
    offset = START_SHARE * duration_seconds
    kept = [
        fault
        for fault in faults
        if fault.offset_seconds + fault.duration_seconds < offset or not (fault.office == office or fault.kind in MOVE_KINDS and fault.option == office)
    ]
    return sorted([*kept, PlannedFault(offset, 0, office, "retirement", head)], key=lambda fault: fault.offset_seconds)


def retire_office(cluster: LocalCluster, office: str, head: str) -> list[FaultEvent]:
    """The office's link is cut first, so that a hub's last edits survive only at its children."""
    # A promotion needs this office's answer.
    deadline = time.time() + COMMAND_RETRY_SECONDS
    while cluster.read_head() != head:
        if time.time() > deadline:
            raise CommandError(f"{head} was not promoted within {COMMAND_RETRY_SECONDS} s")
        time.sleep(1)
    stopped_at = time.time()
    cluster.control_office(office, "link", "cut")
    time.sleep(UNSHIPPED_SECONDS)
    cluster.control_office(office, "kill")
    events = [FaultEvent(office, "retirement", stopped_at, time.time())]
    cluster.control_office(office, "link", "heal")
    deadline = time.time() + COMMAND_RETRY_SECONDS
    while not try_retirement(cluster, office, head, events):
        if time.time() > deadline:
            raise CommandError(f"{office} was not retired within {COMMAND_RETRY_SECONDS} s")
        time.sleep(1)
    repeat_command(cluster, head, "wait")
    cluster.control_office(office, "start")
    return [*events, FaultEvent(office, "kill", stopped_at, time.time())]


def try_retirement(cluster: LocalCluster, office: str, head: str, events: list[FaultEvent]) -> bool:
    """Fails while head has another fault. Appends the children's moves to events."""
    with contextlib.suppress(CommandError, OSError, psycopg2.Error):
        with connect_cursor(cluster.get_admin_url(head)) as cursor:
            children = [row[0] for row in query_rows(cursor, CHILDREN_SQL.format(office))]
        for child in children:
            moved_at = time.time()
            cluster.run_command("office", "move", child, "--parent", head, "--office", head, office=head)
            events.append(FaultEvent(child, "move", moved_at, time.time()))
        cluster.run_command("office", "retire", office, "--refuse-late-edits", "--office", head, office=head)
        return True
    return False
