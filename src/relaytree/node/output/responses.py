"""The `Sink`s of the two response formats. They pass a stream's output to the worker that has its connection."""

import asyncio
import time
from array import array
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import msgspec

from relaytree.model.records import KEYFRAME_FLAG, RECORD_HEADER, GapPayload, LatePayload, RecordKind, encode_record
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.core.streams.viewer import Sink, SinkGroup
from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.workers import messages
from relaytree.node.workers.frame_router import FrameRouter
from relaytree.node.workers.handle import WorkerTransport

_KEEPALIVE_RECORD = encode_record(RecordKind.KEEPALIVE)


@dataclass
class StreamCounters:
    gap_count: int = 0
    end_counts: Counter[str] = field(default_factory=Counter)


class RecordResponse:
    """The `Sink` of a frames request. Output is queued until `start_body`."""

    content_type = "application/octet-stream"
    record_offset = 0
    requires_keyframe = False

    def __init__(self, transport: WorkerTransport, counters: StreamCounters) -> None:
        self.has_started = False  # Set by `start_body`.
        self.connection_id, self.queue = transport.connection_id, transport.worker.queue
        self._transport, self._counters = transport, counters
        self.decision = asyncio.get_running_loop().create_future()  # Done at the first write, or at a refusal.
        self.is_closed = False
        self._handle_end: Callable[[], None] | None = None
        self.refusal: Refusal | None = None  # Set if the response was closed before `start_body`.
        self._queued_output: list[Buffer | int | tuple[bytes]] = []  # Frames, offsets of stored ones, and other data.

    def start_body(self, stream_format: messages.StreamFormat, handle_end: Callable[[], None]) -> None:
        """The response headers have been written, and `refusal` is None. `close` calls `handle_end`."""
        queue, self._handle_end = self.queue, handle_end
        output = [
            item if isinstance(item, (int, tuple)) else queue.share_cached_frame(item) for item in self._queued_output
        ]
        self._queued_output.clear()
        queue.add_command(messages.StartStream(self.connection_id, stream_format, output))
        self.has_started = True
        self._transport.handle_stream_failure = self.close

    def write_frame(self, frame: Buffer) -> None:
        """After `start_body`, frames go through a `ResponseGroup`."""
        assert not self.has_started
        self._queue_output(frame)

    def accepts_frame(self, frame: Buffer) -> bool:
        """Return whether the stream gets `frame`. It then gets every later frame until a gap."""
        self.requires_keyframe &= not frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG
        return not self.requires_keyframe

    def write_stored_frames(self, offsets: list[int]) -> None:
        """Like `write_frame` before `start_body`, for frames in the store of `queue`."""
        if offsets:
            self._queued_output += offsets
            self._record_decision()

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._counters.gap_count += 1
        payload = msgspec.json.encode(GapPayload(gap.last_sequence, reason))
        self.write_data(encode_record(RecordKind.GAP, payload, sequence=gap.first_sequence))

    def write_keepalive(self) -> None:
        self.write_data(_KEEPALIVE_RECORD)

    def write_lateness(self, lateness: LatePayload) -> None:
        self.write_data(encode_record(RecordKind.LATE, msgspec.json.encode(lateness)))

    def close(self, refusal: Refusal) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        if self._handle_end is None:
            self.refusal = refusal
            self._record_decision()
        else:
            self._counters.end_counts[refusal.reason] += 1
            self.queue.add_command(messages.EndStream(self.connection_id, self._encode_end(refusal)))
            self._handle_end()

    def _record_decision(self) -> None:
        if not self.decision.done():
            self.decision.set_result(None)

    def _encode_end(self, refusal: Refusal) -> bytes:
        return encode_record(RecordKind.END, msgspec.json.encode(refusal))

    def write_data(self, data: bytes) -> None:
        if not self.has_started:
            self._queue_output((data,))
        else:
            self.queue.add_command(messages.WriteToStream(self.connection_id, data))

    def _queue_output(self, item: Buffer | tuple[bytes]) -> None:
        if not self._queued_output:
            self._record_decision()
        self._queued_output.append(item)


class TransportStreamResponse(RecordResponse):
    """The `Sink` of a stream.ts request: payloads only. After a gap it resumes at a keyframe."""

    content_type = "video/mp2t"
    record_offset = RECORD_HEADER.size

    def write_frame(self, frame: Buffer) -> None:
        if not self.accepts_frame(frame):
            return
        if len(frame) > RECORD_OFFSET + RECORD_HEADER.size:
            super().write_frame(frame)
        elif not self.decision.done():  # The feed has started the stream, so no timeout would answer the request.
            self.write_keepalive()

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._counters.gap_count += 1
        self.requires_keyframe = True

    def write_keepalive(self) -> None:
        self.write_data(NULL_PACKET)

    def write_lateness(self, lateness: LatePayload) -> None:
        """MPEG-TS has no late record."""

    def _encode_end(self, refusal: Refusal) -> bytes:
        """MPEG-TS has no end record; the response just ends."""
        return b""


class AdmissionResponse(RecordResponse):
    """The `Sink` of a request for an HLS session. It only takes the feed's decision."""

    def write_frame(self, frame: Buffer) -> None:
        self._record_decision()

    def write_stored_frames(self, offsets: list[int]) -> None:
        self._record_decision()


class ResponseGroup(SinkGroup):
    """Writes a frame to all of its sinks through one group of `router`. Only a `RecordResponse` gets no stamp."""

    def __init__(self, router: FrameRouter, read_frame_times_us: Callable[[Buffer], tuple[int, int]]) -> None:
        super().__init__()
        self._router, self._read_frame_times_us = router, read_frame_times_us
        self._id: int | None = None  # Set while a response is a member, or another sink exists.
        self._separate_responses: dict[RecordResponse, None] = {}  # They are new, or wait for a keyframe.
        self._other_sinks: list[Sink] = []

    def get_id(self) -> int | None:
        return None if self._separate_responses else self._id

    def add_sink(self, sink: Sink) -> None:
        super().add_sink(sink)
        if isinstance(sink, RecordResponse):
            self._separate_responses[sink] = None
        else:
            self._other_sinks.append(sink)
            self._id = self._router.set_writer(self._id, self._write_to_other_sinks)

    def activate_sink(self, sink: Sink) -> None:
        if isinstance(sink, RecordResponse) and not sink.requires_keyframe and sink in self._separate_responses:
            self._add_member(sink)

    def remove_sink(self, sink: Sink) -> None:
        super().remove_sink(sink)
        if isinstance(sink, RecordResponse):
            self._separate_response(sink)
            del self._separate_responses[sink]
        else:
            self._other_sinks.remove(sink)
            if not self._other_sinks and self._id is not None:
                self._id = self._router.remove_writer(self._id)

    def write_frame(self, frame: Buffer) -> None:
        if self._separate_responses:
            self._write_to_separate_responses(frame)
        if self._id is not None:
            ingest_time_us, delay_bound_us = self._read_frame_times_us(frame)
            sign = -1 if 1e6 * time.monotonic() - ingest_time_us > delay_bound_us else 1
            fields = self._id, RECORD_OFFSET, len(frame) - RECORD_OFFSET, ingest_time_us, sign * delay_bound_us
            self._router.write_records(frame, array("q", fields))

    def write_cached_frames(self, sink: Sink, frames: Mapping[int, Buffer], sequences: range) -> None:
        if self._id is None or not isinstance(sink, RecordResponse) or sink.requires_keyframe:
            super().write_cached_frames(sink, frames, sequences)
            return
        offsets = self._router.list_stored_offsets(self._id, sink.queue, len(sequences))
        super().write_cached_frames(sink, frames, sequences[: len(sequences) - len(offsets)])
        sink.write_stored_frames(offsets)

    def write_gap(self, gap: Gap, reason: str) -> None:
        super().write_gap(gap, reason)
        if self._id is not None:
            self._router.clear_history(self._id)
        for sink in self.sinks:
            if isinstance(sink, RecordResponse) and sink.requires_keyframe:
                self._separate_response(sink)

    def _write_to_other_sinks(self, frame: Buffer) -> None:
        for sink in self._other_sinks:
            sink.write_frame(frame)

    def _separate_response(self, response: RecordResponse) -> None:
        if response not in self._separate_responses:
            assert self._id is not None
            self._id = self._router.remove_stream(self._id, response.queue, response.connection_id)
            self._separate_responses[response] = None

    def _write_to_separate_responses(self, frame: Buffer) -> None:
        """Those that take every frame from now on become members instead."""
        for response in list(self._separate_responses):
            if not response.has_started:
                response.write_frame(frame)
            elif response.accepts_frame(frame):
                self._add_member(response)

    def _add_member(self, response: RecordResponse) -> None:
        del self._separate_responses[response]
        self._id = self._router.add_stream(self._id, response.queue, response.connection_id)
