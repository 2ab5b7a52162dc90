"""The retention of a slow trunk continues across `apply` and a change of leader."""

import pytest
from msgspec.structs import replace

from relaytree.model.plan_delta import compute_delta
from relaytree.model.reports import NodeReport
from relaytree.planning.availability.slow_links import CONFIRMATION_TIME_S, MIN_RETENTION_S
from relaytree.planning.engine import PlanningEngine
from tests.planning.test_lagging_links import count_slow_resources
from tests.support.planning import EngineDriver, create_topology, create_trunk


def start_driver():
    driver = EngineDriver(create_topology([1, 1], [create_trunk(0, 1), create_trunk(1, 2)]), [(0, 1), (0, 2)])
    driver.settle()
    return driver


def report_slow_trunk(driver):
    driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch, slow_sources_ms={1: 500.0}))
    driver.run_for(CONFIRMATION_TIME_S + 0.1)
    driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch))


def report_probe(driver, is_fast):
    driver.engine.record_delay_results(dict.fromkeys(driver.engine.find_delayed_paths(), is_fast))
    driver.run_for(0.2)


def test_probe_ends_a_retention_unless_only_the_absence_of_load_explains_it():
    driver = start_driver()
    report_slow_trunk(driver)
    report_probe(driver, is_fast=False)
    assert driver.get_refusal_reasons() == {(0, 2): "delay"}
    report_probe(driver, is_fast=True)
    assert not driver.get_refusal_reasons()
    report_slow_trunk(driver)
    report_probe(driver, is_fast=True)
    assert driver.get_refusal_reasons()
    driver.run_for(CONFIRMATION_TIME_S)
    for is_fast in (False, True):
        report_probe(driver, is_fast)
    assert not driver.get_refusal_reasons()


def apply_topology(driver):
    driver.engine.set_topology(replace(driver.plan.topology))


def replace_leader(driver, clock_error_s=0.0):
    driver.engine = PlanningEngine(driver.plan)
    driver.engine.set_unix_time_offset(clock_error_s - 5000.0)
    driver.now_s = driver.now_s % 5000.0 + 5000.0  # Another host has another monotonic clock.
    driver.set_viewers(driver.pairs, 1)


def measure_refusal_duration_s(driver, replace_planner, replacement_times_s):
    for elapsed_s in range(100):
        if not driver.get_refusal_reasons():
            break
        if elapsed_s in replacement_times_s:
            replace_planner(driver)
        driver.run_for(1.0)
    return elapsed_s


@pytest.mark.parametrize("replace_planner", [apply_topology, replace_leader])
def test_new_planner_neither_extends_nor_shortens_a_retention(replace_planner):
    driver = start_driver()
    for expected_s in (MIN_RETENTION_S, 2 * MIN_RETENTION_S):
        report_slow_trunk(driver)
        assert measure_refusal_duration_s(driver, replace_planner, (10, 20)) == expected_s
        replace_planner(driver)
        driver.settle()


@pytest.mark.parametrize(("clock_error_s", "expected_s"), [(-3600.0, 10 + MIN_RETENTION_S), (3600.0, 12)])
def test_wrong_wall_clock_has_a_bounded_effect(clock_error_s, expected_s):
    driver = start_driver()
    report_slow_trunk(driver)
    duration_s = measure_refusal_duration_s(driver, lambda each: replace_leader(each, clock_error_s), (10,))
    assert duration_s == pytest.approx(expected_s, abs=1)


def test_follower_adopts_a_renewed_retention():
    leader = start_driver()
    leader.engine.handle_report(NodeReport(2, 1, leader.plan.epoch, lagging_sources=(1,)))
    leader.run_for(5.0)
    follower = EngineDriver(leader.plan, leader.pairs)
    follower.engine.acknowledge_epoch(leader.plan.epoch)
    assert follower.engine.follow_plan(leader.plan, [], leader.now_s)
    plans = [leader.plan, *(result.plan for result in leader.run_for(MIN_RETENTION_S))]
    assert follower.engine.follow_plan(leader.plan, list(map(compute_delta, plans, plans[1:])), leader.now_s)
    follower.now_s = leader.now_s
    for duration_s, expected_count in ((MIN_RETENTION_S - 6, 1), (2.0, 0)):
        follower.run_for(duration_s)
        assert count_slow_resources(follower.plan) == expected_count
