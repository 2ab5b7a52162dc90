"""What the continuity counters of MPEG-TS packets prove about the order of datagrams without sequence numbers.

A *marker* has the counter and the last bytes of a PID's latest packet. A datagram *continues* the markers if its first
packet of each PID may follow that packet (ISO/IEC 13818-1, 2.4.3.3). Every datagram of a valid stream does.
See journal/datagram-ingest.md.
"""

from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function
from relaytree.node.ingest.mpegts_health import NULL_PID
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE

MAX_HELD_COUNT = 12  # Counters repeat after 16 datagrams of one PID.
NO_MARKER = 0

_MAX_SEARCH_STEP_COUNT = 100
# Filler data repeats with the counters, so a datagram of it that equals an earlier one may also follow a gap.
_MAX_FILLER_COPY_DISTANCE, _MAX_DUE_FILLER_COPY_DISTANCE = 3, 8
CONTINUITY = np.dtype(
    [
        (
            "is_strict",
            np.int64,
        ),  # A repeated packet of a PES stream is a gap, because the network duplicates datagrams.
        ("has_pes_gap", np.int64),  # As of `find_gaps`, like the next.
        ("has_two_gaps", np.int64),  # Of one PID. With only one, a datagram that fits it may do so by chance.
        ("path_length", np.int64),
        ("path", np.int64, MAX_HELD_COUNT),  # The result of `search_order`: indexes of held datagrams.
        ("trial_path", np.int64, MAX_HELD_COUNT),
        ("has_gap", np.uint8, 16),  # By held datagram, as of `find_gaps`.
        ("markers", np.uint32, NULL_PID + 1),  # After the output.
        ("trial_markers", np.uint32, NULL_PID + 1),
        ("gap_counts", np.uint8, NULL_PID + 1),
        ("is_pes", np.uint8, NULL_PID + 1),  # Multiplexers that replay their tables may repeat the other counters.
    ]
)


@compile_function
def _is_discontinuity(payload: Any, start: int) -> bool:
    return bool(payload[start + 3] & 0x20 and payload[start + 4] and payload[start + 5] & 0x80)


@compile_function
def _read_counted_pid(payload: Any, start: int) -> int:
    """Return `NULL_PID` for a packet that neither advances nor sets a counter."""
    if payload[start + 3] & 0x10 or _is_discontinuity(payload, start):
        return int(np.int64((payload[start + 1] & 0x1F) << 8 | payload[start + 2]))
    return NULL_PID


@compile_function
def _read_marker(payload: Any, start: int) -> int:
    end = start + PACKET_SIZE
    return int(
        payload[end - 3] << 24 | payload[end - 2] << 16 | payload[end - 1] << 8 | 0x10 | payload[start + 3] & 0x0F
    )


@compile_function
def _is_gap(state: Any, markers: Any, payload: Any, start: int) -> bool:
    """Return whether the packet at `start` is the datagram's first of its PID, and cannot follow its marker."""
    pid = _read_counted_pid(payload, start)
    if pid == NULL_PID or markers[pid] == NO_MARKER:
        return False
    for earlier_start in range(start - PACKET_SIZE, -1, -PACKET_SIZE):
        if _read_counted_pid(payload, earlier_start) == pid:
            return False
    step = (np.int64(payload[start + 3]) - np.int64(markers[pid])) & 0x0F
    if step == 0 and (not state.is_pes[pid] or (markers[pid] == _read_marker(payload, start) and not state.is_strict)):
        return False
    return step != 1 and not _is_discontinuity(payload, start)


@compile_function
def is_continuation(state: Any, markers: Any, payload: Any) -> bool:
    previous_pid = NULL_PID
    for start in range(0, len(payload), PACKET_SIZE):
        pid = _read_counted_pid(payload, start)
        is_consecutive = pid == previous_pid or (payload[start + 3] ^ (markers[pid] + 1)) & 0x0F == 0
        if not is_consecutive and _is_gap(state, markers, payload, start):
            return False
        previous_pid = pid
    return True


@compile_function
def record_markers(state: Any, markers: Any, payload: Any) -> None:
    for start in range(0, len(payload), PACKET_SIZE):
        pid = _read_counted_pid(payload, start)
        markers[pid] = _read_marker(payload, start)
        if payload[start + 1] & 0x40 and pid != NULL_PID:  # payload_unit_start_indicator
            offset = 5 + payload[start + 4] if payload[start + 3] & 0x20 else 4
            has_start_code = offset + 3 <= PACKET_SIZE and read_integer(payload, start + offset, 3) == 1
            state.is_pes[pid] = has_start_code or payload[start + 3] >= 0x80  # Tables are never scrambled.


@compile_function
def _get_payload(held: Any, index: int) -> Any:
    return held[index].data[: held[index].size]


@compile_function
def _has_common_pid(first: Any, second: Any) -> bool:
    for start in range(0, len(first), PACKET_SIZE):
        pid = _read_counted_pid(first, start)
        if pid != NULL_PID:
            for other_start in range(0, len(second), PACKET_SIZE):
                if _read_counted_pid(second, other_start) == pid:
                    return True
    return False


@compile_function
def _start_trial(state: Any, held: Any) -> None:
    for index in range(len(held)):
        for start in range(0, held[index].size, PACKET_SIZE):
            pid = _read_counted_pid(held[index].data, start)
            state.trial_markers[pid], state.gap_counts[pid] = state.markers[pid], 0


@compile_function
def find_gaps(state: Any, held: Any) -> bool:
    """Return whether more than a loss or a splice has happened: a PID has two gaps, or a datagram may be a copy."""
    _start_trial(state, held)
    state.has_pes_gap, state.has_two_gaps, has_copy = False, False, False
    for index in range(len(held)):
        payload, state.has_gap[index] = _get_payload(held, index), False
        for start in range(0, len(payload), PACKET_SIZE):
            if _is_gap(state, state.trial_markers, payload, start):
                pid, state.has_gap[index] = _read_counted_pid(payload, start), True
                state.gap_counts[pid] += 1
                state.has_pes_gap |= state.is_pes[pid]
                state.has_two_gaps |= state.gap_counts[pid] > 1
        record_markers(state, state.trial_markers, payload)
        has_copy |= held[index].copy_distance > 0
    return bool(state.has_two_gaps or (has_copy and state.has_pes_gap))


@compile_function
def _is_certain_copy(state: Any, held: Any, index: int) -> bool:
    """Return whether the datagram equals an earlier one, and has PES data other than filler."""
    if held[index].copy_distance and state.has_pes_gap:
        payload = _get_payload(held, index)
        for end in range(PACKET_SIZE, len(payload) + 1, PACKET_SIZE):
            if state.is_pes[_read_counted_pid(payload, end - PACKET_SIZE)] and payload[end - 2] != payload[end - 1]:
                return True
    return False


@compile_function
def _is_copy(state: Any, held: Any, index: int, is_due: bool) -> bool:
    """Until the timeout, a datagram of filler waits for those that would show that it is early."""
    max_distance = _MAX_DUE_FILLER_COPY_DISTANCE if is_due else _MAX_FILLER_COPY_DISTANCE
    return (state.has_pes_gap != 0 and 0 < held[index].copy_distance <= max_distance) or _is_certain_copy(
        state, held, index
    )


@compile_function
def _find_successor(state: Any, held: Any, depth: int, min_index: int) -> int:
    """Return the first index from `min_index` that continues `trial_path[:depth]`, or -1.

    Only a datagram that shares a PID with the first such one, and differs from it, gives another order of packets.
    """
    _start_trial(state, held)
    for index in state.trial_path[:depth]:
        record_markers(state, state.trial_markers, _get_payload(held, index))
    first = -1
    if depth and not state.has_two_gaps:
        min_index = max(min_index, state.trial_path[depth - 1])
    for index in range(len(held)):
        payload = _get_payload(held, index)
        if index in state.trial_path[:depth] or _is_certain_copy(state, held, index):
            continue
        if not is_continuation(state, state.trial_markers, payload):
            continue
        is_alternative = first < 0 or (
            held[index].fingerprint != held[first].fingerprint and _has_common_pid(_get_payload(held, first), payload)
        )
        if is_alternative and index >= min_index:
            return index
        first = index if first < 0 else first
    return -1


@compile_function
def _is_complete(state: Any, held: Any, depth: int, is_due: bool) -> bool:
    """Return whether the datagrams that `trial_path[:depth]` omits are copies."""
    is_complete = depth > 0
    for index in range(len(held)):
        is_complete &= index in state.trial_path[:depth] or _is_copy(state, held, index, is_due)
    return is_complete


@compile_function
def search_order(state: Any, held: Any, is_due: bool) -> int:
    """Return the number of orders without a gap, up to 2. Call `find_gaps` first.

    With one, `path` is that order. With none, it is a late datagram with which the first gap closes, or empty.
    """
    order_count = depth = min_index = state.path_length = 0
    for _ in range(_MAX_SEARCH_STEP_COUNT):
        index = _find_successor(state, held, depth, min_index)
        if index >= 0:
            state.trial_path[depth], depth, min_index = index, depth + 1, 0
            if index == 0 and not order_count and state.has_gap[state.trial_path[0]]:
                state.path[0], state.path_length = state.trial_path[0], 1
            continue
        if not min_index and _is_complete(state, held, depth, is_due):
            order_count, state.path_length = order_count + 1, depth
            for position in range(depth):
                state.path[position] = state.trial_path[position]
        if order_count > 1 or not depth:
            return order_count
        depth -= 1
        min_index = state.trial_path[depth] + 1
    return 2


@compile_function
def is_first_a_copy(state: Any, held: Any) -> bool:
    """Return whether the stream continues without the first datagram, which is a copy. Call `find_gaps` first."""
    for index in range(1, len(held)):
        payload = _get_payload(held, index)
        if _has_common_pid(_get_payload(held, 0), payload) and not _is_copy(state, held, index, False):
            return _is_copy(state, held, 0, True) and is_continuation(state, state.markers, payload)
    return _is_copy(state, held, 0, True)
