"""A window's segments and parts as fragmented MP4. A part is converted at its first request (sans-I/O)."""

import functools
import itertools
import zlib
from collections.abc import Iterator

from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, read_pid
from relaytree.node.output.hls.elementary_streams import extract_parameter_sets, read_pes_packets
from relaytree.node.output.hls.fmp4_muxer import Muxer
from relaytree.node.output.hls.window import Segment, SegmentWindow, extract_tables
from relaytree.node.stamps import AudioTrack
from relaytree.runtime.http import HttpError

_MAX_PART_COUNT = 64  # Of a segment, for the sequence numbers of fragments.
_MAX_EARLIER_PART_COUNT = 8  # A multiplexer can spread one PES packet of audio over several.


def get_initialization_name(segment: Segment) -> str:
    """It changes with the parameter sets and the audio format, which the initialization section contains."""
    parameter_hash = _hash_parameter_sets(segment.keyframe_start)
    return f"{segment.discontinuity_index}-{zlib.crc32(parameter_hash.to_bytes(4), segment.audio.version)}.mp4"


@functools.lru_cache(maxsize=4096)
def _hash_parameter_sets(keyframe_start: bytes) -> int:
    if len(packets := keyframe_start[len(extract_tables(keyframe_start)) :]) < PACKET_SIZE:
        return 0
    headers = b"".join(packet.data for packet in read_pes_packets(packets, read_pid(packets)))
    return zlib.crc32(extract_parameter_sets(headers))


class Fmp4Converter:
    """Its methods return None if the request must wait for more media, and raise `HttpError` if none can help.

    A conversion changes no other state, so any exception fails only that resource. It is not attempted again.
    """

    def __init__(self) -> None:
        # By the hash of the parameter sets and by the audio track. A string gives the cause of a failure.
        self._muxers: dict[tuple[int, AudioTrack], Muxer | str] = {}

    def find_initialization(self, windows: list[SegmentWindow], name: str) -> bytes | None:
        muxer = self._find_muxer(windows, name)
        return None if muxer is None else muxer.initialization

    def find_fragment(
        self, windows: list[SegmentWindow], window: SegmentWindow, segment: Segment, index: int
    ) -> bytes | None:
        """Requires that part `index` of `segment` has media."""
        if (fragment := segment.fragments.get(index)) is None:
            if (muxer := self._find_muxer(windows, get_initialization_name(segment))) is None:
                return None
            try:
                if (fragment := _convert_part(muxer, window, segment, index)) is None:
                    return None
            except Exception as error:
                fragment = _describe_exception(error)
            segment.fragments[index] = fragment
        if isinstance(fragment, str):
            raise HttpError(404, "not_found", f"part {segment.index}.{index} cannot be converted to MP4: {fragment}")
        return fragment

    def _find_muxer(self, windows: list[SegmentWindow], name: str) -> Muxer | None:
        segments = [segment for window in windows for segment in window.segments]
        if not (named_segments := [segment for segment in segments if get_initialization_name(segment) == name]):
            raise HttpError(404, "not_found", f"initialization section {name} has expired or does not exist yet")
        newest = max(named_segments, key=lambda segment: (segment.audio.header is not None, segment.index))
        open_indexes = [window.position[0] for window in windows]
        if newest.audio.header is None and newest.index in open_indexes:
            return None
        parameter_hash = _hash_parameter_sets(newest.keyframe_start)
        if (muxer := self._muxers.get((parameter_hash, newest.audio))) is None:
            keys = {segment: (_hash_parameter_sets(segment.keyframe_start), segment.audio) for segment in segments}
            self._muxers = {key: muxer for key, muxer in self._muxers.items() if key in keys.values()}
            # After a jump of the timestamps, the keyframe belongs to another name.
            sources = [segment for segment in segments if segment.is_independent and keys[segment][0] == parameter_hash]
            keyframes = (segment.parts[0].data for segment in sources if segment.parts and not segment.is_pending)
            if (keyframe := next(filter(None, keyframes), None)) is None:
                if any(segment.is_pending or segment.index in open_indexes for segment in sources):
                    return None
                raise HttpError(404, "not_found", f"the keyframe of initialization section {name} is missing")
            try:
                muxer = Muxer(bytes(keyframe), newest.audio)
            except Exception as error:
                muxer = _describe_exception(error)
            self._muxers[parameter_hash, newest.audio] = muxer
        if isinstance(muxer, str):
            raise HttpError(404, "not_found", f"{name} cannot be converted to MP4: {muxer}")
        return muxer


def _list_earlier_parts(window: SegmentWindow, segment: Segment, index: int) -> Iterator[bytes | None]:
    """Yield the media before part `index`, newest first, up to a gap or a discontinuity. None is pending media."""
    while not segment.is_pending:
        for part in reversed(segment.parts[:index]):
            if part.data is None:
                return
            yield bytes(part.data)
        if segment.is_discontinuity or (previous := window.get_segment(segment.index - 1)) is None:
            return
        segment, index = previous, len(previous.parts)
    yield None


def _convert_part(muxer: Muxer, window: SegmentWindow, segment: Segment, index: int) -> bytes | None:
    """Return None while earlier media that the part needs is pending."""
    part, previous_data = segment.parts[index], b""
    assert part.data is not None
    part_data = bytes(part.data)
    for data in itertools.islice(_list_earlier_parts(window, segment, index), _MAX_EARLIER_PART_COUNT):
        if not muxer.needs_earlier_part(part_data, previous_data):
            break
        if data is None:
            return None
        previous_data = data + previous_data
    time_us = segment.time_us + sum(earlier.duration_us for earlier in segment.parts[:index])
    is_keyframe = segment.is_independent and not index
    number = (segment.index * _MAX_PART_COUNT + index) % (1 << 30) + 1
    return muxer.create_fragment(part_data, previous_data, time_us, part.duration_us, is_keyframe, number)


def _describe_exception(error: Exception) -> str:
    return f"{type(error).__name__}: {error}"
