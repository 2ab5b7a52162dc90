"""The sections of a PAT or PMT in transport stream packets (ISO/IEC 13818-1, 2.4.4)."""

import zlib
from typing import NamedTuple

from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, get_payload, is_unit_start

_PAYLOAD_SIZE = PACKET_SIZE - 4
_MIN_SECTION_SIZE = 16  # A PAT with one program, or a PMT without streams.
_CRC_SIZE = 4
_MAX_PACKET_COUNT = 8  # A section has at most 1,024 bytes.
_MAX_SECTION_COUNT = 256  # A PAT section lists at most 253 programs.
_STUFFING_BYTE = b"\xff"
_REVERSED_BYTES = bytes(int(f"{value:08b}"[::-1], 2) for value in range(256))


class Section(NamedTuple):
    data: bytes
    packets: list[bytes]  # Those in which the source sent it last.

    @property
    def extension(self) -> bytes:
        """A PAT's transport_stream_id, or a PMT's program_number."""
        return self.data[3:5]

    @property
    def body(self) -> bytes:
        return self.data[8:-_CRC_SIZE]


class Table:
    """Reassembles the sections of one PID, and keeps the latest valid one of each program that shares it."""

    def __init__(self, pid: int, table_id: int) -> None:
        self.pid = pid
        self.sections: dict[bytes, Section] = {}  # By extension.
        self._table_id = table_id
        self._partial_data = b""  # From the start of an incomplete section.
        self._partial_packets: list[bytes] = []
        self._counter = 0
        self._counter_offset = 0  # Added to continuity counters: the number of inserted packets.

    def add_packet(self, packet: bytes) -> Section | None:
        """Return the last new or changed section that `packet` completes."""
        self._counter, payload = packet[3] & 0x0F, get_payload(packet)
        is_start = bool(is_unit_start(packet) and payload)
        # pointer_field counts the bytes that still belong to the previous section.
        tail = payload[1 : 1 + payload[0]] if is_start else payload
        section = self._add_data(packet, tail) if self._partial_data else None
        if is_start:
            self._partial_data, self._partial_packets = b"", []
            section = self._add_data(packet, payload[1 + payload[0] :]) or section
        return section

    def renumber_packet(self, packet: bytes) -> bytes:
        return packet[:3] + bytes([packet[3] & 0xF0 | (self._counter + self._counter_offset) & 0x0F]) + packet[4:]

    def repeat_section(self, section: Section) -> bytes:
        """Return new packets with `section`. A copy of the source's could repeat an old clock reference."""
        data, packets = b"\0" + section.data, []
        for offset in range(0, len(data), _PAYLOAD_SIZE):
            self._counter_offset += 1
            header = bytes([0x47, (offset == 0) << 6 | self.pid >> 8, self.pid & 0xFF, 0x10])
            payload = data[offset : offset + _PAYLOAD_SIZE].ljust(_PAYLOAD_SIZE, _STUFFING_BYTE)
            packets.append(self.renumber_packet(header + payload))
        return b"".join(packets)

    def _add_data(self, packet: bytes, data: bytes) -> Section | None:
        """Return the last changed section that `data` completes. Sections may follow each other without a gap."""
        data, changed_section = self._partial_data + data, None
        self._partial_packets.append(packet)
        while len(data) >= (size := 3 + (int.from_bytes(data[1:3]) & 0x0FFF)):
            section, data = Section(data[:size], self._partial_packets.copy()), data[size:]
            previous = self.sections.get(section.extension)
            if self._is_valid(section.data) and (previous or len(self.sections) < _MAX_SECTION_COUNT):
                self.sections[section.extension] = section
                if previous is None or previous.data != section.data:
                    changed_section = section
        is_open = not data.startswith(_STUFFING_BYTE) and len(self._partial_packets) < _MAX_PACKET_COUNT
        self._partial_data = data if is_open else b""
        return changed_section

    def _is_valid(self, section: bytes) -> bool:
        return (
            len(section) >= _MIN_SECTION_SIZE
            and section[0] == self._table_id
            and section[5] & 1 == 1  # current_next_indicator
            and section[6] == 0  # section_number
            # Annex A's CRC is zlib's with the bits of each byte reversed, and without the final inversion.
            and zlib.crc32(section.translate(_REVERSED_BYTES)) == 0xFFFFFFFF
        )
