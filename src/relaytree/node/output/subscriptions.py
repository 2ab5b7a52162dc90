"""Viewers' requests: GET frames, GET stream.ts and PATCH subscriptions."""

import asyncio
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web

from relaytree.model.errors import InputError
from relaytree.model.node_plan import BACKUP_TREE, PRIMARY_TREE, StaleIndexes
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.steady_feeds import SteadyFeeds
from relaytree.node.core.streams.viewer import Sink, Viewer
from relaytree.node.interface import DataPlane
from relaytree.node.output.capacity import Allocation, ViewerCapacity
from relaytree.node.output.invitations import Invitations
from relaytree.node.output.reachability import ArrivalMonitor, RedirectNotices
from relaytree.node.output.responses import (
    AdmissionResponse,
    RecordResponse,
    ResponseGroup,
    StreamCounters,
    TransportStreamResponse,
)
from relaytree.node.output.steering import BLOCKED_TIMEOUT_S, Router, SteeredRequest
from relaytree.node.output.stream_protocol import SESSION_RESOURCE, StreamProtocol, StreamRequest
from relaytree.node.requests import get_drain_reason, is_out_of_service, resolve_channel
from relaytree.node.timing import ADMISSION_TIMEOUT_S, LATE_REFUSAL_DELAY_S, MIN_RETRY_DELAY_S, RESPONSE_MARGIN_S
from relaytree.node.workers.lateness import describe_output_lateness
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.messages import StreamFormat
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.authorization import Permission
from relaytree.runtime.http import PERMISSION_KEY, HttpError, create_json_response, parse_integer, read_json_body

MAX_VIEWER_COUNT = 100_000_000
# A player cannot retry as a program does, so stream.ts waits out a keyframe interval above the replay duration.
PLAYER_KEYFRAME_TIMEOUT_S = 15.0
_MIN_RECONNECT_FREE_SHARE = 0.3  # On a fuller edge, another handshake would mostly add load.
_RETRY_REFUSAL_DELAY_S = ADMISSION_TIMEOUT_S - RESPONSE_MARGIN_S  # A saturated host needs a second margin.
_SINK_TYPES = {"frames": RecordResponse, "stream.ts": TransportStreamResponse, SESSION_RESOURCE: AdmissionResponse}
_STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}  # The second disables buffering in nginx.


class _SubscriptionChange(msgspec.Struct):
    viewers: Annotated[int, msgspec.Meta(ge=1, le=MAX_VIEWER_COUNT)]


class _LoopClock:
    get_time_s = staticmethod(time.monotonic)

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        # uvloop rounds the delay and floors its start to milliseconds, and would otherwise fire before the deadline.
        return asyncio.get_running_loop().call_later(deadline_s - time.monotonic() + 0.0015, callback).cancel


_LOOP_CLOCK = _LoopClock()


def _check_viewer_count(permission: Permission, viewer_count: int) -> None:
    if (limit := permission.max_viewer_count) is not None and viewer_count > limit:
        raise HttpError(403, "forbidden", f"viewers={viewer_count}; the token stands for at most {limit}")


def _parse_parameters(request: StreamRequest, permission: Permission) -> tuple[int, int | None, float | None]:
    """Return the `viewer_count`, `after_sequence` and `keyframe_timeout_s` of the `Viewer`."""
    query, keyframe_timeout_s = request.url.query, None
    if request.resource == SESSION_RESOURCE:
        return 1, None, PLAYER_KEYFRAME_TIMEOUT_S if request.starts_at_keyframe else None
    if request.resource == "stream.ts":
        keyframe_timeout_s = PLAYER_KEYFRAME_TIMEOUT_S
    elif (start := query.get("start", "live")) == "keyframe":
        keyframe_timeout_s = ADMISSION_TIMEOUT_S
    elif start != "live":
        raise InputError(f"start={start[:40]!r}; expected 'keyframe' or 'live'")
    after_sequence = parse_integer("after", query["after"]) if "after" in query else None
    viewer_count = permission.max_viewer_count or 1
    viewer_count = parse_integer("viewers", query.get("viewers", str(viewer_count)), 1, MAX_VIEWER_COUNT)
    _check_viewer_count(permission, viewer_count)
    if request.is_head:  # Any live record decides the status, so it causes no replay.
        return viewer_count, None, None
    return viewer_count, after_sequence, keyframe_timeout_s


class SubscriptionService:
    def __init__(self, data_plane: DataPlane, pool: WorkerPool) -> None:
        self.counters = StreamCounters()
        self.capacity = ViewerCapacity(data_plane.plan, pool, lambda channel: self._feeds[channel].rate_meter)
        self.subscriptions: dict[str, tuple[ChannelFeed, Viewer]] = {}
        self._data_plane, self._pool, self._steered_count = data_plane, pool, 0
        self._feeds: dict[int, ChannelFeed] = {}
        self._late_channels: set[int] = set()  # It includes those of the feeds that report lateness.
        self.router = Router(
            data_plane.plan, data_plane.probe_free_share, self._get_own_signed_share, data_plane.reserve_viewer_capacity
        )
        self._invitations = Invitations(self.router, self._feeds, self.subscriptions)
        self.arrivals = ArrivalMonitor()
        self.redirect_notices = RedirectNotices(data_plane.plan, self.arrivals)
        self._steady_feeds = SteadyFeeds(time.monotonic, pool.router.write_steady_records)
        pool.get_subscription_cpu_time_s = data_plane.get_subscription_cpu_time_s
        data_plane.set_viewer_load(self)
        data_plane.set_frame_filter(self._steady_feeds.write_frames)
        data_plane.plan.stale_index_callbacks.append(self._discard_channels)
        data_plane.plan.directory_callbacks.append(self._end_streams_if_removed)

    async def open_stream(
        self,
        request: StreamRequest,
        permission: Permission,
        protocol: StreamProtocol,
        handle_admission: Callable[[], None] | None = None,
    ) -> str | None:
        """Implements `stream_protocol.OpenStream`. `handle_admission` replaces the response, and may hold capacity."""
        parameters, steering = _parse_parameters(request, permission), None
        channel = resolve_channel(self._data_plane, request.channel_name)
        if request.collection == "watch":
            steering = SteeredRequest(self.router, request.url, channel, protocol.get_arrival_time_s())
            if "waited_ms" in request.url.query:  # A client may add `via` itself, and use another address.
                self.arrivals.record_arrival(time.monotonic())
            if not request.is_head:
                steering.record_redirect = self.redirect_notices.record_redirect
            if steering.has_used_all_redirects:
                self.capacity.remove_reservation(channel)
            can_serve_here = protocol.transport.refusal is None and self.get_free_share() > 0
            if (location := await steering.find_redirect(can_serve_here)) is not None:
                return location
            if (refusal := get_drain_reason(self._data_plane)) is not None:
                message = f"{refusal.message}, and no other edge of its site accepts viewers"
                raise HttpError(503, refusal.reason, message)
        if (refusal := protocol.transport.refusal) is not None:
            raise HttpError(503, refusal.reason, refusal.message)
        if steering is None:
            await self._admit_channel(channel, parameters[0], protocol.get_arrival_time_s())
        sink = (RecordResponse if request.is_head else _SINK_TYPES[request.resource])(protocol.transport, self.counters)
        viewer = Viewer(sink, *parameters, is_steered=steering is not None)
        viewer.accepts_gap = not isinstance(sink, TransportStreamResponse)
        viewer.can_start_live = request.resource == SESSION_RESOURCE
        try:
            return await self._serve_viewer(request, protocol, channel, viewer, steering, handle_admission)
        except HttpError as error:
            if error.reason != "capacity":
                raise
            if steering is None or (location := await steering.find_redirect(can_serve_here=False)) is None:
                self.capacity.record_refusal(channel)
                raise
            return location

    def hold_capacity(self, channel: int, sink: Sink, worker_load: WorkerLoad, is_steered: bool) -> Callable[[], None]:
        """Count a viewer that has no stream of its own, or raise `HttpError`. Return the function that releases it."""
        feed, viewer, subscription_id = (
            self.get_feed(channel),
            Viewer(sink, is_steered=is_steered),
            secrets.token_hex(12),
        )
        allocation = self.capacity.create_allocation(viewer, channel, worker_load, time.monotonic())
        if (refusal := self.capacity.start_stream(allocation)) is not None:
            self.capacity.release(allocation)
            raise HttpError(503, refusal.reason, refusal.message)
        self.subscriptions[subscription_id] = feed, viewer
        self._steered_count += is_steered
        return partial(self._release_viewer, subscription_id, allocation)

    async def patch_subscription(self, request: web.Request) -> web.Response:
        change = await read_json_body(request, _SubscriptionChange)
        _check_viewer_count(request[PERMISSION_KEY], change.viewers)
        subscription_id = request.match_info["id"]
        if subscription_id not in self.subscriptions:
            raise HttpError(404, "unknown_subscription", f"no open stream has the id {subscription_id[:200]!r}")
        feed, viewer = self.subscriptions[subscription_id]
        if (name := request[PERMISSION_KEY].channel) is not None and feed is not self._feeds.get(
            self._data_plane.plan.channel_indexes.get(name, -1)
        ):
            raise HttpError(403, "forbidden", f"the token is valid only for channel {name[:200]!r}")
        feed.set_viewer_count(viewer, change.viewers)
        return create_json_response({"id": subscription_id, "viewers": change.viewers})

    def close_all(self, refusal: Refusal) -> None:
        for _, viewer in self.subscriptions.values():
            viewer.sink.close(refusal)

    def get_free_share(self) -> float:
        """Return the share of this edge's viewer capacity that is open to steered viewers."""
        data_plane = self._data_plane
        is_open = data_plane.is_ready() and not data_plane.is_draining() and not self._pool.get_certificate_refusal()
        return self.capacity.get_free_share() if is_open else 0.0

    def get_signed_share(self) -> float:
        return 0.0 if self.arrivals.is_avoided(time.monotonic()) else self._get_own_signed_share()

    def _get_own_signed_share(self) -> float:
        share = self.get_free_share()
        return share if self._data_plane.get_overload() is None else -share

    def reserve_capacity(self, channel: int) -> bool:
        return self.get_free_share() > 0 and self.capacity.add_reservation(channel)

    def collect_late_delays_ms(self) -> dict[int, int]:
        """Return `NodeReport.late_delays_ms`."""
        now_s = time.monotonic()
        self._late_channels -= {each for each in self._late_channels if now_s >= self._feeds[each].late_report_end_s}
        delays_ms = {channel: self._feeds[channel].late_delay_ms for channel in self._late_channels}
        for worker in self._pool.list_workers():
            for channel, lateness in worker.late_channels.items():
                delays_ms[channel] = max(lateness.delay_ms, delays_ms.get(channel, 0))
        return delays_ms

    def get_steered_share(self) -> float:
        return self._steered_count / max(len(self.subscriptions), 1)

    def _end_streams_if_removed(self) -> None:
        """A removed edge still relays until its children have moved."""
        plan = self._data_plane.plan
        for feed in list(self._feeds.values()) if is_out_of_service(plan) else ():
            feed.discard_viewers(Refusal("unreachable", f"{plan.name} is not in the topology of epoch {plan.epoch}"))

    def _discard_channels(self, stale: StaleIndexes) -> None:
        for channel in stale.channels.keys() & self._feeds.keys():
            self._feeds[channel].discard_viewers(stale.channels[channel])

    def _verify_channel_index(self, name: str, channel: int) -> None:
        """Call this after each suspension of a request, during which the index `channel` may have become stale."""
        if resolve_channel(self._data_plane, name) != channel:
            raise HttpError(503, "unreachable", f"epoch {self._data_plane.plan.epoch} has added {name!r} again")

    async def _serve_viewer(
        self,
        request: StreamRequest,
        protocol: StreamProtocol,
        channel: int,
        viewer: Viewer,
        steering: SteeredRequest | None,
        handle_admission: Callable[[], None] | None,
    ) -> str | None:
        self._verify_channel_index(request.channel_name, channel)
        if steering is not None and (refusal := self._data_plane.admit_channel(channel, viewer.viewer_count)):
            raise HttpError(503, refusal.reason, refusal.message)
        if viewer.after_sequence is None:
            self._check_output_lateness(channel)
        feed, sink, subscription_id = self.get_feed(channel), viewer.sink, secrets.token_hex(12)
        assert isinstance(sink, RecordResponse)
        request_time_s = protocol.get_arrival_time_s() if steering is None else steering.start_time_s
        allocation = self.capacity.create_allocation(viewer, channel, protocol.transport.worker.load, request_time_s)
        allocation.is_start_expected, allocation.connection_id = not feed.is_unavailable, sink.connection_id
        release_viewer = partial(self._release_viewer, subscription_id, allocation)
        try:
            # The audience that waits for a publisher must not fill the edge.
            if not feed.is_publisher_absent and (
                location := await self._acquire_capacity(request, allocation, steering)
            ):
                return location
            self._verify_channel_index(request.channel_name, channel)
            self.subscriptions[subscription_id] = feed, viewer
            self._steered_count += viewer.is_steered
            feed.add_viewer(viewer, request_time_s)
            if steering is not None:
                self._invitations.start_checks()
                if (location := await self._redirect_if_blocked(steering, channel, sink)) is not None:
                    return location
            await sink.decision
            self._verify_channel_index(request.channel_name, channel)
            if sink.refusal is not None:
                raise HttpError(503, sink.refusal.reason, sink.refusal.message)
            self._raise_capacity_refusal(request, self.capacity.start_stream(allocation))
            if handle_admission is not None:
                self.capacity.release(allocation)
                handle_admission()
                return None
            headers = {"Content-Type": _SINK_TYPES[request.resource].content_type, "Subscription-Id": subscription_id}
            protocol.start_response(_STREAM_HEADERS | headers, request.is_chunked)
            if request.is_head:
                protocol.finish_response(has_last_chunk=False)
                return None
            # After a last chunk, ffmpeg would exit instead of reconnecting.
            has_last_chunk = request.is_chunked and type(sink) is RecordResponse
            stream_format = self._create_stream_format(allocation, request.is_chunked, sink.record_offset)
            sink.start_body(stream_format, partial(_end_stream, protocol, has_last_chunk))
            protocol.handle_disconnect = release_viewer
            feed.activate_viewer(viewer)
            return None
        finally:
            if protocol.handle_disconnect is None:
                release_viewer()

    def _check_output_lateness(self, channel: int) -> None:
        for worker in self._pool.list_workers():
            lateness = worker.late_channels.get(channel)
            if lateness is not None and time.monotonic() >= lateness.start_time_s + LATE_REFUSAL_DELAY_S:
                refusal = describe_output_lateness(lateness.delay_ms)
                raise HttpError(503, refusal.reason, refusal.message)

    async def _admit_channel(self, channel: int, viewer_count: int, request_time_s: float) -> None:
        """A refusal for CPU time costs no subscription and no report. That of a retry is late, so retries are few."""
        if (refusal := self._data_plane.refuse_retry(channel)) is not None:
            await asyncio.sleep(request_time_s + _RETRY_REFUSAL_DELAY_S - time.monotonic())
        else:
            refusal = self._data_plane.admit_channel(channel, viewer_count)
        if refusal is not None:
            raise HttpError(503, refusal.reason, refusal.message)

    async def _acquire_capacity(
        self, request: StreamRequest, allocation: Allocation, steering: SteeredRequest | None
    ) -> str | None:
        """Hold `allocation`, or return the URL of a redirect while the request still has time for one."""
        if steering is not None:
            if not self.capacity.is_oversubscribed(allocation):
                with suppress(TimeoutError):
                    async with asyncio.timeout(steering.redirect_deadline_s - RESPONSE_MARGIN_S - time.monotonic()):
                        if await self.capacity.acquire(allocation) is None:
                            return None
            if (location := await steering.find_redirect(can_serve_here=False)) is not None:
                return location
        self._raise_capacity_refusal(request, await self.capacity.acquire(allocation))
        return None

    def _raise_capacity_refusal(self, request: StreamRequest, refusal: Refusal | None) -> None:
        if refusal is not None:
            if self.capacity.get_free_share() > _MIN_RECONNECT_FREE_SHARE:
                request.is_persistent = False  # A new connection gets a worker that has capacity.
            raise HttpError(503, refusal.reason, refusal.message)

    async def _redirect_if_blocked(self, steering: SteeredRequest, channel: int, sink: RecordResponse) -> str | None:
        timeout_s = BLOCKED_TIMEOUT_S
        while not sink.decision.done() and time.monotonic() < steering.redirect_deadline_s:
            await asyncio.wait([sink.decision], timeout=timeout_s)
            if not sink.decision.done() and self._is_blocked_locally(steering, channel):
                location = await steering.find_redirect(can_serve_here=False)
                return None if sink.decision.done() else location
            timeout_s = MIN_RETRY_DELAY_S
        return None

    def _is_blocked_locally(self, steering: SteeredRequest, channel: int) -> bool:
        """Another edge does better only if this one or its link is full. All share the rest of the path."""
        if self._data_plane.get_overload() is not None:
            return True
        if not self._feeds[channel].is_blocked_by_capacity:
            return False
        if steering.has_skipped_target:  # That edge may receive the channel already.
            return True
        plan = self._data_plane.plan
        return not any(plan.index in plan.list_ingress_nodes(channel, tree) for tree in (PRIMARY_TREE, BACKUP_TREE))

    def _release_viewer(self, subscription_id: str, allocation: Allocation) -> None:
        feed = self._feeds[allocation.channel]
        if self._pool.is_dropping_connections or self._invitations.has_invited(allocation.viewer.sink):
            feed.start_retry_grace()
        feed.remove_viewer(allocation.viewer)
        self.capacity.release(allocation)
        if self.subscriptions.pop(subscription_id, None) is not None:
            self._steered_count -= allocation.viewer.is_steered

    def _create_stream_format(self, allocation: Allocation, is_chunked: bool, record_offset: int) -> StreamFormat:
        definition = self._data_plane.plan.directory.channels[allocation.channel]
        return StreamFormat(
            is_chunked=is_chunked,
            record_offset=record_offset,
            channel=allocation.channel,
            frame_interval_s=1 / definition.fps,
            rate_kbps=1000 * allocation.rate_mbps,
        )

    def get_feed(self, channel: int) -> ChannelFeed:
        if channel not in self._feeds:
            create_group = partial(self._create_group, channel)
            self._feeds[channel] = ChannelFeed(
                channel, self._data_plane, _LOOP_CLOCK, create_group, self._steady_feeds, self._late_channels
            )
        return self._feeds[channel]

    def _create_group(self, channel: int) -> ResponseGroup:
        return ResponseGroup(self._pool.router, self._feeds[channel].read_frame_times_us)


def _end_stream(protocol: StreamProtocol, has_last_chunk: bool) -> None:
    """The viewer is released without waiting for it to read the end, but outside the feed's call to the sink."""
    protocol.finish_response(has_last_chunk)
    asyncio.get_running_loop().call_soon(protocol.connection_lost, None)
