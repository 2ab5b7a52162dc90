"""The planning stages for one topology. `engine` decides when each of them runs."""

from collections import deque
from collections.abc import Generator, Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from relaytree.model.directives import Directives
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Topology
from relaytree.planning.availability.disconnected_pairs import DisconnectedPairs, HealDemand
from relaytree.planning.availability.drained_resources import DrainedResources
from relaytree.planning.availability.event_substitutes import EventSubstitutes
from relaytree.planning.availability.heal_routes import retain_routes
from relaytree.planning.availability.lost_origins import LostOrigins
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.availability.slow_links import SlowLinks
from relaytree.planning.capacity.event_capacity import EventCapacity
from relaytree.planning.capacity.lease_rises import LeaseRises
from relaytree.planning.capacity.leases import Leases
from relaytree.planning.capacity.link_floors import LinkFloors
from relaytree.planning.capacity.reservations import find_short_links, restore_reservations
from relaytree.planning.demand.demand import Demand
from relaytree.planning.lanes.layout import LaneLayout
from relaytree.planning.moves.evacuation import Evacuation
from relaytree.planning.protection.bypasses import BypassSpare
from relaytree.planning.protection.deputies import size_deputy_spare
from relaytree.planning.protection.failure_spare import iterate_protection, set_standby_queue_delay
from relaytree.planning.protection.growth_headroom import GrowthHeadroom
from relaytree.planning.protection.heals import size_heal_headroom
from relaytree.planning.protection.joins import add_distant_arrivals, iterate_join_headroom
from relaytree.planning.protection.lane_joins import size_growth_headroom
from relaytree.planning.protection.standby import StandbyPlane
from relaytree.planning.routing.balancing import balance_trunks, requires_balancing
from relaytree.planning.routing.branches import list_branches
from relaytree.planning.routing.congestion import CongestionResolver
from relaytree.planning.routing.descriptors import ChannelDescriptors
from relaytree.planning.routing.join_sources import add_idle_branches, update_join_relays
from relaytree.planning.routing.lease_trimming import trim_leases
from relaytree.planning.routing.partition_heals import compute_healed_routes
from relaytree.planning.routing.precedence import Precedence
from relaytree.planning.routing.preemption import Preemption
from relaytree.planning.routing.reconciliation import Reconciler
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.routing.trials import UndoLog
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.strategy import Strategy
from relaytree.planning.tables.floors import release_floors
from relaytree.planning.tables.links import relax_queue_delays
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.route_tables import decode_routes
from relaytree.planning.tables.saved_state import decode_state, encode_state
from relaytree.planning.tables.state import (
    ACTIVE,
    DRAINED,
    PINNED,
    REQUESTED,
    STALE,
    STANDBY,
    UNUSABLE,
    Records,
)

# A first plan chooses every relay again, as often as this budget allows. Many pairs balance in a single pass.
_MAX_REFINEMENT_COUNT, _REFINED_PAIR_BUDGET = 2, 200_000
_MAX_SHORTAGE_ROUND_COUNT = 3
_MAX_TRIM_ROUND_COUNT = 4
_SHUFFLE_SEED = 1
# A plan with more branches sizes its headroom in steps of about 0.1 s, between which epochs pass.
BRANCHES_PER_SIZING_STEP = 2_000_000
_TREE_STEPS_PER_SIZING_STEP = 12
_MAX_STEPPED_ATTEMPT_COUNT = 2
_MAX_UNSPLIT_PAIR_COUNT = 50_000  # With more, an epoch may pass between the layouts of the lanes and the standby plane.


def _collect_unavailable(
    directives: Directives, nodes: frozenset[int], trunks: frozenset[tuple[int, int]]
) -> frozenset[int | tuple[int, int]]:
    return nodes | trunks | directives.drained_nodes | directives.drained_trunks


class Planner:
    def __init__(
        self,
        topology: Topology,
        saved_plan: Plan,
        descriptors: dict[int, Descriptor],
        settings: PlannerSettings,
        strategy: Strategy,
    ) -> None:
        """Continue from `saved_plan`, whose topology may have fewer sites, nodes and channels than `topology`."""
        self._settings, self._rng = settings, np.random.default_rng(_SHUFFLE_SEED)
        self.network = Network(topology, descriptors, settings.has_data_tls)
        self.demand = Demand(self.network)
        unavailable = _collect_unavailable(saved_plan.directives, saved_plan.lost_nodes, saved_plan.lost_trunks)
        self.leases = Leases(self.network, LeaseRises(self.network, self.demand, unavailable))
        self.graph = SiteGraph(self.network, settings)
        set_standby_queue_delay(self.network, self.graph.fastest_ms)
        self.editor = TreeEditor(self.network, self.graph, settings, strategy)
        self.resolver = CongestionResolver(self.network, self.graph, self.demand, self.editor)
        self.router = Router(self.network, self.graph, self.demand, self.editor, self.resolver)
        self._saved_state, self._encoded_state = decode_state(saved_plan.planner_state), saved_plan.planner_state
        self._event_substitutes = EventSubstitutes(self.network, self.graph, self._saved_state.event_source_sites)
        self.events = EventCapacity(self.network, self.demand, self.editor, self.router, self._event_substitutes)
        self.drains = DrainedResources(self.network, self.graph, saved_plan, self._saved_state.interrupted_resources)
        self._evacuated = self.drains.evacuated  # Those that the backup routes avoid.
        self.evacuation = Evacuation(self.network, self.graph, self.editor, self.resolver.packer)
        self.reconciler = Reconciler(self.network, self.demand, self.editor, self.resolver, self.router)
        self.precedence = Precedence(self.network, self.graph, self.demand, self.editor, self.router)
        self.preemption = Preemption(self.network, self.demand, self.editor, self.resolver, self.router)
        self.descriptors = ChannelDescriptors(self.network, self.demand, self.editor, self.router, descriptors)
        retained_nodes = self._saved_state.retained_nodes
        self.lost_origins = LostOrigins(self.network, self.demand, saved_plan.lost_nodes, retained_nodes)
        self.disconnected_pairs = DisconnectedPairs(self.network, self.graph, self._saved_state.disconnected_channels)
        self.slow_links = SlowLinks(self.network, self._saved_state)
        self.standby_plane = StandbyPlane(self.network, self.graph, settings, self._saved_state)
        self.lanes = LaneLayout(self.network, self.graph, self.editor, settings, strategy, self._saved_state.lanes)
        self.lanes.steered_shares = self.demand.viewer_edges.steered_shares
        self._lane_descriptors = self.descriptors.adopted  # Those that `_iterate_lanes` has seen.
        self.floors = LinkFloors(self.network, self.editor, self.router, self.lanes)
        self._bypasses = BypassSpare(self.network, self.graph, settings.protection == Protection.TRUNK)
        self.growth_headroom = GrowthHeadroom(self.network)
        self.unprotected_pair_count = 0
        self._is_sizing_outdated = self._has_events = False
        self._all_channels = np.arange(len(topology.channels), dtype=np.int32)
        self._is_lost = self._is_drained = self._is_pinned = np.zeros(len(topology.nodes), np.bool_)
        self._saved_plan = saved_plan if saved_plan.epoch > 0 else None  # Until its routes are admitted.
        restore_reservations(self.network, saved_plan.links, saved_plan.epoch)
        if saved_plan.epoch > 0:
            self.network.restore_scheduling_delays(saved_plan.links)
            decode_routes(saved_plan, self.network.state.parents)
        self.restore_leases(saved_plan)

    def restore_leases(self, saved_plan: Plan) -> None:
        """Adopt the leases of `saved_plan`, whose reservations are restored. The trunks without either are closed."""
        network = self.network
        if network.tariffs.has_leases or len(saved_plan.leases):
            self.leases.restore_plan(saved_plan)
        if network.tariffs.has_leases:
            reserved_kbps = network.sum_by_trunk(network.state.ledger["reserved_kbps"][: network.link_count])
            is_unused = (network.lease_targets_kbps == 0) & (reserved_kbps == 0)
            self.graph.close_trunks(is_unused & self.editor.is_lease_aware)

    def encode_state(self) -> bytes:
        """Return `Plan.planner_state`. It is compressed only if it has changed, because a lost site makes it large."""
        state = self.standby_plane.create_saved_state()
        state.disconnected_channels = self.disconnected_pairs.channel_bitmaps
        state.retained_nodes, state.slow_resources = self.lost_origins.node_bitmaps, self.slow_links.list_saved_rows()
        state.lanes, state.slow_retentions = self.lanes.saved_lanes, self.slow_links.saved_retentions
        state.interrupted_resources, state.leases = self.drains.interrupted, self.leases.list_saved_rows()
        state.event_source_sites = self._event_substitutes.saved_source_sites
        if state != self._saved_state:
            self._saved_state, self._encoded_state = state, encode_state(state)
        return self._encoded_state

    def pin_relays(self, is_unreported: NDArray[np.bool_]) -> None:
        """Keep the saved relays of each site with an unreported edge. Precedes the first `update_availability`."""
        state, saved_plan = self.network.state, self._saved_plan
        sites = state.nodes["site"]
        is_pinned = (self.network.sum_by_site(is_unreported & state.nodes["is_edge"]) > 0)[sites]
        if saved_plan is None:
            for node in np.flatnonzero(self._is_pinned & ~is_pinned).tolist():
                self.demand.is_changed |= state.flags[:, node] & PINNED != 0
                state.flags[:, node] &= ~np.uint8(PINNED)
            self._is_pinned = self._is_pinned & is_pinned
            return
        self._is_pinned = is_pinned
        for node in np.flatnonzero(is_pinned).tolist():
            parents = state.parents[:, node]
            parent_sites = sites.take(parents, mode="clip")
            is_relay = (parents != NO_NODE) & (parent_sites != sites[node]) & ~self.network.is_channel_removed
            # A route along the standby plane is only a default.
            is_relay &= ~self.standby_plane.find_default_routes(node, parent_sites)
            state.flags[is_relay, node] |= PINNED

    def update_availability(
        self,
        lost_nodes: frozenset[int],
        impaired_nodes: frozenset[int],
        lost_trunks: frozenset[tuple[int, int]],
        impaired_trunks: frozenset[tuple[int, int]],
        directives: Directives,
    ) -> None:
        """Move every channel off what is newly lost, slow, stopping or drained, and serve what has become possible."""
        network = self.network
        nodes, self._is_sizing_outdated = np.arange(len(network.state.nodes)), True
        self._is_lost = np.isin(nodes, list(lost_nodes - self.lost_origins.retained_origins)) | network.is_node_removed
        self._has_events = bool(directives.events)
        self._event_substitutes.record_routes(directives.events)
        self._is_drained = np.isin(nodes, list(directives.drained_nodes | impaired_nodes))
        unavailable = _collect_unavailable(directives, lost_nodes | impaired_nodes, lost_trunks | impaired_trunks)
        self.leases.rises.record_availability(unavailable, self.editor.now_s)
        release_floors(network)
        self.precedence.start_hold(np.flatnonzero(self._is_lost & (network.state.nodes["rank"] < UNUSABLE)))
        old_trunk_ranks = self._rank_trunks()
        network.trunks["is_usable"] = ~self._select_trunks(lost_trunks)
        self.slow_links.dead_links.record_verdicts(lost_nodes)
        self.drains.update_levels(directives, impaired_nodes | impaired_trunks, lost_nodes | lost_trunks)
        self._update_roles(old_trunk_ranks, is_optimizing=False)
        if self.drains.evacuated != self._evacuated:  # A join can take a backup route too.
            self._evacuated = self.drains.evacuated
            self.editor.complete_routes(self._all_channels)
        self.evacuation.restart_passes()

    def set_partitioned_nodes(self, partitioned_nodes: frozenset[int]) -> None:
        """Give these edges their own trunk branches, and return the others to the local trees."""
        state = self.network.state
        is_partitioned = np.isin(np.arange(len(state.nodes)), list(partitioned_nodes))
        is_changed = is_partitioned != state.nodes["is_partitioned"]
        if not is_changed.any():
            return
        state.nodes["is_partitioned"] = is_partitioned
        self.leases.rises.start_settling(self.editor.now_s, is_recovery=not (is_changed & is_partitioned).any())
        state.hops["is_partitioned"][state.hop_indexes.diagonal()] = self.network.sum_by_site(is_partitioned) > 0
        state.route_states[:, state.nodes["site"][is_changed]] = STALE
        damaged_channels, healed_channels = (
            np.flatnonzero(
                (state.flags[:, np.flatnonzero(is_changed & is_selected)] & (ACTIVE | REQUESTED)).any(axis=1)
            )
            for is_selected in (is_partitioned, ~is_partitioned)
        )
        self.router.serve_channels(damaged_channels, is_damaged=True)
        routes = compute_healed_routes(self.network, healed_channels, np.flatnonzero(is_changed & ~is_partitioned))
        self.editor.apply_routes(healed_channels, routes)
        self.editor.complete_routes(self._all_channels)

    def _select_trunks(self, site_pairs: frozenset[tuple[int, int]]) -> NDArray[np.bool_]:
        state = self.network.state
        is_selected = np.zeros(len(state.hops), np.bool_)
        is_selected[[state.hop_indexes[pair] for pair in site_pairs]] = True
        return is_selected[: len(self.network.trunks)]

    def _rank_trunks(self) -> NDArray[np.int64]:
        """Return `UNUSABLE`, `DRAINED` or 0 for each trunk."""
        return np.where(self.network.trunks["is_usable"], DRAINED * self.graph.is_avoided, UNUSABLE)

    def _update_roles(self, old_trunk_ranks: NDArray[np.int64], is_optimizing: bool) -> None:
        network, graph = self.network, self.graph
        old_nodes, old_sources = network.state.nodes.copy(), network.state.standby_sources.copy()
        self.standby_plane.assign_roles(self._is_lost, self._is_drained)
        graph.update_arcs()
        is_plane_changed = self.standby_plane.update_trees(is_optimizing)
        if is_plane_changed:  # The number of standbys depends on their trunks.
            self.standby_plane.assign_roles(self._is_lost, self._is_drained)
        old_ranks, ranks, channels = old_nodes["rank"], network.state.nodes["rank"], network.state.channels
        self._invalidate_default_routes(old_nodes, old_sources)
        is_plane_changed |= retain_routes(network, self.disconnected_pairs.find_cut_off_sites())
        if self._saved_plan is not None:
            self._admit_saved_routes(self._saved_plan)
            self._saved_plan, is_plane_changed = None, False
        self.lanes.replace_relays()
        self.editor.complete_routes(update_join_relays(network, graph))
        demoted_nodes = np.flatnonzero((ranks > old_ranks) & (ranks >= STANDBY))
        closed_trunks = np.flatnonzero(self._rank_trunks() > old_trunk_ranks)
        damaged_channels = network.find_channels_on(demoted_nodes, closed_trunks)
        returned_nodes = np.flatnonzero((old_ranks == UNUSABLE) & (ranks < UNUSABLE))
        self.demand.is_changed |= (network.state.flags[:, returned_nodes] & REQUESTED).any(axis=1)
        self.demand.is_changed |= channels["unserved_count"] > 0
        self.router.serve_channels(damaged_channels, is_damaged=True)
        self.demand.is_changed[damaged_channels] = self.demand.has_toggled_pairs[damaged_channels] = False
        other_channels = np.setdiff1d(np.flatnonzero(~self.demand.is_changed), damaged_channels)
        self.serve_changed_demand()
        if is_plane_changed or (ranks[demoted_nodes] == DRAINED).any():
            self.editor.complete_routes(other_channels)

    def _invalidate_default_routes(self, old_nodes: Records, old_standby_sources: NDArray[np.uint16]) -> None:
        state, nodes = self.network.state, self.network.state.nodes
        has_new_role = (nodes["rank"] != old_nodes["rank"]) | (nodes["local_backup"] != old_nodes["local_backup"])
        is_stale = (state.standby_sources != old_standby_sources) | (self.network.sum_by_site(has_new_role) > 0)
        if is_stale.any():
            state.route_states[is_stale[state.channels["origin_slot"]]] = STALE

    def _admit_saved_routes(self, saved_plan: Plan) -> None:
        """Activate the saved routes of the current demand, with the nodes and trunks that were usable then."""
        state = self.network.state
        ranks, is_usable = state.nodes["rank"].copy(), self.network.trunks["is_usable"].copy()
        state.nodes["rank"] = ranks.clip(max=DRAINED)
        state.nodes["rank"][list(saved_plan.lost_nodes - self.lost_origins.retained_origins)] = UNUSABLE
        self.network.trunks["is_usable"] = ~self._select_trunks(saved_plan.lost_trunks)
        # If the topology has lost capacity, the most watched channels of the highest priorities keep theirs.
        channels = self.demand.sort_by_value(self._all_channels)
        channels = channels[np.lexsort((-self.demand.count_audiences(channels), -self.demand.priorities[channels]))]
        self.precedence.admit_saved_pairs(channels, saved_plan.refusals, self._has_events)
        state.nodes["rank"], self.network.trunks["is_usable"] = ranks, is_usable
        state.channels["is_live"] = True
        self.demand.is_changed[:] = self.demand.has_toggled_pairs[:] = False
        self.demand.is_changed[saved_plan.refusals["channel"]] = True
        returned_nodes = [node for node in saved_plan.lost_nodes if ranks[node] < UNUSABLE]
        self.demand.is_changed |= (state.flags[:, returned_nodes] & REQUESTED).any(axis=1)

    def _iterate_lanes(self, is_full_plan: bool) -> Iterator[None]:
        """Lay out the lanes again if that is due. Channels that must move at once are treated as surging."""
        has_new_descriptors = self.descriptors.adopted is not self._lane_descriptors
        self._lane_descriptors = self.descriptors.adopted
        if self.editor.is_lease_aware and (is_full_plan or self.lanes.saved_lanes is None):
            self.graph.prepaid_kbps = self.leases.get_prepaid_kbps()
            self.graph.is_unleased &= self.graph.can_close
            self.router.is_surging[(yield from self.lanes.iterate_lease_search(self.demand.pair_count))] = True
        if is_full_plan or self.lanes.is_update_due(self.demand.pair_count, has_new_descriptors):
            self.router.is_surging |= self.lanes.update_layout(self.demand.pair_count, is_full_plan)
            if self.demand.pair_count > _MAX_UNSPLIT_PAIR_COUNT:
                yield
            is_optimizing = self.standby_plane.set_primary_shares(self.lanes.trunk_shares) or is_full_plan
            if self.standby_plane.set_expected_spare(self.lanes.spare_kbps) or is_optimizing:
                self._update_roles(self._rank_trunks(), is_optimizing)
            self.editor.complete_routes(update_join_relays(self.network, self.graph))

    def serve_changed_demand(self, max_channel_count: int | None = None) -> None:
        self.demand.record_growth(self.editor.now_s)
        deque(self._iterate_lanes(is_full_plan=False), maxlen=0)
        channels, is_incremental = self.demand.pop_changed_channels(max_channel_count)
        self.events.serve_after_events(
            channels, lambda: self.router.serve_channels(channels, is_incremental=is_incremental)
        )

    def enforce_admission_order(self) -> bool:
        """Take back what waiting pairs have got at the expense of admitted ones. Returns whether a route changed."""
        return self.precedence.enforce_order(UndoLog(self.network, self.editor))

    def refine_first_plan(self) -> None:
        """Improve channels that no epoch has carried, so that moves are free."""
        if requires_balancing(self.network, self.resolver):
            self._prepare_full_pass()  # Longer scheduling delays would raise the requirements of the packed trunks.
            channels = self.demand.sort_by_value(self._all_channels)
            self.editor.admit_channels(channels)
            balance_trunks(self.network, self.graph, self.editor, self.resolver, channels)
        self.resolver.negotiate_capacity()
        pair_count = int(self.network.state.channels["served_count"].sum())
        for _ in range(min(_REFINED_PAIR_BUDGET // max(pair_count, 1), _MAX_REFINEMENT_COUNT)):
            self.router.refine_relays(self._all_channels)
        # The scheduling delays follow from the load, which is known only now.
        self._prepare_full_pass()
        self.editor.admit_channels(self._all_channels)
        relax_queue_delays(self.network.state)
        self.router.serve_channels(self.resolver.find_congested_channels())
        if self.editor.is_lease_aware:
            self._trim_first_leases()

    def _trim_first_leases(self) -> None:
        """Fit the channels, which were routed before their headroom was known, into the leases.

        Both the relief of a shortage in a full sizing and a trim with `can_buy` can lease a trunk, so they come last.
        """
        for is_full, can_buy in ((False, False), (True, False), (True, True)):
            for _ in range(_MAX_TRIM_ROUND_COUNT):
                self.compute_headroom(is_full)
                if not trim_leases(self.network, self.graph, self.editor, np.inf, can_buy):
                    break
        self.graph.close_trunks(self.graph.is_unleased & (self.network.trunks["used_kbps"] < 1))

    def iterate_full_plan(self) -> Iterator[None]:
        """Run a full plan's routing in steps. Other stages may run between two steps."""
        self.network.remove_unused_links()
        self.standby_plane.age_losses()
        self._prepare_full_pass()
        yield from self._iterate_lanes(is_full_plan=True)
        yield
        step_count = _TREE_STEPS_PER_SIZING_STEP * self._count_sizing_steps()
        yield from self.router.optimize_trees(
            self._rng.permutation(self._all_channels), self._settings.max_moved_fraction, step_count
        )
        self.evacuation.restart_passes()
        relax_queue_delays(self.network.state)

    def _prepare_full_pass(self) -> None:
        self.network.update_scheduling_delays()
        self.graph.update_arcs()
        self.network.links["allowed_queue_ms"] = np.inf

    def _count_sizing_steps(self) -> int:
        return 1 + int(self.network.state.channels["branch_count"].sum()) // BRANCHES_PER_SIZING_STEP

    def compute_headroom(self, is_full: bool) -> None:
        """Size the failure spare and join headroom. A full plan also moves the standby plane away from a shortage."""
        for _ in self._iterate_sizing_attempt(is_full, step_count=1):
            pass
        self._is_sizing_outdated = True

    def iterate_headroom(self, is_full: bool) -> Iterator[None]:
        """Run `compute_headroom` in steps. A change of availability between two steps restarts it."""
        for _ in range(_MAX_STEPPED_ATTEMPT_COUNT):
            self._is_sizing_outdated = False
            for _ in self._iterate_sizing_attempt(is_full, self._count_sizing_steps()):
                yield
                if self._is_sizing_outdated:
                    break
            else:
                return
        self.compute_headroom(is_full)

    def _iterate_sizing_attempt(self, is_full: bool, step_count: int) -> Iterator[None]:
        branches, self.demand.changed_pair_count = add_idle_branches(self.network, list_branches(self.network)), 0
        is_short = yield from self._iterate_protection(branches, None, step_count)
        for _ in range(_MAX_SHORTAGE_ROUND_COUNT * is_full):
            if not is_short.any():
                break
            has_new_roles, has_new_costs = self.standby_plane.relieve_shortage(is_short)
            if not (has_new_roles or has_new_costs):
                break
            self._update_roles(self._rank_trunks(), is_optimizing=has_new_costs)
            yield
            branches = add_idle_branches(self.network, list_branches(self.network))
            is_short = yield from self._iterate_protection(branches, None, step_count)
        lacks_backup = branches["is_unprotected"].copy()
        if self._settings.protection != Protection.NONE:
            yield from self._bypasses.iterate_spare(branches, lacks_backup, step_count)
        if (has_fault_excess := self.leases.rises.has_fault_excess).any():
            is_short = find_short_links(self.network, has_fault_excess)
        if is_short.any():
            yield from self._iterate_protection(branches, is_short, step_count)
        spare_kbps = self.network.state.headrooms["protection_kbps"][: self.network.link_count]
        self.graph.trunk_spare_kbps = self.network.sum_by_trunk(spare_kbps)
        arrivals, steady_arrivals = self.demand.forecast_arrivals(self._settings.join_horizon_s, self.editor.now_s)
        for each in (arrivals, steady_arrivals):
            if each is not None and self._settings.join_horizon_s:
                add_distant_arrivals(self.network, self.graph, each)
        self.editor.session_duration_s = self.demand.session_duration_s
        size_spare = partial(self._size_further_spare, branches)
        yield from self.growth_headroom.iterate_steady_sizing(steady_arrivals, step_count, size_spare)
        yield from iterate_join_headroom(self.network, arrivals, step_count)
        if self._settings.join_horizon_s:
            size_growth_headroom(self.network, self.demand.growth.estimate_recent_rates(self.editor.now_s))
        if is_full and self.standby_plane.add_standbys_for_joins():
            self.growth_headroom.separate_growth()
            self._update_roles(self._rank_trunks(), is_optimizing=False)
            yield from self._iterate_sizing_attempt(is_full=False, step_count=step_count)
            return
        if not size_spare():
            branches["is_unprotected"] |= lacks_backup
        self.growth_headroom.separate_growth()
        if self._settings.protection != Protection.NONE:
            self.unprotected_pair_count = int(np.count_nonzero(branches["is_unprotected"]))
        else:
            self.unprotected_pair_count = int(self.network.state.channels["served_count"].sum())
        self.update_heal_headroom()

    def _size_further_spare(self, branches: Records) -> bool:
        """Size the spare of deputies and bypasses, after the join headroom. Return whether the bypasses' fits."""
        if self._settings.protection == Protection.NONE:
            return True
        size_deputy_spare(self.network, branches, self._is_pinned)
        return self._bypasses.reserve_spare()

    def update_heal_headroom(self) -> None:
        """Size the headroom for the pairs that a heal would request, and for the listed edges of steered viewers."""
        healed_pairs = self.disconnected_pairs.update_pairs(self.editor.now_s)
        size_heal_headroom(self.network, healed_pairs, HealDemand(*self.demand.viewer_edges.list_reserved_pairs()))
        if self.network.tariffs.has_leases:
            headrooms = self.network.state.headrooms[: self.network.link_count]
            rates_kbps = sum(headrooms[f"{kind}_kbps"] for kind in ("protection", "join", "deputy", "heal"))
            self.graph.record_headroom(self.network.sum_by_trunk(np.asarray(rates_kbps)))

    def _iterate_protection(
        self, branches: Records, is_short: NDArray[np.bool_] | None, step_count: int
    ) -> Generator[None, None, NDArray[np.bool_]]:
        """Replay every failure, without the links in `is_short`, and return the links whose spare does not fit."""
        if self._settings.protection != Protection.NONE:
            has_trunk_cuts = self._settings.protection == Protection.TRUNK
            yield from iterate_protection(self.network, branches, is_short, step_count, has_trunk_cuts)
            yield
        return find_short_links(self.network)
