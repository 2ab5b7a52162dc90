"""Makes the edges of a large lost site return together. Sans-I/O; see journal/site-loss-repair.md.

The first edges to return become the relays of all popular channels, and keep that work when the others follow.
"""

from collections.abc import Sequence, Set

from relaytree.controller.timing import SITE_RETURN_TIMEOUT_S
from relaytree.model.topology import Node

MIN_SITE_NODE_COUNT = 12


class SiteReturns:
    def __init__(self) -> None:
        self.answer_times_s: dict[int, float] = {}  # By lost node that has answered a ping, the earliest first.

    def pop_returned_nodes(
        self, nodes: Sequence[Node], site_nodes: Sequence[Sequence[int]], lost_nodes: Set[int], now_s: float
    ) -> set[int]:
        """Return the nodes that have answered, except the edges of a large site whose majority may still follow."""
        is_site_due: dict[int, bool] = {}
        returned_nodes = set()
        for node, time_s in self.answer_times_s.items():
            if (site := nodes[node].site) not in is_site_due:
                members = site_nodes[site]
                silent_count = sum(each in lost_nodes and each not in self.answer_times_s for each in members)
                is_awaited = len(members) >= MIN_SITE_NODE_COUNT and 2 * silent_count > len(members)
                is_site_due[site] = not is_awaited or now_s >= time_s + SITE_RETURN_TIMEOUT_S
            if is_site_due[site] or nodes[node].role != "edge":
                returned_nodes.add(node)
        for node in returned_nodes:
            del self.answer_times_s[node]
        return returned_nodes
