"""`plan` and `simulate` answer as a cluster does, with priorities and backup origins."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.bill_model.snapshot import create_plan_report
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.planning import LARGE_MBPS, create_channel, create_topology, create_trunk

ORIGIN, BACKUP, NEAR, FAR = range(4)  # Each node has the site of the same index.


def create_scenario(topology, rows):
    """`rows` has (time_s, channel, edge, viewers) tuples."""
    return Scenario(topology, np.array(rows, DEMAND_DTYPE))


def create_two_origins(far_capacity_mbps):
    """The backup origin has ample trunks to both edges. The origin has one to FAR only with `far_capacity_mbps`."""
    sites = tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(4))
    nodes = tuple(Node(f"node-{index}", index, "edge" if index >= NEAR else "origin", LARGE_MBPS) for index in range(4))
    trunks = [create_trunk(ORIGIN, NEAR), create_trunk(BACKUP, NEAR), create_trunk(BACKUP, FAR)]
    trunks += [create_trunk(ORIGIN, FAR, capacity_mbps=far_capacity_mbps)] if far_capacity_mbps else []
    return Topology(
        sites, nodes, tuple(trunks), tuple(replace(create_channel(i), backup_origin=BACKUP) for i in (0, 1))
    )


def test_simulated_request_preempts_a_lower_priority():
    channels = [create_channel(0), replace(create_channel(1), priority=1)]
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.5)], channels)
    rows = [(0, 0, 1, 1), (3, 1, 1, 1), (6, 0, 1, 0)]
    report = simulate_scenario(create_scenario(topology, rows), SimulationSettings(8))
    assert 0 < report.max_join_wait_s < 1
    assert (report.refusal_count, report.overloaded_link_count, report.samples[-1].served_pair_count) == (1, 0, 1)


@pytest.mark.parametrize(("far_capacity_mbps", "backup_count"), [(0, 2), (1.5, 1), (LARGE_MBPS, 0)])
def test_plan_uses_the_backup_origin_only_where_it_serves_more_edges(far_capacity_mbps, backup_count):
    rows = [(0, channel, edge, 1) for channel in (0, 1) for edge in (NEAR, FAR)]
    scenario = create_scenario(create_two_origins(far_capacity_mbps), rows)
    report = create_plan_report(scenario, PlannerSettings(), VideoSettings(), 0.0)
    assert report.statistics.refused_pair_count == 0
    assert [each.parents["node-3"] for each in report.channels.values()].count("node-1") == backup_count
    assert report.lower_bound == pytest.approx(0.4) and report.bill.total > report.lower_bound


@pytest.mark.parametrize("far_capacity_mbps", [0, 1.5])
@pytest.mark.parametrize("join_time_s", [0, 3])
def test_simulated_channel_changes_to_its_backup_origin(far_capacity_mbps, join_time_s):
    rows = [(0, 0, NEAR, 1), (0, 1, NEAR, 1), (join_time_s, 0, FAR, 1), (2 * join_time_s, 1, FAR, 1)]
    report = simulate_scenario(create_scenario(create_two_origins(far_capacity_mbps), rows), SimulationSettings(12))
    assert (report.samples[-1].served_pair_count, report.overloaded_link_count, report.late_pair_count) == (4, 0, 0)
    assert report.samples[-1].lower_bound == pytest.approx(0.4)


def test_relay_that_a_stream_has_outgrown_stops_at_once_although_its_child_still_moves():
    """The descriptor of channel 8 outgrows the trunks of 10 Mbit/s at 60 s. A channel's index selects its video."""
    sites = tuple(
        Site(f"site-{index}", *row) for index, row in enumerate([(0, 0.3), (0.5, 0.3), (0.5, 0.05), (2, 0.01)])
    )
    edges = [(0, LARGE_MBPS), (1, 0), (2, LARGE_MBPS), (2, LARGE_MBPS), (3, 100)]
    nodes = [Node("origin", 1, "origin", LARGE_MBPS)]
    nodes += [Node(f"edge-{index}", site, "edge", mbps) for index, (site, mbps) in enumerate(edges)]
    trunks = [(0, 2, 1, 1, 1000), (0, 3, 40, 0.005, 25), (1, 2, 1, 0.1, 10)]
    trunks += [(1, 3, 20, 0.55, 100), (2, 0, 20, 0.005, 100), (3, 0, 10, 0, 10)]
    channels = [Channel(f"channel-{index}", 0, 128, 25, 2, 8) for index in range(14)]
    channels[0] = replace(channels[0], bitrate_kbps=15000, keyframe_ratio=1, priority=-1)
    channels[8] = Channel("channel-8", 0, 3000, 50, 1, 1, priority=5)
    channels[12] = Channel("channel-12", 0, 15000, 25, 1, 1, 200, priority=1)
    rows = [(0, channel, edge, 50) for channel in (0, 8) for edge in range(1, 6)] + [(0, 12, 3, 30), (0, 12, 5, 30)]
    topology = Topology(sites, tuple(nodes), tuple(Trunk(*row) for row in trunks), tuple(channels))
    report = simulate_scenario(
        create_scenario(topology, rows), SimulationSettings(62, video=VideoSettings(kind=VideoKind("vbr")))
    )
    assert 0 < report.samples[-1].served_pair_count < report.samples[0].served_pair_count
    assert report.overloads == []
