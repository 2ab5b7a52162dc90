"""Nodes join and repair over every path that the planner admits, however long, and whatever their wall clocks say."""

import asyncio
from functools import partial

import pytest

from relaytree.node.timing import RECOVERY_BOUND_S, STALL_TIMEOUT_S
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import convert_to_scenario_time_s, list_late_times_s, pause_planners, simulate_viewers

JOIN_TIME_S, CUT_TIME_S, CRASH_TIME_S = 3.0, 6.0, 11.0


def create_chain(delays_ms, edge_count, bound_ms):
    trunks = [create_trunk(site, site + 1, delay_ms=delay_ms) for site, delay_ms in enumerate(delays_ms)]
    return create_topology([edge_count] * len(trunks), trunks, [create_channel(delay_bound_ms=bound_ms)])


def simulate_viewer(directory, topology, edge, duration_s, script=None, seed=1):
    return simulate_viewers(directory, topology, [(JOIN_TIME_S, 0, edge, 1)], duration_s, script, seed)[0, edge]


@pytest.mark.parametrize("delays_ms", [[550], [750], [200, 200, 200]], ids=str)
def test_join_waits_for_the_round_trip_of_a_long_path(tmp_path, delays_ms):
    (stream,) = simulate_viewer(tmp_path, create_chain(delays_ms, 1, 2000), len(delays_ms), JOIN_TIME_S + 6)
    assert (stream.request.outcome, stream.request.gaps, len(stream.sequences) > 100) == ("closed", [], True)


async def cut_first_trunk(run, node, step_s, step_time_s, cut_duration_s=None):
    """The wall clock of `node` steps at `step_time_s`. A cut with a duration happens without planners."""
    machine = run.cluster.machines[f"node-{node}"]

    def step_clock():
        machine.wall_offset_s += step_s

    asyncio.get_running_loop().call_later(step_time_s, step_clock)
    await asyncio.sleep(CUT_TIME_S)
    fault = await run.injector.apply_fault("cut", "trunk:site-0/site-1")
    if cut_duration_s is not None:
        await pause_planners(run)
        await asyncio.sleep(cut_duration_s)
        await run.injector.undo_fault(fault)


@pytest.mark.parametrize("clock_offset_s", [-5, 0.3, 5])
@pytest.mark.parametrize("delay_ms", [5, 300])
def test_time_of_the_end_does_not_depend_on_the_wall_clock(tmp_path, delay_ms, clock_offset_s):
    script = partial(cut_first_trunk, node=1, step_s=clock_offset_s, step_time_s=0)
    stream = simulate_viewer(tmp_path, create_chain([delay_ms], 1, 400), 1, CUT_TIME_S + 3, script)[0]
    assert stream.request.end_time_s - stream.send_times_s[-1] == pytest.approx(STALL_TIMEOUT_S, abs=0.05)
    assert convert_to_scenario_time_s(stream, stream.request.end_time_s) > CUT_TIME_S


@pytest.mark.parametrize(("node", "step_s"), [(0, -0.5), (1, 0.5)])
def test_small_step_of_a_wall_clock_during_an_outage_ends_no_stream(tmp_path, node, step_s):
    topology = create_topology([1, 1], [create_trunk(0, 1), create_trunk(0, 2, 0.9), create_trunk(2, 1, 0.9)])
    script = partial(cut_first_trunk, node=node, step_s=step_s, step_time_s=CUT_TIME_S + 0.3)
    streams = simulate_viewer(tmp_path, topology, 1, CUT_TIME_S + 3.3, script)
    assert [stream.request.outcome for stream in streams] == ["closed"]


@pytest.mark.parametrize("step_s", [0, -0.4, -0.7, -1.1, -1.2, -1.3, -3])
def test_step_of_the_origins_clock_among_lost_frames_ends_no_stream(tmp_path, step_s):
    script = partial(cut_first_trunk, node=0, step_s=step_s, step_time_s=CUT_TIME_S + 0.7, cut_duration_s=1.2)
    streams = simulate_viewer(tmp_path, create_chain([5], 1, 400), 1, CUT_TIME_S + 4.7, script)
    assert [(stream.request.outcome, len(stream.request.gaps)) for stream in streams] == [("closed", 1)]


async def kill_nodes_of_site(site, has_backup_path, run):
    """With `has_backup_path`, kill only the ancestors of node-10."""
    await asyncio.sleep(CRASH_TIME_S)
    path = ["node-10"]
    while path[-1] != "node-0":
        path.append((await run.cluster.fetch_status(path[-1]))["channels"]["channel-0"]["parents"][0])
    for node in run.cluster.topology.nodes:
        if node.site == site and (node.name in path or not has_backup_path):
            await run.injector.apply_fault("kill", f"node:{node.name}")


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("site", [1, 2, 3, 4])
@pytest.mark.parametrize("has_backup_path", [True, False])
def test_crash_in_a_long_chain_ends_only_streams_without_a_path(tmp_path, site, has_backup_path, seed):
    topology, script = (
        create_chain([157, 124, 100, 160, 100], 2, 1000),
        partial(kill_nodes_of_site, site, has_backup_path),
    )
    streams = simulate_viewer(tmp_path, topology, 10, CRASH_TIME_S + 5, script, seed)
    get_time_s, deadline_s = partial(convert_to_scenario_time_s, streams[0]), CRASH_TIME_S + RECOVERY_BOUND_S
    stream = [stream for stream in streams if get_time_s(stream.request.start_time_s) < CRASH_TIME_S][-1]
    if has_backup_path:
        assert stream.request.outcome == "closed"
        assert any(
            deadline_s - 1 < time_s < deadline_s for time_s in get_time_s(stream.receive_times_s[stream.is_live])
        )
        assert all(get_time_s(gap.time_s) < deadline_s for gap in stream.request.gaps)
        assert all(time_s < deadline_s for time_s in list_late_times_s([stream], 1.0))
    else:
        assert get_time_s(stream.request.end_time_s) < deadline_s
