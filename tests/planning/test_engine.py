"""Successive epochs: joins, releases, repairs, directives and a change of leader."""

from itertools import pairwise

import msgspec
import numpy as np
import pytest

from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.node_plan import OriginStart
from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, Descriptor
from relaytree.model.topology import Node
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.plan_validation import PlanInspector, validate_plan
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

CHANNEL_COUNT = 6
ALL_PAIRS = [(channel, edge) for channel in range(CHANNEL_COUNT) for edge in range(1, 13)]


@pytest.fixture
def driver() -> EngineDriver:
    """Three sites of four edges in a cheap chain, with expensive trunks from the origin to the last two."""
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 2.0), create_trunk(0, 3, 2.0)]
    trunks += [create_trunk(1, 2), create_trunk(2, 3), create_trunk(3, 2), create_trunk(1, 3, 0.4)]
    driver = EngineDriver(create_topology([4, 4, 4], trunks, map(create_channel, range(CHANNEL_COUNT))), ALL_PAIRS)
    driver.settle(0)
    return driver


def get_limits(plan: Plan, field: str = "limit_kbps") -> dict[tuple[int, int], int]:
    return dict(zip(plan.links[["source", "target"]].tolist(), plan.links[field].tolist(), strict=True))


def get_relays(inspector: PlanInspector) -> set[int]:
    return {source for source, _ in inspector.link_channels}


def get_site_pairs(inspector: PlanInspector) -> set[tuple[int, int]]:
    nodes = inspector.topology.nodes
    return {(nodes[source].site, nodes[target].site) for source, target in inspector.link_channels}


def send_report(driver: EngineDriver, node: int, **fields: object) -> None:
    driver.engine.handle_report(NodeReport(node, 1, driver.plan.epoch, **fields))


def test_idle_engine_plans_only_full_epochs(driver: EngineDriver) -> None:
    driver.run_for(65)
    assert [result.statistics.is_full for result in driver.run_for(60)] == [True, True]


def test_blocked_burst_is_served_by_the_next_epoch_within_50_ms() -> None:
    scenario = load_scenario("curlew-300")
    driver = EngineDriver(scenario.topology)
    driver.settle(0)
    driver.set_viewers(scenario.get_demand_at(0)[["channel", "edge"]].tolist(), 1, is_blocked=True)
    assert driver.settle(0.05).served_pairs == driver.pairs


def test_limits_fall_only_in_a_full_plan(driver: EngineDriver) -> None:
    old_limits = get_limits(driver.plan)
    driver.set_viewers([pair for pair in ALL_PAIRS if pair[0] > 0], 0)
    driver.settle(29)
    assert all(get_limits(driver.plan)[key] >= limit for key, limit in old_limits.items())
    driver.settle(5)
    new_limits = get_limits(EngineDriver(driver.plan.topology, driver.pairs).settle().plan)
    assert sum(get_limits(driver.plan).values()) < 1.1 * sum(new_limits.values()) < 0.75 * sum(old_limits.values())


def test_reservation_is_released_only_down_to_what_the_sender_acknowledged(driver: EngineDriver) -> None:
    key, old_plan = max(PlanInspector(driver.plan, ALL_PAIRS).link_channels), driver.plan
    driver.set_viewers(ALL_PAIRS, 0)
    driver.run_for(35, is_acknowledging=False)
    assert get_limits(driver.plan)[key] == 0
    assert get_limits(driver.plan, "reserved_kbps")[key] == get_limits(old_plan, "reserved_kbps")[key]
    driver.engine.handle_report(NodeReport(key[0], 1, old_plan.epoch))
    assert driver.run_for(2, is_acknowledging=False) == []
    send_report(driver, key[0], excess_kbps={key[1]: 500})
    driver.run_for(2, is_acknowledging=False)
    assert get_limits(driver.plan, "reserved_kbps")[key] == 500
    send_report(driver, key[1], closed_sources=[key[0]])
    driver.run_for(2, is_acknowledging=False)
    assert key not in get_limits(driver.plan)


def test_lost_relay_is_replaced_at_once_and_served_when_it_returns(driver: EngineDriver) -> None:
    relay = min(get_relays(driver.settle()) - {ORIGIN})
    driver.engine.set_lost(frozenset([relay]), frozenset())
    inspector = driver.settle(0)
    assert not inspector.refused_pairs and not inspector.find_unprotected_pairs()
    driver.engine.set_lost(frozenset(), frozenset())
    assert driver.settle(0).served_pairs == set(ALL_PAIRS)


def test_lost_standby_is_replaced(driver: EngineDriver) -> None:
    standby = int(driver.settle().backup_parents[0, 1])
    driver.engine.set_lost(frozenset([standby]), frozenset())
    inspector = driver.settle(0)
    assert standby not in inspector.backup_parents[:, [1, 2, 3]]
    assert not inspector.find_unprotected_pairs()


@pytest.mark.parametrize(("nodes", "trunks"), [([1, 2, 3, 4], []), ([], [(0, 1)]), ([5, 6, 7, 8], [(1, 3)])])
def test_lost_site_or_trunk_is_bypassed_at_once(
    driver: EngineDriver, nodes: list[int], trunks: list[tuple[int, int]]
) -> None:
    driver.engine.set_lost(frozenset(nodes), frozenset(trunks))
    assert driver.settle(0).refused_pairs == (
        {pair for pair in ALL_PAIRS if pair[1] <= 4} if trunks == [(0, 1)] else set()
    )


def test_lost_origin_makes_its_channels_unreachable_until_it_returns(driver: EngineDriver) -> None:
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    driver.settle(0)
    assert driver.get_refusal_reasons() == dict.fromkeys(ALL_PAIRS, "unreachable")
    driver.engine.set_lost(frozenset(), frozenset())
    driver.engine.register_origin(ORIGIN, 77)
    assert not driver.settle(0).refused_pairs
    assert driver.plan.origin_starts == {ORIGIN: OriginStart(77, driver.plan.epoch)}


def test_lost_origin_keeps_its_trees_for_a_minute_although_its_viewers_end(driver: EngineDriver) -> None:
    old_paths = driver.settle().paths
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    driver.run_for(1)
    driver.set_viewers(ALL_PAIRS, 0)
    driver.run_for(40)
    inspector = PlanInspector(driver.plan, ALL_PAIRS)
    assert inspector.paths == old_paths and all(map(inspector.can_admit, inspector.link_channels))
    driver.run_for(25)
    assert ORIGIN not in driver.plan.links["source"][driver.plan.links["limit_kbps"] > 0]


def test_drained_relay_keeps_its_viewers_and_its_old_limits_during_the_move(driver: EngineDriver) -> None:
    old_inspector = driver.settle()
    relay = min(get_relays(old_inspector) - {ORIGIN})
    send_report(driver, relay, is_draining=True)
    inspector = driver.settle(0)
    assert relay not in get_relays(inspector) and not inspector.refused_pairs
    for key, channels in old_inspector.link_channels.items():
        assert inspector.get_required_kbps(key, channels) <= inspector.links[key].limit_kbps


def test_drained_trunk_and_site_carry_no_transit(driver: EngineDriver) -> None:
    driver.engine.set_directives(Directives(drained_trunks=frozenset([(1, 2)])))
    assert (1, 2) not in get_site_pairs(driver.settle())
    driver.engine.set_directives(Directives(drained_nodes=frozenset([1, 2, 3, 4])))
    inspector = driver.settle()
    assert not get_relays(inspector) & {1, 2, 3, 4} and not inspector.refused_pairs


def test_audience_event_is_reserved_before_it_starts_and_released_after_it_ends(driver: EngineDriver) -> None:
    driver.set_viewers(ALL_PAIRS, 0)
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 2, (1, 6, 11), 900, 200.0, 300.0),)))
    event_pairs = [(2, 1), (2, 6), (2, 11)]
    for time_s, is_reserved in [(100, False), (190, True), (340, False)]:
        driver.run_for(time_s - driver.now_s)
        assert (driver.results[-1].statistics.branch_count > 0) == is_reserved
        if is_reserved:
            assert len(validate_plan(driver.plan, event_pairs).served_pairs) == 3


def test_replay_rate_is_reserved_within_the_capacity_only_while_it_is_reported() -> None:
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1, capacity_mbps=6)]), [(0, 1)])
    driver.settle()
    steady_kbps = driver.plan.links["reserved_kbps"].tolist()
    for requests, expected_kbps in (({1: (5000, 0, 0)}, [5000]), ({1: (90_000, 0, 0)}, [6000]), ({}, steady_kbps)):
        send_report(driver, ORIGIN, rate_requests=requests)
        driver.settle()
        assert driver.plan.links["reserved_kbps"].tolist() == pytest.approx(expected_kbps, abs=1)


def test_replay_on_a_full_trunk_takes_the_join_headroom_of_other_links_until_it_ends() -> None:
    topology = create_topology([4], [create_trunk(0, 1, capacity_mbps=3)], map(create_channel, range(3)))
    driver = EngineDriver(topology, [(0, 1), (0, 2)])
    inspector = driver.settle()
    relay = inspector.paths[0, 1][-2]
    send_report(driver, ORIGIN, rate_requests={relay: (0, 10_000, 0)})
    replaying_inspector = driver.settle(0.1)
    assert replaying_inspector.links[ORIGIN, relay].limit_kbps > 1.5 * inspector.links[ORIGIN, relay].limit_kbps
    assert not replaying_inspector.find_unprotected_pairs()
    send_report(driver, ORIGIN)
    assert driver.settle().links == inspector.links


def test_stream_that_outgrows_one_trunk_loses_only_the_edges_behind_it() -> None:
    topology = create_topology([1, 1], [create_trunk(0, 1), create_trunk(1, 2, capacity_mbps=3)])
    driver = EngineDriver(topology, [(0, 1), (0, 2)])
    driver.settle()
    for mean_kbps, expected_pairs in ((4000.0, {(0, 1)}), (2000.0, {(0, 1), (0, 2)})):
        send_report(driver, ORIGIN, descriptors={0: Descriptor(mean_kbps, 240.0, 50.0)})
        assert driver.settle().served_pairs == expected_pairs
        assert driver.plan.get_descriptor(0).mean_kbps == mean_kbps


def test_link_of_a_lost_sender_is_deleted_only_after_its_bucket_has_refilled(driver: EngineDriver) -> None:
    key = max(driver.settle().link_channels)
    refill_duration_s = BURST_DURATION_S + BURST_SIZE_BYTES / (125 * get_limits(driver.plan)[key])
    driver.engine.set_lost(frozenset([key[0]]), frozenset())
    driver.run_for(0.6, is_acknowledging=False)
    send_report(driver, key[1], closed_sources=[key[0]])
    driver.run_for(0.95 * refill_duration_s, is_acknowledging=False)
    assert key in get_limits(driver.plan)
    driver.run_for(1, is_acknowledging=False)
    assert key not in get_limits(driver.plan)


def test_reservation_follows_admitted_channels_that_have_grown() -> None:
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1)]), [(0, 1)])
    limit_kbps = get_limits(driver.settle().plan)[ORIGIN, 1]
    send_report(driver, ORIGIN, excess_kbps={1: 2 * limit_kbps})
    driver.run_for(1, is_acknowledging=False)
    assert driver.plan.links[["limit_kbps", "reserved_kbps"]].tolist() == [(limit_kbps, 2 * limit_kbps)]


def test_queue_stays_long_if_capacity_cannot_cover_unreported_joins_with_a_shorter_one() -> None:
    channels = [create_channel(0), create_channel(1, bitrate_kbps=64, delay_bound_ms=100)]
    for capacity_mbps, is_shortened in ((1.5, False), (100, True)):
        driver = EngineDriver(
            create_topology([1], [create_trunk(0, 1, capacity_mbps=capacity_mbps)], channels), [(0, 1)]
        )
        old_delay_ms = driver.settle().links[ORIGIN, 1].queue_delay_ms
        driver.set_viewers([(1, 1)], 1)
        inspector = driver.settle()
        assert not inspector.refused_pairs
        assert (inspector.links[ORIGIN, 1].queue_delay_ms < old_delay_ms) == is_shortened


def test_floor_is_reserved_only_while_it_is_reported() -> None:
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1)]), [(0, 1)])
    old_limit = get_limits(driver.settle().plan)[ORIGIN, 1]
    send_report(driver, ORIGIN, floor_kbps={1: 3 * old_limit})
    assert get_limits(driver.settle(0.1).plan)[ORIGIN, 1] >= 3 * old_limit
    send_report(driver, ORIGIN)
    assert get_limits(driver.settle(31).plan)[ORIGIN, 1] == old_limit


def test_topology_change_keeps_the_routes_and_serves_additions(driver: EngineDriver) -> None:
    old_paths, topology = driver.settle().paths, driver.plan.topology
    nodes, channels = (
        (*topology.nodes, Node("new", 2, "edge", 100.0)),
        (*topology.channels, create_channel(CHANNEL_COUNT)),
    )
    driver.engine.set_topology(msgspec.structs.replace(topology, nodes=nodes, channels=channels))
    driver.set_viewers([(CHANNEL_COUNT, 13), (0, 13)], 1)
    inspector = driver.settle(0)
    assert not inspector.refused_pairs and old_paths.items() < inspector.paths.items()


def test_removed_trunk_is_vacated_and_released(driver: EngineDriver) -> None:
    trunks = tuple(trunk for trunk in driver.plan.topology.trunks if (trunk.source_site, trunk.target_site) != (1, 2))
    driver.engine.set_topology(msgspec.structs.replace(driver.plan.topology, trunks=trunks))
    inspector = driver.settle()
    assert not inspector.refused_pairs
    assert not [key for key in inspector.links if key[0] in range(1, 5) and key[1] in range(5, 9)]


def test_new_leader_moves_nothing(driver: EngineDriver) -> None:
    successor = EngineDriver(driver.plan, ALL_PAIRS)
    successor.engine.request_epoch()
    assert successor.settle().paths == driver.settle().paths
    assert np.array_equal(successor.plan.routes, driver.plan.routes)


def test_new_leader_serves_an_edge_that_returned_before_its_first_plan(driver: EngineDriver) -> None:
    driver.engine.set_lost(frozenset([ALL_PAIRS[-1][1]]), frozenset())
    driver.run_for(3)
    successor = EngineDriver(driver.plan, ALL_PAIRS)
    successor.engine.acknowledge_epoch(driver.plan.epoch)
    successor.engine.set_lost(frozenset(), frozenset())
    assert successor.settle(0).served_pairs == set(ALL_PAIRS)


def test_new_leader_keeps_routes_and_limits_of_unreported_nodes(driver: EngineDriver) -> None:
    successor = EngineDriver(driver.plan)
    successor.run_for(100, is_acknowledging=False)
    assert validate_plan(successor.plan, ALL_PAIRS).paths == PlanInspector(driver.plan, ALL_PAIRS).paths
    assert all(get_limits(successor.plan)[key] >= limit for key, limit in get_limits(driver.plan).items())


@pytest.mark.parametrize("fraction", [0.0, 0.02])
def test_full_plan_respects_the_move_limit(fraction: float) -> None:
    scenario = load_scenario("curlew-300")
    pairs = scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    driver = EngineDriver(scenario.topology, pairs, PlannerSettings(max_moved_fraction=fraction))
    driver.settle(0)
    driver.set_viewers(pairs[::2], 0)
    full_plans = [result.statistics for result in driver.run_for(65) if result.statistics.is_full]
    assert len(full_plans) == 2
    for statistics in full_plans:
        assert (statistics.moved_branch_count > 0) == (fraction > 0)
        assert statistics.moved_branch_count <= fraction * statistics.branch_count + 1
        assert statistics.moved_trunk_branch_count <= fraction * statistics.trunk_branch_count + 1


def test_new_viewer_never_displaces_an_admitted_one() -> None:
    topology = create_topology([2], [create_trunk(0, 1, capacity_mbps=1.5)], [create_channel(0), create_channel(1)])
    driver = EngineDriver(topology, [(0, 1)])
    driver.settle()
    driver.set_viewers([(1, 1), (1, 2)], 1000, is_blocked=True)
    assert driver.settle(65).served_pairs == {(0, 1)}
    driver.set_viewers([(0, 1)], 0)
    assert driver.settle().served_pairs == {(1, 1), (1, 2)}


def test_live_channel_moves_to_free_capacity_before_a_refusal() -> None:
    trunks = [create_trunk(0, 2, 0.1, capacity_mbps=1.9), create_trunk(0, 1, 1, 30), create_trunk(1, 2, 1, 30)]
    topology = create_topology([1, 1], trunks, [create_channel(0), create_channel(1, delay_bound_ms=40)])
    driver = EngineDriver(topology, [(0, 2)])
    assert driver.settle().paths == {(0, 2): [2, ORIGIN]}
    driver.set_viewers([(1, 2)], 1, is_blocked=True)
    assert driver.settle(1.0).paths == {(0, 2): [2, 1, ORIGIN], (1, 2): [2, ORIGIN]}
    assert not any(len(result.plan.refusals) for result in driver.results)


def test_planned_pair_that_stays_blocked_gets_more_headroom(driver: EngineDriver) -> None:
    path = driver.settle().paths[0, 12]
    old_limit = get_limits(driver.plan)[path[1], 12]
    send_report(driver, 12, blocked_channels=[0])
    driver.run_for(0.7)
    assert get_limits(driver.plan)[path[1], 12] > old_limit + 900


def test_blocked_pairs_of_one_channel_widen_a_common_link_once(driver: EngineDriver) -> None:
    key = tuple(driver.settle().paths[0, 12][:-3:-1])
    old_limit = get_limits(driver.plan)[key]
    for edge in range(1, 13):
        send_report(driver, edge, blocked_channels=[0])
    driver.run_for(0.7)
    assert 900 < get_limits(driver.plan)[key] - old_limit < 1100


def test_first_epoch_for_a_blocked_pair_also_admits_a_racing_join() -> None:
    topology = create_topology([3], [create_trunk(0, 1)], map(create_channel, range(3)))
    driver = EngineDriver(topology, [(0, 1)], PlannerSettings(join_horizon_s=0))
    driver.settle()
    driver.set_viewers([(1, 1)], 1, is_blocked=True)
    inspector = driver.settle(0.05)
    path = inspector.paths[1, 1]
    assert all(inspector.can_admit((source, target), [2]) for target, source in pairwise(path))


def report_slow_links(driver: EngineDriver, keys: list[tuple[int, int]]) -> None:
    for target in {target for _, target in keys}:
        send_report(driver, target, slow_sources_ms={source: 350.0 for source, other in keys if other == target})


def test_branches_leave_a_slow_relay(driver: EngineDriver) -> None:
    inspector = driver.settle()
    relay = min(get_relays(inspector) - {ORIGIN})
    report_slow_links(driver, [key for key in inspector.link_channels if key[0] == relay])
    assert relay in get_relays(driver.settle(2))
    inspector = driver.settle(3)
    assert relay not in get_relays(inspector) and not inspector.refused_pairs


def test_branches_leave_a_slow_trunk(driver: EngineDriver) -> None:
    report_slow_links(driver, [key for key in driver.settle().link_channels if key[0] in range(1, 5) and key[1] > 4])
    inspector = driver.settle(5)
    assert (1, 2) not in get_site_pairs(inspector) and not inspector.refused_pairs


def test_report_with_unknown_indexes_is_ignored(driver: EngineDriver) -> None:
    driver.settle()
    bad_indexes = {-1: 1, 70_000: 1}
    send_report(driver, 99, viewer_counts={0: 1})
    send_report(driver, ORIGIN, viewer_counts={0: 1}, descriptors={0: Descriptor(float("nan"), 1.0, 0.0)})
    send_report(driver, 1, viewer_counts=bad_indexes, excess_kbps=bad_indexes, slow_sources_ms=bad_indexes)
    send_report(driver, 2, blocked_channels=list(bad_indexes), closed_sources=list(bad_indexes))
    assert driver.run_for(10) == []
