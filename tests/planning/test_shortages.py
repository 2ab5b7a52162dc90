"""Shortages and pauses end only the streams that cannot be served, and those in time, on the virtual clock."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.refusal import Refusal
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.video.settings import VideoSettings
from tests.planning.test_drains import create_ring
from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.overloads import run_slowdown
from tests.support.forwarding.small_clusters import (
    limit_rate,
    limit_trunk_rate,
    list_late_times_s,
    list_trunk_paths,
    start_cluster,
)
from tests.support.planning import create_channel, create_topology, create_trunk


def create_chain(site_count, delay_ms=5.0):
    return [create_trunk(site, site + 1, delay_ms=delay_ms) for site in range(site_count)]


def count_ended_streams(cluster):
    return sum(bool(sink.frame_count and sink.refusal) for sinks in cluster.sinks.values() for sink in sinks)


def throttle_only_path(level):
    """Return the times, from the start of the throttle, at which those of six streams end that do."""
    cluster = start_cluster([2, 2, 2], create_chain(3), channel_count=6, seed=2, bitrate_kbps=2000)
    requests = [cluster.add_viewers(channel, 5) for channel in range(6)]
    cluster.network.run_for(4.0)
    start_time_s = cluster.network.now_s
    limit_trunk_rate(cluster, 1, 2, 12_000 * level)
    cluster.network.run_for(4.0)
    return [sinks[0].close_time_s - start_time_s for sinks in requests if sinks[0].refusal]


@pytest.mark.parametrize(
    "level",
    [
        0.3,
        0.6,
        0.75,
        0.85,
        0.92,
        0.9,
        pytest.param(0.97, marks=pytest.mark.xfail(reason="K26", strict=True, raises=AssertionError)),
    ],
)
def test_end_behind_a_throttle_comes_within_two_seconds(level):
    assert max(throttle_only_path(level)) < RECOVERY_BOUND_S


def test_shortage_of_a_sixth_ends_at_most_a_third_of_the_streams():
    assert len(throttle_only_path(0.85)) <= 2


@pytest.mark.xfail(reason="K8", strict=True, raises=AssertionError)
def test_shortage_of_a_quarter_ends_at_most_half_of_the_streams():
    assert len(throttle_only_path(0.75)) <= 3


@pytest.mark.parametrize(("level", "seed", "is_fair"), [(0.2, 3, False), (0.5, 1, True), (0.85, 1, True)])
def test_throttled_trunk_of_a_ring_ends_no_stream(level, seed, is_fair):
    cluster = start_cluster([2] * 9, create_ring(9).trunks, channel_count=6, seed=seed, bitrate_kbps=2000)
    for channel in range(6):
        cluster.add_viewers(channel, 3)
    cluster.network.run_for(4.0 + 0.37 * seed % 1)
    limit_rate(cluster, list_trunk_paths(cluster, 1, 2), 12_000 * level, is_fair)
    cluster.network.run_for(4.0)
    assert count_ended_streams(cluster) == 0


def test_lasting_shortage_causes_no_gap_after_two_seconds():
    cluster = start_cluster([2, 2, 2], create_chain(3), channel_count=6, bitrate_kbps=2000)
    requests = [cluster.add_viewers(channel, 5) for channel in range(6)]
    cluster.network.run_for(4.0)
    deadline_s = cluster.network.now_s + RECOVERY_BOUND_S
    limit_rate(cluster, list_trunk_paths(cluster, 1, 2), 7200, is_fair=True)
    cluster.network.run_for(10.0)
    sinks = [sink for sinks in requests for sink in sinks if sink.frame_count]
    assert len(sinks) > 6
    for sink in sinks:  # The gap before the first frame of an expired resume is exempt.
        assert all(time_s <= max(deadline_s, sink.frame_times_s[0][0]) for time_s, _ in sink.gap_records)


def test_small_shortage_of_the_only_trunk_ends_at_most_a_third_of_the_streams():
    assert len(throttle_only_path(0.93)) <= 2


@pytest.mark.parametrize("is_path_cut", [True, False])
@pytest.mark.parametrize("pause_s", [1.05, 1.08, 1.13, 1.3])
def test_paused_edge_writes_a_record_within_half_a_second(pause_s, is_path_cut):
    cluster = start_cluster([2, 1], create_chain(2))
    network, sinks = cluster.network, cluster.add_viewers(0, 3)
    network.run_for(3.0)
    resume_time_s = network.now_s + pause_s
    network.pause_process(3, pause_s)
    network.run_for(0.5)
    if is_path_cut:
        network.isolate_node(3, 3.0)
    network.run_until(resume_time_s + 0.5)
    assert (sinks[0].refusal is not None, sinks[0].frame_time_s > resume_time_s) == (is_path_cut, not is_path_cut)


def exceed_capacity(capacity_kbps, interval_s):
    cluster = start_cluster([2], create_chain(1), channel_count=10, bitrate_kbps=2000)
    limit_trunk_rate(cluster, 0, 1, capacity_kbps)
    for channel in range(10):
        cluster.add_viewers(channel, 1, delay_s=interval_s * channel)
    cluster.network.run_for(10 * interval_s + 4.0)
    return cluster


@pytest.mark.parametrize(("capacity_kbps", "interval_s"), [(9000, 0.5), (9000, 1.0), (11_000, 1.0)])
def test_join_that_has_moved_to_its_primary_parent_displaces_no_older_stream(capacity_kbps, interval_s):
    cluster = exceed_capacity(capacity_kbps, interval_s)
    assert [cluster.sinks[channel, 1][0].refusal for channel in range(4)] == [None] * 4


@pytest.mark.parametrize(
    ("capacity_kbps", "interval_s"),
    [(10_000, 0.3), (9000, 0.5), (9000, 1.0), (11_000, 0.2)],
)
def test_joins_above_the_real_capacity_are_refused_before_they_start(capacity_kbps, interval_s):
    cluster = exceed_capacity(capacity_kbps, interval_s)
    assert count_ended_streams(cluster) == 0
    assert sum(bool(sinks[-1].frame_count) for sinks in cluster.sinks.values()) >= 4


@pytest.mark.xfail(reason="K2", strict=True, raises=AssertionError)
def test_simultaneous_first_joins_above_a_wrong_declaration_end_no_stream():
    assert count_ended_streams(exceed_capacity(9000, 0.0)) == 0


@pytest.mark.parametrize(
    ("rate_kbps", "is_fair", "delay_s", "interval_s"),
    [
        (480, False, 4.0, 0.5),
        (480, True, 4.0, 0.5),
        (900, True, 4.0, 0.5),
        (480, True, 0.7, 0.0),
        pytest.param(1400, True, 0.7, 0.0, marks=pytest.mark.xfail(reason="E6", strict=True, raises=AssertionError)),
    ],
)
def test_joins_avoid_a_gateway_whose_throttled_ingress_has_lost_its_channels(rate_kbps, is_fair, delay_s, interval_s):
    cluster = start_cluster([5, 2], create_chain(2), channel_count=20, bitrate_kbps=1000)
    network, plan = cluster.network, cluster.network.processes[1].core.plan
    cluster.add_viewers(0, 1)
    network.run_for(2.0)
    homes = {channel: plan.list_viewer_edges(channel)[0] for channel in range(1, 20)}
    channels = [channel for channel, edge in homes.items() if edge == 2]
    for channel in homes.keys() - channels[2:]:
        cluster.add_viewers(channel, homes[channel])
    network.run_for(3.0)
    limit_rate(cluster, [(None, 2)], rate_kbps, is_fair)
    network.run_for(delay_s)
    requests = [cluster.add_viewers(channel, 3, delay_s=interval_s * index) for index, channel in enumerate(channels)]
    network.run_for(6.0)
    assert [(sinks[0].frame_count > 0, sinks[0].refusal) for sinks in requests] == [(True, None)] * len(channels)
    assert network.processes[2].core.get_overload() is not None


@pytest.mark.parametrize("delay_ms", [10, 250])
def test_join_far_below_the_real_capacity_has_no_admission_probe(delay_ms):
    channels = [replace(create_channel(index, 2000), keyframe_ratio=15) for index in range(4)]
    scenario = Scenario(create_topology([1], create_chain(1, delay_ms), channels), np.empty(0, DEMAND_DTYPE))
    cluster = SimulatedCluster(scenario, VideoSettings(), 2.0)
    limit_trunk_rate(cluster, 0, 1, 32_000)
    for channel in range(2):
        cluster.add_viewers(channel, 1)
    cluster.network.run_for(6.0)
    sinks = cluster.add_viewers(2, 1)
    cluster.network.run_for(0.35 + 2 * delay_ms / 1000)
    assert sinks[0].frame_count > 0


@pytest.mark.parametrize(
    ("delay_ms", "jitter_ms"),
    [(60, 30), (100, 50), (250, 50), (250, 125)],
)
def test_jitter_refuses_no_join_far_below_the_real_capacity(delay_ms, jitter_ms):
    for seed in range(4):
        cluster = start_cluster([1], create_chain(1, delay_ms), channel_count=3, seed=seed, bitrate_kbps=2000)
        cluster.network.jitter_share = jitter_ms / delay_ms
        limit_trunk_rate(cluster, 0, 1, 32_000)
        for channel in range(2):
            cluster.add_viewers(channel, 1)
        sinks = cluster.add_viewers(2, 1, delay_s=8.0)
        cluster.network.run_for(8.0 + RECOVERY_BOUND_S)
        assert sinks[0].frame_count > 0, (seed, sinks[0].refusal)


def test_join_above_the_real_capacity_is_refused_despite_jitter():
    """Without an admission probe, each of the six seeds admits one excess join and ends it."""
    ended_count = 0
    for seed in range(6):
        cluster = start_cluster([1], create_chain(1, 60), channel_count=8, seed=seed, bitrate_kbps=2000)
        cluster.network.jitter_share = 0.5
        limit_trunk_rate(cluster, 0, 1, 9000)
        for channel in range(8):
            cluster.add_viewers(channel, 1, delay_s=0 if channel < 2 else 6 + channel)
        cluster.network.run_for(16.0)
        ended_count += count_ended_streams(cluster)
    assert ended_count == 0


def test_throttled_relay_ends_no_stream_that_has_another_path():
    run_slowdown(75)


@pytest.mark.xfail(reason="K5", strict=True, raises=AssertionError)
def test_repair_that_saturates_the_standby_ends_no_stream():
    """A limit on the standby's output stands for its CPU."""
    cluster = start_cluster([8], create_chain(1), channel_count=6)
    for channel in range(6):
        for edge in range(1, 9):
            cluster.add_viewers(channel, edge)
    cluster.network.run_for(4.0)
    routes = [process.core.plan.get_parents(0) for process in cluster.network.processes[1:]]
    relay, standby = next(route for route in routes if 0 not in route)
    limit_rate(cluster, [(standby, None)], 2000)
    cluster.is_planner_running = False
    cluster.kill_nodes([relay])
    cluster.network.run_for(4.0)
    assert count_ended_streams(cluster) == 0


def test_failure_in_a_ring_of_single_edges_ends_no_stream_without_a_planner():
    rows = [(11, 0.07), (7, 0.08), (12, 0.26), (6, 0.06), (8, 0.07), (9, 0.28), (5, 0.08)]
    trunks = [create_trunk(0, 1, 0.55, 10), create_trunk(0, 4, 0.55, 3)]
    for site, (delay_ms, price) in enumerate(rows, 1):
        trunks += [create_trunk(site, site % 7 + 1, price, delay_ms), create_trunk(site % 7 + 1, site, price, delay_ms)]
    cluster = start_cluster([1] * 7, trunks, channel_count=14, bitrate_kbps=500)
    for index in range(7):
        for channel in (index, (index + 1) % 7, (index + 3) % 7, 7 + index):
            cluster.add_viewers(channel, 1 + index)
    cluster.network.run_for(6.0)
    cluster.is_planner_running = False
    cluster.kill_nodes([1])
    cluster.network.run_for(3.0)
    assert count_ended_streams(cluster) == 0


def test_keyframes_that_become_aligned_are_on_time():
    channels = [replace(create_channel(index, 2000), keyframe_ratio=20) for index in range(16)]
    scenario = Scenario(create_topology([1, 1], create_chain(2, 20), channels), np.empty(0, DEMAND_DTYPE))
    cluster = SimulatedCluster(scenario, VideoSettings(has_aligned_keyframes=True, correlation_start_s=10.0), 2.0)
    requests = [cluster.add_viewers(channel, 2) for channel in range(16)]
    cluster.network.run_until(15.0)
    assert list_late_times_s(sink for sinks in requests for sink in sinks) == []


@pytest.mark.xfail(reason="K28", strict=True, raises=AssertionError)
def test_buffered_resume_on_a_full_trunk_is_served_within_two_seconds():
    cluster = start_cluster([1, 1], [create_trunk(0, 1), create_trunk(0, 2, capacity_mbps=4.1)], bitrate_kbps=4000)
    network, sinks = cluster.network, cluster.add_viewers(0, 1)
    network.run_for(3.0)
    resumed_sinks = cluster.add_viewers(0, 2, delay_s=0.6)
    cluster.remove_viewers(0, 1)
    sinks[0].close(Refusal("unreachable", "the viewer's edge has failed"))
    resumed_sinks.append(sinks[0])
    network.run_for(0.6 + RECOVERY_BOUND_S)
    assert resumed_sinks[-1].frame_count > 0
