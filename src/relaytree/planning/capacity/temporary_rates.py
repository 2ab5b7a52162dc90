"""Grants the nodes' requests for temporary rate. See journal/backlog-rate.md.

Running streams get what they request, and `link_rates` limits that to the free capacity. Replays have a budget.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.rate_requests import Purpose, RateRequest
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK

# Of the *standing bill*, which is the bill without temporary rate and overlaps.
VIEWER_SHARE = 0.04  # On average, for resumes and keyframe starts together.
# Viewers may be ahead of their share by this many seconds of the standing bill. After a heal many resume at once.
_MAX_DEBTS_S = {Purpose.RESUME: 2.0, Purpose.KEYFRAME: 0.2}
# About the time from a grant to the release of its reservation.
_GRANT_DURATION_S = 1.0
# A cluster with few channels may exceed the share, or it could not replay even one: its budget is that of a standing
# bill of this many times its most expensive requested branch.
_MIN_BRANCH_COUNT = 20
# The columns of limits and rates are the purposes, and then the speculative request.
_SPECULATIVE_COLUMN = len(Purpose)
_VIEWER_COLUMNS = slice(Purpose.RESUME, _SPECULATIVE_COLUMN)
_STREAM_COLUMNS = [Purpose.LIVE, _SPECULATIVE_COLUMN]


class TemporaryRates:
    """A grant lasts as long as the sender's reports request it, so the planner keeps no timer."""

    def __init__(self) -> None:
        self._requests: dict[int, dict[int, RateRequest]] = {}  # By source, then by target.
        self._speculative_kbps: dict[int, dict[int, int]] = {}  # By source, then by target.
        self._viewer_kbps: dict[tuple[int, int], float] = {}  # Granted for viewers, and not yet released.
        self._viewer_share = self._debt_s = 0.0
        self._update_time_s: float | None = None

    def record_requests(self, source: int, requests: dict[int, RateRequest]) -> tuple[bool, set[Purpose]]:
        """Replace the requests of `source`. Return whether they have changed, and the purposes that have risen."""
        old_requests = self._requests.pop(source, {})
        if requests:
            self._requests[source] = requests
        risen_purposes = {
            purpose
            for target, request in requests.items()
            for purpose in Purpose
            if request[purpose] > max([old_requests.get(target, (0, 0, 0))[purpose], *request[:purpose]])
        }
        return requests != old_requests, risen_purposes

    def replace_speculative_limits(self, source: int, limits_kbps: dict[int, int]) -> dict[int, int]:
        """Replace `NodeReport.speculative_limits_kbps` of `source`, and return the previous value."""
        old_kbps = self._speculative_kbps.pop(source, {})
        if limits_kbps:
            self._speculative_kbps[source] = limits_kbps
        return old_kbps

    def list_live_requests(self) -> dict[int, dict[int, int]]:
        """Return the limits in kbit/s that running streams request, by source and target."""
        return {
            source: {target: request[Purpose.LIVE] for target, request in requests.items()}
            for source, requests in self._requests.items()
        }

    def grant_limits(self, network: Network, now_s: float) -> dict[int, dict[int, int]]:
        """Return the temporary limits in kbit/s by source and target. Call it after each release of reservations."""
        elapsed_s = 0.0 if self._update_time_s is None else now_s - self._update_time_s
        self._debt_s = max(0.0, self._debt_s + (self._viewer_share - VIEWER_SHARE) * elapsed_s)
        self._update_time_s, self._viewer_share = now_s, 0.0
        speculative_kbps = {
            (source, target): rate for source, each in self._speculative_kbps.items() for target, rate in each.items()
        }
        requests = dict.fromkeys([*self._viewer_kbps, *speculative_kbps], (0, 0, 0)) | {
            (source, target): request for source, each in self._requests.items() for target, request in each.items()
        }
        if not requests:
            return {}
        state, links = network.state, network.links
        prices = np.nan_to_num(state.hops["price"][links["hop"]], posinf=0.0)
        rows = state.link_indexes[tuple(np.array(list(requests)).T)]
        ledger, row_prices = state.ledger[rows], prices[rows]
        min_rate_kbps = _MIN_BRANCH_COUNT * float(np.median(state.channels["rate_kbps"]))
        lease_bill = float((prices * state.ledger["lease_kbps"][: len(links)]).sum())
        standing_bill = max(lease_bill, min_rate_kbps * float(row_prices.max()))
        limits_kbps = np.array([(*each, speculative_kbps.get(key, 0)) for key, each in requests.items()], np.float64)
        limits_kbps *= (rows != NO_LINK)[:, None]
        granted_kbps = np.diff(np.maximum.accumulate(np.column_stack([ledger["lease_kbps"], limits_kbps]), axis=1))
        self._limit_viewer_rates(granted_kbps, row_prices, standing_bill)
        _limit_speculative_rates(network, rows, granted_kbps)
        unreleased_kbps = ledger["reserved_kbps"] - ledger["lease_kbps"] - granted_kbps[:, _STREAM_COLUMNS].sum(axis=1)
        viewer_kbps = np.minimum([self._viewer_kbps.get(key, 0.0) for key in requests], unreleased_kbps)
        viewer_kbps = np.maximum(viewer_kbps, granted_kbps[:, _VIEWER_COLUMNS].sum(axis=1))
        self._viewer_kbps = {key: rate for key, rate in zip(requests, viewer_kbps.tolist(), strict=True) if rate > 0}
        self._viewer_share = float(row_prices @ viewer_kbps) / standing_bill if standing_bill else 0.0
        grants: dict[int, dict[int, int]] = {}
        for (source, target), lease_kbps, extra_kbps in zip(
            requests, ledger["lease_kbps"], granted_kbps.sum(axis=1), strict=True
        ):
            if extra_kbps:
                grants.setdefault(source, {})[target] = int(lease_kbps + extra_kbps)
        return grants

    def _limit_viewer_rates(self, rates_kbps: NDArray[np.float64], prices: NDArray[np.float64], bill: float) -> None:
        """Lower `rates_kbps` by [link, column] to the viewers' budget. A column's requests get the same fraction."""
        granted_cost = 0.0
        for purpose, max_debt_s in _MAX_DEBTS_S.items():
            budget = max(0.0, (max_debt_s - self._debt_s) / _GRANT_DURATION_S * bill - granted_cost)
            if (cost := float(prices @ rates_kbps[:, purpose])) > budget:
                rates_kbps[:, purpose] *= budget / cost
            granted_cost += min(cost, budget)


def _limit_speculative_rates(network: Network, rows: NDArray[np.intp], rates_kbps: NDArray[np.float64]) -> None:
    """Lower the speculative column of `rates_kbps` to what the leases and the other columns leave of each capacity."""
    state, links, speculative_kbps = network.state, network.links, rates_kbps[:, _SPECULATIVE_COLUMN]
    other_kbps = rates_kbps[:, :_SPECULATIVE_COLUMN].sum(axis=1)
    for resource, capacities_kbps in (("source", state.nodes["egress_kbps"]), ("hop", state.hops["capacity_kbps"])):
        indexes, count = links[resource][rows], len(capacities_kbps)
        leased_kbps = np.bincount(links[resource], state.ledger["lease_kbps"][: len(links)], count)
        free_kbps = (capacities_kbps - leased_kbps - np.bincount(indexes, other_kbps, count)).clip(0)
        speculative_kbps *= (free_kbps / np.bincount(indexes, speculative_kbps, count).clip(1)).clip(max=1)[indexes]
