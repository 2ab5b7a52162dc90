"""The nodes through which a node can reach a frontend when cut trunks separate it from all of them."""

from collections import defaultdict
from typing import NamedTuple

from relaytree.model.topology import Topology

MAX_REMOTE_NEIGHBOR_COUNT = 16
NEIGHBORS_PER_SITE = 2


class Neighbor(NamedTuple):
    name: str
    site: str
    address: str


class NeighborTable:
    def __init__(self, topology: Topology) -> None:
        self._nodes = topology.nodes
        self._site_members: defaultdict[int, list[Neighbor]] = defaultdict(list)
        self._positions: list[int] = []  # Of each node among its site's members.
        for node in topology.nodes:
            self._positions.append(len(self._site_members.get(node.site, ())))
            if node.address is not None and not node.is_removed:
                self._site_members[node.site].append(Neighbor(node.name, topology.sites[node.site].name, node.address))
        self._adjacent_sites: defaultdict[int, dict[int, None]] = defaultdict(dict)  # Ordered by the trunk's delay.
        for trunk in sorted(topology.trunks, key=lambda trunk: trunk.delay_ms):
            for site, other_site in (trunk.sites, trunk.sites[::-1]):
                if other_site in self._site_members:
                    self._adjacent_sites[site][other_site] = None

    def select_neighbors(self, node: int) -> tuple[Neighbor, ...]:
        """Return two nodes of the own site, a node of each adjacent site, nearest first, and a second one of each.

        The nodes of one site get different ones, which spreads their tunnels. A request also makes a neighbor test its
        own connections, and so reaches a whole site in a logarithmic number of steps.
        """
        site, first_position = self._nodes[node].site, NEIGHBORS_PER_SITE * self._positions[node] + 1

        def select_members(sites: list[int]) -> dict[Neighbor, None]:
            groups, positions = (
                [self._site_members[each] for each in sites],
                range(first_position, first_position + NEIGHBORS_PER_SITE),
            )
            return {group[position % len(group)]: None for position in positions for group in groups if group}

        remote_neighbors = select_members(list(self._adjacent_sites[site])[:MAX_REMOTE_NEIGHBOR_COUNT])
        local_neighbors = (each for each in select_members([site]) if each.name != self._nodes[node].name)
        return (*local_neighbors, *list(remote_neighbors)[:MAX_REMOTE_NEIGHBOR_COUNT])
