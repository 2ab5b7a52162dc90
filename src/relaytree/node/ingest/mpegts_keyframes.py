"""Which PES packets of an elementary stream a player can start at. See journal/mpeg-ts-ingest.md.

The bitstream decides where it is readable, because muxers omit random_access_indicator, or set it on every picture.
"""

import math
import re
from typing import NamedTuple

from relaytree.model.errors import InputError
from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    get_payload,
    has_random_access_indicator,
    is_unit_start,
    read_pid,
)
from relaytree.node.ingest.mpegts_parameter_sets import ParameterSets, insert_parameter_sets
from relaytree.node.ingest.mpegts_scanner import NEUTRAL_UNIT, OTHER_UNIT, PLAIN_PICTURE_UNIT
from relaytree.node.ingest.mpegts_stream_types import AV1_CODEC

# After this long without a keyframe, a stream is taken to mark none. It exceeds x264's default interval of 250
# pictures, and is below the time for which a player's request waits.
MAX_KEYFRAME_INTERVAL_S = 12.0
_MAX_LOOKAHEAD_BYTES = 256 * PACKET_SIZE
_MAX_HEADER_BYTES = 4096
_MIN_PES_HEADER_BYTES = 9


class _Syntax(NamedTuple):
    """Patterns of what follows a start code prefix."""

    parameters: re.Pattern[bytes]  # A sequence header or parameter set.
    picture: re.Pattern[bytes]  # Any picture, up to its type.
    refresh: re.Pattern[bytes]  # A picture that resets the decoder.
    recovery: re.Pattern[bytes]  # With parameters, a point from which decoding converges.
    delimiter: re.Pattern[bytes]  # A whole access unit delimiter, which precedes the parameter sets.
    parameter_sets: list[re.Pattern[bytes]]  # The whole units of each type.
    random_access: re.Pattern[bytes]  # `parameters`, `refresh` or one of `parameter_sets`. Most pictures have none.
    unit_kinds: bytes  # For `scan_steady_chunk`.
    later_slice: re.Pattern[bytes]  # A slice that is not the first of its picture.
    trailer: re.Pattern[bytes]  # A unit after a picture's last slice, such as filler data.


class PictureHeaders(NamedTuple):
    """The readable start of a PES packet. A muxer may give each unit its own, so `data` can span several."""

    data: bytes  # Without the headers of the later PES packets.
    first_size: int  # Of the part of `data` from the first PES packet.
    later_count: int = 0  # The later PES packets that `data` spans.
    is_continuation: bool = False  # These PES packets belong to the previous picture.
    is_incomplete: bool = False  # Further packets could add to `data`.
    is_slice_due: bool = False  # `data` has units that precede a picture's first slice, but not that slice.


_NEVER = rb"(?!)"


def _compile_syntax(
    *patterns: bytes,
    delimiter: bytes = _NEVER,
    parameter_sets: tuple[bytes, ...] = (),
    unit_end: bytes = b"",
    later_slice: bytes = _NEVER,
    trailer: bytes = _NEVER,
    is_type_in_first_byte: bool = False,
) -> _Syntax:
    """A parameter set lasts until a start code prefix that `unit_end` follows."""

    def classify_unit(unit: bytes) -> int:
        if not is_type_in_first_byte or random_access.match(unit):
            return OTHER_UNIT
        return PLAIN_PICTURE_UNIT if picture.match(unit) else NEUTRAL_UNIT

    def compile_unit(pattern: bytes, prefix: bytes = b"", suffix: bytes = b"") -> re.Pattern[bytes]:
        return re.compile(rb"%b\x00\x00\x01(?:%b)%b" % (prefix, pattern, suffix), re.DOTALL)

    parameters, picture, refresh, recovery = map(compile_unit, patterns)
    units = [compile_unit(start, suffix=rb".*?(?=\x00\x00\x01%b|\Z)" % unit_end) for start in parameter_sets]
    random_access = compile_unit(b"|".join((patterns[0], patterns[2], *parameter_sets)))
    delimiter_unit = compile_unit(delimiter, prefix=rb"\x00*")
    unit_kinds = bytes(classify_unit(bytes([0, 0, 1, first_byte, 0, 0])) for first_byte in range(256))
    continuations = compile_unit(later_slice), compile_unit(trailer, prefix=rb"\x00*")
    return _Syntax(
        parameters, picture, refresh, recovery, delimiter_unit, units, random_access, unit_kinds, *continuations
    )


_UNKNOWN_SYNTAX = _compile_syntax(*[_NEVER] * 4)
# A GOP header precedes an I picture.
_MPEG2_SYNTAX = _compile_syntax(
    rb"\xb3",
    rb"\x00..",
    rb"\xb8",
    rb"\x00.[\x08-\x0f\x48-\x4f\x88-\x8f\xc8-\xcf]",
    parameter_sets=(rb"\xb3",),
    unit_end=rb"[\x00\xb2\xb8]",
    is_type_in_first_byte=True,
)
_SYNTAX_BY_CODEC = {
    0x01: _MPEG2_SYNTAX,
    0x02: _MPEG2_SYNTAX,
    # MPEG-4 part 2
    0x10: _compile_syntax(
        rb"[\xb0\x20-\x2f]",
        rb"\xb6.",
        rb"\xb3",
        rb"\xb6[\x00-\x3f]",
        parameter_sets=(rb"[\xb0\x00-\x2f]",),
        unit_end=rb"[\xb3\xb6]",
    ),
    # H.264. Recovery is an I slice, or the recovery point message of periodic intra refresh.
    0x1B: _compile_syntax(
        rb"[\x27\x47\x67]",
        rb"[\x01\x21\x41\x61\x25\x45\x65].",
        rb"[\x25\x45\x65]",
        rb"[\x21\x41\x61][\x88\xb0-\xbf]|\x06\x06",
        delimiter=rb"\x09.",
        parameter_sets=(rb"[\x27\x47\x67]", rb"[\x28\x48\x68]"),
        later_slice=rb".[\x00-\x7f]",  # first_mb_in_slice
        trailer=rb"[\x0a-\x0c]",
        is_type_in_first_byte=True,
    ),
    # H.265
    0x24: _compile_syntax(
        rb"[\x40\x42]",
        rb"[\x00-\x2b]..",
        rb"[\x20-\x2b]",
        rb"\x4e\x01\x06",
        delimiter=rb"\x46..",
        parameter_sets=(rb"\x40", rb"\x42", rb"\x44"),
        later_slice=rb"..[\x00-\x7f]",  # first_slice_segment_in_pic_flag
        trailer=rb"[\x48\x4a\x4c\x50]",
        is_type_in_first_byte=True,
    ),
    # H.266
    0x33: _compile_syntax(
        rb"\x00\x79",
        rb"\x00[\x00-\x5f]",
        rb"\x00[\x38-\x57]",
        _NEVER,
        delimiter=rb"\x00[\xa0-\xa7].",
        parameter_sets=(rb"\x00\x71", rb"\x00\x79", rb"\x00\x81"),
    ),
    # A refresh is a shown key frame, in an OBU with or without a size field.
    AV1_CODEC: _compile_syntax(
        rb"[\x08\x0a]",
        rb"[\x1a\x32][\x80-\xff]*[\x00-\x7f].|[\x18\x1c\x1e\x30\x34\x36].",
        rb"(?:(?:[\x1a\x32]|[\x1e\x36].)[\x80-\xff]*[\x00-\x7f]|[\x18\x30]|[\x1c\x34].)[\x10-\x1f]",
        _NEVER,
        delimiter=rb"\x12\x00|\x10",
        parameter_sets=(rb"[\x08\x0a]",),
    ),
}


def has_first_slice(codec: int, data: bytes) -> bool | None:
    """Return whether the units in `data` begin a picture, or None if a later slice decides that."""
    syntax = _SYNTAX_BY_CODEC.get(codec, _UNKNOWN_SYNTAX)
    if syntax.trailer.match(data):
        return False
    if (picture := syntax.picture.search(data)) is None:
        return None
    return not syntax.later_slice.match(data, picture.start())


class KeyframeDetector:
    """Follows the packets of one video PID. Without a syntax for `codec`, only the indicator counts."""

    def __init__(self, codec: int) -> None:
        self._syntax = _SYNTAX_BY_CODEC.get(codec)
        self._parameter_sets = ParameterSets(self._syntax.parameter_sets if self._syntax else [])
        self.has_had_parameters = False
        self._undecodable_time_s = math.inf  # Of the first keyframe without any parameters before it.
        self._keyframe_time_s = -math.inf
        self._is_in_keyframe = self._is_announced = False
        self._had_indicator = True  # Of the previous picture.
        self._is_indicator_constant = False
        self._later_count = 0  # The PES packets that are still to come of those that `accept_headers` has taken.
        self._has_divided_pictures = False  # A picture has had several PES packets.

    def read_headers(self, packets: bytes, offset: int) -> PictureHeaders:
        """Read from the PES packet at `offset` up to the first slice."""
        if (syntax := self._syntax) is None:
            return PictureHeaders(b"", 0)
        start, data, first_size, later_count = offset, b"", _MAX_HEADER_BYTES + PACKET_SIZE, 0
        is_incomplete = False
        while not packets[start + 3] & 0xC0:  # transport_scrambling_control
            packet = packets[start : start + PACKET_SIZE]
            payload = get_payload(packet)
            if start > offset and is_unit_start(packet):
                payload = payload[_get_pes_header_size(payload) :]
                if not _can_precede_slice(syntax, data) or syntax.delimiter.match(payload):
                    break
                first_size, later_count = min(first_size, len(data)), later_count + 1
            data += payload
            if len(data) > 6 and data[6] & 0x30:  # PES_scrambling_control
                return PictureHeaders(b"", 0)
            if picture := syntax.picture.search(data):
                is_later = syntax.later_slice.match(data, picture.start()) is not None
                is_later = is_later and not syntax.delimiter.match(data, _get_pes_header_size(data))
                return PictureHeaders(data, first_size, later_count, is_continuation=is_later)
            if len(data) > _MAX_HEADER_BYTES:
                break
            end = min(offset + _MAX_LOOKAHEAD_BYTES, len(packets))
            start += PACKET_SIZE
            while start < end and read_pid(packets, start + 1) != read_pid(packet):
                start += PACKET_SIZE
            if start == end:
                is_incomplete = end < offset + _MAX_LOOKAHEAD_BYTES
                break
        is_trailer = syntax.trailer.match(data, _get_pes_header_size(data)) is not None
        return PictureHeaders(
            data, first_size, later_count, is_trailer, is_incomplete, _can_precede_slice(syntax, data)
        )

    def accept_headers(self, headers: PictureHeaders) -> None:
        """The caller advances beyond the first PES packet of `headers`."""
        self._later_count = headers.later_count
        self._has_divided_pictures |= headers.is_continuation or headers.later_count > 0

    def skip_pes_packet(self) -> bool:
        """Return whether the PES packet that now starts is among those of the accepted headers."""
        is_skipped = self._later_count > 0
        self._later_count -= is_skipped
        return is_skipped

    def handle_continuation(self, packet: bytes) -> None:
        if has_random_access_indicator(packet):
            # It refers to the next PES packet (2.4.3.5), but some muxers repeat it in the payload of a keyframe.
            self._is_announced = not (self._is_in_keyframe and packet[3] & 0x10)

    def classify_picture(self, first_packet: bytes, headers: bytes, now_s: float) -> bool:
        """Return whether the PES packet is a keyframe. `headers` is `PictureHeaders.data`."""
        syntax = self._syntax or _UNKNOWN_SYNTAX
        has_indicator = self._is_announced or has_random_access_indicator(first_packet)
        has_parameters = is_refresh = False
        if syntax.random_access.search(headers):
            self._parameter_sets.update_units(headers)
            has_parameters, is_refresh = bool(syntax.parameters.search(headers)), bool(syntax.refresh.search(headers))
        is_readable = syntax.picture.search(headers) is not None
        self._is_indicator_constant &= has_indicator
        if is_refresh or (has_parameters and syntax.recovery.search(headers)):
            is_keyframe = True
        elif is_readable:
            self._is_indicator_constant = has_indicator and self._had_indicator
            is_keyframe = has_indicator and not self._had_indicator
        else:
            is_keyframe = has_parameters or (has_indicator and not self._is_indicator_constant)
        self._had_indicator, self._is_in_keyframe, self._is_announced = has_indicator, is_keyframe, False
        self.has_had_parameters |= has_parameters
        if not self.has_had_parameters and (is_refresh or syntax.recovery.search(headers)):
            self._undecodable_time_s = min(self._undecodable_time_s, now_s)
            return False
        if is_keyframe:
            self._keyframe_time_s = now_s
            return True
        if now_s <= self._keyframe_time_s + MAX_KEYFRAME_INTERVAL_S:
            return False
        return has_parameters or not is_readable or bool(syntax.recovery.search(headers))

    def get_plain_picture_rule(self) -> tuple[bytes, float]:
        """Return the `unit_kinds` of pictures that are no keyframes and change no state, and until when that holds."""
        is_settled = self.has_had_parameters and not (self._had_indicator or self._is_announced or self._is_in_keyframe)
        is_settled &= not self._has_divided_pictures
        end_time_s = self._keyframe_time_s + MAX_KEYFRAME_INTERVAL_S if is_settled else -math.inf
        return (self._syntax or _UNKNOWN_SYNTAX).unit_kinds, end_time_s

    def check_parameters(self, pid: int, now_s: float) -> None:
        """Raise `InputError` if no player could ever decode the video."""
        if not self.has_had_parameters and now_s > self._undecodable_time_s + MAX_KEYFRAME_INTERVAL_S:
            raise InputError(
                f"the video of PID {pid} has had keyframes for {MAX_KEYFRAME_INTERVAL_S:g} s, but no SPS or sequence "
                "header; expected one with the first keyframe"
            )

    def complete_keyframe(self, packets: bytes, offset: int, headers: PictureHeaders) -> bytes:
        """Return `packets` with the parameter sets that the keyframe at `offset` lacks; see `insert_parameter_sets`."""
        if self._syntax is None or not self._syntax.picture.search(headers.data, _MIN_PES_HEADER_BYTES):
            return packets
        if not (data := self._parameter_sets.get_missing_data(headers.data)):
            return packets
        first_data = headers.data[: headers.first_size]
        return packets[:offset] + insert_parameter_sets(packets[offset:], first_data, self._syntax.delimiter, data)


def _can_precede_slice(syntax: _Syntax, data: bytes) -> bool:
    """Return whether the PES packet that `data` starts with has a length or a timestamp, and a leading unit."""
    if len(data) <= _MIN_PES_HEADER_BYTES or not (data[4] or data[5] or data[7] & 0x80):
        return False
    position = _get_pes_header_size(data)
    return data.find(b"\0\0\1", position) >= 0 and not syntax.trailer.match(data, position)


def _get_pes_header_size(data: bytes) -> int:
    return _MIN_PES_HEADER_BYTES + int.from_bytes(data[_MIN_PES_HEADER_BYTES - 1 : _MIN_PES_HEADER_BYTES])
