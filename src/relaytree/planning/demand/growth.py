"""The sustained growth of each site's demand, which `Forecast` omits. See journal/K17-join-headroom-is-short.md."""

from bisect import bisect_right

import numpy as np
from numpy.typing import NDArray

_SAMPLE_INTERVAL_S = 1.0
# The growth is the median over these windows, so that a step, as at a start or a heal, does not count.
_WINDOW_DURATION_S, _WINDOW_COUNT = 4.0, 5
# With steady demand, that median has 0.54 times the deviation of one window. This is two of its own deviations.
_MIN_WINDOW_DEVIATIONS = 1.1
_MIN_JOINABLE_SHARE = 0.05


class Growth:
    def __init__(self) -> None:
        self._times_s: list[float] = []
        self._samples: list[NDArray[np.float64]] = []  # By [0: watched channels, 1: watched pairs; site].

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
        times_s = now_s - _WINDOW_DURATION_S * np.arange(_WINDOW_COUNT, -1, -1)
        counts = np.array([self._samples[self._find_sample_index(time_s)] for time_s in times_s])
        increments = np.median(np.diff(counts, axis=0), axis=0)
        deviations = np.sqrt(2 * counts[-1] * _WINDOW_DURATION_S / session_duration_s)
        growth = increments * (increments > _MIN_WINDOW_DEVIATIONS * deviations) * horizon_s / _WINDOW_DURATION_S
        sites = np.flatnonzero(growth.any(axis=0))
        (channel_growth, pair_growth), is_watched = growth[:, sites], site_viewers[:, sites] > 0
        watched_counts = np.count_nonzero(is_watched, axis=0).clip(1)
        # Only an arrival at an edge that lacks its channel adds a pair.
        joinable_shares = 1 - counts[-1, 1, sites] / (watched_counts * edge_counts[sites].clip(1))
        arrival_counts = (pair_growth - channel_growth).clip(0) / joinable_shares.clip(_MIN_JOINABLE_SHARE)
        start_counts = channel_growth / (len(is_watched) - watched_counts).clip(1)
        arrivals[:, sites] += np.where(is_watched, arrival_counts / watched_counts, start_counts)

    def _find_sample_index(self, time_s: float) -> int:
        """Return the index of the latest sample at `time_s`, or 0 if there is none."""
        return max(bisect_right(self._times_s, time_s) - 1, 0)
