"""The compiled path for the frames of feeds in which nothing happens (sans-I/O). See journal/viewer-hot-path.md.

A feed is *steady* while its streams form one timely cohort, and no viewer waits. It then states in a `SteadyRow` which
frames require no decision. Those only advance the row, and are written together. Any other frame or event first makes
the feed take its row back, and account for the frames in it.
"""

import math
from array import array
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple, cast, get_type_hints

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_kernel
from relaytree.jit.memory import view_memory
from relaytree.model.records import RECORD_HEADER
from relaytree.node.core.streams.rate_meter import RateMeter, record_size
from relaytree.node.core.streams.viewer import Clock
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.timing import STALL_TIMEOUT_S

# Takes a buffer and, for each frame in it: the `group_id` of its row, the offset and the size of its record, and in
# microseconds its ingest time on this node's clock and its delay bound. The bound of a late frame is negated.
WriteRecords = Callable[[Buffer, "array[int]"], None]
FRAME_FIELD_COUNT = 5

# Offsets in `wire.FRAME_HEADER`.
_CHANNEL, _INGEST_TIME = 1, RECORD_OFFSET - 8
_FLAGS, _LENGTH, _SEQUENCE = RECORD_OFFSET + 1, RECORD_OFFSET + 2, RECORD_OFFSET + 6
_RECORD_HEADER_SIZE = RECORD_HEADER.size


class SteadyRow(NamedTuple):
    next_sequence: int  # 0 unless the feed is steady.
    arrival_time_s: float  # Of the newest frame, like the next field.
    ingest_time_s: float
    frame_count: int  # Those that the feed has not seen.
    group_id: int
    clock_offset_us: int
    max_age_s: float
    max_silence_s: float
    meter_address: int  # Of the feed's `RateMeter`, which the feed keeps until it has taken the row.


_ROW_DTYPE = np.dtype(list(get_type_hints(SteadyRow).items()))
_RATE_METER = np.dtype(RateMeter)
STALL_ADVANCE_S = STALL_TIMEOUT_S / 2  # The shared timer fires at most once in this time.


@compile_kernel(
    "UniTuple(int64, 2)(uint8[::1], Buffer(uint8, 1, 'C', readonly=True), Buffer(int64, 1, 'C'), float64, "
    "Buffer(int64, 1, 'C'))",
    uses_heap=False,
)
def _select_frames(row_bytes: Any, data: Buffer, offsets: Any, now_s: float, records: Any) -> tuple[int, int]:
    """Put the steady frames into `records`, and move the others to the start of `offsets`. Return both lengths."""
    rows, end, other_count = row_bytes.view(_ROW_DTYPE), 0, 0
    for index in range(len(offsets)):
        offset = offsets[index]
        channel = read_integer(data, offset + _CHANNEL, 2)
        if channel < len(rows):
            row = rows[channel]
            ingest_time_us = read_integer(data, offset + _INGEST_TIME, 8) + row.clock_offset_us
            if (
                0 < row.next_sequence == read_integer(data, offset + _SEQUENCE, 8)
                and now_s - ingest_time_us / 1e6 <= row.max_age_s
                and now_s - row.arrival_time_s <= row.max_silence_s
            ):
                size = _RECORD_HEADER_SIZE + read_integer(data, offset + _LENGTH, 4)
                row.next_sequence += 1
                row.frame_count += 1
                meter = view_memory(row.meter_address, 1, _RATE_METER)[0]
                record_size(meter, RECORD_OFFSET + size, data[offset + _FLAGS], ingest_time_us)
                row.arrival_time_s, row.ingest_time_s = now_s, ingest_time_us / 1e6
                records[end], records[end + 1], records[end + 2] = row.group_id, offset + RECORD_OFFSET, size
                records[end + 3], records[end + 4] = ingest_time_us, int(1e6 * row.max_age_s)
                end += FRAME_FIELD_COUNT
                continue
        offsets[other_count] = offset
        other_count += 1
    return end, other_count


class SteadyFeeds:
    def __init__(self, get_time_s: Callable[[], float], write_records: WriteRecords) -> None:
        self._get_time_s, self._write_records = get_time_s, write_records
        self._rows = np.zeros(0, _ROW_DTYPE)  # By channel.
        self._row_bytes = self._rows.view(np.uint8)
        self._stall_callbacks: dict[int, Callable[[], None]] = {}
        self._stall_deadline_s = math.inf
        self._cancel_stall_timer: Callable[[], None] = lambda: None

    def add_row(self, channel: int, row: SteadyRow) -> None:
        if channel >= len(self._rows):
            self._rows = np.concatenate((self._rows, np.zeros(channel + 1 - len(self._rows), _ROW_DTYPE)))
            self._row_bytes = self._rows.view(np.uint8)
        self._rows[channel] = row

    def get_newest_times_s(self, channel: int) -> tuple[float, float]:
        """Return the row's `arrival_time_s` and `ingest_time_s`."""
        return cast("tuple[float, float]", self._rows.item(channel)[1:3])

    def watch_stall(self, channel: int, clock: Clock, callback: Callable[[], None]) -> None:
        """Call `callback` once, shortly before the row's newest frame is `STALL_TIMEOUT_S` old, also after `take_row`.

        All channels share one timer, because a timer for each would fire in vain in every such period.
        """
        self._stall_callbacks[channel] = callback
        self._set_stall_timer(clock, self.get_newest_times_s(channel)[1] + STALL_TIMEOUT_S)

    def _set_stall_timer(self, clock: Clock, deadline_s: float) -> None:
        if deadline_s < self._stall_deadline_s:
            self._cancel_stall_timer()
            self._stall_deadline_s = deadline_s
            self._cancel_stall_timer = clock.set_timer(deadline_s, partial(self._handle_stall_timer, clock))

    def _handle_stall_timer(self, clock: Clock) -> None:
        channels, self._stall_deadline_s = np.array(list(self._stall_callbacks), np.intp), math.inf
        self._cancel_stall_timer = lambda: None
        deadlines_s = self._rows["ingest_time_s"][channels] + STALL_TIMEOUT_S
        is_due = deadlines_s <= clock.get_time_s() + STALL_ADVANCE_S
        self._set_stall_timer(clock, float(deadlines_s.min(initial=math.inf, where=~is_due)))
        for channel in channels[is_due].tolist():
            self._stall_callbacks.pop(channel)()

    def take_row(self, channel: int) -> SteadyRow:
        row = SteadyRow(*self._rows.item(channel))
        self._rows["next_sequence"][channel] = 0
        return row

    def write_frames(self, data: Buffer, offsets: "array[int]") -> Sequence[int]:
        """Implements `interface.FrameFilter`."""
        records = offsets * FRAME_FIELD_COUNT
        end, other_count = _select_frames(self._row_bytes, data, offsets, self._get_time_s(), records)
        if not other_count:
            self._write_records(data, records)
            return ()
        if end:
            self._write_records(data, records[:end])
        return offsets[:other_count]
