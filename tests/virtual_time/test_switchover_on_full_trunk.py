"""YA2: a switchover between origins whose shared trunk cannot hold any channel twice."""

import asyncio

import pytest
from msgspec.structs import replace

from relaytree.model.topology import Node
from tests.virtual_time.test_origin_switchover import (
    assert_seamless,
    create_topology,
    simulate_change,
)

CHANNEL_COUNT = 8


async def drain_origin_with_viewers_at_three_edges(broadcast):
    for index in range(CHANNEL_COUNT):
        viewer = broadcast.watch_channel(f"west-{1 + index % 3}", f"news-{index}")
        broadcast.tasks.append(asyncio.create_task(viewer))
        await asyncio.sleep(0.5)
    await asyncio.sleep(2)
    channels = (await broadcast.cluster.fetch_status("main"))["channels"]
    assert len({tuple(channels[f"news-{index}"]["children"]) for index in range(CHANNEL_COUNT)}) > 1
    await broadcast.drain_origin()
    await broadcast.wait_for_origin("backup")


@pytest.mark.parametrize("capacity_mbps", [8.7, 8.9, 9.1])
def test_channels_that_enter_a_site_at_several_gateways_get_no_gap(tmp_path, capacity_mbps):
    topology = create_topology(CHANNEL_COUNT)
    nodes = (
        topology.nodes[0],
        replace(topology.nodes[1], site=0),
        *topology.nodes[2:],
        Node("west-3", 2, "edge", 1000),
    )
    trunks = (replace(topology.trunks[0], capacity_mbps=capacity_mbps), *topology.trunks[1:3])

    topology = replace(topology, nodes=nodes, trunks=trunks)
    streams = simulate_change(tmp_path, drain_origin_with_viewers_at_three_edges, topology, edges=())
    assert_seamless(streams, max_pause_s=1.0)
