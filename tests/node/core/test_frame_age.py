"""The age of a frame on unrelated monotonic clocks."""

import random
from array import array

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import NO_NODE
from relaytree.node.core.links.clock_offset import ClockOffsetEstimator
from relaytree.node.core.wire import Heartbeat, encode_frame
from relaytree.node.origin_clocks import OriginClocks
from tests.support.forwarding.checks import DELAY_BOUND_S, assert_late_then_ended
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay
from tests.support.forwarding.publishers import VIDEO, RelayChain, create_pictures
from tests.support.forwarding.small_clusters import start_cluster
from tests.support.planning import create_trunk


def exchange_ping(estimator, time_s, offset_s, reverse_delay_s, forward_delay_s):
    send_time_ms = int(1000 * (time_s + reverse_delay_s - offset_s))
    heartbeat = Heartbeat(False, send_time_ms, ping_time_ms=int(1000 * time_s))
    estimator.record_heartbeat(heartbeat, time_s + reverse_delay_s + forward_delay_s)


@pytest.mark.parametrize("drift", [0, -5e-4, -5e-5, 5e-5, 5e-4])
@pytest.mark.parametrize("initial_offset_s", [-86_400, 0, 500])
def test_offset_follows_drift_despite_jitter(initial_offset_s, drift):
    estimator, generator = ClockOffsetEstimator(), random.Random(1)
    for second in range(3600):
        offset_s = initial_offset_s + drift * second
        exchange_ping(estimator, 1000 + second, offset_s, *(0.01 + generator.expovariate(200) for _ in range(2)))
        assert estimator.offset_ms == pytest.approx(1000 * offset_s, abs=25)


@pytest.mark.parametrize("delays_s", [(0.02, 0.9), (0.9, 0.02)])
def test_queue_of_one_direction_does_not_change_the_offset(delays_s):
    estimator = ClockOffsetEstimator()
    exchange_ping(estimator, 1000, 77, 0.02, 0.02)
    for second in range(1, 30):
        exchange_ping(estimator, 1000 + second, 77, *delays_s)
    assert estimator.offset_ms == pytest.approx(77_000, abs=3)


@pytest.mark.parametrize("new_offset_s", [-5, 900])
def test_first_ping_after_a_reboot_of_the_source_replaces_the_offset(new_offset_s):
    estimator = ClockOffsetEstimator()
    exchange_ping(estimator, 1000, 77, 0.02, 0.02)
    exchange_ping(estimator, 1060, new_offset_s, 0.03, 0.03)
    assert estimator.offset_ms == pytest.approx(1000 * new_offset_s, abs=3)


def test_preemption_before_a_read_does_not_change_the_offset():
    overlay = Overlay(2, [DEFAULT_CHANNEL], max_delay_s=0.01)
    overlay.set_plan([{1: (0, NO_NODE)}], 10_000)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    overlay.add_viewer(1, 0)
    overlay.network.run_for(3.0)
    parent, child = (overlay.get_process(node).core for node in range(2))
    link, heartbeat = child.state.incoming_links[0], parent.state.create_heartbeat(parent.state.outgoing_links[1])
    offset_ms, poll_time_s = link.clock.offset_ms, child.state.clock() - 0.5
    child.links.incoming.receive_from_sources(heartbeat, array("q", [link.address, 0, len(heartbeat)]), poll_time_s)
    assert link.clock.offset_ms == pytest.approx(offset_ms, abs=10)


def test_frames_of_two_origins_have_comparable_times():
    clocks = OriginClocks()
    clocks.add_offsets({100: 5000, 200: -70_000})
    frames = [encode_frame(0, 0, 0, 199, 0, b"", 1_000_000), encode_frame(0, 0, 0, 200, 0, b"", 76_040_000)]
    assert list(map(clocks.read_ingest_time_us, frames)) == [6_000_000, 6_040_000]


def list_silent_delays_s(sink):
    """Return the delays of the frames that no late record covers."""
    changes = [(0.0, False), *((time_s, record.is_late) for time_s, record in sink.late_records)]
    return [
        time_s - send_time_s
        for time_s, send_time_s in sink.frame_times_s
        if (time_s, True) not in changes and not [is_late for change_s, is_late in changes if change_s < time_s][-1]
    ]


def test_keyframes_that_suddenly_coincide_are_announced_as_late_and_end_no_stream():
    channel = replace(VIDEO, keyframe_ratio=20)
    chain = RelayChain(12, [1.1, 1.1], channel)
    for index in range(12):
        pictures = create_pictures(channel, 4, phase=5 * index) + create_pictures(channel, 16, start_s=4)
        chain.schedule_pictures(index, pictures)
    chain.network.run_for(17)
    chain.assert_complete_delivery()
    assert max(sink.max_delay_s for sink in chain.sinks) > DELAY_BOUND_S + 0.02
    assert max(max(list_silent_delays_s(sink)) for sink in chain.sinks) < DELAY_BOUND_S + 0.01


def test_stream_over_busy_hosts_is_announced_as_late_and_ended():
    cluster = start_cluster([1] * 6, [create_trunk(site, site + 1, delay_ms=30) for site in range(6)])
    for node in range(1, 7):
        cluster.network.slow_process(node, level=0.3, period_s=0.09 + 0.003 * node, duration_s=18.0)
    sinks = cluster.add_viewers(0, 6)
    cluster.network.run_for(18.0)
    assert_late_then_ended(sinks[0], "delay")
    assert max(list_silent_delays_s(sinks[0])) < DELAY_BOUND_S + 0.02
