"""Histories that break a promise, and that the checker does not reject yet."""

import pytest
from msgspec.structs import replace

from relaytree.testbed.history.manifest import CpuWait
from relaytree.testbed.report import create_report


@pytest.mark.xfail(reason="C6, K38", strict=True)
def test_without_planners_an_unrelated_fault_excuses_no_refusal(history):
    history.add_fault("pause", "planner:all", 5, 10)
    history.add_fault("cut", "trunk:east/west", 6, 1)
    history.refuse("east-1", 10).request.channel = history.add_channel("film")
    assert "feasible_refusal" in history.check()


@pytest.mark.xfail(reason="C8", strict=True)
def test_slow_edge_may_not_stall_silently_for_eight_seconds(history):
    history.add_fault("slow", "node:east-2", 5, 12, level=0.2)
    history.east.hold_frames(6, 14)
    assert "stall" in history.check()


@pytest.mark.xfail(reason="C9", strict=True)
def test_refusal_of_video_is_rejected_beside_a_trunk_with_six_times_its_rate(history):
    history.manifest = replace(history.manifest, load=replace(history.manifest.load, kind="vbr"))
    trunks = tuple(replace(trunk, capacity_mbps=26) for trunk in history.topology.trunks)
    history.topology = replace(history.topology, trunks=trunks)
    history.refuse("east-1", 10).request.channel = history.add_channel("film", bitrate_kbps=4000)
    assert "feasible_refusal" in history.check()


@pytest.mark.xfail(reason="C10", strict=True)
def test_short_cut_of_the_other_path_does_not_excuse_the_rest_of_a_slowdown(history):
    history.add_fault("throttle", "trunk:source/east", 2, 17, level=0.5)
    history.add_fault("cut", "trunk:east/west", 3, 0.1)
    history.east.hold_frames(13.2, 14.5)
    assert "delay" in history.check()


@pytest.mark.xfail(reason="K40", strict=True)
def test_run_that_loses_frames_while_only_its_nodes_wait_for_a_cpu_is_failed(history):
    """The timers of the load and the emulators are on time, as when the nodes' own retries saturate the CPUs."""
    history.manifest = replace(history.manifest, peak_cpu_wait=CpuWait(0.8, history.manifest.start_time_s + 10))
    history.west.lose_frames(10.5, 11)
    assert create_report(history.write()).verdict == "failed"
