"""The graph of sites on which trees are solved: which trunks are usable, and what they cost apart from their price."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.network import Network
from relaytree.planning.state import DRAINED, PREFERRED_RELAY, UNUSABLE, Indexes
from relaytree.planning.steiner import compute_fastest_arrivals_ms
from relaytree.planning.steiner_graph import Floats, Graph, create_graph

# A drained trunk or site costs this many times the dearest trunk, so only a site with no other path uses it.
_DRAINED_COST_FACTOR = 1000.0
# Above this utilization a trunk or a site's egress costs more, up to the factor at which it is full.
_CONGESTION_THRESHOLD = 0.75
_FULL_COST_FACTOR = 3.0
# A relay's failure moves 1 / relay count of its site's traffic, which the standby plane must hold.
_TRANSIT_WEIGHT = 1.0
_HOP_COST = 0.0
# Trees leave this much of the delay bound for queueing, which aligned keyframes require.
_QUEUEING_ALLOWANCE_MS = 290.0
# A smaller bound cannot leave that much. Its trees may take this time, if that is at most this share of the bound.
_MIN_TREE_DELAY_MS = 110.0
_MAX_TREE_DELAY_FRACTION = 0.8
# A tree may always use this share of the time between the fastest path and the bound.
_MIN_SLACK_FRACTION = 0.15


class SiteGraph:
    """Arc i is `Topology.trunks[i]`. Call `refresh` after a change of availability or of scheduling delays."""

    def __init__(self, network: Network, is_protected: bool) -> None:
        self._network, self._is_protected = network, is_protected
        self.sources, self.targets = network.trunks["source_site"].copy(), network.trunks["target_site"].copy()
        self.roots = network.state.nodes["site"][network.origins]
        self.is_trunk_drained = np.zeros(len(self.sources), np.bool_)
        # Added to the costs of resources for which refused channels compete.
        self.trunk_surcharges = np.zeros(len(self.sources))
        self.site_surcharges = np.zeros(len(network.topology.sites))
        self.refresh()

    def refresh(self) -> None:
        network, nodes, trunks = self._network, self._network.state.nodes, self._network.trunks
        is_usable_edge = nodes["is_edge"] & (nodes["rank"] < UNUSABLE)
        has_edge = network.sum_by_site(is_usable_edge) > 0
        has_origin = network.sum_by_site(~nodes["is_edge"]) > 0
        is_site_drained = (
            has_edge & ~has_origin & (network.sum_by_site(nodes["is_edge"] & (nodes["rank"] < DRAINED)) == 0)
        )
        self.price_scale = float(trunks["price"].max(initial=0)) or 1.0
        self.is_drained = self.is_trunk_drained | is_site_drained[self.sources]
        prices = trunks["price"] + self.is_drained * _DRAINED_COST_FACTOR * self.price_scale
        self.prices = np.where(trunks["is_usable"] & has_edge[self.targets], prices, np.inf)
        self.scheduling_ms = network.find_max_by_site(nodes["scheduling_ms"])
        self.delays_ms = trunks["delay_ms"] + self.scheduling_ms[self.sources]
        local_delays_ms = self.scheduling_ms + network.state.hops["delay_ms"][len(trunks) : -1]
        self._local_delay_ms = float(local_delays_ms.max(initial=0))
        self.relay_counts = network.sum_by_site(nodes["is_edge"] & (nodes["rank"] == PREFERRED_RELAY))
        graph = self.create_graph(self.prices)
        arrivals_ms = {root: compute_fastest_arrivals_ms(graph, root) for root in set(self.roots.tolist())}
        # [origin slot, site]: the earliest arrival at an edge, without queueing.
        self.fastest_ms = np.array([arrivals_ms[root] for root in self.roots]).reshape(len(self.roots), len(has_edge))
        self.fastest_ms[np.arange(len(self.roots)), self.roots] = local_delays_ms[self.roots]
        self.fastest_ms[nodes["rank"][network.origins] == UNUSABLE] = np.inf

    def create_graph(self, costs: Floats) -> Graph:
        return create_graph(len(self.site_surcharges), self.sources, self.targets, costs, self.delays_ms)

    def compute_costs(self) -> Floats:
        """Return the cost of each trunk to a primary tree, at the current utilization."""
        network, nodes, trunks = self._network, self._network.state.nodes, self._network.trunks
        is_sender = nodes["rank"] < DRAINED
        egress_kbps = network.sum_by_site(nodes["egress_kbps"] * is_sender)
        site_utilization = network.sum_by_site(nodes["used_kbps"] * is_sender) / egress_kbps.clip(1)
        site_utilization[egress_kbps == 0] = 1
        utilization = np.where(trunks["capacity_kbps"] > 0, trunks["used_kbps"] / trunks["capacity_kbps"].clip(1), 1)
        congestion = (np.maximum(utilization, site_utilization[self.sources]) - _CONGESTION_THRESHOLD).clip(0)
        factors = 1 + (_FULL_COST_FACTOR - 1) * (congestion / (1 - _CONGESTION_THRESHOLD)) ** 2
        if self._is_protected:
            relay_counts = self.relay_counts[self.sources]
            factors += np.where(relay_counts > 0, _TRANSIT_WEIGHT / relay_counts.clip(1), 0)
        # An origin that cannot send two copies of every channel sends one.
        is_scarce = np.zeros(len(egress_kbps), np.bool_)
        is_scarce[self.roots[nodes["max_copy_count"][network.origins] < 2]] = True
        site_costs = self.site_surcharges + self.price_scale * (is_scarce & (self.relay_counts == 0))
        costs: Floats = self.prices * factors + self.trunk_surcharges + site_costs[self.sources] + _HOP_COST
        return costs

    def compute_tree_bounds_ms(self, channels: Indexes, is_terminal: NDArray[np.bool_]) -> Floats:
        """Return the delay, without queueing, by which each channel's tree should reach the relays of its sites."""
        records = self._network.state.channels[channels]
        bounds_ms, fastest_ms = records["delay_bound_ms"], self.fastest_ms[records["origin_slot"]]
        required_ms = np.where(is_terminal & (fastest_ms <= bounds_ms[:, None]), fastest_ms, 0).max(axis=1, initial=0)
        preferred_ms = np.minimum(_MAX_TREE_DELAY_FRACTION * bounds_ms, _MIN_TREE_DELAY_MS)
        preferred_ms = np.maximum(preferred_ms, bounds_ms - _QUEUEING_ALLOWANCE_MS)
        slack_ms = (bounds_ms - self._local_delay_ms - required_ms).clip(0)
        tree_bounds_ms: Floats = required_ms + (preferred_ms - required_ms).clip(
            _MIN_SLACK_FRACTION * slack_ms, slack_ms
        )
        return tree_bounds_ms

    def check_feasible(self, channels: NDArray[Any], sites: NDArray[Any]) -> NDArray[np.bool_]:
        """Return whether each (channel, site) pair has a path within its delay bound, whatever the capacities."""
        records = self._network.state.channels
        is_feasible: NDArray[np.bool_] = (
            self.fastest_ms[records["origin_slot"][channels], sites] <= records["delay_bound_ms"][channels]
        )
        return is_feasible
