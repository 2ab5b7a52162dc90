"""An edge refuses the viewers that it cannot serve, and says so."""

import asyncio
import contextlib
import time

import aiohttp
import msgspec
import pytest

from relaytree.client import RequestError, decode_end
from relaytree.model.records import RecordKind
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.rate_meter import RateMeter
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.output import capacity
from relaytree.node.workers import load
from relaytree.node.workers.connection import Connection
from relaytree.node.workers.messages import Congestion, Report
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime import limits
from tests.support.edges import LiveEdge, read_frames, serve_live_edge
from tests.support.fake_data_plane import CHANNEL, FakeDataPlane
from tests.support.forwarding.checks import RecordingSink
from tests.support.waiting import wait_until


async def assert_edge_is_full(edge: LiveEdge, resource: str) -> None:
    async with aiohttp.ClientSession(edge.node.url) as session:
        for target in ("/readyz", "/v1/channels/channel-1/frames?token=view-token"):
            async with session.get(target) as response:
                assert (response.status, response.headers["Retry-After"]) == (503, "1")
                refusal = await response.json()
                assert refusal["reason"] == "capacity" and resource in refusal["message"]


async def wait_for_end(subscription) -> str:
    return [decode_end(record).reason async for record in subscription if record.kind == RecordKind.END][-1]


async def test_declared_egress_is_refused_until_a_viewer_leaves() -> None:
    async with serve_live_edge() as edge:
        plan = edge.node.data_plane.plan
        nodes = plan.directory.nodes[0], msgspec.structs.replace(plan.directory.nodes[1], viewer_egress_mbps=10)
        plan.directory = msgspec.structs.replace(plan.directory, nodes=nodes)
        admitted = await edge.subscribe(viewer_count=1000)  # It is sent once.
        async with edge.client.subscribe(edge.node.url, "channel-1"):
            await assert_edge_is_full(edge, "viewer_egress_mbps of edge-1: 12.0 Mbit/s required, 10.0 Mbit/s available")
        await read_frames(await edge.subscribe(), 1)
        await read_frames(admitted, 30)


async def test_viewers_are_refused_near_the_memory_limit_of_the_control_group(monkeypatch, tmp_path) -> None:
    files = {
        "meminfo": "MemTotal: 9000000 kB\nMemAvailable: 8000000 kB\n",
        "self/cgroup": "0::/slice/service\n",
        "slice/service/memory.max": "max\n",
        "slice/memory.max": str(500 << 20),
        "slice/memory.current": str(490 << 20),
        "slice/memory.stat": f"anon 1\ninactive_file {20 << 20}\n",
        "slice/cpu.max": "50000 100000\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(limits, "_PROC_DIRECTORY", tmp_path)
    monkeypatch.setattr(limits, "_CGROUP_DIRECTORY", tmp_path)
    assert limits.count_available_cpus() == 1
    async with serve_live_edge() as edge:
        await assert_edge_is_full(edge, "memory of edge-1: 64 MiB required, 30 MiB available")


def record_reports(worker_load: load.WorkerLoad, busy_share: float, lags_s: list[float]) -> None:
    for lag_s in lags_s:
        fields = dict.fromkeys(Report.__struct_fields__, 0) | {"delay_frame_counts": [], "live_share": 1}
        fields["congestion"] = Congestion()
        worker_load.record_report(Report(**fields | {"busy_share": busy_share, "min_lag_s": lag_s}))


@pytest.mark.parametrize(
    ("busy_share", "lags_s", "expected"),
    [(0.9, [0.3, 0.35, 0.4], True), (0.9, [0.6, 0.5, 0.4, 0.3], False), (0.1, [0.3, 0.35, 0.4], False)],
    ids=["growing_lag", "one_stall", "idle_worker"],
)
def test_only_a_lag_that_the_viewers_cause_ends_streams(busy_share, lags_s, expected) -> None:
    worker_load = load.WorkerLoad()
    worker_load.admitted_load = worker_load.streaming_load = 1000
    record_reports(worker_load, busy_share, lags_s)
    assert worker_load.take_overload() == expected


def test_burst_does_not_saturate_a_worker_whose_viewers_cost_more_than_estimated() -> None:
    worker_load, cost = load.WorkerLoad(), 1 / 900
    while not worker_load.is_awaiting_measurement():
        worker_load.admitted_load += 1
    assert 0.5 < worker_load.admitted_load * cost < 1 < worker_load.estimate_capacity() * cost


async def test_congested_network_ends_only_new_viewers(monkeypatch) -> None:
    monkeypatch.setattr(capacity, "_NEW_STREAM_AGE_S", 1.5)
    async with serve_live_edge() as edge:
        old_viewers = await asyncio.gather(*(edge.subscribe() for _ in range(40)))
        await asyncio.sleep(1.5)
        new_viewer = await edge.subscribe()
        monkeypatch.setattr(Connection, "count_congested_bytes", lambda _connection: 1 << 20)
        assert await asyncio.wait_for(wait_for_end(new_viewer), 5) == "capacity"
        await assert_edge_is_full(edge, "congested viewer network")
        await asyncio.gather(*(read_frames(each, 150) for each in old_viewers))


async def test_viewers_that_do_not_read_are_no_congestion() -> None:
    async with serve_live_edge(frame_sizes_bytes=(30_000,)) as edge, contextlib.AsyncExitStack() as stack:
        for _ in range(40):
            _, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
            writer.transport.pause_reading()
            writer.write(b"GET /v1/channels/channel-1/frames?token=view-token HTTP/1.0\r\n\r\n")
            stack.callback(writer.close)
        await wait_until(lambda: edge.node.data_plane.viewer_count == 40)
        await asyncio.sleep(1.5)
        assert edge.node.pool.congested_share < 0.1
        await read_frames(await edge.subscribe(), 10)


@pytest.mark.parametrize(("priority", "expected_ends"), [(0, [False, False]), (1, [False, True])])
async def test_higher_priority_displaces_the_newest_stream_of_a_full_edge(priority, expected_ends) -> None:
    plan, pool = FakeDataPlane("edge-1").plan, WorkerPool(0)
    nodes = plan.directory.nodes[0], msgspec.structs.replace(plan.directory.nodes[1], viewer_egress_mbps=10)
    channels = CHANNEL, msgspec.structs.replace(CHANNEL, name="channel-2", priority=priority)
    plan.directory = msgspec.structs.replace(plan.directory, nodes=nodes, channels=channels)
    edge_capacity = capacity.ViewerCapacity(plan, pool, lambda _channel: RateMeter())
    sinks, refusals = [RecordingSink(time.monotonic, {}) for _ in range(3)], []
    shortages = []
    for sink, channel in zip(sinks, (0, 0, 1), strict=True):
        shortages.append(edge_capacity.find_shortage())
        viewer = Viewer(sink, 1, None)
        allocation = edge_capacity.create_allocation(viewer, channel, pool.local_worker.load, time.monotonic())
        refusals.append(await edge_capacity.acquire(allocation) or edge_capacity.start_stream(allocation))
    await pool.close()
    assert [sink.refusal is not None for sink in sinks[:2]] == expected_ends
    assert [refusal is None for refusal in refusals] == [True, True, bool(priority)]
    assert shortages[2].can_admit_viewer(allocation.rate_mbps * 1000, priority) == bool(priority)  # For `explain`.


async def test_edge_without_cpu_time_refuses_at_once_and_delays_the_retry() -> None:
    async with serve_live_edge() as edge:
        data_plane, durations_s = edge.node.data_plane, []
        data_plane.cpu_refusal = Refusal("capacity", "CPU of edge-1")
        data_plane.watch_channel = None  # A refused request must not reach the forwarding core.
        for _ in range(2):
            start_time_s = time.monotonic()
            with pytest.raises(RequestError, match="CPU of edge-1"):
                await edge.subscribe()
            durations_s.append(time.monotonic() - start_time_s)
        assert durations_s[0] < 1.0 < durations_s[1]
        del data_plane.watch_channel
        data_plane.cpu_refusal = None
        await read_frames(await edge.subscribe(), 1)
