"""Nodes join and repair over every path that the planner admits, however long, on the virtual clock."""

import pytest

from tests.support.forwarding.small_clusters import list_late_times_s, start_cluster
from tests.support.planning import create_trunk


@pytest.mark.parametrize(
    ("delay_ms", "bound_ms", "clock_offset_s"),
    [(327, 400, 0), (345, 400, 0), (120, 180, 0), (327, 400, 5), (327, 400, 0.1), (327, 400, -5), (120, 180, 5)],
)
def test_move_to_a_path_near_the_bound_ends_no_stream(delay_ms, bound_ms, clock_offset_s):
    trunks = [create_trunk(0, 1), create_trunk(0, 2, delay_ms=delay_ms), create_trunk(2, 1, 0.9, 3)]
    cluster = start_cluster([2, 1], trunks, delay_bound_ms=bound_ms)
    cluster.network.processes[1].wall_clock_offset_s += clock_offset_s
    sinks, _ = cluster.add_viewers(0, 1), cluster.add_viewers(0, 3)
    cluster.network.run_for(5.0)
    cluster.change_engine(type(cluster.engine).set_lost, frozenset(), frozenset({(0, 1)}))
    cluster.network.run_for(6.0)
    time_s, send_time_s = sinks[-1].frame_times_s[-1]
    assert time_s - send_time_s > delay_ms / 1000
    assert [(sink.refusal, sink.gaps) for sink in sinks] == [(None, [])]


@pytest.mark.parametrize(
    ("delay_ms", "edge_count", "watched_count"),
    [(200, 2, 4), (250, 2, 4), (250, 3, 6), (250, 4, 8), (320, 4, 0), (190, 2, 0), (135, 3, 0), (160, 3, 0)],
)
def test_distant_joins_beyond_the_headroom_are_served(delay_ms, edge_count, watched_count):
    cluster = start_cluster([edge_count], [create_trunk(0, 1, delay_ms=delay_ms)], channel_count=24)
    cluster.control_delays_s[1:] = [delay_ms / 1000] * edge_count
    for channel in range(12, 12 + watched_count):
        cluster.add_viewers(channel, 1 + channel % edge_count)
    cluster.network.run_for(6.0)
    requests = [cluster.add_viewers(channel, 1 + channel % edge_count) for channel in range(12)]
    cluster.network.run_for(4.0)
    sinks = [sink for sinks in requests for sink in sinks]
    assert [(sink.refusal, sink.frame_count > 50) for sink in sinks] == [(None, True)] * 12
    assert list_late_times_s(sinks) == []


def test_site_whose_joins_can_wait_for_an_epoch_has_no_standing_headroom():
    reserved_kbps = []
    for delay_ms in (135, 150):
        cluster = start_cluster([2], [create_trunk(0, 1, delay_ms=delay_ms)], channel_count=24)
        cluster.add_viewers(0, 1)
        cluster.network.run_for(3.0)
        reserved_kbps.append(cluster.engine.plan.links["reserved_kbps"].sum())
    assert reserved_kbps[1] < 1.2 * reserved_kbps[0]


@pytest.mark.parametrize(
    "edge_count", [2, pytest.param(3, marks=pytest.mark.xfail(reason="R3", strict=True, raises=AssertionError))]
)
def test_distant_burst_beyond_the_standing_headroom_is_served(edge_count):
    cluster = start_cluster([edge_count], [create_trunk(0, 1, delay_ms=320)], channel_count=64, bitrate_kbps=200)
    cluster.control_delays_s[1:] = [0.32] * edge_count
    requests = [cluster.add_viewers(channel, 1 + channel % edge_count) for channel in range(64)]
    cluster.network.run_for(3.0)
    assert not any(sink.refusal for sinks in requests for sink in sinks)
