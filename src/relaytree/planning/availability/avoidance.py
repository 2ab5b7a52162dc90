"""The paths from an origin's site that avoid the drained and slow trunks and sites."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.steiner.graph import NO_ARC, Floats, Tree, create_graph
from relaytree.planning.steiner.solver import find_fastest_paths
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import IMPAIRED, UNUSABLE

# By `drain_level`: a trunk costs this many times the highest trunk price more, so only a site with no other path uses
# it, and no traffic moves from one drained resource to another that has none left.
LEVEL_COST_FACTORS = np.array([0.0, 1000.0, 30_000.0, 100_000.0])
_DELAY_MS_PER_COST_FACTOR = 1000.0  # Makes one avoided trunk outweigh the delay of any path.


class Avoidance(NamedTuple):
    """Each array has a value by trunk, for the trees of one root site."""

    levels: NDArray[np.int8]  # The `drain_level` of the trunk, or of the edges of its source site.
    is_closed: NDArray[np.bool_]
    is_preferred: NDArray[np.bool_]  # It is in service, or some site has no path without it.
    is_standby_allowed: NDArray[np.bool_]  # It is preferred, or some site would exceed every channel's bound.


def compute_avoidance(network: Network, root: int, is_usable: NDArray[np.bool_], delays_ms: Floats) -> Avoidance:
    nodes, trunks, channels = network.state.nodes, network.trunks, network.state.channels
    sources, site_count = trunks["source_site"], len(network.topology.sites)
    edges = nodes[nodes["is_edge"] & (nodes["rank"] < UNUSABLE)]
    site_levels, is_site_closed = np.full(site_count, IMPAIRED, np.int8), np.ones(site_count, np.bool_)
    np.minimum.at(site_levels, edges["site"], edges["drain_level"])
    is_site_closed[edges["site"][~edges["is_closed"]]] = False
    site_levels[root], is_site_closed[root] = 0, False  # An origin sends for its own site.
    levels = np.maximum(trunks["drain_level"], site_levels[sources])
    is_closed = trunks["is_closed"] | is_site_closed[sources]

    def find_paths(is_allowed: NDArray[np.bool_], lengths_ms: Floats) -> tuple[Tree, Floats]:
        costs = np.where(is_usable & is_allowed, 0.0, np.inf)
        return find_fastest_paths(create_graph(site_count, sources, trunks["target_site"], costs, lengths_ms), root)

    tree, _ = find_paths(is_usable, delays_ms + _DELAY_MS_PER_COST_FACTOR * LEVEL_COST_FACTORS[levels])
    is_preferred = levels == 0
    is_preferred[tree[tree != NO_ARC]] = True
    is_own_channel = (nodes["site"][channels["origin"]] == root) & ~network.is_channel_removed
    bound_ms = channels["delay_bound_ms"][is_own_channel].max(initial=0)
    fastest_tree, fastest_ms = find_paths(~is_closed, delays_ms)
    late_sites = np.flatnonzero((fastest_ms <= bound_ms) & (find_paths(is_preferred, delays_ms)[1] > bound_ms))
    return Avoidance(levels, is_closed, is_preferred, is_preferred | select_paths(sources, fastest_tree, late_sites))


def select_paths(sources: NDArray[Any], tree: Tree, sites: NDArray[Any]) -> NDArray[np.bool_]:
    """Return, by trunk, whether it lies on the path of `tree` to one of `sites`. `sources` has each trunk's site."""
    is_selected = np.zeros(len(sources), np.bool_)
    while len(trunks := np.setdiff1d(tree[sites], NO_ARC)):
        is_selected[trunks], sites = True, sources[trunks[~is_selected[trunks]]]
    return is_selected
