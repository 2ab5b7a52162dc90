"""One publisher's stream, from the chunks of its body to published frames. Callers push the chunks as they arrive."""

import asyncio
import math
import time
from abc import ABC, abstractmethod
from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from operator import itemgetter
from typing import Generic, TypeVar

from relaytree.model.errors import InputError
from relaytree.model.records import KEYFRAME_FLAG, Record, RecordKind, RecordParser, RecordSizeError
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.ingest.channel_input import ChannelInput, Publisher, Role
from relaytree.node.ingest.mpegts import Segment, TransportStreamSegmenter
from relaytree.node.ingest.stream_meter import StreamMeter
from relaytree.node.interface import DataPlane
from relaytree.runtime.http import HttpError

# MPEG-TS packets wait this long for the start of the next picture.
SEGMENT_TIMEOUT_S = 0.01
# A record takes CPU time on every node of its tree, whatever its size. A channel declares at most 999 frames a second.
MAX_RECORDS_PER_S = 2000
MAX_RECORD_BURST_COUNT = 10_000
# A publisher yields the event loop after this many frames of one read.
_FRAME_BATCH_COUNT = 64
_MAX_LEADING_SEGMENT_COUNT = 4  # Those before the first with media are published with it, and earlier ones never.
_TIMER_RESOLUTION_S = 0.001
_TIMER_WINDOW_S = 0.004  # The segments of one poll close together. Their frames wait for the same later poll.
_FRAME_KIND = int(RecordKind.FRAME)

_Frame = TypeVar("_Frame")


class Publication(Publisher):
    """One publisher's request."""

    __slots__ = (
        "_input",
        "_record_bucket",
        "_uncounted_count",
        "address",
        "error",
        "first_frame_callback",
        "protocol",
        "timeout",
    )

    def __init__(self, channel_input: ChannelInput, role: Role, meter: StreamMeter, is_transport_stream: bool) -> None:
        super().__init__(role, meter, is_transport_stream, time.monotonic())
        self.protocol: str | None = None
        self.address: str | None = None
        self.error: HttpError | None = None
        self.timeout = asyncio.timeout(None)  # Expires when the publication is aborted.
        self.first_frame_callback: Callable[[], None] | None = None
        self._input, self._uncounted_count = channel_input, 0
        self._record_bucket = TokenBucket(self.frame_time_s, MAX_RECORD_BURST_COUNT)
        self._record_bucket.rate = MAX_RECORDS_PER_S

    def abort(self, error: HttpError) -> None:
        """Publish no further frame, and answer with `error` even if the connection is silent."""
        if self.error is None:
            self.error = error
            self.timeout.reschedule(0)
            self._input.discard_waiting_frames(self)

    def count_records(self, record_count: int) -> None:
        self._uncounted_count += record_count
        if self._uncounted_count < _FRAME_BATCH_COUNT:
            return
        bucket, now_s = self._record_bucket, time.monotonic()
        unread_count = MAX_RECORDS_PER_S * (now_s - self.source.drained_time_s)  # That many are the origin's backlog.
        bucket.capacity = max(bucket.capacity, MAX_RECORD_BURST_COUNT + unread_count)
        bucket.consume_tokens(now_s, self._uncounted_count)
        self._uncounted_count = 0
        if bucket.tokens < 0:
            self._input.discard_waiting_frames(self)
            limit = f"{MAX_RECORDS_PER_S} frames per second after a burst of {MAX_RECORD_BURST_COUNT}"
            raise HttpError(503, "capacity", f"the stream exceeds {limit}")

    def classify_segment(self, segment: Segment, now_s: float) -> bool:
        return self._input.classify_segment(self, segment, now_s)

    def publish_frame(
        self,
        payload: bytes,
        flags: int,
        is_picture_start: bool = True,
        has_media: bool = True,
        decoding_time_s: float | None = None,
    ) -> None:
        if self.error is not None:
            raise self.error
        if self.first_frame_callback is not None:
            self.first_frame_callback()
        now_s, time_us = time.monotonic(), time.time_ns() // 1000
        if refusal := self._input.receive_frame(
            self, payload, flags, is_picture_start, now_s, time_us, has_media, decoding_time_s
        ):
            self._input.discard_waiting_frames(self)
            raise HttpError(503, refusal.reason, refusal.message)


class BodyParser(ABC, Generic[_Frame]):
    """While a method returns False, yield the event loop and call `publish_frames`. Each may raise an error."""

    __slots__ = ("_frames", "_publication")

    def __init__(self, publication: Publication) -> None:
        self._publication = publication
        self._frames: list[_Frame] = []  # Parsed, but not published.

    def receive_chunk(self, chunk: bytes) -> bool:
        if not (frames := self._parse_chunk(chunk)):
            return True
        self._publication.count_records(len(frames))
        if len(frames) == 1:
            self._publish_frame(frames[0])
            return True
        self._frames = frames
        return self.publish_frames()

    def publish_frames(self) -> bool:
        frames, self._frames = self._frames[:_FRAME_BATCH_COUNT], self._frames[_FRAME_BATCH_COUNT:]
        for frame in frames:
            self._publish_frame(frame)
        return not self._frames

    @abstractmethod
    def finish_body(self) -> None: ...

    def close(self) -> None:
        """Publish nothing more."""
        self._frames = []

    @abstractmethod
    def _parse_chunk(self, chunk: bytes) -> list[_Frame]: ...

    @abstractmethod
    def _publish_frame(self, frame: _Frame) -> None: ...


class RecordBodyParser(BodyParser[Record]):
    __slots__ = ("_parser",)

    def __init__(self, publication: Publication) -> None:
        super().__init__(publication)
        self._parser = RecordParser()

    def finish_body(self) -> None:
        if self._parser.has_partial_record:
            raise InputError(f"the body ends inside a record, after {self._publication.frame_count} complete frames")

    def _parse_chunk(self, chunk: bytes) -> list[Record]:
        try:
            return self._parser.parse_chunk(chunk)
        except RecordSizeError as error:
            raise HttpError(413, "frame_too_large", str(error)) from error

    def _publish_frame(self, frame: Record) -> None:
        if frame.kind == _FRAME_KIND:
            self._publication.publish_frame(frame.payload, frame.flags)


class TransportStreamBodyParser(BodyParser[Segment]):
    __slots__ = ("_leading_payloads", "_segmenter", "_timer", "deadline_s")

    def __init__(self, publication: Publication, segmenter: TransportStreamSegmenter, timer: "SegmentTimer") -> None:
        super().__init__(publication)
        self._segmenter, self._timer = segmenter, timer
        self._leading_payloads = deque[bytes](maxlen=_MAX_LEADING_SEGMENT_COUNT)
        self.deadline_s = math.inf  # Of the open segment.

    def finish_body(self) -> None:
        for segment in self._segmenter.close_stream():
            self._publish_frame(segment)

    def close(self) -> None:
        super().close()
        self.deadline_s = math.inf

    def close_segment(self) -> None:
        if self._frames:  # It must not overtake them.
            self.deadline_s = self._timer.add_deadline(self)
            return
        self.deadline_s = math.inf
        try:
            for segment in self._segmenter.close_segment():
                self._publish_frame(segment)
        except HttpError as error:
            self._publication.abort(error)

    def _parse_chunk(self, chunk: bytes) -> list[Segment]:
        if (segments := self._segmenter.parse_chunk(chunk)) or self.deadline_s == math.inf:
            self.deadline_s = self._timer.add_deadline(self) if self._segmenter.has_open_segment else math.inf
        return segments

    def _publish_frame(self, frame: Segment) -> None:
        publication, now_s = self._publication, time.monotonic()
        has_media = publication.classify_segment(frame, now_s)
        if not publication.frame_count:
            if not has_media:  # An encoder without input must not replace one that has it.
                self._leading_payloads.append(frame.payload)
                return
            while self._leading_payloads:
                publication.publish_frame(self._leading_payloads.popleft(), 0, is_picture_start=False)
        publication.meter.announce_segment(frame, now_s)
        flags = KEYFRAME_FLAG if frame.is_keyframe else 0
        publication.publish_frame(frame.payload, flags, frame.is_picture_start, has_media, frame.decoding_time_s)


class SegmentTimer:
    """One timer for the open segments of all publishers. Their timeouts are equal, so the deadlines are in order."""

    def __init__(self, data_plane: DataPlane) -> None:
        self._data_plane = data_plane
        self._deadlines: deque[tuple[float, TransportStreamBodyParser]] = deque()
        self._is_set = False

    def add_deadline(self, parser: TransportStreamBodyParser) -> float:
        """Return the time at which `parser.close_segment` is called, if `parser.deadline_s` is then that time."""
        deadline_s = time.monotonic() + SEGMENT_TIMEOUT_S
        self._deadlines.append((deadline_s, parser))
        if not self._is_set:
            self._set_timer()
        return deadline_s

    def _close_segments(self) -> None:
        deadlines, end_time_s = self._deadlines, time.monotonic() + _TIMER_RESOLUTION_S
        try:
            with self._data_plane.batch_frames():
                while deadlines and deadlines[0][0] <= end_time_s:
                    deadline_s, parser = deadlines.popleft()
                    if parser.deadline_s == deadline_s:
                        parser.close_segment()
        finally:
            self._set_timer()

    def _set_timer(self) -> None:
        self._is_set = bool(self._deadlines)
        if self._is_set:
            index = bisect_right(self._deadlines, self._deadlines[0][0] + _TIMER_WINDOW_S, key=itemgetter(0)) - 1
            asyncio.get_running_loop().call_later(self._deadlines[index][0] - time.monotonic(), self._close_segments)
