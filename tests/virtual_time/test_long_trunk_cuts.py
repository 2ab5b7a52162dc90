"""The verdict on the cut of a long trunk leaves time for the epoch and the new links."""

import asyncio
from functools import partial

import pytest

from tests.support.recorded_load import create_topology
from tests.support.virtual_time import read_streams, simulate_scenario, simulate_viewers
from tests.virtual_time.test_open_issues import create_scenario, cut_two_trunks


def test_streams_survive_simultaneous_cuts_of_two_trunks_of_50_ms(tmp_path):
    """CJ2."""
    trunks = [("cloud", site, 8, 0.5) for site in "abc"] + [(*sites, 50, 0.1) for sites in ("ab", "ac", "bc")]
    trunks += [("a", "x", 50, 0.1), ("b", "x", 50, 0.3), ("c", "x", 50, 0.9)]
    topology = create_topology(dict.fromkeys("abcx", 3), trunks, channel_count=2, bitrate_kbps=500)
    simulate_scenario(
        create_scenario(topology, ["a-0", "b-0", "c-0", "x-1"]), tmp_path, 7.5, partial(cut_two_trunks, 0)
    )
    assert [stream.request.outcome for stream in read_streams(tmp_path)] == ["closed"] * 8


async def cut_idle_trunk(time_s, run):
    await asyncio.sleep(time_s)
    await run.injector.apply_fault("cut", "trunk:a/x")


@pytest.mark.parametrize("cut_time_s", [3.0, 3.5])
def test_first_viewer_is_served_2_s_after_the_cut_of_an_idle_trunk(tmp_path, cut_time_s):
    """DA4."""
    trunks = [("cloud", "a", 40, 0.5), ("a", "b", 40, 0.1), ("b", "c", 40, 0.1), ("c", "x", 40, 0.1)]
    topology = create_topology(dict.fromkeys("abcx", 2), [*trunks, ("a", "x", 40, 0.1)], channel_count=1)
    edge = len(topology.nodes) - 1
    demand = [(cut_time_s + 2, 0, edge, 1)]
    requests = simulate_viewers(tmp_path, topology, demand, cut_time_s + 5, partial(cut_idle_trunk, cut_time_s))
    assert [stream.request.outcome for stream in requests[0, edge]] == ["closed"]
