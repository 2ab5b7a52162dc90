"""A partition inside a site ends no stream while the site's trunks work."""

import asyncio

import pytest

from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology
from tests.support.virtual_time import read_streams, simulate_scenario
from tests.virtual_time.test_open_issues import create_scenario


async def cut_local_links(run):
    await asyncio.sleep(4)
    await run.cluster.set_network_faults(NetworkFaults(cut_trunks=(("a", "a"),)))


@pytest.mark.parametrize(
    ("edge_count", "delay_ms"),
    [
        (10, 40),
        (24, 12),
        pytest.param(4, 120, marks=pytest.mark.xfail(reason="XH1", strict=True, raises=AssertionError)),
    ],
)
def test_cut_of_all_local_links_ends_no_stream(tmp_path, edge_count, delay_ms):
    """XA2."""
    trunks = [("cloud", "a", delay_ms, 0.55), ("cloud", "b", delay_ms, 0.55), ("a", "b", delay_ms, 0.1)]
    topology = create_topology({"a": edge_count, "b": 3}, trunks, channel_count=2, bitrate_kbps=200)
    scenario = create_scenario(topology, [f"a-{index}" for index in range(edge_count)])
    simulate_scenario(scenario, tmp_path, 7, cut_local_links)
    assert [stream.request.outcome for stream in read_streams(tmp_path)] == ["closed"] * 2 * edge_count
