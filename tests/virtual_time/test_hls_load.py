"""The test bed's HLS viewers under faults, and the checker's rules for them."""

from dataclasses import replace
from itertools import pairwise

import msgspec
import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Operation
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.hls import check_hls_viewers
from relaytree.testbed.checker.violations import Kind
from relaytree.testbed.history.clients import HlsFailure
from relaytree.testbed.history.manifest import AppliedFault, AppliedOperation, LoadSettings
from relaytree.testbed.history.run import read_run_history
from tests.support.cluster import assert_passed
from tests.support.hls import sources
from tests.support.virtual_time import simulate_scenario

RELAY, FIRST_EDGE, SECOND_EDGE = 2, 4, 5
NEWS = 1


def simulate(directory, duration_s, faults=()):
    """Return the history of a run in which two edges have an HLS viewer of the news channel."""
    rows = [(0, 0, RELAY, 1), (0, NEWS, FIRST_EDGE, 1), (0, NEWS, SECOND_EDGE, 1)]
    scenario = replace(sources.create_scenario(), demand=np.array(rows, DEMAND_DTYPE), faults=tuple(faults))
    assert_passed(simulate_scenario(scenario, directory, duration_s, load=LoadSettings(hls_share=0.5))[0])
    return read_run_history(directory)


def list_viewers(history):
    return sorted(
        (viewer for worker in history.workers.values() for viewer in worker.hls_viewers), key=lambda viewer: viewer.edge
    )


def test_viewers_continue_through_faults(tmp_path):
    faults = [
        Fault(10, "kill", "node:edge-1", 6),
        Fault(22, "pause", "node:edge-2", 4),
        Fault(32, "kill", "node:origin-1", 20),
    ]
    history = simulate(tmp_path, 42, faults)
    first, second = list_viewers(history)
    assert len(first.sessions) == 1 and len({part.edge for part in first.parts}) == 2
    assert any(part.is_gap for part in second.parts)
    for viewer in (first, second):
        assert len({part.discontinuity_index for part in viewer.parts if part.frames}) == 2
        assert viewer.parts[-1].list_time_s > history.manifest.end_time_s - 1


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    simulate(directory := tmp_path_factory.mktemp("hls"), 14)
    return directory


def corrupt_frame(viewer):
    viewer.parts[-9].frames[1] = viewer.parts[-9].frames[1][0], 0


def change_bytes(viewer):
    viewer.parts[-9].checksum ^= 1


def drop_frame(viewer):
    del viewer.parts[-9].frames[1]


def repeat_part(viewer):
    viewer.parts.insert(-9, viewer.parts[-9])


def mark_gap(viewer):
    viewer.parts[-9].is_gap, viewer.parts[-9].frames = True, []


def stop_early(viewer):
    del viewer.parts[-12:]


def delay_parts(viewer):
    for part in viewer.parts[-9:]:
        part.list_time_s += 0.6


def refuse_request(viewer):
    viewer.failures.append(HlsFailure(viewer.end_time_s - 1, viewer.edge, 429, "rate_limit"))


@pytest.mark.parametrize(
    ("damage", "expected_kind"),
    [
        (corrupt_frame, Kind.PAYLOAD),
        (change_bytes, Kind.NUMBERING),
        (drop_frame, Kind.GAP),
        (repeat_part, Kind.ORDER),
        (mark_gap, Kind.GAP),
        (stop_early, Kind.STALL),
        (delay_parts, Kind.DELAY),
        (refuse_request, Kind.WRONG_ANSWER),
    ],
)
def test_checker_finds_damaged_history(run_directory, damage, expected_kind):
    history = read_run_history(run_directory)
    damage(list_viewers(history)[0])
    assert {violation.kind for violation in check_hls_viewers(Observations(history))} == {expected_kind}


def refuse_for_capacity(viewer):
    viewer.failures.append(HlsFailure(viewer.end_time_s - 1, viewer.edge, 503, "capacity"))


def fail_request(viewer):
    viewer.failures.append(HlsFailure(viewer.end_time_s - 1, viewer.edge, 404, "not_found"))


def check_with_fault(history, action, target, age_s):
    """Return the kinds of violation if `target` had a fault or an operation `age_s` before the run's end."""
    times_s, (kind, name) = (history.manifest.end_time_s - age_s + each for each in (0, 0.1)), target.split(":")
    if action == "drain":
        operations = (AppliedOperation(action, target, *times_s),)
        history = replace(history, manifest=msgspec.structs.replace(history.manifest, operations=operations))
    else:
        history.faults.append(AppliedFault(action, target, *times_s, **{f"{kind}s": (name,)}))
    return {violation.kind for violation in check_hls_viewers(Observations(history))}


@pytest.mark.parametrize(
    ("damage", "expected_kind"),
    [
        (mark_gap, Kind.GAP),
        (stop_early, Kind.STALL),
        (delay_parts, Kind.DELAY),
        (refuse_for_capacity, Kind.FEASIBLE_REFUSAL),
        (fail_request, Kind.WRONG_ANSWER),
    ],
)
@pytest.mark.parametrize(
    ("action", "target", "age_s", "is_excused"),
    [
        pytest.param("pause", "node:origin-1", 2, True, id="fault upstream"),
        pytest.param("pause", "node:origin-1", 8, False, id="earlier fault upstream"),
        pytest.param("pause", "node:origin-2", 2, False, id="fault elsewhere"),
        pytest.param("pause", "planner:planner-1", 2, False, id="planner fault"),
        pytest.param("drain", "node:origin-2", 2, False, id="operation"),
    ],
)
def test_only_a_recent_fault_upstream_excuses_damage(
    run_directory, damage, expected_kind, action, target, age_s, is_excused
):
    history = read_run_history(run_directory)
    damage(list_viewers(history)[0])
    assert check_with_fault(history, action, target, age_s) == (set() if is_excused else {expected_kind})


@pytest.mark.parametrize(("wait_s", "expected_kinds"), [(1.9, set()), (2.2, {Kind.SLOW_ANSWER})])
def test_session_of_a_running_publication_starts_within_two_seconds(run_directory, wait_s, expected_kinds):
    history = read_run_history(run_directory)
    viewer = list_viewers(history)[0]
    del viewer.parts[:-3]
    viewer.start_time_s = viewer.parts[0].list_time_s - wait_s
    assert {violation.kind for violation in check_hls_viewers(Observations(history))} == expected_kinds


@pytest.mark.xfail(reason="U4", strict=True, raises=AssertionError)
def test_session_of_a_new_publication_is_answered_within_two_seconds(run_directory):
    viewer = list_viewers(read_run_history(run_directory))[0]
    answer_times_s = [viewer.sessions[0][0], *(failure.time_s for failure in viewer.failures)]
    assert min(answer_times_s) <= viewer.start_time_s + 2


@pytest.mark.xfail(reason="SW5", strict=True, raises=AssertionError)
def test_switchover_between_equal_feeds_omits_no_picture(tmp_path):
    demand = np.array([(0, 0, RELAY, 1), (0, NEWS, FIRST_EDGE, 1)], DEMAND_DTYPE)
    scenario = replace(
        sources.create_scenario(), demand=demand, operations=(Operation(5, "swap_origins", "channel:news", 6),)
    )
    simulate_scenario(scenario, tmp_path, 11, load=LoadSettings(hls_share=0.5))
    history = read_run_history(tmp_path)
    publication, (viewer,) = Observations(history).publications[NEWS], list_viewers(history)
    numbers = [number for part in viewer.parts for number, _ in part.frames]
    if not publication.is_backup[numbers[-1]]:
        pytest.fail("the channel did not change its origin")
    assert max(publication.count_frames_between(*pair) for pair in pairwise(numbers)) <= 1
