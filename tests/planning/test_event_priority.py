"""An audience event never takes the capacity of an admitted viewer, and keeps its own."""

import math
import random

import pytest
from msgspec.structs import replace

from relaytree.model.directives import AudienceEvent, Directives
from tests.support.plan_validation import validate_plan
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


@pytest.mark.parametrize("change", ["price", "leader"])
def test_unserved_edges_of_an_event_displace_no_viewer_when_the_routes_are_restored(change: str) -> None:
    trunks = (create_trunk(0, 1, capacity_mbps=1.8), create_trunk(0, 2), create_trunk(0, 3))
    topology = create_topology([3, 3, 3], trunks, map(create_channel, range(2)))
    driver = EngineDriver(topology, [(1, 2)])
    driver.set_viewers([(0, 4)], 500)
    driver.settle()
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, tuple(range(1, 10)), 9, 0, math.inf),)))
    driver.settle()
    event_paths = validate_plan(driver.plan, [(0, 7), (0, 8), (0, 9)]).paths
    if change == "price":
        driver.engine.set_topology(replace(topology, trunks=(trunks[0], create_trunk(0, 2, 0.2), trunks[2])))
    else:
        driver = EngineDriver(driver.plan, driver.pairs)
        driver.set_viewers([(0, 4)], 500)
    assert not any(len(result.plan.refusals) for result in driver.run_for(5))
    assert validate_plan(driver.plan, event_paths).paths == event_paths


def test_confirmed_event_has_its_capacity_after_a_join_before_its_lead_time() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(2)))
    driver = EngineDriver(topology)
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, (1,), 9, 100, math.inf),)))
    driver.settle()
    driver.set_viewers([(1, 1)], 1, is_blocked=True)
    driver.settle(100)
    driver.set_viewers([(0, 1)], 9, is_blocked=True)
    assert (0, 1) in driver.settle().served_pairs


@pytest.mark.parametrize("seed", range(6))
def test_event_keeps_its_capacity_through_joins_leaders_and_price_changes(seed: int) -> None:
    generator, edges = random.Random(seed), (1, 2, 3, 4)
    trunks = [create_trunk(0, 1, capacity_mbps=generator.choice([8, 30])), create_trunk(1, 2, capacity_mbps=25)]
    topology = create_topology([2, 2], trunks, map(create_channel, range(60)))
    driver = EngineDriver(topology, [(1, 1)])
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, edges, 9, 1000, math.inf),)))
    served_pairs = set(driver.settle().served_pairs)
    for _ in range(6):
        pairs = {(generator.randrange(1, 60), generator.choice(edges)) for _ in range(generator.choice([3, 100]))}
        driver.set_viewers(pairs, 500, is_blocked=True)
        driver.settle(10)
        if generator.random() < 0.5:
            driver = EngineDriver(driver.plan, driver.pairs)
        else:
            trunks[0] = replace(trunks[0], price_per_mbps=generator.random())
            driver.engine.set_topology(replace(topology, trunks=tuple(trunks)))
        assert served_pairs <= (served_pairs := set(driver.settle(10).served_pairs))
    driver.engine.set_unix_time_offset(1000)
    driver.set_viewers([(0, edge) for edge in edges], 1, is_blocked=True)
    assert served_pairs | {(0, edge) for edge in edges} <= set(driver.settle().served_pairs) < driver.pairs


@pytest.mark.parametrize("start_time_s", [30, 100])
def test_viewers_of_an_unconfirmed_event_do_not_keep_a_trunk_from_a_later_confirmed_one(start_time_s: int) -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(2)))
    earlier = AudienceEvent("earlier", 1, (1,), 9, start_time_s, 200, unconfirmed_edges=(1,))
    driver = EngineDriver(topology)
    driver.engine.set_directives(Directives(events=(AudienceEvent("later", 0, (1,), 9, 300, 400), earlier)))
    driver.settle(start_time_s - 30)
    driver.set_viewers([(1, 1)], 500, is_blocked=True)
    assert not driver.settle(300 - driver.now_s).served_pairs
    driver.set_viewers([(0, 1)], 9, is_blocked=True)
    assert (0, 1) in driver.settle().served_pairs


@pytest.mark.parametrize("unconfirmed_edges", [(), (1,)])
def test_successive_events_share_a_trunk_before_a_waiting_viewer(unconfirmed_edges: tuple) -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(3)))
    later = AudienceEvent("later", 0, (1,), 9, 300, 400, unconfirmed_edges=unconfirmed_edges)
    events = later, AudienceEvent("earlier", 1, (1,), 9, 100, 200)
    driver = EngineDriver(topology)
    for count in (1, 2):
        driver.engine.set_directives(Directives(events=events[:count]))
        driver.settle()
    driver.set_viewers([(2, 1)], 500, is_blocked=True)
    for event in reversed(events):
        driver.settle(event.start_time_s - driver.now_s)
        driver.set_viewers([(event.channel, 1)], 9, is_blocked=True)
        assert (event.channel, 1) in driver.settle().served_pairs
        driver.set_viewers([(event.channel, 1)], 0)


@pytest.mark.xfail(reason="D13", strict=True, raises=AssertionError)
def test_viewer_uses_the_idle_capacity_of_an_event_that_is_a_week_away() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(2)))
    driver = EngineDriver(topology)
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, (1,), 9, 7 * 86400, math.inf),)))
    driver.settle()
    driver.set_viewers([(1, 1)], 1, is_blocked=True)
    assert (1, 1) in driver.settle().served_pairs


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize(("event_edge", "lost_nodes"), [(1, {1}), (3, {3})])
def test_event_has_its_capacity_after_a_restart_of_its_edge(event_edge, lost_nodes, has_new_leader) -> None:
    trunks = [create_trunk(0, 1, capacity_mbps=1.8), create_trunk(1, 2)]
    driver = EngineDriver(create_topology([2, 1], trunks, map(create_channel, range(2))))
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, (event_edge,), 9, 0, math.inf),)))
    driver.settle()
    driver.set_viewers([(1, 2)], 500, is_blocked=True)
    assert not driver.settle().served_pairs
    driver.engine.set_lost(frozenset(lost_nodes), frozenset())
    driver.settle(40)
    if has_new_leader:
        driver = EngineDriver(driver.plan, driver.pairs)
        driver.settle(10)
    driver.engine.set_lost(frozenset(), frozenset())
    driver.settle(10)
    driver.set_viewers([(0, event_edge)], 9, is_blocked=True)
    assert set(driver.settle().served_pairs) == {(0, event_edge)}


@pytest.mark.parametrize("change", ["none", "leader", "price"])
@pytest.mark.parametrize(("lost_nodes", "lost_trunks"), [([4], []), ([3], []), ([], [(1, 3), (2, 3)])])
def test_event_keeps_its_last_path_while_its_site_is_unreachable(lost_nodes, lost_trunks, change: str) -> None:
    """CC2. The path through site 2 is the fastest and cheapest one, but holds no channel."""
    trunks = [create_trunk(0, 1, capacity_mbps=1.8), create_trunk(1, 3), create_trunk(3, 4)]
    trunks += [replace(create_trunk(*sites, 0.01, capacity_mbps=0.5), delay_ms=1.0) for sites in ((0, 2), (2, 3))]
    driver = EngineDriver(topology := create_topology([1, 1, 1, 1], trunks, map(create_channel, range(2))))
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, (4,), 9, 1000, math.inf),)))
    driver.settle()
    driver.set_viewers([(1, 1)], 500, is_blocked=True)
    assert not driver.settle().served_pairs
    driver.engine.set_lost(frozenset(lost_nodes), frozenset(lost_trunks))
    driver.settle(40)
    for price in (0.2, 0.3):
        if change == "leader":
            driver = EngineDriver(driver.plan, driver.pairs)
        elif change == "price":
            driver.engine.set_topology(replace(topology, trunks=(*trunks[:2], create_trunk(3, 4, price), *trunks[3:])))
        assert not driver.settle(10).served_pairs
    driver.engine.set_lost(frozenset(), frozenset())
    driver.settle(10)
    driver.set_viewers([(0, 4)], 9, is_blocked=True)
    assert set(driver.settle().served_pairs) == {(0, 4)}


def test_event_precedes_a_waiting_viewer_when_the_only_trunk_returns() -> None:
    driver = EngineDriver(create_topology([2], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(2))))
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, (1,), 9, 0, math.inf),)))
    driver.settle()
    driver.set_viewers([(1, 2)], 500, is_blocked=True)
    for lost_trunks in ([(0, 1)], []):
        driver.engine.set_lost(frozenset(), frozenset(lost_trunks))
        driver.settle(10)
    driver.set_viewers([(0, 1)], 9, is_blocked=True)
    assert set(driver.settle().served_pairs) == {(0, 1)}
