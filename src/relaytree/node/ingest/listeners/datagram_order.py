"""Restores the order of one sender's datagrams, and removes duplicates.

RTP numbers its datagrams. Plain UDP does not, so there a datagram is the next one if it continues the continuity
counters of its PIDs. The next datagram passes at once. Any other is held until the gap before it is filled or has
timed out, so a stream without loss is never delayed or changed.
"""

from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function
from relaytree.jit.memory import get_array_address, view_memory
from relaytree.node.ingest.listeners.picture_buffer import SYNC_BYTE, allocate_pages, append_bytes
from relaytree.node.ingest.mpegts_health import NULL_PID
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE
from relaytree.node.io import native

REORDER_TIMEOUT_S = 0.05
NO_SEQUENCE = -1  # Of plain UDP.
MAX_RTP_HELD_COUNT = 128
MAX_UDP_HELD_COUNT = 12  # Continuity counters repeat after 16 datagrams of one PID.

_MAX_HELD_SIZE = 2048  # Larger datagrams keep their order of arrival.
_SEQUENCE_COUNT = 1 << 16
_MAX_LATE_COUNT = 512  # An earlier sequence number is a restart of the sender, unless the stream continues meanwhile.
_FINGERPRINT_COUNT = 64
_NO_COUNTER = 0xFF
_COUNT_NAMES = "lost_datagrams", "reordered_datagrams", "duplicate_datagrams"
_HELD = np.dtype([("size", "i8"), ("sequence", "i8"), ("time_s", "f8"), ("data", np.uint8, _MAX_HELD_SIZE)])
_HELD_SIZE = _HELD.itemsize
_STATE = np.dtype(
    [
        *((name, np.int64) for name in (*_COUNT_NAMES, "held_address", "held_count", "next_sequence")),
        ("is_unaligned", np.int64),  # The sender's datagrams are not whole 188-byte packets, as by ffmpeg's default.
        ("output_time_s", np.float64),
        ("fingerprint_count", np.int64),
        ("fingerprints", np.int64, _FINGERPRINT_COUNT),
        ("counters", np.uint8, NULL_PID + 1),  # Of each PID's latest output packet.
    ]
)


@compile_function
def get_order(address: int) -> Any:
    return view_memory(address, 1, _STATE)[0]


@compile_function
def reset_order(order: Any, sequence: int) -> None:
    """Start a new sender's stream at `sequence`."""
    order.held_count, order.next_sequence, order.is_unaligned = 0, sequence, False
    order.counters[:], order.fingerprints[:] = _NO_COUNTER, 0


@compile_function
def _get_held(order: Any) -> Any:
    """Return the held datagrams in the order of their arrival."""
    return view_memory(order.held_address, order.held_count, _HELD)


@compile_function
def _read_counted_pid(payload: Any, start: int) -> int:
    """Return `NULL_PID` for a packet that does not advance a counter."""
    return (payload[start + 1] & 0x1F) << 8 | payload[start + 2] if payload[start + 3] & 0x10 else NULL_PID


@compile_function
def _is_first_of_pid(payload: Any, start: int, pid: int) -> bool:
    for earlier_start in range(start - PACKET_SIZE, -1, -PACKET_SIZE):
        if _read_counted_pid(payload, earlier_start) == pid:
            return False
    return pid != NULL_PID


@compile_function
def _is_next(order: Any, payload: Any, sequence: int) -> bool:
    if sequence != NO_SEQUENCE:
        return bool(sequence == order.next_sequence)
    for start in range(0, len(payload), PACKET_SIZE):
        pid = _read_counted_pid(payload, start)
        has_gap = order.counters[pid] != _NO_COUNTER and (payload[start + 3] - order.counters[pid]) & 0x0F != 1
        is_discontinuity = payload[start + 3] & 0x20 and payload[start + 4] and payload[start + 5] & 0x80
        if has_gap and not is_discontinuity and _is_first_of_pid(payload, start, pid):
            return False
    return True


@compile_function
def _precedes_held(order: Any, payload: Any) -> bool:
    """Return whether a plain datagram shares a PID with the held ones, and does not continue their counters."""
    for start in range(0, len(payload), PACKET_SIZE):
        pid = _read_counted_pid(payload, start)
        if _is_first_of_pid(payload, start, pid):
            step = 1
            for held in _get_held(order):
                for held_start in range(0, held.size, PACKET_SIZE):
                    if _read_counted_pid(held.data, held_start) == pid:
                        step = (payload[start + 3] - held.data[held_start + 3]) & 0x0F
            if step != 1:
                return True
    return False


@compile_function
def _compute_fingerprint(payload: Any) -> int:
    """Return 0 for padding, which repeats in any stream."""
    fingerprint = 0
    for start in range(0, len(payload), PACKET_SIZE):
        if _read_counted_pid(payload, start) != NULL_PID:
            header, tail = read_integer(payload, start + 1, 3), read_integer(payload, start + PACKET_SIZE - 4, 4)
            fingerprint = fingerprint * 1_000_003 + (tail << 24 | header)
    return fingerprint


@compile_function
def _get_distance(order: Any, sequence: int) -> int:
    return int((sequence - order.next_sequence) % _SEQUENCE_COUNT)


@compile_function
def _is_duplicate(order: Any, sequence: int, fingerprint: int) -> bool:
    """An RTP datagram that arrives after its gap has timed out also counts."""
    if sequence == NO_SEQUENCE:
        return fingerprint != 0 and fingerprint in order.fingerprints
    for held in _get_held(order):
        if held.sequence == sequence:
            return True
    return _get_distance(order, sequence) >= _SEQUENCE_COUNT - _MAX_LATE_COUNT


@compile_function
def _output_payload(order: Any, buffer: Any, payload: Any, sequence: int, now_s: float) -> None:
    append_bytes(buffer, payload)
    order.next_sequence, order.output_time_s = (sequence + 1) % _SEQUENCE_COUNT, now_s
    if sequence == NO_SEQUENCE and not order.is_unaligned:
        for start in range(0, len(payload), PACKET_SIZE):
            order.counters[_read_counted_pid(payload, start)] = payload[start + 3] & 0x0F


@compile_function
def _remove_held(order: Any, index: int) -> None:
    address, order.held_count = order.held_address + index * _HELD_SIZE, order.held_count - 1
    native.memmove(address, address + _HELD_SIZE, (order.held_count - index) * _HELD_SIZE)


@compile_function
def _output_held(order: Any, buffer: Any, can_reorder: bool, now_s: float) -> None:
    """Output the held datagrams that continue the stream."""
    index = 0
    while index < order.held_count and (can_reorder or not index):
        held = _get_held(order)[index]
        if _is_next(order, held.data[: held.size], held.sequence):
            _output_payload(order, buffer, held.data[: held.size], held.sequence, now_s)
            _remove_held(order, index)
            index = 0
        else:
            index += 1


@compile_function
def _skip_gap(order: Any, buffer: Any, now_s: float) -> None:
    """Release at least one held datagram. A gap of plain UDP counts as one lost datagram, whatever its length."""
    first = _get_held(order)[0]
    if first.sequence == NO_SEQUENCE:
        order.lost_datagrams += 1
        order.counters[:] = _NO_COUNTER
        _output_held(order, buffer, False, now_s)
        return
    distance = _SEQUENCE_COUNT
    for held in _get_held(order):
        distance = min(distance, _get_distance(order, held.sequence))
    if distance >= _SEQUENCE_COUNT // 2 and order.output_time_s > first.time_s:
        order.duplicate_datagrams += 1
        _remove_held(order, 0)
        return
    order.lost_datagrams += distance if distance < _SEQUENCE_COUNT // 2 else 0
    order.next_sequence = (order.next_sequence + distance) % _SEQUENCE_COUNT
    _output_held(order, buffer, True, now_s)


@compile_function
def skip_expired_gaps(order: Any, buffer: Any, now_s: float) -> None:
    while order.held_count and now_s >= _get_held(order)[0].time_s + REORDER_TIMEOUT_S:
        _skip_gap(order, buffer, now_s)


@compile_function
def receive_payload(order: Any, buffer: Any, payload: Any, sequence: int, now_s: float) -> None:
    """Append `payload` to the picture buffer in its order. It must not be empty."""
    is_plain = sequence == NO_SEQUENCE
    if is_plain and (len(payload) % PACKET_SIZE or payload[0] != SYNC_BYTE):
        order.is_unaligned = True
    if order.is_unaligned or len(payload) > _MAX_HELD_SIZE:
        while order.held_count:
            _skip_gap(order, buffer, now_s)
        _output_payload(order, buffer, payload, sequence, now_s)
        return
    fingerprint = _compute_fingerprint(payload) if is_plain else 0
    if _is_next(order, payload, sequence) and not (
        is_plain and order.held_count and not _precedes_held(order, payload)
    ):
        order.reordered_datagrams += order.held_count > 0
        _output_payload(order, buffer, payload, sequence, now_s)
        _output_held(order, buffer, True, now_s)
    elif _is_duplicate(order, sequence, fingerprint):
        order.duplicate_datagrams += 1
    else:
        order.held_count += 1
        held = _get_held(order)[-1]
        held.size, held.sequence, held.time_s = len(payload), sequence, now_s
        native.memmove(get_array_address(held.data), get_array_address(payload), len(payload))
        if order.held_count == (MAX_UDP_HELD_COUNT if is_plain else MAX_RTP_HELD_COUNT):
            _skip_gap(order, buffer, now_s)
    order.fingerprints[order.fingerprint_count % _FINGERPRINT_COUNT] = fingerprint
    order.fingerprint_count += 1


class DatagramOrder:
    def __init__(self) -> None:
        self._state, self._held = np.zeros(1, _STATE), allocate_pages(MAX_RTP_HELD_COUNT * _HELD_SIZE)
        self._state["held_address"] = self._held.ctypes.data
        self.address: int = self._state.ctypes.data

    def get_counts(self) -> dict[str, int]:
        return dict(zip(_COUNT_NAMES, self._state.view(np.int64)[: len(_COUNT_NAMES)].tolist(), strict=True))
