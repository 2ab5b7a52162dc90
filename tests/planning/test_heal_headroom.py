"""The headroom for the last demand of lost and cut-off edges: its duration, and its priority."""

import zlib
from itertools import product

import msgspec
import numpy as np
import pytest

from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.topology import Topology
from relaytree.planning.planner import Planner
from relaytree.planning.tables.saved_state import SavedState, decode_state
from relaytree.testbed.bill_model.network import Network
from tests.support.planning import LARGE_MBPS, ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

LIVE_EDGE, LOST_EDGES = 1, frozenset([4, 5, 6])
LOST_PAIRS = list(product(range(8), LOST_EDGES))
LOST_RATE_KBPS = 8 * 1000
OTHER_CHANNELS = range(8, 16)


def create_two_sites(origin_egress_mbps: float = LARGE_MBPS) -> Topology:
    trunks, channels = [create_trunk(0, 1), create_trunk(0, 2)], map(create_channel, range(16))
    return create_topology([3, 3], trunks, channels, {ORIGIN: origin_egress_mbps})


def lose_second_site(topology: Topology, duration_s: float = 4.0) -> EngineDriver:
    driver = EngineDriver(topology, [*LOST_PAIRS, (OTHER_CHANNELS[0], LIVE_EDGE)])
    assert not driver.settle().refused_pairs
    driver.engine.set_lost(LOST_EDGES, frozenset())
    driver.settle(duration_s)
    return driver


def sum_rates_kbps(driver: EngineDriver, field: str, source_site: int, target_site: int) -> int:
    sites = [node.site for node in driver.plan.topology.nodes]
    links = driver.plan.links[["source", "target", field]].tolist()
    return sum(rate for source, target, rate in links if (sites[source], sites[target]) == (source_site, target_site))


def sum_join_limits_kbps(driver: EngineDriver, source_site: int, target_site: int) -> int:
    return sum_rates_kbps(driver, "join_limit_kbps", source_site, target_site)


def test_headroom_survives_full_plans_until_the_edges_are_removed() -> None:
    driver = lose_second_site(topology := create_two_sites())
    driver.settle(900)
    assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS
    nodes = (msgspec.structs.replace(node, is_removed=index in LOST_EDGES) for index, node in enumerate(topology.nodes))
    driver.engine.set_topology(msgspec.structs.replace(topology, nodes=tuple(nodes)))
    driver.settle(35)
    assert sum_rates_kbps(driver, "reserved_kbps", 0, 2) == 0
    assert not decode_state(driver.plan.planner_state).disconnected_channels


@pytest.mark.parametrize("has_last_reports", [True, False])
def test_new_leader_keeps_the_headroom(has_last_reports: bool) -> None:
    old_driver = lose_second_site(create_two_sites())
    driver = EngineDriver(old_driver.plan, old_driver.pairs.difference([] if has_last_reports else LOST_PAIRS))
    for duration_s in (0, 35):
        driver.settle(duration_s)
        assert sum_join_limits_kbps(driver, 0, 2) > LOST_RATE_KBPS


def test_rate_for_replay_admits_no_joins_and_ends_when_the_missed_frames_have_expired() -> None:
    driver = lose_second_site(create_two_sites(), REPLAY_DURATION_S - 0.1)
    assert sum_rates_kbps(driver, "limit_kbps", 0, 2) > 4 * LOST_RATE_KBPS
    join_limit_kbps = sum_join_limits_kbps(driver, 0, 2)
    driver.settle(1)
    assert sum_rates_kbps(driver, "reserved_kbps", 0, 2) < 2 * LOST_RATE_KBPS
    assert sum_join_limits_kbps(driver, 0, 2) == join_limit_kbps


def test_state_that_was_saved_without_disconnected_channels_is_read() -> None:
    data = zlib.compress(msgspec.msgpack.encode([1, [[], [3]], {0: [(0, 1)]}]))
    assert decode_state(data) == SavedState(standbys=[[], [3]], trees={0: [(0, 1)]})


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
    monkeypatch.setattr(Planner, "update_heal_headroom", lambda _: None)
    baseline = lose_second_site(topology)
    assert sum_join_limits_kbps(driver, 0, 2) > sum_join_limits_kbps(baseline, 0, 2)
    assert sum_join_limits_kbps(driver, 0, 1) == sum_join_limits_kbps(baseline, 0, 1)


def lose_two_sites(trunk_capacity_mbps: float) -> EngineDriver:
    trunks = [create_trunk(0, 1), create_trunk(1, 2, capacity_mbps=trunk_capacity_mbps)]
    driver = EngineDriver(create_topology([3, 3], trunks, map(create_channel, range(8))), LOST_PAIRS)
    driver.settle()
    driver.engine.set_lost(frozenset(range(1, 7)), frozenset())
    driver.settle(1)
    return driver


def test_trunk_between_two_lost_sites_gets_headroom_up_to_a_quarter_of_its_capacity(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert sum_join_limits_kbps(lose_two_sites(trunk_capacity_mbps=100), 1, 2) > LOST_RATE_KBPS
    limit_kbps = sum_rates_kbps(lose_two_sites(trunk_capacity_mbps=20), "limit_kbps", 1, 2)
    monkeypatch.setattr(Planner, "update_heal_headroom", lambda _: None)
    assert limit_kbps - sum_rates_kbps(lose_two_sites(trunk_capacity_mbps=20), "limit_kbps", 1, 2) == 5000


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_site_that_exceeds_the_egress_of_one_edge_heals_without_an_epoch(has_new_leader: bool) -> None:
    edges, pairs = range(7, 13), list(product(range(24), range(7, 13)))
    trunks, egress_mbps = [create_trunk(0, 1), create_trunk(1, 2)], dict.fromkeys(range(1, 13), 50.0)
    driver = EngineDriver(create_topology([6, 6], trunks, map(create_channel, range(24)), egress_mbps), pairs)
    assert not driver.settle().refused_pairs
    driver.engine.set_lost(frozenset(edges), frozenset())
    driver.settle()
    driver = EngineDriver(driver.plan) if has_new_leader else driver
    driver.settle(35)
    assert Network(driver.plan).join_channels(*np.array(pairs).T.copy()).all()
