"""Joins that leave the standby plane at a channel's first site instead of at its origin."""

import random
from itertools import product

import msgspec
import numpy as np
import pytest

from relaytree.model.directives import Directives
from relaytree.model.plan import compute_parents
from relaytree.planning.engine import PlanningEngine
from tests.planning.test_planner_outage import request_pairs, start_overlay
from tests.support.forwarding.overlay import DEFAULT_CHANNEL
from tests.support.planning import ORIGIN, EngineDriver, create_topology, create_trunk, create_video_descriptors

CHANNEL_COUNT, EDGES = 6, range(1, 13)
FIRST_STANDBY, ENTRY_STANDBY, ENTRY_EDGES = 4, 8, range(5, 9)


def create_driver(delay_bound_ms: float = 400.0, is_variable: bool = False, idle_count: int = 0) -> EngineDriver:
    """Site 1 watches all but the first `idle_count` channels, and the standby tree leaves the origin at site 2."""
    trunks = [create_trunk(0, 1, 1.0), create_trunk(0, 2, 1.1)]
    trunks += [create_trunk(*sites, 0.1) for sites in ((1, 2), (2, 1), (2, 3))]
    channels = [
        msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}", delay_bound_ms=delay_bound_ms)
        for index in range(CHANNEL_COUNT)
    ]
    pairs = [(channel, 1 + channel % 3) for channel in range(idle_count, CHANNEL_COUNT)] + [(5, 6), (5, 10)]
    driver = EngineDriver(create_topology([4, 4, 4], trunks, channels), pairs)
    if is_variable:
        driver.engine.set_descriptors(create_video_descriptors(driver.plan.topology))
    return driver


def test_origin_has_no_join_headroom_while_every_channel_is_watched() -> None:
    inspector = create_driver().settle(0)
    assert [edge for edge in ENTRY_EDGES if (ORIGIN, edge) in inspector.links] == [ENTRY_STANDBY]
    assert inspector.links[ORIGIN, ENTRY_STANDBY].join_limit_kbps == 0
    assert all(inspector.can_join(*pair) for pair in product(range(CHANNEL_COUNT), EDGES))


def test_channel_that_loses_its_last_viewer_joins_at_the_origin_again() -> None:
    driver = create_driver()
    driver.settle(0)
    driver.set_viewers([(0, 1)], 0)
    inspector = driver.settle(35)
    assert inspector.primary_parents[:2, ENTRY_STANDBY].tolist() == [ORIGIN, FIRST_STANDBY]
    assert all(inspector.can_join(0, edge) for edge in EDGES)


def test_channel_with_a_tight_bound_joins_at_the_origin() -> None:
    assert (create_driver(delay_bound_ms=150).settle(0).primary_parents[:5, ENTRY_STANDBY] == ORIGIN).all()


def test_joins_leave_a_drained_trunk() -> None:
    driver = create_driver()
    driver.settle(0)
    driver.engine.set_directives(Directives(drained_trunks=frozenset({(1, 2)})))
    inspector = driver.settle(35)
    assert (FIRST_STANDBY, ENTRY_STANDBY) not in inspector.links
    assert all(inspector.can_join(0, edge) for edge in EDGES)


def test_idle_variable_channels_join_over_a_link_that_has_traffic() -> None:
    inspector = create_driver(is_variable=True, idle_count=3).settle(0)
    thin_links = [key for key in inspector.links if key[0] == ORIGIN and key not in inspector.link_channels]
    assert thin_links == [(ORIGIN, ENTRY_STANDBY)]
    assert all(inspector.can_join(*pair) for pair in product(range(CHANNEL_COUNT), EDGES))


def test_new_leader_reserves_no_branch_for_idle_channels() -> None:
    driver = create_driver(is_variable=True, idle_count=3)
    driver.settle(0)
    engine = PlanningEngine(driver.plan)
    engine.request_epoch()
    result = engine.compute_plan(0.0)
    assert result.statistics.trunk_branch_count == driver.results[-1].statistics.trunk_branch_count
    assert (compute_parents(result.plan, np.arange(3)) == compute_parents(driver.plan, np.arange(3))).all()


@pytest.mark.parametrize("edge", [7, 11])
@pytest.mark.parametrize("failed_edge", [1, 2, 3, FIRST_STANDBY])
def test_idle_channel_joins_after_a_failure_in_its_first_site(failed_edge: int, edge: int) -> None:
    overlay = start_overlay(create_driver(is_variable=True, idle_count=3).settle(0))
    overlay.network.kill_process(failed_edge)
    overlay.network.run_for(1.0)
    assert list(request_pairs(overlay, [(0, edge)])) == [(0, edge)]


@pytest.mark.parametrize(("is_variable", "idle_count"), [(False, 0), (True, 0), (True, 3), (True, 5)])
@pytest.mark.parametrize("failed_edge", [1, 2, FIRST_STANDBY, 5, ENTRY_STANDBY, 12])
def test_joins_survive_the_failure_of_any_edge(failed_edge: int, is_variable: bool, idle_count: int) -> None:
    driver = create_driver(is_variable=is_variable, idle_count=idle_count)
    overlay = start_overlay(driver.settle(0))
    sinks = request_pairs(overlay, sorted(driver.pairs))
    cold_pairs = [pair for pair in product(range(CHANNEL_COUNT), EDGES) if pair not in sinks]
    sinks |= request_pairs(overlay, random.Random(failed_edge).sample(cold_pairs, len(cold_pairs)))
    assert {edge for _, edge in sinks} == set(EDGES)
    overlay.network.kill_process(failed_edge)
    overlay.network.run_for(3.0)
    assert [pair for pair, sink in sinks.items() if sink.refusal and pair[1] != failed_edge] == []
