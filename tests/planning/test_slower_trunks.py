"""Behind a trunk that has become slower, a stream is live on another path or is ended, on the virtual clock."""

import pytest

from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.small_clusters import list_late_times_s, set_trunk_delay, start_cluster
from tests.support.planning import create_trunk

CHAIN = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=300), create_trunk(2, 3)]


def start_stream(trunks, edge):
    cluster = start_cluster([1, 1, 1], trunks)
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
