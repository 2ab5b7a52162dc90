"""Which nodes and trunks the primary routes of a plan depend on. The planner and `drain` use the same answer."""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE, PRIMARY_SOURCE, PRIMARY_TREE
from relaytree.model.plan import Plan


def find_route_senders(plan: Plan) -> NDArray[np.bool_]:
    """Return, by [site, node], whether the node is a primary parent of an edge of the site, with or without viewers.

    A lost edge depends on no parent. Drained edges of one site may relay to each other, so that does not count either.
    """
    nodes = plan.topology.nodes
    is_present = np.array([not channel.is_removed for channel in plan.topology.channels], np.bool_)
    is_receiver = np.array([node.role == "edge" and not node.is_removed for node in nodes], np.bool_)
    is_receiver[list(plan.lost_nodes)] = False
    is_in_service = is_receiver.copy()
    is_in_service[list(plan.directives.drained_nodes)] = False
    is_sender = np.zeros((len(plan.routes), len(nodes) + 1), np.bool_)  # The last column is for NO_NODE and INGRESS.
    for site, site_nodes in enumerate(map(list, plan.topology.group_nodes_by_site())):
        if is_receiver[site_nodes].any():
            trees, sources = plan.routes[site, :, PRIMARY_TREE], plan.routes[site, :, PRIMARY_SOURCE]
            is_routed = is_present & (trees != NO_NODE)
            local_trees = plan.local_trees[site][np.flatnonzero(np.bincount(trees[is_routed]))]
            is_sender[site].put(sources[is_routed], True, mode="clip")
            is_sender[site].put(local_trees[:, is_in_service[site_nodes]], True, mode="clip")
    return is_sender[:, :-1]
