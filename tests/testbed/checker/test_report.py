import json
import re
import sys

import pytest
from msgspec.structs import replace

from relaytree.cli.main import main
from relaytree.testbed.history.manifest import CpuWait, ReportedBill
from relaytree.testbed.report import create_report
from tests.support.history import DELAY_S


def run_verify(directory, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["relaytree", "verify", str(directory)])
    with pytest.raises(SystemExit) as exit_info:
        main()
    return exit_info.value.code


def test_report_has_time_averaged_bill_and_viewer_statistics(history):
    history.save_epoch(2, 15, {("origin", "west-1"): 6000})
    history.add_fault("pause", "node:east-1", 5, 3)
    history.east.lose_frames(5, 6)
    create_report(history.write())

    report = json.loads((history.directory / "report.json").read_text())
    assert (report["verdict"], report["violations"]) == ("passed", [])
    # 2 Mbit/s at each of the prices 1, 2 and 0.1, and 4 Mbit/s more at price 2 for a quarter of the run.
    assert report["bill"] == pytest.approx({"total": 8.2, "origin": 8, "trunk": 0, "local": 0.2})
    assert report["time_series"]["bill"] == pytest.approx([6.2] * 15 + [14.2] * 5)
    assert report["lower_bound"] == pytest.approx(2.5)
    assert report["frame_count"] == len(history.east.frames) + len(history.west.frames)
    expected_counts = {"request_count": 2, "refusal_count": 0, "epoch_count": 1, "moved_branch_count": 2}
    assert {name: report[name] for name in expected_counts} == expected_counts
    assert report["gap_frame_count"] == report["time_series"]["gap_frame_count"][6] == 25
    assert report["worst_p99_delay_ms"] == pytest.approx(DELAY_S * 1000)
    assert report["p99_first_frame_ms"] == pytest.approx(70)
    assert report["max_stall_ms"] == pytest.approx(1040)
    expected_effect = {
        "downstream_pair_count": 1,
        "max_stall_ms": 1040,
        "lost_frame_count": 25,
        "next_epoch_ms": 10_000,
    }
    assert {name: report["faults"][0][name] for name in expected_effect} == pytest.approx(expected_effect)


@pytest.mark.parametrize(
    ("target", "field", "pair_count"),
    [("node:east-1", "downstream_pair_count", 1), ("node:origin", "cut_off_pair_count", 2)],
)
def test_fault_counts_each_pair_once_and_each_ended_stream(history, monkeypatch, capsys, target, field, pair_count):
    history.add_fault("pause", target, 5, 3)
    for viewing in (history.east, history.watch("east-2", 1), history.watch("east-2", 2)):
        viewing.end(5, 6)
    report = create_report(history.write())
    ended_count = report.faults[0].ended_stream_count + report.faults[0].cut_off_ended_stream_count
    assert (getattr(report.faults[0], field), ended_count) == (pair_count, 3)
    run_verify(history.directory, monkeypatch)
    assert "<th>ended streams</th>" in (history.directory / "report.html").read_text()
    assert re.search(rf"ended[\s\S]*pause {target} .* 3 +-", capsys.readouterr().out)


def test_verify_exits_with_0_for_valid_history(history, monkeypatch, capsys):
    assert run_verify(history.write(), monkeypatch) == 0
    assert "PASSED" in capsys.readouterr().out


def test_verify_exits_with_1_and_locates_violation(history, monkeypatch, capsys):
    history.west.lose_frames(5, 5.5)
    assert run_verify(history.write(), monkeypatch) == 1
    output = capsys.readouterr().out
    assert "t=5.500 s news at west-1: gap" in output
    assert "load/worker.json, request 1" in output


def test_overloaded_run_is_invalid_and_never_passed(history, monkeypatch):
    history.lag_samples.append((10, 1.0))
    assert run_verify(history.write(), monkeypatch) == 1
    assert json.loads((history.directory / "report.json").read_text())["verdict"] == "invalid"


@pytest.mark.parametrize(("cpu_time_ratio", "expected"), [(1.1, "invalid"), (3, "failed")])
def test_run_fails_if_the_nodes_own_work_saturates_the_machine(history, cpu_time_ratio, expected):
    peak = CpuWait(0.8, history.manifest.start_time_s + 10, cpu_time_ratio)
    history.manifest = replace(history.manifest, peak_cpu_wait=peak)
    history.west.lose_frames(10.5, 11)
    assert create_report(history.write()).verdict == expected


def test_run_is_invalid_if_a_surge_of_viewers_saturates_the_machine(history):
    history.manifest = replace(history.manifest, peak_cpu_wait=CpuWait(0.8, history.manifest.start_time_s + 17, 2))
    history.watch("east-1", 16)
    assert create_report(history.write()).verdict == "invalid"


def test_overload_does_not_hide_a_changed_payload(history):
    history.lag_samples.append((10, 1.0))
    history.west.frames[100].checksum += 1
    assert create_report(history.write()).verdict == "failed"


@pytest.mark.parametrize(("total", "expected"), [(6.2, set()), (6.0, {"capacity"})])
def test_leaders_bill_includes_every_reservation_of_its_epoch(history, total, expected):
    history.save_epoch(2, 10, {("origin", "east-1"): 5000})
    history.manifest = replace(history.manifest, reported_bills=(ReportedBill(1, total),))
    assert history.check() == expected


@pytest.mark.parametrize(("total", "expected"), [(6.2 + 2 * 1.5, set()), (6.2, {"capacity"})])
def test_leaders_bill_includes_the_unused_part_of_each_lease(history, total, expected):
    sites = [site.name for site in history.topology.sites]
    history.save_epoch(2, 10, leases=((sites[0], sites[1], 1.0), (sites[2], sites[1], 2000.0)))
    history.save_epoch(3, 11)
    history.manifest = replace(history.manifest, reported_bills=(ReportedBill(1, 6.2), ReportedBill(3, total)))
    assert history.check() == expected


def test_verify_exits_with_2_for_directory_without_run(tmp_path, monkeypatch):
    assert run_verify(tmp_path, monkeypatch) == 2


def test_verify_exits_with_2_for_other_format_version(history, monkeypatch, capsys):
    history.manifest = replace(history.manifest, format_version=99)
    assert run_verify(history.write(), monkeypatch) == 2
    assert "format version 99" in capsys.readouterr().err


def test_verify_exits_with_2_for_event_that_names_unknown_node(history, monkeypatch, capsys):
    history.subscribe("east-1", "north-1", 5)
    assert run_verify(history.write(), monkeypatch) == 2
    assert "north-1" in capsys.readouterr().err


def test_long_fault_is_not_charged_with_the_resumption_after_a_later_one(history):
    history.add_fault("pause", "planner:leader", 2, 17)
    history.add_fault("pause", "node:east-1", 8, 1)
    history.east.end(8, 9.5)
    history.resume(history.east, 12)
    assert [effect.lost_frame_count > 0 for effect in create_report(history.write()).faults] == [False, True]


def test_verdict_gives_share_without_live_video_and_explains_gaps_by_their_fault(history, monkeypatch, capsys):
    history.add_fault("kill", "node:east-2", 5, 4)
    history.add_fault("kill", "planner:leader", 10, 4)
    history.east.end(5, 5.01, "lost")
    history.resume(history.east, 9.9)
    assert run_verify(history.write(), monkeypatch) == 0
    output = " ".join(capsys.readouterr().out.split())
    assert "12.50% of the 40 requested pair-seconds had no live video" in output
    assert "124 frames in gaps: kill node:east-2 at 5.0 s" in output
    assert [effect.cut_off_pair_count for effect in create_report(history.directory).faults] == [1, 0]


def test_late_frames_are_no_live_video(history):
    assert create_report(history.write()).unserved_share == 0
    for frame in history.east.frames[history.east.get_index(10) :]:
        frame.time_s += 0.5
    assert create_report(history.write()).unserved_share == pytest.approx(0.25, abs=0.002)


def test_lower_bound_omits_a_viewer_while_it_is_refused(history):
    history.west.end(-0.5, 10, "refused")
    history.watch("west-1", 10)
    assert create_report(history.write()).lower_bound == pytest.approx((2.5 + 0.9) / 2, abs=0.1)
