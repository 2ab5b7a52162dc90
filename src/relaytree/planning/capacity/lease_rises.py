"""Decides when an excess over a lease with a term raises it. See journal/bugs/XF1-XF2-brief-demand-raises-lease.md.

A term outlasts a move, a release and a fault, so only the rate for lasting demand raises such a lease at once. While a
rise is *deferred*, the lease is the trunk's capacity: raises wait for releases, and headroom gets what is left.
"""

import math
from collections.abc import Hashable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import PEAK_DEVIATION_COUNT
from relaytree.planning.demand.demand import Demand
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network

# This long after a change of availability, the join forecast has recovered.
SETTLING_DURATION_S = 600.0
# After a node or trunk returns, its viewers get the first delay before the relays are chosen again. The headroom gets
# the second one to follow. A failure spare that then exceeds the lease raises it.
REBALANCING_DELAY_S, SPARE_DELAY_S = 2.0, 2.0
MAX_DEFERRAL_S = 3600.0  # Any excess that lasts this long, or for the term if that is shorter, raises the lease.
# Planned branches wait this long for a release: in all while an edge lacks a channel, and otherwise without progress.
BLOCKED_TIMEOUT_S, STALLED_TIMEOUT_S = 0.5, 3.0
# Backlogs of running streams are lasting demand if they have recurred for this long, without the longer pause.
RECURRENCE_DURATION_S, _MAX_RECURRENCE_PAUSE_S = 60.0, 10.0
# A trunk that was nearly idle before a fault is assumed to have required this share of its lease.
_MIN_REFERENCE_UTILIZATION = 0.5
_UNKNOWN_REFERENCE_UTILIZATION = 0.95  # For a planner that starts while a rise is deferred.


class LeaseRequirements(NamedTuple):
    """Rates by trunk, without temporary rate."""

    served_kbps: Floats  # The branches and their floors, without overlaps.
    branch_kbps: Floats  # `served_kbps` with the overlaps, and the reservations that are unusable or overdue.
    steady_kbps: Floats  # `served_kbps` with the promised headroom.
    total_kbps: Floats  # All of these.


class _Reference(NamedTuple):
    """The state before a fault. Every array is by trunk."""

    times_s: Floats
    steady_kbps: Floats
    demands_kbps: Floats  # The result of `_sum_demands_kbps`.


class LeaseRises:
    """For each epoch, call `start_epoch` and then `record_requirements`."""

    def __init__(self, network: Network, demand: Demand, unavailable: frozenset[Hashable]) -> None:
        self._network, self._demand, self._unavailable = network, demand, unavailable
        trunk_count = len(network.trunks)
        self._now_s, self._settling_end_s = 0.0, -math.inf
        # Both are infinite if the latest change of availability was an outage, and the first also once it has passed.
        self._rebalancing_time_s, self._spare_time_s = math.inf, math.inf if unavailable else 0.0
        self._is_demand_known = self._is_edge_blocked = False
        self._reference = _Reference(np.full(trunk_count, -np.inf), np.zeros(trunk_count), np.zeros((3, trunk_count)))
        # The excess began within `SETTLING_DURATION_S` of a change of availability, and has raised no lease.
        self.has_fault_excess = np.zeros(trunk_count, np.bool_)
        # Since when `total_kbps` and `branch_kbps` exceed the lease, and when the latter last fell. Otherwise infinite.
        self._excess_times_s, self._wait_times_s, self._progress_times_s = np.full((3, trunk_count), np.inf)
        self._min_branch_kbps = np.full(trunk_count, np.inf)
        self._has_backlog = np.zeros(trunk_count, np.bool_)
        # The first and the latest time of a series of backlogs that did not fit the lease.
        self._first_backlog_times_s, self._last_backlog_times_s = np.full((2, trunk_count), -np.inf)

    def record_availability(self, unavailable: frozenset[Hashable], now_s: float) -> None:
        """`unavailable` identifies the nodes and trunks that are out of service."""
        if unavailable != self._unavailable:
            self.start_settling(now_s, is_recovery=unavailable < self._unavailable)
            self._unavailable = unavailable

    def start_settling(self, now_s: float, is_recovery: bool) -> None:
        """`is_recovery`: the change of availability only returns nodes or trunks to service."""
        self._settling_end_s = now_s + SETTLING_DURATION_S
        self._rebalancing_time_s = now_s + REBALANCING_DELAY_S if is_recovery else math.inf
        self._spare_time_s = self._rebalancing_time_s + SPARE_DELAY_S

    def pop_rebalancing(self, now_s: float) -> bool:
        """Return whether to choose the relays behind the trunks with `has_fault_excess` again, once for a recovery."""
        if now_s < self._rebalancing_time_s:
            return False
        self._rebalancing_time_s, self._spare_time_s = math.inf, now_s + SPARE_DELAY_S
        return bool(self.has_fault_excess.any())

    def start_epoch(self, now_s: float, is_demand_known: bool, is_edge_blocked: bool, backlog_kbps: Floats) -> None:
        """`is_demand_known`: every node has reported. `is_edge_blocked`: an edge lacks a planned channel.

        `backlog_kbps` has the limit that each link requests for its running streams, or 0.
        """
        self._has_backlog = self._network.sum_by_trunk(backlog_kbps) > 0
        self._now_s, self._is_demand_known, self._is_edge_blocked = now_s, is_demand_known, is_edge_blocked

    def get_deadline_s(self) -> float | None:
        """Return when a wait for a release, or a delay after a recovery, next ends."""
        times_s = np.append(self._wait_times_s + BLOCKED_TIMEOUT_S, self._progress_times_s + STALLED_TIMEOUT_S)
        if self.has_fault_excess.any():
            times_s = np.append(times_s, [self._rebalancing_time_s, self._spare_time_s])
        times_s = times_s[np.isfinite(times_s) & (times_s > self._now_s)]
        return float(times_s.min()) if len(times_s) else None

    def select_covered_kbps(self, requirements: LeaseRequirements) -> Floats:
        """Return the rate that each lease must cover now."""
        served_kbps, branch_kbps, steady_kbps, total_kbps = requirements
        now_s, leased_kbps = self._now_s, self._network.lease_targets_kbps
        is_deferred = self._check_excess(total_kbps)
        is_deferred &= now_s < self._excess_times_s + self._network.tariffs.terms_s.clip(max=MAX_DEFERRAL_S)
        if not is_deferred.any():
            return total_kbps
        lasting_kbps = np.maximum(served_kbps, np.minimum(steady_kbps, self._scale_reference_kbps()))
        lasting_kbps = np.where(self.has_fault_excess | (now_s < self._settling_end_s), lasting_kbps, steady_kbps)
        if now_s >= self._spare_time_s and self._is_demand_known:
            spare_kbps = self._network.state.headrooms["protection_kbps"][: self._network.link_count]
            is_unprotected = served_kbps + self._network.sum_by_trunk(spare_kbps) > leased_kbps
            lasting_kbps = np.where(is_unprotected, steady_kbps, lasting_kbps)
        is_overdue = (now_s >= self._progress_times_s + STALLED_TIMEOUT_S) & (branch_kbps >= self._min_branch_kbps)
        is_overdue |= (now_s >= self._wait_times_s + BLOCKED_TIMEOUT_S) & self._is_edge_blocked
        covered_kbps = np.maximum(leased_kbps, np.maximum(lasting_kbps, branch_kbps * is_overdue))
        return np.where(is_deferred, np.minimum(covered_kbps, total_kbps), total_kbps)

    def check_recurring_backlogs(self, rates_kbps: Floats) -> NDArray[np.bool_]:
        """Return whether each lease must cover `rates_kbps`, which include temporary rate. Call it once in an epoch."""
        now_s, is_short = self._now_s, self._has_backlog & self._check_excess(rates_kbps) & ~self.has_fault_excess
        self._first_backlog_times_s[now_s > self._last_backlog_times_s + _MAX_RECURRENCE_PAUSE_S] = now_s
        self._last_backlog_times_s[is_short] = now_s
        return np.asarray(is_short & (now_s >= self._first_backlog_times_s + RECURRENCE_DURATION_S))

    def record_requirements(self, requirements: LeaseRequirements) -> None:
        """Follows `Leases.limit_reservations`."""
        now_s, leased_kbps, reference = self._now_s, self._network.lease_targets_kbps, self._reference
        is_settling, has_excess = now_s < self._settling_end_s, self._check_excess(requirements.total_kbps)
        has_steady_excess = self._check_excess(requirements.steady_kbps)
        self.has_fault_excess = (self.has_fault_excess | is_settling) & has_steady_excess
        self._excess_times_s = np.where(has_excess, self._excess_times_s.clip(max=now_s), np.inf)
        is_waiting = self._check_excess(branch_kbps := requirements.branch_kbps)
        self._wait_times_s = np.where(is_waiting, self._wait_times_s.clip(max=now_s), np.inf)
        self._progress_times_s[branch_kbps < self._min_branch_kbps] = now_s
        self._progress_times_s[~is_waiting] = np.inf
        self._min_branch_kbps = np.where(is_waiting, np.minimum(self._min_branch_kbps, branch_kbps), np.inf)
        is_renewed = ~has_steady_excess & (now_s >= reference.times_s + SETTLING_DURATION_S * is_settling)
        is_renewed = (is_renewed | np.isinf(reference.times_s)) & self._is_demand_known
        steady_kbps = np.where(
            has_steady_excess, _UNKNOWN_REFERENCE_UTILIZATION * leased_kbps, requirements.steady_kbps
        )
        reference.times_s[is_renewed], reference.steady_kbps[is_renewed] = now_s, steady_kbps[is_renewed]
        reference.demands_kbps[:, is_renewed] = self._sum_demands_kbps()[:, is_renewed]

    def _check_excess(self, rates_kbps: Floats) -> NDArray[np.bool_]:
        """A trunk without a lease has no rate that could be divided, so its first lease is never deferred."""
        leased_kbps = self._network.lease_targets_kbps
        return np.asarray((self._network.tariffs.terms_s > 0) & (leased_kbps > 0) & (rates_kbps > leased_kbps))

    def _scale_reference_kbps(self) -> Floats:
        """Return the `steady_kbps` that today's demand would require without the fault, or 0 without a reference."""
        reference, leased_kbps = self._reference, self._network.lease_targets_kbps
        growth_factors = (self._sum_demands_kbps() / reference.demands_kbps.clip(1)).max(axis=0)
        steady_kbps = np.maximum(reference.steady_kbps, _MIN_REFERENCE_UTILIZATION * leased_kbps)
        return np.asarray(steady_kbps * growth_factors * np.isfinite(reference.times_s))

    def _sum_demands_kbps(self) -> Floats:
        """Return three rows by trunk: its traffic, the demand of its target site, and the demand of all sites.

        Each site counts a channel once, so a viewer who resumes at another edge adds nothing. A detour adds traffic,
        and its streams require the headroom for their replay.
        """
        network, overlaps = self._network, self._network.overlaps
        overlap_kbps = np.bincount(overlaps["link"], overlaps["rate_kbps"], network.link_count)
        traffic_kbps = network.sum_by_trunk(network.links["rate_kbps"] - overlap_kbps).round()
        channels, is_watched = network.state.channels, self._demand.site_viewers > 0
        is_watched &= ~self._demand.is_off_air[:, None]
        rates_kbps = channels["rate_kbps"] + PEAK_DEVIATION_COUNT * np.sqrt(channels["variance"])
        site_kbps = np.einsum("c,cs->s", rates_kbps, is_watched)
        target_kbps = site_kbps[network.trunks["target_site"]]
        return np.array([traffic_kbps, target_kbps, np.full(len(target_kbps), site_kbps.sum())])
