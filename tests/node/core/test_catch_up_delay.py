"""A publisher's backlog on links that have capacity, but no standing reservation for it."""

import random

import pytest
from msgspec.structs import replace

from tests.support.forwarding.checks import DELAY_BOUND_S, assert_late_then_ended
from tests.support.forwarding.publishers import VIDEO, RelayChain, add_stall, create_pictures, vary_sizes

CHANNEL = replace(VIDEO, bitrate_kbps=4000)


def create_empty_chain() -> RelayChain:
    chain = RelayChain(1, [1000.0] * 4, CHANNEL)
    chain.network.delays_s = dict.fromkeys(chain.network.delays_s, 0.015)
    return chain


def run_with_rate_samples(chain: RelayChain, duration_s: float) -> list[float]:
    """Return the times, in steps of 0.1 s, at which a link had temporary rate."""
    times_s = []
    for index in range(round(10 * duration_s)):
        chain.network.run_for(0.1)
        if chain.has_temporary_rate():
            times_s.append((index + 1) / 10)
    return times_s


@pytest.mark.parametrize("stall_s", [0.65, 1.0, 1.5, 3.0])
def test_backlog_on_an_empty_network_meets_the_bound(stall_s):
    chain = create_empty_chain()
    chain.schedule_input(0, {"main": add_stall(create_pictures(CHANNEL, 6), 2.1, stall_s)})
    chain.network.run_for(7)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S


def test_outsized_keyframe_on_an_empty_network_meets_the_bound():
    chain, pictures = create_empty_chain(), create_pictures(CHANNEL, 4)
    pictures[60] = pictures[60]._replace(size_bytes=1_200_000)
    chain.schedule_input(0, {"main": pictures})
    chain.network.run_for(5)
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S


def test_silent_publisher_gets_temporary_rate_for_three_seconds():
    chain = create_empty_chain()
    chain.schedule_input(0, {"main": create_pictures(CHANNEL, 2)})
    times_s = run_with_rate_samples(chain, 9)
    assert 2.3 < times_s[0] < 2.7 and 5.3 < times_s[-1] < 6.0


def test_request_is_speculative_on_every_link_until_the_backlog_arrives():
    chain = create_empty_chain()
    chain.schedule_input(0, {"main": add_stall(create_pictures(CHANNEL, 6), 2.1, 2.0)})
    cores = [chain.overlay.get_process(node).core for node in range(4)]
    for duration_s, is_speculative in ((3.5, True), (0.7, False)):
        chain.network.run_for(duration_s)
        for report in (core.create_report(is_snapshot=True) for core in cores):
            assert bool(report.rate_requests) != is_speculative
            assert bool(report.speculative_limits_kbps) == is_speculative


def test_publisher_that_has_left_gets_no_temporary_rate():
    chain = create_empty_chain()
    chain.schedule_input(0, {"main": create_pictures(CHANNEL, 2)})
    chain.network.run_for(2)
    chain.origin.core.set_publisher_state(0, False)
    assert run_with_rate_samples(chain, 3) == []


def test_low_frame_rate_is_no_stall_once_it_is_measured():
    chain = create_empty_chain()
    chain.schedule_input(0, {"main": create_pictures(CHANNEL, 9)[1::30]})
    assert max(run_with_rate_samples(chain, 9), default=0.0) < 3.0


@pytest.mark.parametrize("stall_s", [2.0, 3.0])
def test_rate_request_during_a_stall_keeps_the_timeout_of_a_full_link(stall_s):
    chain = RelayChain(2, [20.0, 20.0, 1.03, 20.0])
    near_sink = chain.overlay.add_viewer(2)
    chain.schedule_input(0, {"main": add_stall(create_pictures(VIDEO, 17), 2.1, stall_s)})
    chain.schedule_pictures(1, create_pictures(VIDEO, 17, phase=20))
    chain.network.run_for(18)
    assert_late_then_ended(chain.sinks[0])
    chain.sinks[0] = near_sink
    chain.assert_complete_delivery()
    assert max(chain.get_max_delay_s(0), chain.get_max_delay_s(1)) < DELAY_BOUND_S


def run_stalls_and_takeovers(seed: int) -> None:
    generator = random.Random(seed)
    channel = replace(VIDEO, bitrate_kbps=generator.choice([500, 2000, 6000]))
    channel_count, deviation = generator.randint(2, 5), generator.choice([0.0, 0.4])
    factors = [generator.choice([1.05, 1.3, 20.0]) for _ in range(generator.randint(1, 5))]
    chain = RelayChain(channel_count, factors, channel, deviation)
    for index in range(channel_count):
        pictures = create_pictures(channel, 10, phase=index * channel.frames_per_keyframe // channel_count)
        pictures, time_s = vary_sizes(pictures, deviation, generator), generator.uniform(2, 7)
        if index == 1:
            chain.schedule_input(1, {"main": [each for each in pictures if each.time_s < time_s], "backup": pictures})
        else:
            chain.schedule_input(index, {"main": add_stall(pictures, time_s, index and generator.uniform(0.1, 2.5))})
    chain.network.run_for(21)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S and not chain.has_temporary_rate()


@pytest.mark.parametrize("seed", range(12))
def test_stalls_and_takeovers_lose_no_frame_and_do_not_delay_a_regular_publisher(seed):
    run_stalls_and_takeovers(seed)
