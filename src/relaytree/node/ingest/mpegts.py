"""Cutting an MPEG transport stream (ISO/IEC 13818-1) into frames (sans-I/O).

A frame is a run of whole packets. A new one starts at each PES packet of the first program's video stream, or of its
first stream if it has no video. A keyframe starts with the PAT and the PMT, so a player can begin at any keyframe.
The output equals the input, except that the tables are repeated before a keyframe that the source did not precede with
them, and their continuity counters are renumbered accordingly.
"""

import re
from typing import NamedTuple

from relaytree.model.errors import InputError
from relaytree.node.ingest.mpegts_tables import PACKET_SIZE, Table, get_payload

NULL_PACKET = b"\x47\x1f\xff\x10" + b"\xff" * (PACKET_SIZE - 4)
MAX_SEGMENT_SIZE_BYTES = 1 << 20

_SYNC_BYTE = 0x47
_PAT_PID = 0
_NO_PID = -1
_PAT_TABLE_ID, _PMT_TABLE_ID = 0, 2
# By stream_type, for muxers that do not set random_access_indicator: a start code that begins a random access point.
_RANDOM_ACCESS_PATTERNS = {
    0x01: re.compile(rb"\0\0\x01\xb3"),  # MPEG-1 sequence header
    0x02: re.compile(rb"\0\0\x01\xb3"),  # MPEG-2 sequence header
    0x10: re.compile(rb"\0\0\x01[\xb0\xb3]"),  # MPEG-4 part 2 sequence or group header
    0x1B: re.compile(rb"\0\0\x01[\x25\x45\x65\x27\x47\x67]"),  # H.264 IDR slice or SPS
    0x24: re.compile(rb"\0\0\x01[\x26\x28\x2a\x40\x42]"),  # H.265 IDR or CRA slice, VPS or SPS
    0x33: re.compile(rb"\0\0\x01\0\x79"),  # H.266 SPS
}


class Segment(NamedTuple):
    payload: bytes
    is_keyframe: bool
    is_picture_start: bool  # False for the continuation of a PES packet.


class TransportStreamSegmenter:
    """Holds at most `MAX_SEGMENT_SIZE_BYTES`, whatever the input."""

    def __init__(self) -> None:
        self._partial_packet = b""
        self._input_offset = 0
        self._packets: list[bytes] = []
        self._is_keyframe = self._is_picture_start = False
        self._pat, self._pmt = Table(_PAT_PID, _PAT_TABLE_ID), Table(_NO_PID, _PMT_TABLE_ID)
        self._stream_pid = _NO_PID
        self._stream_type = 0
        self._has_random_access_indicator = False
        self._is_in_keyframe = self._is_keyframe_announced = False

    @property
    def has_open_segment(self) -> bool:
        return bool(self._packets)

    def parse_chunk(self, chunk: bytes) -> list[Segment]:
        """Return the segments that `chunk` completes. Raise `InputError` at a packet without the sync byte."""
        data = self._partial_packet + chunk
        end = len(data) - len(data) % PACKET_SIZE
        self._partial_packet = data[end:]
        segments: list[Segment] = []
        for offset in range(0, end, PACKET_SIZE):
            packet = data[offset : offset + PACKET_SIZE]
            if packet[0] != _SYNC_BYTE:
                raise InputError(
                    f"byte {self._input_offset + offset} of the body is 0x{packet[0]:02x}; "
                    f"expected the sync byte 0x47 of a {PACKET_SIZE}-byte MPEG-TS packet"
                )
            pid = (packet[1] & 0x1F) << 8 | packet[2]
            if pid == _PAT_PID:
                packet = self._handle_pat_packet(packet)
            elif pid == self._pmt.pid:
                packet = self._handle_pmt_packet(packet)
            elif pid == self._stream_pid and packet[1] & 0x40:
                segments += self._start_picture(packet)
            elif pid == self._stream_pid and _has_random_access_indicator(packet):
                # It refers to the next PES packet (2.4.3.5), but some muxers repeat it in the payload of a keyframe.
                self._is_keyframe_announced = not (self._is_in_keyframe and packet[3] & 0x10)
            if (len(self._packets) + 1) * PACKET_SIZE > MAX_SEGMENT_SIZE_BYTES:
                segments += self.close_segment()
            self._packets.append(packet)
        self._input_offset += end
        return segments

    def close_segment(self) -> list[Segment]:
        """Return the packets that are held. A video PES packet does not state its length, so a timer calls this."""
        if not self._packets:
            return []
        segment = Segment(b"".join(self._packets), self._is_keyframe, self._is_picture_start)
        self._packets, self._is_keyframe, self._is_picture_start = [], False, False
        return [segment]

    def _start_picture(self, packet: bytes) -> list[Segment]:
        is_keyframe = self._is_in_keyframe = self._is_random_access_point(packet)
        self._is_keyframe_announced = False
        leading_packets = self._take_tables() if is_keyframe else []
        if not self._is_picture_start and not is_keyframe:
            leading_packets, self._packets = self._packets, []  # Audio or tables need no frame of their own.
        segments = self.close_segment()
        self._packets, self._is_keyframe, self._is_picture_start = leading_packets, is_keyframe, True
        return segments

    def _take_tables(self) -> list[bytes]:
        """Return the PAT and the PMT: the source's if they are the last packets held, and otherwise copies."""
        tables = self._pat.packets + self._pmt.packets
        last_packets = self._packets[-len(tables) :]
        is_segment_start = self._is_keyframe and len(self._packets) == len(tables)
        if not is_segment_start and [packet[4:] for packet in last_packets] == [packet[4:] for packet in tables]:
            del self._packets[-len(tables) :]
            return last_packets
        return self._pat.repeat_packets() + self._pmt.repeat_packets()

    def _is_random_access_point(self, packet: bytes) -> bool:
        pattern = _RANDOM_ACCESS_PATTERNS.get(self._stream_type)
        if self._is_keyframe_announced or _has_random_access_indicator(packet):
            self._has_random_access_indicator = True
            return True
        if self._has_random_access_indicator:
            return False
        return pattern is None or pattern.search(get_payload(packet)) is not None

    def _handle_pat_packet(self, packet: bytes) -> bytes:
        section = self._pat.add_packet(packet)
        if section is not None:
            programs = (section[offset : offset + 4] for offset in range(8, len(section) - 3, 4))
            program = next((program for program in programs if program[:2] != b"\0\0"), None)  # 0 is the network's.
            pmt_pid = _NO_PID if program is None else _read_pid(program, 2)
            if pmt_pid != self._pmt.pid:
                self._pmt, self._stream_pid = Table(pmt_pid, _PMT_TABLE_ID), _NO_PID
            self._pmt.table_id_extension = program and program[:2]
        return self._pat.renumber_packet(packet)

    def _handle_pmt_packet(self, packet: bytes) -> bytes:
        section = self._pmt.add_packet(packet)
        if section is not None:
            streams = []
            offset = 12 + (int.from_bytes(section[10:12]) & 0x0FFF)
            while offset + 5 <= len(section):
                streams.append((section[offset], _read_pid(section, offset + 1)))
                offset += 5 + (int.from_bytes(section[offset + 3 : offset + 5]) & 0x0FFF)
            video_streams = [stream for stream in streams if stream[0] in _RANDOM_ACCESS_PATTERNS]
            self._stream_type, self._stream_pid = (video_streams or streams or [(0, _NO_PID)])[0]
        return self._pmt.renumber_packet(packet)


def _read_pid(data: bytes, offset: int) -> int:
    return (data[offset] & 0x1F) << 8 | data[offset + 1]


def _has_random_access_indicator(packet: bytes) -> bool:
    return bool(packet[3] & 0x20 and packet[4] and packet[5] & 0x40)
