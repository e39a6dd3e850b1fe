"""Draws a schedule of faults from a seed."""

import itertools
import random
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, replace

WEIGHTS = {
    "kill": 4, "pause": 2, "cut": 3, "one_way_cut": 2, "slow": 1, "restore": 2, "wipe": 1, "move": 1,
    "terminate_backend": 2, "kill_backend": 2, "held_commit": 1, "log_expiry": 3, "migration": 1, "row_lock": 3,
    "expired_move": 2,
}
# A further default kind would change the plan of each seed.
DEFAULT_KINDS = [kind for kind in WEIGHTS if kind not in ("row_lock", "expired_move")]
MOVE_KINDS = ("move", "expired_move")
BACKUP_KINDS = ("file_copy", "base_backup", "dump", "new_timeline")
MIGRATED_TABLES = ["entry", "item", "label", "counter", "plain_cell", "partitioned_cell", "parcel", "tag"]
MIN_DURATION_SECONDS = 2
MAX_DURATION_SECONDS = 20
# A rebuild must fit into a held commit, and the agent deletes small amounts of its log only every 15 seconds.
FIXED_DURATION_SECONDS = {"held_commit": 20, "log_expiry": 20, "expired_move": 20, "move": 0, "migration": 0}
CORRELATED_LOSS_PROBABILITY = 0.75


@dataclass(frozen=True)
class PlannedFault:
    """option is a process, a direction, a new parent, a table, or whether a disk is lost behind a cut link."""

    offset_seconds: float
    duration_seconds: float
    office: str
    kind: str
    option: str
    backup_kind: str = "none"


def plan_faults(
    parents: dict[str, str | None], kinds: list[str], seed: int, duration_seconds: float, mean_gap_seconds: float,
    partial_offices: Collection[str] = (),
) -> list[PlannedFault]:
    """Starts with one fault of each kind, so that a short run has all. One office has one fault at a time."""
    if not set(kinds) <= set(WEIGHTS):
        raise ValueError(f"the fault kinds are {kinds}, expected some of {', '.join(WEIGHTS)}")
    generator = random.Random(seed)
    parents = dict(parents)
    hubs = [office for office, parent in parents.items() if parent == "head"]
    busy_until = dict.fromkeys(parents, 0.0)
    faults: list[PlannedFault] = []
    remaining_kinds = generator.sample(kinds, len(kinds))
    backup_kinds = itertools.cycle(BACKUP_KINDS)
    offset = 1.0
    while kinds and offset < duration_seconds - MIN_DURATION_SECONDS:
        if not remaining_kinds:
            remaining_kinds = [kind for kind in kinds for _ in range(WEIGHTS[kind])]
            generator.shuffle(remaining_kinds)
        idle_parents = {office: parent for office, parent in parents.items() if busy_until[office] < offset}
        if kind := next((kind for kind in remaining_kinds if list_targets(kind, idle_parents)), None):
            remaining_kinds.remove(kind)
            office = generator.choice(list_targets(kind, idle_parents))
            option = generator.choice(list_options(kind, parents[office], hubs))
            if kind == "migration" and partial_offices:
                option = generator.choice((option, "shipment"))
            duration = min(generator.uniform(MIN_DURATION_SECONDS, MAX_DURATION_SECONDS), duration_seconds - offset)
            duration = min(FIXED_DURATION_SECONDS.get(kind, duration), duration_seconds - offset)
            if kind in MOVE_KINDS:
                parents[office] = option
            drawn = [PlannedFault(offset, duration, office, kind, option)]
            idle_children = [child for child, parent in idle_parents.items() if parent == office]
            if kind in ("restore", "wipe") and idle_children and generator.random() < CORRELATED_LOSS_PROBABILITY:
                drawn.append(PlannedFault(offset, duration, generator.choice(idle_children), kind, "connected"))
            elif kind == "held_commit":
                drawn.append(PlannedFault(offset, 0, generator.choice(idle_children), "wipe", "connected"))
            busy_until.update((fault.office, offset + duration + MIN_DURATION_SECONDS) for fault in drawn)
            faults += [replace(fault, backup_kind=next(backup_kinds)) if kind == "restore" else fault for fault in drawn]
        offset += generator.expovariate(1 / mean_gap_seconds)
    return keep_one_copy(faults, [office for office in parents if office not in partial_offices])


def keep_one_copy(faults: list[PlannedFault], offices: list[str]) -> list[PlannedFault]:
    """Leaves one office without wipes, because slow rebuilds could otherwise destroy every copy."""
    wipe_counts = Counter(fault.office for fault in faults if fault.kind == "wipe")
    kept_office = min(reversed(offices), key=lambda office: wipe_counts[office])
    return [fault for fault in faults if (fault.office, fault.kind) != (kept_office, "wipe")]


def list_targets(kind: str, idle_parents: dict[str, str | None]) -> list[str]:
    """idle_parents has the parent of each idle office. During a held commit, a child of the office is rebuilt."""
    if kind == "held_commit":
        return [office for office in idle_parents if office in idle_parents.values()]
    return [office for office, parent in idle_parents.items() if can_inject(kind, parent)]


def can_inject(kind: str, parent: str | None) -> bool:
    if kind == "migration":
        return parent is None
    if kind in MOVE_KINDS:
        return parent not in (None, "head")
    return parent is not None or kind not in ("cut", "one_way_cut", "slow", "log_expiry")


def list_options(kind: str, parent: str | None, hubs: list[str]) -> list[str]:
    if kind in ("kill", "pause"):
        return ["agent", "database", "both"]
    if kind == "migration":
        return MIGRATED_TABLES
    if kind == "one_way_cut":
        return ["up", "down"]
    if kind in MOVE_KINDS:
        return [hub for hub in hubs if hub != parent]
    if kind in ("restore", "wipe") and parent:
        return ["connected", "cut"]
    return ["both"]
