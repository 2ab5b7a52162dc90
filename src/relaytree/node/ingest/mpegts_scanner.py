"""The compiled pass over every packet header. Only the few packets that start or announce something reach Python."""

from typing import Any

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.node.ingest.mpegts_health import count_errors
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE

PID_COUNT = 1 << 13
NO_TIME = NO_PID = NO_OFFSET = -1
# What the byte after a start code prefix announces, in the first packet of a picture.
OTHER_UNIT, NEUTRAL_UNIT, PLAIN_PICTURE_UNIT = range(3)
_SYNC_BYTE = 0x47
_MIN_TIMED_PES_SIZE = 19  # A PES header with a PTS and a DTS.
_BYTES = "Buffer(uint8, 1, 'C', readonly=True)"


@compile_function
def _is_synchronized(data: bytes) -> bool:
    """Return whether `data` consists of whole packets."""
    for offset in range(0, len(data), PACKET_SIZE):
        if data[offset] != _SYNC_BYTE:
            return False
    return len(data) % PACKET_SIZE == 0


@compile_function
def _read_decoding_time(packets: bytes, start: int) -> int:
    """Return the DTS of the PES packet that begins in the packet at `start`, or else its PTS. Neither if scrambled."""
    offset = start + 5 + packets[start + 4] if packets[start + 3] & 0x20 else start + 4
    if packets[start + 3] & 0xD0 != 0x10 or offset + _MIN_TIMED_PES_SIZE > start + PACKET_SIZE:
        return NO_TIME
    if read_integer(packets, offset, 3) != 1 or not packets[offset + 7] & 0x80:
        return NO_TIME
    bits: int = read_integer(packets, offset + (14 if packets[offset + 7] & 0x40 else 9), 5)
    return bits >> 3 & 0x1_C000_0000 | bits >> 2 & 0x3FFF_8000 | bits >> 1 & 0x7FFF


@compile_function
def _is_unit_start(packets: bytes, start: int) -> bool:
    """As `mpegts_packets.is_unit_start`."""
    return bool(packets[start + 1] & 0x40 and packets[start + 3] & 0x10)


@compile_function
def _find_next_event(packets: bytes, offset: int, is_table_pid: bytes) -> tuple[int, int, int, int]:
    """Find the next packet with a table, a unit start, a PCR or a random access indicator.

    Return its offset, its PID, its PCR and the decoding time of its PES packet, in ticks of 90 kHz or `NO_TIME`.
    Without such a packet, the offset is `len(packets)`. `is_table_pid` has `PID_COUNT` entries.
    """
    for start in range(offset, len(packets) - PACKET_SIZE + 1, PACKET_SIZE):
        pid, is_unit_start = (packets[start + 1] & 0x1F) << 8 | packets[start + 2], _is_unit_start(packets, start)
        field_flags = packets[start + 5] if packets[start + 3] & 0x20 and packets[start + 4] else 0
        if is_unit_start or field_flags & 0x50 or is_table_pid[pid]:
            clock_reference = read_integer(packets, start + 6, 5) >> 7 if field_flags & 0x10 else NO_TIME
            return start, pid, clock_reference, _read_decoding_time(packets, start) if is_unit_start else NO_TIME
    return len(packets), 0, NO_TIME, NO_TIME


is_synchronized = compile_kernel(f"boolean({_BYTES})")(_is_synchronized)
find_next_event = compile_kernel(f"UniTuple(int64, 4)({_BYTES}, int64, {_BYTES})")(_find_next_event)


@compile_function
def _is_repeated(packets: bytes, start: int, previous_packet: Any) -> bool:
    """The continuity counters may differ."""
    difference = 0
    for index in range(PACKET_SIZE):
        difference |= (packets[start + index] ^ previous_packet[index]) & (0xF0 if index == 3 else 0xFF)
    return not difference


@compile_function
def _is_plain_picture(packets: bytes, start: int, unit_kinds: bytes) -> bool:
    """Return whether the packet at `start`, which begins a PES packet, has such a picture and only neutral units."""
    end, has_picture = start + PACKET_SIZE, False
    for offset in range(start + 6 + packets[start + 4] if packets[start + 3] & 0x20 else start + 5, end - 3):
        if packets[offset + 2] == 1 and not packets[offset + 1] and not packets[offset]:
            kind = unit_kinds[packets[offset + 3]]
            if kind == OTHER_UNIT:
                return False
            has_picture |= kind == PLAIN_PICTURE_UNIT and offset + 6 <= end
    return has_picture


@compile_kernel(
    f"UniTuple(int64, 6)({_BYTES}, float64, uint8[::1], {_BYTES}, {_BYTES}, int64, int64, "
    "Buffer(uint8, 1, 'C'), Buffer(uint8, 1, 'C'))"
)
def scan_steady_chunk(
    chunk: bytes,
    now_s: float,
    health_bytes: Any,
    is_table_pid: bytes,
    unit_kinds: bytes,
    video_pid: int,
    clock_pid: int,
    pat_packet: Any,
    pmt_packet: Any,
) -> tuple[int, int, int, int, int, int]:
    """Take whole packets that need no decision: other streams, and at most one each of a plain picture, PAT and PMT.

    Return the offset of that picture or `len(chunk)`, its decoding time, the last PCRs before it and from it on, and
    the offsets of the two tables or `NO_OFFSET`. Count the errors, and advance the continuity counters of `pat_packet`
    and `pmt_packet`, which the tables must repeat. Otherwise change nothing, and return `NO_OFFSET` for the picture.
    """
    failure = NO_OFFSET, NO_TIME, NO_TIME, NO_TIME, NO_OFFSET, NO_OFFSET
    if not _is_synchronized(chunk):
        return failure
    picture_offset, picture_time, earlier_reference, later_reference = len(chunk), NO_TIME, NO_TIME, NO_TIME
    offset, pat_offset, pmt_offset = -PACKET_SIZE, NO_OFFSET, NO_OFFSET
    while True:
        offset, pid, clock_reference, decoding_time = _find_next_event(chunk, offset + PACKET_SIZE, is_table_pid)
        if offset == len(chunk):
            break
        if is_table_pid[pid]:
            is_second = (pmt_offset if pid else pat_offset) != NO_OFFSET
            if is_second or not _is_repeated(chunk, offset, pmt_packet if pid else pat_packet):
                return failure
            if pid:
                pmt_offset = offset
            else:
                pat_offset = offset
        elif pid == video_pid:
            if chunk[offset + 3] & 0x20 and chunk[offset + 4] and chunk[offset + 5] & 0x40:  # random_access_indicator
                return failure
            if _is_unit_start(chunk, offset):
                if (
                    picture_time != NO_TIME
                    or decoding_time == NO_TIME
                    or not _is_plain_picture(chunk, offset, unit_kinds)
                ):
                    return failure
                picture_offset, picture_time = offset, decoding_time
        if clock_reference != NO_TIME:
            if clock_pid == NO_PID:
                return failure
            if pid == clock_pid and picture_time == NO_TIME:
                earlier_reference = clock_reference
            elif pid == clock_pid:
                later_reference = clock_reference
    if pat_offset != NO_OFFSET:
        pat_packet[3] = chunk[pat_offset + 3]
    if pmt_offset != NO_OFFSET:
        pmt_packet[3] = chunk[pmt_offset + 3]
    count_errors(health_bytes, chunk, now_s)
    return picture_offset, picture_time, earlier_reference, later_reference, pat_offset, pmt_offset
