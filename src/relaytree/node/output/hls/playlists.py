"""The text of playlists (RFC 8216, and its second edition for low latency). A `PlaylistView` adapts one to a player."""

import functools
import math
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple
from urllib.parse import quote

from relaytree.node.ingest.audio_headers import is_mpeg_audio
from relaytree.node.ingest.media_description import MP2_CODEC
from relaytree.node.output.hls.fmp4 import get_initialization_name
from relaytree.node.output.hls.window import Segment, SegmentWindow
from relaytree.node.stamps import MAX_SEGMENT_EXCESS_S, MIN_SEGMENT_COUNT, Rendition

CONTENT_TYPE = "application/vnd.apple.mpegurl"
# In part target durations. The specification requires 2 and recommends 3, which Apple requires for its devices.
_HOLD_BACK_PART_COUNT, _SCRIPT_HOLD_BACK_PART_COUNT = 3, 2.25
_PART_LISTING_TARGET_COUNT = 3  # Parts are listed for this many target durations.
# Of the target duration. Chromium's player fails at a last segment that is listed with under half of it.
_MIN_LAST_SEGMENT_SHARE = 0.6
_START_MARGIN_US = 500_000  # hls.js takes a start within 0.25 s of a segment's end for the next segment.
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


class PlaylistFormat(NamedTuple):
    # For a player that stays at one edge. It has no parts, and a discontinuity after each of that edge's gaps, because
    # Chromium's player fails at a longer hole than 2 s.
    is_local: bool = False
    is_fmp4: bool = False
    is_for_script: bool = False  # For a player such as hls.js. The query of the URL tells it, and not the name.

    @property
    def name(self) -> str:
        return f"{'segments' if self.is_local else 'media'}{'-fmp4' * self.is_fmp4}.m3u8"


class PlaylistView(NamedTuple):
    """How one player's playlist differs from that of all others."""

    first_position: tuple[int, int] = (0, 0)  # Earlier parts are gaps.
    first_time_us: int | None = None  # Replaces the date of the first segment.
    last_index: int | None = None  # Later segments are omitted.
    start_offset_us: int | None = None  # For EXT-X-START.


COMMON_VIEW = PlaylistView()


def lists_parts(window: SegmentWindow, playlist_format: PlaylistFormat) -> bool:
    """hls.js places raw MPEG audio at the start of each part, wherever the multiplexer has put it, and then stalls."""
    if not window.has_parts or playlist_format.is_local:
        return False
    return not playlist_format.is_for_script or playlist_format.is_fmp4 or not is_mpeg_audio(window.audio_header)


def quote_name(name: str) -> str:
    """Return the path segment for a channel or program."""
    return quote(name, safe="")


@functools.lru_cache(maxsize=8192)
def _format_date(time_us: int) -> str:
    return (_UNIX_EPOCH + timedelta(microseconds=time_us)).isoformat(timespec="milliseconds")


@functools.cache
def _format_low_latency_header(part_target_us: int, is_for_script: bool) -> str:
    hold_back_s = (
        _SCRIPT_HOLD_BACK_PART_COUNT if is_for_script else _HOLD_BACK_PART_COUNT
    ) * part_target_us / 1e6 + 0.001
    return (
        f"#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={hold_back_s:.3f}\n"
        f"#EXT-X-PART-INF:PART-TARGET={part_target_us / 1e6:.3f}\n"
    )


def _format_part(segment: Segment, index: int, part_target_us: int, extension: str, is_gap: bool) -> str:
    attribute = ",GAP=YES" if is_gap else ",INDEPENDENT=YES" * (segment.is_independent and not index)
    duration_s = min(segment.parts[index].duration_us, part_target_us) / 1e6
    return f'#EXT-X-PART:DURATION={duration_s:.5f},URI="{segment.index}.{index}.{extension}"{attribute}\n'


def _format_parts(segment: Segment, part_target_us: int, extension: str, first_position: tuple[int, int]) -> list[str]:
    lines, parts = segment.part_lines.setdefault(extension, []), segment.parts
    for index in range(len(lines), len(parts)):
        lines.append(_format_part(segment, index, part_target_us, extension, parts[index].data is None))
    if segment.index > first_position[0]:
        return lines
    return [
        _format_part(segment, index, part_target_us, extension, True)
        if (segment.index, index) < first_position
        else line
        for index, line in enumerate(lines)
    ]


def _create_placeholder(segment: Segment, duration_us: int) -> Segment:
    """Return a gap to precede `segment`, because hls.js rejects a playlist that has only parts. It has the same map."""
    placeholder = Segment(segment.index - 1, segment.discontinuity_index, False, segment.time_us - duration_us)
    placeholder.keyframe_start, placeholder.audio = segment.keyframe_start, segment.audio
    placeholder.add_gaps(segment.time_us, 1)
    return placeholder


def _is_short(window: SegmentWindow, segment: Segment) -> bool:
    return 2 * segment.duration_us < 10**6 * window.target_duration_s


def _is_remainder(window: SegmentWindow, segment: Segment) -> bool:
    """Return whether an interruption has cut the complete `segment`, or its video, short.

    It is listed only after the interruption. If Chromium's player has stalled by then, so little media before a hole
    does not restart it. A series of such segments, as from a playout of clips, stops that player too.
    """
    is_cut = segment.is_last and segment.is_interrupted and _is_short(window, segment)
    return is_cut or segment.has_long_hole or any(part.data is None for part in segment.parts)


def _get_listed_duration_s(window: SegmentWindow, segment: Segment, playlist_format: PlaylistFormat) -> float:
    """A freeze of the source can prolong a segment beyond the limit. The next date has the exact time."""
    duration_s = min(segment.duration_us / 1e6, window.target_duration_s + MAX_SEGMENT_EXCESS_S)
    if playlist_format.is_local and segment.is_last:
        return max(duration_s, _MIN_LAST_SEGMENT_SHARE * window.target_duration_s)
    return duration_s


def _is_gap(window: SegmentWindow, segment: Segment, playlist_format: PlaylistFormat) -> bool:
    """Chromium's player resets its decoder at a discontinuity, and fails unless a keyframe follows."""
    if not segment.size_bytes:
        return True
    return playlist_format.is_local and (segment.lacks_keyframe or _is_remainder(window, segment))


def lists_later_media(window: SegmentWindow, segment_index: int, playlist_format: PlaylistFormat) -> bool:
    """Return whether the playlist of the closed `window` has a segment after `segment_index` that is no gap."""
    segments = window.list_segments()
    return any(segment.index > segment_index and not _is_gap(window, segment, playlist_format) for segment in segments)


def find_end_time_us(window: SegmentWindow, segment: Segment, playlist_format: PlaylistFormat) -> int:
    """Return the date at which the complete `segment` ends according to the playlist."""
    return segment.time_us + round(1e6 * _get_listed_duration_s(window, segment, playlist_format))


def _list_complete_segments(window: SegmentWindow, playlist_format: PlaylistFormat) -> list[Segment]:
    segments = window.list_segments()[: window.count_complete_segments()]
    if playlist_format.is_local and segments and segments[-1].is_end_recent and _is_short(window, segments[-1]):
        segments.pop()  # It may still become a gap.
    return segments


def _list_gapless_starts(window: SegmentWindow, segments: list[Segment]) -> list[int]:
    """Return the indexes in `segments` at which a local playlist can start Chromium's player, highest first.

    It takes two segments with media from the last three before `play()`, and fails if none is left then.
    """
    playlist_format = PlaylistFormat(is_local=True)
    min_index = 0 if window.is_closed else window.count_complete_segments() - window.count_live_segments()
    return [
        index
        for index in range(len(segments) - MIN_SEGMENT_COUNT, min_index - 1, -1)
        if not any(_is_gap(window, segment, playlist_format) for segment in segments[index : index + 2])
    ]


def _has_split_gop(window: SegmentWindow) -> bool:
    return any(segment.is_dependent or segment.has_dependent_video for segment in window.list_segments())


def _find_local_start(window: SegmentWindow, segments: list[Segment]) -> int:
    """Return the index in `segments` of the third from the end of a new player's local playlist.

    Renditions can have different gaps, and must start alike. So a program's start avoids no gap.
    """
    playlist_format, last_start = PlaylistFormat(is_local=True), len(segments) - MIN_SEGMENT_COUNT
    starts = [] if window.has_other_renditions else _list_gapless_starts(window, segments)
    if _has_split_gop(window):
        starts += range(last_start, -1, -1)
    for index in starts:
        media = (segment for segment in segments[index:] if not _is_gap(window, segment, playlist_format))
        if (first_segment := next(media, segments[index])).is_independent and not first_segment.has_dependent_video:
            return index
    return last_start


def has_gapless_start(window: SegmentWindow) -> bool:
    """Return whether Chromium's player can start with the local playlist of `find_start_view`."""
    segments = _list_complete_segments(window, PlaylistFormat(is_local=True))
    return _find_local_start(window, segments) in _list_gapless_starts(window, segments)


def find_split_gop_start(window: SegmentWindow) -> int | None:
    """Return the segment index at which `find_start_view` starts a local player, or None if no GOP is split."""
    segments = _list_complete_segments(window, PlaylistFormat(is_local=True))
    if len(segments) < MIN_SEGMENT_COUNT or not _has_split_gop(window):
        return None
    return segments[_find_local_start(window, segments)].index


def find_start_view(
    window: SegmentWindow, playlist_format: PlaylistFormat, start_index: int | None = None
) -> PlaylistView:
    """Return the view with which a player that has no media starts at a keyframe, although GOPs are split.

    ffmpeg and Chromium's player start with the third segment from the end, and ignore EXT-X-START. ffmpeg moves a
    rendition that starts one segment before another, so audio-only renditions start where their video does.
    `start_index` is the start of the session's first rendition, which may have completed one segment more or fewer.
    """
    if playlist_format.is_local:
        segments = _list_complete_segments(window, playlist_format)
        if any(segment.index == start_index and segment.is_independent for segment in segments):
            assert start_index is not None
            return PlaylistView(last_index=min(start_index + MIN_SEGMENT_COUNT - 1, segments[-1].index))
        end = _find_local_start(window, segments) + MIN_SEGMENT_COUNT
        return COMMON_VIEW if end == len(segments) else PlaylistView(last_index=segments[end - 1].index)
    if not playlist_format.is_for_script:
        return COMMON_VIEW
    if not _has_split_gop(window):
        return COMMON_VIEW
    segments = _list_complete_segments(window, playlist_format)
    hold_back_us = MIN_SEGMENT_COUNT * 10**6 * window.target_duration_s
    if lists_parts(window, playlist_format):
        segments, hold_back_us = window.list_segments(), round(_SCRIPT_HOLD_BACK_PART_COUNT * window.part_target_us)
    end_us = sum(segment.duration_us for segment in segments)
    live_offset_us = max(end_us - hold_back_us, 0)
    for segment in reversed(segments):
        start_us = end_us - segment.duration_us
        if segment.is_independent and segment.size_bytes and start_us <= live_offset_us:
            offset_us = min(live_offset_us, end_us - min(_START_MARGIN_US, segment.duration_us // 2))
            return PlaylistView(start_offset_us=offset_us)
        end_us = start_us
    return COMMON_VIEW


class _Prefix(NamedTuple):
    """The text before the open segment."""

    text: str
    map_name: str  # Of its last EXT-X-MAP.
    lists_parts: bool
    has_parts: bool  # Of the window, like the next field.
    target_duration_s: int
    max_open_duration_us: float  # Once the open segment is longer, the text lists too many parts.


def _format_segment_start(
    segment: Segment, playlist_format: PlaylistFormat, map_name: str, time_us: int | None = None
) -> tuple[str, str]:
    """Return the tags before the parts of `segment`, and the name in the latest EXT-X-MAP."""
    text = "#EXT-X-DISCONTINUITY\n" * (segment.is_discontinuity or (playlist_format.is_local and segment.follows_loss))
    if playlist_format.is_fmp4 and map_name != (map_name := get_initialization_name(segment)):
        text += f'#EXT-X-MAP:URI="{map_name}"\n'
    return f"{text}#EXT-X-PROGRAM-DATE-TIME:{_format_date(time_us or segment.time_us)}\n", map_name


def _render_prefix(window: SegmentWindow, playlist_format: PlaylistFormat, view: PlaylistView) -> _Prefix:
    segments, complete_segments = window.list_segments(), _list_complete_segments(window, playlist_format)
    is_local, extension, map_name = playlist_format.is_local, "m4s" if playlist_format.is_fmp4 else "ts", ""
    first_segment, has_parts = segments[0], lists_parts(window, playlist_format)
    discontinuity_index = first_segment.discontinuity_index - first_segment.is_discontinuity
    discontinuity_index += is_local * (first_segment.loss_count - first_segment.follows_loss)
    if not window.count_complete_segments():
        complete_segments = [first_segment := _create_placeholder(first_segment, window.part_target_us)]
        segments.insert(0, first_segment)
    lines = [
        f"#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{window.target_duration_s}\n",
        _format_low_latency_header(window.part_target_us, playlist_format.is_for_script) * has_parts,
        f"#EXT-X-MEDIA-SEQUENCE:{first_segment.index}\n",
        f"#EXT-X-DISCONTINUITY-SEQUENCE:{discontinuity_index}\n",
    ]
    if view.start_offset_us is not None:
        lines.append(f"#EXT-X-START:TIME-OFFSET={view.start_offset_us / 1e6:.3f}\n")
    # A segment has its parts while this is not negative.
    margin_us = 10**6 * _PART_LISTING_TARGET_COUNT * window.target_duration_s
    margin_us, min_margin_us = margin_us - sum(segment.duration_us for segment in segments), math.inf
    for segment in complete_segments:
        if view.last_index is not None and segment.index > view.last_index:
            break
        time_us = view.first_time_us if segment is first_segment else None
        text, map_name = _format_segment_start(segment, playlist_format, map_name, time_us)
        lines.append(text)
        if has_parts and margin_us >= 0:
            lines += _format_parts(segment, window.part_target_us, extension, view.first_position)
            min_margin_us = min(min_margin_us, margin_us)
        margin_us += segment.duration_us
        lines.append("#EXT-X-GAP\n" * _is_gap(window, segment, playlist_format))
        duration_s = _get_listed_duration_s(window, segment, playlist_format)
        lines.append(f"#EXTINF:{duration_s:.5f},\n{segment.index}.{extension}\n")
    max_open_duration_us = segments[-1].duration_us + min_margin_us
    return _Prefix(
        "".join(lines), map_name, has_parts, window.has_parts, window.target_duration_s, max_open_duration_us
    )


def _complete_playlist(
    prefix: _Prefix,
    window: SegmentWindow,
    other_renditions: Sequence[str],
    playlist_format: PlaylistFormat,
    first_position: tuple[int, int],
) -> bytes:
    if not prefix.lists_parts:
        return prefix.text.encode()
    lines, segment, (open_index, part_index) = [prefix.text], window.segments[-1], window.position
    extension = "m4s" if playlist_format.is_fmp4 else "ts"
    if part_index:
        lines.append(_format_segment_start(segment, playlist_format, prefix.map_name)[0])
        if segment.duration_us <= 10**6 * _PART_LISTING_TARGET_COUNT * window.target_duration_s:
            lines += _format_parts(segment, window.part_target_us, extension, first_position)
    # Also in a closed window: a reload that blocks for this part gets the first of the next window.
    lines.append(f'#EXT-X-PRELOAD-HINT:TYPE=PART,URI="{open_index}.{part_index}.{extension}"\n')
    if other_renditions and not window.is_closed:
        position = "LAST-MSN={},LAST-PART={}".format(*window.last_position)
        for name in other_renditions:  # They are aligned, and a request for one that is behind waits.
            lines.append(f'#EXT-X-RENDITION-REPORT:URI="../{quote_name(name)}/{playlist_format.name}",{position}\n')
    return "".join(lines).encode()


def render_media_playlist(
    window: SegmentWindow,
    other_renditions: Sequence[str],
    playlist_format: PlaylistFormat,
    view: PlaylistView = COMMON_VIEW,
) -> bytes:
    """`other_renditions` has the names of the other channels of the program."""
    prefix = _render_prefix(window, playlist_format, view)
    return _complete_playlist(prefix, window, other_renditions, playlist_format, view.first_position)


class PlaylistCache:
    """The results of `render_media_playlist` for one window. Call `clear` at each change of that window."""

    def __init__(self, list_other_renditions: Callable[[], list[str]]) -> None:
        self._list_other_renditions = list_other_renditions
        self._playlists: dict[PlaylistFormat, bytes] = {}
        self._prefixes: dict[PlaylistFormat, _Prefix] = {}

    def clear(self, keeps_prefixes: bool = False) -> None:
        """`keeps_prefixes` requires that of all segments only the open one changes, and that it stays open."""
        self._playlists.clear()
        if not keeps_prefixes:
            self._prefixes.clear()

    def get_playlist(self, window: SegmentWindow, playlist_format: PlaylistFormat) -> bytes:
        if (playlist := self._playlists.get(playlist_format)) is not None:
            return playlist
        prefix = self._prefixes.get(playlist_format)
        if (
            prefix is None
            or (prefix.has_parts, prefix.target_duration_s) != (window.has_parts, window.target_duration_s)
            or window.segments[-1].duration_us > prefix.max_open_duration_us
        ):
            prefix = _render_prefix(window, playlist_format, COMMON_VIEW)
            if window.count_complete_segments():  # A placeholder depends on the open segment.
                self._prefixes[playlist_format] = prefix
        playlist = _complete_playlist(prefix, window, self._list_other_renditions(), playlist_format, (0, 0))
        self._playlists[playlist_format] = playlist
        return playlist


def render_multivariant_playlist(
    renditions: Sequence[tuple[str, Rendition]], edges: Sequence[tuple[str, str]]
) -> bytes:
    """List each rendition, with its channel's name, at each edge, with its base URL and its playlist's name."""
    lines = ["#EXTM3U\n#EXT-X-VERSION:6\n"]
    for base_url, playlist_name in edges:
        for name, rendition in renditions:
            attributes = f"BANDWIDTH={1000 * rendition.peak_kbps},AVERAGE-BANDWIDTH={1000 * rendition.mean_kbps}"
            # Browsers decode MP2, but reject a variant stream that names it.
            attributes += f',CODECS="{rendition.codecs}"' * bool(rendition.codecs and MP2_CODEC not in rendition.codecs)
            attributes += f",RESOLUTION={rendition.width}x{rendition.height}" * bool(rendition.width)
            lines.append(f"#EXT-X-STREAM-INF:{attributes}\n{base_url}/{quote_name(name)}/{playlist_name}\n")
    return "".join(lines).encode()
