"""The planner and the nodes together repair a fault, with video on the virtual clock."""

import pytest

from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.cluster_faults import WARM_UP_DURATION_S, play_fault


@pytest.fixture
def cluster() -> SimulatedCluster:
    cluster = SimulatedCluster(load_scenario("curlew-24"), VideoSettings(kind=VideoKind.VBR), start_time_s=10.0)
    cluster.network.run_for(WARM_UP_DURATION_S)
    return cluster


@pytest.mark.parametrize("is_planner_running", [True, False])
def test_kill_of_the_busiest_relay_stalls_for_under_300_ms(cluster: SimulatedCluster, is_planner_running: bool) -> None:
    cluster.is_planner_running = is_planner_running
    effect = play_fault(cluster, "kill", "relay:0")
    assert (effect.violations, effect.lost_frame_count) == ({}, 0)
    assert effect.max_stall_s < 0.3


@pytest.mark.parametrize("target", ["site:0", "trunk:0"])
def test_partition_that_heals_after_the_planner_has_stopped_keeps_every_deadline(
    cluster: SimulatedCluster, target: str
) -> None:
    cluster.network.call_later(1.7, lambda: setattr(cluster, "is_planner_running", False))
    effect = play_fault(cluster, "isolate", target, duration_s=2.0)
    assert effect.violations == {}
    assert effect.max_stall_s > 0.2
