"""The first-priority checks of ETSI TR 101 290 on whole packets. `PacketReader` counts the two of synchronization.

Repetition intervals are measured on the stream's own clock, so a stall or a backlog of the sender is no table error.
"""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import get_array_address, view_memory
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, TICKS_PER_S

TABLE_TIMEOUT_S = 0.5
# For video and audio. Cues and subtitles may pause for any time.
STREAM_TIMEOUT_S = 5.0
NULL_PID = 0x1FFF

_MAX_WATCHED_COUNT = 512
_MAX_CLOCK_STEP_S = 1.0  # A larger one is a discontinuity. After this long without a PCR, arrival times apply.
_MAX_ARRIVAL_STEP_S = 0.1  # A longer pause between two chunks is a stall.
_PAT_TABLE_ID, _PMT_TABLE_ID = 0, 2
# The bits of a PID's entry, above its latest continuity_counter.
_HAS_COUNTER, _IS_DUPLICATE, _HAS_OCCURRED, _IS_TABLE = 0x10, 0x20, 0x40, 0x80
_COUNT_NAMES = "packets", "pat_errors", "continuity_errors", "pmt_errors", "pid_errors"
_STATE = np.dtype(
    [
        *((name, np.int64) for name in (*_COUNT_NAMES, "clock_pid", "clock_reference", "watched_count")),
        ("arrival_time_s", np.float64),
        ("clock_age_s", np.float64),  # Since the latest PCR, without stalls.
        ("first_error_time_s", np.float64),  # This and the next are the result of `take_error_times_s`.
        ("last_error_time_s", np.float64),
        ("packet_times_s", np.float64, NULL_PID + 1),  # The arrival of each PID's latest payload.
        ("absences_s", np.float64, _MAX_WATCHED_COUNT),
        ("watched_pids", np.int16, _MAX_WATCHED_COUNT),
        ("entries", np.uint8, NULL_PID + 1),
    ]
)


@compile_function
def _advance_clock(state: Any, step_s: float) -> None:
    """Count one error for each timeout during which a watched PID has not occurred."""
    for index in range(state.watched_count):
        pid = state.watched_pids[index]
        entry = state.entries[pid]
        state.entries[pid] = entry & ~_HAS_OCCURRED
        state.absences_s[index] = 0.0 if entry & _HAS_OCCURRED else state.absences_s[index] + step_s
        if state.absences_s[index] > (TABLE_TIMEOUT_S if entry & _IS_TABLE else STREAM_TIMEOUT_S):
            state.absences_s[index] = 0.0
            state.pat_errors += pid == 0
            state.pmt_errors += pid != 0 and entry & _IS_TABLE != 0
            state.pid_errors += entry & _IS_TABLE == 0


@compile_function
def _handle_clock_reference(state: Any, pid: int, clock_reference: int) -> None:
    if pid == state.clock_pid:
        step_s = (clock_reference - state.clock_reference) / TICKS_PER_S
        _advance_clock(state, step_s if 0 <= step_s <= _MAX_CLOCK_STEP_S else 0.0)
    if pid == state.clock_pid or state.clock_pid == NULL_PID:
        state.clock_pid, state.clock_reference, state.clock_age_s = pid, clock_reference, 0.0


@compile_function
def _check_table_packet(state: Any, packets: Any, start: int, pid: int) -> bool:
    """Return whether a section of the PID's table starts in the packet."""
    if packets[start + 3] & 0xC0:  # transport_scrambling_control
        state.pat_errors += pid == 0
        state.pmt_errors += pid != 0
        return False
    offset = 5 + packets[start + 4] if packets[start + 3] & 0x20 else 4
    if not packets[start + 1] & 0x40 or offset >= PACKET_SIZE:
        return False
    offset += 1 + packets[start + offset]  # pointer_field
    if offset >= PACKET_SIZE:
        return False
    # A PMT's PID may also carry private sections.
    state.pat_errors += pid == 0 and packets[start + offset] != _PAT_TABLE_ID
    return bool(packets[start + offset] == (_PMT_TABLE_ID if pid else _PAT_TABLE_ID))


@compile_function
def _record_error(state: Any, earliest_time_s: float, now_s: float) -> None:
    state.first_error_time_s = min(state.first_error_time_s, now_s)
    state.last_error_time_s = max(state.last_error_time_s, earliest_time_s)


@compile_function
def count_errors(state_bytes: Any, packets: Any, now_s: float) -> None:
    """`state_bytes` is `StreamHealth.state_bytes`. Each of the stream's packets must pass once, in order."""
    state = view_memory(get_array_address(state_bytes), 1, _STATE)[0]
    entries, times_s = state.entries, state.packet_times_s
    other_error_count = state.pat_errors + state.pmt_errors + state.pid_errors
    for start in range(0, len(packets) - PACKET_SIZE + 1, PACKET_SIZE):
        pid, flags = (packets[start + 1] & 0x1F) << 8 | packets[start + 2], packets[start + 3]
        if pid == NULL_PID:
            continue
        field_flags = packets[start + 5] if flags & 0x20 and packets[start + 4] else 0
        if field_flags & 0x10:
            _handle_clock_reference(state, pid, read_integer(packets, start + 6, 5) >> 7)
        if field_flags & 0x80:  # discontinuity_indicator
            entries[pid] &= ~_HAS_COUNTER
        if not flags & 0x10:  # Without a payload, the counter does not advance.
            continue
        entry, step = entries[pid], (flags - entries[pid]) & 0x0F
        is_duplicate = entry & _HAS_COUNTER != 0 and step == 0
        # A packet may be sent twice, but not three times (ISO/IEC 13818-1, 2.4.3.3).
        if entry & _HAS_COUNTER and step != 1 and (step or entry & _IS_DUPLICATE):
            state.continuity_errors += 1
            _record_error(state, times_s[pid], now_s)  # A PID with rare packets shows a loss seconds later.
        times_s[pid] = now_s
        if not entry & _IS_TABLE or _check_table_packet(state, packets, start, pid):
            entry |= _HAS_OCCURRED
        entries[pid] = entry & (_IS_TABLE | _HAS_OCCURRED) | _HAS_COUNTER | is_duplicate * _IS_DUPLICATE | flags & 0x0F
    state.packets += len(packets) // PACKET_SIZE
    step_s, state.arrival_time_s = min(max(now_s - state.arrival_time_s, 0.0), _MAX_ARRIVAL_STEP_S), now_s
    state.clock_age_s += step_s
    if state.clock_age_s > _MAX_CLOCK_STEP_S:
        state.clock_pid = NULL_PID
        _advance_clock(state, step_s)
    if state.pat_errors + state.pmt_errors + state.pid_errors > other_error_count:
        _record_error(state, now_s, now_s)


@compile_kernel("void(uint8[::1], Buffer(uint8, 1, 'C', readonly=True), float64)")
def check_packets(state_bytes: Any, packets: bytes, now_s: float) -> None:
    count_errors(state_bytes, packets, now_s)


class StreamHealth:
    """The state of `check_packets` for one publisher."""

    def __init__(self) -> None:
        self.state_bytes = np.zeros(_STATE.itemsize, np.uint8)
        self._state = self.state_bytes.view(_STATE)[0]
        self._state["clock_pid"] = NULL_PID
        self.watch_pids([0], [])
        self.take_error_times_s()

    def watch_pids(self, table_pids: Iterable[int], stream_pids: Iterable[int]) -> None:
        """Expect the PAT and the PMTs on `table_pids`, and video or audio on `stream_pids`."""
        state, tables = self._state, list(table_pids)
        old_pids = state["watched_pids"][: state["watched_count"]].tolist()
        absences_s = dict(zip(old_pids, state["absences_s"][: len(old_pids)].tolist(), strict=True))
        pids = list(dict.fromkeys([*tables, *stream_pids]))[:_MAX_WATCHED_COUNT]
        state["watched_count"], state["watched_pids"][: len(pids)] = len(pids), pids
        state["absences_s"][: len(pids)] = [absences_s.get(pid, 0.0) for pid in pids]
        state["entries"] &= 0xFF ^ _IS_TABLE
        state["entries"][tables] |= _IS_TABLE

    def take_error_times_s(self) -> tuple[float, float]:
        """Bound the errors since the previous call: the first occurred by the first time, the last after the second."""
        state = self._state
        times_s = float(state["first_error_time_s"]), float(state["last_error_time_s"])
        state["first_error_time_s"], state["last_error_time_s"] = math.inf, -math.inf
        return times_s

    def get_counts(self) -> dict[str, int]:
        return dict(zip(_COUNT_NAMES, self.state_bytes.view(np.int64)[: len(_COUNT_NAMES)].tolist(), strict=True))
