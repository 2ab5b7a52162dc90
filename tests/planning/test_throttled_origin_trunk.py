"""Two origins share a trunk that is throttled, and another path to its site is empty."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.node.core.state import Phase
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.small_clusters import limit_rate, list_late_times_s, list_trunk_paths
from tests.support.planning import create_channel, create_topology, create_trunk

ORIGIN_SITE, SECOND_ORIGIN, CHANNEL_COUNT = 0, 9, 8


def create_scenario(generator):
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 0.6), create_trunk(1, 2), create_trunk(2, 1)]
    channels = [create_channel(index, generator.choice([300, 800, 1500, 2500])) for index in range(CHANNEL_COUNT)]
    channels[1::2] = [replace(channel, origin=SECOND_ORIGIN) for channel in channels[1::2]]
    topology = create_topology([6, 2], trunks, channels)
    topology = replace(topology, nodes=(*topology.nodes, replace(topology.nodes[0], name="origin-2")))
    rows = [(0, channel, edge, 1) for channel in range(CHANNEL_COUNT) for edge in generator.sample(range(1, 7), 3)]
    return Scenario(topology, np.array(rows, DEMAND_DTYPE))


@pytest.mark.parametrize(("level", "seed"), [(0.3, 1), (0.45, 2), (0.55, 3), (0.65, 4), (0.75, 5)])
def test_planner_avoids_the_trunk_and_not_its_gateway_or_an_origin(level, seed):
    scenario = create_scenario(random.Random(seed))
    cluster = SimulatedCluster(scenario, VideoSettings(kind=VideoKind.VBR, seed=seed), start_time_s=2.0)
    cluster.network.run_for(3.0)
    rate_kbps = sum(channel.bitrate_kbps for channel in scenario.topology.channels)
    limit_rate(cluster, list_trunk_paths(cluster, 0, 1), level * rate_kbps, is_fair=True)
    deadline_s = cluster.network.now_s + RECOVERY_BOUND_S
    cluster.network.run_for(6.0)
    assert [len(sinks) for sinks in cluster.sinks.values()] == [1] * len(cluster.sinks)
    assert max(list_late_times_s(sinks[0] for sinks in cluster.sinks.values()), default=0.0) < deadline_s


def test_standby_reports_the_origin_whose_full_trunk_has_made_it_shed_repairs():
    """The gateway may then have nothing left to shed, and only such a report leads to a failover."""
    trunks = [create_trunk(0, 1, 0.5, 10), create_trunk(1, 2, 0.1, 10), create_trunk(2, 1, 0.1, 10)]
    topology = create_topology([2, 2], trunks, [create_channel(index, 2000) for index in range(4)])
    scenario = Scenario(
        topology, np.array([(0, channel, edge, 1) for channel in range(4) for edge in (1, 2, 3)], DEMAND_DTYPE)
    )
    cluster = SimulatedCluster(scenario, VideoSettings(), start_time_s=2.0)
    cluster.network.run_for(4.0)
    standby = cluster.network.processes[2].core
    limit_rate(cluster, list_trunk_paths(cluster, 0, 1), 0.4 * 8000, is_fair=True)
    deadline_s = cluster.network.now_s + RECOVERY_BOUND_S
    while not any(each.phase is Phase.GRANTED for each in standby.state.incoming_links[0].upstreams.values()):
        assert cluster.network.now_s < deadline_s
        cluster.network.run_for(0.01)
    standby.state.incoming_links[1].short_trunk_times_s[ORIGIN_SITE] = standby.state.clock()  # The gateway's notice.
    cluster.network.run_for(0.12)
    assert standby.state.counters.shed_channel_count > 0
    assert standby.create_report(is_snapshot=True).shed_sources == (0,)
