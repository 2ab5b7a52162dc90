"""The graph of sites on which trees are solved: which trunks are usable, and what they cost apart from their price."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.availability.avoidance import LEVEL_COST_FACTORS, compute_avoidance
from relaytree.planning.settings import DEDICATED_HOST_HOP_MARGIN_MS, PlannerSettings, Protection
from relaytree.planning.steiner.graph import Floats, Graph, create_graph
from relaytree.planning.steiner.solver import compute_fastest_arrivals_ms
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, DRAINING, PREFERRED_RELAY, STANDBY, UNUSABLE, Indexes

# Above this utilization a trunk or a site's egress costs more, up to the factor at which it is full.
_CONGESTION_THRESHOLD = 0.75
_FULL_COST_FACTOR = 3.0
# A relay's failure moves 1 / relay count of its site's traffic, which the standby plane must hold. The `trunk_factors`
# of wide lanes include that cost.
_TRANSIT_WEIGHT = 2.0
# A channel with enough slack gets a tree that has a share of `hop_margin_ms` on every hop and still leaves an allowance
# for queueing. This limits its depth.
MARGIN_SHARES = (0.0, 0.5, 1.0)
_MIN_SLACK_FOR_MARGIN_MS, _MIN_SLACK_FOR_HALF_MARGIN_MS = 250.0, 150.0
_QUEUEING_ALLOWANCE_MS, _RAISED_QUEUEING_ALLOWANCE_MS = 140.0, 200.0
# Without lanes, a dense network has many thin links. A longer queue lowers their rate for coinciding keyframes.
_WIDE_QUEUEING_ALLOWANCE_MS, _UNLANED_QUEUEING_ALLOWANCE_MS = 130.0, 180.0
# A channel whose fastest paths take this share of its bound with the whole margin gets half of the margin.
_DEEP_BOUND_FRACTION = 0.88
# Any other tree leaves this share of its bound for queueing, or this share of the slack if that is less.
_QUEUEING_BOUND_FRACTION, _QUEUEING_SLACK_FRACTION = 0.25, 0.6
# A new tree gets as many starts as this budget, in channels times trunks, allows for all channels.
_START_BUDGET, _MAX_START_COUNT = 36e6, 16
# Every tree may be this much slower than the fastest path, if its bound allows that.
_MIN_DETOUR_MS, _DEEP_DETOUR_MS = 15.0, 40.0
# The factors of the price of a trunk that is not to be leased, and of one whose rate is paid whatever its use.
UNLEASED_PRICE_FACTOR, _PREPAID_PRICE_FACTOR = 20.0, 0.001
_CUT_PROTECTION_EXPONENT = 0.15
# From the first utilization of its lease to the second, a trunk's cost rises by its price, or by this multiple of it
# if it has sizes. No move fills a lease further; the rest is for the changes until the next full plan.
_COSTLY_LEASE_UTILIZATION, MAX_LEASE_UTILIZATION, _FULL_LEASE_PRICE_FACTOR = 0.88, 0.95, 4.0


class SiteGraph:
    """Arc i is `Topology.trunks[i]`. Call `update_arcs` after a change of availability or of scheduling delays."""

    def __init__(self, network: Network, settings: PlannerSettings) -> None:
        self._network, self._is_protected = network, settings.protection != Protection.NONE
        self._is_cut_protected = settings.protection == Protection.TRUNK
        self.hop_margin_ms = float(settings.hop_margin_ms)
        self.sources, self.targets = network.trunks["source_site"].copy(), network.trunks["target_site"].copy()
        self.roots = network.state.nodes["site"][network.origins]
        self.search_count = int(_START_BUDGET / max(len(self.sources), 1))  # The tree searches of one pass.
        self.start_count = min(self.search_count // max(len(network.state.channels), 1), _MAX_START_COUNT)
        self.trunk_spare_kbps = np.zeros(len(self.sources))  # The failure spare, which trees should leave free.
        self.trunk_factors = np.ones(len(self.sources))  # Of the prices: the burst headroom that lanes expect.
        self.is_dense = self.has_wide_lanes = False  # Sites receive hundreds of channels; and those follow lanes.
        self.trunk_headroom_kbps = np.zeros(len(self.sources))  # All that a lease must cover beside `used_kbps`.
        self._sized_kbps = np.zeros(len(self.sources))  # The `used_kbps` for which it was sized.
        self.prepaid_kbps = network.tariffs.committed_kbps  # Also a lease whose term runs on.
        self.is_unleased = np.zeros(len(self.sources), np.bool_)  # Closed by `lanes.leased_trunks`.
        self._is_emptying, self.has_unplanned_lease = self.is_unleased.copy(), False
        self.standby_trunks: dict[int, list[int]] = {}  # By origin site: those that its primary trees should avoid.
        # Added to the costs of resources for which refused channels compete.
        self.trunk_surcharges = np.zeros(len(self.sources))
        self.site_surcharges = np.zeros(len(network.topology.sites))
        self.update_arcs()

    def update_arcs(self) -> None:
        network, nodes, trunks = self._network, self._network.state.nodes, self._network.trunks
        is_usable_edge = nodes["is_edge"] & (nodes["rank"] < UNUSABLE)
        has_edge = network.sum_by_site(is_usable_edge) > 0
        has_origin = network.sum_by_site(~nodes["is_edge"]) > 0
        is_site_drained = (
            has_edge & ~has_origin & (network.sum_by_site(nodes["is_edge"] & (nodes["rank"] < DRAINED)) == 0)
        )
        self.price_scale = float(trunks["price"].max(initial=0)) or 1.0
        # By the trees of every root. `add_drain_costs` adds what depends on the root and on the `drain_level`.
        self.is_avoided = (trunks["drain_level"] > 0) | is_site_drained[self.sources]
        self._lease_factors = np.where(self.prepaid_kbps > 0, _PREPAID_PRICE_FACTOR, 1.0)
        self._lease_factors[self.is_unleased] = UNLEASED_PRICE_FACTOR
        prices = (
            trunks["price"] * self._lease_factors + self.is_avoided * LEVEL_COST_FACTORS[DRAINING] * self.price_scale
        )
        self.prices = np.where(trunks["is_usable"] & has_edge[self.targets], prices, np.inf)
        self.scheduling_ms = network.find_max_by_site(nodes["scheduling_ms"])
        self.delays_ms = trunks["delay_ms"] + self.scheduling_ms[self.sources]
        local_delays_ms = self.scheduling_ms + network.state.hops["delay_ms"][len(trunks) : -1]
        self._local_delay_ms = float(local_delays_ms.max(initial=0))
        self.relay_counts = network.sum_by_site(nodes["is_edge"] & (nodes["rank"] == PREFERRED_RELAY))
        # By root site. It is empty while every edge and trunk is in service.
        self.avoidances = {
            root: compute_avoidance(network, root, np.isfinite(self.prices), self.delays_ms)
            for root in set(self.roots.tolist())
            if nodes["drain_level"].any() or trunks["drain_level"].any()
        }
        self._update_arrivals(local_delays_ms)

    def _update_arrivals(self, local_delays_ms: Floats) -> None:
        def compute_by_level_ms(is_allowed: dict[int, NDArray[np.bool_]]) -> list[Floats]:
            margins_ms = (share * self.hop_margin_ms for share in MARGIN_SHARES)
            return [self._compute_fastest_ms(margin_ms, local_delays_ms, is_allowed) for margin_ms in margins_ms]

        is_usable = np.isfinite(self.prices) & np.isin(self.sources, self.targets[np.isfinite(self.prices)])
        avoidances = {
            root: each
            for root, each in self.avoidances.items()
            if each.levels[is_usable | (self.sources == root)].any()
        }
        self._fastest_by_level_ms = compute_by_level_ms({root: ~each.is_closed for root, each in avoidances.items()})
        self.fastest_ms, _, self.fastest_with_margin_ms = self._detours_by_level_ms = self._fastest_by_level_ms
        if avoidances:
            self._detours_by_level_ms = compute_by_level_ms(
                {root: each.is_preferred & ~each.is_closed for root, each in avoidances.items()}
            )
            is_allowed = {root: each.is_standby_allowed for root, each in avoidances.items()}
            self.fastest_with_margin_ms = self._compute_fastest_ms(self.hop_margin_ms, local_delays_ms, is_allowed)

    def _compute_fastest_ms(
        self, hop_margin_ms: float, local_delays_ms: Floats, is_allowed: dict[int, NDArray[np.bool_]]
    ) -> Floats:
        """Return the earliest arrival at an edge, without queueing, by [origin slot, site].

        `is_allowed` restricts the trunks of the root sites that it has.
        """
        graph, network = self.create_graph(self.prices, hop_margin_ms), self._network
        graphs = dict.fromkeys(self.roots.tolist(), graph) | {
            root: self.create_graph(np.where(each, self.prices, np.inf), hop_margin_ms)
            for root, each in is_allowed.items()
        }
        arrivals_ms = {root: compute_fastest_arrivals_ms(each, root) for root, each in graphs.items()}
        fastest_ms = np.array([arrivals_ms[root] for root in self.roots]).reshape(len(self.roots), len(local_delays_ms))
        fastest_ms[np.arange(len(self.roots)), self.roots] = local_delays_ms[self.roots]
        fastest_ms[network.state.nodes["rank"][network.origins] == UNUSABLE] = np.inf
        return fastest_ms

    def compute_propagation_ms(self) -> Floats:
        """Return the least sum of trunk delays by [origin slot, site], or 0 if there is no path."""
        site_count, delays_ms = len(self.site_surcharges), self._network.trunks["delay_ms"]
        graph = create_graph(site_count, self.sources, self.targets, self.prices, delays_ms)
        arrivals_ms = {root: compute_fastest_arrivals_ms(graph, root) for root in set(self.roots.tolist())}
        table_ms: Floats = np.reshape([arrivals_ms[root] for root in self.roots], self.fastest_ms.shape)
        return np.nan_to_num(table_ms, posinf=0)

    @property
    def can_close(self) -> NDArray[np.bool_]:
        """Whether the first reservation on each trunk would buy a size."""
        return np.asarray(
            self._network.tariffs.has_sizes & (self.prepaid_kbps == 0) & (self._network.trunks["price"] > 0)
        )

    def compute_standby_prices(self) -> Floats:
        """Protection against cuts requires other trunks than the primary ones, so leases then weigh only a little."""
        if not self._is_cut_protected:
            return self.prices
        factors = self._lease_factors**_CUT_PROTECTION_EXPONENT
        return np.asarray(self.prices + self._network.trunks["price"] * (factors - self._lease_factors))

    def close_trunks(self, is_closed: NDArray[np.bool_]) -> None:
        """Replace `is_unleased`. The channels on those trunks are expected to leave."""
        self.is_unleased = is_closed & self.can_close
        self._is_emptying, self.has_unplanned_lease = self.is_unleased.copy(), False
        self._is_emptying &= self._network.trunks["used_kbps"] >= 1
        self.update_arcs()

    def lease_trunks(self, trunks: NDArray[Any]) -> None:
        """Open `trunks`, which a route had to take, so that further routes share their leases."""
        if self.is_unleased[trunks].any():
            self.is_unleased[trunks], self.has_unplanned_lease = False, True
            self.update_arcs()

    def estimate_promised_kbps(self) -> Floats:
        return np.asarray(self._network.trunks["used_kbps"].round() + self.trunk_headroom_kbps)

    def record_headroom(self, headroom_kbps: Floats) -> None:
        self.trunk_headroom_kbps, self._sized_kbps = headroom_kbps, self._network.trunks["used_kbps"].copy()

    def estimate_unsized_headroom_kbps(self) -> Floats:
        """Return what the next sizing adds to `trunk_headroom_kbps`, if that grows like the trunks' summed rate."""
        growth_factor = self._network.trunks["used_kbps"].sum() / max(self._sized_kbps.sum(), 1)
        return np.asarray(np.floor(self.trunk_headroom_kbps * np.clip(growth_factor - 1, 0, 1)))

    def estimate_free_lease_kbps(self) -> Floats:
        """Return what moves may add to each trunk without raising the least lease for its current rate."""
        tariffs, promised_kbps = self._network.tariffs, self.estimate_promised_kbps()
        leased_kbps = np.maximum(tariffs.round_up(np.maximum(promised_kbps, ~self.is_unleased)), self.prepaid_kbps)
        max_kbps = MAX_LEASE_UTILIZATION * np.minimum(leased_kbps, self._network.trunks["capacity_kbps"])
        return np.where(tariffs.has_sizes | (self.prepaid_kbps > 0), max_kbps - promised_kbps, np.inf)

    def _compute_lease_surcharges(self) -> Floats:
        """A trunk costs more where its lease is nearly full, and above its prepaid rate."""
        tariffs, promised_kbps = self._network.tariffs, self.estimate_promised_kbps()
        leased_kbps = np.maximum(tariffs.round_up(promised_kbps) * tariffs.has_sizes, self.prepaid_kbps)
        utilizations = np.divide(promised_kbps, leased_kbps, np.zeros(len(leased_kbps)), where=leased_kbps > 0)
        shares = np.interp(utilizations, (_COSTLY_LEASE_UTILIZATION, MAX_LEASE_UTILIZATION), (0, 1))
        is_exceeded = (promised_kbps > self.prepaid_kbps) & (self.prepaid_kbps > 0)
        factors = np.maximum(shares * np.where(tariffs.has_sizes, _FULL_LEASE_PRICE_FACTOR, 1), is_exceeded)
        return np.asarray(factors * self._network.trunks["price"])

    def create_graph(self, costs: Floats, hop_margin_ms: Floats | float = 0.0) -> Graph:
        return create_graph(
            len(self.site_surcharges), self.sources, self.targets, costs, self.delays_ms + hop_margin_ms
        )

    def add_drain_costs(self, costs: Floats, root: int, is_standby: bool = False) -> Floats:
        """Return `costs`, which derive from `prices`, as they apply to a primary or standby tree of the site `root`."""
        if (avoidance := self.avoidances.get(root)) is None:
            return costs
        factors = (LEVEL_COST_FACTORS[avoidance.levels] - self.is_avoided * LEVEL_COST_FACTORS[DRAINING]).clip(0)
        is_allowed = avoidance.is_standby_allowed if is_standby else ~avoidance.is_closed
        return np.where(is_allowed, costs + factors * self.price_scale, np.inf)

    def update_costs(self) -> Floats:
        """Return the cost of each trunk to a primary tree, at the current utilization, and give it to placement too."""
        network, nodes, trunks = self._network, self._network.state.nodes, self._network.trunks
        if network.tariffs.has_leases:
            self._is_emptying &= (is_used := trunks["used_kbps"] >= 1)
            self.lease_trunks(is_used & ~self._is_emptying)
        is_sender = nodes["rank"] < (STANDBY if network.state.channels["follows_lane"].any() else DRAINED)
        egress_kbps = network.sum_by_site(nodes["egress_kbps"] * is_sender)
        node_floor_kbps, trunk_floor_kbps, _ = np.split(network.floor_kbps, [len(nodes), len(nodes) + len(trunks)])
        sent_kbps = nodes["used_kbps"] - nodes["floor_kbps"] + node_floor_kbps
        site_utilization = network.sum_by_site(sent_kbps * is_sender) / egress_kbps.clip(1)
        site_utilization[egress_kbps == 0] = 1
        used_kbps = trunks["used_kbps"] - trunks["floor_kbps"] + trunk_floor_kbps
        utilization = (used_kbps + self.trunk_spare_kbps + 1) / (trunks["capacity_kbps"] + 1)
        costs = self.compute_costs(self.trunk_factors, np.maximum(utilization, site_utilization[self.sources]))
        if network.tariffs.has_leases:
            costs += self._compute_lease_surcharges()
        trunks["cost"] = np.where(self.is_avoided | ~np.isfinite(costs), trunks["price"], costs)
        return costs

    def compute_costs(self, trunk_factors: Floats, utilizations: Floats) -> Floats:
        """Return the cost of each trunk to a primary tree, at these price factors and utilizations."""
        congestion = (utilizations - _CONGESTION_THRESHOLD).clip(0)
        factors = 1 + (_FULL_COST_FACTOR - 1) * (congestion / (1 - _CONGESTION_THRESHOLD)) ** 2
        if self._is_protected and not self.has_wide_lanes:
            relay_counts = self.relay_counts[self.sources]
            factors += np.where(relay_counts > 0, _TRANSIT_WEIGHT / relay_counts.clip(1), 0)
        # An origin that cannot send two copies of every channel sends one.
        is_scarce = np.zeros(len(self.site_surcharges), np.bool_)
        is_scarce[self.roots[self._network.state.nodes["max_copy_count"][self._network.origins] < 2]] = True
        site_costs = self.site_surcharges + self.price_scale * (is_scarce & (self.relay_counts == 0))
        costs: Floats = self.prices * factors * trunk_factors + self.trunk_surcharges + site_costs[self.sources]
        return costs

    def compute_tree_bounds_ms(self, channels: Indexes, is_terminal: NDArray[np.bool_]) -> tuple[NDArray[Any], Floats]:
        """Return each channel's index in `MARGIN_SHARES`, and its tree's delay bound with that margin."""
        records = self._network.state.channels[channels]
        bounds_ms, slots = records["delay_bound_ms"], records["origin_slot"]
        is_feasible = is_terminal & (self.fastest_ms[slots] <= bounds_ms[:, None])
        # The bound must admit the path around the avoided trunks, wherever the channel's own bound does.
        has_detour = self._detours_by_level_ms[0][slots] + self._local_delay_ms <= bounds_ms[:, None]
        required_ms, half_ms, margin_ms = (
            np.where(is_feasible, np.where(has_detour, detours_ms[slots], fastest_ms[slots]), 0).max(axis=1, initial=0)
            for fastest_ms, detours_ms in zip(self._fastest_by_level_ms, self._detours_by_level_ms, strict=True)
        )
        slack_ms = (bounds_ms - self._local_delay_ms - required_ms).clip(0)
        queueing_ms = np.minimum(_QUEUEING_BOUND_FRACTION * bounds_ms, _QUEUEING_SLACK_FRACTION * slack_ms)
        # On a deep backbone, the whole margin allows only the fastest paths, and none gives trees of over 20 hops.
        is_deep = margin_ms + _MIN_DETOUR_MS > _DEEP_BOUND_FRACTION * bounds_ms
        has_half = is_deep & (slack_ms >= _MIN_SLACK_FOR_HALF_MARGIN_MS) & (half_ms + _DEEP_DETOUR_MS <= bounds_ms)
        has_margin = (slack_ms >= _MIN_SLACK_FOR_MARGIN_MS) & (margin_ms + _MIN_DETOUR_MS <= bounds_ms)
        is_margin_raised = self.hop_margin_ms > DEDICATED_HOST_HOP_MARGIN_MS
        levels = np.where(has_margin & (is_margin_raised | ~has_half), 2, has_half)
        allowance_ms = _WIDE_QUEUEING_ALLOWANCE_MS if self.has_wide_lanes else _UNLANED_QUEUEING_ALLOWANCE_MS
        allowance_ms = allowance_ms if self.is_dense else _QUEUEING_ALLOWANCE_MS
        allowance_ms = _RAISED_QUEUEING_ALLOWANCE_MS if is_margin_raised else allowance_ms
        tree_bounds_ms = (
            required_ms + slack_ms - queueing_ms,
            np.maximum(bounds_ms - allowance_ms, half_ms + _DEEP_DETOUR_MS),
            np.maximum(bounds_ms - allowance_ms, margin_ms + _MIN_DETOUR_MS),
        )
        return levels, np.choose(levels, tree_bounds_ms)

    def compute_lease_detours_ms(self, channels: Indexes, tree_bounds_ms: Floats) -> Floats:
        """Return by how much trees with a margin per hop may exceed these bounds, if that saves a lease."""
        max_bounds_ms = (1 - _QUEUEING_BOUND_FRACTION) * self._network.state.channels["delay_bound_ms"][channels]
        return np.asarray((max_bounds_ms - tree_bounds_ms).clip(0))

    def restrict_to_leases(
        self,
        costs: Floats,
        roots: NDArray[Any],
        is_terminal: NDArray[np.bool_],
        bounds_ms: Floats,
        max_bounds_ms: Floats,
    ) -> tuple[Floats, Floats]:
        """Return costs without the unleased trunks, and bounds that admit the rest, if those are within the maxima."""
        is_unavailable = self.is_unleased | (costs > UNLEASED_PRICE_FACTOR * self.price_scale)
        graph = self.create_graph(leased_costs := np.where(is_unavailable, np.inf, costs), self.hop_margin_ms)
        arrivals_ms = np.array([compute_fastest_arrivals_ms(graph, root) for root in roots.tolist()])
        required_ms = np.where(is_terminal, arrivals_ms, 0).max(axis=1) + _MIN_DETOUR_MS
        if (required_ms < max_bounds_ms).all():
            return leased_costs, np.maximum(bounds_ms, required_ms)
        return costs, bounds_ms

    def check_feasible(self, channels: NDArray[Any], sites: NDArray[Any]) -> NDArray[np.bool_]:
        """Return whether each (channel, site) pair has a path within its delay bound, whatever the capacities."""
        records = self._network.state.channels
        is_feasible: NDArray[np.bool_] = (
            self.fastest_ms[records["origin_slot"][channels], sites] <= records["delay_bound_ms"][channels]
        )
        return is_feasible
