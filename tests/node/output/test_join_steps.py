"""What a join costs its edge, in calls. `benchmarks/joins.py` measures the CPU time."""

import asyncio
import socket
import time
from types import SimpleNamespace

import pytest

from relaytree.node.core.streams.admission import NO_PUBLISHER_TIMEOUT_S
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.timing import STALL_TIMEOUT_S
from relaytree.node.workers import request_queue
from relaytree.node.workers.request_queue import RequestQueue
from relaytree.node.workers.stream_groups import StreamGroups
from tests.node.output.test_feed import BASE, RecordingSink
from tests.node.output.test_steady_feeds import Edge
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import create_frame
from tests.support.waiting import wait_until


def record_calls(monkeypatch, owner: object, name: str) -> list[tuple]:
    calls, function = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: (calls.append(arguments), function(*arguments))[1])
    return calls


def start_stream(edge: Edge) -> Viewer:
    edge.feed.add_viewer(viewer := Viewer(RecordingSink(edge.clock)))
    edge.feed.handle_grant(BASE - 1)
    edge.data_plane.receive_frame(BASE, create_frame(BASE, 0, ingest_time_s=edge.clock.now_s))
    edge.feed.activate_viewer(viewer)
    return viewer


async def test_local_stream_passes_no_descriptor_and_is_steady_from_its_start(monkeypatch) -> None:
    transfers = record_calls(monkeypatch, socket, "send_fds")
    chunks = record_calls(monkeypatch, StreamGroups, "_append_chunk")
    async with serve_live_edge() as edge:
        await asyncio.sleep(0.05)
        subscription = await edge.subscribe()
        await read_frames(subscription, 3)
        assert (transfers, chunks) == ([], [])


def test_frames_after_the_first_bypass_the_feed_and_the_request_leaves_no_timer(monkeypatch) -> None:
    timers = record_calls(monkeypatch, ChannelFeed, "_handle_timer")
    viewer = start_stream(edge := Edge(True, 400))
    frame_count = round(2 * NO_PUBLISHER_TIMEOUT_S / 0.04)
    for sequence in range(BASE + 1, BASE + 1 + frame_count):
        edge.clock.advance(0.04)
        edge.data_plane.receive_frame(sequence, create_frame(sequence, 0, ingest_time_s=edge.clock.now_s))
    assert (edge.steady_count, len(viewer.sink.items), timers) == (frame_count, frame_count + 1, [])


@pytest.mark.parametrize("has_steady_path", [False, True])
def test_stream_that_stalls_after_its_first_frame_ends_in_time(has_steady_path: bool) -> None:
    viewer = start_stream(edge := Edge(has_steady_path, 400))
    start_time_s = edge.clock.now_s
    edge.clock.advance(2)
    assert viewer.sink.close_time_s == pytest.approx(start_time_s + STALL_TIMEOUT_S, abs=0.001)


def test_event_between_the_first_frame_and_the_response_keeps_the_next_frame_in_the_feed() -> None:
    edge = Edge(True, 400)
    edge.feed.add_viewer(viewer := Viewer(RecordingSink(edge.clock)))
    edge.data_plane.receive_frame(BASE, create_frame(BASE, 0, ingest_time_s=edge.clock.now_s))
    edge.feed.add_viewer(waiting_viewer := Viewer(RecordingSink(edge.clock)))
    edge.feed.activate_viewer(viewer)
    edge.data_plane.receive_frame(BASE + 1, create_frame(BASE + 1, 0, ingest_time_s=edge.clock.now_s))
    assert (viewer.sink.items, waiting_viewer.sink.items) == ([BASE, BASE + 1], [BASE + 1])


async def test_queue_with_ample_spare_time_reads_the_scheduler_times_only_at_intervals(monkeypatch) -> None:
    clock = SimpleNamespace(time_s=0.0, event_count=0)
    monkeypatch.setattr(request_queue, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(request_queue, "_read_runnable_time_s", lambda: 0.0)
    queue, reads = RequestQueue(), record_calls(monkeypatch, request_queue, "_read_runnable_time_s")
    transport = SimpleNamespace(handle_closed=lambda: setattr(clock, "event_count", clock.event_count + 1))
    for index in range(100):
        clock.time_s = 10 + index / 100
        queue.add_event(transport, None, clock.time_s)
        await asyncio.sleep(0)
    assert (clock.event_count, len(reads)) == (100, 4)


async def test_report_visits_only_the_feeds_that_have_been_late(monkeypatch) -> None:
    async with serve_live_edge() as edge:
        await read_frames(await edge.subscribe(), 1)
        data_plane, service = edge.node.data_plane, edge.node.data_plane.viewer_load
        assert (service.collect_late_delays_ms(), service._late_channels) == ({}, set())
        data_plane.listener.handle_keepalive(max(data_plane.frames) + 1, True, time.monotonic() - 0.5)
        assert service.collect_late_delays_ms() == {0: pytest.approx(500, abs=100)}
        await wait_until(lambda: not service.collect_late_delays_ms())
        assert not service._late_channels
