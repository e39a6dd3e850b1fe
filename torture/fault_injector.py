"""Injects planned faults into a local cluster."""

import contextlib
import logging
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

from .backends import SIGNALS, hold_commits, hold_row_locks, signal_backends
from .backups import BACKUP_CLASSES
from .connection import connect_cursor
from .failover import PAIR_KINDS, cut_pair
from .fault_events import FaultEvent
from .fault_plan import MOVE_KINDS, PlannedFault
from .local_cluster import CommandError, LocalCluster
from .promotion import PROMOTION_KINDS, promote_office
from .retirement import retire_office

LOG = logging.getLogger(__name__)
# It is valid whichever earlier migrations were skipped or lost.
MIGRATION = "ALTER TABLE {0} DROP IF EXISTS extra; ALTER TABLE {0} ADD extra int NOT NULL DEFAULT 7"
PARENT_SQL = "SELECT parent.name FROM rowship.office child JOIN rowship.office parent ON parent.id = child.parent_id WHERE child.name = %s"


def inject_faults(
    inject: Callable[[PlannedFault], list[FaultEvent]], faults: list[PlannedFault], started_at: float, fault_file: Path
) -> None:
    """Runs each office's faults in order, and returns when all are undone."""

    def inject_office_faults(office: str) -> None:
        for fault in (fault for fault in faults if fault.office == office):
            time.sleep(max(0.0, started_at + fault.offset_seconds - time.time()))
            events = inject(fault)
            with fault_file.open("a") as output:
                output.writelines(event.format_line() for event in events)

    fault_file.touch()
    offices = {fault.office for fault in faults}
    with ThreadPoolExecutor(len(offices) + 1) as threads:
        list(threads.map(inject_office_faults, offices))


def inject_fault(cluster: LocalCluster, fault: PlannedFault) -> list[FaultEvent]:
    if fault.kind in ("restore", "wipe"):
        return replace_disk(cluster, fault)
    if fault.kind in PROMOTION_KINDS:
        migration = PlannedFault(fault.offset_seconds, 0, fault.office, "migration", "item")
        return promote_office(cluster, fault.option, lambda: fault.kind == "promotion" or change_network(cluster, migration))
    if fault.kind == "retirement":
        return retire_office(cluster, fault.office, fault.option)
    if fault.kind in PAIR_KINDS:
        return cut_pair(cluster, fault)
    if fault.kind == "expired_move":
        return move_to_expired_log(cluster, fault)
    started_at = time.time()
    admin_url = cluster.get_admin_url(fault.office)
    is_injected = True
    if fault.kind in ("move", "migration"):
        is_injected = change_network(cluster, fault)
    elif fault.kind in SIGNALS:
        is_injected = signal_backends(admin_url, fault.kind, fault.duration_seconds, random.Random(fault.offset_seconds)) > 0
    elif fault.kind == "held_commit":
        is_injected = hold_commits(admin_url, fault.duration_seconds) > 0
    elif fault.kind == "row_lock":
        is_injected = hold_row_locks(admin_url, fault.duration_seconds, random.Random(fault.offset_seconds)) > 0
    elif fault.kind == "log_expiry":
        expire_logs(cluster, fault)
    elif fault.kind == "upgrade":
        cluster.upgrade_office(fault.office)
    else:
        interrupt_office(cluster, fault)
    return [FaultEvent(fault.office, fault.kind, started_at, time.time())] if is_injected else []


def interrupt_office(cluster: LocalCluster, fault: PlannedFault) -> None:
    process = [] if fault.option == "both" else ["--process", fault.option]
    inject, undo = {
        "kill": (["kill", *process], ["start"]),
        "pause": (["pause", *process], ["resume", *process]),
        "cut": (["link", "cut"], ["link", "heal"]),
        "one_way_cut": (["link", "cut", "--direction", fault.option], ["link", "heal"]),
        "slow": (["link", "slow", "--delay-ms", "200", "--mbit-s", "0.2"], ["link", "heal"]),
    }[fault.kind]
    cluster.control_office(fault.office, *inject)
    time.sleep(fault.duration_seconds)
    cluster.control_office(fault.office, *undo)


def change_network(cluster: LocalCluster, fault: PlannedFault) -> bool:
    """Returns false if the command fails, as it does while the head office is down."""
    try:
        if fault.kind in MOVE_KINDS:
            cluster.run_command("office", "move", fault.office, "--parent", fault.option)
        else:
            script = cluster.run_directory / "migration.sql"
            script.write_text(MIGRATION.format(fault.option))
            cluster.run_command("schema", "apply", str(script))
    except CommandError as error:
        LOG.info("Skipped a %s: %s", fault.kind, error)
        return False
    return True


def set_retention(cluster: LocalCluster, offices: list[str], value: str) -> None:
    for office in offices:
        # An office that has another fault keeps its limits.
        with contextlib.suppress(psycopg2.Error), connect_cursor(cluster.get_admin_url(office)) as cursor:
            cursor.execute(f"UPDATE rowship.retention SET recent_log_bytes = {value}, max_log_bytes = {value}")


def expire_logs(cluster: LocalCluster, fault: PlannedFault) -> None:
    """Both ends of a cut link delete their segments, so each needs a snapshot transfer from the other."""
    offices = [fault.office]
    with contextlib.suppress(psycopg2.OperationalError), connect_cursor(cluster.get_admin_url(fault.office)) as cursor:
        cursor.execute(PARENT_SQL, (fault.office,))
        offices += cursor.fetchone() or []
    cluster.control_office(fault.office, "link", "cut")
    set_retention(cluster, offices, "0")
    time.sleep(fault.duration_seconds)
    cluster.control_office(fault.office, "link", "heal")
    set_retention(cluster, offices, "DEFAULT")


def move_to_expired_log(cluster: LocalCluster, fault: PlannedFault) -> list[FaultEvent]:
    """The new parent has deleted the segments that the office has and those that it lacks, so they share no history sample.

    The head office catches up first. Otherwise the new parent can send that snapshot to the office too, instead of building one.
    """
    office, new_parent = fault.office, fault.option
    started_at = time.time()
    cluster.control_office(new_parent, "link", "cut")
    set_retention(cluster, [office, new_parent], "0")
    time.sleep(fault.duration_seconds)
    moved_at = time.time()
    is_moved = change_network(cluster, fault)
    cut_at = time.time()
    events = [FaultEvent(office, "move", moved_at, cut_at)] if is_moved else []
    cluster.control_office(office, "link", "cut")
    cluster.control_office(new_parent, "link", "heal")
    events.append(FaultEvent(new_parent, "log_expiry", started_at, time.time()))
    time.sleep(fault.duration_seconds / 2)
    cluster.control_office(office, "link", "heal")
    set_retention(cluster, [office, new_parent], "DEFAULT")
    return [*events, FaultEvent(office, "cut", cut_at, time.time())]


def replace_disk(cluster: LocalCluster, fault: PlannedFault) -> list[FaultEvent]:
    """With the option "cut", the office has unshipped edits, and returns while it is still offline.

    With "down", it returns after its children have switched to their fallbacks.
    """
    office, phase_seconds = fault.office, fault.duration_seconds / 3
    backup = BACKUP_CLASSES[fault.backup_kind](cluster, office)
    backup_time = time.time() if fault.kind == "restore" else 0.0
    backup.create_backup()
    events = [FaultEvent(office, "kill", backup_time, time.time())] if fault.backup_kind == "file_copy" else []
    time.sleep(phase_seconds)
    cut_at = time.time()
    if fault.option == "cut":
        cluster.control_office(office, "link", "cut")
    time.sleep(phase_seconds)
    killed_at = time.time()
    backup.destroy_data()
    events.append(FaultEvent(office, fault.kind, killed_at, time.time(), backup_time))
    if fault.option == "down":
        time.sleep(phase_seconds)
    backup.restore_backup()
    backup.start_office()
    events.append(FaultEvent(office, "kill", killed_at, time.time()))
    if fault.option == "cut":
        time.sleep(phase_seconds)
        cluster.control_office(office, "link", "heal")
        events.append(FaultEvent(office, "cut", cut_at, time.time()))
    return events
