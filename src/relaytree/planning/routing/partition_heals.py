"""Returns the edges that were partitioned to their sites' local trees, and changes no other branch."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, DRAINED


def compute_healed_routes(network: Network, channels: NDArray[Any], healed_edges: NDArray[Any]) -> NDArray[np.uint16]:
    """Return `State.parents[channels]`, with each of `healed_edges` below its site's relay if that is another edge."""
    state, rows = network.state, np.arange(len(channels))
    parents, sites, lanes = state.parents[channels], state.nodes["site"], state.channels["lane"][channels]
    can_relay = ~state.nodes["is_partitioned"] & (state.nodes["rank"] < DRAINED)
    can_relay[healed_edges] = False
    for edge in healed_edges.tolist():
        site = sites[edge]
        edges = state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]
        is_active = state.flags[np.ix_(channels, edges)] & ACTIVE != 0
        is_ingress = is_active & ~np.isin(parents[:, edges], edges)
        is_relay = is_ingress & can_relay[edges]
        relays, lane_parents = edges[is_relay.argmax(axis=1)], state.lane_parents[lanes, edge]
        # A further relay of the lane may receive from the healed edge, unless it is the gateway's child.
        is_on_lane = state.channels["follows_lane"][channels] & (lane_parents < INGRESS)
        is_on_lane &= parents[rows, lane_parents * is_on_lane] == relays
        is_moved = is_relay.any(axis=1) & is_ingress[:, edges == edge].any(axis=1)
        parents[is_moved, edge] = np.where(is_on_lane, lane_parents, relays)[is_moved]
        can_relay[edge] = state.nodes["rank"][edge] < DRAINED
    return np.asarray(parents)
