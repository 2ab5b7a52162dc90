"""The rate at which viewers will arrive, estimated from past demand only.

Sessions are modelled as an M/M/infinity queue: an audience of n gains n / session duration viewers per second, plus
its growth. The state is per (channel, site) and per edge, never per (channel, edge). See journal/forecast.md.
"""

import math
from enum import StrEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]  # [channel, site]

_INITIAL_SESSION_DURATION_S = 600.0
_INITIAL_SESSION_WEIGHT = 0.02  # In weighted departures.
# Channels with more viewers than this weigh equally in the session duration, so that one event cannot dominate it.
_MAX_WEIGHTED_AUDIENCE = 100.0
_HISTORY_DURATION_S = 300.0
# Two moving averages of growth: the long one shows that it is significant, the short one follows a surge and its end.
_TREND_DURATIONS_S = (2.0, 10.0)
# Growth counts only where it exceeds the noise of stationary demand by this many standard deviations and viewers.
_TREND_DEVIATIONS = 4.0
_TREND_VIEWERS = 2.0
# The range of the gamma prior's shape: small for a regional channel, large for one that every site watches alike.
_PRIOR_SHAPE_RANGE = (0.3, 10.0)
# Jeffreys' prior: a channel without viewers can gain one.
_PRIOR_VIEWER_COUNT = 0.5


class ForecastMethod(StrEnum):
    LAST_VALUE = "last-value"  # Each site's audience keeps its size.
    TREND = "trend"  # The same, plus significant growth.
    SHRUNK = "shrunk"  # The same, with small audiences shrunk toward the channel's popularity.


class Forecast:
    """Create a new instance when nodes, sites or channels are added."""

    def __init__(
        self, node_sites: NDArray[Any], channel_count: int, method: ForecastMethod = ForecastMethod.SHRUNK
    ) -> None:
        self._node_sites, self._method = np.asarray(node_sites, np.intp), method
        self._time_s: float | None = None
        self._edge_pair_counts = np.zeros(len(node_sites))
        self._new_departure_counts = np.zeros(channel_count)
        # Exponentially decaying sums.
        self._departure_weight = self._viewer_time_weight_s = 0.0
        self._previous_viewers = np.zeros((channel_count, 0), np.float32)
        self._slopes: list[Matrix] = []
        # Of the long average: its variance per viewer, and the largest effect of a single arrival.
        self._slope_variance = self._arrival_slope = 0.0

    @property
    def session_duration_s(self) -> float:
        viewer_time_s = self._viewer_time_weight_s + _INITIAL_SESSION_WEIGHT * _INITIAL_SESSION_DURATION_S
        return viewer_time_s / (self._departure_weight + _INITIAL_SESSION_WEIGHT)

    def record_changes(
        self, channels: NDArray[Any], edges: NDArray[Any], old_counts: NDArray[Any], new_counts: NDArray[Any]
    ) -> None:
        """Record that the viewer counts of these (channel, edge) pairs changed."""
        np.add.at(self._new_departure_counts, channels, np.maximum(old_counts.astype(np.float64) - new_counts, 0))
        np.add.at(self._edge_pair_counts, edges, (new_counts > 0).astype(np.float64) - (old_counts > 0))

    def get_edge_shares(self, is_edge: NDArray[np.bool_]) -> NDArray[np.float64]:
        """Return each node's share of its site's arrivals, by its number of channels, which no surge can dominate."""
        weights = (self._edge_pair_counts + 1) * is_edge
        shares: NDArray[np.float64] = weights / np.bincount(self._node_sites, weights)[self._node_sites].clip(1)
        return shares

    def compute_arrival_rates(self, site_viewers: NDArray[Any], now_s: float) -> Matrix:
        """Return the expected arrivals per second by [channel, site], given the current viewer counts by the same."""
        viewers = site_viewers.astype(np.float32)
        if self._time_s is None or not self._previous_viewers.any():
            self._slopes = [np.zeros_like(viewers) for _ in _TREND_DURATIONS_S]
            self._time_s, self._previous_viewers = now_s, viewers
        elif now_s > self._time_s:
            self._update_session_duration(now_s - self._time_s, viewers)
            self._update_slopes(now_s - self._time_s, viewers)
            self._time_s, self._previous_viewers = now_s, viewers
        audiences = _shrink_audiences(viewers) if self._method == ForecastMethod.SHRUNK else viewers
        rates: Matrix = audiences / self.session_duration_s
        if self._method != ForecastMethod.LAST_VALUE:
            short_slopes, long_slopes = self._slopes
            noise = _TREND_DEVIATIONS * np.sqrt(self._slope_variance * viewers) + _TREND_VIEWERS * self._arrival_slope
            is_growing = long_slopes > noise
            rates[is_growing] += np.minimum(short_slopes[is_growing], 2 * long_slopes[is_growing]).clip(0)
        return rates

    def _update_session_duration(self, elapsed_s: float, viewers: Matrix) -> None:
        audiences = (viewers.sum(axis=1) + self._previous_viewers.sum(axis=1)) / 2
        weights = 1 / (audiences + _MAX_WEIGHTED_AUDIENCE)
        retention = math.exp(-elapsed_s / _HISTORY_DURATION_S)
        self._departure_weight = retention * self._departure_weight + float(self._new_departure_counts @ weights)
        self._viewer_time_weight_s = retention * self._viewer_time_weight_s + float(audiences @ weights) * elapsed_s
        self._new_departure_counts[:] = 0

    def _update_slopes(self, elapsed_s: float, viewers: Matrix) -> None:
        new_slopes = (viewers - self._previous_viewers) / elapsed_s
        gains = [-math.expm1(-elapsed_s / duration_s) for duration_s in _TREND_DURATIONS_S]
        for slopes, gain in zip(self._slopes, gains, strict=True):
            slopes += gain * (new_slopes - slopes)
        gain, new_variance = gains[-1], 2 / (self.session_duration_s * elapsed_s)
        self._slope_variance = (1 - gain) ** 2 * self._slope_variance + gain**2 * new_variance
        self._arrival_slope = max((1 - gain) * self._arrival_slope, gain / elapsed_s)


def _shrink_audiences(viewers: Matrix) -> Matrix:
    """Return the posterior mean audiences under a gamma prior of mean: channel's audience times site's share.

    Each channel's prior shape is estimated from the dispersion of its own counts (empirical Bayes).
    """
    audiences = viewers.sum(axis=1, keepdims=True) + _PRIOR_VIEWER_COUNT
    site_weights = (viewers / audiences).sum(axis=0) + 1 / viewers.shape[1]
    priors = audiences * (site_weights / site_weights.sum())
    excess_variances = (np.square(viewers - priors) - viewers).sum(axis=1, keepdims=True)
    shapes = (np.square(priors).sum(axis=1, keepdims=True) / excess_variances.clip(1e-9)).clip(*_PRIOR_SHAPE_RANGE)
    means = priors * (shapes + viewers) / (shapes + priors)
    shrunk_audiences: Matrix = means * (audiences / means.sum(axis=1, keepdims=True))
    return shrunk_audiences
