"""The compiled hot path: it parses what links have received, checks the order, records each frame and fans it out."""

import re
import struct
from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, SharedRecord, define_fields, get_array_address, view_buffer, view_memory
from relaytree.model.records import KEYFRAME_FLAG, MAX_FRAME_SIZE_BYTES
from relaytree.node.core.buffers.send_queue import can_stage_ranges, stage_range
from relaytree.node.core.wire import FRAME_HEADER_SIZE, FRAME_ROUTING_HEADER, MessageKind

STAGE_SIZE = 128  # A power of two.
# The fields of a slot's row in `ChannelTable.routes`. The rows of its queues in the `RangeTable` follow.
IS_WATCHED, HAS_LIST_QUEUES, QUEUE_COUNT, ROUTE_HEADER_SIZE = range(4)
LINK_ADDRESS, OFFSET, END, READ_FIELD_COUNT = range(4)  # The fields of a read. The link is a `ReceiveState`.


def _list_field_offsets(layout: struct.Struct) -> list[int]:
    fields = re.finditer(r"[A-Za-wyz]", layout.format)  # `x` is padding.
    return [struct.calcsize(layout.format[: field.end()]) - struct.calcsize(f"!{field[0]}") for field in fields]


KIND_OFFSET, CHANNEL_OFFSET, WATERMARK_OFFSET, FLAGS_OFFSET, LENGTH_OFFSET, SEQUENCE_OFFSET = _list_field_offsets(
    FRAME_ROUTING_HEADER
)
_FRAME_KIND = int(MessageKind.FRAME)
TABLE_ARRAYS = f"UniTuple({WORDS}, 11)"  # `ChannelTable.kernel_arrays` in the signature of a kernel.
QUEUES_INDEX = 8  # Of `RangeTable.queues` in them.


@define_fields
class ReceiveState(SharedRecord):
    """Of a link from a parent."""

    source: int
    receive_time_s: float  # Silence counts from here.
    received_size: int  # Bytes since the handshake.
    is_silent: bool
    is_inside_message: bool  # The parser has the start of a message, which the next bytes continue.


_RECEIVE_STATE = np.dtype(ReceiveState)


@compile_function
def _record_reads(reads: Any, first_read: int, recent_time_s: float, now_s: float) -> tuple[int, int]:
    """Count the bytes of `reads` and note their time, up to a link that is silent or had none after `recent_time_s`.

    Return the index of that read, and the sum of the counted bytes.
    """
    total_size = 0
    for read_index in range(first_read, len(reads) // READ_FIELD_COUNT):
        row = read_index * READ_FIELD_COUNT
        link = view_memory(reads[row + LINK_ADDRESS], 1, _RECEIVE_STATE)[0]
        if link.is_silent or link.receive_time_s < recent_time_s:
            return read_index, total_size
        link.receive_time_s, size = now_s, reads[row + END] - reads[row + OFFSET]
        link.received_size += size
        total_size += size
    return len(reads) // READ_FIELD_COUNT, total_size


record_reads = compile_kernel(f"UniTuple(int64, 2)({WORDS}, int64, float64, float64)", uses_heap=False)(_record_reads)


@compile_kernel(f"void({WORDS}, {WORDS}, {WORDS})")
def locate_frames(positions: Any, buffer_positions: Any, buffer_addresses: Any) -> None:
    """Replace `positions` in a `ChannelTable` by addresses."""
    for index in range(len(positions)):
        buffer_index = np.searchsorted(np.frombuffer(buffer_positions, np.int64), positions[index], side="right") - 1
        if buffer_index < 0:
            raise IndexError("a position has expired")
        positions[index] += buffer_addresses[buffer_index] - buffer_positions[buffer_index]


@compile_function
def _route_frames(
    data: Any, position: int, buffer_index: int, reads: Any, first_read: int, table_arrays: Any, listed_offsets: Any
) -> tuple[int, int, int, int]:
    """Take the next live frames of steady channels from `data`, and raise the `OFFSET` of `reads` past them.

    `data` is at `position` in the `ChannelTable`, and at `buffer_index` in the `RangeTable`. Return the index of the
    first read with a rest; the slot of its next frame if an array has no room for that, or else 0; and how many
    `watched_offsets` and `listed_offsets` of frames are set.
    """
    slots, steady_sources, watermarks, last_sequences, keyframe_sequences, tail_sequences = table_arrays[:6]
    staged_positions, routes, queues, ranges, watched_offsets = table_arrays[6:]
    watched_count, listed_count, route_size = 0, 0, len(routes) // len(steady_sources)
    address = get_array_address(data)
    for read_index in range(first_read, len(reads) // READ_FIELD_COUNT):
        row = read_index * READ_FIELD_COUNT
        link = view_memory(reads[row + LINK_ADDRESS], 1, _RECEIVE_STATE)[0]
        source, offset, end = link.source, reads[row + OFFSET], reads[row + END]
        if offset < 0 or end > len(data):
            raise IndexError("a read is outside of data")
        full_slot = 0
        while (
            not link.is_inside_message
            and offset + FRAME_HEADER_SIZE <= end
            and data[offset + KIND_OFFSET] == _FRAME_KIND
        ):
            channel, length = (
                read_integer(data, offset + CHANNEL_OFFSET, 2),
                read_integer(data, offset + LENGTH_OFFSET, 4),
            )
            size = FRAME_HEADER_SIZE + length
            if offset + size > end or length > MAX_FRAME_SIZE_BYTES or channel >= len(slots):
                break
            slot = slots[channel]
            sequence, watermark = (
                read_integer(data, offset + SEQUENCE_OFFSET, 8),
                read_integer(data, offset + WATERMARK_OFFSET, 8),
            )
            is_next = sequence > 0 and sequence - 1 == last_sequences[slot]
            if steady_sources[slot] != source or not is_next or watermark < watermarks[slot]:
                break
            route = slot * route_size
            queue_count = routes[route + QUEUE_COUNT]
            if (
                sequence - tail_sequences[slot] > STAGE_SIZE
                or not can_stage_ranges(ranges, queue_count)
                or watched_count == len(watched_offsets)
                or listed_count + routes[route + HAS_LIST_QUEUES] > len(listed_offsets)
            ):
                full_slot = slot
                break
            last_sequences[slot], watermarks[slot] = sequence, watermark
            staged_positions[slot * STAGE_SIZE + sequence % STAGE_SIZE] = position + offset
            if data[offset + FLAGS_OFFSET] & KEYFRAME_FLAG:
                keyframe_sequences[slot] = sequence
            for index in range(route + ROUTE_HEADER_SIZE, route + ROUTE_HEADER_SIZE + queue_count):
                stage_range(queues, ranges, routes[index], buffer_index, address, offset, size)
            watched_offsets[watched_count] = offset
            watched_count += routes[route + IS_WATCHED]
            if routes[route + HAS_LIST_QUEUES]:
                listed_offsets[listed_count] = offset
                listed_count += 1
            offset += size
        reads[row + OFFSET] = offset
        if offset < end:
            return read_index, full_slot, watched_count, listed_count
    return len(reads) // READ_FIELD_COUNT, 0, watched_count, listed_count


@compile_kernel(
    f"UniTuple(int64, 4)(Buffer(uint8, 1, 'C', readonly=True), int64, int64, {WORDS}, int64, {TABLE_ARRAYS}, {WORDS})",
    uses_heap=False,
)
def route_frames(
    data: Any, position: int, buffer_index: int, reads: Any, first_read: int, table_arrays: Any, listed_offsets: Any
) -> tuple[int, int, int, int]:
    data_array = view_buffer(data, np.uint8)
    return _route_frames(data_array, position, buffer_index, reads, first_read, table_arrays, listed_offsets)


@compile_function
def route_reads(
    data: Any, position: int, buffer_index: int, reads: Any, table_arrays: Any, recent_time_s: float, now_s: float
) -> tuple[int, int, int]:
    """Record and route `reads`, up to the first bytes that require the interpreter. It must record those itself.

    Return the index of the first read with such bytes, the size of the routed frames, and how many are watched.
    """
    read_count, size = _record_reads(reads, 0, recent_time_s, now_s)
    reads = reads[: read_count * READ_FIELD_COUNT]
    first_read, _, watched_count, _ = _route_frames(data, position, buffer_index, reads, 0, table_arrays, reads[:0])
    for row in range(first_read * READ_FIELD_COUNT, len(reads), READ_FIELD_COUNT):
        rest_size = reads[row + END] - reads[row + OFFSET]
        view_memory(reads[row + LINK_ADDRESS], 1, _RECEIVE_STATE)[0].received_size -= rest_size
        size -= rest_size
    return first_read, size, watched_count
