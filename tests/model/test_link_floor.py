"""The rate that a measured aggregate requires, and how long a link keeps it."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.link_floor import (
    BIN_COUNT,
    BIN_DURATION_S,
    FLOOR_STATE_SIZE,
    compute_aggregate_kbps,
    compute_bin_variance,
    compute_max_bin_kbit,
    estimate_aggregate_kbps,
    estimate_copy_count,
    scale_copy_count,
    update_floor_kbps,
)
from relaytree.model.sizing import Descriptor, compute_channel_load, compute_required_kbps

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
    assert floors_kbps == [22_000] * end_s + [0] * (900 - end_s)


def test_floor_forgets_an_old_peak_and_shrinks_with_the_load():
    state = [0.0] * FLOOR_STATE_SIZE
    for time_s in range(250):
        floor_kbps = update_floor_kbps(state, time_s, 20_000 if time_s else 50_000, RULE_KBPS, MEAN_KBPS)
    assert floor_kbps == 22_000
    assert update_floor_kbps(state, 250, 0, RULE_KBPS / 2, MEAN_KBPS / 2) == 11_000
    assert update_floor_kbps(state, 251, 0, RULE_KBPS, MEAN_KBPS) == 22_000


def measure_copy_count(channels_kbit) -> float:
    parts = channels_kbit, channels_kbit.clip(max=compute_max_bin_kbit(channels_kbit.sum(axis=1))[:, None])
    return estimate_copy_count(np.hstack(parts).sum(axis=0), [sum(map(compute_bin_variance, part)) for part in parts])


def test_aligned_keyframes_count_as_few_copies():
    channels_kbit = np.random.default_rng(1).lognormal(3, 0.7, (40, BIN_COUNT))
    channels_kbit[:, 50] = 600
    assert measure_copy_count(channels_kbit) < 12


@pytest.mark.parametrize("copy_count", [1, 4])
def test_copies_of_quiet_feeds_get_the_floor_of_as_many_large_channels(copy_count):
    feed_count = 20 // copy_count
    channels_kbit = np.random.default_rng(1).lognormal(3, 0.7, (feed_count, BIN_COUNT)).repeat(copy_count, axis=0)
    load = tuple(20 * np.array(compute_channel_load(Descriptor(2000, 1500, 600))))
    feed_load = compute_channel_load(Descriptor(2000 * copy_count, 1500 * copy_count, 600 * copy_count))
    aggregate_kbps = estimate_aggregate_kbps(channels_kbit.sum(axis=0), measure_copy_count(channels_kbit), load, 100)
    rule_kbps = compute_required_kbps(*load, 100)
    floor_kbps = update_floor_kbps([0.0] * FLOOR_STATE_SIZE, 0, aggregate_kbps, rule_kbps, load[0])
    expected_kbps = compute_required_kbps(*feed_count * np.array(feed_load), 100) if copy_count > 1 else 0
    assert floor_kbps == pytest.approx(expected_kbps, rel=0.1)


@pytest.mark.parametrize(
    ("copy_count", "node_pair_count", "link_pair_count", "expected_count"),
    [
        (4.0, 0, 0, 1 + 3 * 47 / 191),  # Undeclared copies are divided at random.
        (4.0, 576, 0, 1.0),  # Each link has one of the four renditions of 48 programs.
        (4.0, 576, 48, 2.0),  # This one has two renditions of 24 programs.
        (4.0, 576, 144, 4.0),
        (8.0, 576, 0, 1 + 4 * 47 / 191),  # Pairs of programs are undeclared copies too.
        (1.0, 576, 144, 1.0),  # The renditions do not peak together.
    ],
)
def test_renditions_count_as_copies_only_on_a_link_that_they_share(
    copy_count, node_pair_count, link_pair_count, expected_count
):
    assert scale_copy_count(copy_count, (192, node_pair_count), (48, link_pair_count)) == pytest.approx(expected_count)
