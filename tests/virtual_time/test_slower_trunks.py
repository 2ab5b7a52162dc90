"""Behind a trunk that has become slower, a stream is live on another path or is ended."""

import asyncio
from functools import partial

import pytest

from relaytree.node.timing import RECOVERY_BOUND_S
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import convert_to_scenario_time_s, list_late_times_s, pause_planners, simulate_viewers

CHAIN = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=300), create_trunk(2, 3)]
CHANGE_TIME_S = 5.0


async def change_delays(steps, has_planners, clock_offset_s, edge, run):
    """Each step has a waiting time, the sites of trunks, and their new delay."""
    run.cluster.machines[f"node-{edge}"].wall_offset_s += clock_offset_s
    await asyncio.sleep(CHANGE_TIME_S)
    if not has_planners:
        await pause_planners(run)
    for wait_s, trunk_sites, delay_ms in steps:
        await asyncio.sleep(wait_s)
        for sites in trunk_sites:
            run.cluster.set_site_delay(*sites, delay_ms)


def simulate_steps(directory, trunks, edge, steps, duration_s, has_planners=True, clock_offset_s=0.0, bound_ms=400):
    """Return the requests of a viewer at `edge`. `duration_s` counts from `CHANGE_TIME_S`."""
    site_count = max(trunk.target_site for trunk in trunks)
    topology = create_topology([1] * site_count, trunks, [create_channel(delay_bound_ms=bound_ms)])
    script = partial(change_delays, steps, has_planners, clock_offset_s, edge)
    return simulate_viewers(directory, topology, [(1, 0, edge, 1)], CHANGE_TIME_S + duration_s, script)[0, edge]


def test_no_refusal_behind_a_slower_trunk_calls_its_parent_unreachable(tmp_path):
    streams = simulate_steps(tmp_path, CHAIN, 3, [(0, [(1, 2)], 410)], 30)
    assert "unreachable" not in {stream.request.reason for stream in streams}


def test_stream_that_several_slightly_slower_trunks_make_late_is_ended(tmp_path):
    trunks = [create_trunk(site, site + 1, delay_ms=105) for site in range(3)]
    streams = simulate_steps(tmp_path, trunks, 3, [(0, [trunk.sites for trunk in trunks], 140)], 6)
    assert max(list_late_times_s(streams)) < CHANGE_TIME_S + RECOVERY_BOUND_S
    assert streams[0].request.reason == "delay"


@pytest.mark.parametrize(("delay_ms", "expected_reason"), [(82, "delay"), (72, "")])
def test_small_excesses_of_many_trunks_end_only_a_late_stream(tmp_path, delay_ms, expected_reason):
    trunks = [create_trunk(site, site + 1, delay_ms=60) for site in range(5)]
    streams = simulate_steps(tmp_path, trunks, 5, [(0, [trunk.sites for trunk in trunks], delay_ms)], 8)
    assert max(list_late_times_s(streams), default=0.0) < CHANGE_TIME_S + RECOVERY_BOUND_S
    assert streams[0].request.reason == expected_reason


LONG_CHAIN, BOTH_DIRECTIONS = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=80)], [(1, 2), (2, 1)]


def test_plan_ends_no_timely_stream_for_the_delay_of_the_reverse_direction(tmp_path):
    streams = simulate_steps(tmp_path, LONG_CHAIN, 2, [(0, BOTH_DIRECTIONS, 260)], 20)
    assert "delay" not in {stream.request.reason for stream in streams}
    assert streams[-1].request.outcome == "closed" and len(streams[-1].sequences)


def test_trunk_that_was_too_slow_serves_again_soon_after_its_heal(tmp_path):
    """Channel 1 stays in time, so that the plan learns the delay, and refuses channel 0."""
    topology = create_topology([1, 1], LONG_CHAIN, [create_channel(0, delay_bound_ms=250), create_channel(1)])
    script = partial(change_delays, [(0, [(1, 2)], 270), (12, [(1, 2)], 80)], True, 0.0, 2)
    streams = simulate_viewers(tmp_path, topology, [(1, 1, 2, 1), (12, 0, 2, 1)], CHANGE_TIME_S + 20, script)[0, 2]
    first_frame_time_s = convert_to_scenario_time_s(streams[-1], streams[-1].first_frame_time_s)
    assert 0 < first_frame_time_s - (CHANGE_TIME_S + 12) < RECOVERY_BOUND_S


def test_late_stream_moves_to_another_path_before_it_is_ended(tmp_path):
    trunks = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=100), create_trunk(0, 2, price=5.0, delay_ms=105)]
    streams = simulate_steps(tmp_path, trunks, 2, [(0, [(1, 2)], 210)], 10, bound_ms=200)
    assert max(list_late_times_s(streams, bound_s=0.2)) < CHANGE_TIME_S + RECOVERY_BOUND_S
    assert [stream.request.outcome for stream in streams] == ["closed"]


@pytest.mark.parametrize(("sites", "delay_ms", "clock_offset_s"), [((1, 2), 330, 5.0), ((2, 1), 600, 0.0)])
def test_clock_offset_or_slower_reverse_direction_ends_no_stream(tmp_path, sites, delay_ms, clock_offset_s):
    streams = simulate_steps(tmp_path, CHAIN, 3, [(0, [sites], delay_ms)], 10, False, clock_offset_s)
    assert [stream.request.outcome for stream in streams if len(stream.sequences)] == ["closed"]
