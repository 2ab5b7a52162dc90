"""Which trunks the trees of a failover will probably use, before any epoch has planned them."""

import heapq
from collections.abc import Set

from relaytree.controller.failure_detection.timeout_scales import SitePair
from relaytree.model.topology import Topology, Trunk

MAX_DOWNSTREAM_TRUNK_COUNT = 32  # In addition to the trunks that leave the successor's site.


def list_failover_trunks(topology: Topology, root_site: int, lost_trunks: Set[SitePair]) -> list[SitePair]:
    """Return trunks that `root_site` reaches, in one direction each. Those of its cheapest paths are preferred."""
    outgoing_trunks: dict[int, list[Trunk]] = {}
    for trunk in topology.trunks:
        if trunk.sites not in lost_trunks:
            outgoing_trunks.setdefault(trunk.source_site, []).append(trunk)
    first_trunks = [trunk.sites for trunk in outgoing_trunks.get(root_site, ())]
    heap, reached_sites = [(0.0, root_site, root_site)], set[int]()
    tree_trunks, other_trunks = list[SitePair](), list[SitePair]()
    while heap and len(tree_trunks) < MAX_DOWNSTREAM_TRUNK_COUNT:
        price, source_site, site = heapq.heappop(heap)
        if source_site != root_site:
            (other_trunks if site in reached_sites else tree_trunks).append((source_site, site))
        reached_sites.add(site)
        for trunk in outgoing_trunks.pop(site, ()):
            if trunk.target_site not in reached_sites:
                heapq.heappush(heap, (price + trunk.price_per_mbps, site, trunk.target_site))
    return first_trunks + (tree_trunks + other_trunks)[:MAX_DOWNSTREAM_TRUNK_COUNT]
