"""`priority` orders admission, repair and shedding."""

import random

import pytest
from msgspec.structs import replace

from relaytree.model.refusal import Resource, describe_refusal
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

EMERGENCY, SHOPPING = 3, (0, 1, 2)
THREE_CHANNELS_MBPS = 3.6


def create_channels(priorities=(0, 0, 0, 1)):
    return [replace(create_channel(index), priority=priority) for index, priority in enumerate(priorities)]


def create_full_topology(resource="trunk", priorities=(0, 0, 0, 1)):
    if resource == "trunk":
        return create_topology(
            [1], [create_trunk(0, 1, capacity_mbps=THREE_CHANNELS_MBPS)], create_channels(priorities)
        )
    return create_topology([1], [create_trunk(0, 1)], create_channels(priorities), {0: THREE_CHANNELS_MBPS})


def start_shopping(topology, edge=1):
    driver = EngineDriver(topology)
    for channel in SHOPPING:
        driver.set_viewers([(channel, edge)], 1000 - channel)
    return driver


def test_first_plan_admits_the_higher_priority_before_more_viewers():
    driver = start_shopping(create_full_topology())
    driver.set_viewers([(EMERGENCY, 1)], 1)
    assert set(driver.settle().served_pairs) == {(0, 1), (1, 1), (EMERGENCY, 1)}


@pytest.mark.parametrize("resource", ["trunk", "egress"])
def test_join_displaces_only_the_least_watched_channel_in_its_first_epoch(resource):
    driver = start_shopping(create_full_topology(resource))
    assert len(driver.settle().served_pairs) == 3
    driver.set_viewers([(EMERGENCY, 1)], 1, is_blocked=True)
    (row,) = driver.run_for(0.1)[0].plan.refusals.tolist()
    assert row[:3] == (1, 2, Resource[f"PREEMPTED_{resource.upper()}"])
    assert "a priority above 0 has displaced" in describe_refusal(driver.plan.topology, *row).message
    assert set(driver.settle(40).served_pairs) == {(0, 1), (1, 1), (EMERGENCY, 1)}
    driver = EngineDriver(driver.plan, driver.pairs)
    driver.settle()
    assert [refusal[:3] for refusal in driver.plan.refusals.tolist()] == [row[:3]]
    driver.set_viewers([(EMERGENCY, 1)], 0)
    assert len(driver.settle().served_pairs) == 3


@pytest.mark.parametrize(
    ("priorities", "expected"), [((0, 0, 0, 0), EMERGENCY), ((0, 0, 0, -1), EMERGENCY), ((-2, 5, -1, 0), 0)]
)
def test_only_the_lowest_priority_is_displaced(priorities, expected):
    driver = start_shopping(create_full_topology(priorities=priorities))
    driver.settle()
    driver.set_viewers([(EMERGENCY, 1)], 60_000, is_blocked=True)
    driver.settle()
    assert driver.get_refusal_reasons() == {(expected, 1): "capacity"}


def test_nothing_is_displaced_for_a_channel_that_would_not_fit():
    topology = create_full_topology()
    channels = (*topology.channels[:EMERGENCY], replace(topology.channels[EMERGENCY], bitrate_kbps=4000))
    driver = start_shopping(replace(topology, channels=channels))
    driver.settle()
    driver.set_viewers([(EMERGENCY, 1)], 1, is_blocked=True)
    assert all(set(result.plan.refusals["channel"]) <= {EMERGENCY} for result in driver.run_for(10))
    assert len(driver.settle().served_pairs) == 3


@pytest.mark.parametrize("shopping_edge", [1, 2])
def test_repair_gives_the_remaining_trunk_to_the_higher_priority(shopping_edge):
    trunks = [create_trunk(0, 1, 0.5, capacity_mbps=THREE_CHANNELS_MBPS), create_trunk(1, 2), create_trunk(0, 2)]
    driver = start_shopping(create_topology([1, 1], trunks, create_channels()), shopping_edge)
    driver.set_viewers([(EMERGENCY, 2)], 1)
    assert len(driver.settle().served_pairs) == 4
    driver.engine.set_lost(frozenset(), frozenset({(0, 2)}))
    assert set(driver.settle().served_pairs) == {(0, shopping_edge), (1, shopping_edge), (EMERGENCY, 2)}


def test_lower_capacity_sheds_the_lower_priority():
    driver = start_shopping(create_topology([1], [create_trunk(0, 1)], create_channels()))
    driver.set_viewers([(EMERGENCY, 1)], 1)
    driver.settle()
    driver.engine.set_topology(create_full_topology())
    assert set(driver.settle(10).served_pairs) == {(0, 1), (1, 1), (EMERGENCY, 1)}


def test_applied_priority_admits_a_refused_channel():
    driver = start_shopping(create_full_topology(priorities=(0, 0, 0, 0)))
    driver.set_viewers([(EMERGENCY, 1)], 1)
    assert (EMERGENCY, 1) not in driver.settle().served_pairs
    driver.engine.set_topology(create_full_topology())
    assert (EMERGENCY, 1) in driver.settle().served_pairs


@pytest.mark.parametrize("seed", range(4))
def test_highest_priority_is_always_served_on_a_full_ring(seed):
    generator, edges = random.Random(seed), range(1, 9)
    ring = [ends for site in range(1, 5) for ends in ((site, site % 4 + 1), (site % 4 + 1, site))]
    trunks = [
        create_trunk(*ends, generator.random(), capacity_mbps=generator.uniform(7, 12))
        for ends in [(0, 1), (0, 3), *ring]
    ]
    egress_mbps = {edge: generator.uniform(10, 30) for edge in edges}
    driver = EngineDriver(create_topology([2] * 4, trunks, create_channels([2, 2, *[0, 1] * 15]), egress_mbps))
    for _ in range(8):
        driver.set_viewers({(generator.randrange(2, 32), generator.choice(edges)) for _ in range(30)}, 99, True)
        driver.settle(5)
        driver.set_viewers([(generator.randrange(2), generator.choice(edges))], 1, is_blocked=True)
        assert all(channel >= 2 for result in driver.run_for(5) for channel in result.plan.refusals["channel"])
    assert len(driver.settle().served_pairs) < len(driver.pairs)
