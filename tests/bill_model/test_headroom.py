"""Joins that nodes admit into headroom, in the simulator."""

import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.planning import create_topology, create_trunk


def test_reservation_follows_a_growing_stream_whose_move_does_not_fit():
    channels = [Channel("c0", 0, 1250, 30, 2, 6), Channel("c1", 0, 6000, 30, 2, 3), Channel("c2", 0, 6000, 30, 2, 3)]
    topology = create_topology([2], [create_trunk(0, 1)], channels, {0: 30.0})
    scenario = Scenario(topology, np.array([(6, 2, 2, 1)], DEMAND_DTYPE))
    report = simulate_scenario(scenario, SimulationSettings(90, video=VideoSettings(kind=VideoKind.VBR)))
    assert (report.overloads, report.refusal_count, report.samples[-1].detour_count) == ([], 0, 0)


@pytest.mark.parametrize("delay_bound_ms", [130, 200])
def test_epoch_that_precedes_the_report_of_a_join_does_not_delay_its_keyframes(delay_bound_ms):
    channels = [Channel("c0", 0, 8000, 30, 1, 10, delay_bound_ms)]
    topology = create_topology([2], [create_trunk(0, 1, 0.321, 57.4)], channels, {0: 30.0})
    demand = np.array([(15.6, 0, 2, 500), (18.6, 0, 2, 0), (19.9, 0, 2, 500)], DEMAND_DTYPE)
    report = simulate_scenario(Scenario(topology, demand), SimulationSettings(35))
    assert (report.late_frame_pair_count, report.refusal_count) == (0, 0)


@pytest.fixture(scope="module")
def outage():
    settings = SimulationSettings(43, outage_start_s=22, outage_duration_s=20, delay_check_count=0)
    return simulate_scenario(load_scenario("curlew", 1), settings).outage


def test_nearly_all_joins_of_20_s_need_no_planner(outage):
    assert outage.served_join_count >= 0.99 * outage.join_count


def test_all_joins_of_20_s_need_no_planner(outage):
    assert outage.served_join_count == outage.join_count


def test_all_joins_of_20_s_need_no_planner_where_each_link_expects_less_than_one():
    settings = SimulationSettings(20, outage_start_s=0.01, outage_duration_s=20, delay_check_count=0)
    for seed in range(21, 29):
        outage = simulate_scenario(load_scenario("curlew-300", seed), settings).outage
        assert outage.served_join_count == outage.join_count > 0


def test_scene_change_that_doubles_the_frame_sizes_delays_no_keyframe(tmp_path):
    """Every 400 s, a scene of 6 s has twice the frame sizes, and its first keyframe is larger still."""
    generator, rows = np.random.default_rng(1), ["time_s,size_bytes,keyframe"]
    for index in range(10_000):
        factor = (8 if index % 50 == 0 else 1) * (2 if index < 150 else 1) * (2 if index == 0 else 1)
        rows.append(f"{index / 25},{int(10_000 * factor * generator.uniform(0.8, 1.2))},{int(index % 50 == 0)}")
    (tmp_path / "trace.csv").write_text("\n".join(rows))
    topology = create_topology([1], [create_trunk(0, 1, delay_ms=100)], [Channel("c0", 0, 8000, 25, 2, 8)])
    scenario = Scenario(topology, np.array([(0, 0, 1, 1)], DEMAND_DTYPE))
    settings = SimulationSettings(400, video=VideoSettings(trace_directory=str(tmp_path)))
    assert simulate_scenario(scenario, settings).late_frame_pair_count == 0


@pytest.mark.xfail(reason="K22", strict=True, raises=AssertionError)
def test_streams_that_cut_their_gops_short_together_are_on_time():
    channels = [Channel(f"c{index}", 0, 4000, 25, 2, 20) for index in range(80)]
    topology = create_topology([1], [create_trunk(0, 1, delay_ms=100, capacity_mbps=10_000)], channels, {0: 10_000})
    scenario = Scenario(topology, np.array([(0, index, 1, 1) for index in range(80)], DEMAND_DTYPE))
    settings = SimulationSettings(10, video=VideoSettings(has_aligned_keyframes=True, correlation_start_s=4.0))
    assert simulate_scenario(scenario, settings).late_frame_pair_count == 0


def test_joins_of_a_growing_audience_need_no_planner():
    channels = [Channel(f"c{index}", 0, 1000, 25, 2, 5) for index in range(40)]
    demand = np.array([(index, index, 1, 1) for index in range(40)], DEMAND_DTYPE)
    scenario = Scenario(create_topology([2], [create_trunk(0, 1)], channels), demand)
    settings = SimulationSettings(40, outage_start_s=20, outage_duration_s=20, delay_check_count=0)
    outage = simulate_scenario(scenario, settings).outage
    assert outage.served_join_count == outage.join_count


def simulate_outage_during_growth(demand, edge_count):
    channels = [Channel(f"c{index}", 0, 1000, 25, 2, 5) for index in range(40)]
    topology = create_topology([edge_count], [create_trunk(0, 1)], channels)
    settings = SimulationSettings(41, outage_start_s=21, outage_duration_s=20, delay_check_count=0)
    return simulate_scenario(Scenario(topology, np.array(demand, DEMAND_DTYPE)), settings).outage


def test_joins_of_watched_channels_at_further_edges_need_no_planner():
    demand = [(0, channel, 1 + channel % 3, 1) for channel in range(40)]
    demand += [(1 + channel, channel, 1 + (channel + 1) % 3, 1) for channel in range(40)]
    outage = simulate_outage_during_growth(demand, edge_count=3)
    assert outage.served_join_count == outage.join_count > 15


@pytest.mark.xfail(reason="K17", strict=True, raises=AssertionError)
def test_joins_of_a_growth_that_has_just_begun_need_no_planner():
    demand = [(0, 0, 1, 1), *((13 + channel, channel, 1, 1) for channel in range(1, 28))]
    outage = simulate_outage_during_growth(demand, edge_count=2)
    assert outage.served_join_count == outage.join_count


def test_joins_that_come_in_batches_need_no_planner():
    """The outage begins after a whole window without a join, and after an epoch for another change."""
    demand = [(0, 39, 2, 1), *((0.5 + 5.2 * (channel // 4), channel, 1, 1) for channel in range(32)), (20.5, 39, 2, 0)]
    outage = simulate_outage_during_growth(sorted(demand), edge_count=2)
    assert outage.served_join_count == outage.join_count == 16


def measure_final_bill(demand, duration_s):
    channels = [Channel(f"c{index}", 0, 1000, 25, 2, 5) for index in range(200)]
    topology = create_topology([2], [create_trunk(0, 1, capacity_mbps=10_000)], channels, {0: 10_000})
    scenario = Scenario(topology, np.array(sorted(demand), DEMAND_DTYPE))
    return simulate_scenario(scenario, SimulationSettings(duration_s, delay_check_count=0)).samples[-1].bill


def test_growth_headroom_is_released_soon_after_the_last_join():
    """The last join just precedes a full plan."""
    demand = [(29 - 13 * channel / 80, channel, 1, 1) for channel in range(80)]
    steady_demand = [(0, *row[1:]) for row in demand]
    assert measure_final_bill(demand, 44) < 1.05 * measure_final_bill(steady_demand, 44)
