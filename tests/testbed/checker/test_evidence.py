"""An incomplete history fails, and an overloaded run is invalid."""

import json

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Fault
from relaytree.testbed.history.clients import PublisherConnection
from relaytree.testbed.history.manifest import CpuWait
from tests.support.history import START_TIME_S, check_directory

EVIDENCE_FILES = [
    "events/east-1.jsonl",
    "events/planner-1.jsonl",
    "events/planner-3.jsonl",
    "load/worker.published",
    "load/worker.received",
    "links/emulator.bin",
    "lag/worker.bin",
    "lag/emulator.bin",
]


@pytest.mark.parametrize("name", [*EVIDENCE_FILES, "load/worker.json"])
def test_missing_file_fails(history, name):
    (history.write() / name).unlink()
    assert "missing_evidence" in check_directory(history.directory)


@pytest.mark.parametrize("name", EVIDENCE_FILES)
def test_empty_file_fails(history, name):
    (history.write() / name).write_bytes(b"")
    assert "missing_evidence" in check_directory(history.directory)


def test_link_records_that_stop_early_fail(history):
    history.link_records = [record for record in history.link_records if record[-1] < 15]
    assert history.check() == {"missing_evidence"}


def test_run_that_declares_no_emulator_needs_no_link_records(history):
    history.link_records, history.manifest = [], replace(history.manifest, has_link_records=False)
    assert history.check() == set()


def test_demand_that_was_not_played_to_its_end_fails(history):
    history.west.end(10, 10, "closed")
    assert history.check() == {"missing_evidence"}


def test_fault_that_was_not_applied_fails(history):
    history.scenario_faults.append(Fault(5, "kill", "relay:busiest", 1))
    assert history.check() == {"missing_evidence"}


def test_epoch_whose_reservations_were_not_logged_fails(history):
    history.save_epoch(3, 5)
    assert history.check() == {"missing_evidence"}


def test_frames_without_logged_subscription_fail(history):
    history.events = [event for event in history.events if event.child != "east-1"]
    assert history.check() == {"missing_evidence"}


@pytest.mark.parametrize(
    ("process", "interval_s", "expected"),
    [
        ("east-2", (5.06, 5.07), set()),
        ("east-2", (4.995, 5.07), set()),
        ("east-2", (4.995, 4.999), {"missing_evidence"}),
        ("east-1", (5.06, 5.07), {"missing_evidence"}),
    ],
)
def test_killed_edge_delivers_only_frames_sent_before_its_own_signal(history, process, interval_s, expected):
    """The last frame at east-2 is sent at 5 s, which is 10 ms after the start of the fault."""
    history.add_fault("kill", "node:east-2", 4.99, 30)
    history.set_signal_interval(process, *interval_s)
    history.east.end(5.06, 20, "lost")
    assert history.check() == expected


def test_faults_without_signal_intervals_are_accepted(history):
    history.add_fault("kill", "node:east-2", 5.06, 30)
    history.east.end(5.06, 20, "lost")
    path = history.write() / "faults.json"
    (fault,) = json.loads(path.read_text())
    del fault["signal_intervals_s"]
    path.write_text(json.dumps([fault]))
    assert check_directory(history.directory) == set()


def test_unexpected_process_exit_fails(history):
    history.manifest = replace(history.manifest, unexpected_exits=("east-1 exited with status 1",))
    assert history.check() == {"process_exit"}


def test_publisher_that_is_disconnected_without_fault_fails(history):
    history.connections.insert(0, PublisherConnection(0, 0, START_TIME_S - 9, START_TIME_S - 5, "HTTP 429"))
    assert history.check() == {"interruption"}


@pytest.mark.parametrize(
    ("lag_s", "sample_count", "expected"), [(0.3, 1, set()), (0.5, 1, {"overload"}), (0.15, 10, {"overload"})]
)
def test_scheduling_lag_makes_run_invalid(history, lag_s, sample_count, expected):
    history.lag_samples += [(10, lag_s)] * sample_count
    assert history.check() == expected


@pytest.mark.parametrize(("share", "expected"), [(0.59, set()), (0.61, {"overload"})])
def test_nodes_that_wait_for_a_cpu_make_run_invalid(history, share, expected):
    history.manifest = replace(history.manifest, peak_cpu_wait=CpuWait(share, history.manifest.start_time_s))
    assert history.check() == expected
