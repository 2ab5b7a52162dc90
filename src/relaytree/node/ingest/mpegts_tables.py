"""The sections of a PAT or PMT in transport stream packets (ISO/IEC 13818-1, 2.4.4)."""

import zlib

PACKET_SIZE = 188

_PAYLOAD_SIZE = PACKET_SIZE - 4
_MIN_SECTION_SIZE = 16  # A PAT with one program, or a PMT without streams.
_CRC_SIZE = 4
_MAX_PACKET_COUNT = 8  # A section has at most 1,024 bytes.
_STUFFING_BYTE = b"\xff"
_REVERSED_BYTES = bytes(int(f"{value:08b}"[::-1], 2) for value in range(256))


class Table:
    """Reassembles the sections of one PID, and keeps the latest valid one."""

    def __init__(self, pid: int, table_id: int) -> None:
        self.pid = pid
        self.table_id_extension: bytes | None = None  # A PMT's program_number; several programs may share one PID.
        self.packets: list[bytes] = []  # Those in which the source sent the latest section.
        self._table_id = table_id
        self._section = b""
        self._partial_data = b""  # From the start of an incomplete section.
        self._partial_packets: list[bytes] = []
        self._counter = 0
        self._counter_offset = 0  # Added to continuity counters: the number of inserted packets.

    def add_packet(self, packet: bytes) -> bytes | None:
        """Return the last valid section, without its CRC, that `packet` completes."""
        self._counter, payload = packet[3] & 0x0F, get_payload(packet)
        is_start = bool(packet[1] & 0x40 and payload)
        # pointer_field counts the bytes that still belong to the previous section.
        tail = payload[1 : 1 + payload[0]] if is_start else payload
        is_complete = bool(self._partial_data) and self._add_data(packet, tail)
        if is_start:
            self._partial_data, self._partial_packets = b"", []
            is_complete |= self._add_data(packet, payload[1 + payload[0] :])
        return self._section[:-_CRC_SIZE] if is_complete else None

    def renumber_packet(self, packet: bytes) -> bytes:
        return packet[:3] + bytes([packet[3] & 0xF0 | (self._counter + self._counter_offset) & 0x0F]) + packet[4:]

    def repeat_packets(self) -> list[bytes]:
        """Return new packets with the latest section. A copy of the source's could repeat an old clock reference."""
        data, packets = b"\0" + self._section, []
        for offset in range(0, len(data), _PAYLOAD_SIZE):
            self._counter_offset += 1
            header = bytes([0x47, (offset == 0) << 6 | self.pid >> 8, self.pid & 0xFF, 0x10])
            payload = data[offset : offset + _PAYLOAD_SIZE].ljust(_PAYLOAD_SIZE, _STUFFING_BYTE)
            packets.append(self.renumber_packet(header + payload))
        return packets

    def _add_data(self, packet: bytes, data: bytes) -> bool:
        """Return whether `data` completes a valid section. Sections may follow each other without a gap."""
        data, is_complete = self._partial_data + data, False
        self._partial_packets.append(packet)
        while len(data) >= (size := 3 + (int.from_bytes(data[1:3]) & 0x0FFF)):
            section, data = data[:size], data[size:]
            if self._is_valid(section):
                self._section, self.packets, is_complete = section, self._partial_packets.copy(), True
        is_open = not data.startswith(_STUFFING_BYTE) and len(self._partial_packets) < _MAX_PACKET_COUNT
        self._partial_data = data if is_open else b""
        return is_complete

    def _is_valid(self, section: bytes) -> bool:
        return (
            len(section) >= _MIN_SECTION_SIZE
            and section[0] == self._table_id
            and self.table_id_extension in (None, section[3:5])
            and section[5] & 1 == 1  # current_next_indicator
            and section[6] == 0  # section_number
            # Annex A's CRC is zlib's with the bits of each byte reversed, and without the final inversion.
            and zlib.crc32(section.translate(_REVERSED_BYTES)) == 0xFFFFFFFF
        )


def get_payload(packet: bytes) -> bytes:
    if not packet[3] & 0x10:
        return b""
    return packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]
