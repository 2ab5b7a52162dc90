"""The failures that the search has found."""

from pathlib import Path

import pytest

from relaytree.testbed.checker.violations import Kind
from tests.support.cluster import assert_passed
from tests.support.virtual_time import play_stored_run

SCENARIO_DIRECTORY = Path(__file__).parent / "scenarios"
# The ID of each scenario's known issue, and the kinds of violation that it causes.
OPEN_ISSUES = {
    "relay-stop-beside-site-loss": ("VT3", {Kind.DELAY, Kind.KEYFRAME_DELAY, Kind.INTERRUPTION}),
    "origin-failover-beside-relay-faults": ("VT4", {Kind.INTERRUPTION, Kind.FEASIBLE_REFUSAL, Kind.SLOW_HEAL}),
}


def create_parameter(name):
    marks = (
        [pytest.mark.xfail(reason=OPEN_ISSUES[name][0], strict=True, raises=AssertionError)]
        if name in OPEN_ISSUES
        else []
    )
    return pytest.param(name, marks=marks)


@pytest.mark.parametrize("name", [create_parameter(path.name) for path in sorted(SCENARIO_DIRECTORY.iterdir())])
def test_stored_scenario_keeps_every_promise(tmp_path, name):
    report = play_stored_run(SCENARIO_DIRECTORY / name, tmp_path)
    if name in OPEN_ISSUES and (other_kinds := report.violation_counts.keys() - OPEN_ISSUES[name][1]):
        pytest.fail(f"the known issue does not explain {other_kinds}")
    assert_passed(report)
