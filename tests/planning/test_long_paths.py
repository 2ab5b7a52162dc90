"""Nodes join and repair over every path that the planner admits, however long, on the virtual clock."""

import pytest

from relaytree.node.timing import RECOVERY_BOUND_S, STALL_TIMEOUT_S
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


@pytest.mark.parametrize("delays_ms", [[550], [750], [200, 200, 200]], ids=str)
def test_join_waits_for_the_round_trip_of_a_long_path(delays_ms):
    trunks = [create_trunk(site, site + 1, delay_ms=delay_ms) for site, delay_ms in enumerate(delays_ms)]
    cluster = start_cluster([1] * len(trunks), trunks, delay_bound_ms=2000)
    sinks = cluster.add_viewers(0, len(trunks))
    cluster.network.run_for(6.0)
    assert [(sink.refusal, sink.gaps, sink.frame_count > 100) for sink in sinks] == [(None, [], True)]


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


@pytest.mark.parametrize("clock_offset_s", [-5, 0.3, 5])
@pytest.mark.parametrize("delay_ms", [5, 300])
def test_time_of_the_end_does_not_depend_on_the_wall_clock(delay_ms, clock_offset_s):
    cluster = start_cluster([1], [create_trunk(0, 1, delay_ms=delay_ms)])
    cluster.network.processes[1].wall_clock_offset_s += clock_offset_s
    sinks = cluster.add_viewers(0, 1)
    cluster.network.run_for(5.0)
    cut_time_s = cluster.network.now_s
    cluster.partition_network((), [(0, 1), (1, 0)], 100)
    cluster.network.run_for(3.0)
    assert sinks[0].close_time_s - sinks[0].frame_times_s[-1][1] == pytest.approx(STALL_TIMEOUT_S, abs=0.05)
    assert sinks[0].close_time_s > cut_time_s


@pytest.mark.parametrize(("node", "step_s"), [(0, -0.5), (1, 0.5)])
def test_small_step_of_a_wall_clock_during_an_outage_ends_no_stream(node, step_s):
    cluster = start_cluster([1, 1], [create_trunk(0, 1), create_trunk(0, 2, 0.9), create_trunk(2, 1, 0.9)])
    sinks = cluster.add_viewers(0, 1)
    cluster.network.run_for(3.0)
    cluster.partition_network((), [(0, 1), (1, 0)], 100)
    cluster.network.run_for(0.3)
    cluster.network.processes[node].wall_clock_offset_s += step_s
    cluster.network.run_for(3.0)
    assert [sink.refusal for sink in sinks] == [None]


@pytest.mark.parametrize("step_s", [0, -0.4, -0.7, -1.1, -1.2, -1.3, -3])
def test_step_of_the_origins_clock_among_lost_frames_ends_no_stream(step_s):
    cluster = start_cluster([1], [create_trunk(0, 1)])
    sinks = cluster.add_viewers(0, 1)
    cluster.network.run_for(3.0)
    cluster.is_planner_running = False
    cluster.partition_network((), [(0, 1), (1, 0)], 1.2)
    cluster.network.run_for(0.7)
    cluster.network.processes[0].wall_clock_offset_s += step_s
    cluster.network.run_for(4.0)
    assert [(sink.refusal, len(sink.gaps)) for sink in sinks] == [(None, 1)]


@pytest.mark.parametrize(
    "edge_count", [2, pytest.param(3, marks=pytest.mark.xfail(reason="R3", strict=True, raises=AssertionError))]
)
def test_distant_burst_beyond_the_standing_headroom_is_served(edge_count):
    cluster = start_cluster([edge_count], [create_trunk(0, 1, delay_ms=320)], channel_count=64, bitrate_kbps=200)
    cluster.control_delays_s[1:] = [0.32] * edge_count
    requests = [cluster.add_viewers(channel, 1 + channel % edge_count) for channel in range(64)]
    cluster.network.run_for(3.0)
    assert not any(sink.refusal for sinks in requests for sink in sinks)


def start_long_chain(seed):
    """Return a chain of five sites and 641 ms, the sinks of a viewer at its end, and that viewer's ancestors."""
    delays_ms = [157, 124, 100, 160, 100]
    trunks = [create_trunk(site, site + 1, delay_ms=delay_ms) for site, delay_ms in enumerate(delays_ms)]
    cluster = start_cluster([2] * 5, trunks, seed=seed, delay_bound_ms=1000)
    sinks, path = cluster.add_viewers(0, 10), [10]
    cluster.network.run_for(8.0)
    while path[-1]:
        path.append(cluster.network.processes[path[-1]].core.state.channels[0].route.active.link.source)
    return cluster, sinks, path[1:]


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("site", [1, 2, 3, 4])
@pytest.mark.parametrize("has_backup_path", [True, False])
def test_crash_in_a_long_chain_ends_only_streams_without_a_path(site, has_backup_path, seed):
    cluster, sinks, ancestors = start_long_chain(seed)
    sink, deadline_s = sinks[-1], cluster.network.now_s + RECOVERY_BOUND_S
    site_nodes = set(cluster.topology.group_nodes_by_site()[site])
    cluster.kill_nodes(site_nodes.intersection(ancestors) if has_backup_path else site_nodes)
    cluster.network.run_for(5.0)
    if has_backup_path:
        assert sink.refusal is None
        live_times_s = [time_s for time_s, send_time_s in sink.frame_times_s if time_s < send_time_s + 1]
        assert any(deadline_s - 1 < time_s < deadline_s for time_s in live_times_s)
        assert all(time_s < deadline_s for time_s, _ in sink.gap_records)
        assert all(time_s < deadline_s for time_s in list_late_times_s([sink], 1.0))
    else:
        assert sink.close_time_s < deadline_s
