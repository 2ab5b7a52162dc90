"""The compiled pass over every packet header. Only the few packets that start or announce something reach Python."""

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE

PID_COUNT = 1 << 13
NO_TIME = -1
_SYNC_BYTE = 0x47
_MIN_TIMED_PES_SIZE = 19  # A PES header with a PTS and a DTS.
_BYTES = "Buffer(uint8, 1, 'C', readonly=True)"


@compile_kernel(f"boolean({_BYTES})")
def is_synchronized(data: bytes) -> bool:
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


@compile_kernel(f"UniTuple(int64, 4)({_BYTES}, int64, {_BYTES})")
def find_next_event(packets: bytes, offset: int, is_table_pid: bytes) -> tuple[int, int, int, int]:
    """Find the next packet with a table, a unit start, a PCR or a random access indicator.

    Return its offset, its PID, its PCR and the decoding time of its PES packet, in ticks of 90 kHz or `NO_TIME`.
    Without such a packet, the offset is `len(packets)`. `is_table_pid` has `PID_COUNT` entries.
    """
    for start in range(offset, len(packets) - PACKET_SIZE + 1, PACKET_SIZE):
        pid, is_unit_start = (packets[start + 1] & 0x1F) << 8 | packets[start + 2], packets[start + 1] & 0x40
        field_flags = packets[start + 5] if packets[start + 3] & 0x20 and packets[start + 4] else 0
        if is_unit_start or field_flags & 0x50 or is_table_pid[pid]:
            clock_reference = read_integer(packets, start + 6, 5) >> 7 if field_flags & 0x10 else NO_TIME
            return start, pid, clock_reference, _read_decoding_time(packets, start) if is_unit_start else NO_TIME
    return len(packets), 0, NO_TIME, NO_TIME
