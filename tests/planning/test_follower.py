"""A follower's engine that is elected continues like one that is built from the saved plan."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.plan_delta import compute_delta
from relaytree.model.sizing import Descriptor
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


def create_follower(leader: EngineDriver) -> EngineDriver:
    follower = EngineDriver(leader.plan, leader.pairs)
    follower.engine.acknowledge_epoch(leader.plan.epoch)
    assert follower.engine.follow_plan(leader.plan, [], 0)
    return follower


def follow_epochs(follower: EngineDriver, leader: EngineDriver, duration_s: float) -> bool:
    plans = [leader.plan, *(result.plan for result in leader.run_for(duration_s))]
    return follower.engine.follow_plan(leader.plan, list(map(compute_delta, plans, plans[1:])), 0)


@pytest.mark.parametrize("has_video", [False, True])
@pytest.mark.parametrize("has_unplanned_viewers", [False, True])
def test_elected_follower_serves_every_pair_on_the_saved_routes(has_video: bool, has_unplanned_viewers: bool) -> None:
    scenario, rng = load_scenario("curlew-300"), np.random.default_rng(1)
    pairs, channels = scenario.get_demand_at(100)[["channel", "edge"]].tolist(), scenario.topology.channels

    def change_viewers(*drivers: EngineDriver) -> None:
        for viewer_count in (0, 1):
            selected_pairs = [pairs[row] for row in rng.permutation(len(pairs))[:100]]
            for driver in drivers:
                driver.set_viewers(selected_pairs, viewer_count)

    def change_descriptors(count: int) -> None:
        rates_kbps = {index: channels[index].bitrate_kbps * rng.uniform(0.9, 1.1) for index in range(count * has_video)}
        leader.engine.set_descriptors({key: Descriptor(rate, rate / 4, rate / 4) for key, rate in rates_kbps.items()})

    leader = EngineDriver(scenario.topology, pairs[::2])
    change_descriptors(len(channels))
    leader.settle()
    follower = create_follower(leader)
    for _ in range(20):
        change_viewers(leader, follower)
        assert follower.engine.follow_plan(leader.plan, [], 0)  # Reports precede the epoch that plans them.
        change_descriptors(5)
        if not follow_epochs(follower, leader, 2):
            assert any(result.statistics.is_full for result in leader.results[-8:])
            follower = create_follower(leader)
    expected = leader.settle(0)
    if has_unplanned_viewers:
        change_viewers(follower)
    follower.engine.request_epoch()
    inspector = follower.settle(0)
    assert inspector.served_pairs == follower.pairs and not inspector.find_unprotected_pairs()
    if not has_unplanned_viewers:
        assert inspector.paths == expected.paths
        assert follower.results[0].statistics.branch_count == leader.results[-1].statistics.branch_count
    assert follower.settle(35).served_pairs == follower.pairs


def test_elected_follower_lets_no_refused_pair_displace_an_admitted_one() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.5)], [create_channel(0), create_channel(1)])
    leader = EngineDriver(topology)
    leader.settle()
    follower = create_follower(leader)
    follower.set_viewers([(0, 1), (1, 1)], 1)
    for pair in ((1, 1), (0, 1)):
        leader.set_viewers([pair], 1)
        assert follow_epochs(follower, leader, 3)
    follower.engine.request_epoch()
    assert follower.settle().served_pairs == {(1, 1)}


def test_loss_requires_a_new_engine() -> None:
    leader = EngineDriver(create_topology([3], [create_trunk(0, 1)]), [(0, 1)])
    leader.settle()
    follower = create_follower(leader)
    leader.engine.set_lost(frozenset([2]), frozenset())
    assert not follow_epochs(follower, leader, 1)


@pytest.mark.parametrize("change", ["election", "apply"])
def test_new_planner_keeps_the_join_headroom_of_a_growing_audience(change: str) -> None:
    """The audience gains one channel a second. With their margin, 20 s of joins require over 30 Mbit/s."""
    topology = create_topology([1], [create_trunk(0, 1)], [create_channel(index) for index in range(100)])
    leader = EngineDriver(topology)
    leader.settle()
    follower = create_follower(leader)
    for channel in range(21):
        for driver in (leader, follower):
            driver.set_viewers([(channel, 1)], 1)
        plans = [leader.plan, *(result.plan for result in leader.run_for(1))]
        assert follower.engine.follow_plan(leader.plan, list(map(compute_delta, plans, plans[1:])), leader.now_s)
    follower.now_s, driver = leader.now_s, follower if change == "election" else leader
    if change == "apply":
        leader.engine.set_topology(replace(topology, channels=(*topology.channels, create_channel(100))))
    for channel in range(21, 31):
        driver.set_viewers([(channel, 1)], 1)
        driver.run_for(1)
        assert driver.plan.links["join_limit_kbps"].sum() >= 1000 * (len(driver.pairs) + 30)
