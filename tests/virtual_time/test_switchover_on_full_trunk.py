"""YA2, YE2: a switchover between origins whose shared trunk cannot hold all channels twice."""

import asyncio
import time
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Node, Topology, Trunk
from relaytree.testbed.history.manifest import LoadSettings
from tests.support.virtual_time import simulate_scenario
from tests.support.waiting import wait_until
from tests.virtual_time import test_origin_switchover
from tests.virtual_time.test_origin_switchover import (
    CHANNEL,
    ORIGINS,
    REGULAR_KEYFRAMES,
    Broadcast,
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


async def terminate_origin_with_coinciding_keyframes(edge_count, run):
    """Return the streams, and the time from the signal until each has changed its origin or is interrupted."""
    channels, broadcast = run.cluster.topology.channels[1:], Broadcast(run, REGULAR_KEYFRAMES)
    test_origin_switchover.CHANNEL = channels[0]  # Sets the frame sizes, only in the interpreter of the run.
    for origin in ORIGINS:
        broadcast.tasks += [asyncio.create_task(broadcast.publish_frames(origin, each.name, 0)) for each in channels]
    await asyncio.sleep(3)
    for index, channel in enumerate(channels):
        broadcast.tasks.append(asyncio.create_task(broadcast.watch_channel(f"west-{index % edge_count}", channel.name)))
        await asyncio.sleep(0.5)
    await asyncio.sleep(3)
    await broadcast.terminate_origin()
    start_time_s, streams = time.monotonic(), broadcast.streams
    await wait_until(lambda: all(each.interruptions or each.frames[-1].origin == "backup" for each in streams), 70)
    duration_s = time.monotonic() - start_time_s
    await asyncio.sleep(2)
    for task in broadcast.tasks:
        task.cancel()
    return streams, duration_s


def simulate_termination(directory, channel_count, edge_count, capacity_mbps):
    topology = create_topology(channel_count)
    edges = (Node(f"west-{index}", 1, "edge", 10_000) for index in range(edge_count))
    topology = Topology(
        (topology.sites[0], topology.sites[2]),
        (topology.nodes[0], replace(topology.nodes[1], site=0), *edges),
        (Trunk(0, 1, 8.0, 0.5, capacity_mbps),),
        (topology.channels[0], *(replace(channel, keyframe_ratio=2) for channel in topology.channels[1:])),
    )
    scenario = Scenario(topology, np.array([(0, 0, len(ORIGINS), 1)], DEMAND_DTYPE))
    script = partial(terminate_origin_with_coinciding_keyframes, edge_count)
    return simulate_scenario(scenario, directory, 15, script, LoadSettings(channel_share=0.01, warm_up_s=0))[1]


def test_next_batch_leaves_released_rate_to_a_batch_whose_rate_is_held_as_failure_spare(tmp_path):
    """YE2. The trunk holds one channel twice, but not beside the failure spare."""
    streams, _ = simulate_termination(tmp_path, channel_count=16, edge_count=8, capacity_mbps=17.6)
    assert len(streams) == 16
    assert_seamless(streams, max_pause_s=1.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="YE2")
def test_switchover_behind_a_full_trunk_ends_within_four_keyframe_intervals(tmp_path):
    _, duration_s = simulate_termination(tmp_path, channel_count=8, edge_count=8, capacity_mbps=8.8)
    assert duration_s < 4 * CHANNEL.keyframe_interval_s
