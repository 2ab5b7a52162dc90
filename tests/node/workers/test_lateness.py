"""A frame's age includes its wait in a viewer worker (WL1)."""

import asyncio
import contextlib
import os
import signal
import time
from types import SimpleNamespace

import msgspec
import pytest

from relaytree.client import RequestError, decode_late
from relaytree.model.records import RECORD_HEADER, LatePayload, RecordKind, RecordParser, encode_record
from relaytree.model.refusal import Refusal
from relaytree.node.io import child_process
from relaytree.node.timing import LATE_STREAM_TIMEOUT_S
from relaytree.node.workers import output, pool
from relaytree.node.workers.connection import Chunk
from relaytree.node.workers.lateness import OutputLateness
from relaytree.node.workers.messages import LateChannel, StreamFormat
from tests.support.edges import serve_live_edge
from tests.support.waiting import wait_until

CHANNEL, DELAY_BOUND_S, PAUSE_DURATION_S = 3, 0.4, 0.65


class Stream(SimpleNamespace):
    __hash__ = object.__hash__

    def __init__(self, record_offset: int = 0) -> None:
        stream_format = StreamFormat(False, record_offset, CHANNEL, 0.02, 100)
        super().__init__(format=stream_format, resume_time_s=0.0, is_feed_late=False, is_buffering=False)
        self.lateness = OutputLateness()

    def write_chunks(self, now_s: float, *chunks: Chunk):
        """Return the refusal, or each written record: `is_late` for a late record, and otherwise its kind's name."""
        result = self.lateness.mark_chunks(self, self.format, list(chunks), now_s)
        if isinstance(result, Refusal):
            return result
        records = RecordParser().parse_chunk(b"".join(chunk.data for chunk in result))
        return [decode_late(record).is_late if record.kind == RecordKind.LATE else "frame" for record in records]


def create_frame(ingest_time_s: float) -> Chunk:
    return Chunk(encode_record(RecordKind.FRAME, b"payload"), ingest_time_s, 1.0, ingest_time_s, DELAY_BOUND_S)


def create_late_record(is_late: bool) -> Chunk:
    return Chunk(encode_record(RecordKind.LATE, msgspec.json.encode(LatePayload(is_late, 0))), 0.0)


def test_late_records_enclose_the_frames_that_waited_beyond_their_bound():
    stream = Stream()
    assert stream.write_chunks(10, create_frame(9.7)) == ["frame"]
    assert stream.write_chunks(11, create_frame(10.25)) == [True, "frame"]
    assert stream.lateness.list_late_channels() == {CHANNEL: LateChannel(750, 11)}
    assert stream.write_chunks(11, create_frame(10.5), create_frame(10.9)) == ["frame", False, "frame"]
    assert stream.write_chunks(12, create_frame(11.9)) == ["frame"]
    assert not stream.lateness.list_late_channels()


def test_stream_is_late_while_the_feed_or_the_worker_is():
    stream = Stream()
    assert stream.write_chunks(10, create_late_record(True), create_frame(9)) == [True, "frame"]
    assert stream.write_chunks(11, create_late_record(False), create_frame(10)) == ["frame"]
    assert stream.write_chunks(12, create_late_record(True), create_frame(12)) == ["frame"]
    assert stream.write_chunks(13, create_late_record(False), create_frame(13)) == [False, "frame"]


def test_wait_for_the_viewers_socket_is_not_lateness():
    stream = Stream()
    stream.resume_time_s = 9.9
    assert stream.write_chunks(10, create_frame(8)) == ["frame"]
    assert not stream.lateness.list_late_channels()


@pytest.mark.parametrize("record_offset", [0, RECORD_HEADER.size])
def test_stream_ends_if_late_and_timely_frames_keep_alternating(record_offset):
    stream, now_s, late_record_count = Stream(record_offset), 10.0, 0
    while isinstance(result := stream.write_chunks(now_s, create_frame(now_s - 0.65), create_frame(now_s)), list):
        now_s, late_record_count = now_s + 0.7, late_record_count + result.count(True)
        assert now_s < 10 + LATE_STREAM_TIMEOUT_S + 0.7
    assert (result.reason, late_record_count) == ("delay", 0 if record_offset else 2)
    assert now_s >= 10 + LATE_STREAM_TIMEOUT_S


async def test_worker_that_keeps_being_paused_marks_reports_and_refuses(monkeypatch):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    # A busy machine prolongs the pauses, which must still count as short ones.
    monkeypatch.setattr(child_process, "SILENCE_TIMEOUT_S", 60)
    monkeypatch.setattr(output, "_MAX_PAUSE_S", 60)
    records, pause_times_s = [], []

    async def collect_records(subscription):
        async for record in subscription:
            records.append(record)

    async def pause_repeatedly(pid):
        while True:
            os.kill(pid, signal.SIGSTOP)
            try:
                await asyncio.sleep(0.05)  # The signal takes effect.
                start_time_s = time.time()
                await asyncio.sleep(PAUSE_DURATION_S - 0.05)
                pause_times_s.append((start_time_s, time.time()))
            finally:
                os.kill(pid, signal.SIGCONT)
            await asyncio.sleep(0.05)

    async with serve_live_edge(max_worker_count=1) as edge, contextlib.AsyncExitStack() as stack:
        stack.callback(asyncio.create_task(collect_records(await edge.subscribe())).cancel)
        await wait_until(lambda: len(records) > 5)
        (process,), service = edge.node.pool.processes, edge.node.data_plane.viewer_load
        stack.callback((pauses := asyncio.create_task(pause_repeatedly(process.pid))).cancel)
        await wait_until(
            lambda: any(late.start_time_s < time.monotonic() - 1 for late in process.late_channels.values())
        )
        assert service.collect_late_delays_ms()[0] > 1000 * DELAY_BOUND_S
        with monkeypatch.context() as patch, pytest.raises(RequestError, match="viewer worker"):
            patch.setattr(pool, "MAX_LOCAL_LOAD", 100)  # The relay process takes the connection.
            await edge.subscribe()
        pauses.cancel()
        await wait_until(lambda: not service.collect_late_delays_ms())
        await edge.subscribe()
    is_late, late_frame_count = False, 0
    for record in records:
        is_late = decode_late(record).is_late if record.kind == RecordKind.LATE else is_late
        time_s = record.origin_time_us / 1e6
        if any(start_time_s < time_s < end_time_s - DELAY_BOUND_S - 0.01 for start_time_s, end_time_s in pause_times_s):
            assert is_late
            late_frame_count += 1
    assert late_frame_count
