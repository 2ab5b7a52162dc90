"""Faults under load on real processes. The checker judges every run against all promises."""

import asyncio
import dataclasses
import json

import msgspec
import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, SLOWDOWN_ACTIONS, Fault, Scenario
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.faults.random_schedule import generate_faults
from relaytree.testbed.faults.targets import find_busiest_relay, find_planner
from relaytree.testbed.history.manifest import LoadSettings, read_applied_faults
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.run import ActiveRun
from relaytree.testbed.video.settings import VideoKind
from tests.support.cluster import assert_passed, create_scenario, run_command, run_scenario

RELAY_ACTIONS = ("kill", "pause", "isolate")
LOADS = {kind.value: LoadSettings(kind=kind, warm_up_s=1) for kind in (VideoKind.PERIODIC, VideoKind.VBR)}


# Steering leaves about 40 of the 99 pairs.
@pytest.mark.parametrize(
    ("options", "min_frame_count"),
    [((), 40_000), (("--video", "periodic", "--no-steering"), 100_000)],
    ids=["default", "direct"],
)
def test_demo_passes_with_its_faults(tmp_path, options, min_frame_count):
    result = run_command("demo", *options, "--output-directory", tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["violations"] == []
    assert [fault["action"] for fault in report["faults"]] == ["kill", "kill", "cut"]
    assert report["frame_count"] > min_frame_count
    assert json.loads((tmp_path / "run.json").read_text())["reported_bills"]
    assert run_command("verify", tmp_path).returncode == 0


@pytest.mark.parametrize("video", LOADS)
async def test_relay_is_killed_paused_and_isolated(tmp_path, video):
    faults = tuple(Fault(3 + 5 * index, action, "relay:busiest", 2.5) for index, action in enumerate(RELAY_ACTIONS))
    report = await run_scenario(create_scenario(faults=faults), tmp_path, duration_s=18, load=LOADS[video])
    assert_passed(report)
    assert [effect.downstream_pair_count > 0 for effect in report.faults] == [True] * 3
    assert [effect.ended_stream_count for effect in report.faults] == [0] * 3
    assert report.faults[0].lost_frame_count == 0


@pytest.mark.parametrize("action", RELAY_ACTIONS)
@pytest.mark.parametrize("video", LOADS)
async def test_relay_fails_and_viewers_join_while_every_planner_is_stopped(tmp_path, action, video):
    """One more edge joins each channel after the planners have stopped, and then the busiest relay fails."""
    faults = (Fault(1.5, "pause", "planner:all", None), Fault(4, action, "relay:busiest", None))
    scenario = create_scenario(faults=faults)
    initial_rows = scenario.get_demand_at(0)
    initial_rows["time_s"] = 0
    joins = []
    for channel in range(len(scenario.topology.channels)):
        watching_edges = initial_rows["edge"][initial_rows["channel"] == channel]
        watching_sites = {scenario.topology.nodes[edge].site for edge in watching_edges}
        nodes = enumerate(scenario.topology.nodes)
        edges = [edge for edge, node in nodes if node.site in watching_sites and edge not in watching_edges]
        joins += [(2.5, channel, edge, 1) for edge in edges[-1:]]
    assert len(joins) >= 2
    demand = np.concatenate([initial_rows, np.array(joins, DEMAND_DTYPE)])
    report = await run_scenario(Scenario(scenario.topology, demand, faults), tmp_path, duration_s=7, load=LOADS[video])
    assert_passed(report)
    assert report.time_series.request_count[2] == len(joins)
    assert report.time_series.refusal_count[:4] == [0] * 4
    assert report.faults[1].downstream_pair_count > 0
    assert report.faults[1].ended_stream_count == 0
    assert action != "kill" or report.faults[1].lost_frame_count == 0


async def test_site_of_the_leader_and_then_a_trunk_in_use_are_lost(tmp_path):
    async def inject_faults(run: ActiveRun) -> None:
        sites = {process.name: process.site for process in run.cluster.file.processes}
        for time_s, action in ((2, "isolate"), (8, "kill")):
            await sleep_until(run.start_time_s + time_s)
            leader = await find_planner(run.cluster, "leader")
            fault = await run.injector.apply_fault(action, f"site:{sites[leader]}")
            await asyncio.sleep(3)
            await run.injector.undo_fault(fault)
        await sleep_until(run.start_time_s + 15)
        statuses = await run.cluster.fetch_statuses(node.name for node in run.cluster.topology.nodes)
        trunks = [
            f"trunk:{sites[parent]}/{sites[name]}"
            for name, status in statuses.items()
            for channel in status["channels"].values()
            for parent in channel["parents"]
            if sites[parent] != sites[name]
        ]
        await run.injector.apply_fault("cut", max(trunks, key=trunks.count))

    report = await run_scenario(create_scenario(), tmp_path, 18, inject_faults)
    assert_passed(report)
    assert [effect.action for effect in report.faults] == ["isolate", "kill", "cut"]
    assert report.faults[2].downstream_pair_count > 0
    kill = read_applied_faults(tmp_path)[1]
    assert set(kill.signal_intervals_s) >= {*kill.nodes, *kill.planners}
    for first_time_s, last_time_s in kill.signal_intervals_s.values():
        assert kill.start_time_s <= first_time_s <= last_time_s < kill.end_time_s


async def test_site_that_cut_trunks_separate_from_the_planners_gets_epochs_through_a_neighbor(tmp_path):
    """Houston keeps only its trunks from the origin sites. Later one of its edges restarts."""
    cuts = tuple(Fault(3, "cut", f"trunk:{site}/houston", None) for site in ("chicago", "dallas"))
    scenario = create_scenario(faults=(*cuts, Fault(6, "kill", "node:houston-001", 0.5)))
    report = await run_scenario(scenario, tmp_path, duration_s=11)
    assert_passed(report)
    assert sum(effect.downstream_pair_count for effect in report.faults[:2]) > 0
    assert [effect.ended_stream_count for effect in report.faults[:2]] == [0, 0]


@pytest.mark.parametrize("action", ["kill", "pause"])
async def test_relay_and_the_backup_of_its_child_fail_together(tmp_path, action):
    async def inject_faults(run: ActiveRun) -> None:
        await sleep_until(run.start_time_s + 3)
        relay = await find_busiest_relay(run.cluster)
        edges = [process.name for process in run.cluster.file.select_processes("edge")]
        backups = [
            channel["backup_parent"]
            for status in (await run.cluster.fetch_statuses(edges)).values()
            for channel in status["channels"].values()
            if channel["parents"] == [relay] and channel["backup_parent"] in set(edges) - {relay}
        ]
        for name in (relay, max(backups, key=backups.count)):
            await run.injector.apply_fault(action, f"node:{name}")

    report = await run_scenario(create_scenario(), tmp_path, 7, inject_faults)
    assert_passed(report)
    assert report.faults[0].downstream_pair_count > 0


async def test_origin_and_edge_restart_and_their_viewers_resume(tmp_path):
    scenario = create_scenario()
    first_row = scenario.demand[0]
    origin = scenario.topology.nodes[scenario.topology.channels[first_row["channel"]].origin].name
    faults = (
        Fault(1, "kill", f"node:{origin}", 0.5),
        Fault(5, "kill", f"node:{scenario.topology.nodes[first_row['edge']].name}", 0.5),
        Fault(8, "pause", f"node:{origin}", 3),
    )
    report = await run_scenario(dataclasses.replace(scenario, faults=faults), tmp_path, duration_s=14)
    assert_passed(report)
    assert [effect.cut_off_pair_count > 0 for effect in report.faults] == [True] * 3
    assert report.retry_count > 0


@pytest.mark.parametrize(
    ("video", "excluded_actions"),
    [("periodic", SLOWDOWN_ACTIONS), ("vbr", ())],
    ids=["without slowdowns", "with slowdowns"],
)
@pytest.mark.parametrize(("seed", "planner_count"), [(1, 3), (2, 5)])
async def test_random_overlapping_faults(tmp_path, seed, planner_count, video, excluded_actions):
    scenario = create_scenario(seed)
    faults = generate_faults(scenario.topology, 25, seed, mean_interval_s=2, excluded_actions=excluded_actions)
    scenario = dataclasses.replace(scenario, faults=faults)
    report = await run_scenario(scenario, tmp_path, 25, load=LOADS[video], cluster=ClusterSettings(planner_count))
    assert_passed(report)
    assert len(report.faults) == len(faults) >= 5


@pytest.mark.parametrize("planner_faults", [(), (Fault(3, "pause", "planner:all", None),)], ids=["planners", "none"])
async def test_steered_viewers_of_a_killed_edge_continue_at_another_one(tmp_path, planner_faults):
    scenario = create_scenario()
    scenario = Scenario(scenario.topology, scenario.get_demand_at(0), planner_faults)

    async def kill_serving_edge(run: ActiveRun) -> None:
        await sleep_until(run.start_time_s + 4)
        statuses = await run.cluster.fetch_statuses(each.name for each in run.cluster.file.select_processes("edge"))
        name = next(
            name
            for name, status in statuses.items()
            if any(channel["parents"] and not channel["children"] for channel in status["channels"].values())
        )
        await run.injector.apply_fault("kill", f"node:{name}")

    report = await run_scenario(scenario, tmp_path, 8, kill_serving_edge, LoadSettings(is_steered=True, warm_up_s=1))
    assert_passed(report)
    assert report.redirected_request_count > 0
    assert report.retry_count > 0
    assert report.gap_frame_count == report.faults[-1].cut_off_pair_count == 0


@pytest.mark.parametrize("action", RELAY_ACTIONS)
async def test_viewers_keep_their_streams_when_a_backup_origin_takes_over(tmp_path, action):
    scenario = create_scenario()
    topology = scenario.topology
    first, second = (index for index, node in enumerate(topology.nodes) if node.role == "origin")
    channels = tuple(
        msgspec.structs.replace(channel, backup_origin=second if channel.origin == first else first)
        for channel in topology.channels
    )
    faults = (Fault(2, action, f"node:{topology.nodes[channels[0].origin].name}", 3),)
    scenario = Scenario(msgspec.structs.replace(topology, channels=channels), scenario.get_demand_at(0), faults)
    report = await run_scenario(scenario, tmp_path, 8, load=LOADS["vbr"])
    assert_passed(report)
    assert report.faults[0].downstream_pair_count > 0
    assert report.retry_count == 0


@pytest.mark.parametrize("video", LOADS)
async def test_relay_is_slow_and_then_throttled(tmp_path, video):
    faults = (Fault(3, "slow", "relay:busiest", 5, 1 / 6, 0.6), Fault(11, "throttle", "relay:busiest", 5, 0.5))
    report = await run_scenario(create_scenario(faults=faults), tmp_path, duration_s=19, load=LOADS[video])
    assert_passed(report)
    assert [effect.downstream_pair_count > 0 for effect in report.faults] == [True] * 2
