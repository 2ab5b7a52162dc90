"""The planner spreads the work for each branch, join and repair over the edges of a large site."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.plan import compute_parents
from relaytree.planning.bill import compute_bill
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors


def create_site(edge_count, channel_count):
    channels = [replace(create_channel(index, 50), fps=5.0) for index in range(channel_count)]
    return create_topology([edge_count], [create_trunk(0, 1)], channels)


def draw_pairs(edge_count, channel_count, share):
    pairs = np.random.default_rng(1).permutation(list(product(range(channel_count), range(1, edge_count + 1))))
    return list(map(tuple, pairs[: round(share * len(pairs))].tolist()))


def count_direct_joins(inspector, pairs):
    """Return how many of `pairs` their primary parent has, and would admit alone."""
    parents, links = inspector.primary_parents, inspector.links
    keys = [(channel, (int(parents[channel, edge]), edge)) for channel, edge in pairs]
    return sum(
        key in links and (channel, key[0]) in inspector.active_pairs and inspector.can_admit(key, [channel])
        for channel, key in keys
    )


def test_relays_of_a_large_site_have_even_loads_and_are_spread_over_its_edges():
    inspector = EngineDriver(create_site(100, 400), draw_pairs(100, 400, 0.15)).settle(0)
    counts = np.bincount([path[1] for path in inspector.paths.values()])[1:]
    assert counts.max() < counts.sum() / 32 and np.count_nonzero(counts) == 48
    assert all(3 <= np.count_nonzero(counts[start : start + 10]) <= 7 for start in range(0, 90, 10))


def test_edge_that_was_lost_gets_no_new_channel_to_relay_for_two_minutes():
    def count_new_branches(channels):
        driver.set_viewers(product(channels, range(1, 13)), 1)
        return sum(path[1] == 1 for (channel, _), path in driver.settle(2).paths.items() if channel in channels)

    driver = EngineDriver(create_site(12, 120), product(range(40), range(1, 13)))
    for lost_nodes in ([], [1], []):
        driver.engine.set_lost(frozenset(lost_nodes), frozenset())
        driver.run_for(1)
    assert count_new_branches(range(40, 80)) == 0
    driver.run_for(120)
    assert count_new_branches(range(80, 120)) > 0


def test_heal_of_a_partitioned_edge_moves_only_its_own_branches():
    topology = create_topology([12, 12], [create_trunk(0, 1), create_trunk(1, 2)], map(create_channel, range(200)))
    driver, paths = EngineDriver(topology, draw_pairs(24, 200, 0.4)), []
    for partitioned_nodes in ([], [15], []):
        driver.engine.set_partitioned_nodes(frozenset(partitioned_nodes))
        paths.append(driver.settle(1).paths)
    assert {edge for (channel, edge), path in paths[2].items() if path[1] != paths[1][channel, edge][1]} == {15}
    assert paths[2] == paths[0]


@pytest.mark.parametrize(("channel_count", "standby_count"), [(300, 1), (3000, 2)])
def test_site_has_more_standbys_for_more_channels(channel_count, standby_count):
    plan = EngineDriver(create_site(40, channel_count), [(0, 1)]).settle(0).plan
    backups = compute_parents(plan, np.array([0]), is_backup=True)[0, 1:]
    assert len(set(backups.tolist()) - {0}) == standby_count


def test_primary_links_admit_the_joins_of_a_cold_start_until_it_ends():
    topology, pairs = create_site(12, 600), draw_pairs(12, 600, 0.5)
    driver = EngineDriver(topology)
    for start in range(0, len(pairs), 300):
        inspector = driver.settle(1)
        if start >= 2100:
            new_pairs = [pair for pair in pairs[start : start + 300] if pair not in inspector.active_pairs]
            assert count_direct_joins(inspector, new_pairs) > 0.7 * len(new_pairs)
        driver.set_viewers(pairs[start : start + 300], 1)
    plans = driver.settle(70).plan, EngineDriver(topology, pairs).settle(70).plan
    bill, steady_bill = (compute_bill(topology, plan.links).total for plan in plans)
    assert bill < 1.1 * steady_bill


def test_site_whose_edges_return_slowly_keeps_no_more_standbys_than_the_main_one_can_feed():
    channels = [create_channel(index, 3000) for index in range(600)]
    topology = create_topology([48], [create_trunk(0, 1)], channels, dict.fromkeys(range(1, 49), 2000.0))
    driver = EngineDriver(topology, draw_pairs(48, 600, 0.2))
    driver.engine.set_descriptors(create_video_descriptors(topology))
    driver.run_for(1)
    for returned_count in (0, 3, 8, 26, 48):
        driver.engine.set_lost(frozenset(range(1 + returned_count, 49)), frozenset())
        driver.run_for(7)
    assert driver.run_for(100)[-1].statistics.unprotected_pair_count == 0
