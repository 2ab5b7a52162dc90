"""The sections of a PAT or PMT in transport stream packets (ISO/IEC 13818-1, 2.4.4)."""

import zlib
from typing import NamedTuple

from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    PAYLOAD_SIZE,
    add_to_counter,
    create_packet,
    get_payload,
    has_clock_reference,
    is_unit_start,
)

VERSION_COUNT = 32
_MIN_SECTION_SIZE = 16  # A PAT with one program, or a PMT without streams.
_CRC_SIZE = 4
_MAX_PACKET_COUNT = 8  # A section has at most 1,024 bytes.
_MAX_SECTION_COUNT = 256  # A PAT section lists at most 253 programs.
_MAX_USED_VERSION_COUNT = 4  # Of one table, which other origins avoid. It covers both publishers of an origin.
_STUFFING_BYTE = b"\xff"
_REVERSED_BYTES = bytes(int(f"{value:08b}"[::-1], 2) for value in range(256))

# By table_id and extension: the latest version numbers, each with the CRC of its section at the source.
UsedVersions = dict[bytes, dict[int, bytes]]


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


def _compute_crc(data: bytes) -> bytes:
    """Annex A's CRC is zlib's with the bits of each byte reversed, and without the final inversion."""
    crc = zlib.crc32(data.translate(_REVERSED_BYTES)) ^ 0xFFFFFFFF
    return crc.to_bytes(_CRC_SIZE, "little").translate(_REVERSED_BYTES)


class TableVersions:
    """Gives different sections of one channel different version numbers, whichever publisher sends them.

    Encoders all start at 0, and a receiver may ignore a section that has the current number (2.4.4.9).
    `offset` is added to every number.
    """

    def __init__(self, offset: int = 0) -> None:
        self.offset = offset
        self.used_versions: UsedVersions = {}  # It is replaced at each change, and never modified.
        self.peer_versions: UsedVersions = {}  # Of the channel's other origins. A new section avoids them too.
        self._versions: dict[bytes, dict[bytes, int]] = {}  # By table, and by the source's section. Oldest first.

    def renumber_section(self, section: bytes) -> bytes:
        key = section[:1] + section[3:5]
        self._versions[key] = versions = self._versions.pop(key, {})
        source_version = section[5] >> 1 & VERSION_COUNT - 1
        is_changed = section != next(reversed(versions), None)
        if (version := versions.pop(section, None)) is None:
            version, crc = (source_version + self.offset) % VERSION_COUNT, section[-_CRC_SIZE:]
            while version in versions.values() or self.peer_versions.get(key, {}).get(version, crc) != crc:
                version = (version + 1) % VERSION_COUNT
        versions[section] = version
        if len(versions) > VERSION_COUNT // 2:
            del versions[next(iter(versions))]
        if len(self._versions) > _MAX_SECTION_COUNT:
            del self._versions[next(iter(self._versions))]
        if is_changed:
            latest_items = list(versions.items())[-_MAX_USED_VERSION_COUNT:]
            self.used_versions = {each: self.used_versions.get(each, {}) for each in self._versions}
            self.used_versions[key] = {number: data[-_CRC_SIZE:] for data, number in latest_items}
        if version == source_version:
            return section
        data = section[:5] + bytes([section[5] & 0xC1 | version << 1]) + section[6:-_CRC_SIZE]
        return data + _compute_crc(data)


class Table:
    """Reassembles the sections of one PID, and keeps the latest valid one of each program that shares it."""

    def __init__(self, pid: int, table_id: int, versions: TableVersions) -> None:
        self.pid = pid
        self.sections: dict[bytes, Section] = {}  # By extension.
        self._table_id, self._versions = table_id, versions
        self._is_rewritten = False  # Once a section has got another version number, all get new packets.
        self._completed_data: list[bytes] = []  # The sections that end in the latest packet.
        self._partial_data = b""  # From the start of an incomplete section.
        self._partial_packets: list[bytes] = []
        self._repeated_content: tuple[int, int, bytes] | None = None  # Of the latest packet, if it changed nothing.
        # Its sync byte is 0 unless a repetition would change nothing. For such a repetition, storing its continuity
        # counter here replaces `add_packet`, and `convert_repetition` replaces `convert_packet`.
        self.latest_packet = bytearray(PACKET_SIZE)
        self._counter_offset = 0  # Added to continuity counters: inserted minus removed packets.

    def add_packet(self, packet: bytes) -> Section | None:
        """Return the last new or changed section that `packet` completes."""
        self.latest_packet[:], content = packet, (packet[1], packet[3] & 0xF0, packet[4:])
        if content == self._repeated_content:
            return None
        self._completed_data, payload, was_partial = [], get_payload(packet), bool(self._partial_data)
        is_start = bool(is_unit_start(packet) and payload)
        # pointer_field counts the bytes that still belong to the previous section.
        tail = payload[1 : 1 + payload[0]] if is_start else payload
        section = self._add_data(packet, tail) if self._partial_data else None
        if is_start:
            self._partial_data, self._partial_packets = b"", []
            section = self._add_data(packet, payload[1 + payload[0] :]) or section
        self._repeated_content = None if section or was_partial or self._partial_data else content
        return section

    def convert_packet(self, packet: bytes) -> bytes:
        """Return the output for the packet that `add_packet` has just received."""
        if self._is_rewritten or self._repeated_content is None:
            self.latest_packet[0] = 0
        if not self._is_rewritten or not packet[3] & 0x10:
            return add_to_counter(packet, self._counter_offset)
        self._counter_offset -= 1
        output = b""
        if has_clock_reference(packet):  # Keep the adaptation field, without the payload.
            header = bytes([0x47, packet[1] & 0x1F, packet[2], packet[3] & 0xEF, PAYLOAD_SIZE - 1])
            output = add_to_counter(header + packet[5 : 5 + packet[4]], self._counter_offset)
            output = output.ljust(PACKET_SIZE, _STUFFING_BYTE)
        sections = (data for data in self._completed_data if len(data) >= _MIN_SECTION_SIZE)
        return output + b"".join(map(self.repeat_section, sections))

    def convert_repetition(self, packets: bytes, offset: int) -> bytes:
        """Return `packets` with the output for its packet at `offset`."""
        if not self._counter_offset & 0x0F:
            return packets
        view, header = memoryview(packets), add_to_counter(packets[offset : offset + 4], self._counter_offset)
        return b"".join((view[:offset], header, view[offset + 4 :]))

    def repeat_section(self, data: bytes) -> bytes:
        """Return new packets with a section. A copy of the source's could repeat an old clock reference."""
        packets = self._create_packets(data)
        self._counter_offset += len(packets)
        return b"".join(packets)

    def _create_packets(self, section: bytes) -> list[bytes]:
        data, counter = b"\0" + section, self.latest_packet[3] + self._counter_offset + 1
        payloads = (data[offset : offset + PAYLOAD_SIZE] for offset in range(0, len(data), PAYLOAD_SIZE))
        return [
            create_packet(self.pid, counter + index, payload.ljust(PAYLOAD_SIZE, _STUFFING_BYTE), is_start=not index)
            for index, payload in enumerate(payloads)
        ]

    def _add_data(self, packet: bytes, data: bytes) -> Section | None:
        """Return the last changed section that `data` completes. Sections may follow each other without a gap."""
        data, changed_section = self._partial_data + data, None
        self._partial_packets.append(packet)
        while len(data) >= (size := 3 + (int.from_bytes(data[1:3]) & 0x0FFF)):
            section, data = Section(data[:size], self._partial_packets.copy()), data[size:]
            previous = self.sections.get(section.extension)
            if self._is_valid(section.data) and (previous or len(self.sections) < _MAX_SECTION_COUNT):
                output_data = self._versions.renumber_section(section.data)
                self._is_rewritten |= output_data != section.data
                if self._is_rewritten:
                    section = Section(output_data, self._create_packets(output_data))
                self.sections[section.extension] = section
                if previous is None or previous.data != section.data:
                    changed_section = section
            self._completed_data.append(section.data)
        is_open = not data.startswith(_STUFFING_BYTE) and len(self._partial_packets) < _MAX_PACKET_COUNT
        self._partial_data = data if is_open else b""
        return changed_section

    def _is_valid(self, section: bytes) -> bool:
        return (
            len(section) >= _MIN_SECTION_SIZE
            and section[0] == self._table_id
            and section[5] & 1 == 1  # current_next_indicator
            and section[6] == 0  # section_number
            and _compute_crc(section[:-_CRC_SIZE]) == section[-_CRC_SIZE:]
        )
