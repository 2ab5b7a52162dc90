"""Behind a trunk that has become slower, a stream is live on another path or is ended, on the virtual clock."""

import pytest

from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.small_clusters import list_late_times_s, set_trunk_delay, start_cluster
from tests.support.planning import create_trunk

CHAIN = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=300), create_trunk(2, 3)]


def start_stream(trunks, edge, clock_offset_s=0.0, **channel_fields):
    cluster = start_cluster([1, 1, 1], trunks, **channel_fields)
    cluster.network.processes[edge].wall_clock_offset_s += clock_offset_s
    sinks = cluster.add_viewers(0, edge)
    cluster.network.run_for(4.0)
    return cluster, sinks


@pytest.mark.parametrize("is_planner_running", [True, False])
@pytest.mark.parametrize("step_count", [1, 400], ids=["sudden", "gradual"])
def test_late_stream_is_ended_and_refused_until_the_heal(step_count, is_planner_running):
    cluster, sinks = start_stream(CHAIN, edge=3)
    cluster.is_planner_running = is_planner_running
    for index in range(1, step_count + 1):
        set_trunk_delay(cluster, 1, 2, 0.3 + 0.11 * index / step_count)
        cluster.network.run_for(0.1)
    cluster.network.run_for(40.0)
    late_times_s = list_late_times_s(sinks, bound_s=0.41)
    assert max(late_times_s, default=0.0) < min(late_times_s, default=0.0) + RECOVERY_BOUND_S
    assert sinks[-2].refusal.reason == "delay"
    if not is_planner_running:  # A planner keeps its refusal until the delay that it has recorded expires.
        set_trunk_delay(cluster, 1, 2, 0.3)
        cluster.network.run_for(RECOVERY_BOUND_S)
        assert sinks[-1].frame_count > 0


def test_stream_that_several_slightly_slower_trunks_make_late_is_ended():
    cluster, sinks = start_stream([create_trunk(site, site + 1, delay_ms=105) for site in range(3)], edge=3)
    start_time_s = cluster.network.now_s
    for site in range(3):
        set_trunk_delay(cluster, site, site + 1, 0.14)
    cluster.network.run_for(6.0)
    assert max(list_late_times_s(sinks)) < start_time_s + RECOVERY_BOUND_S
    assert sinks[0].refusal.reason == "delay"


@pytest.mark.parametrize(("delay_s", "expected_reason"), [(0.082, "delay"), (0.072, None)])
def test_small_excesses_of_many_trunks_end_only_a_late_stream(delay_s, expected_reason):
    cluster = start_cluster([1] * 5, [create_trunk(site, site + 1, delay_ms=60) for site in range(5)])
    sinks = cluster.add_viewers(0, 5)
    cluster.network.run_for(5.0)
    deadline_s = cluster.network.now_s + RECOVERY_BOUND_S
    for site in range(5):
        set_trunk_delay(cluster, site, site + 1, delay_s)
    cluster.network.run_for(8.0)
    assert max(list_late_times_s(sinks), default=0.0) < deadline_s
    assert (sinks[0].refusal and sinks[0].refusal.reason) == expected_reason


def test_late_stream_moves_to_another_path_before_it_is_ended():
    trunks = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=100), create_trunk(0, 2, price=5.0, delay_ms=105)]
    cluster, sinks = start_stream(trunks, edge=2, delay_bound_ms=200)
    start_time_s = cluster.network.now_s
    set_trunk_delay(cluster, 1, 2, 0.21)
    cluster.network.run_for(10.0)
    assert max(list_late_times_s(sinks, bound_s=0.2)) < start_time_s + RECOVERY_BOUND_S
    assert [sink.refusal for sink in sinks] == [None]


@pytest.mark.parametrize(("sites", "delay_s", "clock_offset_s"), [((1, 2), 0.33, 5.0), ((2, 1), 0.6, 0.0)])
def test_clock_offset_or_slower_reverse_direction_ends_no_stream(sites, delay_s, clock_offset_s):
    cluster, sinks = start_stream(CHAIN, 3, clock_offset_s)
    cluster.is_planner_running = False
    set_trunk_delay(cluster, *sites, delay_s)
    cluster.network.run_for(10.0)
    assert [sink.refusal for sink in sinks if sink.frame_count] == [None]
