"""Viewers' requests: GET frames, GET stream.ts and PATCH subscriptions."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable
from typing import Annotated

import msgspec
from aiohttp import HttpVersion11, hdrs, web

from relaytree.model.errors import InputError
from relaytree.model.refusal import Refusal
from relaytree.node.interface import DataPlane
from relaytree.node.requests import get_drain_reason, resolve_channel
from relaytree.node.timing import ADMISSION_TIMEOUT_S, RESPONSE_MARGIN_S
from relaytree.node.viewers.capacity import ViewerCapacity
from relaytree.node.viewers.feed import ChannelFeed
from relaytree.node.viewers.invitations import Invitations
from relaytree.node.viewers.responses import RecordResponse, ResponseGroup, StreamCounters, TransportStreamResponse
from relaytree.node.viewers.steering import BLOCKED_TIMEOUT_S, Router, SteeredRequest
from relaytree.node.viewers.viewer import Viewer
from relaytree.node.workers.handle import WorkerTransport
from relaytree.node.workers.messages import StreamFormat
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.http import PERMISSION_KEY, HttpError, create_json_response, parse_integer, read_json_body

MAX_VIEWER_COUNT = 100_000_000
# A player cannot retry as a program does, so stream.ts waits out a keyframe interval above the replay duration.
PLAYER_KEYFRAME_TIMEOUT_S = 15.0
# A request waits this long for viewer capacity, which also bounds the rate at which refused clients retry.
CAPACITY_TIMEOUT_S = 0.4
_MIN_RECONNECT_FREE_SHARE = 0.3  # On a fuller edge, another handshake would mostly add load.
_STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}  # The second disables buffering in nginx.


class _SubscriptionChange(msgspec.Struct):
    viewers: Annotated[int, msgspec.Meta(ge=1, le=MAX_VIEWER_COUNT)]


class _LoopClock:
    get_time_s = staticmethod(time.monotonic)
    get_wall_time_s = staticmethod(time.time)

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        # uvloop rounds the delay and floors its start to milliseconds, and would otherwise fire before the deadline.
        return asyncio.get_running_loop().call_later(deadline_s - time.monotonic() + 0.0015, callback).cancel


def _get_arrival_time_s(request: web.Request) -> float:
    """The time in the edge's own queues counts toward the answer, but a connection may also have been idle."""
    transport, now_s = request.transport, time.monotonic()
    return max(transport.request_time_s, now_s - RESPONSE_MARGIN_S) if isinstance(transport, WorkerTransport) else now_s


def _check_viewer_count(request: web.Request, viewer_count: int) -> None:
    if (limit := request[PERMISSION_KEY].max_viewer_count) is not None and viewer_count > limit:
        raise HttpError(403, "forbidden", f"viewers={viewer_count}; the token stands for at most {limit}")


class SubscriptionService:
    def __init__(self, data_plane: DataPlane, pool: WorkerPool) -> None:
        self.counters = StreamCounters()
        self.capacity = ViewerCapacity(data_plane.plan, pool)
        self.subscriptions: dict[str, tuple[ChannelFeed, Viewer]] = {}
        self._data_plane = data_plane
        self._feeds: dict[int, ChannelFeed] = {}
        self.router = Router(data_plane.plan, data_plane.probe_free_share, self.get_free_share)
        self._invitations = Invitations(self.router, self._feeds, self.subscriptions)
        data_plane.set_viewer_load(self)

    async def get_frames(self, request: web.Request, is_steered: bool = False) -> web.StreamResponse:
        start = request.query.get("start", "live")
        if start not in ("live", "keyframe"):
            raise InputError(f"start={start[:40]!r}; expected 'keyframe' or 'live'")
        keyframe_timeout_s = ADMISSION_TIMEOUT_S if start == "keyframe" else None
        return await self._route_viewer(request, RecordResponse, keyframe_timeout_s, is_steered)

    async def get_transport_stream(self, request: web.Request, is_steered: bool = False) -> web.StreamResponse:
        return await self._route_viewer(request, TransportStreamResponse, PLAYER_KEYFRAME_TIMEOUT_S, is_steered)

    async def patch_subscription(self, request: web.Request) -> web.Response:
        change = await read_json_body(request, _SubscriptionChange)
        _check_viewer_count(request, change.viewers)
        subscription_id = request.match_info["id"]
        if subscription_id not in self.subscriptions:
            raise HttpError(404, "unknown_subscription", f"no open stream has the id {subscription_id[:200]!r}")
        feed, viewer = self.subscriptions[subscription_id]
        feed.set_viewer_count(viewer, change.viewers)
        return create_json_response({"id": subscription_id, "viewers": change.viewers})

    def close_all(self, refusal: Refusal) -> None:
        for _, viewer in self.subscriptions.values():
            viewer.sink.close(refusal)

    def get_free_share(self) -> float:
        """Return the share of this edge's viewer capacity that is open to steered viewers."""
        is_open = self._data_plane.is_ready() and not self._data_plane.is_draining()
        return self.capacity.get_free_share() if is_open else 0.0

    def get_steered_share(self) -> float:
        return sum(viewer.is_steered for _, viewer in self.subscriptions.values()) / max(len(self.subscriptions), 1)

    async def _route_viewer(
        self, request: web.Request, sink_type: type[RecordResponse], keyframe_timeout_s: float | None, is_steered: bool
    ) -> web.StreamResponse:
        if not is_steered:
            return await self._serve_viewer(request, sink_type, keyframe_timeout_s, None)
        steering = SteeredRequest(
            self.router, request, resolve_channel(self._data_plane, request), _get_arrival_time_s(request)
        )
        if (redirect := await steering.find_redirect(can_serve_here=self.get_free_share() > 0)) is not None:
            return redirect
        if (refusal := get_drain_reason(self._data_plane)) is not None:
            raise HttpError(503, refusal.reason, f"{refusal.message}, and no other edge of its site accepts viewers")
        try:
            return await self._serve_viewer(request, sink_type, keyframe_timeout_s, steering)
        except HttpError as error:
            if error.reason != "capacity" or (redirect := await steering.find_redirect(can_serve_here=False)) is None:
                raise
            return redirect

    async def _serve_viewer(
        self,
        request: web.Request,
        sink_type: type[RecordResponse],
        keyframe_timeout_s: float | None,
        steering: SteeredRequest | None,
    ) -> web.StreamResponse:
        after_sequence = parse_integer("after", request.query["after"]) if "after" in request.query else None
        default_count = str(request[PERMISSION_KEY].max_viewer_count or 1)
        viewer_count = parse_integer("viewers", request.query.get("viewers", default_count), 1, MAX_VIEWER_COUNT)
        _check_viewer_count(request, viewer_count)
        content_type = sink_type.content_type
        if request.method == hdrs.METH_HEAD:  # Any live record decides the status, so it causes no replay.
            sink_type, after_sequence, keyframe_timeout_s = RecordResponse, None, None
        channel = resolve_channel(self._data_plane, request)
        feed, transport = self._get_feed(channel), request.transport
        if transport is None:
            raise ConnectionResetError("the viewer disconnected before its request was handled")
        assert isinstance(transport, WorkerTransport)
        request_time_s = _get_arrival_time_s(request) if steering is None else steering.start_time_s
        await self._wait_for_capacity(request, transport, channel, request_time_s + CAPACITY_TIMEOUT_S)
        sink = sink_type(transport, self.counters)
        viewer = Viewer(sink, viewer_count, after_sequence, keyframe_timeout_s, is_steered=steering is not None)
        subscription_id = secrets.token_hex(12)
        self.subscriptions[subscription_id] = feed, viewer
        allocation = self.capacity.allocate(viewer, channel, transport.worker.load)
        try:
            feed.add_viewer(viewer, request_time_s)
            if steering is not None:
                self._invitations.start_checks()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(BLOCKED_TIMEOUT_S):
                        await sink.decided.wait()
                if not sink.decided.is_set() and feed.is_blocked:
                    redirect = await steering.find_redirect(can_serve_here=False)
                    if redirect is not None and not sink.decided.is_set():
                        return redirect
            await sink.decided.wait()
            if sink.refusal is not None:
                raise HttpError(503, sink.refusal.reason, sink.refusal.message)
            response = web.StreamResponse(headers=_STREAM_HEADERS | {"Subscription-Id": subscription_id})
            response.content_type = content_type
            response.force_close()
            await response.prepare(request)
            if request.method == hdrs.METH_HEAD:
                return response
            sink.start_body(self._create_stream_format(request, channel, sink.record_offset))
            self.capacity.record_start(allocation)
            await sink.closed.wait()
        finally:
            feed.remove_viewer(viewer)
            self.capacity.release(allocation)
            del self.subscriptions[subscription_id]
        if sink_type is TransportStreamResponse:  # After a final chunk, ffmpeg would exit instead of reconnecting.
            transport.close()
        return response

    async def _wait_for_capacity(
        self, request: web.Request, transport: WorkerTransport, channel: int, deadline_s: float
    ) -> None:
        if self.capacity.find_refusal(channel, transport.worker.load) is None:
            return
        await asyncio.sleep(deadline_s - time.monotonic())
        if (refusal := self.capacity.find_refusal(channel, transport.worker.load)) is not None:
            if self.capacity.get_free_share() > _MIN_RECONNECT_FREE_SHARE:
                request.protocol.close()  # After the response. A new connection gets a worker that has capacity.
            raise HttpError(503, refusal.reason, refusal.message)

    def _create_stream_format(self, request: web.Request, channel: int, record_offset: int) -> StreamFormat:
        plan = self._data_plane.plan
        definition = plan.directory.channels[channel]
        return StreamFormat(
            is_chunked=request.version >= HttpVersion11,
            record_offset=record_offset,
            delay_bound_s=definition.delay_bound_ms / 1000,
            frame_interval_s=1 / definition.fps,
            rate_kbps=plan.get_descriptor(channel).mean_kbps,
        )

    def _get_feed(self, channel: int) -> ChannelFeed:
        plan = self._data_plane.plan
        if plan.directory.nodes[plan.index].role != "edge":
            raise HttpError(409, "wrong_node", f"{plan.name} is an origin; expected a request to an edge")
        if channel not in self._feeds:
            self._feeds[channel] = ChannelFeed(channel, self._data_plane, _LoopClock(), ResponseGroup)
        return self._feeds[channel]
