"""Notices that a whole large site has become silent. See journal/whole-network-cpu.md.

No spare is reserved for the loss of a site, so its children wait for a verdict and an epoch. They suspect a sparse link
only after 450 ms. The site's nodes send their periodic messages at random phases, so a frontend misses some far sooner.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from relaytree.controller.frontend.distributor import NodeSession
from relaytree.controller.timing import TICK_INTERVAL_S
from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.plan import Plan, sort_distinct
from relaytree.model.topology import Node

# In a smaller site, this many messages are overdue no sooner than a child suspects its parent.
MIN_SESSION_COUNT, OVERDUE_SESSION_COUNT = 12, 4
_OVERDUE_SILENCE_S = REPORT_INTERVAL_S + 2 * TICK_INTERVAL_S
_MIN_SITE_SILENCE_S = 4 * TICK_INTERVAL_S


def list_child_nodes(plan: Plan, site: int) -> list[int]:
    """Return the nodes of other sites that have an open link from `site`."""
    is_member, links = np.array([node.site == site for node in plan.topology.nodes]), plan.links
    is_child = is_member[links["source"]] & ~is_member[links["target"]] & (links["limit_kbps"] > 0)
    nodes: list[int] = sort_distinct(links["target"][is_child]).tolist()
    return nodes


class SilentSiteDetector:
    def __init__(self) -> None:
        self._silent_sites: set[int] = set()

    def find_suspects(self, sessions: Mapping[int, NodeSession], nodes: Sequence[Node], now_s: float) -> list[int]:
        """Return some overdue nodes of each site that has become silent since the previous call."""
        min_time_s, overdue_nodes = now_s - _OVERDUE_SILENCE_S, defaultdict(list)
        for node in [node for node, session in sessions.items() if session.periodic_time_s < min_time_s]:
            overdue_nodes[nodes[node].site].append(node)
        # If most overdue nodes are in other sites, this frontend or its own path is probably the cause.
        min_count = max(OVERDUE_SESSION_COUNT, sum(map(len, overdue_nodes.values())) // 2 + 1)
        times_s = {site: list[float]() for site, overdue in overdue_nodes.items() if len(overdue) >= min_count}
        for node, session in sessions.items() if times_s else ():
            if (site := nodes[node].site) in times_s:
                times_s[site].append(session.last_message_time_s)
        previous_sites, self._silent_sites = self._silent_sites, set()
        for site, site_times_s in times_s.items():
            if len(site_times_s) >= MIN_SESSION_COUNT and max(site_times_s) < now_s - _MIN_SITE_SILENCE_S:
                self._silent_sites.add(site)
        new_sites = sorted(self._silent_sites - previous_sites)
        return [node for site in new_sites for node in overdue_nodes[site][:OVERDUE_SESSION_COUNT]]
