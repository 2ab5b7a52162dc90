"""The compiled hot path: it parses what links have received, checks the order, records each frame and fans it out."""

import re
import struct
from typing import Any

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_kernel
from relaytree.model.records import KEYFRAME_FLAG, MAX_FRAME_SIZE_BYTES
from relaytree.node.core.buffers.send_queue import can_stage_ranges, stage_range
from relaytree.node.core.wire import FRAME_HEADER_SIZE, FRAME_ROUTING_HEADER, MessageKind

STAGE_SIZE = 128  # A power of two.
# The fields of a slot's row in `ChannelTable.routes`. The rows of its queues in the `RangeTable` follow.
IS_WATCHED, HAS_LIST_QUEUES, QUEUE_COUNT, ROUTE_HEADER_SIZE = range(4)
# The fields of a read. `SOURCE` is `NO_SOURCE` if the read continues a message.
SOURCE, OFFSET, END, READ_FIELD_COUNT = range(4)
NO_SOURCE = -1


def _list_field_offsets(layout: struct.Struct) -> list[int]:
    fields = re.finditer(r"[A-Za-wyz]", layout.format)  # `x` is padding.
    return [struct.calcsize(layout.format[: field.end()]) - struct.calcsize(f"!{field[0]}") for field in fields]


_KIND, _CHANNEL, _WATERMARK, _FLAGS, _LENGTH, _SEQUENCE = _list_field_offsets(FRAME_ROUTING_HEADER)
_FRAME_KIND = int(MessageKind.FRAME)
_WORDS = "Buffer(int64, 1, 'C')"


@compile_kernel(
    f"UniTuple(int64, 4)(Buffer(uint8, 1, 'C', readonly=True), int64, int64, int64, {_WORDS}, int64, "
    f"{', '.join([_WORDS] * 8)}, int64, {_WORDS}, {_WORDS}, {_WORDS}, {_WORDS})"
)
def route_frames(
    data: Any,
    address: int,
    position: int,
    buffer_index: int,
    reads: Any,
    first_read: int,
    slots: Any,
    steady_sources: Any,
    watermarks: Any,
    last_sequences: Any,
    keyframe_sequences: Any,
    tail_sequences: Any,
    staged_positions: Any,
    routes: Any,
    route_size: int,
    queues: Any,
    ranges: Any,
    watched_offsets: Any,
    listed_offsets: Any,
) -> tuple[int, int, int, int]:
    """Take the next live frames of steady channels from `data`, and raise the `OFFSET` of `reads` past them.

    `data` is at `address`, at `position` in the `ChannelTable`, and at `buffer_index` in the `RangeTable`. The arrays
    are those of the two tables. Return the index of the first read with a rest; the slot of its next frame if an array
    has no room for that, or else 0; and how many `watched_offsets` and `listed_offsets` of frames are set.
    """
    watched_count = listed_count = 0
    for read_index in range(first_read, len(reads) // READ_FIELD_COUNT):
        row = read_index * READ_FIELD_COUNT
        source, offset, end = reads[row + SOURCE], reads[row + OFFSET], reads[row + END]
        if offset < 0 or end > len(data):
            raise IndexError("a read is outside of data")
        full_slot = 0
        while offset + FRAME_HEADER_SIZE <= end and data[offset + _KIND] == _FRAME_KIND:
            channel, length = read_integer(data, offset + _CHANNEL, 2), read_integer(data, offset + _LENGTH, 4)
            size = FRAME_HEADER_SIZE + length
            if offset + size > end or length > MAX_FRAME_SIZE_BYTES or channel >= len(slots):
                break
            slot = slots[channel]
            sequence, watermark = (
                read_integer(data, offset + _SEQUENCE, 8),
                read_integer(data, offset + _WATERMARK, 8),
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
                or listed_count == len(listed_offsets)
            ):
                full_slot = slot
                break
            last_sequences[slot], watermarks[slot] = sequence, watermark
            staged_positions[slot * STAGE_SIZE + sequence % STAGE_SIZE] = position + offset
            if data[offset + _FLAGS] & KEYFRAME_FLAG:
                keyframe_sequences[slot] = sequence
            for index in range(route + ROUTE_HEADER_SIZE, route + ROUTE_HEADER_SIZE + queue_count):
                stage_range(queues, ranges, routes[index], buffer_index, address + offset, size)
            watched_offsets[watched_count] = listed_offsets[listed_count] = offset
            watched_count += routes[route + IS_WATCHED]
            listed_count += routes[route + HAS_LIST_QUEUES]
            offset += size
        reads[row + OFFSET] = offset
        if offset < end:
            return read_index, full_slot, watched_count, listed_count
    return len(reads) // READ_FIELD_COUNT, 0, watched_count, listed_count
