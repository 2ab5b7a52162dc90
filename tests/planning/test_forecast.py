import math

import numpy as np
import pytest

from relaytree.planning.demand.forecast import Forecast

SITE_COUNT = 10


def play_demand(mean_audiences, session_duration_s, duration_s, event_end_s=math.inf):
    """Feed Poisson demand on one edge per site, and return the arrival rates [time, channel, site].

    Channel 0 loses all of its viewers at `event_end_s`.
    """
    rng, forecast = np.random.default_rng(1), Forecast(np.arange(SITE_COUNT), len(mean_audiences))
    means = np.repeat(np.array(mean_audiences, float)[:, None], SITE_COUNT, axis=1)
    channels, edges = np.indices(means.shape).reshape(2, -1)
    counts, new_counts, rates = np.zeros(means.shape, int), rng.poisson(means), []
    for time_s in range(duration_s):
        forecast.record_changes(channels, edges, counts.ravel(), new_counts.ravel())
        counts = new_counts
        rates.append(forecast.compute_arrival_rates(counts, time_s))
        new_counts = rng.binomial(counts, 1 - 1 / session_duration_s) + rng.poisson(means / session_duration_s)
        new_counts[0] *= time_s < event_end_s
    return np.array(rates)


@pytest.mark.parametrize("session_duration_s", [60, 900])
def test_stationary_arrival_rate_is_learned(session_duration_s):
    rates = play_demand([3] * 200, session_duration_s, 60)
    assert rates[-10:].mean() == pytest.approx(3 / session_duration_s, rel=0.15)


def test_end_of_one_large_event_does_not_dominate_session_duration():
    rates = play_demand([100_000] + [3] * 200, 900, 120, event_end_s=100)
    assert rates[-1, 0].max() == 0
    assert rates[-1, 1:].mean() == pytest.approx(3 / 900, rel=0.5)


def test_retries_during_a_fault_do_not_shorten_the_session_duration_for_minutes():
    forecast, channels, edges = Forecast(np.arange(1), 500), np.arange(500), np.zeros(500, int)
    counts = np.ones(500, int)
    for time_s in range(52):
        new_counts = np.full(500, time_s % 2 if 10 <= time_s < 20 else 1)
        forecast.record_changes(channels, edges, counts, new_counts)
        counts = new_counts
        forecast.compute_arrival_rates(counts[:, None], time_s)
        if 10 <= time_s < 45:
            assert forecast.session_duration_s < 60
    assert forecast.session_duration_s > 600


def test_edge_shares_follow_channel_counts_and_exclude_origins():
    forecast = Forecast(np.array([0, 0, 0, 1]), 2)
    forecast.record_changes(np.array([0, 1]), np.array([1, 1]), np.array([0, 0]), np.array([1, 500]))
    assert forecast.get_edge_shares(np.array([False, True, True, True])).tolist() == [0, 0.75, 0.25, 1]


def test_start_rate_equals_the_rate_at_which_empty_sites_gain_a_viewer():
    rng, forecast, mean_audience = np.random.default_rng(1), Forecast(np.arange(SITE_COUNT), 2000), 0.3
    counts = rng.poisson(mean_audience, (2000, SITE_COUNT))
    forecast.record_changes(*np.indices(counts.shape).reshape(2, -1), np.zeros(counts.size), counts.ravel())
    rates = forecast.compute_start_rates(counts)
    assert rates[counts > 0].max() == 0
    assert rates[counts == 0].mean() == pytest.approx(mean_audience / forecast.session_duration_s, rel=0.1)


def test_start_rates_follow_the_audiences_of_sites_with_equal_pair_counts():
    counts, forecast = np.tile([9, 1, 1], (100, 1)), Forecast(np.arange(3), 100)
    counts[0, :2] = 0
    forecast.record_changes(*np.indices(counts.shape).reshape(2, -1), np.zeros(counts.size), counts.ravel())
    rates = forecast.compute_start_rates(counts)
    assert rates[0, 0] == pytest.approx(9 * rates[0, 1], rel=1e-4) and rates[0, 1] > 0
