"""Plans and injects the faults that make offices use their fallbacks."""

import itertools
import random
import time
from collections.abc import Collection

from .fault_events import FaultEvent
from .fault_plan import BACKUP_KINDS, MIN_DURATION_SECONDS, PlannedFault, keep_one_copy
from .local_cluster import LocalCluster

SCENARIOS = ("old_disk", "two_hubs", "empty_disk", "flapping_link", "parent_cut")
PAIR_KINDS = ("flapping_link", "parent_cut")
# A third of it exceeds the time that a silent uplink takes to be replaced.
DURATION_SECONDS = 18
GAP_SECONDS = 6
FLAP_SECONDS = (1, 6)


def add_failovers(
    faults: list[PlannedFault], parents: dict[str, str | None], seed: int, duration_seconds: float, partial_offices: Collection[str] = ()
) -> list[PlannedFault]:
    """Runs the scenarios in turn, and drops each other fault that would delay one at the same office."""
    generator = random.Random(seed)
    hubs = [office for office, parent in parents.items() if parent == "head"]
    children = [office for office, parent in parents.items() if parent]
    added: list[PlannedFault] = []
    offsets = range(1, int(duration_seconds) - DURATION_SECONDS + 1, DURATION_SECONDS + GAP_SECONDS)
    for offset, scenario in zip(offsets, itertools.cycle(SCENARIOS)):
        if scenario == "two_hubs":
            added += [PlannedFault(offset, DURATION_SECONDS, hub, generator.choice(["kill", "pause"]), "both") for hub in generator.sample(hubs, 2)]
        elif scenario == "old_disk":
            added.append(PlannedFault(offset, DURATION_SECONDS, generator.choice(hubs), "restore", "down", generator.choice(BACKUP_KINDS)))
        elif scenario == "empty_disk":
            added.append(PlannedFault(offset, DURATION_SECONDS, generator.choice(hubs), "wipe", "down"))
        else:
            for office in generator.sample(children, 2):
                added.append(PlannedFault(offset, DURATION_SECONDS, office, scenario, str(parents[office])))
    kept = [fault for fault in faults if not any(overlaps(fault, other) for other in added)]
    full_offices = [office for office in parents if office not in partial_offices]
    return keep_one_copy(sorted(kept + added, key=lambda fault: fault.offset_seconds), full_offices)


def overlaps(fault: PlannedFault, other: PlannedFault) -> bool:
    return (
        fault.office == other.office
        and fault.offset_seconds < other.offset_seconds + other.duration_seconds + MIN_DURATION_SECONDS
        and other.offset_seconds < fault.offset_seconds + fault.duration_seconds + MIN_DURATION_SECONDS
    )


def cut_pair(cluster: LocalCluster, fault: PlannedFault) -> list[FaultEvent]:
    """Cuts only the connections to the office in fault.option, in random directions. A flapping link does so repeatedly."""
    generator = random.Random(f"{fault.office} {fault.offset_seconds}")
    started_at = time.time()
    while (remaining_seconds := started_at + fault.duration_seconds - time.time()) > 0:
        direction = generator.choice(["up", "down", "both"])
        cluster.control_office(fault.office, "link", "cut", "--peer", fault.option, "--direction", direction)
        time.sleep(generator.uniform(*FLAP_SECONDS) if fault.kind == "flapping_link" else remaining_seconds)
        cluster.control_office(fault.office, "link", "heal", "--peer", fault.option)
        time.sleep(generator.uniform(*FLAP_SECONDS) / 2 if fault.kind == "flapping_link" else 0)
    return [FaultEvent(fault.office, "cut", started_at, time.time())]
