"""The `Sink`s of the two response formats. They pass a stream's output to the worker that has its connection."""

import asyncio
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from relaytree.model.records import KEYFRAME_FLAG, RECORD_HEADER, GapPayload, RecordKind, encode_record
from relaytree.model.refusal import Refusal
from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.viewers.ordering import Gap
from relaytree.node.workers import messages
from relaytree.node.workers.handle import OpenWrite, WorkerTransport

_KEEPALIVE_RECORD = encode_record(RecordKind.KEEPALIVE)
_NO_WRITE = OpenWrite()


@dataclass
class StreamCounters:
    gap_count: int = 0
    end_counts: Counter[str] = field(default_factory=Counter)


class RecordResponse:
    """The `Sink` of a frames request. Output is queued until `start_body`."""

    content_type = "application/octet-stream"
    record_offset = 0

    def __init__(self, transport: WorkerTransport, counters: StreamCounters) -> None:
        self._open_write = _NO_WRITE  # Unless the body has started and is not closed.
        self._connection_id, self._worker = transport.connection_id, transport.worker
        self._transport, self._counters = transport, counters
        self.decided = asyncio.Event()  # Set by the first write, or by a refusal.
        self.closed = asyncio.Event()
        self.refusal: Refusal | None = None  # Set if the response was closed before `start_body`.
        self._queued_output: list[Buffer | tuple[bytes]] = []  # Frames, and other data.

    def start_body(self, stream_format: messages.StreamFormat) -> None:
        """The response headers have been written, and `refusal` is None."""
        worker = self._worker
        output = [item if isinstance(item, tuple) else worker.share_frame(item) for item in self._queued_output]
        self._queued_output.clear()
        worker.add_command(messages.StartStream(self._connection_id, stream_format, output))
        self._open_write, self._transport.handle_stream_failure = worker.get_open_write(stream_format), self.close

    def write_frame(self, frame: Buffer) -> None:
        open_write = self._open_write
        if frame is open_write.frame:
            open_write.connection_ids.append(self._connection_id)
        elif open_write is not _NO_WRITE:
            self._worker.start_write(open_write, frame, self._connection_id)
        else:
            self._queue_output(frame)

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._counters.gap_count += 1
        payload = msgspec.json.encode(GapPayload(gap.last_sequence, reason))
        self._write_data(encode_record(RecordKind.GAP, payload, sequence=gap.first_sequence))

    def write_keepalive(self) -> None:
        self._write_data(_KEEPALIVE_RECORD)

    def close(self, refusal: Refusal) -> None:
        if self.closed.is_set():
            return
        if self._open_write is _NO_WRITE:
            self.refusal = refusal
            self.decided.set()
        else:
            self._counters.end_counts[refusal.reason] += 1
            self._worker.add_command(messages.EndStream(self._connection_id, self._encode_end(refusal)))
        self._open_write = _NO_WRITE
        self.closed.set()

    def _encode_end(self, refusal: Refusal) -> bytes:
        return encode_record(RecordKind.END, msgspec.json.encode(refusal))

    def _write_data(self, data: bytes) -> None:
        if self._open_write is _NO_WRITE:
            self._queue_output((data,))
        else:
            self._worker.add_command(messages.WriteToStream(self._connection_id, data))

    def _queue_output(self, item: Buffer | tuple[bytes]) -> None:
        if not self._queued_output:
            self.decided.set()
        self._queued_output.append(item)


class TransportStreamResponse(RecordResponse):
    """The `Sink` of a stream.ts request: payloads only. After a gap it resumes at a keyframe."""

    content_type = "video/mp2t"
    record_offset = RECORD_HEADER.size
    _requires_keyframe = False

    def write_frame(self, frame: Buffer) -> None:
        if self._requires_keyframe and not frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG:
            return
        self._requires_keyframe = False
        if len(frame) > RECORD_OFFSET + RECORD_HEADER.size:  # An empty HTTP chunk would end the response.
            RecordResponse.write_frame(self, frame)

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._counters.gap_count += 1
        self._requires_keyframe = True

    def write_keepalive(self) -> None:
        if self.decided.is_set():
            self._write_data(NULL_PACKET)

    def _encode_end(self, refusal: Refusal) -> bytes:
        """MPEG-TS has no end record; the response just ends."""
        return b""
