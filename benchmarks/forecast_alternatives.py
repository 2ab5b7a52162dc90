"""The forecasts that benchmarks/forecasts.py compares with the product's."""

import math

import numpy as np

from relaytree.planning.demand.forecast import Forecast

# Two moving averages of growth: the long one shows that it is significant, the short one follows a surge and its end.
TREND_DURATIONS_S = (2.0, 10.0)
# Growth counts only where it exceeds the noise of stationary demand by this many standard deviations and viewers.
TREND_DEVIATIONS = 4.0
TREND_VIEWERS = 2.0
# The range of the gamma prior's shape: small for a regional channel, large for one that every site watches alike.
PRIOR_SHAPE_RANGE = (0.3, 10.0)
PRIOR_VIEWER_COUNT = 0.5  # Jeffreys' prior: a channel without viewers can gain one.


class NoForecast(Forecast):
    """Only the planner's minimum headroom remains."""

    def compute_arrival_rates(self, site_viewers, now_s):
        return 0 * super().compute_arrival_rates(site_viewers, now_s)


class FixedSessionForecast(Forecast):
    """Does not learn the session duration."""

    session_duration_s = 900.0


class GrowthEstimator:
    """The significant growth per second of each element of an array of audiences."""

    def __init__(self):
        self._time_s = self._audiences = self._slopes = None
        # Of the long average: its variance per viewer, and the largest effect of a single arrival.
        self._slope_variance = self._arrival_slope = 0.0

    def estimate_growth(self, audiences, now_s, session_duration_s):
        if self._time_s is None:
            self._time_s, self._audiences, self._slopes = now_s, audiences, np.zeros((2, *audiences.shape))
        if (elapsed_s := now_s - self._time_s) > 0:
            gains = [-math.expm1(-elapsed_s / duration_s) for duration_s in TREND_DURATIONS_S]
            for slopes, gain in zip(self._slopes, gains, strict=True):
                slopes += gain * ((audiences - self._audiences) / elapsed_s - slopes)
            gain, new_variance = gains[-1], 2 / (session_duration_s * elapsed_s)
            self._slope_variance = (1 - gain) ** 2 * self._slope_variance + gain**2 * new_variance
            self._arrival_slope = max((1 - gain) * self._arrival_slope, gain / elapsed_s)
            self._time_s, self._audiences = now_s, audiences
        short_slopes, long_slopes = self._slopes
        noise = TREND_DEVIATIONS * np.sqrt(self._slope_variance * audiences) + TREND_VIEWERS * self._arrival_slope
        return np.minimum(short_slopes, 2 * long_slopes).clip(0) * (long_slopes > noise)


class TrendForecast(Forecast):
    """Adds the largest significant growth of the (channel, site), of its channel, and of all channels together."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._estimators = [GrowthEstimator() for _ in range(3)]

    def compute_arrival_rates(self, site_viewers, now_s):
        viewers, rates = site_viewers.astype(float), super().compute_arrival_rates(site_viewers, now_s)
        channel_viewers = viewers.sum(axis=1, keepdims=True)
        # The logarithm keeps one flash crowd from looking like growth of all channels.
        levels = viewers, channel_viewers, 100 * np.log1p(channel_viewers / 100).sum(keepdims=True)
        relative_growth = np.zeros(viewers.shape)
        for estimator, audiences in zip(self._estimators, levels, strict=True):
            growth = estimator.estimate_growth(audiences, now_s, self.session_duration_s)
            relative_growth = np.maximum(relative_growth, growth / audiences.clip(1))
        return rates + viewers * relative_growth


class ShrunkForecast(Forecast):
    """Replaces each audience by its posterior mean under a gamma prior of mean: channel's audience times site's share.

    Each channel's prior shape is estimated from the dispersion of its own counts (empirical Bayes).
    """

    def compute_arrival_rates(self, site_viewers, now_s):
        super().compute_arrival_rates(site_viewers, now_s)
        audiences = site_viewers.sum(axis=1, keepdims=True) + PRIOR_VIEWER_COUNT
        site_weights = (site_viewers / audiences).sum(axis=0) + 1 / site_viewers.shape[1]
        priors = audiences * (site_weights / site_weights.sum())
        excess_variances = (np.square(site_viewers - priors) - site_viewers).sum(axis=1, keepdims=True)
        shapes = (np.square(priors).sum(axis=1, keepdims=True) / excess_variances.clip(1e-9)).clip(*PRIOR_SHAPE_RANGE)
        means = priors * (shapes + site_viewers) / (shapes + priors)
        return means * (audiences / means.sum(axis=1, keepdims=True)) / self.session_duration_s


FORECASTS = {
    "none": NoForecast,
    "fixed-session": FixedSessionForecast,
    "last-value": Forecast,
    "trend": TrendForecast,
    "shrunk": ShrunkForecast,
}
