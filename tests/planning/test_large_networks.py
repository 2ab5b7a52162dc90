"""The code paths of large networks, on small ones."""

from unittest import mock

import numpy as np
import pytest

from relaytree.model.plan_delta import compute_snapshot, encode_delta
from relaytree.planning import engine, headroom, network, parallel, route_tables, router, tree_editor
from relaytree.planning.bill import compute_bill
from relaytree.planning.congestion import CongestionResolver
from relaytree.testbed.builtin_scenarios import load_scenario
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
    monkeypatch.setattr(tree_editor, "_MIN_GROUP_SIZE", 2)


def test_plans_do_not_depend_on_thread_count(monkeypatch: pytest.MonkeyPatch) -> None:
    enable_groups(monkeypatch)
    monkeypatch.setattr(network, "_MIN_ROUTES_PER_THREAD", 1)
    monkeypatch.setattr(headroom, "_MIN_PARALLEL_BRANCH_COUNT", 1)
    monkeypatch.setattr(route_tables, "_MIN_PARALLEL_CHANNEL_COUNT", 1)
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
    monkeypatch.setattr(router, "_MAX_SURGE_BRANCH_COUNT", 500)
    scenario = load_scenario("curlew-300")
    pairs = scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    driver = EngineDriver(scenario.topology, pairs[::20])
    driver.settle(0)
    driver.set_viewers(pairs, 1)
    assert sum("surge" in result.statistics.causes for result in driver.run_for(10)) > 2
    assert driver.settle(0).served_pairs == driver.pairs


def test_large_plan_sizes_its_headroom_in_an_epoch_of_its_own(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(engine, "_LARGE_BRANCH_COUNT", 0)
    topology = create_topology([4], [create_trunk(0, 1)], map(create_channel, range(10)))
    driver = EngineDriver(topology, [(0, 1)])
    driver.settle(0)
    driver.set_viewers([(channel, edge) for channel in range(10) for edge in (1, 2, 3)], 1)
    first, second, *_ = driver.run_for(2)
    assert "demand" in first.statistics.causes and "headroom" in second.statistics.causes
    assert second.link_components_kbps[:, 2].sum() > first.link_components_kbps[:, 2].sum()
