"""The policies that `relaytree compare` measures. Each replaces one algorithm of the planner and keeps the rest.

A fixed topology is a *template*: one site tree per origin site, which each channel prunes to its demand. Where a
template is late or a trunk is full, the planner's repair replaces that part, so every policy serves the same demand.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csgraph

from relaytree.model.scenario import Scenario
from relaytree.planning.bill import LinkPricing
from relaytree.planning.demand.counts import count_by_site
from relaytree.planning.steiner import solver as steiner
from relaytree.planning.steiner.graph import NO_ARC, Floats, Graph, Tree
from relaytree.planning.strategy import Strategy

_HUB_COUNTS = (1, 2, 3, 4, 6)
_HASHED_RELAY_COUNTS = (4, 8, 16, 32)
# The weight of the price from the center in the spanning tree: a higher one gives a shallower, costlier tree.
_DEPTH_WEIGHTS = (0.0, 0.1, 0.3)
_ENTRY_CANDIDATE_COUNT = 8
_HUB_CANDIDATE_COUNT = 50  # The sites with the most edges.


@dataclass(frozen=True)
class Variant:
    """A policy with one choice of its parameters."""

    description: str
    strategy: Strategy = field(default_factory=Strategy)
    settings: dict[str, Any] = field(default_factory=dict)  # The fields of PlannerSettings that it replaces.


class _SiteNetwork:
    """The site graph and the demand at time 0, from which templates are designed."""

    def __init__(self, scenario: Scenario) -> None:
        topology, demand = scenario.topology, scenario.get_demand_at(0.0)
        pricing, self.site_count = LinkPricing(topology), len(topology.sites)
        edge_sites = [node.site for node in topology.nodes if node.role == "edge"]
        self.edge_counts = np.bincount(edge_sites, minlength=self.site_count)
        self.prices = np.where(self.edge_counts > 0, pricing.site_prices_per_mbps, np.inf)
        np.fill_diagonal(self.prices, np.inf)
        self.arcs = np.full(self.prices.shape, NO_ARC, np.int32)
        for index, trunk in enumerate(topology.trunks):
            self.arcs[trunk.source_site, trunk.target_site] = index
        self.channel_roots = pricing.node_sites[[channel.origin for channel in topology.channels]]
        self.roots = np.unique(self.channel_roots)
        self.rates_mbps = np.array([channel.bitrate_kbps / 1000 for channel in topology.channels])
        self.is_terminal = count_by_site(topology, demand["channel"], demand["edge"]) > 0
        # Direct paths: the fewest trunks, and among those the lowest price.
        self.hop_cost = 1 + self.prices[np.isfinite(self.prices)].sum()
        self.path_costs, self.predecessors = csgraph.shortest_path(
            self.prices + self.hop_cost, return_predecessors=True
        )

    def create_template(self, parents: NDArray[Any]) -> Tree:
        """Return the tree of a vector of parent sites, in which a negative value means no parent."""
        return np.where(parents >= 0, self.arcs[parents.clip(0), np.arange(self.site_count)], NO_ARC)

    def compute_traffic_cost(self, root: int, parents: NDArray[Any]) -> tuple[int, float]:
        """Return the number of terminals that `parents` does not reach, and the mean-rate cost of `root`'s channels."""
        sites, ancestors = np.arange(self.site_count), np.arange(self.site_count)
        is_ancestor = np.zeros((self.site_count, self.site_count), np.float32)
        while (is_open := (ancestors >= 0) & (is_ancestor[sites, ancestors.clip(0)] == 0)).any():
            is_ancestor[sites[is_open], ancestors[is_open]] = 1
            ancestors = np.where(is_open, parents[ancestors.clip(0)], -1)
        is_terminal, rates_mbps = (
            self.is_terminal[self.channel_roots == root],
            self.rates_mbps[self.channel_roots == root],
        )
        prices = np.where(parents >= 0, self.prices[parents.clip(0), sites], 0)
        cost = rates_mbps @ (is_terminal @ is_ancestor > 0) @ np.nan_to_num(prices, posinf=0)
        return int(is_terminal[:, is_ancestor[:, root] == 0].sum()), float(cost)

    def create_variant(self, description: str, get_parents: Callable[[int], NDArray[Any]]) -> Variant:
        templates = np.full(self.prices.shape, NO_ARC, np.int32)
        for root in self.roots:
            templates[root] = self.create_template(get_parents(root))
        return Variant(description, Strategy(solve_trees=partial(_prune_templates, templates)))


def _prune_templates(
    templates: Tree,
    graph: Graph,
    roots: NDArray[Any],
    is_terminal: NDArray[np.bool_],
    bounds_ms: Any,
    *_: Any,
    **__: Any,
) -> tuple[Tree, Floats]:
    return steiner.solve_trees(graph, roots, is_terminal, bounds_ms, templates[roots], start_counts=0)


def _join_greedily(
    site_weights: NDArray[Any],
    graph: Graph,
    roots: NDArray[Any],
    is_terminal: NDArray[np.bool_],
    bounds_ms: Any,
    initial_trees: Tree | None = None,
    *_: Any,
    **__: Any,
) -> tuple[Tree, Floats]:
    """Attach the new sites one at a time, each by its cheapest path from a site that carries the channel.

    Sites join in a random order in which a site with more edges tends to come earlier. No branch is ever improved.
    """
    bounds_ms = np.full(len(roots), bounds_ms)
    is_joined = is_terminal & (False if initial_trees is None else initial_trees != NO_ARC)
    trees, costs = steiner.solve_trees(graph, roots, is_joined, bounds_ms, initial_trees, start_counts=0)
    join_times = np.random.default_rng(0).exponential(1 / site_weights.clip(1), is_terminal.shape)
    while len(rows := np.flatnonzero((is_terminal & ~is_joined).any(axis=1))):
        is_joined[rows, np.where(is_terminal & ~is_joined, join_times, np.inf)[rows].argmin(axis=1)] = True
        trees[rows], costs[rows] = steiner.solve_trees(
            graph, roots[rows], is_joined[rows], bounds_ms[rows], trees[rows], start_counts=0
        )
    return trees, costs


def _create_relaytree_variants(network: _SiteNetwork) -> Iterator[Variant]:
    yield Variant("defaults")


def _create_origin_direct_variants(network: _SiteNetwork) -> Iterator[Variant]:
    yield network.create_variant("fewest trunks", lambda root: network.predecessors[root])


def _get_three_tier_parents(network: _SiteNetwork, hubs: list[int], root: int) -> NDArray[Any]:
    """Connect each hub directly to `root`, and each other site directly to its nearest hub."""
    nearest_hubs = np.array(hubs)[network.path_costs[hubs].argmin(axis=0)]
    parents: NDArray[Any] = network.predecessors[nearest_hubs, np.arange(network.site_count)]
    for site in hubs:
        while site >= 0:
            parents[site] = network.predecessors[root, site]
            site = parents[site]
    parents[root] = -1
    return parents


def _create_three_tier_variants(network: _SiteNetwork) -> Iterator[Variant]:
    """Add the best hub, then replace each hub by the best alternative, for each number of hubs."""

    def compute_cost(hubs: list[int]) -> tuple[float, ...]:
        costs = [
            network.compute_traffic_cost(root, _get_three_tier_parents(network, hubs, root)) for root in network.roots
        ]
        return tuple(np.sum(costs, axis=0))

    hubs: list[int] = []
    sites = np.argsort(-network.edge_counts, kind="stable")[
        : min(np.count_nonzero(network.edge_counts), _HUB_CANDIDATE_COUNT)
    ].tolist()
    for hub_count in range(1, min(max(_HUB_COUNTS), len(sites)) + 1):
        for retained_start in [0] + [1] * (hub_count > 1) * hub_count:
            hubs = hubs[retained_start:]
            hubs = min(([*hubs, site] for site in sites if site not in hubs), key=compute_cost)
        if hub_count in _HUB_COUNTS:
            description = f"{hub_count} hub{'s' * (hub_count > 1)}"
            yield network.create_variant(description, partial(_get_three_tier_parents, network, hubs))


def _create_greedy_join_variants(network: _SiteNetwork) -> Iterator[Variant]:
    yield Variant("cheapest path to a carrier", Strategy(solve_trees=partial(_join_greedily, network.edge_counts)))


def _build_spanning_tree(network: _SiteNetwork, depth_weight: float) -> NDArray[np.bool_]:
    """Return the adjacency matrix of a Prim-Dijkstra tree over the sites with edges; weight 0 gives the minimum one."""
    prices = np.where(network.edge_counts[:, None] > 0, network.prices, np.inf)
    is_adjacent, distances = np.zeros(prices.shape, np.bool_), np.full(network.site_count, np.inf)
    path_costs = np.nan_to_num(network.path_costs, posinf=network.hop_cost * network.site_count)
    distances[np.where(network.edge_counts > 0, path_costs @ network.edge_counts, np.inf).argmin()] = 0
    while True:
        members = np.flatnonzero(np.isfinite(distances))
        keys = np.where(np.isfinite(distances), np.inf, depth_weight * distances[members, None] + prices[members])
        if keys.min() == np.inf:
            return is_adjacent | is_adjacent.T
        row, site = divmod(int(keys.argmin()), network.site_count)
        is_adjacent[members[row], site], distances[site] = True, distances[members[row]] + prices[members[row], site]


def _get_static_parents(network: _SiteNetwork, is_adjacent: NDArray[np.bool_], root: int) -> NDArray[Any]:
    """Orient the tree away from the site at which `root`'s channels enter it most cheaply."""
    candidates = []
    for entry in [root, *np.argsort(network.prices[root])[:_ENTRY_CANDIDATE_COUNT]]:
        if entry == root or np.isfinite(network.prices[root, entry]):
            parents = csgraph.breadth_first_order(is_adjacent, entry)[1]
            parents[entry], parents[root] = root, -1
            candidates.append(parents)
    best_parents: NDArray[Any] = min(candidates, key=partial(network.compute_traffic_cost, root))
    return best_parents


def _create_static_tree_variants(network: _SiteNetwork) -> Iterator[Variant]:
    for depth_weight in _DEPTH_WEIGHTS:
        get_parents = partial(_get_static_parents, network, _build_spanning_tree(network, depth_weight))
        yield network.create_variant(f"depth weight {depth_weight:g}", get_parents)


def _create_hashed_relay_variants(network: _SiteNetwork) -> Iterator[Variant]:
    for count in _HASHED_RELAY_COUNTS:
        yield Variant(f"{count} relays per site", Strategy(is_relay_hashed=True), {"max_relays_per_site": count})


def _create_hashed_three_tier_variants(network: _SiteNetwork) -> Iterator[Variant]:
    """A hash of the channel selects its edge in the hub and in the viewer's site, as in Apache Traffic Control."""
    for variant in _create_three_tier_variants(network):
        for hashed in _create_hashed_relay_variants(network):
            strategy = replace(variant.strategy, is_relay_hashed=True)
            yield Variant(f"{variant.description}, {hashed.description}", strategy, hashed.settings)


_STEERED_POLICY_NAME = "three-tier-hashed"
_VARIANT_FACTORIES = {
    "relaytree": _create_relaytree_variants,
    "origin-direct": _create_origin_direct_variants,
    "three-tier": _create_three_tier_variants,
    "greedy-join": _create_greedy_join_variants,
    "static-tree": _create_static_tree_variants,
    "hashed-relays": _create_hashed_relay_variants,
    _STEERED_POLICY_NAME: _create_hashed_three_tier_variants,
}


def list_policy_names(is_steered: bool) -> list[str]:
    """The first is the product."""
    return [name for name in _VARIANT_FACTORIES if is_steered or name != _STEERED_POLICY_NAME]


def create_variants(scenario: Scenario, policy_name: str, has_variable_streams: bool = False) -> list[Variant]:
    """Return the candidate settings of a policy for `scenario`. A baseline gets lanes only if they help it."""
    variants = list(_VARIANT_FACTORIES[policy_name](_SiteNetwork(scenario)))
    return variants + [
        Variant(f"{variant.description}, no lanes", replace(variant.strategy, has_lanes=False), variant.settings)
        for variant in variants
        if has_variable_streams and policy_name != "relaytree" and not variant.strategy.is_relay_hashed
    ]
