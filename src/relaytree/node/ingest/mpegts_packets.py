"""Finding the packets of a transport stream in a byte stream that may begin, or lose bytes, anywhere."""

import re

from relaytree.model.errors import InputError

PACKET_SIZE = 188
PAYLOAD_SIZE = PACKET_SIZE - 4
TICKS_PER_S = 90_000
MAX_SKIPPED_BYTES = 65_536

_SYNC_BYTE = b"\x47"
_STRIDES = (PACKET_SIZE, 192, 204)  # Plain, with a timestamp (M2TS), and with Reed-Solomon parity (DVB).
_CONFIRMATION_COUNT = 4  # Further sync bytes that distinguish a packet start from a payload byte.
_SYNC_RUN = b"|".join(rb"\x47(?:.{%d}\x47){%d}" % (stride - 1, _CONFIRMATION_COUNT) for stride in _STRIDES)
# The high bytes of a timestamp change slowly, so they can form such a run just before the real one.
_PACKET_START_PATTERN = re.compile(rb"(?=\x47)(?!.{3,4}(?:%b))(?:%b)(?=.{4})" % (_SYNC_RUN, _SYNC_RUN), re.DOTALL)


class PacketReader:
    __slots__ = (
        "_data", "_has_packets", "_lost_stride", "_offset", "_run_length", "_skipped_bytes", "_stride", "error_count",
        "is_aligned", "loss_count",
    )  # fmt: skip

    def __init__(self) -> None:
        self._data = b""
        self._offset = 0  # Of the next packet in `_data`. It exceeds the length inside a timestamp or parity field.
        self._stride: int | None = PACKET_SIZE  # None while synchronization is lost.
        self._skipped_bytes = 0
        self._has_packets = False
        self.error_count = self.loss_count = 0  # Sync_byte_error and TS_sync_loss of ETSI TR 101 290.
        self._run_length = 0  # Consecutive sync bytes.
        self._lost_stride: int | None = None  # Of the latest run, if that had established synchronization.
        self.is_aligned = False  # The caller may skip a next chunk of whole 188-byte packets, and use it as it is.

    def read_packets(self, chunk: bytes) -> bytes:
        """Return the 188-byte packets that `chunk` completes. Raise `InputError` after `MAX_SKIPPED_BYTES`."""
        data, offset, parts = self._data + chunk, self._offset, []
        while len(data) - offset >= PACKET_SIZE:
            if self._stride is None:
                offset = self._synchronize(data, offset)
            if (stride := self._stride) is None:
                break
            sync_bytes = data[offset : len(data) - PACKET_SIZE + 1 : stride]
            invalid_count = len(sync_bytes.lstrip(_SYNC_BYTE))
            end = offset + (len(sync_bytes) - invalid_count) * stride
            if stride == PACKET_SIZE:
                parts.append(data[offset:end])
            else:
                parts += [data[start : start + PACKET_SIZE] for start in range(offset, end, stride)]
            offset, self._stride = end, None if invalid_count else stride
            self._run_length += len(sync_bytes) - invalid_count
            if invalid_count:
                self._lost_stride = stride if self._run_length > _CONFIRMATION_COUNT else None
                self.error_count += self._lost_stride is not None
                self._run_length = 0
        self._data, self._offset = data[offset:], max(offset - len(data), 0)
        self._has_packets |= any(parts)
        is_established = self._run_length > _CONFIRMATION_COUNT
        self.is_aligned = is_established and self._stride == PACKET_SIZE and not self._data
        return b"".join(parts)

    def check_end(self) -> None:
        """Raise `InputError` if the input had bytes but no packet."""
        if self._data and not self._has_packets:
            raise _create_error(self._skipped_bytes + len(self._data))

    def _synchronize(self, data: bytes, offset: int) -> int:
        """Return the offset of the next packet and set `_stride`, or return where the search continues."""
        if (stride := self._lost_stride) and not self._skipped_bytes:  # A byte of the PID can imitate the sync bytes.
            sync_bytes = data[offset + stride : offset + stride * (_CONFIRMATION_COUNT + 2) : stride]
            if sync_bytes == _SYNC_BYTE * (_CONFIRMATION_COUNT + 1):
                self._stride = stride
                return offset + stride
            if sync_bytes == _SYNC_BYTE * len(sync_bytes):
                return offset
        if match := _PACKET_START_PATTERN.search(data, offset):
            # One wrong sync byte costs its packet. Any other distance means that the next one was wrong too.
            self.loss_count += self._lost_stride not in (None, self._skipped_bytes + match.start() - offset)
            self._stride, self._skipped_bytes = len(match[0]) // _CONFIRMATION_COUNT, 0
            return match.start()
        next_offset = max(offset, len(data) - _CONFIRMATION_COUNT * max(_STRIDES) - PACKET_SIZE)
        self._skipped_bytes += next_offset - offset
        if self._skipped_bytes > MAX_SKIPPED_BYTES:
            raise _create_error(self._skipped_bytes)
        return next_offset


def _create_error(size_bytes: int) -> InputError:
    return InputError(
        f"{size_bytes} consecutive bytes of the body are not MPEG-TS; "
        "expected the sync byte 0x47 every 188, 192 or 204 bytes"
    )


def split_packets(data: bytes) -> list[bytes]:
    return [data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE)]


def read_pid(data: bytes, offset: int = 1) -> int:
    return (data[offset] & 0x1F) << 8 | data[offset + 1]


def is_unit_start(packet: bytes) -> bool:
    """Multiplexers also set payload_unit_start_indicator in packets without a payload, which start nothing."""
    return bool(packet[1] & 0x40 and packet[3] & 0x10)


def has_random_access_indicator(packet: bytes) -> bool:
    return bool(packet[3] & 0x20 and packet[4] and packet[5] & 0x40)


def get_payload(packet: bytes) -> bytes:
    if not packet[3] & 0x10:
        return b""
    return packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]


def list_payload_pids(packets: bytes) -> set[int]:
    """Return the PIDs of the packets that have a payload."""
    headers = set(zip(*(packets[offset::PACKET_SIZE] for offset in (1, 2, 3)), strict=True))
    return {(high & 0x1F) << 8 | low for high, low, flags in headers if flags & 0x10}


def has_clock_reference(packet: bytes) -> bool:
    return bool(packet[3] & 0x20 and packet[4] and packet[5] & 0x10)


def add_to_counter(packet: bytes, count: int) -> bytes:
    """Return `packet` with its continuity_counter raised by `count`."""
    return packet[:3] + bytes([packet[3] & 0xF0 | (packet[3] + count) & 0x0F]) + packet[4:] if count else packet


def create_packet(pid: int, counter: int, payload: bytes, is_start: bool = False) -> bytes:
    """An adaptation field pads a `payload` below `PAYLOAD_SIZE`."""
    field_size = PAYLOAD_SIZE - len(payload)
    field = bytes([max(field_size - 1, 0), 0]).ljust(field_size, b"\xff")[:field_size]
    flags = 0x30 if field else 0x10
    return bytes([0x47, is_start << 6 | pid >> 8, pid & 0xFF, flags | counter & 0x0F]) + field + payload
