"""A flapping trunk must not delay the repair of an unrelated cut."""

import asyncio

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology, record_load

# Site d is reached through b, or at a higher price through c. The trunk x/y is on neither path.
TOPOLOGY = create_topology(
    {"a": 2, "b": 2, "c": 2, "d": 2, "x": 1, "y": 1},
    [
        ("cloud", "a", 5, 0.5),
        ("a", "b", 5, 0.1),
        ("b", "d", 5, 0.1),
        ("a", "c", 5, 0.2),
        ("c", "d", 5, 0.3),
        ("a", "x", 5, 0.1),
        ("x", "y", 5, 0.1),
    ],
    channel_count=8,
)


async def test_cut_trunk_is_repaired_after_another_trunk_has_flapped(tmp_path) -> None:
    async with (
        start_cluster(TOPOLOGY, tmp_path / "cluster") as cluster,
        record_load(TOPOLOGY, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        load.start_viewer("y-0", "c0")
        viewers = load.start_viewers("d-0")
        await asyncio.sleep(4)
        for duration_s in (1, 1.2, 1.5, 1.8, 2, 2, 2):
            await cluster.set_network_faults(NetworkFaults(cut_trunks=(("x", "y"),)))
            await asyncio.sleep(duration_s)
            await cluster.set_network_faults(NetworkFaults())
            await asyncio.sleep(1)
        await asyncio.sleep(1.2)  # The last heal is over 2 s old.
        await cluster.set_network_faults(NetworkFaults(cut_trunks=(("b", "d"),)))
        await asyncio.sleep(4)
        assert all(viewer.frames for viewer in viewers)
        ends = [end for viewer in viewers for end in viewer.ends]
        assert not ends, f"{len(ends)} streams ended; the first: {ends[0]}"
