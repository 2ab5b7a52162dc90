"""Fixed seeds of the search.

Any change of the product or of a library changes a seed's timing, and with it which known issues it meets. So no test
lists violations by seed. A violation passes only if the run had the trigger of a known issue with that effect.
"""

import pytest

from relaytree.model.scenario import SLOWDOWN_ACTIONS
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.search.runs import FEATURES, draw_run, select_excluded_features
from relaytree.testbed.virtual_time.launcher import run_on_virtual_time
from tests.support.cluster import assert_passed

LATE_KINDS = {Kind.DELAY, Kind.KEYFRAME_DELAY}
UNSERVED_KINDS = {Kind.INTERRUPTION, Kind.FEASIBLE_REFUSAL, Kind.SLOW_HEAL}
EFFECT_DURATION_S = 5.0  # After the end of a fault or an operation.
MIN_LONG_DELAY_MS = 30
MAX_FULL_CAPACITY_FACTOR = 10  # Times the summed mean rate of all channels.


def find_known_kinds(run, time_s):
    """Return the kinds of violation that the known issues can cause in `run` at `time_s`."""
    scenario, topology = run.scenario, run.scenario.topology
    actions = {
        each.action
        for each in (*scenario.faults, *scenario.operations)
        if each.time_s <= time_s <= each.time_s + each.duration_s + EFFECT_DURATION_S
        and not each.target.startswith("planner:")
    }
    has_fault = not actions.isdisjoint((*FEATURES["faults"], "terminate"))
    has_backup = any(channel.backup_origin is not None for channel in topology.channels)
    total_mbps = sum(channel.bitrate_kbps for channel in topology.channels) / 1000
    kinds = set()
    if run.conditions.has_slow_start:  # VT7, FA5
        kinds |= LATE_KINDS | UNSERVED_KINDS | {Kind.GAP}
    if not actions.isdisjoint(SLOWDOWN_ACTIONS):  # VT8, D5, TH3, K26, E6, C1
        kinds |= LATE_KINDS | UNSERVED_KINDS | {Kind.GAP, Kind.STALL, Kind.SLOW_ANSWER}
    if has_backup and (has_fault or not actions.isdisjoint(("drain", "swap_origins"))):  # SW2 to SW4, VT3, VT6, VT9
        kinds |= LATE_KINDS | UNSERVED_KINDS | {Kind.GAP}
    if has_fault and any(trunk.delay_ms >= MIN_LONG_DELAY_MS for trunk in topology.trunks):  # VT4, CJ2, DA4
        kinds |= UNSERVED_KINDS
    if any(trunk.capacity_mbps < MAX_FULL_CAPACITY_FACTOR * total_mbps for trunk in topology.trunks):  # K10, J4, C1
        kinds |= LATE_KINDS | UNSERVED_KINDS
    return kinds


def select_unknown_violations(run, violations):
    return [violation for violation in violations if violation.kind not in find_known_kinds(run, violation.time_s)]


@pytest.mark.parametrize("seed", range(1, 17))
def test_faults_and_operations_cause_only_known_issues(tmp_path, seed):
    run = draw_run(seed, 30)
    assert select_unknown_violations(run, run_on_virtual_time(run, tmp_path).report.violations) == []


@pytest.mark.parametrize("seed", range(1, 7))
def test_crashes_pauses_and_cuts_on_ample_trunks_keep_every_promise(tmp_path, seed):
    run = draw_run(seed, 20, select_excluded_features(["faults"], ["traits", *SLOWDOWN_ACTIONS]))
    assert_passed(run_on_virtual_time(run, tmp_path).report)


@pytest.mark.parametrize("seed", range(1, 9))
def test_operations_on_ample_trunks_keep_every_promise(tmp_path, seed):
    run = draw_run(seed, 20, select_excluded_features(["operations"], ["traits"]))
    assert_passed(run_on_virtual_time(run, tmp_path).report)


def test_violation_without_the_trigger_of_a_known_issue_is_unknown():
    run = draw_run(1, 30, select_excluded_features(["throttle"], ["traits"]))
    fault = next(fault for fault in run.scenario.faults if not fault.target.startswith("planner:"))
    earlier, later = ([Violation(kind, fault.time_s + offset_s, "", "") for kind in Kind] for offset_s in (-0.01, 0.01))
    assert select_unknown_violations(run, earlier) == earlier
    unknown_kinds = {violation.kind for violation in select_unknown_violations(run, later)}
    assert Kind.DELAY not in unknown_kinds
    assert {Kind.ORDER, Kind.SILENT_LATENESS, Kind.WRONG_ANSWER, Kind.STALE_BACKLOG, Kind.BYTE_LIMIT} <= unknown_kinds


def assert_seeds_lack_kinds(directory, seeds, kinds):
    """Each seed shows the same issue, so a change of timing that hides it in one does not pass the test."""
    for seed in seeds:
        report = run_on_virtual_time(draw_run(seed, 30), directory / str(seed)).report
        assert [violation for violation in report.violations if violation.kind in kinds] == []


@pytest.mark.xfail(reason="VT8", strict=True, raises=AssertionError)
def test_gap_marker_comes_within_two_seconds_of_the_throttle_of_an_origin(tmp_path):
    assert_seeds_lack_kinds(tmp_path, [80298, 70094, 80252], {Kind.GAP})


@pytest.mark.xfail(reason="C1", strict=True, raises=AssertionError)
def test_resume_is_served_two_seconds_after_a_heal(tmp_path):
    assert_seeds_lack_kinds(tmp_path, [80296, 70020, 80292, 70007], {Kind.FEASIBLE_REFUSAL, Kind.SLOW_HEAL})


@pytest.mark.xfail(reason="SE1", strict=True, raises=AssertionError)
def test_new_seeds_keep_every_promise(tmp_path):
    assert_seeds_lack_kinds(tmp_path, [9180, 9124, 9155, 9054, 9096, 9002, 9024, 9181], set(Kind))
