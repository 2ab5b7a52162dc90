"""A window's segments and parts as fragmented MP4. A part is converted at its first request (sans-I/O)."""

import contextlib
import functools
import zlib
from collections.abc import Iterator
from typing import TYPE_CHECKING

from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, read_pid
from relaytree.node.output.hls.elementary_streams import extract_parameter_sets, read_pes_packets
from relaytree.node.output.hls.window import Segment, SegmentWindow, extract_tables
from relaytree.runtime.http import HttpError

if TYPE_CHECKING:
    from relaytree.node.output.hls.fmp4_muxer import Muxer

_MAX_PART_COUNT = 64  # Of a segment, for the sequence numbers of fragments.


def get_initialization_name(segment: Segment) -> str:
    """It changes with the parameter sets, which an MP4 track has in its initialization section."""
    return f"{segment.discontinuity_index}-{_hash_parameter_sets(segment.keyframe_start)}.mp4"


@functools.lru_cache(maxsize=4096)
def _hash_parameter_sets(keyframe_start: bytes) -> int:
    if len(packets := keyframe_start[len(extract_tables(keyframe_start)) :]) < PACKET_SIZE:
        return 0
    headers = b"".join(packet.data for packet in read_pes_packets(packets, read_pid(packets)))
    return zlib.crc32(extract_parameter_sets(headers))


class Fmp4Converter:
    """Its methods return None if the request must wait for more media, and raise `HttpError` if none can help."""

    def __init__(self) -> None:
        self._muxers: dict[str, Muxer] = {}  # By initialization name.

    def find_initialization(self, windows: list[SegmentWindow], name: str) -> bytes | None:
        muxer = self._find_muxer(windows, name)
        with _convert_errors(name):
            return None if muxer is None else muxer.create_initialization()

    def find_fragment(
        self, windows: list[SegmentWindow], window: SegmentWindow, segment: Segment, index: int
    ) -> bytes | None:
        """Requires that part `index` of `segment` has media."""
        if (fragment := segment.fragments.get(index)) is not None:
            return fragment
        if (muxer := self._find_muxer(windows, get_initialization_name(segment))) is None:
            return None
        part, previous_data = segment.parts[index], b""
        assert part.data is not None
        previous_segment = segment if index else window.get_segment(segment.index - 1)
        if previous_segment and (index or not segment.is_discontinuity) and muxer.needs_previous_part(part.data):
            if previous_segment.is_pending:
                return None
            previous_data = previous_segment.parts[index - 1].data or b""
        time_us = segment.time_us + sum(earlier.duration_us for earlier in segment.parts[:index])
        is_keyframe = segment.is_independent and not index
        number = (segment.index * _MAX_PART_COUNT + index) % (1 << 30) + 1
        with _convert_errors(f"part {segment.index}.{index}"):
            fragment = muxer.create_fragment(part.data, previous_data, time_us, part.duration_us, is_keyframe, number)
        segment.fragments[index] = fragment
        return fragment

    def _find_muxer(self, windows: list[SegmentWindow], name: str) -> "Muxer | None":
        if (muxer := self._muxers.get(name)) is not None:
            return muxer
        from relaytree.node.output.hls.fmp4_muxer import Muxer  # Most edges never need its libraries.

        names = {segment: get_initialization_name(segment) for window in windows for segment in window.segments}
        self._muxers = {key: muxer for key, muxer in self._muxers.items() if key in names.values()}
        if not (segments := [segment for segment in names if names[segment] == name and segment.is_independent]):
            raise HttpError(404, "not_found", f"initialization section {name} has expired or does not exist yet")
        for segment in segments:
            if segment.size_bytes and not segment.is_pending:
                with _convert_errors(name):
                    muxer = Muxer(b"".join(part.data or b"" for part in segment.parts))
                if not (muxer.lacks_audio and any(segment.index == window.position[0] for window in windows)):
                    return self._muxers.setdefault(name, muxer)
        return None


@contextlib.contextmanager
def _convert_errors(name: str) -> Iterator[None]:
    from relaytree.node.output.hls.fmp4_muxer import ERRORS

    try:
        yield
    except ERRORS as error:
        raise HttpError(404, "not_found", f"{name} cannot be converted to MP4: {error}") from None
