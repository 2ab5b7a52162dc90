"""A drain moves channels to connections that have been idle, and so are in TCP's slow start."""

import asyncio

from tests.support.kernel_tcp.cluster import start_kernel_tcp_cluster
from tests.support.recorded_load import create_topology


async def test_drain_onto_idle_connections_makes_no_stream_late(tmp_path) -> None:
    trunks = [("cloud", "a", 40, 0.1), ("a", "c", 40, 0.1), ("cloud", "b", 70, 0.9), ("b", "c", 70, 0.9)]
    topology = create_topology({"a": 2, "b": 1, "c": 1}, trunks, channel_count=8, bitrate_kbps=4000)
    async with start_kernel_tcp_cluster(topology, tmp_path) as cluster, cluster.record_load() as load:
        await load.start_publishers()
        viewers = []
        for channel in topology.channels:
            viewers.append(load.start_viewer("c-0", channel.name))
            await asyncio.sleep(0.7)
        await asyncio.sleep(5)
        for viewer in viewers:
            for records in (viewer.frames, viewer.gaps, viewer.ends):
                records.clear()
        await cluster.operator.run_command("drain", "site:a")
        await asyncio.sleep(2)
    for viewer in viewers:
        assert viewer.gaps + viewer.ends == []
        assert sum(frame.delay_s >= 0.4 for frame in viewer.frames) < 0.01 * len(viewer.frames)
