"""A rolling upgrade under faults, after which the features of this release are on."""

import logging
import random
import time

from .collect import query_digests
from .fault_plan import PlannedFault, plan_faults
from .local_cluster import CommandError, LocalCluster

LOG = logging.getLogger(__name__)
FINISH_TIMEOUT_SECONDS = 600
HAS_FALLBACKS_SQL = "SELECT EXISTS (SELECT FROM rowship.office_fallback)::text"


def plan_upgrade(
    parents: dict[str, str | None], kinds: list[str], seed: int, duration_seconds: float, mean_gap_seconds: float
) -> list[PlannedFault]:
    """Upgrades the offices in a random order, during the first three quarters of duration_seconds."""
    generator = random.Random(seed)
    upgrades = [PlannedFault(generator.uniform(0, 0.75 * duration_seconds), 0, office, "upgrade", "agent") for office in parents]
    # With the same seed, the next stage would begin with the same faults.
    faults = plan_faults(parents, kinds, generator.getrandbits(32), duration_seconds, mean_gap_seconds)
    return sorted(faults + upgrades, key=lambda fault: fault.offset_seconds)


def finish_upgrade(cluster: LocalCluster) -> None:
    """Returns once every office has its rows and its fallbacks, which the head office publishes after the last upgrade."""
    deadline = time.time() + FINISH_TIMEOUT_SECONDS
    while set((answers := query_digests(cluster.read_urls("admin_url"), HAS_FALLBACKS_SQL)).values()) != {"true"}:
        if time.time() > deadline:
            raise CommandError(f"some offices have no fallbacks {FINISH_TIMEOUT_SECONDS} s after the upgrade: {answers}")
        time.sleep(1)
    LOG.info("Every office is upgraded and has its fallbacks")
