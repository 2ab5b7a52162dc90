"""The failure of each edge after the joins of a planner outage, in the simulator."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.testbed.bill_model.network import Network
from relaytree.testbed.bill_model.repairs import find_unrepaired_pairs
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors

EDGE_COUNT, CHANNEL_COUNT = 24, 400
IS_EDGE = np.arange(1 + EDGE_COUNT) > 0


def plan_wide_links(seed, settings=None):
    """Return the nodes with their planned pairs, the plan's inspector, and the other pairs in random order."""
    generator = np.random.default_rng(seed)
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 0.6), create_trunk(1, 2), create_trunk(2, 1)]
    channels = [create_channel(index, generator.choice([1000.0, 2500.0, 6000.0])) for index in range(CHANNEL_COUNT)]
    topology = create_topology([EDGE_COUNT // 2] * 2, trunks, channels)
    pairs = generator.permutation(list(product(range(CHANNEL_COUNT), range(1, 1 + EDGE_COUNT))))
    watched_pairs, other_pairs = np.array_split(pairs, 2)
    driver = EngineDriver(topology, map(tuple, watched_pairs.tolist()), settings)
    driver.engine.set_descriptors(create_video_descriptors(topology))
    inspector = driver.settle(0)
    network = Network(driver.plan)
    assert network.join_channels(*watched_pairs.T.copy()).all()
    return network, inspector, other_pairs


def test_check_finds_the_pairs_of_a_plan_without_failure_spare():
    network, inspector, _ = plan_wide_links(0, PlannerSettings(protection=Protection.NONE, join_horizon_s=0.0))
    unrepaired_pairs = set(map(tuple, find_unrepaired_pairs(network.overlay, IS_EDGE)[:, 1:].tolist()))
    relayed_pairs = {pair for pair, path in inspector.paths.items() if len(path) > 2}
    assert unrepaired_pairs <= relayed_pairs and len(unrepaired_pairs) > 0.8 * len(relayed_pairs)


@pytest.mark.parametrize("seed", range(4))
def test_every_edge_failure_fits_after_any_number_of_joins(seed):
    network, inspector, other_pairs = plan_wide_links(seed)
    # A viewer of a channel that its edge already relays uses no link, so only a forecast bounds their number.
    other_pairs = other_pairs[[tuple(pair) not in inspector.active_pairs for pair in other_pairs.tolist()]]
    is_admitted = network.join_channels(*other_pairs.T.copy())
    detour_count = len(network.list_detours())
    assert EDGE_COUNT < detour_count < is_admitted.sum() - EDGE_COUNT and not is_admitted.all()
    assert find_unrepaired_pairs(network.overlay, IS_EDGE).tolist() == []


def simulate_kick_off_outage(kind, is_steered=False):
    scenario = generate_scenario(replace(SCENARIO_PARAMETERS["curlew"], duration_s=60, flash_start_s=5), seed=1)
    settings = SimulationSettings(55, outage_start_s=35, outage_duration_s=20, delay_check_count=0)
    return simulate_scenario(scenario, replace(settings, video=VideoSettings(kind=kind), is_steered=is_steered)).outage


@pytest.mark.parametrize("kind", [VideoKind.VBR, VideoKind.PERIODIC])
def test_every_edge_failure_fits_after_an_outage_of_20_s_in_the_kick_off(kind):
    outage = simulate_kick_off_outage(kind)
    assert outage.served_join_count == outage.join_count > 5000
    assert outage.unrepaired_pair_count == 0


def test_every_edge_failure_fits_the_steered_pairs_that_were_planned_after_the_last_sizing():
    outage = simulate_kick_off_outage(VideoKind.VBR, is_steered=True)
    assert outage.served_join_count > 500
    assert outage.unrepaired_pair_count == 0
