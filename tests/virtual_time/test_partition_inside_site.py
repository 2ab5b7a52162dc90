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


async def find_gateway(run):
    edges = [process.name for process in run.cluster.file.select_processes("edge") if process.site == "a"]
    statuses = await run.cluster.fetch_statuses(edges)
    return next(
        name for name in edges if any("origin" in row["parents"] for row in statuses[name]["channels"].values())
    )


async def cut_local_links_after_pause(run):
    await asyncio.sleep(3)
    fault = await run.injector.apply_fault("pause", f"node:{await find_gateway(run)}")
    await asyncio.sleep(0.9)
    await run.injector.undo_fault(fault)
    await asyncio.sleep(2.1)
    await run.cluster.set_network_faults(NetworkFaults(cut_trunks=(("a", "a"),)))


def test_cut_of_all_local_links_soon_after_a_pause_of_the_gateway_ends_no_stream(tmp_path):
    """XH2."""
    trunks = [("cloud", "a", 30, 0.55), ("cloud", "b", 30, 0.55), ("a", "b", 30, 0.1)]
    topology = create_topology({"a": 4, "b": 2}, trunks, channel_count=3, bitrate_kbps=300)
    scenario = create_scenario(topology, [f"a-{index}" for index in range(4)])
    simulate_scenario(scenario, tmp_path, 9, cut_local_links_after_pause)
    assert [stream.request.outcome for stream in read_streams(tmp_path)] == ["closed"] * 12


def test_cut_of_all_local_links_ends_no_stream_although_most_neighbors_are_distant(tmp_path):
    """XH3."""
    trunks = [("cloud", "a", 10, 0.55), ("cloud", "b", 10, 0.55), ("a", "b", 10, 0.1)]
    trunks += [("a", site, 180, 0.1) for site in "xyz"]
    topology = create_topology({"a": 4, "b": 2, **dict.fromkeys("xyz", 1)}, trunks, channel_count=3, bitrate_kbps=300)
    simulate_scenario(create_scenario(topology, [f"a-{index}" for index in range(4)]), tmp_path, 7, cut_local_links)
    assert [stream.request.outcome for stream in read_streams(tmp_path)] == ["closed"] * 12
