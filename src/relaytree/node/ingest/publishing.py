"""An origin's publishers: the requests PUT frames and PUT stream.ts, and the senders at its input URLs."""

import asyncio
import math
import socket
import struct
import time
from collections.abc import Callable, Coroutine, Hashable
from contextlib import ExitStack
from functools import partial
from typing import Any, NamedTuple, cast, get_args

import msgspec
from aiohttp import hdrs, web

from relaytree.model.errors import InputError
from relaytree.model.input_health import InputState
from relaytree.model.node_plan import StaleIndexes
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import compute_envelope
from relaytree.node.ingest.body_poller import BodyPoller
from relaytree.node.ingest.channel_input import PUBLISHER_IDLE_TIMEOUT_S, ChannelInput, Publisher, Role
from relaytree.node.ingest.hls_numbering import Program
from relaytree.node.ingest.input_monitor import InputMonitor
from relaytree.node.ingest.mpegts import TransportStreamSegmenter
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE
from relaytree.node.ingest.mpegts_tables import VERSION_COUNT, TableVersions
from relaytree.node.ingest.partial_uploads import FeedBody, PartialUploads, parse_range_start
from relaytree.node.ingest.publication import (
    BodyParser,
    Publication,
    RecordBodyParser,
    SegmentTimer,
    TransportStreamBodyParser,
)
from relaytree.node.ingest.stream_meter import InitialDescriptors, StreamMeter
from relaytree.node.ingest.used_numbers import UsedNumbersExchange
from relaytree.node.interface import DataPlane, FrameSource
from relaytree.node.requests import get_unready_reason, resolve_channel
from relaytree.node.timing import CHECK_INTERVAL_S
from relaytree.runtime.authorization import Permission
from relaytree.runtime.http import (
    HANDLER_ERRORS,
    PERMISSION_KEY,
    HttpError,
    create_json_response,
    describe_error,
    read_token,
)
from relaytree.runtime.input_limits import LIMITS_KEY
from relaytree.runtime.request_bodies import feed_request_body
from relaytree.runtime.tasks import start_task

_TIMER_RESOLUTION_S = 0.002
_PREDECESSOR_ITERATION_COUNT = 8  # Of the event loop. They pass the end of a TLS session on to its handler.
# tcpi_last_data_sent and tcpi_last_data_recv, which start when the connection is established.
_TCP_INFO_AGES = struct.Struct("=44xI4xI")
_IS_CONTINUATION_KEY = web.RequestKey("is_continuation", bool)  # An open upload has authorized the request.

# Runs beside each request, with its token and the function that aborts it.
CheckToken = Callable[[str, Callable[[HttpError], None]], Coroutine[None, None, None]]


class Sender(NamedTuple):
    protocol: str
    address: str | None
    token: str | None  # None: the input URL permits its address.
    source: FrameSource  # Its `start_time_s` is when the sender connected.


class PublishingService:
    def __init__(self, data_plane: DataPlane, check_token: CheckToken) -> None:
        self.publications: dict[tuple[int, Role], Publication] = {}
        # The publishers that replace an entry of `publications` with their first frame, or when it ends.
        self._replacements: dict[tuple[int, Role], Publication] = {}
        self._data_plane, self._check_token = data_plane, check_token
        self.monitor = InputMonitor(data_plane.plan, self._get_input_state)
        self._stall_times_s: dict[Publisher, float] = {}  # The time of the frame before each one's latest stall.
        self._inputs: dict[int, ChannelInput] = {}
        self._programs: dict[str, Program] = {}
        self._initial_descriptors = InitialDescriptors()
        self._table_versions: dict[int, TableVersions] = {}
        self.used_numbers = UsedNumbersExchange(data_plane.plan, self._programs, self._table_versions)
        self._first_parts: dict[tuple[int, Role], tuple[int, TransportStreamSegmenter]] = {}  # With the body's size.
        self._partial_uploads, self._segment_timer = PartialUploads(), SegmentTimer(data_plane)
        self._poller, self.batch_frames = BodyPoller(data_plane), data_plane.batch_frames
        self._timers: dict[int, asyncio.TimerHandle] = {}
        data_plane.plan.stale_index_callbacks.append(self._discard_channels)
        data_plane.plan.directory_callbacks.append(self._update_idle_inputs)

    async def put_frames(self, request: web.Request) -> web.Response:
        return await self._serve_request(request, is_transport_stream=False)

    async def put_transport_stream(self, request: web.Request) -> web.Response:
        return await self._serve_request(request, is_transport_stream=True)

    def find_upload_permission(self, request: web.Request) -> Permission | None:
        """Implements `HttpServer.find_stream_permission`. A revocation ends the upload, which then answers 401."""
        if (offset := parse_range_start(request)) is None:
            return None
        channel = self._data_plane.plan.channel_indexes.get(request.match_info["channel"])
        permission = self._partial_uploads.find_permission(_get_upload_target(request, channel), offset)
        request[_IS_CONTINUATION_KEY] = permission is not None
        return permission

    async def serve_listener_stream(self, channel_name: str, role: Role, sender: Sender, feed_body: FeedBody) -> None:
        """Publish MPEG-TS whose chunks need not wait for the rest of a picture. Raise a request's errors."""
        channel = resolve_channel(self._data_plane, channel_name)
        if (error := self._check_origin(channel)) is not None:
            raise error
        await self._serve_publisher(channel, role, sender, self._create_segmenter(channel), feed_body)

    def can_start_publisher(self, channel_name: str, may_replace: bool) -> bool:
        """For a main publisher that cannot be told of a rejection."""
        channel = self._data_plane.plan.channel_indexes[channel_name]
        is_free = self._get_input_state(channel, "main") not in ("active", "standby")
        is_free &= (channel, "main") not in self._replacements
        if (other := self.publications.get((channel, "main"))) is not None and not other.frame_count:
            is_free &= time.monotonic() >= other.frame_time_s + PUBLISHER_IDLE_TIMEOUT_S  # Its encoder is starting.
        return get_unready_reason(self._data_plane) is None and (may_replace or is_free)

    def is_origin(self, channel: int) -> bool:
        return self._check_origin(channel) is None

    def close_all(self, refusal: Refusal) -> None:
        for publication in (*self.publications.values(), *self._replacements.values()):
            publication.abort(HttpError(503, refusal.reason, refusal.message))

    def schedule_switchover(self, channel: int, lead_s: float) -> bool:
        return channel in self._inputs and self._inputs[channel].schedule_switchover(lead_s, time.monotonic())

    def get_video_states(self, time_s: float) -> dict[int, bool]:
        """Return `NodeReport.has_video`, in which the motion video that was recent at `time_s` counts."""
        states = ((channel, each.get_video_state(time_s)) for channel, each in self._list_redundant_inputs())
        return {channel: state for channel, state in states if state is not None}

    def complete_report(self, report: NodeReport) -> None:
        report.has_video, inputs = self.get_video_states(now_s := time.monotonic()), self._list_redundant_inputs()
        report.keyframeless_channels = tuple(channel for channel, each in inputs if each.is_keyframeless(now_s))
        report.input_health = self.monitor.encode_report()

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
        role = parse_role(request.query.get("role", "main"))
        await self._read_predecessor(channel, role)
        channel = resolve_channel(self._data_plane, request.match_info["channel"])  # An epoch may have removed it.
        if (error := self._check_origin(channel)) is not None:
            raise error
        if not request.body_exists and request.content_length is None:
            raise HttpError(411, "length_required", "expected Transfer-Encoding: chunked, or a Content-Length")
        if request.content.at_eof():
            return create_json_response({"frame_count": 0, "last_sequence": None})
        source = FrameSource(_read_transfer_times_s(request)[0])
        serve_body = partial(self._serve_body, request, channel, role, is_transport_stream, source)
        if (offset := parse_range_start(request)) is None:
            with self._poller.poll_connection(request.get_extra_info(LIMITS_KEY), source):
                return await serve_body(partial(feed_request_body, request))
        target, read_chunk = _get_upload_target(request, channel), partial(_read_timed_chunk, request)
        if request.get(_IS_CONTINUATION_KEY) and self._partial_uploads.find_permission(target, offset) is None:
            raise HttpError(408, "request_timeout", f"the upload at offset {offset} has ended or continued meanwhile")
        await self._partial_uploads.append_body(target, offset, read_chunk, serve_body, source, request[PERMISSION_KEY])
        return create_json_response({})

    async def _read_predecessor(self, channel: int, role: Role) -> None:
        """A request waits for no poll, so it would replace a publisher whose complete body is still in its socket."""
        for _ in range(_PREDECESSOR_ITERATION_COUNT):
            publication = self.publications.get((channel, role))
            if publication is None or not self._poller.read_source(publication.source):
                return
            await asyncio.sleep(0)

    async def _serve_body(
        self,
        request: web.Request,
        channel: int,
        role: Role,
        is_transport_stream: bool,
        source: FrameSource,
        feed_body: FeedBody,
    ) -> web.Response:
        token = read_token(request.headers.get(hdrs.AUTHORIZATION, ""), request.rel_url)
        sender = Sender("http", request.remote, token, source)
        segmenter = self._select_segmenter(request, channel, role) if is_transport_stream else None
        await self._serve_publisher(channel, role, sender, segmenter, feed_body)
        while source.waiting_count:
            await asyncio.sleep(CHECK_INTERVAL_S)
        return create_json_response({"frame_count": source.numbered_count, "last_sequence": source.last_sequence})

    async def _serve_publisher(
        self, channel: int, role: Role, sender: Sender, segmenter: TransportStreamSegmenter | None, feed_body: FeedBody
    ) -> None:
        """Without `segmenter`, the body consists of records."""
        plan = self._data_plane.plan
        if channel not in self._inputs:
            self._inputs[channel] = ChannelInput(self._data_plane, channel, self._programs)
        channel_input, definition = self._inputs[channel], plan.directory.channels[channel]
        descriptor = self._initial_descriptors.select_descriptor(channel, definition, plan.get_descriptor(channel))
        meter = StreamMeter(definition, descriptor)
        publication = Publication(channel_input, role, meter, is_transport_stream=segmenter is not None)
        publication.source = sender.source
        self._abort_replacement(channel, role, _create_replaced_error(definition.name))
        self._replacements[channel, role], replaced = publication, self.publications.get((channel, role))
        publication.first_frame_callback = partial(self._start_publication, channel, role)
        monitored, resources = self.monitor.get_input(channel, role), ExitStack()
        publication.protocol, publication.address = sender.protocol, sender.address
        take_error_times_s = None if segmenter is None else segmenter.health.take_error_times_s
        resources.enter_context(
            monitored.track_counts(partial(_get_counts, publication, segmenter), take_error_times_s)
        )
        if sender.token is not None:
            resources.callback(start_task(self._check_token(sender.token, publication.abort)).cancel)
        try:
            async with publication.timeout:
                # An encoder can take seconds until its first frame, and that silence would cause a takeover.
                has_standby = definition.backup_origin is not None or len(channel_input.publishers) > 1
                if not has_standby or replaced is None or not channel_input.is_sending(replaced, time.monotonic()):
                    self._start_publication(channel, role)
                if segmenter is None:
                    await _read_body(feed_body, RecordBodyParser(publication))
                else:
                    parser = TransportStreamBodyParser(publication, segmenter, self._segment_timer)
                    await _read_body(feed_body, parser, None if sender.protocol == "http" else parser.close_segment)
        except (TimeoutError, *HANDLER_ERRORS) as cause:
            error = publication.error if isinstance(cause, TimeoutError) else cause
            if error is None:
                raise
            if (description := describe_error(error))[1] != "replaced":
                monitored.record_rejection(f"{sender.address}: {description[2]}")
            raise error from error.__cause__
        finally:
            resources.close()
            self._stall_times_s.pop(publication, None)
            if self._replacements.get((channel, role)) is publication:
                del self._replacements[channel, role]
            elif self.publications.get((channel, role)) is publication:
                del self.publications[channel, role], channel_input.publishers[role]
                if (channel, role) in self._replacements:
                    self._start_publication(channel, role)
                    if channel_input.is_published(publication):
                        channel_input.end_stream()
                self._update_input(channel)

    def _select_segmenter(self, request: web.Request, channel: int, role: Role) -> TransportStreamSegmenter:
        """The first part of a partial upload has no Content-Range, but the tables and the parameter sets."""
        size_bytes, segmenter = self._first_parts.pop((channel, role), (None, None))
        if segmenter is not None and size_bytes == parse_range_start(request):
            return segmenter
        segmenter = self._create_segmenter(channel)
        if request.content_length:
            self._first_parts[channel, role] = request.content_length, segmenter
        return segmenter

    def _create_segmenter(self, channel: int) -> TransportStreamSegmenter:
        plan, versions = self._data_plane.plan, self._table_versions.setdefault(channel, TableVersions())
        definition = plan.directory.channels[channel]
        versions.peer_versions = self.used_numbers.peer_versions[definition.name]
        # Two origins may get their first tables at the same time, or be unable to reach each other.
        versions.offset = VERSION_COUNT // 2 if plan.index == definition.backup_origin else 0
        return TransportStreamSegmenter(time.monotonic, versions)

    def _list_redundant_inputs(self) -> list[tuple[int, ChannelInput]]:
        channels = self._data_plane.plan.directory.channels
        return [item for item in self._inputs.items() if channels[item[0]].backup_origin is not None]

    def _get_input_state(self, channel: int, role: Role) -> InputState | None:
        if (publication := self.publications.get((channel, role))) is None:
            return "absent" if self.is_origin(channel) else None
        if not self._inputs[channel].is_sending(publication, time.monotonic()):
            return "stalled"
        return "active" if self._inputs[channel].is_published(publication) else "standby"

    def _update_idle_inputs(self) -> None:
        """Without a publisher, no timer would notice that a channel's declaration has changed."""
        for channel, channel_input in self._inputs.items():
            if not channel_input.publishers:
                self._update_input(channel)

    def _start_publication(self, channel: int, role: Role) -> None:
        publication, channel_input = self._replacements.pop((channel, role)), self._inputs[channel]
        publication.first_frame_callback, publication.frame_time_s = None, time.monotonic()
        monitored = self.monitor.get_input(channel, role)
        monitored.protocol, monitored.sender = publication.protocol, publication.address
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
        self.monitor.discard_channels(stale.channels)
        for channel in stale.channels:
            self._table_versions.pop(channel, None)
        for channel in stale.channels.keys() & self._inputs.keys():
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
        for role, publisher in channel_input.publishers.items():  # The timer expires when a publisher is overdue.
            is_stalled = publisher.frame_count and not channel_input.is_sending(publisher, now_s)
            if is_stalled and self._stall_times_s.get(publisher) != publisher.frame_time_s:
                self._stall_times_s[publisher] = publisher.frame_time_s
                self.monitor.get_input(channel, role).counts["stalls"] += 1
        if (timer := self._timers.pop(channel, None)) is not None:
            timer.cancel()
        if channel_input.deadline_s < math.inf:
            delay_s = channel_input.deadline_s - now_s + _TIMER_RESOLUTION_S
            self._timers[channel] = asyncio.get_running_loop().call_later(delay_s, self._update_input, channel)


def _get_upload_target(request: web.Request, channel: int | None) -> Hashable:
    """It contains the token, so only its holder can continue the upload."""
    return channel, request.raw_path, request.headers.get(hdrs.AUTHORIZATION)


def _read_transfer_times_s(request: web.Request) -> tuple[float, float]:
    """Return when the kernel last sent and last received data. It also accepts while this process is paused."""
    if (tcp_socket := request.get_extra_info("socket")) is None or tcp_socket.fileno() < 0:
        return -math.inf, math.inf
    info, now_s = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_AGES.size), time.monotonic()
    send_age_ms, receive_age_ms = _TCP_INFO_AGES.unpack(info)
    return now_s - send_age_ms / 1000, now_s - receive_age_ms / 1000


async def _read_timed_chunk(request: web.Request) -> tuple[bytes, float]:
    return await request.content.readany(), _read_transfer_times_s(request)[1]


def _create_replaced_error(channel_name: str) -> HttpError:
    return HttpError(409, "replaced", f"a new publisher of {channel_name} has connected")


def parse_role(role: str) -> Role:
    if role not in get_args(Role):
        raise InputError(f"role={role[:40]!r}; expected {' or '.join(get_args(Role))}")
    return cast(Role, role)


def _get_counts(publication: Publication, segmenter: TransportStreamSegmenter | None) -> dict[str, int]:
    if segmenter is None:
        return {"bytes": publication.size_bytes}
    counts = segmenter.get_health_counts()
    counts["bytes"] = counts.pop("packets") * PACKET_SIZE
    return counts


async def _read_body(feed_body: FeedBody, parser: BodyParser[Any], end_chunk: Callable[[], None] | None = None) -> None:
    def receive_whole_chunk(chunk: bytes) -> bool:
        if (is_published := parser.receive_chunk(chunk)) and end_chunk is not None:
            end_chunk()
        return is_published

    try:
        while await feed_body(parser.receive_chunk if end_chunk is None else receive_whole_chunk):
            await asyncio.sleep(0)
            while not parser.publish_frames():
                await asyncio.sleep(0)
        parser.finish_body()
    finally:
        parser.close()
