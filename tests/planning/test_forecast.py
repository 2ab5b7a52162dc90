import numpy as np
import pytest

from relaytree.planning.forecast import Forecast

SITE_COUNT = 10


def play_demand(mean_audiences, session_duration_s, duration_s, get_extra_arrivals=lambda time_s: 0):
    """Feed Poisson demand on one edge per site, and return the arrival rates [time, channel, site]."""
    rng, forecast = np.random.default_rng(1), Forecast(np.arange(SITE_COUNT), len(mean_audiences))
    means = np.repeat(np.array(mean_audiences, float)[:, None], SITE_COUNT, axis=1)
    channels, edges = np.indices(means.shape).reshape(2, -1)
    counts, new_counts, rates = np.zeros(means.shape, int), rng.poisson(means), []
    for time_s in range(duration_s):
        forecast.record_changes(channels, edges, counts.ravel(), new_counts.ravel())
        counts = new_counts
        rates.append(forecast.compute_arrival_rates(counts, time_s))
        new_counts = rng.binomial(counts, 1 - 1 / session_duration_s) + rng.poisson(means / session_duration_s)
        new_counts[0, 0] += get_extra_arrivals(time_s)
    return np.array(rates)


@pytest.mark.parametrize("session_duration_s", [60, 900])
def test_stationary_arrival_rate_is_learned(session_duration_s):
    rates = play_demand([3] * 200, session_duration_s, 60)
    assert rates[-10:].mean() == pytest.approx(3 / session_duration_s, rel=0.15)


def test_site_without_viewers_has_arrivals_in_proportion_to_popularity():
    viewers = np.array([[0] + [5] * 9, [0] * 9 + [1], [0] * 10] + [[2] * 10] * 20)
    rates = Forecast(np.arange(SITE_COUNT), len(viewers)).compute_arrival_rates(viewers, 0.0)
    assert rates[0, 0] > rates[1, 0] > rates[2, 0] > 0


def test_surge_raises_only_its_own_rate_and_only_while_it_lasts():
    rates = play_demand([3] * 50, 900, 60, lambda time_s: 20 * (20 <= time_s < 30))
    assert rates[:21, 0, 0].max() < 0.1
    assert rates[28, 0, 0] == pytest.approx(20, rel=0.2)
    assert rates[28, 1:].max() < 0.1
    assert rates[59, 0, 0] < 1


def test_edge_shares_follow_channel_counts_and_exclude_origins():
    forecast = Forecast(np.array([0, 0, 0, 1]), 2)
    forecast.record_changes(np.array([0, 1]), np.array([1, 1]), np.array([0, 0]), np.array([1, 500]))
    assert forecast.get_edge_shares(np.array([False, True, True, True])).tolist() == [0, 0.75, 0.25, 1]
