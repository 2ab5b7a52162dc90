"""Each trunk's lease, from epoch to epoch. See journal/leases.md.

A lease covers the reservations of every epoch. It rises in the epoch in which the promised rates require that, so it
precedes the traffic by the join headroom, unless `LeaseRises` defers that. It falls after its term, when a lower one
has sufficed for `HOLD_DURATION_S`.
A fall has two phases: the reservations are limited to the *target*, and the lease follows when they are released.
The target is the larger of the commitment and the *ordered* rate, which the planner has chosen.
"""

import numpy as np

from relaytree.model.plan import LEASE_DTYPE, Plan, Table
from relaytree.planning.capacity.lease_rises import LeaseRises
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.saved_state import SavedLease, decode_state

HOLD_DURATION_S = 120.0
# A lower lease suffices only while the promised rates leave this share of it free.
_FALL_MARGIN = 0.02
_MIN_PREPAID_TERM_S = 3600.0


class Leases:
    """Call `limit_reservations` and then `record_reservations` for each epoch. Its own state is in the plan."""

    def __init__(self, network: Network, rises: LeaseRises) -> None:
        self._network, self._tariffs, trunks = network, network.tariffs, network.trunks
        self._order = np.lexsort((trunks["target_site"], trunks["source_site"]))
        self.rises, self._unix_time_s = rises, 0.0
        self._clear_leases()

    def has_leases(self) -> bool:
        """A running term outlasts its tariff. It is then billed like a commitment, and limits no reservation."""
        return self._tariffs.has_leases or bool(self._leased_kbps.any())

    def _clear_leases(self) -> None:
        trunk_count = len(self._network.trunks)
        self._leased_kbps, self._ordered_kbps, self._term_end_times_s, self._terms_s = np.zeros((4, trunk_count))
        # Since when a lower order has sufficed, and the highest such order. The time is infinite while none does.
        self._hold_start_times_s, self._lower_kbps = np.full(trunk_count, np.inf), np.zeros(trunk_count)
        # The order with which the term began, and the end of a later rise's term if `apply` has made that shorter.
        self._bound_kbps, self._rise_end_times_s = np.zeros((2, trunk_count))

    def restore_plan(self, plan: Plan) -> None:
        """Adopt the leases of `plan`. Its topology may have other trunks and tariffs."""
        self._clear_leases()
        self.rises.has_fault_excess[:] = False
        has_history = self._tariffs.has_history
        indexes = {trunk.sites: index for index, trunk in enumerate(self._network.topology.trunks)}
        old_trunks = {trunk.sites: trunk for trunk in plan.topology.trunks}
        saved_leases = {(row.source_site, row.target_site): row for row in decode_state(plan.planner_state).leases}
        for source, target, leased_kbps, end_time_s in plan.leases.tolist():
            if (index := indexes.get((source, target))) is None or not (end_time_s or has_history[index]):
                continue
            if (row := saved_leases.get((source, target))) is None:  # A mere commitment, or from an earlier release.
                trunk = old_trunks.get((source, target), self._network.topology.trunks[index])
                is_ordered = end_time_s > 0 or leased_kbps > round(1000 * trunk.committed_mbps, 6)
                row = SavedLease(source, target, leased_kbps * is_ordered, trunk.min_term_s, np.inf, 0.0)
            self._leased_kbps[index], self._term_end_times_s[index] = leased_kbps, end_time_s
            self._ordered_kbps[index], self._terms_s[index] = row.ordered_kbps, row.term_s
            self._hold_start_times_s[index], self._lower_kbps[index] = row.hold_start_time_s, row.lower_kbps
            self.rises.has_fault_excess[index] = row.has_fault_excess
            self._bound_kbps[index] = min(row.bound_kbps, row.ordered_kbps)
            self._rise_end_times_s[index] = row.rise_end_time_s
        self._leased_kbps = np.maximum(self._leased_kbps, self._update_targets())

    def get_prepaid_kbps(self) -> Floats:
        """Return the rates that stay billed, whatever the routes are: commitments, and leases with a long term."""
        bound_kbps = self._compute_bound_kbps(self._unix_time_s + _MIN_PREPAID_TERM_S)
        return np.maximum(self._tariffs.committed_kbps, bound_kbps)

    def _compute_bound_kbps(self, time_s: float) -> Floats:
        """Return the part of each order that a term binds at `time_s`."""
        earlier_kbps = np.minimum(self._ordered_kbps, self._bound_kbps) * (time_s < self._term_end_times_s)
        return np.where(time_s < self._rise_end_times_s, self._ordered_kbps, earlier_kbps)

    def set_time(self, unix_time_s: float) -> None:
        self._unix_time_s = unix_time_s

    def expire_hold_times(self) -> None:
        """Let each lease whose term has ended fall to what the next epoch requires."""
        self._hold_start_times_s[:], self._lower_kbps[:] = -np.inf, 0.0

    def limit_reservations(self, required_kbps: Floats) -> Floats:
        """Return the most that each trunk may reserve, given the rates that its lease must cover."""
        tariffs, ordered_kbps, time_s = self._tariffs, self._ordered_kbps, self._unix_time_s
        required_kbps, bound_kbps = required_kbps * tariffs.has_history, self._compute_bound_kbps(time_s)
        # After its term, an order ends at once if an `apply` has removed its size or tariff, or has committed to it.
        is_obsolete = self._round_up_order(ordered_kbps) * tariffs.has_history != ordered_kbps
        ordered_kbps[is_obsolete] = bound_kbps[is_obsolete]
        lower_kbps = self._round_up_order(required_kbps / (1 - _FALL_MARGIN))
        is_held = lower_kbps < ordered_kbps
        self._hold_start_times_s = np.where(is_held, self._hold_start_times_s.clip(max=time_s), np.inf)
        self._lower_kbps = np.maximum(self._lower_kbps, lower_kbps) * is_held
        is_falling = (bound_kbps < ordered_kbps) & (time_s >= self._hold_start_times_s + HOLD_DURATION_S)
        ordered_kbps[is_falling] = np.maximum(self._lower_kbps, bound_kbps)[is_falling]
        self._hold_start_times_s[is_falling], self._lower_kbps[is_falling] = np.inf, 0.0
        is_short = required_kbps > self._update_targets()
        ordered_kbps[is_short] = tariffs.round_up(required_kbps)[is_short]
        return np.where(tariffs.has_history, np.floor(self._update_targets()), np.inf)

    def record_reservations(self, reserved_kbps: Floats) -> None:
        tariffs, old_kbps, reserved_kbps = self._tariffs, self._leased_kbps, reserved_kbps * self._tariffs.has_history
        # Reservations that are not released yet keep the former lease, also if that is no size.
        covering_kbps = tariffs.round_up(reserved_kbps).clip(max=np.where(reserved_kbps <= old_kbps, old_kbps, np.inf))
        self._leased_kbps = np.maximum(self._update_targets(), covering_kbps)
        has_risen = self._leased_kbps > np.maximum(old_kbps, tariffs.committed_kbps)
        self._ordered_kbps[has_risen] = self._leased_kbps[has_risen]
        is_term_applied = (tariffs.terms_s > self._terms_s) & (self._ordered_kbps > tariffs.committed_kbps)
        is_new_term = (has_risen & (tariffs.terms_s > 0)) | is_term_applied
        end_times_s = self._unix_time_s + tariffs.terms_s
        is_outlasted = end_times_s < self._term_end_times_s
        rows = np.flatnonzero(is_new_term & is_outlasted)
        self._rise_end_times_s[rows] = np.maximum(self._rise_end_times_s, end_times_s)[rows]
        rows = np.flatnonzero(is_new_term & ~is_outlasted)
        self._term_end_times_s[rows], self._bound_kbps[rows] = end_times_s[rows], self._ordered_kbps[rows]
        self._terms_s = tariffs.terms_s
        self._update_targets()

    def create_table(self) -> Table:
        """Return `Plan.leases`."""
        if not self.has_leases():
            return np.empty(0, LEASE_DTYPE)
        rows = self._order[self._leased_kbps[self._order] > 0]
        table, trunks = np.empty(len(rows), LEASE_DTYPE), self._network.trunks[rows]
        table["source_site"], table["target_site"] = trunks["source_site"], trunks["target_site"]
        table["leased_kbps"], table["term_end_time_s"] = self._leased_kbps[rows], self._term_end_times_s[rows]
        return table

    def list_saved_rows(self) -> list[SavedLease]:
        """Return `SavedState.leases`."""
        if not self.has_leases():
            return []
        is_saved = (self._tariffs.has_history & (self._leased_kbps > 0)) | (self._ordered_kbps > 0)
        rows, trunks = np.flatnonzero(is_saved), self._network.trunks
        columns = (
            self._ordered_kbps,
            self._terms_s,
            self._hold_start_times_s,
            self._lower_kbps,
            self.rises.has_fault_excess,
            self._bound_kbps,
            self._rise_end_times_s,
        )
        values = (column[rows].tolist() for column in (trunks["source_site"], trunks["target_site"], *columns))
        return list(map(SavedLease, *values))

    def _round_up_order(self, rates_kbps: Floats) -> Floats:
        """Return the least order for each of `rates_kbps`, which is 0 within the commitment."""
        return np.asarray(self._tariffs.round_up(rates_kbps) * (rates_kbps > self._tariffs.committed_kbps))

    def _update_targets(self) -> Floats:
        return np.maximum(self._tariffs.committed_kbps, self._ordered_kbps, out=self._network.lease_targets_kbps)
