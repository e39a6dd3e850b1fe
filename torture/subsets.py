"""Switches row subsets on in a network that has started with release 0.3.0."""

import logging

from .local_cluster import LocalCluster
from .promotion import OLD_HEAD, repeat_command

LOG = logging.getLogger(__name__)


def enable_subsets(cluster: LocalCluster, parents: dict[str, str | None], subscriptions: dict[str, set[int]]) -> None:
    """Replicates the scoped table, and adds the partial depots. Returns once every office has run that migration."""
    repeat_command(cluster, OLD_HEAD, "table", "add", "shipment", "--scope", "from_site,to_site")
    for office, sites in subscriptions.items():
        cluster.add_office(office, "--parent", str(parents[office]), "--subscription", ",".join(map(str, sorted(sites))))
    repeat_command(cluster, OLD_HEAD, "wait")
    LOG.info("The partial depots have joined")
