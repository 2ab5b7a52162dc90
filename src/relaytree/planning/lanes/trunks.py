"""Chooses the number of lanes, and the trunks that they use.

A trunk's cost is concave in its load, so trees that each take their cheapest trunks open too many. Slope scaling
solves a sample of the trees repeatedly, each time at the trunks' mean cost per kbit/s in the previous round.
"""

from typing import NamedTuple

import numpy as np

from relaytree.planning.availability.site_graph import MARGIN_SHARES, SiteGraph
from relaytree.planning.lanes.costs import LaneCosts, SiteTraffic
from relaytree.planning.lanes.demand import LaneDemand
from relaytree.planning.routing.tree_editor import Batch, TreeEditor
from relaytree.planning.steiner.graph import NO_ARC, Floats
from relaytree.planning.tables.network import Network

_SEED, _SAMPLE_SIZE, _START_COUNT = 1, 256, 2
# The burst headroom is priced in gradually, so that the first rounds close only the thinnest trunks.
_ROUND_COUNT, _RAMP_ROUND_COUNT = 10, 5
# After these rounds, the number of lanes changes only in small steps.
_FULL_RANGE_ROUND_COUNT, _MAX_COUNT_STEP = 2, 3
# A trunk's utilization is that of its mean rate in this many rounds.
_AVERAGED_ROUND_COUNT = 3
_MAX_OVERLOAD_STEP = 1.5
# Each further lane of a gateway raises the spare of all sites below it, which costs about this many times one trunk.
_TRANSIT_WEIGHT = 3.0
# Without lanes, the further trunks of an origin site cost about this many of the largest channels in join headroom and
# in detours of the standby tree, up to this share of their price. The previous choice keeps the last advantage.
_ORIGIN_TRUNK_CHANNEL_COUNT, _MAX_ORIGIN_SURCHARGE, _ORIGIN_HYSTERESIS = 10, 0.5, 0.02


class Backbone(NamedTuple):
    lane_count: int
    trunk_factors: Floats  # Multiply the trunks' prices for the tree search.
    traffic: SiteTraffic  # At those prices.
    cost: float


class BackboneSearch:
    def __init__(
        self, network: Network, graph: SiteGraph, editor: TreeEditor, demand: LaneDemand, costs: LaneCosts
    ) -> None:
        self._network, self._graph, self._editor, self._costs = network, graph, editor, costs
        roots = network.state.nodes["site"][network.state.channels["origin"]]
        site_counts = demand.site_probabilities.sum(axis=1) * (demand.channel_kbps > 0)
        # Each channel of the sample stands for a run of channels with its origin site and about its number of sites.
        channels = np.lexsort((site_counts, roots)).astype(np.int32)
        channels = channels[site_counts[channels] > 0]
        run_length = max(-(-len(channels) // _SAMPLE_SIZE), 1)
        starts = np.arange(0, len(channels), run_length)
        self._weights_kbps = np.add.reduceat(demand.channel_kbps[channels], starts) if len(starts) else np.zeros(0)
        channels = channels[(starts + run_length // 2).clip(max=len(channels) - 1)]
        probabilities = demand.site_probabilities[channels]
        is_terminal = np.random.default_rng(_SEED).random(probabilities.shape) < probabilities
        levels, bounds_ms = graph.compute_tree_bounds_ms(channels, is_terminal)
        margins_ms = graph.hop_margin_ms * np.take(MARGIN_SHARES, levels)
        trees = np.full(is_terminal.shape, NO_ARC, np.int32)
        self._sample = Batch(channels, roots[channels], trees, is_terminal, bounds_ms, margins_ms)

    def find_backbone(self, max_lane_count: int) -> Backbone:
        """Return the cheapest backbone of all rounds. The first round has the trunks' plain prices."""
        costs, backbones = self._costs, list[Backbone]()
        factors, mean_kbps = np.ones(len(self._network.trunks)), np.zeros(len(self._network.trunks))
        min_count, max_count, overload_factors = 1, max_lane_count, np.ones(len(factors))
        for round_index in range(_ROUND_COUNT):
            traffic = self._route_sample(factors, mean_kbps)
            trunk_kbps, lane_count = traffic.trunk_kbps, costs.select_lane_count(traffic, min_count, max_count)
            if round_index >= _FULL_RANGE_ROUND_COUNT:
                min_count, max_count = lane_count - _MAX_COUNT_STEP, min(lane_count + _MAX_COUNT_STEP, max_lane_count)
            backbones.append(Backbone(lane_count, factors, traffic, costs.compute_cost(lane_count, traffic)))
            mean_kbps += (trunk_kbps - mean_kbps) / min(round_index + 1, _AVERAGED_ROUND_COUNT)
            share = min((round_index + 1) / _RAMP_ROUND_COUNT, 1)
            # A resource that stays full gets dearer in every round, also for the trees that are solved first.
            overload_factors *= costs.estimate_utilizations(trunk_kbps).clip(1, _MAX_OVERLOAD_STEP) ** (trunk_kbps > 0)
            factors = self._compute_factors(lane_count, trunk_kbps, share) * overload_factors
        return min(backbones[1:], key=lambda backbone: backbone.cost)

    def select_origin_trunks(self, previous: Backbone) -> Backbone:
        """Return the backbone for channels that follow no lane: each origin site prefers its most used trunk."""
        sources, is_origin_trunk = self._graph.sources, self._costs.is_origin_trunk
        factors = 1 + is_origin_trunk * (previous.trunk_factors - 1).clip(max=_ORIGIN_HYSTERESIS)
        trunk_kbps = self._route_sample(factors, np.zeros(len(factors))).trunk_kbps
        site_kbps = np.bincount(sources, trunk_kbps, len(self._graph.site_surcharges))
        np.maximum.at(max_kbps := np.zeros(len(site_kbps)), sources, trunk_kbps)
        fixed_kbps = _ORIGIN_TRUNK_CHANNEL_COUNT * self._network.state.channels["rate_kbps"].max(initial=0)
        surcharges = (fixed_kbps / site_kbps.clip(1)).clip(max=_MAX_ORIGIN_SURCHARGE).round(2)
        factors = 1 + surcharges[sources] * (is_origin_trunk & (trunk_kbps < max_kbps[sources]))
        traffic = self._route_sample(factors, np.zeros(len(factors)))
        return Backbone(previous.lane_count, factors, traffic, np.inf)

    def evaluate_backbone(self, backbone: Backbone) -> Backbone:
        """Return `backbone` with its rates and its cost for the current demand."""
        traffic = self._route_sample(backbone.trunk_factors, backbone.traffic.trunk_kbps)
        return backbone._replace(
            traffic=traffic, cost=self._costs.compute_cost(backbone.lane_count, traffic, is_assigned=True)
        )

    def _route_sample(self, factors: Floats, previous_kbps: Floats) -> SiteTraffic:
        """Return the trunks' mean rates. Trunks that `previous_kbps` would nearly fill cost more."""
        utilizations = self._costs.estimate_utilizations(previous_kbps)
        start_count = min(self._graph.start_count, _START_COUNT)
        costs = self._graph.compute_costs(factors, utilizations)
        trees = self._editor.solve_trees(costs, self._sample, start_count, is_standby_avoided=False)[0]
        rows, sites = np.nonzero(trees != NO_ARC)
        rates_kbps, site_count = self._weights_kbps[rows], trees.shape[1]
        roots = np.unique(self._graph.roots)
        root_indexes = np.searchsorted(roots, self._sample.roots)[rows]
        trunk_kbps, site_kbps = np.zeros((len(roots), len(factors))), np.ones((len(roots), site_count))
        np.add.at(trunk_kbps, (root_indexes, trees[rows, sites]), rates_kbps)
        np.add.at(site_kbps, (root_indexes, sites), rates_kbps)
        transit_kbps, ancestors = np.zeros((site_count, site_count)), sites
        while len(rows):
            np.add.at(transit_kbps.ravel(), sites * site_count + ancestors, self._weights_kbps[rows])
            ancestors = self._graph.sources[trees[rows, ancestors]]
            is_relayed = trees[rows, ancestors] != NO_ARC
            rows, sites, ancestors = rows[is_relayed], sites[is_relayed], ancestors[is_relayed]
        transit_shares = transit_kbps / transit_kbps.diagonal().clip(1)[:, None]
        return SiteTraffic(
            trunk_kbps.sum(axis=0),
            np.maximum(transit_shares, np.eye(site_count)),
            trunk_kbps / site_kbps[:, self._graph.targets],
        )

    def _compute_factors(self, lane_count: int, trunk_kbps: Floats, share: float) -> Floats:
        """Return the price factors for trunks with these mean rates, with `share` of their burst headroom."""
        costs = self._costs
        link_kbps = (trunk_kbps / costs.count_trunk_links(lane_count)).clip(costs.model.channel_kbps)
        burst_factors = 1 + share * (costs.model.size_primary_links(link_kbps) / link_kbps - 1)
        excess_counts = (costs.compute_failure_shares(lane_count) * lane_count - 1)[self._graph.sources]
        return np.asarray(burst_factors * (1 + _TRANSIT_WEIGHT * excess_counts * ~costs.is_origin_trunk))
