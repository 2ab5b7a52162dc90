"""The checker follows a steered viewer across edges."""

import dataclasses

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Operation
from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.report import create_report
from tests.support.history import NODES, START_TIME_S, check_directory


@pytest.fixture
def history(history):
    history.manifest = replace(history.manifest, load=LoadSettings(is_steered=True))
    return history


def add_redirected_viewer(history, source, target, time_s, wait_s=0.01):
    redirect = history.watch(source, time_s)
    redirect.end(time_s, time_s + wait_s, "redirected")
    redirect.request.status = 307
    viewing = history.watch(target, time_s + wait_s, is_retry=True)
    viewing.request.demand_edge = NODES.index(source)
    return viewing


def add_failover(history, resume_time_s):
    """Kill east-2 at 5 s. Its viewer resumes at east-1, which replays what it missed."""
    history.add_fault("kill", "node:east-2", 5, 100)
    history.east.end(5.03, 5.03, "lost")
    viewing = history.watch("east-1", 4.98, history.east.frames[-1].sequence, is_retry=True)
    viewing.request.start_time_s, viewing.request.demand_edge = START_TIME_S + resume_time_s, NODES.index("east-2")
    viewing.hold_frames(5, resume_time_s + 0.01)
    return viewing


@pytest.mark.parametrize(("resume_time_s", "expected"), [(5.3, set()), (7.1, {"viewer_failover"})])
def test_viewer_of_dead_edge_is_live_at_another_within_two_seconds(history, resume_time_s, expected):
    add_failover(history, resume_time_s)
    assert history.check() == expected


@pytest.mark.parametrize(
    ("stall_time_s", "resume_time_s", "is_late"),
    [(6, 7.8, False), (6, 8.0, True), (4.5, 7.1, True), (3, 7.1, True), (7.05, 7.1, True)],
)
def test_failover_deadline_waits_only_for_a_stall_that_spans_it(history, stall_time_s, resume_time_s, is_late):
    add_failover(history, resume_time_s)
    directory, stall = history.write() / "scenario", Operation(stall_time_s, "stall", "channel:news", 1.5)
    write_scenario(dataclasses.replace(read_scenario(directory), operations=(stall,)), directory)
    assert ("viewer_failover" in check_directory(history.directory)) == is_late


def test_viewer_of_dead_edge_loses_no_frame(history):
    add_failover(history, 5.3).lose_frames(5, 5.32)
    assert "viewer_failover" in history.check()


def test_frame_that_two_edges_deliver_to_one_viewer_is_rejected(history):
    viewing = add_failover(history, 5.3)
    viewing.frames.insert(0, dataclasses.replace(history.east.frames[-1], time_s=5.31))
    assert history.check() == {"order"}


@pytest.mark.parametrize(("target", "expected"), [("east-2", set()), ("west-1", {"wrong_answer"})])
def test_redirect_stays_in_the_site(history, target, expected):
    add_redirected_viewer(history, "east-1", target, 5)
    assert history.check() == expected


@pytest.mark.parametrize(("time_s", "expected"), [(6, set()), (8, {"wrong_answer"})])
def test_redirects_avoid_a_dead_edge_after_two_seconds(history, time_s, expected):
    add_failover(history, 5.3)
    viewing = add_redirected_viewer(history, "east-1", "east-2", time_s)
    viewing.end(time_s, time_s + 0.02, "lost")
    viewing.request.status = None
    assert history.check() == expected


def test_time_to_the_first_frame_includes_the_redirect(history):
    viewing = add_redirected_viewer(history, "east-1", "east-2", 5, wait_s=1)
    del viewing.frames[:30]
    assert history.check() == {"slow_answer"}


def test_report_counts_an_arrival_and_a_pairs_frame_once(history):
    add_redirected_viewer(history, "east-1", "east-2", 5)
    report = create_report(history.write())
    assert (report.request_count, report.retry_count, report.redirected_request_count) == (3, 0, 1)
    assert (report.pair_count, report.frame_count) == (2, len(history.east.frames) + len(history.west.frames))
