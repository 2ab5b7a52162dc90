"""Joins and faults over the kernel's own TCP, on trunks whose capacity is far above the load."""

import asyncio

import pytest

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


@pytest.mark.parametrize("loss_share", [0.0, 0.005], ids=["slow start", "packet loss"])
async def test_no_feasible_join_is_refused(tmp_path, loss_share) -> None:
    trunks = [("cloud", "a", 30, 0.5), ("a", "b", 30, 0.5)]
    topology = create_topology({"a": 2, "b": 2}, trunks, channel_count=8, bitrate_kbps=5000, capacity_mbps=10_000)
    async with start_kernel_tcp_cluster(topology, tmp_path) as cluster, cluster.record_load() as load:
        for source, target, *_ in trunks:
            cluster.set_path_conditions(source, target, loss_share=loss_share)
        await load.start_publishers()
        viewers = []
        for edge in ("b-1", "b-0", "b-1"):
            await asyncio.sleep(2)
            for channel in topology.channels:
                viewers.append(load.start_viewer(edge, channel.name))
                asyncio.get_running_loop().call_later(3, load.tasks[-1].cancel)
                await asyncio.sleep(0.2)
            await asyncio.sleep(3)
    assert list_defects(viewers) == []
    assert all(viewer.frames for viewer in viewers)


async def test_trunk_that_drops_only_large_packets_is_avoided(tmp_path) -> None:
    trunks = [("cloud", "a", 10, 0.5), ("cloud", "b", 10, 0.9), ("a", "b", 5, 0.1)]
    topology = create_topology({"a": 2, "b": 2}, trunks)
    async with start_kernel_tcp_cluster(topology, tmp_path) as cluster, cluster.record_load() as load:
        await load.start_publishers()
        viewers = load.start_viewers("a-0", "a-1", "b-0", "b-1")
        await asyncio.sleep(5)
        cluster.set_path_conditions("cloud", "a", max_packet_bytes=1400)
        deadline_s = load.get_time_s() + 2
        await asyncio.sleep(8)
        statuses = [await cluster.fetch_document(name, "/v1/cluster") for name in cluster.planners]
    status = next(filter(None, statuses))
    assert "lost_trunks" in [problem["kind"] for problem in status["problems"]]
    assert [defect for viewer in viewers for defect in (*viewer.refusals, *viewer.ends)] == []
    for viewer in viewers:
        delays_s = [frame.delay_s for frame in viewer.frames if frame.time_s > deadline_s]
        assert len(delays_s) > 170 and max(delays_s) < 0.4
