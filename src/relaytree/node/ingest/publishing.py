"""Publishers' requests: PUT frames and PUT stream.ts."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from aiohttp import StreamReader, web

from relaytree.model.errors import InputError
from relaytree.model.records import KEYFRAME_FLAG, RecordKind, RecordParser, RecordSizeError
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import compute_declared_envelope
from relaytree.node.ingest.envelope import EnvelopeMeter
from relaytree.node.ingest.mpegts import Segment, TransportStreamSegmenter
from relaytree.node.interface import DataPlane
from relaytree.node.requests import resolve_channel
from relaytree.runtime.http import HttpError, create_json_response

# A publisher that sends no frame for this long counts as absent until its next frame. It is not disconnected.
PUBLISHER_IDLE_TIMEOUT_S = 10.0
# A raised envelope stays reserved this long for a publisher that reconnects.
ENVELOPE_RETENTION_S = 30.0
# MPEG-TS packets wait at most this long for the start of the next picture.
SEGMENT_TIMEOUT_S = 0.01


class Publication:
    """One publisher's connection."""

    def __init__(self, data_plane: DataPlane, channel: int) -> None:
        self.frame_count = self.size_bytes = 0
        self.last_sequence: int | None = None
        self.error: HttpError | None = None
        self.timeout = asyncio.timeout(None)  # Expires when the publication is aborted.
        self._data_plane, self._channel = data_plane, channel
        plan = data_plane.plan
        self._meter = EnvelopeMeter(plan.directory.channels[channel], plan.get_envelope(channel))
        self.requested_envelope = self._meter.requested_envelope
        self._frame_time_s = time.monotonic()
        self._idle_timer: asyncio.TimerHandle | None = None

    def announce_publisher(self) -> None:
        self._data_plane.set_publisher_state(self._channel, True)
        self._idle_timer = asyncio.get_running_loop().call_later(PUBLISHER_IDLE_TIMEOUT_S, self._check_idle_time)

    def stop_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()

    def abort(self, error: HttpError) -> None:
        """Publish no further frame, and answer with `error` even if the connection is silent."""
        if self.error is None:
            self.error = error
            self.stop_idle_timer()
            self.timeout.reschedule(0)

    def publish_frame(self, payload: bytes, flags: int, is_picture_start: bool = True) -> None:
        if self.error is not None:
            raise self.error
        data_plane, channel = self._data_plane, self._channel
        self._frame_time_s = now_s = time.monotonic()
        if self._idle_timer is None:
            self.announce_publisher()
        envelope, is_keyframe = data_plane.plan.get_envelope(channel), bool(flags & KEYFRAME_FLAG)
        refusal = self._meter.record_frame(len(payload), is_keyframe, is_picture_start, envelope, now_s)
        if self._meter.requested_envelope is not self.requested_envelope:
            self.requested_envelope = self._meter.requested_envelope
            data_plane.request_envelope(channel, self.requested_envelope)
        result = refusal or data_plane.publish_frame(channel, payload, flags, time.time_ns() // 1000)
        if isinstance(result, Refusal):
            raise HttpError(503, result.reason, result.message)
        self.last_sequence = result
        self.frame_count += 1
        self.size_bytes += len(payload)

    def _check_idle_time(self) -> None:
        remaining_s = self._frame_time_s + PUBLISHER_IDLE_TIMEOUT_S - time.monotonic()
        if remaining_s > 0.01:
            self._idle_timer = asyncio.get_running_loop().call_later(remaining_s, self._check_idle_time)
        else:
            self._idle_timer = None
            self._data_plane.set_publisher_state(self._channel, False)


class PublishingService:
    def __init__(self, data_plane: DataPlane) -> None:
        self.publications: dict[int, Publication] = {}
        self._data_plane = data_plane
        self._release_timers: dict[int, asyncio.TimerHandle] = {}

    async def put_frames(self, request: web.Request) -> web.Response:
        return await self._serve_publisher(request, _read_records)

    async def put_transport_stream(self, request: web.Request) -> web.Response:
        return await self._serve_publisher(request, _read_transport_stream)

    def close_all(self, refusal: Refusal) -> None:
        for publication in self.publications.values():
            publication.abort(HttpError(503, refusal.reason, refusal.message))

    async def _serve_publisher(
        self, request: web.Request, read_body: Callable[[StreamReader, Publication], Awaitable[None]]
    ) -> web.Response:
        channel = resolve_channel(self._data_plane, request)
        plan = self._data_plane.plan
        name, origin = plan.directory.channels[channel].name, plan.directory.channels[channel].origin
        if origin != plan.index:
            origin_name = plan.directory.nodes[origin].name
            raise HttpError(409, "wrong_node", f"the origin of {name} is {origin_name}, not {plan.name}")
        if channel in self.publications:
            self.publications[channel].abort(HttpError(409, "replaced", f"a new publisher of {name} has connected"))
        if channel in self._release_timers:
            self._release_timers.pop(channel).cancel()
        self._data_plane.request_envelope(channel, None)
        self.publications[channel] = publication = Publication(self._data_plane, channel)
        try:
            async with publication.timeout:
                publication.announce_publisher()
                await read_body(request.content, publication)
        except TimeoutError:
            if publication.error is None:
                raise
            raise publication.error from None
        finally:
            publication.stop_idle_timer()
            if self.publications.get(channel) is publication:
                self._end_stream(channel)
        return create_json_response(
            {"frame_count": publication.frame_count, "last_sequence": publication.last_sequence}
        )

    def _end_stream(self, channel: int) -> None:
        del self.publications[channel]
        self._data_plane.set_publisher_state(channel, False)
        self._data_plane.request_envelope(channel, None)
        loop = asyncio.get_running_loop()
        self._release_timers[channel] = loop.call_later(ENVELOPE_RETENTION_S, self._release_envelope, channel)

    def _release_envelope(self, channel: int) -> None:
        del self._release_timers[channel]
        plan = self._data_plane.plan
        declared_envelope = compute_declared_envelope(plan.directory.channels[channel])
        if plan.get_envelope(channel) != declared_envelope:
            self._data_plane.request_envelope(channel, declared_envelope)


async def _read_records(body: StreamReader, publication: Publication) -> None:
    parser = RecordParser()
    async for chunk in body.iter_any():
        try:
            records = parser.parse_chunk(chunk)
        except RecordSizeError as error:
            raise HttpError(413, "frame_too_large", str(error)) from error
        for record in records:
            if record.kind == RecordKind.FRAME:
                publication.publish_frame(record.payload, record.flags)
    if parser.has_partial_record:
        raise InputError(f"the body ends inside a record, after {publication.frame_count} complete frames")


async def _read_transport_stream(body: StreamReader, publication: Publication) -> None:
    def publish_segments(segments: list[Segment]) -> None:
        for payload, is_keyframe, is_picture_start in segments:
            publication.publish_frame(payload, KEYFRAME_FLAG if is_keyframe else 0, is_picture_start)

    segmenter = TransportStreamSegmenter()
    deadline_s: float | None = None
    while not body.at_eof():
        try:
            async with asyncio.timeout_at(deadline_s):
                segments = segmenter.parse_chunk(await body.readany())
        except TimeoutError:
            segments = segmenter.close_segment()
        publish_segments(segments)
        if not segmenter.has_open_segment:
            deadline_s = None
        elif segments or deadline_s is None:
            deadline_s = asyncio.get_running_loop().time() + SEGMENT_TIMEOUT_S
    publish_segments(segmenter.close_stream())
