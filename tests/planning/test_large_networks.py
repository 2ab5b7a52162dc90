"""The code paths of large networks, on small ones."""

from dataclasses import replace
from itertools import pairwise
from unittest import mock

import msgspec
import numpy as np
import pytest

from relaytree.model.node_plan import BACKUP_SOURCE
from relaytree.model.plan import compute_parents
from relaytree.model.plan_delta import compute_snapshot, encode_delta
from relaytree.planning import engine, planner
from relaytree.planning.bill import compute_bill
from relaytree.planning.capacity import reservations
from relaytree.planning.jit import parallel
from relaytree.planning.protection import failure_spare
from relaytree.planning.routing import router, tree_editor
from relaytree.planning.routing.congestion import CongestionResolver
from relaytree.planning.tables import network, route_tables
from relaytree.planning.tables.state import STALE
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.plan_validation import validate_plan
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


def plan_growth_and_failure() -> EngineDriver:
    scenario = load_scenario("curlew-300")
    driver = EngineDriver(scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist())
    driver.settle(0)
    driver.set_viewers(scenario.get_demand_at(60)[["channel", "edge"]].tolist(), 1)
    assert driver.settle(65).served_pairs == driver.pairs
    driver.engine.set_lost(frozenset([int(np.bincount(driver.plan.links["source"]).argmax())]), frozenset())
    driver.run_for(1)
    assert len(driver.plan.refusals) == 0
    return driver


def enable_groups(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tree_editor, "_GROUP_COUNT", 25)


def test_plans_do_not_depend_on_thread_count(monkeypatch: pytest.MonkeyPatch) -> None:
    enable_groups(monkeypatch)
    monkeypatch.setattr(network, "_MIN_ROUTES_PER_THREAD", 1)
    monkeypatch.setattr(failure_spare, "_MIN_PARALLEL_BRANCH_COUNT", 1)
    monkeypatch.setattr(route_tables, "_MIN_PARALLEL_CHANNEL_COUNT", 1)
    monkeypatch.setattr(reservations, "_MIN_LINKS_PER_THREAD", 1)
    snapshots = set()
    for thread_count in (1, 3, 8):
        monkeypatch.setattr(parallel, "THREAD_COUNT", thread_count)
        snapshots.add(encode_delta(compute_snapshot(plan_growth_and_failure().plan)))
    assert len(snapshots) == 1


def test_proposed_relays_cost_about_as_much_as_sequential_ones(monkeypatch: pytest.MonkeyPatch) -> None:
    sequential_plan = plan_growth_and_failure().plan
    enable_groups(monkeypatch)
    plan = plan_growth_and_failure().plan
    assert not np.array_equal(plan.routes, sequential_plan.routes)
    assert (
        compute_bill(plan.topology, plan.links).total < 1.05 * compute_bill(plan.topology, sequential_plan.links).total
    )


def test_incremental_epochs_leave_the_branches_of_a_whole_admission() -> None:
    scenario, rng = load_scenario("curlew-300"), np.random.default_rng(1)
    pairs = scenario.get_demand_at(100)[["channel", "edge"]].tolist()
    driver = EngineDriver(scenario.topology, pairs[::2])
    for _ in range(10):
        driver.settle(2)
        successor = EngineDriver(driver.plan, driver.pairs)  # It admits every route of the saved plan.
        successor.engine.request_epoch()
        statistics, expected = driver.results[-1].statistics, successor.run_for(0)[0].statistics
        assert statistics.branch_count == expected.branch_count
        assert statistics.trunk_branch_count == expected.trunk_branch_count
        for viewer_count in (0, 1):
            driver.set_viewers([pairs[row] for row in rng.permutation(len(pairs))[:200]], viewer_count)
    assert driver.settle(2).served_pairs == driver.pairs


def test_channels_that_overflow_a_trunk_are_rerouted_together() -> None:
    trunks = [create_trunk(0, 1, 0.1, capacity_mbps=50), create_trunk(0, 2, 1.0), create_trunk(2, 1, 1.0)]
    topology = create_topology([2, 2], trunks, map(create_channel, range(600)))
    driver = EngineDriver(topology, [(channel, 1) for channel in range(600)])
    reroute = CongestionResolver._reroute_channel
    with mock.patch.object(CongestionResolver, "_reroute_channel", autospec=True, side_effect=reroute) as spy:
        assert driver.settle(0).served_pairs == driver.pairs
    assert spy.call_count < 60


def test_large_surge_is_settled_in_several_epochs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(router, "_SURGE_BRANCH_COUNTS", (500, 500))
    scenario = load_scenario("curlew-300")
    pairs = scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    driver = EngineDriver(scenario.topology, pairs[::20])
    driver.settle(0)
    driver.set_viewers(pairs, 1)
    assert sum(result.statistics.moved_branch_count > 0 for result in driver.run_for(10)) > 2
    assert driver.settle(0).served_pairs == driver.pairs


def test_large_plan_sizes_its_headroom_in_an_epoch_of_its_own(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(engine, "_EPOCH_SIZING_BUDGET", 0)
    topology = create_topology([4], [create_trunk(0, 1)], map(create_channel, range(10)))
    driver = EngineDriver(topology, [(0, 1)])
    driver.settle(0)
    driver.set_viewers([(channel, edge) for channel in range(10) for edge in (1, 2, 3)], 1)
    first, second, *_ = driver.run_for(2)
    assert "demand" in first.statistics.causes and "headroom" in second.statistics.causes
    assert second.link_components_kbps[:, 2].sum() > first.link_components_kbps[:, 2].sum()


def test_large_plan_lowers_its_limits_with_the_next_sizing(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(engine, "_EPOCH_SIZING_BUDGET", 0)
    topology = create_topology([4], [create_trunk(0, 1)], map(create_channel, range(10)))
    driver = EngineDriver(topology, [(channel, edge) for channel in range(10) for edge in (1, 2, 3)])
    old_kbps = driver.settle(10).plan.links["reserved_kbps"].sum()
    driver.set_viewers([(channel, edge) for channel in range(2, 10) for edge in (1, 2, 3)], 0)
    assert driver.settle(3).plan.links["reserved_kbps"].sum() < 0.9 * old_kbps


def create_half_served_network() -> tuple[EngineDriver, list[tuple[int, int]]]:
    """Return a driver whose plan serves every second pair, and the other pairs."""
    scenario = load_scenario("curlew-300")
    pairs = scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    driver = EngineDriver(scenario.topology, pairs[::2])
    driver.settle(0)
    return driver, pairs[1::2]


@pytest.mark.parametrize("branches_per_step", [1000, planner.BRANCHES_PER_SIZING_STEP])
def test_blocked_joins_starve_neither_headroom_nor_full_plan(
    monkeypatch: pytest.MonkeyPatch, branches_per_step: int
) -> None:
    monkeypatch.setattr(engine, "_EPOCH_SIZING_BUDGET", 0)
    monkeypatch.setattr(planner, "BRANCHES_PER_SIZING_STEP", branches_per_step)
    (driver, other_pairs), results = create_half_served_network(), []
    for step, pair in enumerate(other_pairs[-200:], 1):
        driver.set_viewers([pair], 1, is_blocked=True)
        results.append(driver.engine.compute_plan(0.25 * step))
        driver.engine.acknowledge_epoch(driver.plan.epoch)
    assert all(first or second for first, second in pairwise(results))
    assert any("headroom" in result.statistics.causes for result in results[:40] if result)
    assert sum(result.statistics.is_full for result in results if result) == 1
    driver.now_s = 50
    assert driver.settle().served_pairs == driver.pairs


def test_failure_spare_does_not_depend_on_step_count(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(engine, "_EPOCH_SIZING_BUDGET", 0)
    tables = set()
    for branches_per_step in (planner.BRANCHES_PER_SIZING_STEP, 1000):
        monkeypatch.setattr(planner, "BRANCHES_PER_SIZING_STEP", branches_per_step)
        driver, other_pairs = create_half_served_network()
        driver.set_viewers(other_pairs, 1)
        *_, result = driver.run_for(2)
        tables.add(result.link_components_kbps[:, 2].tobytes())
    assert len(tables) == 1


@pytest.mark.parametrize("step_count", [1, 3, 5, 7])
def test_loss_between_sizing_steps_leaves_every_pair_protected(
    monkeypatch: pytest.MonkeyPatch, step_count: int
) -> None:
    monkeypatch.setattr(engine, "_EPOCH_SIZING_BUDGET", 0)
    monkeypatch.setattr(planner, "BRANCHES_PER_SIZING_STEP", 1500)
    driver, other_pairs = create_half_served_network()
    driver.set_viewers(other_pairs, 1)
    driver.engine.compute_plan(1)
    assert not any(driver.engine.compute_plan(1) for _ in range(step_count))
    standbys = np.unique(driver.plan.routes[:, 0, BACKUP_SOURCE])
    nodes = driver.plan.topology.nodes
    standby = next(node for node in standbys.tolist() if node < len(nodes) and nodes[node].role == "edge")
    driver.engine.set_lost(frozenset([standby]), frozenset())
    driver.now_s = 1
    assert not driver.settle(1).find_unprotected_pairs()


def test_incremental_epochs_leave_the_routes_of_a_whole_encoding() -> None:
    driver = plan_growth_and_failure()
    pairs, rng = sorted(driver.pairs), np.random.default_rng(1)
    stages, channels = driver.engine._planner, np.arange(len(driver.plan.topology.channels))
    for _ in range(20):
        for viewer_count in (0, 1):
            driver.set_viewers([pairs[row] for row in rng.permutation(len(pairs))[:200]], viewer_count)
        driver.run_for(1)
        driver.engine.set_lost(frozenset(pairs[row][1] for row in rng.integers(len(pairs), size=3)), frozenset())
        driver.run_for(1)
        stages.network.state.route_states[:] = STALE
        stages.editor.complete_routes(channels)
        routes, local_trees = route_tables.encode_routes(stages.network.state, driver.plan, channels.astype(np.int32))
        expected = replace(driver.plan, routes=routes, local_trees=local_trees)
        for is_backup in (False, True):
            assert np.array_equal(*(compute_parents(plan, channels, is_backup) for plan in (driver.plan, expected)))


def test_chain_of_sites_with_deep_local_trees_is_served() -> None:
    """Each site needs three local hops, and the bound does not allow for those of the sites before it."""
    trunks = [create_trunk(site, site + 1) for site in range(6)]
    egress_mbps = dict.fromkeys(range(1, 181), 4.3)
    topology = create_topology([30] * 6, trunks, [create_channel(delay_bound_ms=130)], egress_mbps)
    driver = EngineDriver(topology, [(0, edge) for edge in range(1, 181)])
    assert driver.settle(0).served_pairs == driver.pairs


def test_channels_above_the_limit_of_an_epoch_take_turns_by_priority(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(engine, "_MAX_SERVED_CHANNEL_COUNT", 2)
    channels = [*map(create_channel, range(4)), msgspec.structs.replace(create_channel(4), priority=1)]
    driver = EngineDriver(create_topology([3], [create_trunk(0, 1)], channels))
    driver.settle()
    driver.set_viewers([(channel, 1) for channel in range(5)], 1, is_blocked=True)
    statistics = driver.engine.compute_plan(driver.now_s).statistics
    assert (statistics.pending_channel_count, statistics.refused_pair_count) == (3, 0)
    validate_plan(driver.plan, [(0, 1), (4, 1)])
    driver.set_viewers([(0, 2)], 1)
    driver.engine.compute_plan(driver.now_s + 0.05)
    validate_plan(driver.plan, [(1, 1), (2, 1)])
    driver.now_s += 0.05
    assert driver.settle(0.5).served_pairs == driver.pairs
