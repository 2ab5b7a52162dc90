"""The rate at which viewers will arrive, estimated from past demand only.

Sessions are modelled as an M/M/infinity queue in equilibrium: an audience of n gains n / session duration viewers per
second. The session duration is learned from departures, and each edge's share of its site from its channel count.
Shrinkage toward channel popularity gained too little for its cost; see journal/forecast.md. `growth` adds the trend.
"""

import math
from collections import deque
from typing import Any

import numpy as np
from numpy.typing import NDArray

_INITIAL_SESSION_DURATION_S = 600.0
_INITIAL_SESSION_WEIGHT = 0.02  # In weighted departures.
# Channels with more viewers than this weigh equally in the session duration, so that one event cannot dominate it.
_MAX_WEIGHTED_AUDIENCE = 100.0
_HISTORY_DURATION_S = 300.0
# The retries during a fault count as departures too. So the history takes the upper confidence bound of the recent
# departure rate, at this many deviations, if that is below this share of its own rate.
_RECENT_DURATION_S, _RECENT_DEVIATIONS, _MIN_RECENT_RATE_SHARE = 30.0, 4.0, 0.5


class Forecast:
    """Create a new instance when nodes, sites or channels are added."""

    def __init__(self, node_sites: NDArray[Any], channel_count: int) -> None:
        self._node_sites = np.asarray(node_sites, np.intp)
        self.edge_pair_counts = np.zeros(len(node_sites))
        # By channel: the audience at `_time_s`, and the departures since then.
        self._time_s = 0.0
        self._audiences, self._departure_counts = np.zeros(channel_count), np.zeros(channel_count)
        # Exponentially decaying sums.
        self._departure_weight = self._viewer_time_weight_s = 0.0
        self._recent_intervals = deque[tuple[float, float, float]]()  # Each one's duration, and its terms of both sums.

    @property
    def session_duration_s(self) -> float:
        viewer_time_s = self._viewer_time_weight_s + _INITIAL_SESSION_WEIGHT * _INITIAL_SESSION_DURATION_S
        return viewer_time_s / (self._departure_weight + _INITIAL_SESSION_WEIGHT)

    def record_changes(
        self, channels: NDArray[Any], edges: NDArray[Any], old_counts: NDArray[Any], new_counts: NDArray[Any]
    ) -> None:
        """Record that the viewer counts of these (channel, edge) pairs changed."""
        np.add.at(self._departure_counts, channels, np.maximum(old_counts.astype(np.float64) - new_counts, 0))
        np.add.at(self.edge_pair_counts, edges, (new_counts > 0).astype(np.float64) - (old_counts > 0))

    def discard_departures(self, is_discarded: NDArray[np.bool_]) -> None:
        """Omit the departures since the last `compute_arrival_rates` of the channels that `is_discarded` selects."""
        self._departure_counts[is_discarded] = 0

    def get_edge_shares(self, is_edge: NDArray[np.bool_]) -> NDArray[np.float64]:
        """Return each node's share of its site's arrivals, by its number of channels, which no surge can dominate."""
        weights = (self.edge_pair_counts + 1) * is_edge
        shares: NDArray[np.float64] = weights / np.bincount(self._node_sites, weights)[self._node_sites].clip(1)
        return shares

    def compute_arrival_rates(self, site_viewers: NDArray[Any], now_s: float) -> NDArray[np.float32]:
        """Return the expected arrivals per second by [channel, site], given the current viewer counts by the same."""
        audiences = site_viewers.sum(axis=1, dtype=np.float64)
        if self._audiences.any():
            self._update_session_duration(now_s - self._time_s, (audiences + self._audiences) / 2)
        self._time_s, self._audiences = now_s, audiences
        self._departure_counts[:] = 0
        return site_viewers.astype(np.float32) / np.float32(self.session_duration_s)

    def compute_start_rates(self, site_viewers: NDArray[Any]) -> NDArray[np.float32]:
        """Return the same for the sites without a viewer, and 0 for the others.

        In equilibrium a channel gains sites as fast as it loses those with one viewer. Large sites get most of them.
        """
        # Pairs would not measure the size of a steered site, which has about one for each channel.
        weights = (_MAX_WEIGHTED_AUDIENCE / (site_viewers.sum(axis=1) + _MAX_WEIGHTED_AUDIENCE)).astype(np.float32)
        site_sizes = np.einsum("c,cs->s", weights, site_viewers, dtype=np.float32, casting="unsafe")
        rates: NDArray[np.float32] = (site_viewers == 0) * site_sizes
        rates *= (np.count_nonzero(site_viewers == 1, axis=1) / rates.sum(axis=1).clip(1)).astype(np.float32)[:, None]
        rates.clip(max=1, out=rates)
        rates /= np.float32(self.session_duration_s)
        return rates

    def _update_session_duration(self, elapsed_s: float, mean_audiences: NDArray[np.float64]) -> None:
        weights = 1 / (mean_audiences + _MAX_WEIGHTED_AUDIENCE)
        retention = math.exp(-elapsed_s / _HISTORY_DURATION_S)
        viewer_time_weight_s = float(mean_audiences @ weights) * elapsed_s
        departure_weight = float(self._departure_counts @ weights)
        self._departure_weight = retention * self._departure_weight + departure_weight
        self._viewer_time_weight_s = retention * self._viewer_time_weight_s + viewer_time_weight_s
        self._recent_intervals.append((elapsed_s, departure_weight, viewer_time_weight_s))
        self._limit_departure_rate()

    def _limit_departure_rate(self) -> None:
        intervals = self._recent_intervals
        duration_s = sum(interval[0] for interval in intervals)
        while duration_s - intervals[0][0] >= _RECENT_DURATION_S:
            duration_s -= intervals.popleft()[0]
        _, departure_weight, viewer_time_weight_s = map(math.fsum, zip(*intervals, strict=True))
        if duration_s < _RECENT_DURATION_S or viewer_time_weight_s <= 0:
            return
        # The square root of a Poisson count has a deviation of 0.5, and no departure weighs over 1 / this audience.
        root_deviation = 0.5 / math.sqrt(_MAX_WEIGHTED_AUDIENCE)
        max_rate = (math.sqrt(departure_weight) + _RECENT_DEVIATIONS * root_deviation) ** 2 / viewer_time_weight_s
        if (max_weight := max_rate * self._viewer_time_weight_s) < _MIN_RECENT_RATE_SHARE * self._departure_weight:
            self._departure_weight = max_weight
