"""The text of playlists (RFC 8216, and its second edition for low latency). No media playlist depends on a session."""

import functools
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple
from urllib.parse import quote

from relaytree.node.output.hls.fmp4 import get_initialization_name
from relaytree.node.output.hls.window import Segment, SegmentWindow
from relaytree.node.stamps import MAX_SEGMENT_EXCESS_S, Rendition

CONTENT_TYPE = "application/vnd.apple.mpegurl"
# In part target durations. The specification requires 2 and recommends 3, which Apple requires for its devices.
_HOLD_BACK_PART_COUNT, _SCRIPT_HOLD_BACK_PART_COUNT = 3, 2.25
_PART_LISTING_TARGET_COUNT = 3  # Parts are listed for this many target durations.
# Of the target duration. Chromium's player fails at a last segment that is listed with under half of it.
_MIN_LAST_SEGMENT_SHARE = 0.6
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
    """Return a gap to precede `segment`, because hls.js rejects a playlist that has only parts."""
    discontinuity_index = segment.discontinuity_index - segment.is_discontinuity
    placeholder = Segment(segment.index - 1, discontinuity_index, False, segment.time_us - duration_us)
    placeholder.keyframe_start, placeholder.audio = segment.keyframe_start, segment.audio
    placeholder.add_gaps(segment.time_us, 1)
    return placeholder


def _is_short(window: SegmentWindow, segment: Segment) -> bool:
    return 2 * segment.duration_us < 10**6 * window.target_duration_s


def _is_remainder(window: SegmentWindow, segment: Segment) -> bool:
    """Return whether an interruption has cut the complete `segment` short.

    It is listed only after the interruption. If Chromium's player has stalled by then, so little media before a hole
    does not restart it. A series of such segments, as from a playout of clips, stops that player too.
    """
    is_cut = segment.is_last and segment.is_interrupted and _is_short(window, segment)
    return is_cut or any(part.data is None for part in segment.parts)


def _get_listed_duration_s(window: SegmentWindow, segment: Segment, playlist_format: PlaylistFormat) -> float:
    """A freeze of the source can prolong a segment beyond the limit. The next date has the exact time."""
    duration_s = min(segment.duration_us / 1e6, window.target_duration_s + MAX_SEGMENT_EXCESS_S)
    if playlist_format.is_local and segment.is_last:
        return max(duration_s, _MIN_LAST_SEGMENT_SHARE * window.target_duration_s)
    return duration_s


def _is_gap(window: SegmentWindow, segment: Segment, playlist_format: PlaylistFormat) -> bool:
    return not segment.size_bytes or (playlist_format.is_local and _is_remainder(window, segment))


def lists_later_media(window: SegmentWindow, segment_index: int, playlist_format: PlaylistFormat) -> bool:
    """Return whether the playlist of the closed `window` has a segment after `segment_index` that is no gap."""
    segments = window.list_segments()
    return any(segment.index > segment_index and not _is_gap(window, segment, playlist_format) for segment in segments)


def render_media_playlist(
    window: SegmentWindow,
    other_renditions: Sequence[str],
    playlist_format: PlaylistFormat,
    first_position: tuple[int, int] = (0, 0),
) -> bytes:
    """`other_renditions` has the names of the other channels of the program. Parts before `first_position` are gaps."""
    segments, (open_index, part_index) = window.list_segments(), window.position
    if not window.count_complete_segments():
        segments.insert(0, _create_placeholder(segments[0], window.part_target_us))
    is_local, extension, map_name = playlist_format.is_local, "m4s" if playlist_format.is_fmp4 else "ts", ""
    first_segment, has_parts = segments[0], window.has_parts and not is_local
    discontinuity_index = first_segment.discontinuity_index - first_segment.is_discontinuity
    discontinuity_index += is_local * (first_segment.loss_count - first_segment.follows_loss)
    lines = [
        f"#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{window.target_duration_s}\n",
        _format_low_latency_header(window.part_target_us, playlist_format.is_for_script) * has_parts,
        f"#EXT-X-MEDIA-SEQUENCE:{first_segment.index}\n",
        f"#EXT-X-DISCONTINUITY-SEQUENCE:{discontinuity_index}\n",
    ]
    remaining_us = sum(segment.duration_us for segment in segments)
    for segment in segments:
        if segment.index == open_index and not (has_parts and segment.parts):
            break
        if is_local and segment.is_end_recent and _is_short(window, segment):  # It may still become a gap.
            break
        lines.append("#EXT-X-DISCONTINUITY\n" * (segment.is_discontinuity or (is_local and segment.follows_loss)))
        if playlist_format.is_fmp4 and map_name != (map_name := get_initialization_name(segment)):
            lines.append(f'#EXT-X-MAP:URI="{map_name}"\n')
        lines.append(f"#EXT-X-PROGRAM-DATE-TIME:{_format_date(segment.time_us)}\n")
        if has_parts and remaining_us <= 10**6 * _PART_LISTING_TARGET_COUNT * window.target_duration_s:
            lines += _format_parts(segment, window.part_target_us, extension, first_position)
        remaining_us -= segment.duration_us
        if segment.index < open_index:
            lines.append("#EXT-X-GAP\n" * _is_gap(window, segment, playlist_format))
            duration_s = _get_listed_duration_s(window, segment, playlist_format)
            lines.append(f"#EXTINF:{duration_s:.5f},\n{segment.index}.{extension}\n")
    if has_parts:  # Also in a closed window: a reload that blocks for this part gets the first of the next window.
        lines.append(f'#EXT-X-PRELOAD-HINT:TYPE=PART,URI="{open_index}.{part_index}.{extension}"\n')
    if has_parts and not window.is_closed:
        position = "LAST-MSN={},LAST-PART={}".format(*window.last_position)
        for name in other_renditions:  # They are aligned, and a request for one that is behind waits.
            lines.append(f'#EXT-X-RENDITION-REPORT:URI="../{quote_name(name)}/{playlist_format.name}",{position}\n')
    return "".join(lines).encode()


def render_multivariant_playlist(
    renditions: Sequence[tuple[str, Rendition]], edges: Sequence[tuple[str, str]]
) -> bytes:
    """List each rendition, with its channel's name, at each edge, with its base URL and its playlist's name."""
    lines = ["#EXTM3U\n#EXT-X-VERSION:6\n"]
    for base_url, playlist_name in edges:
        for name, rendition in renditions:
            attributes = f"BANDWIDTH={1000 * rendition.peak_kbps},AVERAGE-BANDWIDTH={1000 * rendition.mean_kbps}"
            attributes += f',CODECS="{rendition.codecs}"' * bool(rendition.codecs)
            attributes += f",RESOLUTION={rendition.width}x{rendition.height}" * bool(rendition.width)
            lines.append(f"#EXT-X-STREAM-INF:{attributes}\n{base_url}/{quote_name(name)}/{playlist_name}\n")
    return "".join(lines).encode()
