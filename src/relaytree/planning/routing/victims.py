"""Selects the branches that a preemption may take, in the order of the viewers that their removal would end."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.trials import Pairs, find_flagged_pairs, find_resource_users
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, WAITING, Positions


class Victims(NamedTuple):
    """One row for each served pair and each selected branch of its path."""

    channels: Positions
    edges: Positions
    resources: Positions  # The full one that the branch uses.
    ranks: Positions  # Of the branch, by ascending value.

    @property
    def pairs(self) -> Pairs:
        return self.channels, self.edges

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "Victims":
        return Victims._make(column[is_selected] for column in self)


def select_victims(network: Network, demand: Demand, missing_kbps: NDArray[np.float64], priority: int) -> Victims:
    """Return the least valuable branches that free `missing_kbps` of each resource.

    A branch can be taken if its channel is below `priority`, or has neither a publisher nor an admitted pair there.
    """
    state, channels = network.state, find_resource_users(network, missing_kbps > 0)
    channels = channels[(demand.priorities[channels] < priority) | demand.is_off_air[channels]]
    channels, edges, nodes, resources = _list_paths(
        network, find_flagged_pairs(network, channels, ACTIVE), missing_kbps
    )
    keys = (resources * len(state.channels) + channels) * len(state.nodes) + nodes
    _, first_rows, branches = np.unique(keys, return_index=True, return_inverse=True)
    viewer_counts = np.bincount(branches, demand.count_viewers(channels, edges), len(first_rows))
    is_admitted = np.bincount(branches, state.flags[channels, edges] & WAITING == 0, len(first_rows)) > 0
    branch_channels, branch_resources = channels[first_rows], resources[first_rows]
    priorities, rates_kbps = demand.priorities[branch_channels], state.channels["rate_kbps"][branch_channels]
    is_idle = demand.is_off_air[branch_channels] & ~is_admitted
    # Rate beyond the shortage is no gain.
    values = viewer_counts / np.minimum(rates_kbps, missing_kbps[branch_resources])
    ranks = np.argsort(np.lexsort((values, is_admitted, priorities, ~is_idle)))
    order = np.lexsort((ranks, branch_resources))
    order = order[(is_idle | (priorities < priority))[order]]
    freed_kbps = np.cumsum(rates_kbps[order]) - rates_kbps[order]  # By the preceding branches.
    freed_kbps -= freed_kbps[np.searchsorted(branch_resources[order], branch_resources[order])]
    is_selected = np.zeros(len(first_rows), np.bool_)
    is_selected[order] = freed_kbps < missing_kbps[branch_resources[order]]
    return Victims(channels, edges, resources, ranks[branches]).select_rows(is_selected[branches])


def _list_paths(network: Network, pairs: Pairs, missing_kbps: NDArray[np.float64]) -> Positions:
    """Return the channel, edge, branch target and resource of each use of a full resource by the paths of `pairs`."""
    state, sites = network.state, network.state.nodes["site"]
    (channels, edges), nodes, parts = pairs, pairs[1], [np.empty((4, 0), np.int64)]
    while len(nodes):
        parents = state.parents[channels, nodes].astype(np.int64)
        for resources in (parents, len(sites) + state.hop_indexes[sites[parents], sites[nodes]]):
            parts.append(np.array([channels, edges, nodes, resources])[:, missing_kbps[resources] > 0])
        is_relay = state.nodes["is_edge"][parents]
        channels, edges, nodes = channels[is_relay], edges[is_relay], parents[is_relay]
    return np.concatenate(parts, axis=1)
