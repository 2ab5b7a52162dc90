"""The plan follows what the nodes have admitted. The planner and the nodes' forwarding code run together."""

import pytest

from tests.support.forwarding.convergence import find_disagreements, has_ended, is_served, play_schedule, start_cluster
from tests.support.planning import create_channel, create_topology, create_trunk


@pytest.mark.parametrize("edges", [(1, 2), (2, 1)])
def test_move_without_egress_for_its_overlap_blocks_no_join(edges):
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 0.5), create_trunk(1, 2), create_trunk(2, 1)]
    cluster = start_cluster(create_topology([1, 1], trunks, [create_channel(bitrate_kbps=8000)], {0: 15.0}))
    requests = [cluster.add_viewers(0, edge, delay_s=4 * index) for index, edge in enumerate(edges)]
    cluster.network.run_for(8)
    assert all(len(sinks) == 1 and is_served(sinks) for sinks in requests)


@pytest.mark.parametrize("edge", [1, 2, 3])
def test_move_without_trunk_capacity_for_its_overlap_blocks_no_join(edge):
    channels = [create_channel(0, 12_000), create_channel(1)]
    cluster = start_cluster(create_topology([3], [create_trunk(0, 1, capacity_mbps=20)], channels))
    requests = [cluster.add_viewers(channel, edge, delay_s=4 * channel) for channel in range(2)]
    cluster.network.run_for(8)
    assert all(len(sinks) == 1 and is_served(sinks) for sinks in requests)


@pytest.mark.parametrize("start_time_s", [0.0, 0.3, 0.6])
def test_join_from_headroom_precedes_a_more_watched_one_of_the_same_epoch(start_time_s):
    channels = [create_channel(index, rate_kbps) for index, rate_kbps in enumerate((4000, 6000, 4000))]
    cluster = start_cluster(create_topology([2], [create_trunk(0, 1, capacity_mbps=9)], channels))
    first_sinks = cluster.add_viewers(0, 1, delay_s=start_time_s)
    cluster.add_viewers(1, 1, 100, delay_s=start_time_s + 0.2)
    last_sinks = cluster.add_viewers(2, 1, 1000, delay_s=4)
    cluster.network.run_for(9)
    assert not find_disagreements(cluster) and not has_ended(first_sinks)
    assert len(last_sinks) == 1 and is_served(last_sinks)


@pytest.mark.parametrize("seed", range(70, 100))
def test_plan_and_nodes_agree_after_random_joins_and_a_failure(seed):
    assert set(play_schedule(seed, has_fault=True).values()) <= {"feasible"}
