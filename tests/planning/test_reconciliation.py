"""The plan follows what the nodes have admitted. The planner and the nodes' forwarding code run together."""

import itertools
import random

import pytest
from msgspec.structs import replace

from relaytree.model.reports import NodeReport
from relaytree.node.ingest.stream_meter import StreamMeter
from relaytree.planning.settings import PlannerSettings, Protection
from tests.support.forwarding.convergence import find_disagreements, has_ended, is_served, play_schedule, start_cluster
from tests.support.plan_validation import PlanInspector
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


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


def test_move_that_cannot_finish_below_a_lowered_capacity_blocks_no_planned_pair():
    assert set(play_schedule(64, has_fault=True).values()) <= {"feasible"}


def test_refused_pair_gets_capacity_that_becomes_free_beside_a_blocked_join():
    assert not play_schedule(21)


@pytest.mark.parametrize(
    "seed", [pytest.param(144, marks=pytest.mark.xfail(reason="K10", strict=True, raises=AssertionError)), 344]
)
def test_running_cluster_serves_every_demand_that_a_first_plan_serves(seed):
    assert not play_schedule(seed)


@pytest.mark.parametrize(
    ("size_factors", "is_ended"),
    [
        ((0.9, 1.0), False),
        ((*[0.9] * 22, 3.0, 3.0), False),
        ((0.9, 1.0, *[0.9] * 20, 3.0, 3.0), False),  # Its minimum descriptor requires 12.47 of the 12.5 Mbit/s.
        ((*[0.9] * 21, 3.0, 3.0, 3.0), True),
    ],
)
def test_variable_picture_sizes_end_a_stream_only_if_its_traffic_outgrows_the_trunk(size_factors, is_ended):
    channels = [replace(create_channel(index, 4000), keyframe_ratio=1.0) for index in range(3)]
    cluster = start_cluster(create_topology([1], [create_trunk(0, 1, capacity_mbps=12.5)], channels))
    sinks, *other_requests = (cluster.add_viewers(channel, 1, delay_s=channel) for channel in range(3))
    cluster.network.run_for(5)
    origin = cluster.network.processes[0].core
    meter = StreamMeter(channels[0], origin.plan.get_descriptor(0))
    for factor in itertools.islice(itertools.cycle(size_factors), 150):
        meter.record_frame(int(factor * channels[0].frame_size_bytes), False, True, cluster.network.now_s)
        origin.report_input(0, meter.descriptor, is_flowing=True)
        cluster.network.run_for(1 / channels[0].fps)
    assert meter.descriptor.deviation_kbps > 0
    assert has_ended(sinks) == is_ended and not any(map(has_ended, other_requests))


def test_link_of_a_blocked_pair_also_gets_the_rate_of_its_detours():
    channels = [create_channel(index) for index in range(9)]
    trunks = [create_trunk(0, 1), create_trunk(0, 2, 1.0), create_trunk(1, 2)]
    pairs = [(channel, edge) for channel in range(1, 9) for edge in (1, 2)]
    settings = PlannerSettings(protection=Protection.NONE, join_horizon_s=0.0)
    channels[0] = create_channel(delay_bound_ms=30)  # It needs the direct trunk, to which the others have detoured.
    driver = EngineDriver(create_topology([1, 1], trunks, channels), [*pairs, (0, 2)], settings)
    assert driver.settle().link_channels[0, 2] == {0}
    detours = dict.fromkeys(range(1, 9), 0)
    driver.engine.handle_report(NodeReport(2, 0, driver.plan.epoch, blocked_channels=[0], detour_parents=detours))
    inspectors = [PlanInspector(result.plan, driver.pairs) for result in driver.run_for(1.0)]
    assert any(inspector.can_admit((0, 2), detours) for inspector in inspectors)


@pytest.mark.parametrize("seed", [7, 21])
def test_simultaneous_joins_that_cross_a_trunk_twice_leave_room_for_every_channel(seed):
    trunks = [create_trunk(0, 1, 0.5, capacity_mbps=3.6)]
    trunks += [create_trunk(*sites, capacity_mbps=3.6) for sites in ((1, 2), (2, 1))]
    cluster = start_cluster(create_topology([3, 3], trunks, [create_channel(index, 500) for index in range(6)]), seed)
    generator = random.Random(seed)
    for edge, channel in itertools.product(range(1, 7), range(6)):
        cluster.add_viewers(channel, edge, delay_s=0.03 * generator.random())
    cluster.network.run_for(6)
    assert all(map(is_served, cluster.sinks.values()))
