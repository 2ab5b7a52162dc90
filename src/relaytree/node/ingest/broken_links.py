"""Marks the H.265 keyframe with which a publisher takes over as a splice point (sans-I/O).

An open GOP begins with a CRA picture. After another stream, a decoder would take its order count and its references
from that stream's pictures, for the whole GOP. As a BLA picture it restarts the decoder, which then omits the
undecodable leading pictures (ITU-T H.265, 7.4.2.2 and 8.1.3). The two differ only in `nal_unit_type`.
"""

import re

from relaytree.node.ingest.media_description import read_media_streams
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, get_payload, read_pid

_H265_STREAM_TYPE = 0x24
_START_CODE_SIZE = 3
_CRA_HEADER_PATTERN = re.compile(rb"(?<=\0\0\x01)\x2a")
_BLA_HEADER_BYTE = 0x20  # BLA_W_LP
_SCRAMBLING_MASK = 0xC0


class BrokenLinkMarker:
    """Takes the frames of one picture. Its slices can span several of them."""

    def __init__(self, pid: int) -> None:
        self._pid, self._tail = pid, b""

    def convert_payload(self, payload: bytes) -> bytes:
        output = bytearray(payload)
        for end in range(PACKET_SIZE, len(payload) + 1, PACKET_SIZE):
            packet = payload[end - PACKET_SIZE : end]
            if read_pid(packet) == self._pid and not packet[3] & _SCRAMBLING_MASK:
                data = self._tail + get_payload(packet)
                for match in _CRA_HEADER_PATTERN.finditer(data):
                    output[end - len(data) + match.start()] = _BLA_HEADER_BYTE
                self._tail = data[-_START_CODE_SIZE:]
        return bytes(output)


def create_marker(keyframe: bytes) -> BrokenLinkMarker | None:
    """Return None unless the first video of `keyframe` is H.265."""
    streams = read_media_streams(keyframe)
    return BrokenLinkMarker(streams[0].pid) if streams and streams[0].codec == _H265_STREAM_TYPE else None
