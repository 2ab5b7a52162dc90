"""A cut is repaired in time over trunks as long as the planner accepts."""

import asyncio

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology, record_load


async def test_streams_survive_a_cut_whose_detour_takes_270_ms(tmp_path) -> None:
    trunks = [("cloud", "a", 10, 0.5), ("cloud", "b", 90, 0.5), ("b", "c", 90, 0.1), ("c", "a", 90, 0.1)]
    topology = create_topology({"a": 2, "b": 2, "c": 2}, trunks, channel_count=1)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers("a-0", "c-0")
        await asyncio.sleep(4)
        await cluster.set_network_faults(NetworkFaults(cut_trunks=(("cloud", "a"),)))
        await asyncio.sleep(4)
        assert all(viewer.frames for viewer in viewers)
        ends = [end for viewer in viewers for end in viewer.ends]
        assert not ends, f"{len(ends)} streams ended; the first: {ends[0]}"
