"""Decides when the lanes are laid out again, and which channels must then move at once."""

from collections.abc import Generator

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.lanes.assignment import assign_added_channels, assign_lanes
from relaytree.planning.lanes.costs import LaneCosts, LinkModel, SiteTraffic
from relaytree.planning.lanes.demand import LaneDemand, sum_lane_demand
from relaytree.planning.lanes.leased_trunks import LeaseSearch
from relaytree.planning.lanes.relays import LaneRates, LaneRelays, find_broken_relays
from relaytree.planning.lanes.trunks import Backbone, BackboneSearch
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.strategy import Strategy
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.saved_state import SavedLanes
from relaytree.planning.tables.state import DEPUTY_LANE, MAX_LANE_COUNT, STALE

# Channels start to follow their lanes above the first burst overhead of a typical link without lanes, and stop below
# the second. Then a relay that watches its channel saves more than a wide link does.
_START_OVERHEAD, _STOP_OVERHEAD = 0.2, 0.1
# Between full plans, the layout is examined when the number of pairs or that overhead has grown by the first factor,
# and the backbone when one has grown by the second.
_GROWTH_FACTOR, _SEARCH_GROWTH_FACTOR = 1.15, 2.0
# Otherwise the backbone is searched in one of this many full plans, or in the next one after a change by the first.
_SEARCH_INTERVAL = 10
# The estimated saving, as a share of the bill, that justifies other trunks or another number of lanes. Every channel
# then moves at once, because a gradual change would pay for the thin links of both backbones.
_MIN_REARRANGEMENT_GAIN = 0.03
# The standby trees avoid the primary trees' trunks if the mean site receives at most this many channels. With more, the
# spare for one edge carries about a tenth of a cut trunk's channels, so an epoch or a bypass repairs the cut anyway.
_MAX_DISJOINT_CHANNEL_COUNT = 300
_MIN_LEASE_RETRY_INTERVAL_S, _MAX_LEASE_RETRY_INTERVAL_S = 900.0, 86_400.0
_TYPICAL_LANE_COUNT = 10  # Until the first layout.


class LaneLayout:
    """Writes the lane tables of the `State`, and the density and `trunk_factors` of the `SiteGraph`."""

    def __init__(
        self,
        network: Network,
        graph: SiteGraph,
        editor: TreeEditor,
        settings: PlannerSettings,
        strategy: Strategy,
        saved_lanes: SavedLanes | None,
    ) -> None:
        self._network, self._graph, self._editor, self._settings = network, graph, editor, settings
        self._is_enabled = strategy.has_lanes and not strategy.is_relay_hashed
        self._backbone = self._create_plain_backbone(0)
        self._is_followed = self._is_demand_assumed = False
        self._pair_count = self._full_plan_pair_count = 0
        self._overhead, self._searched_scales = 0.0, np.full(2, np.inf)
        self.floor_share = 0.0  # Of a link's mean rate: what relays hold for `LinkFloors.common_share`.
        self.steered_shares = np.zeros(len(network.state.nodes))  # Of each node's subscriptions.
        self.saved_lanes = saved_lanes
        self._rates: LaneRates | None = None  # As of the last `update_layout`.
        self._unsearched_plan_count, self._lease_search_kbps = _SEARCH_INTERVAL, np.inf
        self._lease_search_s, self._lease_retry_interval_s = 0.0, _MIN_LEASE_RETRY_INTERVAL_S
        # By site: the expected headroom of all standby links into its edges, and of one that carries a whole lane.
        self.spare_kbps = np.zeros((len(network.topology.sites), 2))
        if saved_lanes is not None:
            self.restore_lanes(saved_lanes)

    @property
    def trunk_shares(self) -> Floats:
        """The `SiteTraffic.trunk_shares` that the standby trees should avoid; empty if they are not known yet."""
        return self._backbone.traffic.trunk_shares * (not self._graph.is_dense)

    def is_update_due(self, pair_count: int, has_new_descriptors: bool) -> bool:
        """Return whether the demand or its variability has grown so much that `update_layout` should not wait."""
        if self._backbone.lane_count == 0 or (self._is_followed and pair_count > _GROWTH_FACTOR * self._pair_count):
            return True
        return has_new_descriptors and self._compute_overhead() > max(_GROWTH_FACTOR * self._overhead, _STOP_OVERHEAD)

    def update_layout(self, pair_count: int, is_full_plan: bool) -> NDArray[np.bool_]:
        """Adapt the layout to the demand, and return the channels that should move without waiting for a full plan."""
        network, is_first = self._network, self._backbone.lane_count == 0
        if is_first:
            self._is_demand_assumed = pair_count == 0
        if is_full_plan:
            self._is_demand_assumed &= not 0 < pair_count <= _GROWTH_FACTOR * self._full_plan_pair_count
            self._full_plan_pair_count = pair_count
        self._pair_count, self._overhead = pair_count, self._compute_overhead()
        demand = sum_lane_demand(network, self._is_demand_assumed)
        costs = LaneCosts(network, demand, self._settings.protection != Protection.NONE, self.steered_shares)
        site_counts = demand.site_probabilities.sum(axis=0)
        self._graph.is_dense = bool(site_counts.sum() > _MAX_DISJOINT_CHANNEL_COUNT * np.count_nonzero(site_counts))
        threshold = _STOP_OVERHEAD if self._is_followed else _START_OVERHEAD
        is_followed = self._is_enabled and costs.model.compute_unlaned_overhead() > threshold
        is_rearranged, self._is_followed = is_first or is_followed != self._is_followed, is_followed
        old_lane_count, self._graph.has_wide_lanes = self._backbone.lane_count, is_followed and self._graph.is_dense
        if is_followed:
            is_rearranged |= self._update_backbone(demand, costs, is_rearranged, is_full_plan)
        else:
            lane_count = old_lane_count or max(min(self._settings.max_relays_per_site, MAX_LANE_COUNT), 1)
            search = BackboneSearch(network, self._graph, self._editor, demand, costs)
            self._backbone = search.select_origin_trunks(self._backbone._replace(lane_count=lane_count))
        self._graph.trunk_factors, lane_count = self._backbone.trunk_factors, self._backbone.lane_count
        state = network.state
        state.channels["follows_lane"] = is_followed
        if lane_count != old_lane_count:
            state.lane_gateways[:] = state.lane_parents[:] = state.lane_senders[:] = NO_NODE
        if is_first or (is_rearranged and is_followed):
            assign_lanes(network, demand, lane_count, costs.count_origin_lanes(lane_count))
            demand = sum_lane_demand(network, self._is_demand_assumed)
        if is_rearranged:
            demand.trunk_kbps[:] = 0  # Those branches are about to move.
        is_urgent = self._adapt_relays(demand, costs.model, is_full_plan)
        is_urgent |= is_rearranged and (is_followed or not is_first)
        return np.asarray(is_urgent & (state.channels["branch_count"] > 0))

    def iterate_lease_search(self, pair_count: int) -> Generator[None, None, NDArray[np.intp]]:
        """Choose the trunks to lease if the demand has changed, and return the channels that must leave the others."""
        network, graph, is_first = self._network, self._graph, self._backbone.lane_count == 0
        demand = sum_lane_demand(network, pair_count == 0 if is_first else self._is_demand_assumed)
        demand_kbps = float(demand.channel_kbps @ demand.site_probabilities.sum(axis=1))
        is_outdated = not 1 / _GROWTH_FACTOR < demand_kbps / self._lease_search_kbps < _GROWTH_FACTOR
        is_retry = False
        # An unplanned lease may be a detour around a past fault. A required one returns, so the retries back off.
        if graph.has_unplanned_lease and self._editor.now_s >= self._lease_search_s + self._lease_retry_interval_s:
            is_outdated = is_retry = True
        is_degraded = bool(graph.avoidances) or not network.trunks["is_usable"].all()
        if not (is_outdated and demand_kbps and graph.can_close.any()) or (is_degraded and not is_first):
            return np.empty(0, np.intp)
        self._lease_search_kbps, self._lease_search_s = demand_kbps, self._editor.now_s
        self._lease_retry_interval_s = min(self._lease_retry_interval_s * (1 + is_retry), _MAX_LEASE_RETRY_INTERVAL_S)
        costs = LaneCosts(network, demand, self._settings.protection != Protection.NONE)
        search = LeaseSearch(network, graph, demand, costs, self._backbone.lane_count or _TYPICAL_LANE_COUNT)
        if (is_leased := (yield from search.iterate_search())) is None:
            return np.empty(0, np.intp)
        graph.close_trunks(~is_leased)
        self._unsearched_plan_count = _SEARCH_INTERVAL
        return network.find_channels_on(np.empty(0, np.intp), np.flatnonzero(graph.is_unleased))

    def relieve_relays(self, added_kbps: Floats) -> NDArray[np.bool_]:
        """Add the relays for the current rates plus `added_kbps[lane, trunk]`. Return the channels that must move."""
        demand = sum_lane_demand(self._network, self._is_demand_assumed)
        demand.trunk_kbps[:] += added_kbps
        costs = LaneCosts(self._network, demand, self._settings.protection != Protection.NONE)
        return self._adapt_relays(demand, costs.model, is_optimizing=False)

    def replace_relays(self) -> None:
        """Replace the gateways and relays that are lost, drained or standbys."""
        if self._backbone.lane_count and find_broken_relays(self._network.state, self._backbone.lane_count).any():
            if self._rates is None:
                demand = sum_lane_demand(self._network, self._is_demand_assumed)
                self._rates = self._estimate_rates(demand, LaneCosts(self._network, demand, is_protected=True).model)
            self._update_relays(self._rates, is_optimizing=False)

    def _create_plain_backbone(self, lane_count: int) -> Backbone:
        trunk_count, site_count = len(self._network.trunks), len(self._network.topology.sites)
        return Backbone(
            lane_count,
            np.ones(trunk_count),
            SiteTraffic(np.zeros(trunk_count), np.eye(site_count), np.zeros(0)),
            np.inf,
        )

    def _compute_overhead(self) -> float:
        return LinkModel(self._network, self._network.state.channels["trunk_branch_count"]).compute_unlaned_overhead()

    def _update_backbone(self, demand: LaneDemand, costs: LaneCosts, is_new: bool, is_full_plan: bool) -> bool:
        """Adopt a backbone whose gain justifies moving every channel, and return whether there was one."""
        scales = np.array([demand.edge_kbps.sum() + 1, self._overhead])
        ratios, self._unsearched_plan_count = scales / self._searched_scales, self._unsearched_plan_count + is_full_plan
        is_outdated = ratios.max() > _GROWTH_FACTOR or ratios.min() < 1 / _GROWTH_FACTOR
        is_outdated |= self._unsearched_plan_count >= _SEARCH_INTERVAL
        if not (is_new or (is_full_plan and is_outdated) or ratios.max() > _SEARCH_GROWTH_FACTOR):
            return False
        self._searched_scales, self._unsearched_plan_count = scales, _SEARCH_INTERVAL * self._is_demand_assumed
        search = BackboneSearch(self._network, self._graph, self._editor, demand, costs)
        candidate = search.find_backbone(self._settings.max_relays_per_site)
        current = self._backbone if is_new else search.evaluate_backbone(self._backbone)
        if is_new or candidate.cost < (1 - _MIN_REARRANGEMENT_GAIN) * current.cost:
            self._backbone = candidate
            return True
        self._backbone = current
        return False

    def _adapt_relays(self, demand: LaneDemand, model: LinkModel, is_optimizing: bool) -> NDArray[np.bool_]:
        """Choose the relays for `demand`, and return the channels that must leave an overloaded or shared one."""
        self._rates = self._estimate_rates(demand, model)
        is_relieved = self._update_relays(self._rates, is_optimizing)[self._network.state.channels["lane"]]
        return np.asarray((is_relieved & (demand.edge_shares > 0)).any(axis=1) & self._is_followed)

    def _estimate_rates(self, demand: LaneDemand, model: LinkModel) -> LaneRates:
        """Also writes `spare_kbps`."""
        state, lane_count = self._network.state, self._backbone.lane_count
        lanes = state.channels["lane"]
        weights_kbps = ((lanes == np.arange(lane_count)[:, None]) * demand.channel_kbps).astype(np.float32)
        trunk_kbps = np.maximum(demand.trunk_kbps[:lane_count], self._backbone.traffic.trunk_kbps / lane_count)
        mean_kbps = demand.edge_kbps[:lane_count], weights_kbps @ demand.site_probabilities, trunk_kbps
        rates = LaneRates._make(
            self._is_followed * (model.size_links(values) + self.floor_share * values) for values in mean_kbps
        )
        rates.edge_kbps[DEPUTY_LANE] += model.estimate_joins(mean_kbps[0]) * self._is_followed
        edge_kbps, site_kbps = (model.size_standby_links(values * self._is_followed) for values in mean_kbps[:2])
        self.spare_kbps = np.column_stack([self._network.sum_by_site(edge_kbps), site_kbps])
        return rates

    def _update_relays(self, rates: LaneRates, is_optimizing: bool) -> NDArray[np.bool_]:
        """Return whether each [lane, site] has new relays because one was overloaded or shared."""
        state, lanes = self._network.state, self._network.state.channels["lane"]
        is_changed, is_relieved = LaneRelays(self._network, rates, self.floor_share).update_relays(is_optimizing)
        if is_changed.any():
            state.route_states[is_changed[lanes]] = STALE
            self._editor.complete_routes(np.flatnonzero(is_changed[lanes].any(axis=1)))
        self.saved_lanes = self._create_saved_lanes()
        return is_relieved

    def _create_saved_lanes(self) -> SavedLanes:
        state, trunks, backbone = self._network.state, self._network.trunks, self._backbone
        senders = state.lane_senders[: backbone.lane_count, : len(trunks)]
        is_delegated = senders != state.lane_gateways[: backbone.lane_count, trunks["source_site"]]
        lanes, columns = np.nonzero(is_delegated)
        factors, counts = np.unique(np.append(backbone.trunk_factors, 1), return_counts=True)
        unused_factor = float(factors[counts.argmax()])
        rows = np.flatnonzero(backbone.trunk_factors != unused_factor)
        ends = trunks["source_site"][rows].tolist(), trunks["target_site"][rows].tolist()
        return SavedLanes(
            lane_count=backbone.lane_count,
            is_followed=self._is_followed,
            is_demand_assumed=self._is_demand_assumed,
            channel_lanes=state.channels["lane"].astype("u1").tobytes(),
            parents=state.lane_parents[: backbone.lane_count].astype("<u2").tobytes(),
            senders=list(
                zip(
                    lanes.tolist(), senders[is_delegated].tolist(), trunks["target_site"][columns].tolist(), strict=True
                )
            ),
            trunk_factors=list(zip(*ends, backbone.trunk_factors[rows].tolist(), strict=True)),
            unused_trunk_factor=unused_factor,
        )

    def restore_lanes(self, saved: SavedLanes) -> None:
        """The topology may have more nodes and channels than when `saved` was created, and other trunks."""
        state, trunks, lane_count = self._network.state, self._network.trunks, saved.lane_count
        self._rates = None
        self._is_followed, self._is_demand_assumed = saved.is_followed, saved.is_demand_assumed
        sites, saved_channel_count = state.nodes["site"], len(saved.channel_lanes)
        state.channels["follows_lane"] = saved.is_followed
        state.channels["lane"][:saved_channel_count] = np.frombuffer(saved.channel_lanes, "u1")
        assign_added_channels(self._network, saved_channel_count, lane_count)
        parents = np.frombuffer(saved.parents, "<u2").reshape(lane_count, -1)
        state.lane_parents[:lane_count, : parents.shape[1]] = parents
        lanes, gateways = np.nonzero(parents == INGRESS)
        state.lane_gateways[lanes, sites[gateways]] = gateways
        state.lane_senders[:, : len(trunks)] = state.lane_gateways[:, trunks["source_site"]]
        for lane, sender, target_site in saved.senders:
            state.lane_senders[lane, state.hop_indexes[sites[sender], target_site]] = sender
        factors = np.full(len(state.hops), saved.unused_trunk_factor)
        for source_site, target_site, factor in saved.trunk_factors:
            factors[state.hop_indexes[source_site, target_site]] = factor
        self._graph.trunk_factors = factors[: len(trunks)]
        self._backbone = self._backbone._replace(lane_count=lane_count, trunk_factors=self._graph.trunk_factors)
