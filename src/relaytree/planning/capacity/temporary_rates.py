"""Grants the nodes' requests for temporary rate. See journal/backlog-rate.md.

Running streams have one budget, which only a lasting overload exhausts, and the replays for viewers have another.
`link_rates` limits the grants to the free capacity, and to what is already leased.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import sort_distinct
from relaytree.model.rate_requests import Purpose, RateRequest
from relaytree.model.topology import Channel
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK

# Of the *standing bill*, which is the bill without temporary rate and overlaps.
VIEWER_SHARE = 0.04  # On average, for resumes and keyframe starts together.
# Viewers may be ahead of their share by this many seconds of the standing bill. After a heal many resume at once.
_MAX_DEBTS_S = {Purpose.RESUME: 2.0, Purpose.KEYFRAME: 0.2}
# The same for running streams. All publishers can stall at once, but more rate does not end an overload.
STREAM_SHARE, _MAX_STREAM_DEBT_S = 0.25, 1.0
_MIN_STREAM_BRANCH_COUNT = 2000  # Replaces `_MIN_BRANCH_COUNT` for them.
# About the time from a grant to the release of its reservation.
_GRANT_DURATION_S = 1.0
# A cluster with few channels may exceed the share, or it could not replay even one: its budget is that of a standing
# bill of this many times its most expensive requested branch.
_MIN_BRANCH_COUNT = 20
# Beside their share, viewers always get this many branches of the largest channel, so that three replays are in time.
FREE_BRANCH_COUNT = 10
# A replay grows with the keyframe interval. So a channel with a longer one counts as that much larger, up to a limit.
_USUAL_KEYFRAME_INTERVAL_S, _MAX_REPLAY_FACTOR = 2.0, 3.0
# The columns of limits and rates are the purposes, and then the speculative request.
_PURPOSES = tuple(Purpose)
_SPECULATIVE_COLUMN = len(Purpose)
_VIEWER_COLUMNS = slice(Purpose.RESUME, _SPECULATIVE_COLUMN)
_STREAM_COLUMNS = [Purpose.LIVE, _SPECULATIVE_COLUMN]


class TemporaryRates:
    """A grant lasts as long as the sender's reports request it, so the planner keeps no timer."""

    def __init__(self) -> None:
        self._requests: dict[int, dict[int, RateRequest]] = {}  # By source, then by target.
        self._speculative_kbps: dict[int, dict[int, int]] = {}  # By source, then by target.
        self.live_requests: dict[int, dict[int, int]] = {}  # The limits of `Purpose.LIVE` in `_requests`.
        self._rows: dict[int, NDArray[np.int64]] = {}  # By source: the link's key, and then its columns of limits.
        # The links whose rate for viewers is granted and not yet released, in ascending order.
        self._viewer_keys, self._viewer_kbps = np.empty(0, np.int64), np.empty(0)
        self._viewer_share = self._debt_s = self._stream_share = self._stream_debt_s = 0.0
        self._update_time_s: float | None = None
        self._channels: tuple[Channel, ...] = ()
        self._replay_factors = np.empty(0)  # Of `_channels`.

    def record_requests(self, source: int, requests: dict[int, RateRequest]) -> tuple[bool, set[Purpose]]:
        """Replace the requests of `source`. Return whether they have changed, and the purposes that have risen."""
        old_requests = self._requests.pop(source, {})
        if requests:
            self._requests[source] = requests
        if requests == old_requests:
            return False, set()
        self._update_rows(source)
        risen_purposes = set()
        for target, request in requests.items():
            old_request, earlier_kbps = old_requests.get(target, (0, 0, 0)), 0
            for purpose in _PURPOSES:
                if request[purpose] > earlier_kbps:
                    earlier_kbps = request[purpose]
                    if earlier_kbps > old_request[purpose]:
                        risen_purposes.add(purpose)
        return True, risen_purposes

    def replace_speculative_limits(self, source: int, limits_kbps: dict[int, int]) -> dict[int, int]:
        """Replace `NodeReport.speculative_limits_kbps` of `source`, and return the previous value."""
        old_kbps = self._speculative_kbps.pop(source, {})
        if limits_kbps:
            self._speculative_kbps[source] = limits_kbps
        if limits_kbps != old_kbps:
            self._update_rows(source)
        return old_kbps

    def _update_rows(self, source: int) -> None:
        requests, speculative_kbps = self._requests.get(source, {}), self._speculative_kbps.get(source, {})
        self._rows.pop(source, None)
        self.live_requests.pop(source, None)
        if requests:
            self.live_requests[source] = {target: request[Purpose.LIVE] for target, request in requests.items()}
        if all_requests := dict.fromkeys(speculative_kbps, (0, 0, 0)) | requests:
            self._rows[source] = np.array(
                [(source << 16 | key, *limits, speculative_kbps.get(key, 0)) for key, limits in all_requests.items()]
            )

    def grant_limits(self, network: Network, now_s: float) -> dict[int, dict[int, int]]:
        """Return the temporary limits in kbit/s by source and target. Call it after each release of reservations."""
        elapsed_s = 0.0 if self._update_time_s is None else now_s - self._update_time_s
        self._debt_s = max(0.0, self._debt_s + (self._viewer_share - VIEWER_SHARE) * elapsed_s)
        self._stream_debt_s = max(0.0, self._stream_debt_s + (self._stream_share - STREAM_SHARE) * elapsed_s)
        self._update_time_s, self._viewer_share, self._stream_share = now_s, 0.0, 0.0
        requests = np.concatenate([np.empty((0, _SPECULATIVE_COLUMN + 2), np.int64), *self._rows.values()])
        keys = sort_distinct(np.append(requests[:, 0], self._viewer_keys))
        if len(keys) == 0:
            return {}
        state, links, sources, targets = network.state, network.links, keys >> 16, keys & 0xFFFF
        hop_prices, rows = np.nan_to_num(state.hops["price"], posinf=0.0), state.link_indexes[sources, targets]
        ledger, prices = state.ledger[rows], hop_prices[links["hop"][rows]]
        branch_cost = float(np.median(state.channels["rate_kbps"]) * prices.max())
        lease_bill = _sum_costs(hop_prices[links["hop"]], state.ledger["lease_kbps"][: len(links)])
        standing_bill = max(lease_bill, _MIN_BRANCH_COUNT * branch_cost)
        limits_kbps, old_viewer_kbps = np.zeros((len(keys), _SPECULATIVE_COLUMN + 1)), np.zeros(len(keys))
        limits_kbps[keys.searchsorted(requests[:, 0])] = requests[:, 1:]
        old_viewer_kbps[keys.searchsorted(self._viewer_keys)] = self._viewer_kbps
        limits_kbps *= (rows != NO_LINK)[:, None]
        granted_kbps = np.diff(np.maximum.accumulate(np.column_stack([ledger["lease_kbps"], limits_kbps]), axis=1))
        free_cost = FREE_BRANCH_COUNT * self._find_max_replay_kbps(network) * float(prices.max())
        self._limit_viewer_rates(granted_kbps, prices, standing_bill, free_cost)
        if granted_kbps[:, _SPECULATIVE_COLUMN].any():
            _limit_speculative_rates(network, rows, granted_kbps)
        self._limit_stream_rates(granted_kbps, prices, max(lease_bill, _MIN_STREAM_BRANCH_COUNT * branch_cost))
        unreleased_kbps = ledger["reserved_kbps"] - ledger["lease_kbps"] - granted_kbps[:, _STREAM_COLUMNS].sum(axis=1)
        viewer_kbps = np.minimum(old_viewer_kbps, unreleased_kbps).clip(granted_kbps[:, _VIEWER_COLUMNS].sum(axis=1))
        self._viewer_keys, self._viewer_kbps = keys[viewer_kbps > 0], viewer_kbps[viewer_kbps > 0]
        self._viewer_share = (
            max(0.0, _sum_costs(prices, viewer_kbps) - free_cost) / standing_bill if standing_bill else 0.0
        )
        extra_kbps = granted_kbps.sum(axis=1)
        columns = np.array([sources, targets, ledger["lease_kbps"] + extra_kbps], np.int64)[:, extra_kbps > 0]
        grants: dict[int, dict[int, int]] = {}
        for source, target, limit_kbps in zip(*columns.tolist(), strict=True):
            grants.setdefault(source, {})[target] = limit_kbps
        return grants

    def _find_max_replay_kbps(self, network: Network) -> float:
        if (channels := network.topology.channels) is not self._channels:
            intervals_s, self._channels = np.array([channel.keyframe_interval_s for channel in channels]), channels
            self._replay_factors = (intervals_s / _USUAL_KEYFRAME_INTERVAL_S).clip(1.0, _MAX_REPLAY_FACTOR)
        return float((network.state.channels["rate_kbps"] * self._replay_factors).max())

    def _limit_stream_rates(self, rates_kbps: NDArray[np.float64], prices: NDArray[np.float64], bill: float) -> None:
        """Lower `rates_kbps` to the budget of running streams, like `_limit_viewer_rates`."""
        budget = max(STREAM_SHARE, (_MAX_STREAM_DEBT_S - self._stream_debt_s) / _GRANT_DURATION_S) * bill
        for column in _STREAM_COLUMNS:
            if (cost := _sum_costs(prices, rates_kbps[:, column])) > budget:
                rates_kbps[:, column] *= budget / cost
            self._stream_share += min(cost, budget) / bill if bill else 0.0
            budget -= min(cost, budget)

    def _limit_viewer_rates(
        self, rates_kbps: NDArray[np.float64], prices: NDArray[np.float64], bill: float, free_cost: float
    ) -> None:
        """Lower `rates_kbps` by [link, column] to the viewers' budget. A column's requests get the same fraction."""
        granted_cost = 0.0
        for purpose, max_debt_s in _MAX_DEBTS_S.items():
            budget = free_cost + max(0.0, max_debt_s - self._debt_s) / _GRANT_DURATION_S * bill
            budget = max(0.0, budget - granted_cost)
            if (cost := _sum_costs(prices, rates_kbps[:, purpose])) > budget:
                rates_kbps[:, purpose] *= budget / cost
            granted_cost += min(cost, budget)


def _sum_costs(prices: NDArray[np.float64], rates_kbps: NDArray[np.float64]) -> float:
    """A long dot product would wake BLAS's threads, which takes up to 30 ms on a busy machine."""
    return float((prices * rates_kbps).sum())


def _limit_speculative_rates(network: Network, rows: NDArray[np.intp], rates_kbps: NDArray[np.float64]) -> None:
    """Lower the speculative column of `rates_kbps` to what the leases and the other columns leave of each capacity."""
    state, links, speculative_kbps = network.state, network.links, rates_kbps[:, _SPECULATIVE_COLUMN]
    other_kbps = rates_kbps[:, :_SPECULATIVE_COLUMN].sum(axis=1)
    hop_kbps, leased_trunks = state.hops["capacity_kbps"].copy(), np.flatnonzero(network.tariffs.has_history)
    hop_kbps[leased_trunks] = np.minimum(hop_kbps[leased_trunks], network.lease_targets_kbps[leased_trunks])
    for resource, capacities_kbps in (("source", state.nodes["egress_kbps"]), ("hop", hop_kbps)):
        indexes, count = links[resource][rows], len(capacities_kbps)
        leased_kbps = np.bincount(links[resource], state.ledger["lease_kbps"][: len(links)], count)
        free_kbps = (capacities_kbps - leased_kbps - np.bincount(indexes, other_kbps, count)).clip(0)
        speculative_kbps *= (free_kbps / np.bincount(indexes, speculative_kbps, count).clip(1)).clip(max=1)[indexes]
