"""XE5: viewers retry behind a trunk that carries less than is declared, into a site of three edges."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.video.settings import VideoSettings
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.small_clusters import limit_rate, list_trunk_paths
from tests.support.planning import create_channel, create_topology, create_trunk


def count_ended_streams(seed, is_fair):
    channels = [replace(create_channel(index, 1000), keyframe_ratio=3) for index in range(10)]
    scenario = Scenario(create_topology([3], [create_trunk(0, 1, 0.5, 8)], channels), np.empty(0, DEMAND_DTYPE))
    cluster = SimulatedCluster(scenario, VideoSettings(seed=seed), 2.0)
    network = cluster.network
    network.jitter_share = 0.0
    network.run_for(3.0)
    requests = [
        cluster.add_viewers(channel, edge, delay_s=0.3 * channel + 0.15 * edge)
        for channel in range(6)
        for edge in (1, 2)
    ]
    network.run_for(7.0)
    limit_rate(cluster, list_trunk_paths(cluster, 0, 1), 7500, is_fair)
    network.run_for(3.0)
    for channel in range(6, 10):
        cluster.add_viewers(channel, 1, delay_s=1.5 * (channel - 6))
    network.run_for(30.0)
    return sum(sinks[0].refusal is not None for sinks in requests)


@pytest.mark.xfail(reason="XE5", strict=True, raises=AssertionError)
def test_retries_of_refused_viewers_end_no_admitted_stream():
    """About half of the seeds fail, and small changes of timing decide which."""
    for seed in range(8, 20):
        for is_fair in (False, True):
            assert count_ended_streams(seed, is_fair) == 0
