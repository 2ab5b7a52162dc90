"""The code paths of large networks, on a small one: threads, and relays that are proposed for groups of channels."""

import numpy as np
import pytest

from relaytree.model.plan_delta import compute_snapshot, encode_delta
from relaytree.planning import headroom, network, parallel, route_tables, tree_editor
from relaytree.planning.bill import compute_bill
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.planning import EngineDriver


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
