"""An edge spreads and limits viewers by the time that their keyframes take (LM4)."""

import asyncio
import math
import time

import pytest
from msgspec.structs import replace

from relaytree.client import RequestError
from relaytree.node.core.streams.rate_meter import RateMeter
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.output.capacity import ViewerCapacity
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.pool import WorkerPool
from tests.support.edges import serve_live_edge
from tests.support.fake_data_plane import CHANNEL, FakeDataPlane
from tests.support.forwarding.checks import RecordingSink

LARGE_CHANNEL = replace(CHANNEL, bitrate_kbps=20_000, keyframe_interval_s=4, keyframe_ratio=80)  # Keyframes of 4 MB.


def set_channels(plan, *channels) -> None:
    nodes = tuple(replace(node, viewer_egress_mbps=1e6) for node in plan.directory.nodes)
    channels = tuple(replace(channel, name=f"channel-{number}") for number, channel in enumerate(channels, 1))
    plan.directory = replace(plan.directory, nodes=nodes, channels=channels)
    for callback in plan.directory_callbacks:
        callback()
    for callback in plan.descriptor_callbacks:
        callback(range(len(channels)))


class SingleWorkerEdge:
    def __init__(self) -> None:
        self.plan, self.pool = FakeDataPlane("edge-1").plan, WorkerPool(0)
        self.capacity = ViewerCapacity(self.plan, self.pool, lambda _channel: RateMeter())

    def start_streams(self, channel: int, request_count: int) -> list[RecordingSink]:
        """Return the sinks of the admitted requests."""
        sinks = []
        for _ in range(request_count):
            viewer = Viewer(RecordingSink(time.monotonic, {}), 1, None)
            allocation = self.capacity.create_allocation(viewer, channel, self.pool.local_worker.load, time.monotonic())
            if self.capacity.start_stream(allocation) is None:
                sinks.append(viewer.sink)
        return sinks


def count_ended(sinks: list[RecordingSink]) -> int:
    return sum(sink.refusal is not None for sink in sinks)


@pytest.fixture
async def edge():
    yield (edge := SingleWorkerEdge())
    await edge.pool.close()


async def test_full_worker_refuses_only_the_channel_with_large_keyframes(edge) -> None:
    set_channels(edge.plan, LARGE_CHANNEL, CHANNEL)
    assert 50 <= len(edge.start_streams(0, 150)) <= 80
    assert len(edge.start_streams(1, 400)) == 400


@pytest.mark.parametrize("channel_count", [1, 60])
async def test_ordinary_keyframes_do_not_lower_the_capacity(edge, channel_count) -> None:
    set_channels(edge.plan, *[CHANNEL] * channel_count)
    stream_count = sum(len(edge.start_streams(index % channel_count, 1)) for index in range(2400))
    assert stream_count == pytest.approx(edge.pool.local_worker.load.estimate_capacity(), rel=0.01)


async def test_higher_priority_displaces_only_streams_that_prolong_the_burst(edge) -> None:
    set_channels(edge.plan, LARGE_CHANNEL, replace(LARGE_CHANNEL, priority=1), CHANNEL)
    large_sinks, ordinary_sinks = edge.start_streams(0, 150), edge.start_streams(2, 20)
    assert len(edge.start_streams(1, 40)) == 40
    assert 0 < count_ended(large_sinks) <= 40
    assert len(edge.start_streams(1, 150)) <= 40
    assert count_ended(ordinary_sinks) == 0


@pytest.mark.parametrize(("priority", "expected_counts"), [(0, (15, 0)), (1, (6, 10))])
async def test_lag_from_grown_keyframes_ends_no_other_channel_of_their_priority(
    edge, monkeypatch, priority, expected_counts
) -> None:
    set_channels(edge.plan, CHANNEL, CHANNEL)
    large_sinks, ordinary_sinks = edge.start_streams(0, 150), edge.start_streams(1, 10)
    set_channels(edge.plan, replace(LARGE_CHANNEL, priority=priority), CHANNEL)
    monkeypatch.setattr(WorkerLoad, "take_overload", lambda _load: True)
    edge.pool.handle_reports()
    assert (count_ended(large_sinks), count_ended(ordinary_sinks)) == expected_counts


@pytest.mark.parametrize("batch_size", [1, 90], ids=["one_by_one", "at_once"])
async def test_viewers_of_large_keyframes_are_spread_over_the_workers(monkeypatch, batch_size) -> None:
    # The fake channel's frames are small, and the estimates of their cost must not depend on this machine's load.
    monkeypatch.setattr(WorkerLoad, "record_report", lambda _load, _report: None)
    async with serve_live_edge(max_worker_count=2) as edge:
        set_channels(edge.node.data_plane.plan, LARGE_CHANNEL)
        for _ in range(math.ceil(90 / batch_size)):
            await asyncio.gather(*(edge.subscribe() for _ in range(batch_size)))
        stream_counts = [worker.load.admitted_count for worker in edge.node.pool.list_workers()]
        assert len(stream_counts) == 3 and sum(stream_counts) == 90 and max(stream_counts) <= 50


async def test_refusal_names_the_keyframes(monkeypatch) -> None:
    monkeypatch.setattr(WorkerLoad, "record_report", lambda _load, _report: None)
    async with serve_live_edge() as edge:
        set_channels(edge.node.data_plane.plan, replace(LARGE_CHANNEL, bitrate_kbps=60_000))
        with pytest.raises(RequestError, match=r"keyframes of \d+ bytes: \d+ ms required, 200 ms available"):
            for _ in range(30):
                await edge.subscribe()
