"""Each trunk's lease, from epoch to epoch. See journal/leases.md.

A lease covers the reservations of every epoch. It rises in the epoch in which the promised rates require that, so it
precedes the traffic by the join headroom. It falls after its term, when a lower one has sufficed for `HOLD_DURATION_S`.
A fall has two phases: the reservations are limited to the *target*, and the lease follows when they are released.
"""

import math

import numpy as np

from relaytree.model.plan import LEASE_DTYPE, Table
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network

HOLD_DURATION_S = 120.0
# A lower lease suffices only while the promised rates leave this share of it free.
_FALL_MARGIN = 0.02
_MIN_PREPAID_TERM_S = 3600.0


class Leases:
    """Call `limit_reservations` and then `record_reservations` for each epoch."""

    def __init__(self, network: Network) -> None:
        self._network, self._tariffs, trunks = network, network.tariffs, network.trunks
        self._order = np.lexsort((trunks["target_site"], trunks["source_site"]))
        self._has_history = self._tariffs.has_sizes | (self._tariffs.terms_s > 0)
        # When each target was last required, and the highest requirement since then.
        self._required_times_s, self._peak_kbps = np.full(len(trunks), math.inf), np.zeros(len(trunks))
        self._now_s = self._unix_time_s = 0.0
        self.restore_table(np.empty(0, LEASE_DTYPE))

    def restore_table(self, saved_leases: Table) -> None:
        """Adopt `Plan.leases`. Its topology may have other trunks and tariffs."""
        state, trunk_count = self._network.state, len(self._network.trunks)
        leased_kbps, end_times_s = np.zeros((2, len(state.hops)))
        hops = state.hop_indexes[saved_leases["source_site"], saved_leases["target_site"]]
        leased_kbps[hops], end_times_s[hops] = saved_leases["leased_kbps"], saved_leases["term_end_time_s"]
        self._term_end_times_s = end_times_s[:trunk_count] * self._has_history
        self._leased_kbps = self._tariffs.round_up(leased_kbps[:trunk_count] * self._has_history)
        self._network.lease_targets_kbps[:] = self._leased_kbps

    def get_prepaid_kbps(self) -> Floats:
        """Return the rates that stay billed, whatever the routes are: commitments, and leases with a long term."""
        is_bound = self._term_end_times_s > self._unix_time_s + _MIN_PREPAID_TERM_S
        return np.maximum(self._tariffs.committed_kbps, self._leased_kbps * is_bound)

    def set_time(self, now_s: float, unix_time_s: float) -> None:
        self._now_s, self._unix_time_s = now_s, unix_time_s

    def limit_reservations(self, promised_kbps: Floats, reserved_kbps: Floats) -> Floats:
        """Return the most that each trunk may reserve, for the promised rates and the last epoch's reservations."""
        tariffs, targets_kbps = self._tariffs, self._network.lease_targets_kbps
        required_kbps = np.where(tariffs.has_sizes, promised_kbps, reserved_kbps * self._has_history)
        is_required = tariffs.round_up(required_kbps / (1 - _FALL_MARGIN)) >= targets_kbps
        self._required_times_s = np.where(is_required, self._now_s, self._required_times_s.clip(max=self._now_s))
        self._peak_kbps = np.maximum(self._peak_kbps, required_kbps) * ~is_required
        is_falling = self._now_s >= self._required_times_s + HOLD_DURATION_S
        is_falling &= self._unix_time_s >= self._term_end_times_s
        targets_kbps[is_falling] = tariffs.round_up(self._peak_kbps / (1 - _FALL_MARGIN))[is_falling]
        self._required_times_s[is_falling], self._peak_kbps[is_falling] = self._now_s, 0.0
        np.maximum(targets_kbps, tariffs.round_up(required_kbps), out=targets_kbps)
        return np.where(tariffs.has_sizes, np.floor(targets_kbps), np.inf)

    def record_reservations(self, reserved_kbps: Floats) -> None:
        tariffs, targets_kbps = self._tariffs, self._network.lease_targets_kbps
        leased_kbps = np.maximum(targets_kbps, tariffs.round_up(reserved_kbps * self._has_history))
        has_risen = leased_kbps > self._leased_kbps
        targets_kbps[has_risen] = leased_kbps[has_risen]
        is_new_term = has_risen & (tariffs.terms_s > 0)
        self._term_end_times_s[is_new_term] = self._unix_time_s + tariffs.terms_s[is_new_term]
        self._leased_kbps = leased_kbps

    def create_table(self) -> Table:
        """Return `Plan.leases`."""
        if not self._tariffs.has_leases:
            return np.empty(0, LEASE_DTYPE)
        rows = self._order[self._leased_kbps[self._order] > 0]
        table, trunks = np.empty(len(rows), LEASE_DTYPE), self._network.trunks[rows]
        table["source_site"], table["target_site"] = trunks["source_site"], trunks["target_site"]
        table["leased_kbps"], table["term_end_time_s"] = self._leased_kbps[rows], self._term_end_times_s[rows]
        return table
