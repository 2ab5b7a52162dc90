"""Whether a site receives frames from a node, in which case it would report that node's silence."""

from collections.abc import Mapping

import numpy as np

from relaytree.controller.report_table import compute_current_demand
from relaytree.model.control_messages import SequencedReport
from relaytree.model.plan import Plan, compute_parents, select_used_parents

_MAX_CHANNEL_COUNT = 256  # The search runs on the leader's event loop.


def has_child_in_site(plan: Plan, reports: Mapping[int, SequencedReport], node: int, site: int) -> bool:
    """Return whether the plan sends a channel that `site` watches from `node` directly to that site."""
    nodes, links = plan.topology.nodes, plan.links
    targets = links["target"][(links["source"] == node) & (links["limit_kbps"] > 0)].tolist()
    if not (targets := [target for target in targets if nodes[target].site == site]):
        return False
    edges = set(plan.topology.group_nodes_by_site()[site]) & reports.keys() - plan.lost_nodes
    demand = compute_current_demand([reports[edge] for edge in edges])
    watched_channels = [each for each in np.unique(demand.channels).tolist() if each < len(plan.topology.channels)]
    if nodes[node].role == "origin":
        watched_channels = [each for each in watched_channels if plan.get_active_origin(each) == node]
    channels = np.array(watched_channels[:_MAX_CHANNEL_COUNT], np.intp)
    is_selected = np.isin(demand.channels, channels)
    rows = np.searchsorted(channels, demand.channels[is_selected])
    parents = select_used_parents(compute_parents(plan, channels), rows, demand.edges[is_selected])
    return bool((parents[:, targets] == node).any())
