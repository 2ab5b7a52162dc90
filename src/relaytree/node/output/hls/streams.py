"""One channel that has HLS sessions: its single viewer at the feed, and the requests that wait for its parts."""

import asyncio
import bisect
import math
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from relaytree.model.errors import InputError
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.ingest.mpegts_keyframes import MAX_KEYFRAME_INTERVAL_S
from relaytree.node.interface import DataPlane, HistoryOutline
from relaytree.node.output.hls.packager import STALE_PLAYLIST_DURATION_S, Packager, PlaylistRequest, Request
from relaytree.node.output.hls.part_subscriptions import Answer, PartSubscriptions, SendResource
from relaytree.node.output.hls.playlists import PlaylistFormat
from relaytree.node.output.subscriptions import PLAYER_KEYFRAME_TIMEOUT_S
from relaytree.node.stamps import compute_history_timeout_s
from relaytree.node.timing import ADMISSION_TIMEOUT_S
from relaytree.node.workers.handle import WorkerHandle
from relaytree.node.workers.hls_messages import ResourceKey
from relaytree.runtime.http import HttpError

_BLOCKING_TARGET_COUNT = 3  # A request waits for this many target durations (RFC 8216bis, 6.2.5.2).
# After this long, a new session starts with the segments that have arrived, if its player can.
_START_TIMEOUT_S = 1.5
# An outline is small. A player that comes from another edge or rendition has little buffer to wait for it.
_OUTLINE_TIMEOUT_S = _START_TIMEOUT_S / 2
_SUBSCRIPTION_TIMEOUT_S = 1.0  # Without a change of the packager. It is below every timeout of a request.


class _WaitingRequest(NamedTuple):
    request: Request
    answer: Answer
    deadline_s: float


class HlsStream:
    """Call `check_deadlines` several times in `RETRY_GRACE_S`, so that a retry continues the feed's repair."""

    def __init__(
        self,
        data_plane: DataPlane,
        channel: int,
        feed: ChannelFeed,
        list_other_renditions: Callable[[], list[str]],
        send_resource: SendResource,
    ) -> None:
        self.packager = Packager(self._answer_requests, list_other_renditions, self._request_history)
        self.packager.handle_keepalive = self._end_publication_if_absent
        self.session_count = 0
        self._data_plane, self._channel, self._feed = data_plane, channel, feed
        self._name = data_plane.plan.directory.channels[channel].name
        self._history_time_s = self._history_deadline_s = math.inf  # Of its request, and of its last block.
        self._outline_deadline_s = math.inf
        self._viewer: Viewer | None = None
        self._waiting_requests: list[_WaitingRequest] = []  # By deadline.
        self._send_resource = send_resource
        self._subscriptions = PartSubscriptions(self.packager, send_resource, self._add_request)
        self._changed = asyncio.Event()
        self._live_time_s = -math.inf  # When the stream last had a publisher and no failure.
        self._change_time_s = time.monotonic()  # Of the packager's latest change.

    def add_sessions(self, session_count: int) -> None:
        """With the last session, the stream stops for good."""
        self.session_count += session_count
        if self._viewer is None:
            self._open_stream()
        elif self.session_count:
            self._feed.set_viewer_count(self._viewer, self.session_count)
        else:
            self._feed.remove_viewer(self._viewer)
            self._subscriptions.cancel_subscriptions()
            self._fail_requests(math.inf, "has no session")

    async def wait_until_startable(self, playlist_format: PlaylistFormat, accepts_short_playlist: bool) -> None:
        """Return once the player can start, or raise `HttpError`."""
        packager = self.packager
        can_start = packager.prepare_start if accepts_short_playlist else packager.can_start_strict_player
        try:
            async with asyncio.timeout(timeout_s := 2 * PLAYER_KEYFRAME_TIMEOUT_S):
                while not can_start(playlist_format):
                    if packager.has_other_format():
                        raise HttpError(409, "not_mpegts", f"HLS requires MPEG-TS, and {self._name} has other records")
                    if (failure := self._find_failure() or self._find_absence(ADMISSION_TIMEOUT_S)) is not None:
                        raise HttpError(503, failure.reason, failure.message)
                    self._changed.clear()
                    await self._changed.wait()
        except TimeoutError:
            message = f"{self._name} has had too few keyframes or whole segments for a playlist in {timeout_s:g} s"
            raise HttpError(503, "no_keyframe", message) from None

    def fetch_resource(self, worker: WorkerHandle, key: ResourceKey, request: Request) -> None:
        if self._feed.is_publisher_absent or not self._subscriptions.subscribe_worker(worker, key, request):
            self._add_request(request, partial(self._send_resource, worker, key, request, ""), time.monotonic())

    def check_deadlines(self, now_s: float) -> None:
        if self.packager.failure is None and not self._feed.is_publisher_absent:
            self._live_time_s = now_s
        if now_s >= self._outline_deadline_s:
            self.packager.add_outline(HistoryOutline([], 0))
        self.packager.is_history_late = now_s >= self._history_time_s + _START_TIMEOUT_S
        if now_s >= self._history_deadline_s:
            self._history_deadline_s = math.inf
            self.packager.abandon_history()
        if not self.packager.is_open:
            self._open_stream()
        if now_s >= self._change_time_s + _SUBSCRIPTION_TIMEOUT_S:
            self._subscriptions.cancel_subscriptions()
        if self._waiting_requests and self._waiting_requests[0].deadline_s <= now_s:
            self._fail_requests(now_s, "has had no further part in time")
        if not self.packager.is_startable:
            self._changed.set()

    def _add_request(self, request: Request, answer: Answer, request_time_s: float) -> None:
        if not self._try_request(request, answer):
            target_duration_s = self.packager.target_duration_s
            timeout_s = _BLOCKING_TARGET_COUNT * target_duration_s if target_duration_s else PLAYER_KEYFRAME_TIMEOUT_S
            waiting = _WaitingRequest(request, answer, request_time_s + timeout_s)
            bisect.insort(self._waiting_requests, waiting, key=lambda each: each.deadline_s)

    def _open_stream(self) -> None:
        packager, self.packager.is_open = self.packager, True
        self._viewer = Viewer(packager, self.session_count, packager.find_last_sequence(), PLAYER_KEYFRAME_TIMEOUT_S)
        self._viewer.accepts_gap = False  # After a gap, the frames before the next keyframe would be useless.
        self._viewer.can_start_live = packager.target_duration_s is None  # Only a new window gets a history.
        self._feed.add_viewer(self._viewer)

    def _request_history(self, end_sequence: int) -> None:
        self._history_time_s = time.monotonic()
        definition = self._data_plane.plan.directory.channels[self._channel]
        self._history_deadline_s = self._history_time_s + compute_history_timeout_s(definition.keyframe_interval_s)
        self._outline_deadline_s = self._history_time_s + _OUTLINE_TIMEOUT_S
        if self.packager.has_joined_inside_gop:  # Nothing can be served before the outline or the next keyframe.
            self._outline_deadline_s += MAX_KEYFRAME_INTERVAL_S
        self._data_plane.request_history(self._channel, end_sequence, self.packager)
        self._changed.set()

    def _find_failure(self) -> Refusal | None:
        return self.packager.failure or self.packager.fault

    def _find_absence(self, min_duration_s: float) -> Refusal | None:
        is_absent = self._feed.is_publisher_absent and time.monotonic() >= self._live_time_s + min_duration_s
        return Refusal("no_publisher", f"{self._name} has no publisher") if is_absent else None

    def _end_publication_if_absent(self) -> None:
        if self._feed.is_publisher_absent:
            self.packager.end_publication(time.monotonic() - self._change_time_s)

    def _answer_requests(self) -> None:
        self._change_time_s = time.monotonic()
        self._changed.set()
        if requests := self._waiting_requests:
            self._waiting_requests = [waiting for waiting in requests if not self._try_request(*waiting[:2])]
        self._subscriptions.send_closed_part(self._change_time_s)

    def _try_request(self, request: Request, answer: Answer) -> bool:
        try:
            content, failure = self.packager.find_content(request), self._find_failure()
            is_stale = time.monotonic() > self._live_time_s + STALE_PLAYLIST_DURATION_S
            if is_stale and isinstance(request, PlaylistRequest):
                failure = failure or self._find_absence(STALE_PLAYLIST_DURATION_S)
            elif content is not None:
                failure = None
            if failure is not None:
                raise HttpError(503, failure.reason, failure.message)
        except (HttpError, InputError) as error:
            answer(error)
            return True
        if content is not None:
            answer(content)
        return content is not None

    def _fail_requests(self, now_s: float, cause: str) -> None:
        reason = "no_publisher" if self._feed.is_publisher_absent else "unreachable"
        requests, self._waiting_requests = self._waiting_requests, []
        for waiting in requests:
            if waiting.deadline_s <= now_s:
                waiting.answer(HttpError(503, reason, f"{self._name} {cause}"))
            else:
                self._waiting_requests.append(waiting)
