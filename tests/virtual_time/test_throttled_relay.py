"""A throttled relay whose descendants have a free path."""

from dataclasses import replace

import msgspec
import pytest

from relaytree.testbed.checker.violations import Kind
from relaytree.testbed.search.runs import draw_run
from relaytree.testbed.virtual_time.launcher import run_on_virtual_time


@pytest.mark.xfail(reason="TH3", strict=True, raises=AssertionError)
def test_throttled_relay_ends_no_stream_that_has_a_free_path(tmp_path):
    run = draw_run(9075, 30)
    for seed in (2, 9075, 5, 1, 3, 4, 6, 7):  # A small change of timing can make one pass.
        settings = replace(run.settings, duration_s=9, load=msgspec.structs.replace(run.settings.load, seed=seed))
        report = run_on_virtual_time(replace(run, settings=settings), tmp_path / str(seed)).report
        assert Kind.INTERRUPTION not in report.violation_counts
