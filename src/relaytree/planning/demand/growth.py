"""The sustained growth of each site's demand, which `Forecast` omits.

See journal/bugs/K17-join-headroom-is-short.md.
"""

import math
from bisect import bisect_right

import numpy as np
from numpy.typing import NDArray

_SAMPLE_INTERVAL_S = 1.0
# The growth is the median over these windows, so that a step, as at a start or a heal, does not count.
_WINDOW_DURATION_S, _WINDOW_COUNT = 4.0, 5
# With steady demand, that median has 0.54 times the deviation of one window. This is two of its own deviations.
_MIN_WINDOW_DEVIATIONS = 1.1
_RECENT_INTERVAL_S = 2 * _SAMPLE_INTERVAL_S  # Samples wait for an epoch, so a shorter interval can have none.
_MIN_JOINABLE_SHARE = 0.05
_MAX_PAUSE_GROWTH_SHARE = 0.25  # A sample interval with at most this share of the median growth is part of a *pause*.
_MIN_MISSED_JOIN_COUNT = 9  # A pause in which fewer were expected is within three deviations of a Poisson process.
# The headroom for a growth of this share of all pairs is released each time that the growth falls to the second share.
_MIN_RELEASED_PAIR_SHARE, _RELEASE_GROWTH_SHARE = 0.25, 0.5


class Growth:
    def __init__(self) -> None:
        self._times_s: list[float] = []
        self._samples: list[NDArray[np.float64]] = []  # By [0: watched channels, 1: watched pairs; site].
        self._reserved_rate = 0.0  # In pairs per second: the peak since the last release, if that justifies one.
        self._large_growth_end_s = -math.inf  # Until then, the windows may still contain such a growth.

    def copy_samples(self, old: "Growth", site_count: int) -> None:
        """Continue from the planner of the previous topology, which may have fewer sites."""
        self._times_s = old._times_s.copy()
        self._samples = [np.pad(each, ((0, 0), (0, site_count - each.shape[1]))) for each in old._samples]

    def get_deadline_s(self) -> float | None:
        """Return when `pop_release` is due if the demand stays constant: then most windows have no growth."""
        return self._times_s[-1] + (_WINDOW_COUNT // 2 + 1) * _WINDOW_DURATION_S if self._reserved_rate else None

    def is_sample_due(self, now_s: float) -> bool:
        return not self._times_s or now_s >= self._times_s[-1] + _SAMPLE_INTERVAL_S

    def record_sample(self, site_viewers: NDArray[np.int32], pair_counts: NDArray[np.float64], now_s: float) -> None:
        first_index = self._find_sample_index(now_s - _WINDOW_COUNT * _WINDOW_DURATION_S)
        del self._times_s[:first_index], self._samples[:first_index]
        self._times_s.append(now_s)
        self._samples.append(np.stack([np.count_nonzero(site_viewers, axis=0), pair_counts]))

    def add_arrivals(
        self,
        arrivals: NDArray[np.float32],
        site_viewers: NDArray[np.int32],
        edge_counts: NDArray[np.float64],
        session_duration_s: float,
        horizon_s: float,
        now_s: float,
    ) -> None:
        """Add to `arrivals`, by [channel, site], the viewers that continue the growth for `horizon_s`."""
        if not self._samples:
            return
        rates, pair_counts = self._estimate_rates(session_duration_s, now_s), self._samples[-1][1]
        growth, total_rate = rates * horizon_s, float(rates.max(axis=0).sum())
        if total_rate * horizon_s > _MIN_RELEASED_PAIR_SHARE * pair_counts.sum():
            self._large_growth_end_s = now_s + _WINDOW_COUNT * _WINDOW_DURATION_S
        if now_s < self._large_growth_end_s:  # The estimate of an ended growth can vanish, and return at a lower rate.
            self._reserved_rate = max(self._reserved_rate, total_rate)
        sites = np.flatnonzero(growth.any(axis=0))
        (channel_growth, pair_growth), is_watched = growth[:, sites], site_viewers[:, sites] > 0
        watched_counts = np.count_nonzero(is_watched, axis=0).clip(1)
        # Only an arrival at an edge that lacks its channel adds a pair.
        joinable_shares = 1 - pair_counts[sites] / (watched_counts * edge_counts[sites].clip(1))
        arrival_counts = (pair_growth - channel_growth).clip(0) / joinable_shares.clip(_MIN_JOINABLE_SHARE)
        start_counts = channel_growth / (len(is_watched) - watched_counts).clip(1)
        arrivals[:, sites] += np.where(is_watched, arrival_counts / watched_counts, start_counts)

    def estimate_recent_rates(self, now_s: float) -> NDArray[np.float64]:
        """Return each site's new pairs per second in the slower of the two latest intervals, which omits a step."""
        if not self._samples:
            return np.zeros(0)
        increments = self._compute_increments(now_s, _RECENT_INTERVAL_S)[-2:, 1]
        return np.asarray(increments.min(axis=0) / _RECENT_INTERVAL_S)

    def pop_release(self, session_duration_s: float, now_s: float) -> bool:
        """Return whether most of the growth that `add_arrivals` has added has ended since the last True."""
        if not self._reserved_rate:
            return False
        total_rate = float(self._estimate_rates(session_duration_s, now_s).max(axis=0).sum())
        if is_due := total_rate < _RELEASE_GROWTH_SHARE * self._reserved_rate:
            self._reserved_rate = total_rate
        return is_due

    def _estimate_rates(self, session_duration_s: float, now_s: float) -> NDArray[np.float64]:
        """Return the growth per second, with the indexes of a sample."""
        increments = np.median(self._compute_increments(now_s, _WINDOW_DURATION_S), axis=0)
        deviations = np.sqrt(2 * self._samples[-1] * _WINDOW_DURATION_S / session_duration_s)
        is_growing = (increments > _MIN_WINDOW_DEVIATIONS * deviations) & ~self._select_ended(increments)
        return np.asarray(increments * is_growing / _WINDOW_DURATION_S)

    def _select_ended(self, window_increments: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Joins may come in batches, so a growth ends once its pause exceeds its earlier ones by a whole window."""
        max_increments = _MAX_PAUSE_GROWTH_SHARE * window_increments * _SAMPLE_INTERVAL_S / _WINDOW_DURATION_S
        pauses_s, max_pauses_s = np.full_like(max_increments, -np.inf), np.zeros_like(max_increments)
        for is_growing in self._compute_increments(self._times_s[-1], _SAMPLE_INTERVAL_S) > max_increments:
            np.maximum(max_pauses_s, pauses_s, out=max_pauses_s, where=is_growing)
            pauses_s = np.where(is_growing, 0.0, pauses_s + _SAMPLE_INTERVAL_S)
        is_significant = pauses_s.clip(0) * window_increments / _WINDOW_DURATION_S >= _MIN_MISSED_JOIN_COUNT
        return np.asarray(is_significant & (pauses_s >= max_pauses_s + _WINDOW_DURATION_S))

    def _compute_increments(self, end_time_s: float, interval_s: float) -> NDArray[np.float64]:
        """Return the change of the samples in each `interval_s` of the windows that precede `end_time_s`."""
        times_s = end_time_s - interval_s * np.arange(round(_WINDOW_COUNT * _WINDOW_DURATION_S / interval_s), -1, -1)
        return np.diff([self._samples[self._find_sample_index(time_s)] for time_s in times_s], axis=0)

    def _find_sample_index(self, time_s: float) -> int:
        """Return the index of the latest sample at `time_s`, or 0 if there is none."""
        return max(bisect_right(self._times_s, time_s) - 1, 0)
