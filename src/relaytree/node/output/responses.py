"""The `Sink`s of the two response formats. They pass a stream's output to the worker that has its connection."""

import asyncio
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
from relaytree.node.io.frame_store import FrameHistory
from relaytree.node.stamps import remove_stamp
from relaytree.node.workers import messages
from relaytree.node.workers.handle import CommandQueue, WorkerTransport

_KEEPALIVE_RECORD = encode_record(RecordKind.KEEPALIVE)

# The streams that one command can address: their queue, whether they are chunked, and their record offset.
_Destination = tuple[CommandQueue, bool, int]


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
        self.destination: _Destination | None = None  # Set by `start_body`.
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
        self.destination = queue, stream_format.is_chunked, stream_format.record_offset
        self._transport.handle_stream_failure = self.close

    def write_frame(self, frame: Buffer) -> None:
        if frame[RECORD_OFFSET]:
            frame = remove_stamp(frame)
        if self.destination is None:
            self._queue_output(frame)
        else:
            self.queue.write_frame([self.connection_id], frame)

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
        if self.destination is None:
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
        if self.requires_keyframe and not frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG:
            return
        self.requires_keyframe = False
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
    """Writes a frame to all `RecordResponse`s of one queue and format with one command. Other sinks get its stamp."""

    def __init__(self) -> None:
        super().__init__()
        self._connection_ids: dict[_Destination, dict[int, None]] = {}
        # Copies of those, made at the next frame after a change. Queued commands refer to the lists, so none changes.
        self._connection_id_lists: dict[_Destination, list[int]] = {}
        self._separate_responses: dict[RecordResponse, None] = {}  # They are new, or wait for a keyframe.
        self._other_sinks: list[Sink] = []
        self._history: FrameHistory | None = None  # It ends with the group's latest frame.
        # Set while one command to the worker processes covers the group. A full edge has a cache miss for each object.
        self._only_command: tuple[CommandQueue, list[int], FrameHistory] | None = None

    def add_sink(self, sink: Sink) -> None:
        if isinstance(sink, RecordResponse):
            self._separate_responses[sink] = None
        elif sink not in self.sinks:
            self._other_sinks.append(sink)
        self.sinks[sink] = self._only_command = None

    def remove_sink(self, sink: Sink) -> None:
        super().remove_sink(sink)
        self._only_command = None
        if not isinstance(sink, RecordResponse):
            self._other_sinks.remove(sink)
            return
        if sink in self._separate_responses:
            del self._separate_responses[sink]
            return
        assert sink.destination is not None
        self._connection_id_lists.pop(sink.destination, None)
        del self._connection_ids[sink.destination][sink.connection_id]
        if not self._connection_ids[sink.destination]:
            del self._connection_ids[sink.destination]

    def write_frame(self, frame: Buffer) -> None:
        if self._only_command is None:
            for sink in self._other_sinks:
                sink.write_frame(frame)
            if len(self._other_sinks) == len(self.sinks):
                self._history = None
                return
        if frame[RECORD_OFFSET]:
            frame = remove_stamp(frame)
        if self._only_command is not None:
            queue, connection_ids, only_history = self._only_command
            queue.add_command(messages.WriteFrame(connection_ids, only_history.store_frame(frame)))
            return
        if self._separate_responses:
            self._write_to_separate_responses(frame)
        history, self._history, offset = self._history, None, 0
        for destination, members in self._connection_ids.items():
            if destination not in self._connection_id_lists:
                self._connection_id_lists[destination] = list(members)
            queue, connection_ids = destination[0], self._connection_id_lists[destination]
            if queue.store is None:
                queue.write_frame(connection_ids, frame)
                continue
            if self._history is None or self._history.store is not queue.store:
                self._history = history if history and history.store is queue.store else FrameHistory(queue.store)
                offset = self._history.store_frame(frame)
            queue.add_command(messages.WriteFrame(connection_ids, offset))
            if len(connection_ids) == len(self.sinks):
                self._only_command = queue, connection_ids, self._history

    def write_cached_frames(self, sink: Sink, frames: Mapping[int, Buffer], sequences: range) -> None:
        if not isinstance(sink, RecordResponse):
            super().write_cached_frames(sink, frames, sequences)
            return
        offsets = []
        if self._history is not None and self._history.store is sink.queue.store and not sink.requires_keyframe:
            offsets = self._history.list_offsets(len(sequences))
        super().write_cached_frames(sink, frames, sequences[: len(sequences) - len(offsets)])
        sink.write_stored_frames(offsets)

    def write_gap(self, gap: Gap, reason: str) -> None:
        super().write_gap(gap, reason)
        self._connection_ids.clear()
        self._connection_id_lists.clear()
        self._history = None
        for sink in self.sinks:
            self.add_sink(sink)

    def _write_to_separate_responses(self, frame: Buffer) -> None:
        """Those that take every frame from now on join `_connection_ids` instead."""
        for response in list(self._separate_responses):
            if (destination := response.destination) is None or response.requires_keyframe:
                response.write_frame(frame)
            else:
                del self._separate_responses[response]
                self._connection_ids.setdefault(destination, {})[response.connection_id] = None
                self._connection_id_lists.pop(destination, None)
