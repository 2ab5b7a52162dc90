"""Promise 4."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from relaytree.testbed.checker.promises.byte_limits import find_largest_excess
from relaytree.testbed.history.tables import LINK_BYTES
from tests.support.history import RESERVED_KBPS

SPARE_LINK = ("west-1", "east-1")


def send_at_rate(history, rate_kbps, start_time_s, end_time_s):
    for time_s in np.arange(start_time_s, end_time_s, 0.01):
        history.link_records.append((*SPARE_LINK, round(rate_kbps * 1.25), time_s, time_s))


@pytest.mark.parametrize(("extra_bytes", "expected"), [(0, set()), (2, {"byte_limit"})])
def test_burst_is_limited_to_50_ms_and_64_kib(history, extra_bytes, expected):
    history.save_epoch(2, 1, {SPARE_LINK: 8000})
    history.link_records.append((*SPARE_LINK, 50_000 + 65_536 + extra_bytes, 10, 10))
    assert history.check() == expected


def test_bytes_may_have_been_sent_at_any_time_since_previous_drain(history):
    history.save_epoch(2, 1, {SPARE_LINK: 8000})
    history.link_records.append((*SPARE_LINK, 300_000, 9.8, 10))
    assert history.check() == set()


@pytest.mark.parametrize(("rate_kbps", "expected"), [(8000, set()), (8080, {"byte_limit"})])
def test_rate_one_percent_above_reservation_is_rejected(history, rate_kbps, expected):
    history.save_epoch(2, 1, {SPARE_LINK: 8000})
    send_at_rate(history, rate_kbps, 2, 19)
    assert history.check() == expected


def test_link_without_reservation_is_rejected(history):
    send_at_rate(history, 1000, 2, 4)
    assert history.check() == {"byte_limit"}


def test_sender_that_uses_increase_before_adopting_it_is_rejected(history):
    history.save_epoch(2, 1, {SPARE_LINK: 8000}, adopters=())
    history.adopt_epoch(2, 3, SPARE_LINK[0])
    send_at_rate(history, 4000, 2, 5)
    assert history.check() == {"byte_limit"}


def test_release_that_sender_has_not_applied_is_rejected(history):
    history.save_epoch(2, 1, {SPARE_LINK: 8000})
    history.save_epoch(3, 4, {SPARE_LINK: 1000}, adopters=())
    send_at_rate(history, 4000, 2, 5)
    assert history.check() == {"byte_limit"}


def test_interval_across_decrease_uses_largest_burst_size(history):
    history.save_epoch(2, 1, {SPARE_LINK: 16_000})
    history.save_epoch(3, 5, {SPARE_LINK: 1000})
    history.link_records.append((*SPARE_LINK, 160_000, 4.999, 4.999))
    send_at_rate(history, 1000, 5, 8)
    assert history.check() == set()


def compute_largest_excess_by_enumeration(records, change_times_s, rates_kbps):
    periods = list(zip([-np.inf, *change_times_s], [*change_times_s, np.inf], [0, *rates_kbps], strict=True))
    excesses = [0.0]
    for last in range(len(records)):
        for first in range(last + 1):
            start_s, end_s = records["earliest_time_s"][first], records["read_time_s"][last]
            overlaps = [
                (min(b, end_s) - max(a, start_s), r * 125)
                for a, b, r in periods
                if a <= end_s and start_s < b and a < b
            ]
            limit = sum(duration_s * rate for duration_s, rate in overlaps) + max(r for _, r in overlaps) * 0.05 + 65536
            excesses.append(records["byte_count"][first : last + 1].sum() - limit)
    return max(excesses)


@settings(max_examples=300, deadline=None)
@given(
    reads=st.lists(st.tuples(st.integers(0, 8), st.integers(0, 3), st.integers(1, 120_000)), min_size=1, max_size=12),
    changes=st.lists(st.tuples(st.integers(0, 16), st.sampled_from([0, 1000, 8000, 20_000])), max_size=6),
)
def test_linear_search_equals_enumeration_of_all_intervals(reads, changes):
    # Times are multiples of 1/64 s, so that both calculations agree on which times are equal.
    read_times_s = np.cumsum([wait + window for wait, window, _ in reads]) / 64
    rows = [
        (0, 1, size, time_s - window / 64, time_s)
        for (_, window, size), time_s in zip(reads, read_times_s, strict=True)
    ]
    records = np.array(rows, LINK_BYTES.dtype)
    change_times_s = np.cumsum([wait for wait, _ in changes]) / 64
    rates_kbps = np.array([rate_kbps for _, rate_kbps in changes], float)
    excess = find_largest_excess(records, change_times_s, rates_kbps)
    expected_bytes = compute_largest_excess_by_enumeration(records, change_times_s, rates_kbps)
    assert (excess.excess_bytes if excess else 0) == pytest.approx(expected_bytes, abs=1.001)


@pytest.mark.parametrize(
    ("links", "expected"),
    [
        ({("west-1", "east-1"): 10_000, ("west-1", "east-2"): 10_000}, set()),
        ({("west-1", "east-1"): 10_000, ("west-1", "east-2"): 10_001}, {"capacity"}),
        ({("origin", "east-2"): 50_000, ("origin", "west-1"): 50_000 - RESERVED_KBPS}, set()),
        ({("origin", "east-2"): 50_000, ("origin", "west-1"): 50_000}, {"capacity"}),
        ({("east-1", "origin"): 1}, {"capacity"}),
    ],
)
def test_reservations_fit_trunks_and_egress_in_every_epoch(history, links, expected):
    history.save_epoch(2, 5, links)
    history.save_epoch(3, 5.1, dict.fromkeys(links, 0) | {("origin", "west-1"): RESERVED_KBPS})
    assert history.check() == expected


def test_loop_of_one_millisecond_is_rejected(history):
    history.subscribe("east-2", "west-1", 5, 6.001)
    history.subscribe("west-1", "east-1", 6, 7)
    assert history.check() == {"loop"}


@pytest.mark.parametrize("closer", ["east-2", "west-1"])
def test_reversal_after_either_end_closed_passes(history, closer):
    history.subscribe("east-2", "west-1", 5, 6, closer)
    history.subscribe("west-1", "east-2", 6.001, 7)
    assert history.check() == set()


@pytest.mark.parametrize(("action", "expected"), [("kill", set()), ("pause", {"loop"})])
def test_only_death_closes_subscriptions_without_event(history, action, expected):
    history.add_fault(action, "node:east-1", 5, 1)
    history.subscribe("east-2", "origin", 5.1, 5.9)
    assert history.check() == expected


@pytest.mark.parametrize(("signal_time_s", "expected"), [(5.09, set()), (5.11, {"loop"})])
def test_loop_through_a_killed_node_counts_until_its_signal(history, signal_time_s, expected):
    history.add_fault("kill", "node:east-1", 5, 1)
    history.set_signal_interval("east-1", signal_time_s, 5.12)
    history.subscribe("east-2", "origin", 5.1, 5.9)
    assert history.check() == expected


@pytest.mark.parametrize(("close_time_s", "expected"), [(6.005, set()), (6.02, {"loop"})])
def test_overlap_within_clock_offset_is_no_loop(history, close_time_s, expected):
    history.manifest = replace(history.manifest, clock_offset_s=0.01)
    history.subscribe("east-2", "west-1", 5, close_time_s)
    history.subscribe("west-1", "east-2", 6, 7)
    assert history.check() == expected
