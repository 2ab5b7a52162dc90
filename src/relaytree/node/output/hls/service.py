"""The relay process's side of HLS: multivariant playlists, and the workers' requests for leases and resources."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import msgspec
from aiohttp import hdrs

from relaytree.model.errors import InputError
from relaytree.model.node_plan import BACKUP_TREE, NO_NODE, StaleIndexes
from relaytree.model.steering import order_overflow_edges
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.control.peers import PeerService
from relaytree.node.interface import DataPlane
from relaytree.node.output.hls import playlists, resumption
from relaytree.node.output.hls.budgets import HlsBudgets
from relaytree.node.output.hls.channel_list import ChannelList
from relaytree.node.output.hls.packager import parse_request
from relaytree.node.output.hls.resource_sender import PLAYLIST_HEADERS, ResourceSender
from relaytree.node.output.hls.session_tokens import SessionClaims, SessionSigner, create_claims
from relaytree.node.output.hls.sessions import CHECK_INTERVAL_S, MAX_FETCH_SPEED, Hold, Session, SessionTable
from relaytree.node.output.hls.streams import HlsStream
from relaytree.node.output.stream_protocol import StreamProtocol, StreamRequest
from relaytree.node.output.subscriptions import SubscriptionService
from relaytree.node.requests import get_unready_reason, resolve_channel
from relaytree.node.stamps import MAX_SEGMENT_EXCESS_S, Rendition
from relaytree.node.timing import RETRY_GRACE_S
from relaytree.node.workers import hls_messages
from relaytree.node.workers.handle import WorkerHandle
from relaytree.node.workers.load import WorkerLoad
from relaytree.runtime.authorization import Permission
from relaytree.runtime.http import HttpError, HttpServer
from relaytree.runtime.tasks import start_task

_CHECK_INTERVAL_S = RETRY_GRACE_S / 2
_CONTAINERS = ("mpegts", "fmp4")
# ffmpeg and Chromium's player send this header. They never fail over, and would take a second edge for a rendition.
_OPEN_RANGE = "bytes=0-"
_CHANGE_LEASE_DURATION_S = 0.25  # While a playlist depends on the position of its player.
_TRANSFERS_PER_S, _TRANSFER_BURST_COUNT = 500, 10_000  # Each opens a connection to another edge.


class HlsService:
    def __init__(
        self, data_plane: DataPlane, subscriptions: SubscriptionService, server: HttpServer, peers: PeerService
    ) -> None:
        self._data_plane, self._subscriptions, self._server = data_plane, subscriptions, server
        self._signer, self._table = SessionSigner(peers.link_secret), SessionTable(data_plane.plan, peers)
        self.sessions = self._table.sessions
        self.get_channel_list = ChannelList(data_plane).get_response
        self._budgets, self._sender = HlsBudgets(server), ResourceSender(data_plane.plan, server)
        self._streams: dict[int, HlsStream] = {}
        self._programs: dict[str, list[int]] | None = None  # The channels of each.
        self._timer: asyncio.TimerHandle | None = None
        self._session_check_time_s = 0.0
        self._is_closed = False
        self._transfer_budget = TokenBucket(time.monotonic(), _TRANSFER_BURST_COUNT)
        self._transfer_budget.rate = _TRANSFERS_PER_S
        data_plane.plan.directory_callbacks.append(self._discard_programs)
        data_plane.plan.credential_callbacks.append(partial(self._table.release_revoked_sessions, server.is_revoked))
        data_plane.plan.stale_index_callbacks.append(self._discard_channels)

    def resolve_renditions(self, name: str) -> list[int]:
        """Return the channels of a program, or the one channel of that name. Raise like `resolve_channel`."""
        if get_unready_reason(self._data_plane) is None and name in self._get_programs():
            return self._get_programs()[name]
        return [resolve_channel(self._data_plane, name)]

    async def open_session(
        self, request: StreamRequest, permission: Permission, protocol: StreamProtocol
    ) -> str | None:
        """Implements `stream_protocol.OpenStream` for a multivariant playlist."""
        plan = self._data_plane.plan
        if (container := request.url.query.get("container")) not in (None, *_CONTAINERS):
            raise InputError(f"container is {container!r:.40}; expected {' or '.join(_CONTAINERS)}")
        names = [plan.directory.channels[channel].name for channel in self.resolve_renditions(request.channel_name)]
        for name in names[:-1]:
            try:
                return await self._admit_session(request, name, permission, protocol)
            except HttpError as error:
                if error.reason != "no_publisher":
                    raise
        return await self._admit_session(request, names[-1], permission, protocol)

    def handle_event(self, worker: WorkerHandle, event: hls_messages.RequestLease | hls_messages.Fetch) -> None:
        if isinstance(event, hls_messages.Fetch):
            self._budgets.run_session_work(event.session_token, partial(self._fetch_resource, worker, event.key))
            return
        try:
            claims, scope = self._verify_token(*event.key)
        except HttpError as error:
            start_task(self._refuse_lease(worker, event, error))
        else:
            self._budgets.run_session_work(event.key[0], partial(self._request_lease, worker, event, claims, scope))

    def close(self) -> None:
        self._is_closed = True
        if self._timer is not None:
            self._timer.cancel()

    async def _admit_session(
        self, request: StreamRequest, channel_name: str, permission: Permission, protocol: StreamProtocol
    ) -> str | None:
        """Steer and admit the request like one for a stream. Its stream then continues as that of the session."""
        channel, scope = resolve_channel(self._data_plane, channel_name), request.channel_name
        second_edge = NO_NODE if _is_local(request) else self._select_second_edge(channel)
        claims = create_claims(self._data_plane.plan.index, second_edge, time.time(), permission.credential_id)
        session = Session(claims, scope, request.collection == "watch", time.monotonic())
        is_warm = channel in self._streams and self._streams[channel].packager.is_startable
        channel_request = replace(request, channel_name=channel_name, starts_at_keyframe=not is_warm)

        def start_session() -> None:
            self._hold_channel(session, channel, protocol.transport.worker.load)

        try:
            location = await self._subscriptions.open_stream(channel_request, permission, protocol, start_session)
            request.is_persistent = channel_request.is_persistent
            if location is not None:
                return location
            stream, worker_load = self._streams[channel], protocol.transport.worker.load
            worker_load.waiting_session_count += 1
            try:
                playlist_format = playlists.PlaylistFormat(_is_local(request), is_for_script=_is_script(request))
                await stream.wait_until_startable(playlist_format, _accepts_short_playlist(request))
            finally:
                worker_load.waiting_session_count -= 1
            if self._server.is_revoked(claims.credential_id):
                raise HttpError(401, "unauthorized", "the token has been revoked")
            body = self._render_playlist(request, claims, channel, stream)
            if not request.is_head and channel in session.holds:
                session.lease_time_s = session.holds[channel].lease_time_s = time.monotonic()
                self.sessions[claims.session_id] = session
            protocol.answer_request(request.is_persistent, 200, dict(PLAYLIST_HEADERS), body, request.is_head)
            return None
        finally:
            if claims.session_id not in self.sessions and channel in session.holds:
                session.release_channel(channel)

    def _render_playlist(self, request: StreamRequest, claims: SessionClaims, channel: int, stream: HlsStream) -> bytes:
        directory, channels = self._data_plane.plan.directory, self.resolve_renditions(request.channel_name)
        renditions = sorted(
            (rendition for rendition in stream.packager.renditions if rendition.channel in channels),
            key=lambda rendition: (rendition.channel != channel, rendition.channel),
        )
        if is_fmp4 := _selects_fmp4(request, renditions):  # It has only the first audio stream.
            renditions = [
                msgspec.structs.replace(
                    rendition, codecs=",".join(rendition.codecs.split(",")[: 1 + bool(rendition.width)])
                )
                for rendition in renditions
            ]
        path = f"hls/{self._signer.sign_token(claims, request.channel_name)}"
        # A steered request may have reached this edge by the name of its metro, which leads the next connection to
        # another one. And some players resolve a relative URI against the URL that they requested before a redirect.
        is_metro_name = request.collection == "watch" and len(self._data_plane.plan.site_edges) > 1
        edges = [claims.first_edge] * (is_metro_name or "via" in request.url.query) + [claims.second_edge]
        urls = [directory.nodes[edge].http_url if edge < len(directory.nodes) else None for edge in edges]
        base_urls = [f"../../{path}"] * (len(edges) == 1 or not urls[0]) + [f"{url}/v1/{path}" for url in urls if url]
        named_renditions = [(directory.channels[rendition.channel].name, rendition) for rendition in renditions]
        name = playlists.PlaylistFormat(_is_local(request), is_fmp4).name
        names = [name] * len(base_urls)
        if _is_script(request):
            other_edges = (claims.second_edge, claims.first_edge)[: len(base_urls)]
            names = [f"{name}?{resumption.OTHER_EDGE_PARAMETER}={edge}" for edge in other_edges]
        return playlists.render_multivariant_playlist(named_renditions, list(zip(base_urls, names, strict=True)))

    def _select_second_edge(self, channel: int) -> int:
        """Return the edge to which steering would send the channel's viewers if this one failed."""
        plan = self._data_plane.plan
        if len(plan.site_edges) < 2:
            return NO_NODE
        planned_edges, standbys = plan.list_viewer_edges(channel), plan.list_ingress_nodes(channel, BACKUP_TREE)
        edges = *planned_edges, *order_overflow_edges(channel, plan.site_edges, planned_edges, standbys, True)
        return next((edge for edge in edges if edge != plan.index and plan.directory.nodes[edge].http_url), NO_NODE)

    def _fetch_resource(self, worker: WorkerHandle, key: hls_messages.ResourceKey) -> None:
        name, resource, _, player_position = key
        try:
            request, channel = parse_request(resource, player_position), resolve_channel(self._data_plane, name)
            if channel not in self._streams:
                raise HttpError(503, "unreachable", f"{self._data_plane.plan.name} has released the channel")
        except (HttpError, InputError) as error:
            self._sender.send_resource(worker, key, None, "", error)
        else:
            self._streams[channel].fetch_resource(worker, key, request)

    def _request_lease(
        self, worker: WorkerHandle, event: hls_messages.RequestLease, claims: SessionClaims, scope: str
    ) -> None:
        try:
            if (session := self.sessions.get(claims.session_id)) is not None:
                self._renew_lease(worker, event, session)
            elif self._transfer_budget.refill_tokens(time.monotonic()) >= 1:
                self._transfer_budget.tokens -= 1
                start_task(self._transfer_session(worker, event, claims, scope))
            else:
                raise HttpError(429, "rate_limit", f"over {_TRANSFERS_PER_S} requests per second have no open session")
        except HttpError as error:
            start_task(self._refuse_lease(worker, event, error))

    def _verify_token(self, token: str, name: str) -> tuple[SessionClaims, str]:
        plan = self._data_plane.plan
        if (refusal := get_unready_reason(self._data_plane)) is not None:
            raise HttpError(503, refusal.reason, refusal.message)
        program = plan.directory.channels[plan.channel_indexes[name]].program if name in plan.channel_indexes else None
        for scope in (program, name) if program else (name,):
            if (claims := self._signer.verify_token(token, scope)) is not None:
                self._check_revocation(claims)
                return claims, scope
        raise HttpError(403, "forbidden", f"the session in the path is not signed for channel {name[:200]!r}")

    def _check_revocation(self, claims: SessionClaims) -> None:
        if self._server.is_revoked(claims.credential_id):
            raise HttpError(403, "session_expired", "the token that opened the session has been revoked")

    async def _transfer_session(
        self, worker: WorkerHandle, event: hls_messages.RequestLease, claims: SessionClaims, scope: str
    ) -> None:
        try:
            session = await self._table.transfer_session(claims, scope)
            if self._is_closed:
                raise HttpError(503, "shutdown", f"{self._data_plane.plan.name} is stopping")
            if session is None:
                raise HttpError(403, "session_expired", "the session has ended; request index.m3u8 again")
            self._schedule_check()
            self._check_revocation(claims)
            self._renew_lease(worker, event, session)
        except HttpError as error:
            await self._refuse_lease(worker, event, error)

    def _renew_lease(self, worker: WorkerHandle, event: hls_messages.RequestLease, session: Session) -> None:
        channel, now_s = resolve_channel(self._data_plane, event.key[1]), time.monotonic()
        session.lease_time_s = now_s
        if channel in session.holds and session.holds[channel].is_closed:
            session.release_channel(channel)
        if channel not in session.holds:
            self._switch_rendition(session, channel, worker.load)
        hold = session.holds[channel]
        hold.lease_time_s = now_s
        if event.segment_index not in (0, hold.segment_index):
            hold.segment_index = event.segment_index
            # ffmpeg requests a segment when it begins to read the previous one.
            hold.prefetch_end_s = now_s + (hold.stream.packager.target_duration_s or 0) + MAX_SEGMENT_EXCESS_S
        if not session.charge_local_media(channel, event.spent_s, now_s):
            message = f"a session is one viewer, and fetches at most {MAX_FETCH_SPEED:g} s of media per second"
            raise HttpError(429, "rate_limit", message)
        is_changing = hold.stream.packager.is_former_segment(hold.segment_index)
        duration_s = _CHANGE_LEASE_DURATION_S if is_changing else hls_messages.LEASE_DURATION_S
        worker.queue.add_command(
            hls_messages.Lease(worker.pid, event.key, duration_s, session.select_position(hold, now_s))
        )

    async def _refuse_lease(self, worker: WorkerHandle, event: hls_messages.RequestLease, error: HttpError) -> None:
        error, is_persistent = await self._budgets.pace_refusal(error, event.client_count)
        head, body = self._sender.encode_error(error, is_persistent)
        worker.queue.add_command(hls_messages.LeaseRefusal(worker.pid, event.key, head, body, is_persistent))

    def _switch_rendition(self, session: Session, channel: int, worker_load: WorkerLoad) -> None:
        """On a full edge, a session can still replace a rendition by one with a lower rate."""
        try:
            self._hold_channel(session, channel, worker_load)
        except HttpError:
            get_descriptor = self._data_plane.plan.get_descriptor
            rate_kbps = get_descriptor(channel).mean_kbps
            larger_channel = next((held for held in session.holds if get_descriptor(held).mean_kbps >= rate_kbps), None)
            if larger_channel is None:
                raise
            session.release_channel(larger_channel)
            self._hold_channel(session, channel, worker_load)

    def _hold_channel(self, session: Session, channel: int, worker_load: WorkerLoad) -> None:
        """Count the session as a viewer of `channel`, or raise `HttpError`."""
        hold = Hold(time.monotonic())
        release_capacity = self._subscriptions.hold_capacity(channel, hold, worker_load, session.is_steered)
        if (stream := self._streams.get(channel)) is None:
            feed, list_others = self._subscriptions.get_feed(channel), partial(self._list_other_renditions, channel)
            stream = HlsStream(self._data_plane, channel, feed, list_others, self._sender.send_resource)
            self._streams[channel] = stream
        hold.release, session.holds[channel] = partial(self._release_hold, channel, stream, release_capacity), hold
        hold.stream = stream
        stream.add_sessions(1)
        self._schedule_check()

    def _release_hold(self, channel: int, stream: HlsStream, release_capacity: Callable[[], None]) -> None:
        release_capacity()
        stream.add_sessions(-1)
        if not stream.session_count and self._streams.get(channel) is stream:
            del self._streams[channel]

    def _schedule_check(self) -> None:
        if self._timer is None and (self._streams or self.sessions):
            self._timer = asyncio.get_running_loop().call_later(_CHECK_INTERVAL_S, self._check_deadlines)

    def _check_deadlines(self) -> None:
        now_s, self._timer = time.monotonic(), None
        if now_s >= self._session_check_time_s:
            self._session_check_time_s = now_s + CHECK_INTERVAL_S
            self._table.release_idle_sessions(now_s)
            self._table.report_usage()
        if get_unready_reason(self._data_plane) is None:
            for stream in self._streams.values():
                stream.check_deadlines(now_s)
        self._schedule_check()

    def _get_programs(self) -> dict[str, list[int]]:
        if self._programs is None:
            self._programs = {}
            for index, channel in enumerate(self._data_plane.plan.directory.channels):
                if channel.program is not None and not channel.is_removed:
                    self._programs.setdefault(channel.program, []).append(index)
        return self._programs

    def _list_other_renditions(self, channel: int) -> list[str]:
        channels = self._data_plane.plan.directory.channels
        program = channels[channel].program if channel < len(channels) else None
        if program is None:
            return []
        return [channels[other].name for other in self._get_programs().get(program, ()) if other != channel]

    def _discard_programs(self) -> None:
        self._programs = None

    def _discard_channels(self, stale: StaleIndexes) -> None:
        for channel in stale.channels.keys() & self._streams.keys():
            self._streams.pop(channel).packager.close(stale.channels[channel])
            for session in self.sessions.values():
                if channel in session.holds:
                    session.release_channel(channel)


def _selects_fmp4(request: StreamRequest, renditions: list[Rendition]) -> bool:
    """Apple devices play H.265 only from fMP4. MPEG-TS needs no conversion, and keeps every stream."""
    has_known_codecs = all(rendition.codecs for rendition in renditions)
    if (container := request.url.query.get("container")) is None:
        return has_known_codecs and any(rendition.codecs.startswith("hvc1") for rendition in renditions)
    if container == "fmp4" and not has_known_codecs:
        message = (
            f"container=fmp4 requires H.264, H.265, AAC, MP3, AC-3 or E-AC-3; {request.channel_name} has another codec"
        )
        raise HttpError(409, "unsupported_codec", message)
    return container == "fmp4"


def _is_local(request: StreamRequest) -> bool:
    """Return whether the player stays at one edge."""
    return request.headers.get(hdrs.RANGE) == _OPEN_RANGE


def _accepts_short_playlist(request: StreamRequest) -> bool:
    """Chromium's own player fails with fewer than three segments, and GStreamer's with one."""
    user_agent = request.headers.get(hdrs.USER_AGENT, "")
    return not user_agent.startswith("Mozilla/" if _is_local(request) else "GStreamer")


def _is_script(request: StreamRequest) -> bool:
    """Return whether the player is a script in a browser."""
    return hdrs.ORIGIN in request.headers and not _is_local(request)
