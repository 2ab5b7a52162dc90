"""The headroom for the last demand of lost and cut-off edges: its duration, and its priority."""

from itertools import product

import pytest

from relaytree.model.topology import Topology
from relaytree.planning import disconnected_pairs
from relaytree.planning.disconnected_pairs import RETENTION_S
from tests.support.planning import LARGE_MBPS, ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

LIVE_EDGE, LOST_EDGES = 1, frozenset([4, 5, 6])
LOST_PAIRS = list(product(range(8), LOST_EDGES))
LOST_RATE_KBPS = 8 * 1000
OTHER_CHANNELS = range(8, 16)


def create_two_sites(origin_egress_mbps: float = LARGE_MBPS) -> Topology:
    trunks, channels = [create_trunk(0, 1), create_trunk(0, 2)], map(create_channel, range(16))
    return create_topology([3, 3], trunks, channels, {ORIGIN: origin_egress_mbps})


def lose_second_site(topology: Topology) -> EngineDriver:
    driver = EngineDriver(topology, [*LOST_PAIRS, (OTHER_CHANNELS[0], LIVE_EDGE)])
    assert not driver.settle().refused_pairs
    driver.engine.set_lost(LOST_EDGES, frozenset())
    driver.settle()
    return driver


def sum_join_limits_kbps(driver: EngineDriver, source_site: int, target_site: int) -> int:
    sites = [node.site for node in driver.plan.topology.nodes]
    links = driver.plan.links[["source", "target", "join_limit_kbps"]].tolist()
    return sum(rate for source, target, rate in links if (sites[source], sites[target]) == (source_site, target_site))


def test_headroom_survives_full_plans_until_the_retention_ends() -> None:
    driver = lose_second_site(create_two_sites())
    driver.settle(RETENTION_S - 10)
    assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS
    driver.settle(45)
    assert 1000 < sum_join_limits_kbps(driver, 0, 2) < LOST_RATE_KBPS / 2


def test_new_leader_with_the_last_reports_keeps_the_headroom() -> None:
    old_driver = lose_second_site(create_two_sites())
    driver = EngineDriver(old_driver.plan, old_driver.pairs)
    driver.settle(35)
    assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS


def test_cut_off_site_keeps_the_headroom_of_ended_streams_until_it_returns() -> None:
    driver = EngineDriver(create_two_sites(), LOST_PAIRS)
    driver.settle()
    driver.engine.set_lost(frozenset(), frozenset([(0, 2)]))
    driver.settle()
    driver.set_viewers(LOST_PAIRS, 0)
    driver.settle(35)
    assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS
    driver.engine.set_lost(frozenset(), frozenset())
    driver.settle(1)
    assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS
    driver.settle(35)
    assert sum_join_limits_kbps(driver, 0, 2) < LOST_RATE_KBPS / 2


def test_live_viewers_take_the_capacity_of_the_headroom() -> None:
    driver = lose_second_site(create_two_sites(origin_egress_mbps=12))
    assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS / 2
    driver.set_viewers(product(OTHER_CHANNELS, [LIVE_EDGE]), 1, is_blocked=True)
    assert len(driver.settle(0.1).served_pairs) == len(OTHER_CHANNELS)
    assert not any(len(result.plan.refusals) for result in driver.results)


def test_full_egress_keeps_the_join_headroom_of_live_edges(monkeypatch: pytest.MonkeyPatch) -> None:
    topology = create_two_sites(origin_egress_mbps=12)
    driver = lose_second_site(topology)
    monkeypatch.setattr(disconnected_pairs, "RETENTION_S", 0.0)
    baseline = lose_second_site(topology)
    assert sum_join_limits_kbps(driver, 0, 2) > sum_join_limits_kbps(baseline, 0, 2)
    assert sum_join_limits_kbps(driver, 0, 1) == sum_join_limits_kbps(baseline, 0, 1)


def test_trunk_between_two_lost_sites_gets_no_heal_headroom() -> None:
    topology = create_topology([3, 3], [create_trunk(0, 1), create_trunk(1, 2)], map(create_channel, range(8)))
    driver = EngineDriver(topology, LOST_PAIRS)
    driver.settle()
    driver.engine.set_lost(frozenset(range(1, 7)), frozenset())
    driver.settle()
    assert sum_join_limits_kbps(driver, 0, 1) > LOST_RATE_KBPS > 2 * sum_join_limits_kbps(driver, 1, 2)
