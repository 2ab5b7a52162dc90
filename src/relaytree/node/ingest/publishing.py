"""Publishers' requests: PUT frames and PUT stream.ts."""

import asyncio
import math
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Coroutine
from functools import partial
from typing import cast, get_args

import msgspec
from aiohttp import hdrs, web

from relaytree.model.errors import InputError
from relaytree.model.node_plan import StaleIndexes
from relaytree.model.records import KEYFRAME_FLAG, RecordKind, RecordParser, RecordSizeError
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import compute_envelope
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.ingest.channel_input import ChannelInput, Publisher, Role
from relaytree.node.ingest.mpegts import Segment, TransportStreamSegmenter
from relaytree.node.ingest.mpegts_tables import VERSION_COUNT, TableVersions
from relaytree.node.ingest.partial_uploads import PartialUploads, ReadChunk, parse_range_start
from relaytree.node.ingest.stream_meter import InitialDescriptors, StreamMeter
from relaytree.node.interface import DataPlane
from relaytree.node.requests import resolve_channel
from relaytree.node.timing import CHECK_INTERVAL_S
from relaytree.runtime.http import HttpError, create_json_response, read_token

# MPEG-TS packets wait at most this long for the start of the next picture.
SEGMENT_TIMEOUT_S = 0.01
# A record takes CPU time on every node of its tree, whatever its size. A channel declares at most 999 frames a second.
MAX_RECORDS_PER_S = 2000
MAX_RECORD_BURST_COUNT = 10_000
# A publisher yields the event loop after this many frames of one read.
_FRAME_BATCH_COUNT = 64
_MAX_LEADING_SEGMENT_COUNT = 4  # Those before the first with media are published with it, and earlier ones never.
_TIMER_RESOLUTION_S = 0.002
_TCP_INFO_SEND_AGE = struct.Struct("=44xI")  # tcpi_last_data_sent, which starts when the connection is established.

# Runs beside each request, with its token and the function that aborts it.
CheckToken = Callable[[str, Callable[[HttpError], None]], Coroutine[None, None, None]]


class Publication(Publisher):
    """One publisher's request."""

    def __init__(self, channel_input: ChannelInput, role: Role, meter: StreamMeter, is_transport_stream: bool) -> None:
        super().__init__(role, meter, is_transport_stream, time.monotonic())
        self.error: HttpError | None = None
        self.timeout = asyncio.timeout(None)  # Expires when the publication is aborted.
        self.first_frame_callback: Callable[[], None] | None = None
        self._input = channel_input
        self._record_bucket = TokenBucket(self.frame_time_s, MAX_RECORD_BURST_COUNT)
        self._record_bucket.rate = MAX_RECORDS_PER_S

    def abort(self, error: HttpError) -> None:
        """Publish no further frame, and answer with `error` even if the connection is silent."""
        if self.error is None:
            self.error = error
            self.timeout.reschedule(0)
            self._input.discard_waiting_frames(self)

    def count_records(self, record_count: int) -> None:
        self._record_bucket.consume_tokens(time.monotonic(), record_count)
        if self._record_bucket.tokens < 0:
            self._input.discard_waiting_frames(self)
            limit = f"{MAX_RECORDS_PER_S} frames per second after a burst of {MAX_RECORD_BURST_COUNT}"
            raise HttpError(503, "capacity", f"the stream exceeds {limit}")

    def publish_frame(self, payload: bytes, flags: int, is_picture_start: bool = True, has_media: bool = True) -> None:
        if self.error is not None:
            raise self.error
        if self.first_frame_callback is not None:
            self.first_frame_callback()
        now_s, time_us = time.monotonic(), time.time_ns() // 1000
        if refusal := self._input.receive_frame(self, payload, flags, is_picture_start, now_s, time_us, has_media):
            self._input.discard_waiting_frames(self)
            raise HttpError(503, refusal.reason, refusal.message)


class PublishingService:
    def __init__(self, data_plane: DataPlane, check_token: CheckToken) -> None:
        self.publications: dict[tuple[int, Role], Publication] = {}
        # The publishers that replace an entry of `publications` with their first frame, or when it ends.
        self._replacements: dict[tuple[int, Role], Publication] = {}
        self._data_plane, self._check_token = data_plane, check_token
        self._inputs: dict[int, ChannelInput] = {}
        self._initial_descriptors = InitialDescriptors()
        self._table_versions: dict[int, TableVersions] = {}
        self._first_parts: dict[tuple[int, Role], tuple[int, TransportStreamSegmenter]] = {}  # With the body's size.
        self._partial_uploads = PartialUploads()
        self._timers: dict[int, asyncio.TimerHandle] = {}
        data_plane.plan.stale_index_callbacks.append(self._discard_channels)
        data_plane.plan.directory_callbacks.append(self._update_idle_inputs)

    async def put_frames(self, request: web.Request) -> web.Response:
        return await self._serve_request(request, is_transport_stream=False)

    async def put_transport_stream(self, request: web.Request) -> web.Response:
        return await self._serve_request(request, is_transport_stream=True)

    def close_all(self, refusal: Refusal) -> None:
        for publication in (*self.publications.values(), *self._replacements.values()):
            publication.abort(HttpError(503, refusal.reason, refusal.message))

    def schedule_switchover(self, channel: int, lead_s: float) -> bool:
        return channel in self._inputs and self._inputs[channel].schedule_switchover(lead_s, time.monotonic())

    def describe_publishers(self, role: Role) -> dict[str, dict[str, object]]:
        """Return the status of the publishers with `role`, by channel name."""
        plan = self._data_plane.plan
        return {
            plan.directory.channels[channel].name: {
                "frame_count": publication.frame_count,
                "last_sequence": publication.source.last_sequence,
                "waiting_frame_count": publication.source.waiting_count,
                "size_bytes": publication.size_bytes,
                "is_active": self._inputs[channel].is_published(publication),
                "envelope": msgspec.structs.asdict(plan.get_envelope(channel)),
                "requested_envelope": msgspec.structs.asdict(compute_envelope(publication.meter.descriptor)),
            }
            for (channel, _), publication in self.publications.items()
            if publication.role == role
        }

    async def _serve_request(self, request: web.Request, is_transport_stream: bool) -> web.Response:
        channel = resolve_channel(self._data_plane, request.match_info["channel"])
        role = _parse_role(request)
        if (error := self._check_origin(channel)) is not None:
            raise error
        if not request.body_exists and request.content_length is None:
            raise HttpError(411, "length_required", "expected Transfer-Encoding: chunked, or a Content-Length")
        if request.content.at_eof():
            return create_json_response({"frame_count": 0, "last_sequence": None})
        serve_body = partial(self._serve_publisher, request, channel, role, is_transport_stream)
        if (offset := parse_range_start(request)) is None:
            return await serve_body(request.content.readany)
        target = channel, request.raw_path, request.headers.get(hdrs.AUTHORIZATION)
        await self._partial_uploads.append_body(target, offset, request.content.readany, serve_body)
        return create_json_response({})

    async def _serve_publisher(
        self, request: web.Request, channel: int, role: Role, is_transport_stream: bool, read_chunk: ReadChunk
    ) -> web.Response:
        plan = self._data_plane.plan
        if channel not in self._inputs:
            self._inputs[channel] = ChannelInput(self._data_plane, channel)
        channel_input, definition = self._inputs[channel], plan.directory.channels[channel]
        descriptor = self._initial_descriptors.select_descriptor(channel, definition, plan.get_descriptor(channel))
        meter = StreamMeter(definition, descriptor)
        publication = Publication(channel_input, role, meter, is_transport_stream)
        publication.source.start_time_s = _read_earliest_request_time_s(request)
        self._abort_replacement(channel, role, _create_replaced_error(definition.name))
        self._replacements[channel, role], replaced = publication, self.publications.get((channel, role))
        publication.first_frame_callback = partial(self._start_publication, channel, role)
        token = read_token(request.headers.get(hdrs.AUTHORIZATION, ""), request.rel_url)
        token_check = asyncio.create_task(self._check_token(token, publication.abort))
        try:
            async with publication.timeout:
                # An encoder can take seconds until its first frame, and that silence would cause a takeover.
                has_standby = definition.backup_origin is not None or len(channel_input.publishers) > 1
                if not has_standby or replaced is None or not channel_input.is_sending(replaced, time.monotonic()):
                    self._start_publication(channel, role)
                if is_transport_stream:
                    await _read_transport_stream(
                        read_chunk, publication, self._select_segmenter(request, channel, role)
                    )
                else:
                    await _read_records(read_chunk, publication)
        except TimeoutError:
            if publication.error is None:
                raise
            raise publication.error from None
        finally:
            token_check.cancel()
            if self._replacements.get((channel, role)) is publication:
                del self._replacements[channel, role]
            elif self.publications.get((channel, role)) is publication:
                del self.publications[channel, role], channel_input.publishers[role]
                if (channel, role) in self._replacements:
                    self._start_publication(channel, role)
                    if channel_input.is_published(publication):
                        channel_input.end_stream()
                self._update_input(channel)
        source = publication.source
        while source.waiting_count:
            await asyncio.sleep(CHECK_INTERVAL_S)
        return create_json_response({"frame_count": source.numbered_count, "last_sequence": source.last_sequence})

    def _select_segmenter(self, request: web.Request, channel: int, role: Role) -> TransportStreamSegmenter:
        """The first part of a partial upload has no Content-Range, but the tables and the parameter sets."""
        size_bytes, segmenter = self._first_parts.pop((channel, role), (None, None))
        if segmenter is not None and size_bytes == parse_range_start(request):
            return segmenter
        # The two origins of a channel do not know each other's tables, so they use different version numbers.
        plan, versions = self._data_plane.plan, self._table_versions.setdefault(channel, TableVersions())
        versions.offset = VERSION_COUNT // 2 if plan.index == plan.directory.channels[channel].backup_origin else 0
        segmenter = TransportStreamSegmenter(time.monotonic, versions)
        if request.content_length:
            self._first_parts[channel, role] = request.content_length, segmenter
        return segmenter

    def _update_idle_inputs(self) -> None:
        """Without a publisher, no timer would notice that a channel's declaration has changed."""
        for channel, channel_input in self._inputs.items():
            if not channel_input.publishers:
                self._update_input(channel)

    def _start_publication(self, channel: int, role: Role) -> None:
        publication, channel_input = self._replacements.pop((channel, role)), self._inputs[channel]
        publication.first_frame_callback, publication.frame_time_s = None, time.monotonic()
        if (replaced := self.publications.get((channel, role))) is not None:
            replaced.abort(_create_replaced_error(self._data_plane.plan.directory.channels[channel].name))
            if channel_input.is_published(replaced):
                channel_input.end_stream()
        self.publications[channel, role] = channel_input.publishers[role] = publication
        self._update_input(channel)

    def _abort_replacement(self, channel: int, role: Role, error: HttpError) -> None:
        if (publication := self._replacements.pop((channel, role), None)) is not None:
            publication.abort(error)

    def _discard_channels(self, stale: StaleIndexes) -> None:
        for channel in stale.channels.keys() & self._inputs.keys():
            self._table_versions.pop(channel, None)
            for role in get_args(Role):
                self._first_parts.pop((channel, role), None)
            refusal = stale.channels[channel]
            status = 404 if refusal.reason == "unknown_channel" else 503
            for role in self._inputs.pop(channel).publishers:
                self.publications.pop((channel, role)).abort(HttpError(status, refusal.reason, refusal.message))
                self._abort_replacement(channel, role, HttpError(status, refusal.reason, refusal.message))
            if (timer := self._timers.pop(channel, None)) is not None:
                timer.cancel()

    def _check_origin(self, channel: int) -> HttpError | None:
        plan = self._data_plane.plan
        definition = plan.directory.channels[channel]
        if definition.is_removed:
            return HttpError(404, "unknown_channel", f"epoch {plan.epoch} has no channel {definition.name!r}")
        if plan.index in (definition.origin, definition.backup_origin, plan.get_assignment(channel).node):
            return None
        origin_name = plan.directory.nodes[definition.origin].name
        return HttpError(409, "wrong_node", f"the origin of {definition.name} is {origin_name}, not {plan.name}")

    def _update_input(self, channel: int) -> None:
        channel_input, now_s = self._inputs[channel], time.monotonic()
        if (error := self._check_origin(channel)) is not None:
            for role in channel_input.publishers:
                self.publications[channel, role].abort(error)
                self._abort_replacement(channel, role, error)
        channel_input.update_state(now_s)
        if (timer := self._timers.pop(channel, None)) is not None:
            timer.cancel()
        if channel_input.deadline_s < math.inf:
            delay_s = channel_input.deadline_s - now_s + _TIMER_RESOLUTION_S
            self._timers[channel] = asyncio.get_running_loop().call_later(delay_s, self._update_input, channel)


def _read_earliest_request_time_s(request: web.Request) -> float:
    """The kernel accepts connections also while this process is paused, and knows when."""
    if (tcp_socket := request.get_extra_info("socket")) is None or tcp_socket.fileno() < 0:
        return -math.inf
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_SEND_AGE.size)
    age_ms: int = _TCP_INFO_SEND_AGE.unpack(info)[0]
    return time.monotonic() - age_ms / 1000


def _create_replaced_error(channel_name: str) -> HttpError:
    return HttpError(409, "replaced", f"a new publisher of {channel_name} has connected")


def _parse_role(request: web.Request) -> Role:
    role = request.query.get("role", "main")
    if role not in get_args(Role):
        raise InputError(f"role={role[:40]!r}; expected {' or '.join(get_args(Role))}")
    return cast(Role, role)


async def _read_records(read_chunk: ReadChunk, publication: Publication) -> None:
    parser = RecordParser()
    while chunk := await read_chunk():
        try:
            records = parser.parse_chunk(chunk)
        except RecordSizeError as error:
            raise HttpError(413, "frame_too_large", str(error)) from error
        publication.count_records(len(records))
        for number, record in enumerate(records, 1):
            if record.kind == RecordKind.FRAME:
                publication.publish_frame(record.payload, record.flags)
            if not number % _FRAME_BATCH_COUNT:
                await asyncio.sleep(0)
    if parser.has_partial_record:
        raise InputError(f"the body ends inside a record, after {publication.frame_count} complete frames")


async def _read_transport_stream(
    read_chunk: ReadChunk, publication: Publication, segmenter: TransportStreamSegmenter
) -> None:
    loop = asyncio.get_running_loop()
    leading_payloads = deque[bytes](maxlen=_MAX_LEADING_SEGMENT_COUNT)
    timer: asyncio.TimerHandle | None = None

    def publish_segment(segment: Segment) -> None:
        if not publication.frame_count:
            if not segment.has_media:  # An encoder without input must not replace one that has it.
                leading_payloads.append(segment.payload)
                return
            while leading_payloads:
                publication.publish_frame(leading_payloads.popleft(), 0, is_picture_start=False)
        publication.meter.announce_segment(segment, time.monotonic())
        flags = KEYFRAME_FLAG * segment.is_keyframe
        publication.publish_frame(segment.payload, flags, segment.is_picture_start, segment.has_media)

    def close_segment() -> None:
        nonlocal timer
        timer = None
        try:
            for segment in segmenter.close_segment():
                publish_segment(segment)
        except HttpError as error:
            publication.abort(error)

    try:
        while chunk := await read_chunk():
            if segments := segmenter.parse_chunk(chunk):
                publication.count_records(len(segments))
                if timer is not None:
                    timer.cancel()
                    timer = None
            for number, segment in enumerate(segments, 1):
                publish_segment(segment)
                if not number % _FRAME_BATCH_COUNT:
                    await asyncio.sleep(0)
            if timer is None and segmenter.has_open_segment:
                timer = loop.call_later(SEGMENT_TIMEOUT_S, close_segment)
    finally:
        if timer is not None:
            timer.cancel()
    for segment in segmenter.close_stream():
        publish_segment(segment)
