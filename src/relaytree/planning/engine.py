"""The planner as a sans-I/O state machine. The live worker, `plan` and `simulate` all drive this class."""

import math
from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.directives import CapacityChange, Directives
from relaytree.model.node_plan import OriginStart
from relaytree.model.plan import Plan, Table, compute_table_keys, create_empty_plan
from relaytree.model.refusal import Resource
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.capacity.reservations import Acknowledgements, issue_reservations, release_reservations
from relaytree.planning.capacity.unadmitted_pairs import UnadmittedPairs
from relaytree.planning.planner import Planner
from relaytree.planning.result import PlanResult, PlanStatistics
from relaytree.planning.routing.refusals import create_refusals, find_unserved_pairs
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.strategy import Strategy
from relaytree.planning.tables.links import remove_overlaps
from relaytree.planning.tables.route_tables import encode_routes
from relaytree.planning.tables.state import ACTIVE, ADMITTED, WATCHED
from relaytree.planning.topology_transition import compute_target_topology, create_transition, list_exceeded_resources

# The causes of an epoch, each with the shortest time after the previous planning run at which it is served.
_CAUSE_DELAYS_S = {
    "request": -math.inf,
    "topology": -math.inf,
    "availability": -math.inf,
    "origin": -math.inf,
    "blocked": 0.02,
    "replay": 0.02,
    "capacity": 0.02,  # A release that a raise is waiting for.
    "headroom": 0.1,
    "release": 0.5,
    "demand": 1.0,
    "slow": 1.0,
}
_URGENT_CAUSES = frozenset(cause for cause, delay_s in _CAUSE_DELAYS_S.items() if delay_s < 0.1)
# Above this size, sizing the headroom would delay an epoch's routes, so it follows in an epoch of its own.
_LARGE_BRANCH_COUNT, _LARGE_ROUTE_COUNT = 50_000, 1_000_000
# A large plan's headroom is sized again when this share of its pairs has changed, at most at this mean rate.
_MAX_DRIFT_FRACTION, _SIZED_BRANCHES_PER_S = 0.01, 1e6
# Urgent epochs postpone that for at most this long.
_MAX_SIZING_DELAY_S = 1.0
# A surging channel's tree is solved again after this time, when its first viewers have been served.
_SURGE_DELAY_S = 3.0
# Then the limits are renewed too, if the number of pairs has grown by this share since they last were.
_RENEWAL_GROWTH_FRACTION = 0.25
_REPLAY_GRANT_FACTOR = 1.25
_MAX_CLOCK_DRIFT_S = 0.5
# While other channels move to free capacity, a new refusal is withheld for this long. Such moves have an interval.
_RELIEF_DURATION_S, _RELIEF_INTERVAL_S = 1.2, 2.0


class PlanningEngine:
    """Turns reports and operator input into successive plans.

    Every plan that `compute_plan` returns is the base of the next one. If it cannot be saved, discard the engine and
    create another from the latest saved plan. `now_s` never decreases; `set_unix_time_offset` relates it to the
    times of audience events. Input methods only record; all planning happens in `compute_plan`.
    """

    def __init__(
        self, saved_plan: Plan, settings: PlannerSettings | None = None, strategy: Strategy | None = None
    ) -> None:
        """Continue from `saved_plan`, which is `create_empty_plan(topology)` for a new cluster."""
        self.plan = saved_plan
        self._settings, self._strategy = settings or PlannerSettings(), strategy or Strategy()
        self._planner = Planner(compute_target_topology(saved_plan), saved_plan, self._settings, self._strategy)
        self._topology_epoch = saved_plan.epoch  # The first epoch of the planner's topology, or a later one.
        self._unix_time_offset_s = 0.0
        self._acknowledgements = Acknowledgements()
        self._lost_nodes, self._lost_trunks = saved_plan.lost_nodes, saved_plan.lost_trunks
        self._directives = saved_plan.directives
        self._draining_nodes: set[int] = set()
        self._incarnations: dict[int, int] = {}
        self._floor_kbps: dict[int, dict[int, int]] = {}
        self._replay_kbps: dict[int, dict[int, int]] = {}
        self._causes = {"availability"}
        self._steps: Iterator[None] | None = None  # Of a full plan, or of a very large plan's headroom.
        self._has_new_step = self._has_new_headroom = self._is_renewal_due = False
        self._last_run_s = self._next_sizing_s = -math.inf
        self._full_plan_s = self._event_s = self._surge_s = self._refill_s = self._sizing_deadline_s = math.inf
        self._relief_end_s, self._next_relief_s = math.inf, -math.inf
        self._renewed_pair_count = self._unserved_count = 0
        self._is_relief_deferred = False  # A pair became unserved before `_next_relief_s`.
        self._unadmitted_pairs = UnadmittedPairs()
        self._new_blocked_pairs: list[tuple[int, int]] = []
        self._is_started = self._is_headroom_stale = self._is_raise_waiting = self._has_unreleased_links = False

    def handle_report(self, report: NodeReport) -> None:
        """Record a node's demand, blocked channels, acknowledgements, slow links, descriptors and drain request."""
        state, node = self._planner.network.state, report.node
        node_count = len(state.nodes)
        if not 0 <= node < node_count:
            return
        viewer_counts = report.viewer_counts
        if report.is_snapshot:
            viewer_counts = dict.fromkeys(np.flatnonzero(state.viewer_counts[:, node]).tolist(), 0) | viewer_counts
        if viewer_counts:
            channels, counts = np.array(list(viewer_counts.items())).T
            self.update_demand(channels, np.full(len(channels), node), counts)
        if report.blocked_channels:
            self.report_blocked(np.array(report.blocked_channels), np.full(len(report.blocked_channels), node))
        self._unadmitted_pairs.record_report(node, report.blocked_channels, report.detoured_channels)
        excess_kbps = {target: rate for target, rate in report.excess_kbps.items() if 0 <= target < node_count}
        closed_sources = [source for source in report.closed_sources if 0 <= source < node_count]
        if self._acknowledgements.record_report(node, report.epoch, excess_kbps, closed_sources):
            self._note_acknowledgement()
        self._update_replay_rates(node, {t: rate for t, rate in report.replay_kbps.items() if 0 <= t < node_count})
        if self._planner.slow_links.record_report(node, report.slow_sources_ms):
            self._causes.add("slow")
        if report.is_draining != (node in self._draining_nodes):
            self._draining_nodes ^= {node}
            self._causes.add("availability")
        self.set_floors(node, {target: rate for target, rate in report.floor_kbps.items() if 0 <= target < node_count})
        if report.descriptors:
            own_channels = set(np.flatnonzero(state.channels["origin"] == node).tolist())
            self.set_descriptors({key: value for key, value in report.descriptors.items() if key in own_channels})

    def update_demand(self, channels: NDArray[Any], edges: NDArray[Any], viewer_counts: NDArray[Any]) -> None:
        """Set the viewer count of each (channel, edge) pair; the last row of a pair wins."""
        demand = self._planner.demand
        old_count = demand.changed_pair_count
        demand.set_viewer_counts(channels, edges, viewer_counts)
        if demand.changed_pair_count > old_count:
            self._causes.add("demand")

    def report_blocked(self, channels: NDArray[Any], edges: NDArray[Any]) -> None:
        """Record pairs with viewers that no parent admitted; the array form of `NodeReport.blocked_channels`."""
        flags = self._planner.network.state.flags
        is_known = (
            (channels >= 0)
            & (channels < flags.shape[0])
            & (edges >= 0)
            & (edges < len(self._planner.network.state.nodes))
        )
        channels, edges = channels[is_known], edges[is_known]
        # The plan already serves or refuses the pairs of an unchanged channel.
        is_new = self._planner.demand.check_pending(channels) & (flags[channels, edges] & ACTIVE == 0)
        if is_new.any():
            self._new_blocked_pairs += zip(channels[is_new].tolist(), edges[is_new].tolist(), strict=True)
            self._causes.add("blocked")

    def acknowledge_epoch(self, epoch: int, excess_kbps: dict[tuple[int, int], int] | None = None) -> None:
        """Record that every node adopted `epoch`; `excess_kbps` is `NodeReport.excess_kbps` by (source, target)."""
        self._acknowledgements = Acknowledgements(dict.fromkeys(range(len(self.plan.topology.nodes)), epoch))
        for (source, target), rate_kbps in (excess_kbps or {}).items():
            self._acknowledgements.excess_kbps.setdefault(source, {})[target] = rate_kbps
        self._note_acknowledgement()

    def set_lost(self, nodes: frozenset[int], trunks: frozenset[tuple[int, int]]) -> None:
        """Replace the lost nodes and the lost (source_site, target_site) trunks. The caller decides what is lost."""
        if (nodes, trunks) != (self._lost_nodes, self._lost_trunks):
            self._lost_nodes, self._lost_trunks = nodes, trunks
            self._causes.add("availability")

    def set_descriptors(self, descriptors: dict[int, Descriptor]) -> None:
        """Record what the origins' meters have published, by channel."""
        if self._planner.descriptors.record_descriptors(descriptors):
            # A channel's first descriptor must reach its links before its second keyframe does.
            self._causes.add("demand" if descriptors.keys() <= self.plan.descriptors.keys() else "headroom")

    def set_floors(self, source: int, floor_kbps: dict[int, int]) -> None:
        """Replace `NodeReport.floor_kbps` of the node `source`."""
        old_kbps = self._floor_kbps.pop(source, {})
        if floor_kbps:
            self._floor_kbps[source] = floor_kbps
        if floor_kbps != old_kbps:
            is_raised = any(rate_kbps > old_kbps.get(target, 0) for target, rate_kbps in floor_kbps.items())
            self._causes.add("replay" if is_raised else "demand")

    def set_directives(self, directives: Directives) -> None:
        """Replace the operator's directives. Their `capacity_change` is ignored."""
        if directives != self._directives:
            self._directives = directives
            self._causes.add("availability")

    def set_unix_time_offset(self, offset_s: float) -> None:
        """Set the Unix time at `now_s` = 0. It changes when the wall clock is stepped, in either direction."""
        if abs(offset_s - self._unix_time_offset_s) > _MAX_CLOCK_DRIFT_S:
            self._unix_time_offset_s = offset_s
            self._causes.add("demand")

    def set_topology(self, topology: Topology) -> None:
        """Replace the topology by one with the same site, node and channel indexes, and possibly more."""
        viewer_counts = self._planner.network.state.viewer_counts
        channels, edges = np.nonzero(viewer_counts)
        self._planner = Planner(topology, self.plan, self._settings, self._strategy)
        self._planner.demand.set_viewer_counts(channels, edges, viewer_counts[channels, edges])
        self._causes |= {"topology", "availability"}
        self._is_started, self._steps, self._topology_epoch = False, None, self.plan.epoch + 1

    def register_origin(self, node: int, incarnation: int) -> None:
        """Make the next plan name `incarnation` in `origin_starts`, unless the current plan does."""
        start = self.plan.origin_starts.get(node)
        self._incarnations.pop(node, None)
        if start is None or start.incarnation != incarnation:
            self._incarnations[node] = incarnation
            self._causes.add("origin")

    def request_epoch(self) -> None:
        """Make the next `compute_plan` return an epoch, even if nothing changes."""
        self._causes.add("request")

    def get_deadline_s(self) -> float:
        """Return the time at which `compute_plan` is next due; any input can move it. It may be -inf."""
        if self._steps is not None:
            return -math.inf
        expiry_s = self._planner.network.overlaps["expiry_s"].min(initial=math.inf)
        overlap_s = max(expiry_s, self._last_run_s + _CAUSE_DELAYS_S["headroom"])
        timers_s = [self._full_plan_s, self._event_s, self._surge_s, self._relief_end_s, overlap_s]
        timers_s += [self._unadmitted_pairs.get_deadline_s(), self._planner.slow_links.deadline_s]
        timers_s.append(self._planner.lost_origins.get_deadline_s())
        timers_s.append(self._next_relief_s if self._is_relief_deferred else math.inf)
        timers_s.append(max(self._refill_s, self._get_cause_deadline_s({self._get_release_cause()})))
        return float(min(self._get_cause_deadline_s(self._causes), *timers_s))

    def compute_plan(self, now_s: float) -> PlanResult | None:
        """Return the next epoch, or None if the deadline is in the future or nothing would change.

        A periodic full plan takes several calls, each of which does a short step and returns None. An urgent epoch
        can come between two steps.
        """
        if now_s < self.get_deadline_s():
            return None
        planner = self._planner
        planner.editor.now_s = now_s = float(now_s)
        is_full = self.plan.epoch == 0
        is_urgent = now_s >= self._get_cause_deadline_s(self._causes & _URGENT_CAUSES)
        if not any(_CAUSE_DELAYS_S[cause] < 0 for cause in self._causes):
            if self._steps is None and now_s >= self._full_plan_s:
                self._steps, self._full_plan_s = self._iterate_full_plan(), math.inf
            # A stream of blocked joins must not starve the steps, so each of their epochs includes one. Long steps
            # alternate with the epochs instead, so that an epoch answers the joins that were blocked during the step.
            is_alternating = planner.is_very_large
            is_due = is_urgent or now_s >= self._last_run_s + _CAUSE_DELAYS_S["demand"]
            if self._steps is not None and not (is_alternating and is_due and self._has_new_step):
                self._has_new_step = True
                if next(self._steps, True):
                    self._steps, is_full = None, self._full_plan_s == math.inf
                elif is_alternating or not is_due:
                    return None
        self._has_new_step = False
        causes, self._causes, self._last_run_s = self._causes, set(), now_s
        self._update_routes(causes, is_full, now_s)
        if self.plan.epoch == 0:
            planner.refine_first_plan()
        else:
            self._relieve_congestion(is_full, now_s)
        if is_full or (self._full_plan_s == math.inf and self._steps is None):
            self._full_plan_s = now_s + self._settings.full_plan_interval_s
        is_grown = planner.demand.pair_count > (1 + _RENEWAL_GROWTH_FRACTION) * self._renewed_pair_count
        self._is_renewal_due |= is_full or ("surge" in causes and is_grown and self._surge_s == math.inf)
        is_renewing = self._update_headroom(causes, is_full, now_s) and self._is_renewal_due
        if is_renewing:
            self._renewed_pair_count, self._is_renewal_due = planner.demand.pair_count, False
        return self._create_result(causes | {"interval"} if is_full else causes, is_full, is_renewing)

    def _iterate_full_plan(self) -> Iterator[None]:
        planner, editor = self._planner, self._planner.editor
        planner.serve_changed_demand()
        for _ in planner.iterate_full_plan():
            yield
            planner.serve_changed_demand()
        if planner.is_very_large:
            # The moves are reported with the full plan's epoch, not with those that pass between these steps.
            moved_count, moved_trunk_count = editor.moved_count, editor.moved_trunk_count
            editor.moved_count = editor.moved_trunk_count = 0
            yield from self._iterate_headroom(is_full=True)
            editor.moved_count += moved_count
            editor.moved_trunk_count += moved_trunk_count

    def _iterate_headroom(self, is_full: bool) -> Iterator[None]:
        self._is_headroom_stale = False
        yield from self._planner.iterate_headroom(is_full)
        yield
        self._has_new_headroom = True

    def _get_cause_deadline_s(self, causes: set[str]) -> float:
        return (
            self._last_run_s + min((_CAUSE_DELAYS_S[cause] for cause in causes), default=math.inf)
            if causes
            else math.inf
        )

    def _update_replay_rates(self, node: int, rates_kbps: dict[int, int]) -> None:
        old_rates_kbps = self._replay_kbps.pop(node, {})
        # A grant exceeds the request, so that a backlog that grows slowly does not cause an epoch for each report.
        rates_kbps = {
            target: old_kbps
            if rate <= (old_kbps := old_rates_kbps.get(target, 0))
            else int(_REPLAY_GRANT_FACTOR * rate)
            for target, rate in rates_kbps.items()
        }
        if rates_kbps:
            self._replay_kbps[node] = rates_kbps
        if rates_kbps != old_rates_kbps:
            is_raised = any(rate_kbps > old_rates_kbps.get(target, 0) for target, rate_kbps in rates_kbps.items())
            self._causes.add("replay" if is_raised else "release")

    def _note_acknowledgement(self) -> None:
        if self._has_unreleased_links:
            self._causes.add(self._get_release_cause())

    def _get_release_cause(self) -> str:
        return "capacity" if self._is_raise_waiting else "release"

    def _update_routes(self, causes: set[str], is_full: bool, now_s: float) -> None:
        planner, directives = self._planner, self._directives
        if not self._is_started and (self.plan.epoch > 0 or not planner.demand.site_viewers.any()):
            # Nothing is known about which sites have been idle.
            planner.demand.last_viewer_times_s[:] = now_s
        self._is_started = True
        offset_s = self._unix_time_offset_s
        self._event_s = planner.demand.update_events(directives.events, now_s + offset_s) - offset_s
        overlap_count = len(planner.network.overlaps)
        remove_overlaps(planner.network.state, 0, now_s)
        if len(planner.network.overlaps) < overlap_count:
            causes.add("overlap")
        planner.pin_relays(self._find_unreported_nodes())
        if (slowed_channels := planner.slow_links.update_delays(now_s)) is not None:
            planner.demand.is_changed[slowed_channels] = True
            causes |= {"slow", "availability"}
        if planner.lost_origins.update_origins(self._lost_nodes, now_s):
            causes.add("availability")
        if self.plan.epoch == 0:
            planner.descriptors.adopt_pending()
        if "availability" in causes:
            drained_nodes = directives.drained_nodes | self._draining_nodes | planner.slow_links.slowness.nodes
            drained_trunks = directives.drained_trunks | planner.slow_links.slowness.trunks
            planner.update_availability(self._lost_nodes, drained_nodes, self._lost_trunks, drained_trunks)
        planner.descriptors.adopt_pending()
        planner.serve_changed_demand()
        if "overlap" in causes or ("demand" in causes and "blocked" not in causes):
            planner.resolver.retry_congested_channels()
        if now_s >= self._surge_s and is_full:
            self._surge_s = now_s + _CAUSE_DELAYS_S["demand"]  # These moves have no limit, so they get their own epoch.
        elif now_s >= self._surge_s:
            planner.router.settle_surges()
            causes.add("surge")
        self._surge_s = min(self._surge_s, now_s + _SURGE_DELAY_S) if planner.router.is_surging.any() else math.inf
        expired_pairs = self._unadmitted_pairs.pop_expired(now_s, len(planner.network.state.channels))
        if expired_pairs:
            causes.add("unadmitted")
        # The epochs of a very large plan are too far apart for a second attempt.
        for pairs, is_largest_added in ((self._new_blocked_pairs, planner.is_very_large), (expired_pairs, True)):
            rows = np.array(pairs, np.intp).reshape(-1, 2)
            has_origin = ~np.isin(rows[:, 0], planner.lost_origins.find_retained_channels())
            planner.editor.widen_blocked_paths(rows[has_origin], is_largest_added)
        self._new_blocked_pairs = []

    def _relieve_congestion(self, is_full: bool, now_s: float) -> None:
        if now_s >= self._relief_end_s:
            self._relief_end_s = math.inf
        unserved_count = int(self._planner.network.state.channels["unserved_count"].sum())
        has_grown, self._unserved_count = unserved_count > self._unserved_count, unserved_count
        if now_s < self._next_relief_s:
            self._is_relief_deferred |= has_grown
            return
        is_due = is_full or self._is_relief_deferred or unserved_count > len(self.plan.refusals)
        self._is_relief_deferred = False
        if is_due and self._planner.resolver.relieve_congestion():
            self._relief_end_s, self._next_relief_s = now_s + _RELIEF_DURATION_S, now_s + _RELIEF_INTERVAL_S

    def _create_refusals(self, is_full: bool) -> Table:
        network, old_refusals = self._planner.network, self.plan.refusals
        channels, edges = find_unserved_pairs(network, np.arange(len(network.state.channels)), WATCHED)
        network.state.flags[channels, edges] &= ~np.uint8(ADMITTED)
        retained_channels = self._planner.lost_origins.find_retained_channels()
        refusals = create_refusals(network, self._planner.graph, channels, edges, retained_channels)
        _, rows, old_rows = np.intersect1d(compute_table_keys(refusals), compute_table_keys(old_refusals), True, True)
        if not is_full and self.plan.epoch >= self._topology_epoch:
            # The values of a refusal change with every join, which does not justify an epoch.
            is_same = refusals["resource"][rows] == old_refusals["resource"][old_rows]
            refusals[rows[is_same]] = old_refusals[old_rows[is_same]]
        is_published = (refusals["resource"] < Resource.TRUNK) | (self._relief_end_s == math.inf)
        is_published[rows] = True
        published_refusals: Table = refusals[is_published]
        return published_refusals

    def _update_headroom(self, causes: set[str], is_full: bool, now_s: float) -> bool:
        """Size the headroom or schedule that, if it is due. Returns whether the current epoch has new headroom."""
        planner = self._planner
        branch_count = planner.network.state.channels["branch_count"].sum()
        is_large = branch_count > _LARGE_BRANCH_COUNT or planner.network.state.parents.size > _LARGE_ROUTE_COUNT
        has_drifted = planner.demand.changed_pair_count > is_large * _MAX_DRIFT_FRACTION * branch_count
        is_sized, self._has_new_headroom = self._has_new_headroom, False
        if is_sized:
            causes.add("headroom")
        else:
            self._is_headroom_stale |= self._is_renewal_due or (has_drifted and now_s >= self._next_sizing_s)
        self._is_headroom_stale |= "availability" in causes
        may_wait = is_large and (is_sized or not is_full)
        if self._is_headroom_stale and not (may_wait and self._postpone_sizing(causes, now_s)):
            planner.compute_headroom(self._is_renewal_due)
            self._is_headroom_stale, self._sizing_deadline_s, is_sized = False, math.inf, True
        if is_sized:
            self._next_sizing_s = now_s + is_large * branch_count / _SIZED_BRANCHES_PER_S
        return is_sized

    def _postpone_sizing(self, causes: set[str], now_s: float) -> bool:
        """Schedule the sizing of a large plan's headroom. Returns False if the current epoch must include it."""
        if self._planner.is_very_large:
            self._steps = self._steps or self._iterate_headroom(self._is_renewal_due)
            return True
        self._sizing_deadline_s = min(self._sizing_deadline_s, now_s + _MAX_SIZING_DELAY_S)
        is_overdue = now_s >= self._sizing_deadline_s and "availability" not in causes
        if self._is_renewal_due or is_overdue or ("headroom" in causes and not causes & _URGENT_CAUSES):
            return False
        self._causes.add("headroom")
        return True

    def _find_unreported_nodes(self) -> NDArray[np.bool_]:
        is_unreported = ~self._planner.network.is_node_removed
        is_unreported[[*self._acknowledgements.epochs, *self._lost_nodes]] = False
        return is_unreported

    def _select_topology(self, links: Table, refusals: Table) -> tuple[Topology, CapacityChange | None]:
        """Return the next epoch's topology: the planner's, once `links` fit it and the refused edges know."""
        plan, target = self.plan, self._planner.network.topology
        if target is plan.topology:
            return target, None
        epochs = self._acknowledgements.epochs
        refused_edges = np.unique(refusals["edge"]).tolist()
        is_acknowledged = all(epochs.get(edge, 0) >= self._topology_epoch for edge in refused_edges)
        if is_acknowledged and not list_exceeded_resources(target, links):
            return target, None
        if plan.epoch < self._topology_epoch:
            return create_transition(plan.topology, target)
        return plan.topology, plan.directives.capacity_change

    def _create_result(self, causes: set[str], is_full: bool, is_renewing: bool) -> PlanResult | None:
        planner, old_plan, epoch = self._planner, self.plan, self.plan.epoch + 1
        network, editor = planner.network, planner.editor
        state, topology = network.state, network.topology
        if self._refill_s <= editor.now_s:
            causes.add("release")
        self._refill_s = release_reservations(network, self._acknowledgements, editor.now_s, self._is_raise_waiting)
        # The demand of a node that has not reported is unknown, so no limit may fall.
        is_renewing &= not self._find_unreported_nodes().any()
        links, components_kbps, self._is_raise_waiting = issue_reservations(
            network, epoch, is_renewing, self._replay_kbps, self._floor_kbps
        )
        self._has_unreleased_links = bool((links["reserved_kbps"] > links["limit_kbps"]).any())
        base = old_plan if epoch > self._topology_epoch else create_empty_plan(topology)
        routes, local_trees = encode_routes(state, base, np.flatnonzero(state.channels["is_changed"]).astype(np.int32))
        state.channels["is_changed"], state.channels["is_live"] = False, True
        refusals = self._create_refusals(is_full)
        origin_starts = {node: OriginStart(incarnation, epoch) for node, incarnation in self._incarnations.items()}
        self._incarnations = {}
        topology, capacity_change = self._select_topology(links, refusals)
        plan = Plan(
            epoch,
            topology,
            routes,
            local_trees,
            links,
            refusals,
            planner.descriptors.adopted,
            old_plan.origin_starts | origin_starts,
            self._lost_nodes,
            self._lost_trunks,
            msgspec.structs.replace(self._directives, capacity_change=capacity_change),
            planner.encode_state(),
        )
        if not is_full and "request" not in causes and _is_same_content(plan, old_plan):
            return None
        self.plan = plan
        statistics = PlanStatistics(
            is_full=is_full,
            causes=tuple(sorted(causes)),
            pair_count=planner.demand.pair_count,
            refused_pair_count=len(refusals),
            unprotected_pair_count=planner.unprotected_pair_count,
            branch_count=int(state.channels["branch_count"].sum()),
            trunk_branch_count=int(state.channels["trunk_branch_count"].sum()),
            moved_branch_count=editor.moved_count,
            moved_trunk_branch_count=editor.moved_trunk_count,
        )
        editor.moved_count = editor.moved_trunk_count = 0
        return PlanResult(plan, statistics, components_kbps)


def _is_same_content(plan: Plan, other: Plan) -> bool:
    values = ("descriptors", "origin_starts", "lost_nodes", "lost_trunks", "directives", "planner_state")
    return (
        plan.topology is other.topology
        and all(getattr(plan, name) == getattr(other, name) for name in values)
        and plan.links.tobytes() == other.links.tobytes()
        and plan.refusals.tobytes() == other.refusals.tobytes()
        and np.array_equal(plan.routes, other.routes)
        and all(map(np.array_equal, plan.local_trees, other.local_trees))
    )


def compile_kernels() -> None:
    """Plan a tiny topology, so that numba has compiled or loaded every kernel before the first real plan."""
    topology = Topology(
        sites=(Site("a", 1.0, 0.01), Site("b", 1.0, 0.01)),
        nodes=(Node("origin", 0, "origin", 10.0), Node("edge", 1, "edge", 10.0)),
        trunks=(Trunk(0, 1, 1.0, 0.1, 10.0),),
        channels=(Channel("channel", 0, 1000.0, 30.0, 2.0, 5.0),),
    )
    engine = PlanningEngine(create_empty_plan(topology))
    engine.update_demand(np.array([0]), np.array([1]), np.array([1]))
    engine.compute_plan(0.0)
    engine.set_descriptors({0: Descriptor(1000.0, 400.0, 100.0)})
    engine.handle_report(NodeReport(node=1, incarnation=0, epoch=1, blocked_channels=[0]))
    for now_s in (1.0, 2.0):
        engine.compute_plan(now_s)
