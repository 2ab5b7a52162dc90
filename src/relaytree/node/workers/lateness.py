"""Frames that exceed their delay bound while they wait in a worker. See journal/bugs/WL1-wait-in-a-worker.md.

The feed decides by a frame's age at the edge, for all streams together. A worker applies the same transitions to the
age at each write, for each of its streams. A viewer is told that its stream is late while either state is late.
"""

import math

import msgspec

from relaytree.model.records import RECORD_HEADER, LatePayload, RecordKind, encode_record
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.delivery import ENDED, TIMELY, Delivery
from relaytree.node.workers.connection import Chunk, Connection
from relaytree.node.workers.messages import LateChannel, StreamFormat

_LATE_RECORD_PREFIX = bytes([RecordKind.LATE])


def describe_output_lateness(delay_ms: int) -> Refusal:
    return Refusal("delay", f"frames wait for a viewer worker of the edge, and reach an age of {delay_ms} ms")


class OutputLateness:
    def __init__(self) -> None:
        self.deliveries: dict[Connection, Delivery] = {}  # Those that are not `TIMELY`.
        self._delays_ms: dict[int, int] = {}  # Of the latest late frame, by channel.

    def mark_chunks(
        self, stream: Connection, stream_format: StreamFormat, chunks: list[Chunk], now_s: float
    ) -> list[Chunk] | Refusal:
        """Return the next write of `stream`: `chunks` with a `late` record at each change. Or return why it ends."""
        delivery, has_records = self.deliveries.get(stream), not stream_format.record_offset
        marked_chunks = []
        for chunk in chunks:
            was_late = delivery is not None and delivery.is_late
            if has_records and chunk.data.startswith(_LATE_RECORD_PREFIX):
                stream.is_feed_late = msgspec.json.decode(chunk.data[RECORD_HEADER.size :], type=LatePayload).is_late
                if not was_late:
                    marked_chunks.append(chunk)
                continue
            # A wait for the stream's socket or for its cached frames is no delay of the overlay.
            age_s = now_s - max(chunk.ingest_time_s, stream.resume_time_s)
            if age_s > chunk.delay_bound_s:
                delivery = self.deliveries[stream] = delivery or Delivery()
                self._delays_ms[stream_format.channel] = math.ceil(1000 * age_s)
            if delivery is not None:
                delivery.record_age(age_s, chunk.delay_bound_s, now_s)
                if delivery.state is ENDED:
                    return describe_output_lateness(self._delays_ms[stream_format.channel])
                if has_records and delivery.is_late != was_late and not stream.is_feed_late:
                    delay_ms = math.ceil(1000 * age_s) if chunk.origin_time_s else 0
                    payload = msgspec.json.encode(LatePayload(delivery.is_late, max(0, delay_ms)))
                    marked_chunks.append(Chunk(encode_record(RecordKind.LATE, payload), now_s))
            marked_chunks.append(chunk)
        if delivery is not None and delivery.state is TIMELY:
            del self.deliveries[stream]
        return marked_chunks

    def list_late_channels(self) -> dict[int, LateChannel]:
        """Return `Report.late_channels`. A stream that waits for its socket affects no other viewer."""
        start_times_s: dict[int, float] = {}
        for stream, delivery in self.deliveries.items():
            if stream.format is not None and not stream.is_buffering:
                channel, start_time_s = stream.format.channel, delivery.late_start_s if delivery.is_late else math.inf
                start_times_s[channel] = min(start_time_s, start_times_s.get(channel, math.inf))
        return {channel: LateChannel(self._delays_ms[channel], time_s) for channel, time_s in start_times_s.items()}
