"""The compiled schedule and writes of a worker's live frames. See journal/viewer-hot-path.md.

A group keeps the addresses of its latest frames in a ring. It is *held* for the batching time, is then *due*, and gets
a *round*, which writes to each steady stream the frames from that stream's cursor on. A stream that waits for its turn
accumulates frames, so the number of system calls falls as the load rises.
"""

import math
import time
from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, get_array_address, view_buffer, view_memory
from relaytree.model.delay_histogram import DELAY_BUCKET_BOUNDS_MS, DELAY_BUCKET_COUNT
from relaytree.model.records import RECORD_HEADER
from relaytree.node.core.streams.steady_feeds import FRAME_FIELD_COUNT
from relaytree.node.io import native
from relaytree.node.io.record_kernels import MAX_SEALED_SEGMENT_BYTES, MAX_SEGMENT_BYTES, get_traffic_key, seal_records

RING_LENGTH = 64
# A frame is written at once if batching would leave less than this of its channel's delay bound.
_BATCHING_MARGIN_S = 0.08
_FRAME_JITTER_S = 0.004
_HEADER_SIZE, _LENGTH, _ORIGIN_TIME = RECORD_HEADER.size, 2, 14  # Of a record.
_STAMP_SIZE_BYTES = 2
_LINE_END_INDEX = 8  # In `chunk_header`, after the digits.
_MAX_BODY_BYTES = MAX_SEGMENT_BYTES - _LINE_END_INDEX - 4
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
_DELAY_BOUNDS_S = np.array(DELAY_BUCKET_BOUNDS_MS) / 1000
_CLOCK_MONOTONIC = time.CLOCK_MONOTONIC

# The fields of a steady stream. `CURSOR` is the number of its next frame.
DESCRIPTOR, KEY_ADDRESS, IS_CHUNKED, RECORD_OFFSET, CURSOR, STREAM_FIELD_COUNT = range(6)
# What a kernel leaves to its caller.
FINISHED, TIMED_OUT, DEMOTE_GROUP, DEMOTE_STREAM, SERVE_OTHER_STREAMS = range(5)
_HELD, _DUE, _NO_GROUP = 0, 1, -1

GROUP = np.dtype(
    [
        *((name, np.int64) for name in ("streams_address", "stream_count", "has_other_streams")),
        ("frame_count", np.int64),
        ("min_cursor", np.int64),  # A lower bound.
        ("frame_interval_s", np.float64),
        # By queue.
        ("is_queued", np.int32, (2,)),
        ("next_group", np.int32, (2,)),
        ("due_time_s", np.float64, (2,)),
        # The address and the size of a record; in microseconds, its arrival, its ingest time and its delay bound.
        ("frames", np.int64, (RING_LENGTH, 5)),
    ],
    align=True,
)
SCHEDULE = np.dtype(
    [
        ("first_group", np.int64, (2,)),  # By queue, like the next field.
        ("last_group", np.int64, (2,)),
        # The round in progress. It serves the streams from the last to the first.
        *((name, np.int64) for name in ("round_group", "round_frame_count", "remaining_count")),
        ("round_time_s", np.float64),
        # Since the previous report.
        *((name, np.float64) for name in ("min_lag_s", "delay_sum_s")),
        ("sent_bytes", np.int64),
        ("delay_frame_counts", np.int64, (DELAY_BUCKET_COUNT,)),
        # One write.
        ("time", np.int64, (2,)),  # struct timespec
        ("chunk_header", np.uint8, (16,)),
        ("vectors", np.int64, (2 * RING_LENGTH + 2, 2)),
        ("record_headers", np.uint8, (RING_LENGTH, _HEADER_SIZE)),
        ("output", np.uint8, (MAX_SEALED_SEGMENT_BYTES,)),
    ],
    align=True,
)


def create_schedule() -> Any:
    schedule = np.zeros(1, SCHEDULE)
    schedule["first_group"], schedule["round_group"], schedule["min_lag_s"] = _NO_GROUP, _NO_GROUP, math.inf
    schedule["chunk_header"][0, _LINE_END_INDEX : _LINE_END_INDEX + 2] = list(b"\r\n")
    return schedule


@compile_function
def _push_group(schedule: Any, groups: Any, queue: int, group_id: int, due_time_s: float) -> None:
    group = groups[group_id]
    if group.is_queued[queue]:
        return
    group.is_queued[queue], group.next_group[queue], group.due_time_s[queue] = True, _NO_GROUP, due_time_s
    if schedule.first_group[queue] == _NO_GROUP:
        schedule.first_group[queue] = group_id
    else:
        groups[schedule.last_group[queue]].next_group[queue] = group_id
    schedule.last_group[queue] = group_id


@compile_function
def _pop_group(schedule: Any, groups: Any, queue: int) -> Any:
    group_id = schedule.first_group[queue]
    schedule.first_group[queue], groups[group_id].is_queued[queue] = groups[group_id].next_group[queue], False
    return group_id


@compile_function
def _get_first_time_s(schedule: Any, groups: Any, queue: int) -> float:
    group_id = schedule.first_group[queue]
    return math.inf if group_id == _NO_GROUP else float(groups[group_id].due_time_s[queue])


@compile_function
def _start_round(schedule: Any, groups: Any) -> bool:
    """Return whether a round is in progress."""
    if schedule.round_group == _NO_GROUP and schedule.first_group[_DUE] != _NO_GROUP:
        schedule.round_group = _pop_group(schedule, groups, _DUE)
        group = groups[schedule.round_group]
        schedule.round_time_s, schedule.round_frame_count = group.due_time_s[_DUE], group.frame_count
        schedule.remaining_count = group.stream_count
    return bool(schedule.round_group != _NO_GROUP)


@compile_function
def _find_payload_end(record: Any) -> Any:
    """Return the size of `record` without its HLS stamp; see `node.stamps`."""
    if not record[0]:
        return len(record)
    return len(record) - _STAMP_SIZE_BYTES - read_integer(record, len(record) - _STAMP_SIZE_BYTES, _STAMP_SIZE_BYTES)


@compile_function
def _record_delay(schedule: Any, delay_s: float, stream_count: int) -> None:
    index = 0
    while index < len(_DELAY_BOUNDS_S) and _DELAY_BOUNDS_S[index] < delay_s:
        index += 1
    schedule.delay_frame_counts[index] += stream_count
    schedule.delay_sum_s += stream_count * max(delay_s, 0.0)


@compile_kernel("void(int64, float64, int64)")
def record_delay(schedule_address: int, delay_s: float, stream_count: int) -> None:
    _record_delay(view_memory(schedule_address, 1, SCHEDULE)[0], delay_s, stream_count)


@compile_kernel(
    f"UniTuple(int64, 2)(int64, int64, int64, Buffer(uint8, 1, 'C', readonly=True), {WORDS}, int64, "
    "float64, float64, float64, float64)",
    uses_heap=False,
)
def add_frames(
    schedule_address: int,
    groups_address: int,
    group_count: int,
    memory: Any,
    records: Any,
    start: int,
    arrival_time_s: float,
    send_time_s: float,
    now_s: float,
    batching_s: float,
) -> tuple[int, int]:
    """Add the frames of `WriteRecords.records[start:]`. Return the result, and the index of the record that causes it.

    `DEMOTE_GROUP`: it is not added, because the ring is full, or because blocked streams should share such a large
    frame. `SERVE_OTHER_STREAMS`: it is added, and the streams that are not steady require a copy.
    """
    schedule, data = view_memory(schedule_address, 1, SCHEDULE)[0], view_buffer(memory, np.uint8)
    groups = view_memory(groups_address, group_count, GROUP)
    for index in range(start, len(records), FRAME_FIELD_COUNT):
        group_id, offset, size = records[index], records[index + 1], records[index + 2]
        if group_id >= group_count or not (groups[group_id].stream_count or groups[group_id].has_other_streams):
            continue
        group, record = groups[group_id], data[offset : offset + size]
        if offset < 0 or len(record) != size or _find_payload_end(record) < _HEADER_SIZE:
            raise IndexError("a record exceeds memory, or its stamp exceeds its payload")
        if not group.stream_count:
            group.min_cursor = group.frame_count
        elif size > _MAX_BODY_BYTES or group.frame_count - group.min_cursor == RING_LENGTH:
            return DEMOTE_GROUP, index
        frame = group.frames[group.frame_count % RING_LENGTH]
        frame[0], frame[1], frame[2] = get_array_address(record), size, int(1e6 * arrival_time_s)
        ingest_time_us, delay_bound_us = records[index + 3], abs(records[index + 4])
        # The feed has marked a frame that was late already, so only its wait in the worker counts.
        frame[3], frame[4] = frame[2] if records[index + 4] < 0 else ingest_time_us, delay_bound_us
        group.frame_count += 1
        hold_s = batching_s - batching_s % group.frame_interval_s  # Only whole intervals add frames to a write.
        if (
            not hold_s
            or now_s + hold_s + _BATCHING_MARGIN_S >= (ingest_time_us + delay_bound_us) / 1e6
            or group.frame_count - group.min_cursor >= RING_LENGTH // 2
        ):
            _push_group(schedule, groups, _DUE, group_id, send_time_s)
        elif not group.is_queued[_DUE]:
            _push_group(schedule, groups, _HELD, group_id, send_time_s + hold_s + _FRAME_JITTER_S)
        if group.has_other_streams:
            return SERVE_OTHER_STREAMS, index
    return FINISHED, len(records)


@compile_function
def _gather_frames(schedule: Any, group: Any, stream: Any, wall_time_s: float) -> tuple[int, int]:
    """Put the next frames of `stream` into `vectors[1:]`, without their stamps. Return the end index and the size."""
    vectors, end, body_size = schedule.vectors, 1, 0
    while stream[CURSOR] < group.frame_count:
        ring_index = stream[CURSOR] % RING_LENGTH
        address, start = group.frames[ring_index, 0], stream[RECORD_OFFSET]
        record = view_memory(address, group.frames[ring_index, 1], np.uint8)
        payload_end = _find_payload_end(record)
        size = payload_end - start
        if body_size + size > _MAX_BODY_BYTES:
            break
        stream[CURSOR] += 1
        if not size:
            continue
        if record[0] and not start:
            header, start = schedule.record_headers[ring_index], _HEADER_SIZE
            native.memmove(header.ctypes.data, address, _HEADER_SIZE)
            header[0] = 0
            for index in range(4):
                header[_LENGTH + index] = payload_end - _HEADER_SIZE >> 8 * (3 - index)
            vectors[end, 0], vectors[end, 1], end = get_array_address(header), _HEADER_SIZE, end + 1
        vectors[end, 0], vectors[end, 1], end = address + start, payload_end - start, end + 1
        body_size += size
        _record_delay(schedule, wall_time_s - read_integer(record, _ORIGIN_TIME, 8) / 1e6, 1)
    schedule.sent_bytes += body_size
    return end, body_size


@compile_function
def _add_chunk_framing(schedule: Any, end: int, size: int) -> Any:
    """Enclose `vectors[1:end]`, which have `size` bytes, in an HTTP chunk. Return its size."""
    vectors, digit_count = schedule.vectors, 0
    line_end_address = get_array_address(schedule.chunk_header) + _LINE_END_INDEX
    while size >> 4 * digit_count:
        schedule.chunk_header[_LINE_END_INDEX - 1 - digit_count] = _HEX_DIGITS[size >> 4 * digit_count & 15]
        digit_count += 1
    vectors[0, 0], vectors[0, 1] = line_end_address - digit_count, digit_count + 2
    vectors[end, 0], vectors[end, 1] = line_end_address, 2
    return size + digit_count + 4


@compile_function
def _send_vectors(descriptor: int, vectors: Any, rest_address: int) -> Any:
    """Copy what the socket does not accept to `rest_address`, and return its size."""
    sent_size = max(0, native.writev(descriptor, vectors.ctypes.data, len(vectors)))
    rest_size = 0
    for index in range(len(vectors)):
        size = vectors[index, 1] - sent_size
        if size > 0:
            native.memmove(rest_address + rest_size, vectors[index, 0] + sent_size, size)
            rest_size += size
        sent_size = max(0, -size)
    return rest_size


@compile_function
def _write_stream(schedule: Any, group: Any, stream: Any, wall_time_s: float) -> Any:
    """Write one segment. Return the size of what the socket has not accepted, which is then in `output`."""
    end, size = _gather_frames(schedule, group, stream, wall_time_s)
    if not size:  # An empty HTTP chunk would end the response.
        return 0
    vectors, output_address = schedule.vectors[1:end], get_array_address(schedule.output)
    if stream[IS_CHUNKED]:
        size = _add_chunk_framing(schedule, end, size)
        vectors = schedule.vectors[: end + 1]
    if stream[KEY_ADDRESS]:
        vectors[0, 1] = seal_records(get_traffic_key(stream[KEY_ADDRESS]), vectors, size, schedule.output)[1]
        vectors[0, 0] = output_address
        vectors = vectors[:1]
    return _send_vectors(stream[DESCRIPTOR], vectors, output_address)


@compile_function
def _read_clock_s(schedule: Any) -> float:
    native.clock_gettime(_CLOCK_MONOTONIC, schedule.time.ctypes.data)
    return float(schedule.time[0] + schedule.time[1] / 1e9)


@compile_function
def _release_groups(schedule: Any, groups: Any, now_s: float) -> None:
    while _get_first_time_s(schedule, groups, _HELD) <= now_s:
        group_id = _pop_group(schedule, groups, _HELD)
        _push_group(schedule, groups, _DUE, group_id, groups[group_id].due_time_s[_HELD])
    if _start_round(schedule, groups) and schedule.round_time_s <= now_s:
        schedule.min_lag_s = min(schedule.min_lag_s, now_s - schedule.round_time_s)


@compile_function
def _continue_round(
    schedule: Any, group: Any, end_time_s: float, stale_time_s: float, wall_offset_s: float
) -> tuple[int, int]:
    streams = view_memory(group.streams_address, (group.stream_count, STREAM_FIELD_COUNT), np.int64)
    # A removed stream is replaced by the last one, which has had its turn unless none has.
    schedule.remaining_count = min(schedule.remaining_count, group.stream_count)
    while schedule.remaining_count:
        stream = streams[schedule.remaining_count - 1]
        if stream[CURSOR] == group.frame_count:
            schedule.remaining_count -= 1
            continue
        now_s = _read_clock_s(schedule)
        if now_s >= end_time_s:
            return TIMED_OUT, 0
        frame = group.frames[stream[CURSOR] % RING_LENGTH]
        if frame[2] < 1e6 * stale_time_s or 1e6 * now_s - frame[3] > frame[4]:
            return DEMOTE_STREAM, 0
        rest_size = _write_stream(schedule, group, stream, now_s + wall_offset_s)
        if rest_size:
            return DEMOTE_STREAM, rest_size
    group.min_cursor, schedule.round_group = max(group.min_cursor, schedule.round_frame_count), _NO_GROUP
    return SERVE_OTHER_STREAMS if group.has_other_streams else FINISHED, 0


@compile_kernel(
    "Tuple((int64, int64, int64, int64, float64))(int64, int64, int64, float64, float64, float64, float64)",
    uses_heap=False,
)
def write_groups(
    schedule_address: int,
    groups_address: int,
    group_count: int,
    start_time_s: float,
    end_time_s: float,
    stale_time_s: float,
    wall_offset_s: float,
) -> tuple[int, int, int, int, float]:
    """Run the rounds that are due at `start_time_s`. Start no write after `end_time_s`.

    Return the result; its group; for `DEMOTE_STREAM`, the stream's index and the size of its rest in `output`; and
    for `FINISHED`, when the next round is due. A frame that is late, or from before `stale_time_s`, demotes its stream.
    """
    schedule = view_memory(schedule_address, 1, SCHEDULE)[0]
    groups = view_memory(groups_address, group_count, GROUP)
    _release_groups(schedule, groups, start_time_s)
    while _start_round(schedule, groups):
        group_id, group = schedule.round_group, groups[schedule.round_group]
        result, rest_size = _continue_round(schedule, group, end_time_s, stale_time_s, wall_offset_s)
        if result != FINISHED:
            return result, group_id, schedule.remaining_count - 1, rest_size, 0.0
    time_s = _get_first_time_s(schedule, groups, _HELD)
    return FINISHED, _NO_GROUP, 0, 0, time_s


@compile_kernel("float64(int64, int64)")
def find_oldest_arrival_s(groups_address: int, group_count: int) -> float:
    """Return the earliest arrival of a frame that a steady stream may still require, or infinity."""
    time_s, groups = math.inf, view_memory(groups_address, group_count, GROUP)
    for index in range(group_count):
        group = groups[index]
        if group.stream_count and group.min_cursor < group.frame_count:
            time_s = min(time_s, group.frames[group.min_cursor % RING_LENGTH, 2] / 1e6)
    return time_s
