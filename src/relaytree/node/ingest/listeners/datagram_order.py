"""Restores the order of one sender's datagrams, and removes duplicates.

The next datagram passes at once, so a stream without a fault is never delayed or changed. Any other is held until the
gap before it is filled or has timed out. RTP numbers its datagrams. Plain UDP does not, so all its datagrams wait
behind a gap, and leave in the order of their arrival unless `continuity` proves another.
"""

from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function
from relaytree.jit.memory import get_array_address, view_memory
from relaytree.node.ingest.listeners import continuity
from relaytree.node.ingest.listeners.picture_buffer import SYNC_BYTE, allocate_pages, append_bytes
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE
from relaytree.node.io import native

REORDER_TIMEOUT_S = 0.05
NO_SEQUENCE = -1  # Of plain UDP.
MAX_RTP_HELD_COUNT = 128

_MAX_HELD_SIZE = 2048  # Larger datagrams keep their order of arrival.
_SEQUENCE_COUNT = 1 << 16
# An earlier sequence number, or one after this silence, is a restart unless the stream continues meanwhile.
_MAX_LATE_COUNT, _MAX_LATE_DURATION_S = 512, 0.5
# So is a later one (RFC 3550, A.1), unless the stream has this multiple of its mean rate in the silence.
_MAX_DROPOUT_COUNT, _MAX_DROPOUT_RATE_FACTOR = 3000, 2.0
_FINGERPRINT_COUNT, _FINGERPRINT_FACTOR = 64, 0x2545_F491_4F6C_DD1D
_STRICT_DURATION_S = 60.0  # After a duplicate datagram.
_COUNT_NAMES = "lost_datagrams", "reordered_datagrams", "duplicate_datagrams"
_HELD = np.dtype(
    [
        *((name, np.int64) for name in ("size", "sequence", "output_count", "fingerprint")),
        ("copy_distance", np.int64),  # The datagrams since the arrival of an equal one, or 0.
        ("time_s", np.float64),
        ("data", np.uint8, _MAX_HELD_SIZE),
    ]
)
_HELD_SIZE = _HELD.itemsize
_STATE = np.dtype(
    [
        *((name, np.int64) for name in (*_COUNT_NAMES, "held_address", "held_count", "next_sequence", "output_count")),
        ("is_unaligned", np.int64),  # The latest datagram was not whole 188-byte packets, as by ffmpeg's default.
        *((name, np.float64) for name in ("start_time_s", "output_time_s", "strict_end_s")),
        ("fingerprint_count", np.int64),
        ("fingerprints", np.int64, _FINGERPRINT_COUNT),
        ("continuity", continuity.CONTINUITY),
    ]
)


@compile_function
def get_order(address: int) -> Any:
    return view_memory(address, 1, _STATE)[0]


@compile_function
def reset_order(order: Any, sequence: int, now_s: float) -> None:
    """Start a new sender's stream at `sequence`."""
    order.held_count, order.next_sequence, order.output_count, order.is_unaligned = 0, sequence, 0, False
    order.start_time_s = order.strict_end_s = now_s
    order.continuity.markers[:], order.continuity.is_pes[:], order.fingerprints[:] = continuity.NO_MARKER, False, 0


@compile_function
def _get_held(order: Any) -> Any:
    """Return the held datagrams in the order of their arrival."""
    return view_memory(order.held_address, order.held_count, _HELD)


@compile_function
def _hold_payload(order: Any, payload: Any, sequence: int, now_s: float) -> Any:
    order.held_count += 1
    held = _get_held(order)[-1]
    held.size, held.sequence, held.output_count, held.time_s = len(payload), sequence, order.output_count, now_s
    native.memmove(get_array_address(held.data), get_array_address(payload), len(payload))
    return held


@compile_function
def _remove_held(order: Any, index: int) -> None:
    address, order.held_count = order.held_address + index * _HELD_SIZE, order.held_count - 1
    native.memmove(address, address + _HELD_SIZE, (order.held_count - index) * _HELD_SIZE)


@compile_function
def _output_payload(order: Any, buffer: Any, payload: Any, sequence: int, now_s: float) -> None:
    append_bytes(buffer, payload)
    order.next_sequence, order.output_time_s = (sequence + 1) % _SEQUENCE_COUNT, now_s
    order.output_count += 1
    if sequence == NO_SEQUENCE and not order.is_unaligned:
        continuity.record_markers(order.continuity, order.continuity.markers, payload)


@compile_function
def _output_held(order: Any, buffer: Any, index: int, now_s: float) -> None:
    held = _get_held(order)[index]
    _output_payload(order, buffer, held.data[: held.size], held.sequence, now_s)


@compile_function
def _get_distance(order: Any, sequence: int) -> int:
    return int((sequence - order.next_sequence) % _SEQUENCE_COUNT)


@compile_function
def _release_rtp(order: Any, buffer: Any, now_s: float) -> None:
    index = 0
    while index < order.held_count:
        if _get_held(order)[index].sequence == order.next_sequence:
            _output_held(order, buffer, index, now_s)
            _remove_held(order, index)
            index = 0
        else:
            index += 1


@compile_function
def _skip_rtp_gap(order: Any, buffer: Any, now_s: float) -> None:
    first, distance = _get_held(order)[0], _SEQUENCE_COUNT
    for held in _get_held(order):
        distance = min(distance, _get_distance(order, held.sequence))
    if distance >= _SEQUENCE_COUNT // 2 and order.output_count > first.output_count:
        order.duplicate_datagrams += 1
        _remove_held(order, 0)
        return
    rate = order.output_count / max(order.output_time_s - order.start_time_s, 1.0)
    max_lost_count = max(_MAX_DROPOUT_COUNT, _MAX_DROPOUT_RATE_FACTOR * rate * (now_s - order.output_time_s))
    order.lost_datagrams += distance if distance < min(max_lost_count, _SEQUENCE_COUNT // 2) else 0
    order.next_sequence = (order.next_sequence + distance) % _SEQUENCE_COUNT
    _release_rtp(order, buffer, now_s)


@compile_function
def _receive_rtp(order: Any, buffer: Any, payload: Any, sequence: int, now_s: float) -> None:
    """A datagram that arrives after its gap has timed out counts as a duplicate."""
    if sequence == order.next_sequence:
        order.reordered_datagrams += order.held_count > 0
        _output_payload(order, buffer, payload, sequence, now_s)
        _release_rtp(order, buffer, now_s)
        return
    is_duplicate = _get_distance(order, sequence) >= _SEQUENCE_COUNT - _MAX_LATE_COUNT
    is_duplicate &= now_s < order.output_time_s + _MAX_LATE_DURATION_S
    for held in _get_held(order):
        is_duplicate |= held.sequence == sequence
    if is_duplicate:
        order.duplicate_datagrams += 1
        return
    _hold_payload(order, payload, sequence, now_s)
    if order.held_count == MAX_RTP_HELD_COUNT:
        _skip_rtp_gap(order, buffer, now_s)


@compile_function
def _count_duplicates(order: Any, count: int, now_s: float) -> None:
    order.duplicate_datagrams += count
    order.strict_end_s = now_s + _STRICT_DURATION_S if count else order.strict_end_s


@compile_function
def _release_plain(order: Any, buffer: Any, is_due: bool, now_s: float) -> None:
    """Output what is certain, and if `is_due` at least one datagram. A gap counts as one lost datagram."""
    state = order.continuity
    while order.held_count:
        held, index = _get_held(order), 0
        if not continuity.is_continuation(state, state.markers, held[0].data[: held[0].size]):
            is_disordered = continuity.find_gaps(state, held)
            order_count = continuity.search_order(state, held, is_due) if is_disordered else 2
            if order_count == 1:
                for position, index in enumerate(state.path[: state.path_length]):
                    order.reordered_datagrams += index > state.path[position : state.path_length].min()
                    _output_held(order, buffer, index, now_s)
                _count_duplicates(order, order.held_count - state.path_length, now_s)
                order.held_count = 0
                return
            if not is_due:
                return
            is_due = False
            if not order_count and state.path_length:
                order.reordered_datagrams, index = order.reordered_datagrams + 1, state.path[0]
            elif continuity.is_first_a_copy(state, held):
                _count_duplicates(order, 1, now_s)
                _remove_held(order, 0)
                continue
            elif is_disordered and order_count:  # The rest alone would seem to have one order, which may be wrong.
                for index in range(order.held_count):
                    order.lost_datagrams += state.has_gap[index]
                    _output_held(order, buffer, index, now_s)
                order.held_count = 0
                return
            else:
                order.lost_datagrams += 1
                state.markers[:] = continuity.NO_MARKER
        _output_held(order, buffer, index, now_s)
        _remove_held(order, index)
        is_due = False


@compile_function
def _compute_fingerprint(payload: Any) -> int:
    fingerprint, factor = read_integer(payload, len(payload) - 4, 4), _FINGERPRINT_FACTOR
    for word in view_memory(get_array_address(payload), len(payload) // 8, np.int64):
        fingerprint, factor = fingerprint + (word ^ word >> 29) * factor, factor * _FINGERPRINT_FACTOR
    return int(fingerprint)


@compile_function
def _receive_plain(order: Any, buffer: Any, payload: Any, now_s: float) -> None:
    state, fingerprint = order.continuity, _compute_fingerprint(payload)
    state.is_strict = now_s < order.strict_end_s
    if not order.held_count and continuity.is_continuation(state, state.markers, payload):
        _output_payload(order, buffer, payload, NO_SEQUENCE, now_s)
    else:
        held = _hold_payload(order, payload, NO_SEQUENCE, now_s)
        held.fingerprint, held.copy_distance = fingerprint, 0
        for distance in range(_FINGERPRINT_COUNT, 0, -1):
            if order.fingerprints[(order.fingerprint_count - distance) % _FINGERPRINT_COUNT] == fingerprint:
                held.copy_distance = distance
        _release_plain(order, buffer, order.held_count == continuity.MAX_HELD_COUNT, now_s)
    order.fingerprints[order.fingerprint_count % _FINGERPRINT_COUNT] = fingerprint
    order.fingerprint_count += 1


@compile_function
def _skip_gap(order: Any, buffer: Any, now_s: float) -> None:
    """Release at least one held datagram."""
    if _get_held(order)[0].sequence == NO_SEQUENCE:
        _release_plain(order, buffer, True, now_s)
    else:
        _skip_rtp_gap(order, buffer, now_s)


@compile_function
def skip_expired_gaps(order: Any, buffer: Any, now_s: float) -> None:
    while order.held_count and now_s >= _get_held(order)[0].time_s + REORDER_TIMEOUT_S:
        _skip_gap(order, buffer, now_s)


@compile_function
def _is_aligned(payload: Any) -> bool:
    is_aligned = len(payload) % PACKET_SIZE == 0
    for start in range(0, len(payload), PACKET_SIZE):
        is_aligned &= payload[start] == SYNC_BYTE
    return is_aligned


@compile_function
def receive_payload(order: Any, buffer: Any, payload: Any, sequence: int, now_s: float) -> None:
    """Append `payload` to the picture buffer in its order. It must not be empty."""
    is_unaligned = sequence == NO_SEQUENCE and not _is_aligned(payload)
    if order.is_unaligned and not is_unaligned:
        order.continuity.markers[:], order.is_unaligned = continuity.NO_MARKER, False
    if is_unaligned or len(payload) > _MAX_HELD_SIZE:
        while order.held_count:
            _skip_gap(order, buffer, now_s)
        order.is_unaligned = is_unaligned
        _output_payload(order, buffer, payload, sequence, now_s)
    elif sequence == NO_SEQUENCE:
        _receive_plain(order, buffer, payload, now_s)
    else:
        _receive_rtp(order, buffer, payload, sequence, now_s)


class DatagramOrder:
    def __init__(self) -> None:
        self._state, self._held = np.zeros(1, _STATE), allocate_pages(MAX_RTP_HELD_COUNT * _HELD_SIZE)
        self._state["held_address"] = self._held.ctypes.data
        self.address: int = self._state.ctypes.data

    def get_counts(self) -> dict[str, int]:
        return dict(zip(_COUNT_NAMES, self._state.view(np.int64)[: len(_COUNT_NAMES)].tolist(), strict=True))
