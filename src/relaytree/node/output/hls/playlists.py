"""The text of playlists (RFC 8216, and its second edition for low latency). No media playlist depends on a session."""

import functools
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from urllib.parse import quote

from relaytree.node.output.hls.window import Segment, SegmentWindow
from relaytree.node.stamps import PART_TARGET_US, Rendition

MEDIA_PLAYLIST_NAME = "media.m3u8"
# For a player that stays at one edge. It has no parts, and a discontinuity after each of that edge's gaps, because
# Chromium's player fails at a longer hole than 2 s.
LOCAL_PLAYLIST_NAME = "segments.m3u8"
CONTENT_TYPE = "application/vnd.apple.mpegurl"
_PART_TARGET_S = PART_TARGET_US / 1e6
_LOW_LATENCY_HEADER = (
    f"#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={3 * _PART_TARGET_S + 0.001:.3f}\n"
    f"#EXT-X-PART-INF:PART-TARGET={_PART_TARGET_S:.3f}\n"
)
_PART_LISTING_TARGET_COUNT = 3  # Parts are listed for this many target durations.
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


def quote_name(name: str) -> str:
    """Return the path segment for a channel or program."""
    return quote(name, safe="")


@functools.lru_cache(maxsize=8192)
def _format_date(time_us: int) -> str:
    return (_UNIX_EPOCH + timedelta(microseconds=time_us)).isoformat(timespec="milliseconds")


def _format_parts(segment: Segment) -> Iterable[str]:
    for index, part in enumerate(segment.parts):
        is_independent = segment.is_independent and not index
        attribute = ",GAP=YES" if part.data is None else ",INDEPENDENT=YES" * is_independent
        duration_s = min(part.duration_us / 1e6, _PART_TARGET_S)
        yield f'#EXT-X-PART:DURATION={duration_s:.5f},URI="{segment.index}.{index}.ts"{attribute}\n'


def _create_placeholder(segment: Segment) -> Segment:
    """Return a gap to precede `segment`, because hls.js rejects a playlist that has only parts."""
    discontinuity_index = segment.discontinuity_index - segment.is_discontinuity
    placeholder = Segment(segment.index - 1, discontinuity_index, False, segment.time_us - PART_TARGET_US)
    placeholder.add_gaps(segment.time_us)
    return placeholder


def _is_remainder(window: SegmentWindow, segment: Segment) -> bool:
    """Return whether an interruption has cut the complete `segment` short.

    It is listed only after the interruption. If Chromium's player has stalled by then, so little media before a hole
    does not restart it.
    """
    following = window.get_segment(segment.index + 1)
    is_short = 2 * segment.duration_us < 10**6 * window.target_duration_s
    return any(part.data is None for part in segment.parts) or (
        is_short and (following is None or following.is_discontinuity)
    )


def render_media_playlist(window: SegmentWindow, other_renditions: Sequence[str], is_local: bool) -> bytes:
    """`other_renditions` has the names of the other channels of the program."""
    segments, (open_index, part_index) = window.list_segments(), window.position
    if not window.count_complete_segments():
        segments.insert(0, _create_placeholder(segments[0]))
    first_segment, has_parts = segments[0], window.has_parts and not is_local
    discontinuity_index = first_segment.discontinuity_index - first_segment.is_discontinuity
    discontinuity_index += is_local * (first_segment.loss_count - first_segment.follows_loss)
    lines = [
        f"#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{window.target_duration_s}\n",
        _LOW_LATENCY_HEADER * has_parts,
        f"#EXT-X-MEDIA-SEQUENCE:{first_segment.index}\n",
        f"#EXT-X-DISCONTINUITY-SEQUENCE:{discontinuity_index}\n",
    ]
    remaining_us = sum(segment.duration_us for segment in segments)
    for segment in segments:
        if segment.index == open_index and not (has_parts and segment.parts):
            break
        lines.append("#EXT-X-DISCONTINUITY\n" * (segment.is_discontinuity or (is_local and segment.follows_loss)))
        lines.append(f"#EXT-X-PROGRAM-DATE-TIME:{_format_date(segment.time_us)}\n")
        if has_parts and remaining_us <= 10**6 * _PART_LISTING_TARGET_COUNT * window.target_duration_s:
            lines += _format_parts(segment)
        remaining_us -= segment.duration_us
        if segment.index < open_index:
            is_gap = not segment.size_bytes or (is_local and _is_remainder(window, segment))
            lines.append("#EXT-X-GAP\n" * is_gap)
            lines.append(f"#EXTINF:{segment.duration_us / 1e6:.5f},\n{segment.index}.ts\n")
    if has_parts and not window.is_closed:
        lines.append(f'#EXT-X-PRELOAD-HINT:TYPE=PART,URI="{open_index}.{part_index}.ts"\n')
        last_segment = segments[-1] if part_index or len(segments) == 1 else segments[-2]
        position = f"LAST-MSN={last_segment.index},LAST-PART={max(len(last_segment.parts) - 1, 0)}"
        for name in other_renditions:  # They are aligned, and a request for one that is behind waits.
            lines.append(f'#EXT-X-RENDITION-REPORT:URI="../{quote_name(name)}/{MEDIA_PLAYLIST_NAME}",{position}\n')
    return "".join(lines).encode()


def render_multivariant_playlist(
    renditions: Sequence[tuple[str, Rendition]], base_urls: Sequence[str], playlist_name: str
) -> bytes:
    """List each rendition, which comes with its channel's name, at each of a session's `base_urls`."""
    lines = ["#EXTM3U\n#EXT-X-VERSION:6\n"]
    for base_url in base_urls:
        for name, rendition in renditions:
            attributes = f"BANDWIDTH={1000 * rendition.peak_kbps},AVERAGE-BANDWIDTH={1000 * rendition.mean_kbps}"
            attributes += f',CODECS="{rendition.codecs}"' * bool(rendition.codecs)
            attributes += f",RESOLUTION={rendition.width}x{rendition.height}" * bool(rendition.width)
            lines.append(f"#EXT-X-STREAM-INF:{attributes}\n{base_url}/{quote_name(name)}/{playlist_name}\n")
    return "".join(lines).encode()


def render_channel_list(entries: Iterable[tuple[str, str]]) -> bytes:
    """Return the extended M3U list of (name, URL) pairs."""
    lines = (f"#EXTINF:-1,{' '.join(name.splitlines())}\n{url}\n" for name, url in entries)
    return ("#EXTM3U\n" + "".join(lines)).encode()
