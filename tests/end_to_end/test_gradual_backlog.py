"""The backlog of stalled publishers, which arrives gradually."""

import asyncio

from msgspec.structs import replace

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.recorded_load import create_topology, record_load

STALL_START_S, STALL_END_S, BACKLOG_SPEED = 10, 30, 3


def compute_send_time_s(_channel: int, time_s: float) -> float:
    return max(time_s, STALL_END_S + (time_s - STALL_START_S) / BACKLOG_SPEED) if time_s > STALL_START_S else time_s


async def test_gradual_backlog_on_an_idle_trunk_ends_no_stream(tmp_path) -> None:
    topology = create_topology({"a": 1}, [("cloud", "a", 8, 0.55)], channel_count=30, bitrate_kbps=400)
    topology = replace(topology, channels=tuple(replace(each, fps=10) for each in topology.channels))
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers(compute_send_time_s)
        await asyncio.sleep(2)
        viewers = load.start_viewers("a-0")
        await asyncio.sleep(45)
        assert all(viewer.frames for viewer in viewers)
        assert [loss for viewer in viewers for loss in viewer.ends + viewer.gaps] == []


async def test_backlog_on_a_nearly_full_trunk_ends_no_newly_admitted_channel(tmp_path) -> None:
    def compute_stalled_time_s(channel: int, time_s: float) -> float:
        return max(time_s, 33 + (time_s - 8) / 2.6) if channel == 0 and time_s > 8 else time_s

    trunks = [("cloud", "a", 8, 0.55)]
    topology = create_topology({"a": 1}, trunks, channel_count=7, bitrate_kbps=1000, capacity_mbps=8.5)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        join_time_s = load.get_time_s() + 44.8
        await load.start_publishers(compute_stalled_time_s)
        await asyncio.sleep(2)
        viewers = [load.start_viewer("a-0", f"c{index}") for index in range(6)]
        await asyncio.sleep(join_time_s - load.get_time_s())
        viewers.append(load.start_viewer("a-0", "c6"))
        await asyncio.sleep(8)
        assert [loss for viewer in viewers[1:] for loss in viewer.ends + viewer.gaps] == []
