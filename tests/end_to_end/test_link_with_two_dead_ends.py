"""The reservation of a link between two dead edges must not keep its trunk full."""

import asyncio
import signal

import pytest
from msgspec.structs import replace

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.recorded_load import create_topology, record_load

EDGES = [f"{site}-{index}" for site in "ab" for index in range(4)]


@pytest.mark.parametrize("is_origin_killed", [False, True])
async def test_site_is_served_after_both_ends_of_its_trunk_link_are_killed(tmp_path, is_origin_killed) -> None:
    topology = create_topology(
        {"a": 4, "b": 4}, [("cloud", "a", 5, 0.5), ("a", "b", 5, 0.1)], channel_count=1, bitrate_kbps=4000
    )
    trunks = tuple(replace(each, capacity_mbps=7) if each.source_site else each for each in topology.trunks)
    topology = replace(topology, trunks=trunks)  # The channel takes 57% of a/b.
    if is_origin_killed:
        channel = replace(topology.channels[0], backup_origin=len(topology.nodes))
        topology = replace(
            topology, nodes=(*topology.nodes, replace(topology.nodes[0], name="backup")), channels=(channel,)
        )
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers(*EDGES)
        await asyncio.sleep(4)
        statuses = await cluster.fetch_statuses(EDGES)
        links = [(status["channels"]["c0"]["parents"][0], edge) for edge, status in statuses.items()]
        sender, receiver = next(link for link in links if link[0].startswith("a-") and link[1].startswith("b-"))
        if is_origin_killed:
            cluster.signal_process("origin", signal.SIGKILL)
            if (parent := statuses[sender]["channels"]["c0"]["parents"][0]) != "origin":
                viewers = [viewer for viewer in viewers if viewer.edge != parent]
                cluster.signal_process(parent, signal.SIGKILL)
        cluster.signal_process(sender, signal.SIGKILL)
        cluster.signal_process(receiver, signal.SIGKILL)
        await asyncio.sleep(10)
        for viewer in viewers:
            if viewer.edge not in (sender, receiver):
                silence_s = load.get_time_s() - viewer.frames[-1].time_s
                assert silence_s < 2, f"no frame for {silence_s:.1f} s: {viewer.ends} {viewer.refusals[-1:]}"
