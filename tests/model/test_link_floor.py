"""The rate that a measured aggregate requires, and how long a link keeps it."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.link_floor import BIN_DURATION_S, FLOOR_STATE_SIZE, compute_aggregate_kbps, update_floor_kbps

RULE_KBPS, MEAN_KBPS = 12_000, 10_000


@given(st.lists(st.integers(0, 300) | st.integers(0, 20_000), max_size=40), st.floats(0, 200))
def test_aggregate_rate_is_the_maximum_over_all_intervals(sizes_kbit, queue_delay_ms):
    rates_kbps = [
        (sum(sizes_kbit[first : last + 1]) - 524.288) / ((last - first) * BIN_DURATION_S + 0.05 + queue_delay_ms / 1000)
        for last in range(len(sizes_kbit))
        for first in range(last + 1)
    ]
    assert compute_aggregate_kbps(sizes_kbit, queue_delay_ms) == pytest.approx(max([0, *rates_kbps]), rel=0.01)


@pytest.mark.parametrize(("excess_duration_s", "expected_hold_s"), [(0, 13), (20, 40), (600, 120)])
def test_floor_outlasts_a_recurring_excess_for_longer(excess_duration_s, expected_hold_s):
    state = [0.0] * FLOOR_STATE_SIZE
    floors_kbps = [
        update_floor_kbps(
            state, 1000 + time_s, 20_000 if time_s <= excess_duration_s else RULE_KBPS, RULE_KBPS, MEAN_KBPS
        )
        for time_s in range(900)
    ]
    end_s = excess_duration_s + expected_hold_s
    assert floors_kbps[0] == 28_000 and floors_kbps == sorted(floors_kbps, reverse=True)
    assert floors_kbps[end_s - 1] >= 22_000 and floors_kbps[end_s] == 0


def test_floor_forgets_an_old_peak_and_shrinks_with_the_load():
    state = [0.0] * FLOOR_STATE_SIZE
    for time_s in range(250):
        floor_kbps = update_floor_kbps(state, time_s, 20_000 if time_s else 50_000, RULE_KBPS, MEAN_KBPS)
    assert floor_kbps == 22_000
    assert update_floor_kbps(state, 250, 0, RULE_KBPS / 2, MEAN_KBPS / 2) == 11_000
    assert update_floor_kbps(state, 251, 0, RULE_KBPS, MEAN_KBPS) == 22_000
