"""A nearly full trunk delays a publisher's backlog only for the viewers behind it."""

import asyncio

from msgspec.structs import replace

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.recorded_load import create_topology, record_load


async def test_stall_delays_later_frames_only_behind_the_full_trunk(tmp_path) -> None:
    trunks = [("cloud", "idle", 5, 0.5), ("cloud", "full", 5, 0.5)]
    topology = create_topology({"idle": 1, "full": 1}, trunks, channel_count=1, bitrate_kbps=2000)
    topology = replace(topology, trunks=(topology.trunks[0], replace(topology.trunks[1], capacity_mbps=2.12)))
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers(lambda _, time_s: 5.5 if 4.5 < time_s < 5.5 else time_s)
        viewers = load.start_viewers("idle-0", "full-0")
        await asyncio.sleep(9)
        assert [viewer.gaps + viewer.ends for viewer in viewers] == [[], []]
        assert all(len(viewer.frames) > 150 for viewer in viewers)
        idle_count, full_count = (sum(frame.delay_s > 0.4 for frame in viewer.frames) for viewer in viewers)
        assert idle_count < 30 < full_count  # The burst has 30 frames, of which a busy host can delay the last.
