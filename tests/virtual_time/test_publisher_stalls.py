"""The backlog of a publisher's stall, with the temporary rate that the planners grant."""

import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Operation, Scenario
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.cluster.provisioning import ClusterSettings
from tests.support.cluster import assert_passed
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import assert_live_after, read_streams, simulate_scenario

STALL_TIME_S = 3.1  # After a warm-up of 1 s.


@pytest.mark.parametrize(("channel_count", "stall_s"), [(1, 1.5), (1, 3.0), (4, 1.5)])
def test_backlog_on_empty_trunks_meets_the_bound(tmp_path, channel_count, stall_s):
    trunks = [create_trunk(site, site + 1, delay_ms=15, capacity_mbps=10_000) for site in range(4)]
    channels = [create_channel(index, 4000) for index in range(channel_count)]
    demand = np.array([(0, channel, 4, 1) for channel in range(channel_count)], DEMAND_DTYPE)
    stalls = tuple(Operation(STALL_TIME_S, "stall", f"channel:{channel.name}", stall_s) for channel in channels)
    scenario = Scenario(create_topology([1] * 4, trunks, channels), demand, operations=stalls)
    cluster = ClusterSettings(planner=PlannerSettings())
    assert_passed(simulate_scenario(scenario, tmp_path, STALL_TIME_S + stall_s + 3, cluster=cluster).report)
    for stream in read_streams(tmp_path):
        assert_live_after(stream, 0)
        assert stream.delays_s.max() < stream.pair.delay_bound_s
