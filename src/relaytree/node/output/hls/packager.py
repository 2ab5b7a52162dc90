"""One channel's HLS resources at an edge, from the output of its feed (sans-I/O)."""

import itertools
import re
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import parse_qsl

import structlog

from relaytree.model.errors import InputError
from relaytree.model.records import LatePayload
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.core.wire import FRAME_ROUTING_HEADER
from relaytree.node.interface import RECORD_OFFSET, Buffer, HistoryOutline
from relaytree.node.output.hls import playlists, resumption
from relaytree.node.output.hls.fmp4 import Fmp4Converter
from relaytree.node.output.hls.playlists import COMMON_VIEW, PlaylistCache, PlaylistFormat, PlaylistView
from relaytree.node.output.hls.window import (
    MAX_RECONNECTION_TARGET_COUNT,
    MAX_WINDOW_BYTES,
    SegmentWindow,
    can_start_window,
)
from relaytree.node.stamps import END_STAMP, MIN_SEGMENT_COUNT, PAYLOAD_OFFSET, Rendition, split_frame
from relaytree.node.workers.hls_messages import NO_POSITION, PlayerPosition
from relaytree.runtime.http import HttpError, parse_integer

WHOLE_SEGMENT = 1 << 32  # A part index above every real one.
# While the feed repairs a failure or has no publisher, a playlist that does not block stays available for this long.
# Most players exit at an error, but wait for an unchanged playlist.
STALE_PLAYLIST_DURATION_S = 15.0
_RECONNECTION_TIMEOUT_S = 1.0  # A publication that follows sooner belongs to the same playout.
# A new channel has `MIN_SEGMENT_COUNT` of the shortest segments after 6 s. Most players then start with any segments.
_MIN_START_DURATION_US = 5_990_000
_MAX_FORMER_WINDOW_COUNT = 3
_MAX_SEGMENT_LEAD = 2  # A blocking reload may ask for this many segments beyond the last one.
# Without leading zeros, so that no other spelling bypasses a worker's cache.
_MEDIA_NAME = re.compile(r"(0|[1-9]\d{0,11})(?:\.(0|[1-9]\d{0,3}))?\.(ts|m4s)", re.ASCII)
_INITIALIZATION_NAME = re.compile(r"\d{1,12}-\d{1,10}\.mp4", re.ASCII)
_PLAYLIST_FORMATS = {
    playlist_format.name: playlist_format
    for playlist_format in itertools.starmap(PlaylistFormat, itertools.product((False, True), repeat=2))
}

_logger = structlog.get_logger()


class PlaylistRequest(NamedTuple):
    format: PlaylistFormat
    position: tuple[int, int] | None  # The segment index and the part index for which it blocks.
    other_edge: int | None  # The playlist reports its last part for that edge; see `resumption`.
    is_resumption: bool = False  # The player has the parts before `position` from its other edge.
    player_position: PlayerPosition = NO_POSITION  # If it does not block.
    start_index: int | None = None  # Of the segment at which the session starts all renditions of its program.


class MediaRequest(NamedTuple):
    segment_index: int
    part_index: int
    is_fmp4: bool


class InitializationRequest(NamedTuple):
    name: str


Request = PlaylistRequest | MediaRequest | InitializationRequest


class Content(NamedTuple):
    chunks: list[Buffer]
    duration_s: float = 0.0  # Of the media.
    last_position: tuple[int, int] | None = None  # Of a playlist with parts.


def parse_request(resource: str, player_position: PlayerPosition = NO_POSITION) -> Request:
    """`resource` is the last segment of a path, with the query of a playlist."""
    if match := _MEDIA_NAME.fullmatch(resource):
        return MediaRequest(int(match[1]), WHOLE_SEGMENT if match[2] is None else int(match[2]), match[3] == "m4s")
    name, _, query = resource.partition("?")
    if (playlist_format := _PLAYLIST_FORMATS.get(name)) is None:
        if _INITIALIZATION_NAME.fullmatch(name):
            return InitializationRequest(name)
        raise HttpError(404, "not_found", f"{name[:40]!r} is no playlist, segment or part")
    parameters = {} if playlist_format.is_local else dict(parse_qsl(query))
    other_edge, segment_index, part_index = (
        parse_integer(key, parameters[key]) if key in parameters else None
        for key in (resumption.OTHER_EDGE_PARAMETER, "_HLS_msn", "_HLS_part")
    )
    playlist_format = playlist_format._replace(is_for_script=other_edge is not None)
    if segment_index is None:
        if part_index is not None:
            raise InputError("_HLS_part is given without _HLS_msn")
        if player_position[0] < 0:
            return PlaylistRequest(playlist_format, None, other_edge, start_index=-player_position[0])
        return PlaylistRequest(playlist_format, None, other_edge, player_position=player_position)
    if part_index is None:
        return PlaylistRequest(playlist_format, (segment_index, WHOLE_SEGMENT), other_edge)
    if other_edge is not None and (last_index := resumption.decode_part_index(part_index)) is not None:
        return PlaylistRequest(playlist_format, (segment_index, last_index + 1), other_edge, is_resumption=True)
    return PlaylistRequest(playlist_format, (segment_index, part_index), other_edge)


class Packager:
    """The feed's `Sink` for all HLS sessions of a channel. `handle_change` is called when an answer may have changed.

    When the numbers do not continue, as after a change of origin, a new window replaces the former one. No playlist can
    list both. So one that does not block shows the former window until the new one has a segment, and then until the
    session has fetched the former one's last segment. `handle_keepalive` is called while the feed has no further frame.

    `request_history` gets the sequence number of the first frame. Nothing is served until `add_outline`. If a frame
    that can start a window overtakes the outline of a join inside a GOP, it becomes the first frame.

    The windows derive from the frames alone. So an exception while they change discards them, and one while they are
    read fails that request. Neither reaches the feed. An exception of a callback is not caught.
    """

    def __init__(
        self,
        handle_change: Callable[[], None],
        list_other_renditions: Callable[[], list[str]],
        request_history: Callable[[int], None],
    ) -> None:
        self.handle_keepalive: Callable[[], None] = lambda: None
        self.renditions: tuple[Rendition, ...] = ()
        self.failure: Refusal | None = None  # From the end of the feed's stream until the next one starts.
        self.fault: Refusal | None = None  # From an exception until the next window has a segment.
        self.is_open = False  # The feed has this sink.
        self.is_history_late = False  # A player that can start without the rest of the history does not wait for it.
        self._request_history = request_history
        self._early_frames: list[Buffer | None] | None = []  # Until `add_outline`. None stands for a gap.
        self._handle_change, self._list_other_renditions = handle_change, list_other_renditions
        self._window: SegmentWindow | None = None
        self._former_windows: list[SegmentWindow] = []  # Oldest first.
        self._is_former_live = False  # The newest one has a full playlist, and the present window followed it at once.
        self._last_frame: Buffer | None = None
        self._is_resuming = False  # The next frame may be a later keyframe, without a gap marker before it.
        self._playlists = PlaylistCache(list_other_renditions)  # Of `_window`.
        self._fmp4_converter = Fmp4Converter()
        self._has_logged_exception = False

    @property
    def target_duration_s(self) -> int | None:
        return windows[0].target_duration_s if (windows := self._list_windows()) else None

    @property
    def has_joined_inside_gop(self) -> bool:
        """Whether it has nothing to serve, and the first frame that waits for the outline cannot start a window."""
        frame = self._early_frames[0] if self._early_frames and not self._former_windows else None
        return frame is not None and not _is_window_start(frame)

    @property
    def is_startable(self) -> bool:
        """Whether the present playlist has enough segments for every player."""
        if (window := self._window) is None:
            return False
        if window.count_live_segments() < MIN_SEGMENT_COUNT:
            return self._starts_with_former_window()
        return window.pending_index < 0 or window.count_arrived_segments() >= MIN_SEGMENT_COUNT

    def can_start_strict_player(self, playlist_format: PlaylistFormat) -> bool:
        """Return whether one can start that needs `MIN_SEGMENT_COUNT` segments. If it is local, it is Chromium's."""
        if not self.is_startable or self._window is None:
            return False
        window = self._former_windows[-1] if self._starts_with_former_window() else self._window
        return not playlist_format.is_local or playlists.has_gapless_start(window)

    def prepare_start(self, playlist_format: PlaylistFormat) -> bool:
        """Return whether a player can start that accepts fewer than `MIN_SEGMENT_COUNT` segments.

        One that may fetch parts rarely needs a segment that is pending, and then waits for it. A script does fetch
        them. Any other starts once it lacks only the segment that is in transfer.
        """
        if self.is_startable:
            return True
        if (window := self._window) is None or not window.count_live_segments():
            return False
        if (
            window.measure_publication_us() < _MIN_START_DURATION_US
            and window.count_live_segments() < MIN_SEGMENT_COUNT
        ):
            return False
        may_wait = playlists.lists_parts(window, playlist_format) and not self.is_history_late
        if may_wait and (playlist_format.is_for_script or window.count_arrived_segments() >= MIN_SEGMENT_COUNT - 1):
            return True
        return self._ensure_listed_media(window)

    def find_start_index(self) -> int | None:
        """Return the index of a new local player's first segment, if the channel is a rendition with split GOPs."""
        if (window := self._window) is None or not window.has_other_renditions or self._former_windows:
            return None
        return playlists.find_split_gop_start(window)

    def find_open_position(self) -> tuple[int, int] | None:
        """Return that of the open part, if a blocking reload for it waits for nothing else."""
        window = self._window
        if window is None or window.is_closed or not window.has_parts or self._early_frames is not None:
            return None
        position = window.position
        return position if position[0] > window.first_listed_index and not (self.failure or self.fault) else None

    def is_former_segment(self, segment_index: int) -> bool:
        return bool(self._former_windows) and any(window.get_segment(segment_index) for window in self._former_windows)

    def has_other_format(self) -> bool:
        """Return whether the latest frame shows that the publisher sends no MPEG-TS."""
        return self._last_frame is not None and self._last_frame[PAYLOAD_OFFSET : PAYLOAD_OFFSET + 1] != b"\x47"

    def find_last_sequence(self) -> int | None:
        return None if self._last_frame is None else _read_sequence(self._last_frame)

    def add_outline(self, outline: HistoryOutline) -> None:
        """Begin to serve. `outline` is ignored after an earlier one, or unless it directly precedes the first frame."""
        if self._early_frames is None:
            return
        first_frame = self._early_frames[0] if self._early_frames else None
        if outline.frames and first_frame and _read_sequence(outline.frames[-1]) + 1 != _read_sequence(first_frame):
            return
        for reduced_frame in outline.frames[: outline.reduced_count]:
            self._add_frame(reduced_frame)
        if self._window is not None:
            self._window.mark_segments_pending()
        for frame in (*outline.frames[outline.reduced_count :], *self._early_frames):
            if frame is not None:
                self._add_frame(frame)
            elif self._window is not None:
                self._window.discard_open_part()
        self._early_frames = None
        self._handle_change()

    def add_segment_frames(self, frames: list[Buffer]) -> None:
        complete = Packager(lambda: None, list, lambda _sequence: None)
        complete.add_outline(HistoryOutline(frames, 0))
        if complete._window is None:
            return
        try:
            complete._window.close()
            for window in self._list_windows():
                window.complete_segments(complete._window)
        except Exception as error:
            self._discard_windows(error)
        self._playlists.clear()
        self._handle_change()

    def abandon_history(self) -> None:
        for window in self._list_windows():
            window.discard_pending_segments()
        self._playlists.clear()
        self._handle_change()

    def write_frame(self, frame: Buffer) -> None:
        if self._is_resuming:
            self._is_resuming = False
            if self.find_last_sequence() != (sequence := _read_sequence(frame)) - 1:
                self.write_gap(Gap(sequence - 1, sequence - 1), "not_buffered")
        self._last_frame, self.failure = frame, None
        if self._early_frames is None:
            self._add_frame(frame)
            return
        if _is_window_start(frame) and self.has_joined_inside_gop:
            self._early_frames.clear()  # The outline before this frame is small, because it has no open segment.
        self._early_frames.append(frame)
        if len(self._early_frames) == 1:
            self._request_history(_read_sequence(frame))

    def write_gap(self, gap: Gap, reason: str) -> None:
        if self._early_frames:
            self._early_frames.append(None)
        elif self._window is not None:
            self._window.discard_open_part()

    def write_keepalive(self) -> None:
        self.failure = None
        self._copy_frames()
        self.handle_keepalive()

    def end_publication(self, silence_s: float) -> None:
        """List the last frames of a publisher that is absent. The latest part was listed `silence_s` ago."""
        if self._early_frames is not None or (window := self._window) is None:
            return
        if window.is_closed and not (window.segments[-1].is_end_recent and silence_s >= _RECONNECTION_TIMEOUT_S):
            return
        try:
            was_open = not window.is_closed
            window.close(silence_s)
            window.segments[-1].is_end_recent = was_open and window.segments[-1].is_last
        except Exception as error:
            self._discard_windows(error)
        self._playlists.clear()
        self._handle_change()

    def write_lateness(self, lateness: LatePayload) -> None:
        """A playlist has no such tag. Its dates show the lateness."""

    def close(self, refusal: Refusal) -> None:
        self.failure, self.is_open, self._is_resuming = refusal, False, True
        if refusal.reason == "sequence_ahead":
            self._last_frame = None
        self._copy_frames()
        self._handle_change()

    def find_content(self, request: Request) -> Content | None:
        """Return None if `request` must wait for later frames. Raise `HttpError` or `InputError` if none can help."""
        if self._early_frames is not None:
            return None
        try:
            if isinstance(request, PlaylistRequest):
                return self._find_playlist(request)
            if isinstance(request, MediaRequest):
                return self._find_media(self._list_windows(), *request)
            initialization = self._fmp4_converter.find_initialization(self._list_windows(), request.name)
            return None if initialization is None else Content([initialization])
        except (HttpError, InputError):
            raise
        except Exception as error:
            refusal = self._record_exception(error)
            raise HttpError(503, refusal.reason, refusal.message) from None

    def _list_windows(self) -> list[SegmentWindow]:
        """Newest first."""
        windows = self._former_windows[::-1]
        return windows if self._window is None else [self._window, *windows]

    def _starts_with_former_window(self) -> bool:
        """Return whether new sessions do, because a change of origin has left the present window too short."""
        if (window := self._window) is None or window.is_closed or not (self._is_former_live and self._former_windows):
            return False
        return window.position[0] < window.start_index + MIN_SEGMENT_COUNT

    def _ensure_listed_media(self, window: SegmentWindow) -> bool:
        """Return whether the playlist has no pending segment. If the history is late, it begins after them."""
        if window.pending_index < window.first_listed_index:
            return True
        if window.has_other_renditions or not (self.is_history_late and window.count_arrived_segments()):
            return False
        window.omit_pending_segments()
        self._playlists.clear()
        return True

    def _select_former_window(self, request: PlaylistRequest) -> SegmentWindow | None:
        """Return None if the playlist shows the present window."""
        window, newest_former = self._window, self._former_windows[-1]
        is_changing = window is None or not window.count_complete_segments()
        if request.position is not None:
            return newest_former if is_changing and request.position <= newest_former.last_position else None
        segment_index, is_prefetching = request.player_position
        if not (segment_index or request.format.is_for_script) and self._starts_with_former_window():
            return newest_former
        if window is None or window.first_listed_index == window.start_index:  # Later, waiting would skip even more.
            for former, following in itertools.pairwise([*self._former_windows, None]):
                if former is None or former.get_segment(segment_index) is None:
                    continue
                # ffmpeg takes a segment that it has requested in advance for the first one of a new playlist.
                if (is_prefetching and request.format.is_local) or playlists.lists_later_media(
                    former, segment_index, request.format
                ):
                    return former
                if following is not None:
                    return following
                if window is not None and _continues_by_date(request.format) and not window.is_closed:
                    is_changing = window.count_complete_segments() < 2  # GStreamer never matches a first segment.
        return newest_former if is_changing else None

    def _find_playlist(self, request: PlaylistRequest) -> Content | None:
        window, position = self._window, request.position
        if self._former_windows and (former_window := self._select_former_window(request)) is not None:
            view = self._select_view(former_window, request)
            return Content([playlists.render_media_playlist(former_window, (), request.format, view)])
        if window is None:
            return None
        if request.format.is_local and not (window.has_other_renditions or self._ensure_listed_media(window)):
            return None
        if not (window.count_complete_segments() or self._can_list_placeholder(window, request.format)):
            return None
        if position is not None and not _is_listed(window, *position):
            return None
        view = COMMON_VIEW if position and not request.is_resumption else self._select_view(window, request)
        if view is COMMON_VIEW:
            playlist = self._playlists.get_playlist(window, request.format)
        else:
            playlist = playlists.render_media_playlist(window, self._list_other_renditions(), request.format, view)
        has_parts = window.has_parts if position else playlists.lists_parts(window, request.format)
        return Content([playlist], last_position=window.last_position if has_parts else None)

    def _can_list_placeholder(self, window: SegmentWindow, playlist_format: PlaylistFormat) -> bool:
        """It precedes the first parts, and must not take the number of a segment that has been listed."""
        has_parts = bool(window.segments[-1].parts) and playlists.lists_parts(window, playlist_format)
        index = window.first_listed_index - 1
        return has_parts and not any(each.get_segment(index) for each in self._list_windows())

    def _select_view(self, window: SegmentWindow, request: PlaylistRequest) -> PlaylistView:
        if request.position is not None:
            return PlaylistView(first_position=request.position) if request.is_resumption else COMMON_VIEW
        if request.player_position == NO_POSITION:
            return playlists.find_start_view(window, request.format, request.start_index)
        if _continues_by_date(request.format):
            for former in self._former_windows:
                if former is not window and (segment := former.get_segment(request.player_position[0])) is not None:
                    return PlaylistView(first_time_us=playlists.find_end_time_us(former, segment, request.format))
        return COMMON_VIEW

    def _find_media(
        self, windows: list[SegmentWindow], segment_index: int, part_index: int, is_fmp4: bool
    ) -> Content | None:
        for window in windows:
            open_index, open_part_index = window.position
            if (segment := window.get_segment(segment_index)) is None:
                continue
            if segment.is_pending or (segment_index == open_index and part_index in (open_part_index, WHOLE_SEGMENT)):
                return None
            chunks, duration_us = list[Buffer](), 0
            parts = segment.parts
            for index in (
                range(len(parts)) if part_index == WHOLE_SEGMENT else (part_index,) * (part_index < len(parts))
            ):
                if (part := parts[index]).data:
                    chunk = (
                        self._fmp4_converter.find_fragment(windows, window, segment, index) if is_fmp4 else part.data
                    )
                    if chunk is None:
                        return None
                    chunks.append(chunk)
                    duration_us += part.duration_us
            if chunks:
                return Content(chunks, duration_us / 1e6)
        name = f"segment {segment_index}" if part_index == WHOLE_SEGMENT else f"part {segment_index}.{part_index}"
        raise HttpError(404, "not_found", f"{name} has expired, does not exist yet or is a gap")

    def _add_frame(self, frame: Buffer) -> None:
        if frame[RECORD_OFFSET]:
            self._add_stamped_frame(frame)
        elif self._window is not None:
            try:
                self._window.add_payload(frame, frame[PAYLOAD_OFFSET:])
            except Exception as error:
                self._discard_windows(error)
                self._handle_change()

    def _add_stamped_frame(self, frame: Buffer) -> None:
        had_window = self._window is not None
        try:
            self._extend_windows(frame)
        except Exception as error:
            self._discard_windows(error)
        if had_window and self._window is None and self._early_frames is None and self.fault is None:
            # The edge has missed the start of this segment, and perhaps its discontinuity.
            self._early_frames = [frame]
            self._request_history(_read_sequence(frame))
        self._handle_change()

    def _extend_windows(self, frame: Buffer) -> None:
        window, (payload, stamp) = self._window, split_frame(frame)
        assert stamp is not None
        if stamp.part_index == END_STAMP.part_index:
            if window is not None:
                window.complete_open_part()
            return
        self._playlists.clear(keeps_prefixes=window is not None and stamp.segment_index == window.segments[-1].index)
        is_stale = (
            window is not None and window.is_closed and window.measure_silence_s(frame) > STALE_PLAYLIST_DURATION_S
        )
        if window is not None and window.can_continue(stamp) and not is_stale:
            window.add_stamped_frame(frame, payload, stamp)
            if self.fault is not None and window.count_complete_segments():
                self.fault = None
        else:
            self._playlists.clear()
            if window is not None:
                window.close(silence_s := window.measure_silence_s(frame))
                is_recent = silence_s <= MAX_RECONNECTION_TARGET_COUNT * window.target_duration_s
                self._is_former_live = is_recent and window.count_arrived_segments() >= MIN_SEGMENT_COUNT
                self._former_windows += [window] * bool(window.segments[0].parts)
            self._window = SegmentWindow(frame, payload, stamp) if can_start_window(frame, stamp) else None
            if self._window is not None and self._former_windows:
                self._window.follow_window(self._former_windows[-1])
        if self._former_windows:
            self._remove_former_windows()
        self.renditions = stamp.renditions or self.renditions

    def _remove_former_windows(self) -> None:
        """They stay available for as long as the first segment that has followed them."""
        if self._window is not None and self._window.segments[0].index > self._window.start_index:
            self._former_windows.clear()
        del self._former_windows[:-_MAX_FORMER_WINDOW_COUNT]
        size_bytes = sum(segment.size_bytes for window in self._list_windows() for segment in window.segments)
        if size_bytes > MAX_WINDOW_BYTES:
            del self._former_windows[:1]

    def _discard_windows(self, error: Exception) -> None:
        self.fault, self._window, self._former_windows = self._record_exception(error), None, []
        self._playlists.clear()

    def _record_exception(self, error: Exception) -> Refusal:
        if not self._has_logged_exception:
            self._has_logged_exception = True
            _logger.exception("hls_packaging_failed")
        return Refusal("packaging_failed", f"the channel cannot be packaged as HLS: {type(error).__name__}: {error}")

    def _copy_frames(self) -> None:
        """A frame keeps a block of the receive arena in memory."""
        self._last_frame = self._last_frame and bytes(self._last_frame[: PAYLOAD_OFFSET + 1])
        if self._window is not None:
            self._window.copy_last_frame()


def _read_sequence(frame: Buffer) -> int:
    return int(FRAME_ROUTING_HEADER.unpack_from(frame)[5])


def _is_window_start(frame: Buffer) -> bool:
    stamp = split_frame(frame)[1] if frame[RECORD_OFFSET] else None
    return stamp is not None and can_start_window(frame, stamp)


def _continues_by_date(playlist_format: PlaylistFormat) -> bool:
    """Return whether the player may be one like GStreamer's, which stops if both the numbers and the dates jump."""
    return not (playlist_format.is_local or playlist_format.is_for_script)


def _is_listed(window: SegmentWindow, segment_index: int, part_index: int) -> bool:
    """A part index beyond the end of its segment stands for the first part of the next one."""
    open_index, open_part_index = window.position
    if segment_index > open_index - (not open_part_index) + _MAX_SEGMENT_LEAD:
        raise InputError(f"_HLS_msn={segment_index}; expected at most {open_index + _MAX_SEGMENT_LEAD - 1}")
    if segment_index == open_index - 1 and window.has_parts and part_index != WHOLE_SEGMENT and not open_part_index:
        return (segment := window.get_segment(segment_index)) is None or part_index < len(segment.parts)
    return (segment_index, part_index) < (open_index, open_part_index * window.has_parts)
