"""Floors of correlated channels on full trunks and relays."""

from collections import Counter
from itertools import pairwise

import pytest

from relaytree.planning.settings import PlannerSettings, Protection
from tests.support.planning import (
    ORIGIN,
    EngineDriver,
    create_channel,
    create_topology,
    create_trunk,
    create_video_descriptors,
)

CHANNEL_COUNT = 60
CHANNELS = tuple(map(create_channel, range(CHANNEL_COUNT)))


def create_driver(topology, edges) -> EngineDriver:
    pairs = [(channel, edge) for channel in range(CHANNEL_COUNT) for edge in edges]
    return EngineDriver(topology, pairs, PlannerSettings(protection=Protection.NONE, max_relays_per_site=4))


def count_link_channels(driver: EngineDriver) -> Counter[tuple[int, int]]:
    paths = driver.settle(0).paths.items()
    return Counter(
        link for _, link in {(channel, link) for (channel, _), path in paths for link in pairwise(path[::-1])}
    )


@pytest.mark.parametrize(
    ("floor_kbps", "request_kbps", "duration_s"), [(90_000, 95_000, 0), (130_000, 0, 0), (180_000, 300_000, 3)]
)
def test_channels_leave_a_trunk_until_their_floor_fits(floor_kbps, request_kbps, duration_s) -> None:
    trunks = create_trunk(0, 1, 0.5, capacity_mbps=100), create_trunk(0, 2, 0.5), create_trunk(2, 1, 0.3)
    driver = create_driver(create_topology([1, 1], trunks, CHANNELS), [1])
    driver.settle()
    count = CHANNEL_COUNT
    for step in range(duration_s + 1):
        driver.run_for(1)
        driver.engine.set_floors(ORIGIN, {1: floor_kbps * count // CHANNEL_COUNT})
        driver.engine.set_rate_requests(ORIGIN, {1: (request_kbps * count // CHANNEL_COUNT + step,) * 3})
        count = count_link_channels(driver)[ORIGIN, 1]
    assert 90_000 <= floor_kbps * count / CHANNEL_COUNT <= 100_000


@pytest.mark.parametrize("has_lanes", [False, True])
def test_links_of_a_full_relay_get_their_floors_within_3_s(has_lanes) -> None:
    """Every link requires 2.2 times its mean rate, and its sender measures that every 2 s."""
    edges = range(1, 25)
    topology = create_topology([len(edges)], [create_trunk(0, 1, 1.0)], CHANNELS, dict.fromkeys(edges, 500))
    driver = create_driver(topology, edges)
    driver.engine.set_descriptors(create_video_descriptors(topology) if has_lanes else {})
    driver.settle()
    for duration_s in (2, 1):
        counts = count_link_channels(driver)
        for sender in (ORIGIN, *edges):
            floors_kbps = {target: 2200 * count for (source, target), count in counts.items() if source == sender}
            driver.engine.set_floors(sender, floors_kbps)
        inspector = driver.settle(duration_s)
    assert inspector.served_pairs == driver.pairs
    assert sum(result.statistics.moved_branch_count for result in driver.results) > 0
    assert all(inspector.links[link].limit_kbps >= 2100 * count for link, count in count_link_channels(driver).items())


def test_new_pair_cannot_take_the_capacity_of_a_floor() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=4)], map(create_channel, range(3)))
    driver = EngineDriver(topology, [(0, 1), (1, 1)])
    driver.settle()
    driver.engine.set_floors(ORIGIN, {1: 3500})
    driver.settle()
    driver.set_viewers([(2, 1)], 100, is_blocked=True)
    assert driver.settle(35).served_pairs == {(0, 1), (1, 1)}
    driver.engine.set_floors(ORIGIN, {})
    assert not driver.settle(35).refused_pairs
