"""The planners and the nodes together repair a fault in curlew-24, with video."""

from collections import Counter
from dataclasses import replace
from functools import partial

import pytest

from relaytree.model.scenario import Fault
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.faults.player import play_faults
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.video.settings import VideoKind
from tests.support.cluster import assert_passed
from tests.support.virtual_time import assert_live_after, read_streams, simulate_scenario

LAST_JOIN_TIME_S, FAULT_TIME_S, PARTITION_DURATION_S, OBSERVATION_DURATION_S = 10.0, 13.0, 2.0, 3.0


def play_scenario(directory, faults, last_change_time_s, script=None):
    scenario = load_scenario("curlew-24")
    scenario = replace(scenario, demand=scenario.demand[scenario.demand["time_s"] <= LAST_JOIN_TIME_S], faults=faults)
    duration_s = last_change_time_s + OBSERVATION_DURATION_S
    report, _ = simulate_scenario(scenario, directory, duration_s, script, LoadSettings(kind=VideoKind.VBR))
    assert_passed(report)
    (effect,) = (effect for effect in report.faults if effect.target != "planner:all")
    for stream in read_streams(directory):
        pair = stream.pair
        if stream.request.end_time_s < pair.observations.manifest.start_time_s + FAULT_TIME_S:
            continue
        if pair.observations.topology.nodes[pair.edge].name not in effect.resolved_targets:
            assert_live_after(stream, FAULT_TIME_S + RECOVERY_LIMIT_S * bool(pair.upstream_outages))
        elif effect.duration_s is not None and not stream.is_continued:
            assert_live_after(stream, last_change_time_s + RECOVERY_LIMIT_S)
    return effect


@pytest.mark.parametrize("is_planner_running", [True, False])
def test_kill_of_the_busiest_relay_stalls_for_under_300_ms(tmp_path, is_planner_running):
    faults = () if is_planner_running else (Fault(FAULT_TIME_S, "pause", "planner:all", None),)
    effect = play_scenario(tmp_path, (*faults, Fault(FAULT_TIME_S, "kill", "relay:busiest", None)), FAULT_TIME_S)
    assert effect.downstream_pair_count > 0 and effect.lost_frame_count == 0
    assert effect.max_stall_ms < 300


async def partition_busiest_transit(action, run):
    """Isolate the site, or cut the trunk, from whose edges the most subscriptions lead to another site."""
    await sleep_until(run.start_time_s + FAULT_TIME_S - 0.1)
    topology, counts = run.cluster.topology, Counter()
    sites = {node.name: topology.sites[node.site].name for node in topology.nodes if node.role == "edge"}
    for name, status in (await run.cluster.fetch_statuses(sites)).items():
        for child in (child for channel in status["channels"].values() for child in channel["children"]):
            if sites[child] != sites[name]:
                counts[f"trunk:{sites[name]}/{sites[child]}" if action == "cut" else f"site:{sites[name]}"] += 1
    fault = Fault(FAULT_TIME_S, action, counts.most_common()[0][0], PARTITION_DURATION_S)
    await play_faults(run.injector, [fault], run.start_time_s, print)


@pytest.mark.parametrize("action", ["isolate", "cut"])
def test_partition_that_heals_after_the_planner_has_stopped_keeps_every_deadline(tmp_path, action):
    faults, script = (
        (Fault(FAULT_TIME_S + 1.7, "pause", "planner:all", None),),
        partial(partition_busiest_transit, action),
    )
    assert play_scenario(tmp_path, faults, FAULT_TIME_S + PARTITION_DURATION_S, script).max_stall_ms > 200
