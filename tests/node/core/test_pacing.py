"""Frames above the envelope wait at the origin. No numbered frame is lost, and no other channel is late."""

import itertools
import random

import msgspec
import pytest

from relaytree.model.refusal import Refusal
from relaytree.node.interface import FrameSource
from tests.support.forwarding.checks import DELAY_BOUND_S, LATENESS_BOUND_S, assert_late_then_ended
from tests.support.forwarding.publishers import VIDEO, RelayChain, add_stall, create_pictures, vary_sizes

EMPTY, FULL = [20.0] * 4, [20.0, 20.0, 1.03, 20.0]
SEED_COUNT = 24


def run_beside_other_channels(chain: RelayChain, pictures: list, duration_s: float) -> None:
    chain.schedule_pictures(0, pictures)
    for index in range(1, len(chain.sinks)):
        chain.schedule_pictures(index, create_pictures(chain.overlay.channels[index], duration_s - 1, phase=20 * index))
    chain.network.run_for(duration_s)


@pytest.mark.parametrize("capacity_factors", [EMPTY, FULL], ids=["empty", "full"])
@pytest.mark.parametrize("deviation", [0.0, 1.5], ids=["periodic", "variable"])
@pytest.mark.parametrize("stall_s", [0.65, 3.0])
def test_stall_loses_no_frame_and_delays_no_other_channel(stall_s, deviation, capacity_factors):
    channel = msgspec.structs.replace(VIDEO, bitrate_kbps=6000)
    chain = RelayChain(2, capacity_factors, channel, deviation)
    run_beside_other_channels(chain, add_stall(create_pictures(channel, 8), 2.1, stall_s), 13)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(1) < DELAY_BOUND_S and not chain.has_temporary_rate()
    assert capacity_factors is FULL or chain.get_max_delay_s(0, 2.1 + stall_s + 0.5) < DELAY_BOUND_S


@pytest.mark.parametrize("capacity_factors", [EMPTY, FULL], ids=["empty", "full"])
@pytest.mark.parametrize("index", [0, 60, 75])
def test_outsized_frame_arrives_and_delays_no_other_channel(index, capacity_factors):
    chain, pictures = RelayChain(2, capacity_factors), create_pictures(VIDEO, 6)
    pictures[index] = pictures[index]._replace(size_bytes=600_000)
    run_beside_other_channels(chain, pictures, 10)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(1) < DELAY_BOUND_S


@pytest.mark.parametrize("backlog_s", [1.3, 3.0])
def test_backlogs_of_all_channels_at_once_lose_no_frame(backlog_s):
    chain = RelayChain(12, [1.3, 1.3])
    for index in range(12):
        chain.schedule_pictures(index, add_stall(create_pictures(VIDEO, 7), 1.99, backlog_s))
    chain.network.run_for(11)
    chain.assert_complete_delivery()


@pytest.mark.parametrize(
    "hop_delay_s",
    [0.005, 0.02, 0.03, pytest.param(0.04, marks=pytest.mark.xfail(reason="K23", strict=True, raises=AssertionError))],
)
def test_large_first_keyframe_meets_the_bound(hop_delay_s):
    channel = msgspec.structs.replace(VIDEO, bitrate_kbps=4000)
    chain, (keyframe, *pictures) = RelayChain(1, [20.0] * 5, channel), create_pictures(channel, 3)
    chain.network.delays_s = dict.fromkeys(chain.network.delays_s, hop_delay_s)
    run_beside_other_channels(chain, [keyframe._replace(size_bytes=600_000), *pictures], 4)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S


@pytest.mark.parametrize(("stall_s", "keyframe_surplus_s"), [(0.7, 0.0), (0.0, 0.9)])
def test_documented_burst_on_a_wide_link_meets_the_bound_without_a_planner(stall_s, keyframe_surplus_s):
    chain, (keyframe, *pictures) = RelayChain(21, [1.0] * 3), add_stall(create_pictures(VIDEO, 5), 2.1, stall_s)
    size_bytes = keyframe.size_bytes + keyframe_surplus_s * 125 * VIDEO.bitrate_kbps
    chain.schedule_pictures(0, [keyframe._replace(size_bytes=size_bytes), *pictures])
    for index in range(1, 21):
        chain.schedule_pictures(index, create_pictures(VIDEO, 5, index / 630, phase=3 * index - 1))
    chain.network.run_for(6)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S


def test_stream_that_a_link_can_never_carry_ends_only_behind_that_link():
    chain = RelayChain(2, [20.0, 1.0])
    near_sink = chain.overlay.add_viewer(1)
    pictures = [each._replace(size_bytes=2 * each.size_bytes) for each in create_pictures(VIDEO, 26)]
    run_beside_other_channels(chain, pictures, 27)
    assert_late_then_ended(chain.sinks[0])
    assert [(sink.gaps, sink.refusal) for sink in (near_sink, chain.sinks[1])] == [([], None)] * 2
    assert chain.get_max_delay_s(1) < DELAY_BOUND_S


@pytest.mark.parametrize("capacity_factor", [1.0, 1.03])
@pytest.mark.parametrize("stall_s", [1.5, 3.0])
def test_full_link_does_not_keep_the_viewers_of_other_paths_late(stall_s, capacity_factor):
    chain = RelayChain(2, [20.0, 20.0, capacity_factor, 20.0])
    near_sink = chain.overlay.add_viewer(2)
    run_beside_other_channels(chain, add_stall(create_pictures(VIDEO, 17), 2.1, stall_s), 18)
    if (stall_s, capacity_factor) == (1.5, 1.03):  # This backlog drains within 10 s.
        chain.assert_complete_delivery()
        assert chain.get_max_delay_s(0, 2.1 + stall_s + LATENESS_BOUND_S) < DELAY_BOUND_S
    else:
        assert_late_then_ended(chain.sinks[0])
    chain.sinks[0] = near_sink
    chain.assert_complete_delivery()
    assert max(chain.get_max_delay_s(0, 2.1 + stall_s + 1.5), chain.get_max_delay_s(1)) < DELAY_BOUND_S


def test_catch_up_without_a_leader_ends_only_the_stream_that_stays_late():
    chain = RelayChain(2, [20.0, 20.0, 1.0])
    for node in range(4):
        chain.overlay.get_process(node).core.set_leader_contact(False)
    near_sink = chain.overlay.add_viewer(2)
    run_beside_other_channels(chain, add_stall(create_pictures(VIDEO, 17), 2.1, 3.0), 21)
    assert_late_then_ended(chain.sinks[0])
    chain.sinks[0] = near_sink
    chain.assert_complete_delivery()


def test_documented_stall_is_on_time_before_a_full_link():
    chain = RelayChain(2, FULL)
    chain.sinks[0] = chain.overlay.add_viewer(2)
    run_beside_other_channels(chain, add_stall(create_pictures(VIDEO, 6), 2.1, 0.7), 7)
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S


def test_stream_that_stays_late_behind_a_full_link_ends():
    chain = RelayChain(2, [20.0, 1.0])
    run_beside_other_channels(chain, add_stall(create_pictures(VIDEO, 18), 2.1, 3.0), 18)
    assert_late_then_ended(chain.sinks[0])
    assert chain.sinks[1].refusal is None and chain.get_max_delay_s(1) < DELAY_BOUND_S


def test_rejected_publisher_leaves_its_successor_no_debt():
    chain, flooding, backup = RelayChain(1, [1.0]), FrameSource(), FrameSource()
    core = chain.origin.core
    while not isinstance(core.publish_frame(0, bytes(8000), 0, 0, flooding), Refusal):
        pass
    core.discard_waiting_frames(0, flooding)
    sequences = [core.publish_frame(0, bytes(8000), 0, 0, backup) for _ in range(45)]
    assert sequences == list(range(flooding.last_sequence + 1, flooding.last_sequence + 46))
    assert flooding.waiting_count == 0


def run_irregular_publishers(seed: int) -> None:
    generator = random.Random(seed)
    channel = msgspec.structs.replace(
        VIDEO, bitrate_kbps=generator.choice([500, 2000, 6000]), keyframe_ratio=generator.choice([2, 5, 12])
    )
    channel_count, deviation = generator.randint(2, 6), generator.choice([0.0, 0.4])
    factors = [generator.choice([1.0, 1.05, 1.3, 20.0]) for _ in range(generator.randint(1, 6))]
    chain = RelayChain(channel_count, factors, channel, deviation)
    for index in range(channel_count):
        pictures = create_pictures(channel, 10, phase=index * channel.frames_per_keyframe // channel_count)
        if index == 1:  # It reconnects, and starts with a keyframe.
            time_s = generator.uniform(1, 8)
            pictures = [each for each in pictures if each.time_s < time_s] + create_pictures(channel, 10, time_s)
        pictures = vary_sizes(pictures, deviation, generator)
        for _ in range(generator.randint(1, 2) if index else 0):
            pictures = add_stall(
                pictures, generator.choice([2.0, generator.uniform(0, 7)]), generator.uniform(0.1, 2.5)
            )
            position, size_bytes = generator.randrange(len(pictures)), generator.random() * 200 * channel.bitrate_kbps
            pictures[position] = pictures[position]._replace(size_bytes=size_bytes)
        chain.schedule_pictures(index, pictures)
    chain.network.run_for(21)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S, chain.get_max_delay_s(0)
    assert not chain.has_temporary_rate()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_irregular_publishers_lose_no_frame_and_do_not_delay_a_regular_one(seed):
    run_irregular_publishers(seed)


def test_catch_up_stays_within_a_network_that_has_less_than_the_granted_rate():
    chain = RelayChain(3, [20.0, 20.0])
    chain.network.call_later(2.05, lambda: chain.network.throttle_path((1, 2), 1.5, 20.0))
    run_beside_other_channels(chain, add_stall(create_pictures(VIDEO, 9), 2.1, 3.0), 12)
    chain.assert_complete_delivery()


@pytest.mark.parametrize("has_wide_path", [False, True])
def test_takeover_behind_a_full_link_delays_and_ends_no_stream(has_wide_path):
    chain = RelayChain(2, [20.0, 20.0, 1.0, 20.0])
    if has_wide_path:
        chain.overlay.add_viewer(2)
    chain.schedule_pictures(1, create_pictures(VIDEO, 16, phase=20))
    pictures = create_pictures(VIDEO, 16)
    chain.schedule_input(0, {"main": [each for each in pictures if each.time_s < 2.8], "backup": pictures})
    chain.network.run_for(18)
    chain.assert_complete_delivery()
    assert chain.sinks[0].frame_count == sum(not 2.8 <= picture.time_s < 4 for picture in pictures)
    assert max(chain.get_max_delay_s(0), chain.get_max_delay_s(1)) < DELAY_BOUND_S and not chain.sinks[0].late_records


@pytest.mark.parametrize(("capacity_factor", "has_remote_standby"), [(1.0, False), (1.1, False), (1.0, True)])
@pytest.mark.parametrize("close_time_s", [2.5, 2.8, 3.1])
def test_takeover_after_a_disconnection_delays_no_stream_behind_a_narrow_link(
    close_time_s, capacity_factor, has_remote_standby
):
    """FA6. With the larger factor, the replay would keep the stream late for several seconds."""
    chain, pictures = RelayChain(2, [20.0, 20.0, capacity_factor, 20.0]), create_pictures(VIDEO, 16)
    chain.schedule_pictures(1, create_pictures(VIDEO, 16, phase=20))
    chain.origin.core.set_standby_channels(9, {0} if has_remote_standby else set())
    main_pictures = [picture for picture in pictures if picture.time_s < close_time_s]
    chain.schedule_input(0, {"main": main_pictures, "backup": pictures}, close_time_s)
    chain.network.run_for(18)
    chain.assert_complete_delivery()
    assert chain.sinks[0].frame_count == sum(not close_time_s <= picture.time_s < 4 for picture in pictures)
    assert max(chain.get_max_delay_s(0), chain.get_max_delay_s(1)) < DELAY_BOUND_S and not chain.sinks[0].late_records


def test_takeover_by_a_publisher_that_writes_in_batches_replays_nothing_behind_a_narrow_link():
    """XE3."""
    chain, pictures = RelayChain(1, [20.0, 20.0, 1.1, 20.0]), create_pictures(VIDEO, 8)
    batches = [each._replace(time_s=(each.time_s + 1e-6) // 0.2 * 0.2 + 1e-4 * each.time_s) for each in pictures]
    chain.schedule_input(0, {"main": [each for each in pictures if each.time_s < 2.9], "backup": batches}, 2.9)
    chain.network.run_for(10)
    chain.assert_complete_delivery()
    assert chain.sinks[0].frame_count == sum(not 2.9 <= picture.time_s < 4 for picture in pictures)


@pytest.mark.xfail(reason="TC1", strict=True, raises=AssertionError)
def test_takeover_behind_a_narrow_link_takes_under_two_seconds_with_keyframes_4_s_apart():
    channel = msgspec.structs.replace(VIDEO, keyframe_interval_s=4)
    chain, pictures = RelayChain(1, [20.0, 20.0, 1.0, 20.0], channel), create_pictures(channel, 10)
    chain.schedule_input(0, {"main": [each for each in pictures if each.time_s < 5], "backup": pictures}, 5)
    chain.network.run_for(11)
    times_s = [time_s for time_s, _ in chain.sinks[0].frame_times_s]
    assert max(later_s - earlier_s for earlier_s, later_s in itertools.pairwise(times_s)) < 2


def test_takeover_after_a_disconnection_replays_its_gop_on_wide_paths():
    chain, pictures = RelayChain(1, EMPTY), create_pictures(VIDEO, 6)
    chain.schedule_input(0, {"main": [each for each in pictures if each.time_s < 2.8], "backup": pictures}, 2.8)
    chain.network.run_for(7)
    chain.assert_complete_delivery()
    assert chain.sinks[0].frame_count == len(pictures) + sum(2 <= picture.time_s < 2.8 for picture in pictures)
    assert chain.get_max_delay_s(0) < 1.3 and chain.get_max_delay_s(0, start_s=3.5) < DELAY_BOUND_S


def test_takeover_on_wide_paths_replays_its_gop_and_announces_its_age():
    chain, pictures = RelayChain(1, EMPTY), create_pictures(VIDEO, 6)
    chain.schedule_input(0, {"main": [picture for picture in pictures if picture.time_s < 2.8], "backup": pictures})
    chain.network.run_for(7)
    chain.assert_complete_delivery()
    (_, first_record), *_, (_, last_record) = chain.sinks[0].late_records
    assert chain.sinks[0].frame_count > len(pictures)
    assert first_record.is_late and 1400 < first_record.delay_ms < 1600 and not last_record.is_late
