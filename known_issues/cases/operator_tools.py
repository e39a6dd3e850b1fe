"""Cases for the operator's tools: adoption, recovery, restore, retirement, uninstall, verify and status."""

from harness import DEPOT_A, CheckFailed, Cluster, wait_until

HUB_A, HUB_B = "hub-1", "hub-2"
BRANCH = ["head", HUB_A, DEPOT_A]


def poll_condition(predicate, timeout_seconds):
    """Returns whether predicate became true. It is for steps that a correct build may skip or postpone."""
    try:
        return bool(wait_until(predicate, "an optional step", timeout_seconds))
    except CheckFailed:
        return False


class SmallCluster(Cluster):
    """A cluster of the given offices only."""

    def __init__(self, offices, *arguments, **options):
        super().__init__(*arguments, **options)
        self.offices = list(offices)
