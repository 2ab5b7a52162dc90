"""When the headroom for a growing audience is released."""

import numpy as np

from relaytree.planning.demand.growth import Growth

SESSION_DURATION_S, HORIZON_S = 600.0, 20.0


def test_small_estimate_that_follows_the_release_of_a_large_growth_is_released_too():
    """The median of the windows depends on their phase, so after a short growth it can vanish and return."""
    growth, site_viewers, release_times_s = Growth(), np.ones((10, 1), np.int32), []
    rates = {0.0: 50.0, 1.0: 0.0, 2.0: 5.0, 3.0: 0.0, 30.0: 5.0, 31.0: 0.0}  # In pairs per second, by time.
    growth._estimate_rates = lambda _duration_s, now_s: np.array([[0.0], [rates[now_s]]])
    for now_s in rates:
        growth.record_sample(site_viewers, np.array([1000.0]), now_s)
        if growth.pop_release(SESSION_DURATION_S, now_s):
            release_times_s.append(now_s)
        arrivals = np.zeros(site_viewers.shape, np.float32)
        growth.add_arrivals(arrivals, site_viewers, np.array([200.0]), SESSION_DURATION_S, HORIZON_S, now_s)
    assert release_times_s == [1.0, 3.0]
