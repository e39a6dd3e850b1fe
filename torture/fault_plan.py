"""Draws a schedule of faults from a seed."""

import random
from dataclasses import dataclass

WEIGHTS = {
    "kill": 4, "pause": 2, "cut": 3, "one_way_cut": 2, "slow": 1, "restore": 2, "wipe": 1, "move": 1,
    "terminate_backend": 2, "kill_backend": 2,
}
MIN_DURATION_SECONDS = 2
MAX_DURATION_SECONDS = 20
CORRELATED_LOSS_PROBABILITY = 0.75


@dataclass(frozen=True)
class PlannedFault:
    """option is a process, a direction, a new parent, or whether a disk is lost behind a cut link."""

    offset_seconds: float
    duration_seconds: float
    office: str
    kind: str
    option: str


def plan_faults(
    parents: dict[str, str | None], kinds: list[str], seed: int, duration_seconds: float, mean_gap_seconds: float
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
    offset = 1.0
    while kinds and offset < duration_seconds - MIN_DURATION_SECONDS:
        if not remaining_kinds:
            remaining_kinds = [kind for kind in kinds for _ in range(WEIGHTS[kind])]
            generator.shuffle(remaining_kinds)
        kind = remaining_kinds[-1]
        offices = [office for office in parents if busy_until[office] < offset and can_inject(kind, parents[office])]
        if offices:
            remaining_kinds.pop()
            office = generator.choice(offices)
            option = generator.choice(list_options(kind, parents[office], hubs))
            duration = min(generator.uniform(MIN_DURATION_SECONDS, MAX_DURATION_SECONDS), duration_seconds - offset)
            if kind == "move":
                parents[office], duration = option, 0
            drawn = [PlannedFault(offset, duration, office, kind, option)]
            idle_children = [child for child in parents if parents[child] == office and busy_until[child] < offset]
            if kind in ("restore", "wipe") and idle_children and generator.random() < CORRELATED_LOSS_PROBABILITY:
                drawn.append(PlannedFault(offset, duration, generator.choice(idle_children), kind, "connected"))
            busy_until.update((fault.office, offset + duration + MIN_DURATION_SECONDS) for fault in drawn)
            faults += drawn
        offset += generator.expovariate(1 / mean_gap_seconds)
    return faults


def can_inject(kind: str, parent: str | None) -> bool:
    if kind == "move":
        return parent not in (None, "head")
    return parent is not None or kind not in ("cut", "one_way_cut", "slow")


def list_options(kind: str, parent: str | None, hubs: list[str]) -> list[str]:
    if kind in ("kill", "pause"):
        return ["agent", "database", "both"]
    if kind == "one_way_cut":
        return ["up", "down"]
    if kind == "move":
        return [hub for hub in hubs if hub != parent]
    if kind in ("restore", "wipe") and parent:
        return ["connected", "cut"]
    return ["both"]
