"""A throttled relay whose descendants have a free path."""

from dataclasses import replace

import pytest

from relaytree.testbed.checker.violations import Kind
from relaytree.testbed.search.runs import draw_run
from relaytree.testbed.virtual_time.launcher import run_on_virtual_time


@pytest.mark.xfail(reason="TH3", strict=False, raises=AssertionError)  # Small changes of timing can make it pass.
def test_repair_at_a_parent_behind_the_same_throttled_relay_ends_no_stream(tmp_path):
    run = draw_run(9075, 30)
    report = run_on_virtual_time(replace(run, settings=replace(run.settings, duration_s=9)), tmp_path).report
    assert Kind.INTERRUPTION not in report.violation_counts
