"""Repeating a video's parameter sets in the keyframes that lack them. Many cameras send them only once."""

import re

from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    PAYLOAD_SIZE,
    add_to_counter,
    create_packet,
    get_payload,
    read_pid,
)

_MAX_UNIT_COUNT = 16  # Of the last type.
_PES_LENGTH_SLICE, _PES_HEADER_LENGTH_OFFSET = slice(4, 6), 8


class ParameterSets:
    """`patterns` match the units of each type, such as SPS and then PPS. A unit refers to those of earlier types."""

    def __init__(self, patterns: list[re.Pattern[bytes]]) -> None:
        self._patterns = patterns
        self._units: list[dict[bytes, bytes]] = [{} for _ in patterns]  # By content without trailing zero bytes.

    def update_units(self, headers: bytes) -> None:
        """Store the units in the `headers` of a picture."""
        for index, pattern in enumerate(self._patterns):
            if not (matches := pattern.findall(headers)):
                continue
            units, stored_units = {unit.rstrip(b"\0"): unit for unit in matches}, self._units[index]
            if 0 < index == len(self._patterns) - 1:  # Any picture may add a PPS. A later one overrides its ID.
                earlier_items = [item for item in stored_units.items() if item[0] not in units]
                self._units[index] = dict([*earlier_items[-_MAX_UNIT_COUNT:], *units.items()])
            elif units.keys() != stored_units.keys():
                self._units[index:] = [units, *({} for _ in self._patterns[index + 1 :])]

    def get_missing_data(self, headers: bytes) -> bytes:
        """Return all stored units if `headers` lack one of their types, and otherwise nothing."""
        if all(pattern.search(headers) for pattern, units in zip(self._patterns, self._units, strict=True) if units):
            return b""
        return b"".join(b"\0" + unit for units in self._units for unit in units.values())


def insert_parameter_sets(packets: bytes, headers: bytes, delimiter: re.Pattern[bytes], data: bytes) -> bytes:
    """Return `packets` with `data` inside the PES packet that they start with, after its access unit delimiter.

    `headers` is the start of that PES packet. The continuity counters up to the insertion are lowered, so they are
    continuous once the caller adds the number of new packets to every counter of that PID.
    """
    position = min(_PES_HEADER_LENGTH_OFFSET + 1 + headers[_PES_HEADER_LENGTH_OFFSET], len(headers))
    if match := delimiter.match(headers, position):
        position = match.end()
    content = bytearray(headers[:position] + data + headers[position:])
    if length := int.from_bytes(content[_PES_LENGTH_SLICE]):  # 0 means that a video PES packet has any length.
        content[_PES_LENGTH_SLICE] = (length + len(data) if length + len(data) < 1 << 16 else 0).to_bytes(2)
    pid, added_count, output, offset = read_pid(packets), -(-len(data) // PAYLOAD_SIZE), bytearray(), 0
    while len(content) > len(data):
        packet, offset = packets[offset : offset + PACKET_SIZE], offset + PACKET_SIZE
        if read_pid(packet) == pid:
            size = len(get_payload(packet))
            packet = add_to_counter(packet[: PACKET_SIZE - size] + content[:size], -added_count)
            del content[:size]
        output += packet
    for index in range(added_count):
        output += create_packet(pid, packet[3] + 1 + index, bytes(content[index * PAYLOAD_SIZE :][:PAYLOAD_SIZE]))
    return bytes(output) + packets[offset:]
