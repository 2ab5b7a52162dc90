"""Which PES packets of an elementary stream a player can start at. See journal/mpeg-ts-ingest.md.

The bitstream decides where it is readable, because muxers omit random_access_indicator, or set it on every picture.
"""

import math
import re
from typing import NamedTuple

from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    get_payload,
    has_random_access_indicator,
    is_unit_start,
    read_pid,
)

# After this long without a keyframe, a stream is taken to mark none. It exceeds x264's default interval of 250
# pictures, and is below the time for which a player's request waits.
MAX_KEYFRAME_INTERVAL_S = 12.0
_MAX_LOOKAHEAD_BYTES = 256 * PACKET_SIZE
_MAX_HEADER_BYTES = 4096


class _Syntax(NamedTuple):
    """Patterns of what follows a start code prefix."""

    parameters: re.Pattern[bytes]  # A sequence header or parameter set.
    picture: re.Pattern[bytes]  # Any picture, up to its type.
    refresh: re.Pattern[bytes]  # A picture that resets the decoder.
    recovery: re.Pattern[bytes]  # With parameters, a point from which decoding converges.


def _compile_syntax(*patterns: bytes) -> _Syntax:
    return _Syntax(*(re.compile(rb"\x00\x00\x01(?:%b)" % pattern, re.DOTALL) for pattern in patterns))


_NEVER = rb"(?!)"
_MPEG2_SYNTAX = _compile_syntax(rb"\xb3", rb"\x00..", _NEVER, rb"\x00.[\x08-\x0f\x48-\x4f\x88-\x8f\xc8-\xcf]")
_SYNTAX_BY_STREAM_TYPE = {
    0x01: _MPEG2_SYNTAX,
    0x02: _MPEG2_SYNTAX,
    # MPEG-4 part 2
    0x10: _compile_syntax(rb"[\xb0\xb3]", rb"\xb6.", _NEVER, rb"\xb6[\x00-\x3f]"),
    # H.264. Recovery is an I slice, or the recovery point message of periodic intra refresh.
    0x1B: _compile_syntax(
        rb"[\x27\x47\x67]",
        rb"[\x01\x21\x41\x61\x25\x45\x65].",
        rb"[\x25\x45\x65]",
        rb"[\x21\x41\x61][\x88\xb0-\xbf]|\x06\x06",
    ),
    # H.265
    0x24: _compile_syntax(rb"[\x40\x42]", rb"[\x00-\x2b]", rb"[\x20-\x2b]", rb"\x4e\x01\x06"),
    # H.266
    0x33: _compile_syntax(rb"\x00\x79", rb"\x00[\x00-\x5f]", rb"\x00[\x38-\x57]", _NEVER),
}


class KeyframeDetector:
    """Follows the packets of one PID."""

    def __init__(self, stream_type: int) -> None:
        self._syntax = _SYNTAX_BY_STREAM_TYPE.get(stream_type)
        self.is_video = self._syntax is not None
        self._keyframe_time_s = -math.inf
        self._is_in_keyframe = self._is_announced = False
        self._had_indicator = True  # Of the previous picture.
        self._is_indicator_constant = False

    def read_headers(self, packets: bytes, offset: int) -> tuple[bytes, bool]:
        """Return the readable start of the PES packet at `offset`, and whether more of `packets` could add to it."""
        if self._syntax is None:
            return b"", False
        pid, headers = read_pid(packets, offset + 1), b""
        for start in range(offset, offset + _MAX_LOOKAHEAD_BYTES, PACKET_SIZE):
            if start == len(packets):
                return headers, True
            if read_pid(packets, start + 1) != pid:
                continue
            packet = packets[start : start + PACKET_SIZE]
            if packet[3] & 0xC0 or (start > offset and is_unit_start(packet)):  # transport_scrambling_control
                break
            headers += get_payload(packet)
            if len(headers) > 6 and headers[6] & 0x30:  # PES_scrambling_control
                return b"", False
            if self._syntax.picture.search(headers) or len(headers) > _MAX_HEADER_BYTES:
                break
        return headers, False

    def handle_continuation(self, packet: bytes) -> None:
        if has_random_access_indicator(packet):
            # It refers to the next PES packet (2.4.3.5), but some muxers repeat it in the payload of a keyframe.
            self._is_announced = not (self._is_in_keyframe and packet[3] & 0x10)

    def classify_picture(self, first_packet: bytes, headers: bytes, now_s: float) -> bool:
        """Return whether the PES packet is a keyframe. `headers` is from `read_headers`."""
        if (syntax := self._syntax) is None:
            return True
        has_indicator = self._is_announced or has_random_access_indicator(first_packet)
        has_parameters, is_readable = bool(syntax.parameters.search(headers)), bool(syntax.picture.search(headers))
        self._is_indicator_constant &= has_indicator
        if syntax.refresh.search(headers) or (has_parameters and syntax.recovery.search(headers)):
            is_keyframe = True
        elif is_readable:
            self._is_indicator_constant = has_indicator and self._had_indicator
            is_keyframe = has_indicator and not self._had_indicator
        else:
            is_keyframe = has_parameters or (has_indicator and not self._is_indicator_constant)
        self._had_indicator, self._is_in_keyframe, self._is_announced = has_indicator, is_keyframe, False
        if is_keyframe:
            self._keyframe_time_s = now_s
            return True
        return now_s > self._keyframe_time_s + MAX_KEYFRAME_INTERVAL_S and (has_parameters or not is_readable)
