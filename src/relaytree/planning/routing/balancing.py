"""Solves all site trees together when a first plan has filled its trunks. See journal/tight-backbones.md.

Channels that are routed in turn take cheap detours, keep off the standby plane's trunks, and so leave no capacity for
the last ones. Here the trees may overload a trunk, and an augmented Lagrangian raises its cost until they fit.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.routing.congestion import CongestionResolver
from relaytree.planning.routing.refusals import count_unserved_viewers
from relaytree.planning.routing.tree_editor import Batch, TreeEditor
from relaytree.planning.steiner.graph import NO_ARC, Floats, Tree
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import Indexes

# Each round measures the trunks' burst headroom again, and passes over all channels in batches.
_MAX_ROUND_COUNT, _MAX_PASS_COUNT, _BATCH_COUNT = 4, 10, 32
# The rest of a trunk is for the error in that headroom.
_TARGET_UTILIZATION = 0.985
_PENALTY_FACTOR = 10.0  # An overload of the whole capacity costs this many median prices.
# `CongestionResolver.negotiate_capacity`, which moves single channels, suffices for fewer channels or unserved pairs.
_MIN_CHANNEL_COUNT, _MIN_UNSERVED_COUNT = 128, 32
_SEED = 1


def requires_balancing(network: Network, resolver: CongestionResolver) -> bool:
    """Return whether many pairs lack capacity, and a trunk with traffic is full."""
    trunks, max_rate_kbps = network.trunks, network.state.channels["rate_kbps"].max(initial=0)
    is_full = (trunks["used_kbps"] > 0) & (trunks["used_kbps"] + max_rate_kbps > trunks["capacity_kbps"])
    if len(network.state.channels) < _MIN_CHANNEL_COUNT or not is_full.any():
        return False
    return bool(
        network.state.channels["unserved_count"][resolver.find_congested_channels()].sum() >= _MIN_UNSERVED_COUNT
    )


def balance_trunks(
    network: Network, graph: SiteGraph, editor: TreeEditor, resolver: CongestionResolver, channels: Indexes
) -> None:
    """Route `channels`, which are not live and are in order of priority, again. The best result is kept."""
    round_count = min(graph.search_count // (len(channels) * _MAX_PASS_COUNT), _MAX_ROUND_COUNT)
    if round_count == 0:
        return
    # Serving a viewer precedes the margin for a busy host, which forbids most detours.
    hop_margin_ms, graph.hop_margin_ms = graph.hop_margin_ms, 0.0
    graph.update_arcs()
    search = _TreeSearch(network, graph, editor, editor.describe_channels(channels))
    best_count, best_parents = count_unserved_viewers(network, channels), _copy_routes(network, channels)
    for _ in range(round_count):
        trees = search.improve_trees()
        editor.admit_channels(channels, mask=0)
        for rows in np.array_split(np.arange(len(channels)), min(_BATCH_COUNT, len(channels))):
            graph.update_costs()
            editor.apply_trees(channels[rows], trees[rows])
        resolver.route_around_full_resources(channels)
        if (count := count_unserved_viewers(network, channels)) < best_count:
            best_count, best_parents = count, _copy_routes(network, channels)
        if count == 0:
            break
    if count > best_count:
        editor.admit_channels(channels, mask=0)
        editor.restore_routes(channels, best_parents)
    graph.hop_margin_ms = hop_margin_ms
    graph.update_arcs()


def _copy_routes(network: Network, channels: Indexes) -> NDArray[np.uint16]:
    return np.array([network.copy_active_routes(channel) for channel in channels])


class _TreeSearch:
    """The trees of `batch`, their mean rates by trunk, and the trunks' multipliers. It changes no route."""

    def __init__(self, network: Network, graph: SiteGraph, editor: TreeEditor, batch: Batch) -> None:
        self._network, self._editor, self._batch, self._rng = network, editor, batch, np.random.default_rng(_SEED)
        self._rates_kbps, trunks = network.state.channels["rate_kbps"][batch.channels], network.trunks
        is_closed = trunks["capacity_kbps"] < self._rates_kbps.min()
        self._prices = np.where(is_closed, np.inf, graph.prices * graph.trunk_factors)
        self._penalty = _PENALTY_FACTOR * float(np.median(trunks["price"]) or graph.price_scale)
        self._multipliers, self._loads_kbps, self._capacities_kbps = np.zeros((3, len(trunks)))
        rows, sites = np.nonzero(batch.trees != NO_ARC)
        np.add.at(self._loads_kbps, batch.trees[rows, sites], self._rates_kbps[rows])

    def improve_trees(self) -> Tree:
        """Return trees that fit the trunks beside their current share of burst headroom, or nearly."""
        trunks, links, trees = self._network.trunks, self._network.links, self._batch.trees
        mean_kbps = np.bincount(links["hop"], links["rate_kbps"], len(trunks))[: len(trunks)]
        self._capacities_kbps = (trunks["capacity_kbps"] * (mean_kbps + 1) / (trunks["used_kbps"] + 1)).clip(1)
        for _ in range(_MAX_PASS_COUNT):
            for rows in np.array_split(self._rng.permutation(len(trees)), min(_BATCH_COUNT, len(trees))):
                costs = self._prices + self._compute_surcharges()
                batch = Batch._make(values[rows] for values in self._batch)
                new_trees = self._editor.solve_trees(costs, batch, 1, is_standby_avoided=False)[0]
                for index in np.flatnonzero((new_trees != batch.trees).any(axis=1)):
                    self._try_tree(rows[index], new_trees[index])
            self._multipliers = self._compute_surcharges()
            if (self._loads_kbps <= (1 + _TARGET_UTILIZATION) / 2 * self._capacities_kbps).all():
                break
        return trees

    def _compute_surcharges(self, trunks: Indexes | slice = slice(None), added_kbps: float = 0.0) -> Floats:
        utilizations = (self._loads_kbps[trunks] + added_kbps) / self._capacities_kbps[trunks]
        return np.asarray((self._multipliers[trunks] + self._penalty * (utilizations - _TARGET_UTILIZATION)).clip(0))

    def _try_tree(self, row: int, tree: Tree) -> None:
        """Adopt `tree` if it reaches more terminals, or is still cheaper after the earlier moves of its batch."""
        old_tree, rate_kbps, is_terminal = self._batch.trees[row], self._rates_kbps[row], self._batch.is_terminal[row]
        is_changed = tree != old_tree
        added, removed = tree[is_changed & (tree != NO_ARC)], old_tree[is_changed & (old_tree != NO_ARC)]
        new_cost = (self._prices[added] + self._compute_surcharges(added, rate_kbps / 2)).sum()
        old_cost = (self._prices[removed] + self._compute_surcharges(removed, -rate_kbps / 2)).sum()
        new_count, old_count = (np.count_nonzero(arcs[is_terminal] == NO_ARC) for arcs in (tree, old_tree))
        if (new_count, new_cost) < (old_count, old_cost):
            self._loads_kbps[added] += rate_kbps
            self._loads_kbps[removed] -= rate_kbps
            old_tree[:] = tree
