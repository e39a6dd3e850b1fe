"""Cases for the operator's tools: adoption, recovery, restore, retirement, uninstall, verify and status."""

from harness import Cluster

HUB_A, HUB_B = "hub-1", "hub-2"


class SmallCluster(Cluster):
    """A cluster of the given offices only."""

    def __init__(self, offices, *arguments, **options):
        super().__init__(*arguments, **options)
        self.offices = list(offices)
