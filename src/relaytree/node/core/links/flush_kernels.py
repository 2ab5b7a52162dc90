"""The compiled flush of steady links: those with only staged frames, and with the tokens for all of them.

`Shaper` calls the same functions for every other link.
"""

from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, SharedRecord, define_fields, view_memory
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.buffers.send_queue import (
    BUFFER_COUNT,
    HANDLE,
    MESSAGE_SIZE,
    QUEUE,
    SENT_SIZE,
    SHAPER_ADDRESS,
    STAGED_SIZE,
    WRITE_FIELD_COUNT,
    clear_ranges,
)


@define_fields
class SharedBucket(SharedRecord, TokenBucket):
    rate: float
    capacity: float
    tokens: float
    _refill_time_s: float


@define_fields
class ShaperState(SharedRecord):
    has_backlog: bool  # A flush is required even if the queue is empty.
    queue_row: int
    heartbeat_time_s: float  # The first write after this time includes a heartbeat.
    shared_bucket: SharedBucket
    # Of the connection.
    handle: int
    record_size_bytes: int
    record_overhead_bytes: int
    # Of all connections that the link has had.
    sent_bytes: int
    write_count: int
    write_time_s: float


_SHAPER_STATE = np.dtype(ShaperState)
_refill_tokens = compile_function(TokenBucket.refill_tokens)


@compile_function
def compute_wire_size(shaper: ShaperState, size: int) -> int:
    """Return the TCP payload size of one write of `size` bytes."""
    return size + (size + shaper.record_size_bytes - 1) // shaper.record_size_bytes * shaper.record_overhead_bytes


@compile_function
def has_tokens(shaper: ShaperState, size: int, now_s: float) -> bool:
    wire_size = compute_wire_size(shaper, size)
    return wire_size <= shaper.shared_bucket.tokens or wire_size <= _refill_tokens(shaper.shared_bucket, now_s)


@compile_function
def charge_write(shaper: ShaperState, wire_size: int, now_s: float) -> None:
    """`now_s` is read after the write. A process that was descheduled before it earns no tokens for that time."""
    bucket = shaper.shared_bucket
    bucket.tokens = _refill_tokens(bucket, now_s) - wire_size
    shaper.sent_bytes += wire_size
    shaper.write_count += 1
    shaper.write_time_s = now_s


@compile_function
def _has_only_ranges(shaper: ShaperState, queues: Any) -> bool:
    return not (shaper.has_backlog or queues[shaper.queue_row + MESSAGE_SIZE])


@compile_kernel(f"UniTuple(int64, 2)({WORDS}, {WORDS}, float64, {WORDS}, {WORDS})", uses_heap=False)
def start_writes(addresses: Any, queues: Any, now_s: float, writes: Any, rows: Any) -> tuple[int, int]:
    """Fill a row of `writes` for each shaper at `addresses` that has something to send.

    `queues` is that of a `RangeTable`. `rows` gets the rows of the links that are not steady, which the caller must
    complete or delete. Return how many values of each array are set.
    """
    row = count = 0
    for address in addresses:
        shaper = view_memory(address, 1, _SHAPER_STATE)[0]
        size, is_steady = queues[shaper.queue_row + STAGED_SIZE], _has_only_ranges(shaper, queues)
        if is_steady and not size:
            continue
        writes[row + HANDLE], writes[row + SHAPER_ADDRESS] = shaper.handle, address
        writes[row + BUFFER_COUNT], writes[row + QUEUE] = 0, shaper.queue_row
        if not (is_steady and shaper.handle and now_s < shaper.heartbeat_time_s and has_tokens(shaper, size, now_s)):
            rows[count] = row
            count += 1
        row += WRITE_FIELD_COUNT
    return row, count


@compile_kernel(f"int64({WORDS}, float64, {WORDS}, {WORDS})", uses_heap=False)
def finish_writes(queues: Any, now_s: float, writes: Any, rows: Any) -> int:
    """Charge and clear each steady queue whose connection has accepted all of it.

    `rows` gets the rows of the other `writes`. Return their number.
    """
    count = 0
    for row in range(0, len(writes), WRITE_FIELD_COUNT):
        shaper, sent_size = view_memory(writes[row + SHAPER_ADDRESS], 1, _SHAPER_STATE)[0], writes[row + SENT_SIZE]
        if _has_only_ranges(shaper, queues) and sent_size == queues[shaper.queue_row + STAGED_SIZE]:
            charge_write(shaper, compute_wire_size(shaper, sent_size), now_s)
            clear_ranges(queues, shaper.queue_row)
        else:
            rows[count] = row
            count += 1
    return count
