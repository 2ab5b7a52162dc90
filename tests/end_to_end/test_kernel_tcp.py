"""Joins and faults over the kernel's own TCP, on trunks whose capacity is far above the load."""

import asyncio

from tests.support.kernel_tcp.cluster import start_kernel_tcp_cluster
from tests.support.recorded_load import ViewerHistory, create_topology


def list_defects(viewers: list[ViewerHistory]) -> list[str]:
    return [defect for viewer in viewers for defect in (*viewer.refusals, *viewer.ends, *viewer.gaps)]


async def test_frames_take_the_delay_of_the_trunks(tmp_path) -> None:
    topology = create_topology({"a": 1, "b": 1}, [("cloud", "a", 30, 0.5), ("a", "b", 20, 0.5)], channel_count=1)
    async with start_kernel_tcp_cluster(topology, tmp_path) as cluster, cluster.record_load() as load:
        await load.start_publishers()
        viewer = load.start_viewer("b-0", "c0")
        await asyncio.sleep(3)
    assert list_defects([viewer]) == []
    assert 0.05 < min(frame.delay_s for frame in viewer.frames) < 0.1
