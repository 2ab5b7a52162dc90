"""Each path carries a publisher's backlog at its own rate, and a full link delays only the viewers behind it."""

import random
from functools import partial

import msgspec
import pytest

from relaytree.node.core.wire import FRAME_HEADER
from tests.support.forwarding.checks import DELAY_BOUND_S
from tests.support.forwarding.overloads import Metros
from tests.support.forwarding.publishers import VIDEO, RelayChain, add_stall, create_pictures, vary_sizes

FULL = [20.0, 20.0, 1.0, 20.0]


def start_publishers(chain, pictures, duration_s):
    chain.schedule_pictures(0, pictures)
    chain.schedule_pictures(1, create_pictures(chain.overlay.channels[1], duration_s, phase=20))


def get_late_duration_s(sink):
    times_s = [time_s for time_s, send_time_s in sink.frame_times_s if time_s - send_time_s > DELAY_BOUND_S]
    return max(times_s) - min(times_s) if times_s else 0.0


def run_backlog_with_moves(seed):
    generator = random.Random(seed)
    channel = msgspec.structs.replace(VIDEO, bitrate_kbps=generator.choice([500, 2000, 6000]))
    factors, deviation = [20.0, *generator.choices([1.0, 1.3, 2.0, 20.0], k=4)], generator.choice([0.0, 0.4])
    chain = RelayChain(2, factors, channel, deviation)
    sinks = [*(chain.overlay.add_viewer(node) for node in range(1, 5)), chain.sinks[0]]
    pictures = vary_sizes(create_pictures(channel, 8, 0.3), deviation, generator)
    backlog_s = generator.uniform(0.3, 0.8 if 1.0 in factors else 2.5)
    if generator.random() < 0.3:
        pictures[60] = pictures[60]._replace(size_bytes=backlog_s * 125 * channel.bitrate_kbps)
    else:
        pictures = add_stall(pictures, generator.uniform(1, 3), backlog_s)
    start_publishers(chain, pictures, 12)
    chain.network.delays_s[1, 2] = generator.uniform(0.01, 0.06)
    for index in range(generator.choice([0, 6])):
        chain.network.call_later(2 + index + generator.random(), partial(chain.set_parent, 4, 1 + 2 * (index % 2)))
    chain.network.run_for(13)
    assert [(sink.gaps, sink.refusal, sink.frame_count) for sink in sinks] == [([], None, len(pictures))] * 5
    assert get_late_duration_s(sinks[0]) < 0.5 and chain.get_max_delay_s(1) < DELAY_BOUND_S
    assert not chain.has_temporary_rate()


@pytest.mark.parametrize("seed", range(16))
def test_backlog_loses_no_frame_on_any_path_and_is_short_on_a_wide_one(seed):
    run_backlog_with_moves(seed)


def test_frame_that_takes_seconds_on_a_slow_link_ends_no_stream():
    chain, pictures = RelayChain(2, [20.0, 20.0, 1.5, 20.0]), create_pictures(VIDEO, 9, 0.3)
    near_sink, pictures[60] = chain.overlay.add_viewer(2), pictures[60]._replace(size_bytes=1_500_000)
    start_publishers(chain, pictures, 10)
    chain.network.run_for(11)
    chain.assert_complete_delivery()
    assert get_late_duration_s(near_sink) < 0.5 and chain.sinks[0].max_stall_s > 2


def test_move_away_from_a_full_link_continues_the_backlog_on_the_new_path():
    chain = RelayChain(2, FULL)
    chain.overlay.add_viewer(2)
    start_publishers(chain, add_stall(create_pictures(VIDEO, 7), 2.1, 0.9), 7)
    chain.network.call_later(4, partial(chain.set_parent, 3, 1))
    chain.network.run_for(8)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0, 4.5) < DELAY_BOUND_S


def test_move_to_a_relay_without_the_channel_continues_the_backlog():
    chain = RelayChain(2, [20.0, 1.1, 20.0, 20.0])
    chain.overlay.add_viewer(1)
    chain.set_parent(4, 1)
    chain.set_parent(3, 0)
    start_publishers(chain, add_stall(create_pictures(VIDEO, 7), 2.1, 1.5), 7)
    chain.network.call_later(4, partial(chain.set_parent, 4, 3))
    chain.network.run_for(8)
    chain.assert_complete_delivery()
    assert chain.get_max_delay_s(0, 3.5) > DELAY_BOUND_S > chain.get_max_delay_s(0, 4.7)


@pytest.mark.parametrize("is_killed", [True, False], ids=["kill", "pause"])
def test_repair_during_a_catch_up_without_granted_rate_loses_no_frame(is_killed):
    metros = Metros(channel_count=4, bitrate_kbps=2000)
    overlay, network, gateway = metros.overlay, metros.network, metros.sites[1][0]
    metros.watch_channels()
    network.run_for(2.0)
    for _ in range(40):
        overlay.send_frame(overlay.get_process(0), 0, is_keyframe=False)
    network.run_for(0.5)
    if is_killed:
        network.kill_process(gateway)
    else:
        network.pause_process(gateway, 20.0)
    network.run_for(4.0)
    sinks = [sink for (edge, _), each in metros.sinks.items() if edge != gateway for sink in each]
    assert not any(sink.gaps or sink.refusal for sink in sinks)


def test_origin_time_is_the_arrival_so_that_delay_metrics_include_the_wait():
    chain = RelayChain(2, FULL)
    start_publishers(chain, add_stall(create_pictures(VIDEO, 5), 2.1, 1.5), 5)
    chain.network.run_for(6)
    frames, published = chain.overlay.get_process(4).core.get_buffered_frames(0), chain.overlay.published[0]
    offsets_s = [
        FRAME_HEADER.unpack_from(frame)[-1] / 1e6 - published[sequence][0] for sequence, frame in frames.items()
    ]
    assert chain.get_max_delay_s(0) > 1 and max(offsets_s) - min(offsets_s) < 0.001


@pytest.mark.parametrize("bitrate_kbps", [800, 2000, 6000])
def test_first_keyframe_of_real_video_meets_the_bound_before_it_is_measured(bitrate_kbps):
    channel = msgspec.structs.replace(VIDEO, bitrate_kbps=bitrate_kbps)
    chain, (keyframe, *pictures) = RelayChain(1, [20.0, 20.0, 1.0], channel), create_pictures(channel, 3, 0.3)
    near_sink, size_bytes = chain.overlay.add_viewer(2), keyframe.size_bytes + 0.9 * 125 * bitrate_kbps
    chain.schedule_pictures(0, [keyframe._replace(size_bytes=size_bytes), *pictures])
    chain.network.run_for(5)
    chain.assert_complete_delivery()
    assert near_sink.frame_count == len(pictures) + 1 and near_sink.max_delay_s < DELAY_BOUND_S


@pytest.mark.parametrize("has_leader", [True, False])
def test_new_viewer_behind_a_standing_backlog_is_refused_instead_of_late(has_leader):
    chain, pictures = RelayChain(2, [20.0, 20.0, 1.03, 20.0]), create_pictures(VIDEO, 20)
    for node in range(5):
        chain.overlay.get_process(node).core.set_leader_contact(has_leader)
    chain.overlay.add_viewer(2)
    start_publishers(chain, add_stall(pictures, 2.1, 1.3), 20)
    chain.network.run_for(6)
    refused_sink, near_sink = chain.overlay.add_viewer(4), chain.overlay.add_viewer(2)
    resumed_sink = chain.overlay.add_viewer(4, 0, chain.sinks[0].next_sequence - 5)
    chain.network.run_for(12)
    later_sink = chain.overlay.add_viewer(4)
    chain.network.run_for(3)
    chain.assert_complete_delivery()
    assert refused_sink.frame_count == 0 and refused_sink.refusal.reason == "capacity"
    assert all(sink.frame_count and not (sink.gaps or sink.refusal) for sink in (near_sink, resumed_sink, later_sink))
    assert max(near_sink.max_delay_s, later_sink.max_delay_s) < DELAY_BOUND_S
