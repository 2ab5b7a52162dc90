"""The loss of a large site whose links are sparse. No spare covers it, so its children wait for the planner."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.planner.planning_loop import PlanningLoop
from relaytree.controller.planner.worker import WorkerState
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.virtual_time import patches
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import read_streams, simulate_scenario

EDGE_COUNTS, CHANNEL_COUNT, FAULT_TIME_S = [40, 4, 4], 8, 3.0
MAX_STALL_S = 0.9  # If the probes start only with a suspicion, the longest stall is 1.0 s.
PLANNING_DURATION_S = 0.2


async def pause_large_site(run):
    await asyncio.sleep(FAULT_TIME_S)
    names = [f"node-{node + 1}" for node in range(EDGE_COUNTS[0])]
    return await run.injector.apply_fault("pause", "site:site-1", names)


def create_scenario():
    channels = [replace(create_channel(index, 50), fps=5.0) for index in range(CHANNEL_COUNT)]
    trunks = [
        create_trunk(0, 1),
        create_trunk(1, 2),
        create_trunk(1, 3),
        create_trunk(0, 2, 5.0),
        create_trunk(0, 3, 5.0),
    ]
    edges = range(EDGE_COUNTS[0] + 1, sum(EDGE_COUNTS) + 1)
    demand = np.array([(0, channel, edge, 1) for channel in range(CHANNEL_COUNT) for edge in edges], DEMAND_DTYPE)
    return Scenario(create_topology(EDGE_COUNTS, trunks, channels), demand)


def simulate_site_loss(directory, script=pause_large_site, **options):
    report, _ = simulate_scenario(create_scenario(), directory, FAULT_TIME_S + 3, script, **options)
    return report, read_streams(directory)


def test_streams_behind_a_paused_site_resume_soon_after_the_frontends_notice(tmp_path):
    report, streams = simulate_site_loss(tmp_path)
    stalls_s = [np.diff(stream.receive_times_s).max() for stream in streams]
    assert not report.violations and len(streams) == CHANNEL_COUNT * sum(EDGE_COUNTS[1:])
    assert min(stalls_s) > 0.5 and max(stalls_s) < MAX_STALL_S, (min(stalls_s), max(stalls_s))


def test_only_the_children_of_a_paused_site_change_their_parents(tmp_path):
    _, streams = simulate_site_loss(tmp_path)
    observations = streams[0].pair.observations
    sites = [node.site for node in observations.topology.nodes]
    fault_time_s = observations.manifest.start_time_s + FAULT_TIME_S
    repairs = [
        (subscription.channel, sites[subscription.child])
        for subscription in observations.subscriptions.subscriptions
        if fault_time_s < subscription.grant_time_s < fault_time_s + MAX_STALL_S
    ]
    assert sorted(repairs) == [(channel, site) for channel in range(CHANNEL_COUNT) for site in (2, 3)]


@pytest.mark.parametrize(
    "jitter_ms", [60, pytest.param(110, marks=pytest.mark.xfail(reason="WN1", strict=True, raises=AssertionError))]
)
def test_streams_behind_a_paused_site_survive_on_a_slow_host(tmp_path, jitter_ms):
    """The jitter stands for the ticks and the waits of nodes that share a host."""
    report, _ = simulate_site_loss(tmp_path, load=LoadSettings(warm_up_s=3), cpu_time_scale=24, jitter_ms=jitter_ms)
    assert not report.violations


def slow_down_repair_steps():
    """Make each planning step that changes the lost nodes last `PLANNING_DURATION_S`, as in a large network."""
    call_worker = patches._InlineWorker.call

    async def call_slowly(worker, function, *arguments):
        lost_nodes = worker._state.plan.lost_nodes if worker._state.plan else frozenset()
        result = await call_worker(worker, function, *arguments)
        if function is WorkerState.run_step and worker._state.plan.lost_nodes != lost_nodes:
            await asyncio.sleep(PLANNING_DURATION_S)
        return result

    patches._InlineWorker.call = call_slowly


async def pause_with_slow_planner(run):
    slow_down_repair_steps()
    await pause_large_site(run)


def test_repair_is_planned_while_the_pings_of_a_paused_site_run(tmp_path):
    report, streams = simulate_site_loss(tmp_path, pause_with_slow_planner)
    assert not report.violations
    assert max(np.diff(stream.receive_times_s).max() for stream in streams) < MAX_STALL_S


async def resume_site_before_its_verdict(run):
    """Return the size of every lost set that an epoch has had, and whether a later epoch was saved."""
    loops, lost_counts, wait_for_verdict = [], set(), PlanningLoop._wait_for_verdict

    async def record_speculation(loop, nodes):
        loops.append(loop)
        return await wait_for_verdict(loop, nodes)

    PlanningLoop._wait_for_verdict = record_speculation
    fault = await pause_large_site(run)
    while not loops:
        await asyncio.sleep(0.005)
    await run.injector.undo_fault(fault)
    for _ in range(200):
        await asyncio.sleep(0.005)
        lost_counts.add(len(loops[0]._saved.plan.lost_nodes))
    return lost_counts, await loops[0].request_epoch() is not None


def test_speculative_repair_is_never_saved_if_the_site_answers(tmp_path):
    report, result = simulate_scenario(create_scenario(), tmp_path, FAULT_TIME_S + 3, resume_site_before_its_verdict)
    assert result == ({0}, True) and not report.violations
