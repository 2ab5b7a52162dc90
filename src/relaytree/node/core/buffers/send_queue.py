"""The live messages that a link has been given since its last flush.

Compiled code *stages* steady frames as ranges of the buffers that hold them, and writes them from there, so they never
become Python objects unless they must wait. A queue consists of its `messages`, followed by its staged ranges.
"""

from array import array
from typing import Any

from _cffi_backend import FFI  # type: ignore[import-untyped]

from relaytree.jit.kernels import compile_function
from relaytree.node.interface import Buffer

# The fields of a row of `RangeTable.queues`, and of `RangeTable.ranges`. A row is named by its offset, and 0 is none.
FIRST, LAST, STAGED_SIZE, MESSAGE_SIZE = range(4)
ADDRESS, SIZE, BUFFER_INDEX, BUFFER_OFFSET, NEXT = range(5)
QUEUE_FIELD_COUNT, RANGE_FIELD_COUNT = 4, 5
# The fields of a write. The connection with `HANDLE` gets `BUFFER_COUNT` buffers, and then the ranges of `QUEUE`.
HANDLE, BUFFER_COUNT, QUEUE, SENT_SIZE, SHAPER_ADDRESS, WRITE_FIELD_COUNT = range(6)
NO_QUEUE = 0
NOT_SENT = -1  # Instead of the accepted size of a write that was not attempted.
_INITIAL_RANGE_COUNT = 64

_ffi = FFI()  # As in cffi's compiled modules. `cffi.FFI` would wrap each call in Python, and import a C parser.
_ADDRESS_TYPE = _ffi.typeof("intptr_t")


def get_address(buffer: Buffer) -> int:
    return int(_ffi.cast(_ADDRESS_TYPE, _ffi.from_buffer(buffer)))


@compile_function
def can_stage_ranges(ranges: Any, count: int) -> bool:
    return (ranges[0] + 1 + count) * RANGE_FIELD_COUNT <= len(ranges)  # type: ignore[no-any-return]


@compile_function
def stage_range(queues: Any, ranges: Any, queue: int, buffer_index: int, base: int, offset: int, size: int) -> None:
    """`base` is the address of the buffer. A range that continues the queue's last one extends it."""
    last, address = queues[queue + LAST], base + offset
    queues[queue + STAGED_SIZE] += size
    if last and ranges[last + ADDRESS] + ranges[last + SIZE] == address and ranges[last + BUFFER_INDEX] == buffer_index:
        ranges[last + SIZE] += size
        return
    ranges[0] += 1
    queues[queue + LAST] = row = ranges[0] * RANGE_FIELD_COUNT
    ranges[row + ADDRESS], ranges[row + SIZE] = address, size
    ranges[row + BUFFER_INDEX], ranges[row + BUFFER_OFFSET], ranges[row + NEXT] = buffer_index, offset, 0
    if last:
        ranges[last + NEXT] = row
    else:
        queues[queue + FIRST] = row


@compile_function
def clear_ranges(queues: Any, queue: int) -> None:
    queues[queue + FIRST] = queues[queue + LAST] = queues[queue + STAGED_SIZE] = 0


@compile_function
def has_queued_bytes(queues: Any) -> bool:
    for queue in range(0, len(queues), QUEUE_FIELD_COUNT):
        if queues[queue + STAGED_SIZE] or queues[queue + MESSAGE_SIZE]:
            return True
    return False


class RangeTable:
    """The staged ranges of all queues of a node, as linked lists. `ranges[0]` is the number of rows in use."""

    def __init__(self) -> None:
        self.queues = array("q", [0] * QUEUE_FIELD_COUNT)
        self.ranges = array("q", [0] * RANGE_FIELD_COUNT * _INITIAL_RANGE_COUNT)
        self.buffers: list[Buffer] = []
        self._send_queues: list[SendQueue] = []

    def create_queue(self) -> "SendQueue":
        self._send_queues.append(SendQueue(self, len(self.queues)))
        self.queues.extend([0] * QUEUE_FIELD_COUNT)
        return self._send_queues[-1]

    def add_buffer(self, buffer: Buffer) -> int:
        """Keep `buffer` until `release_buffers`, and return its index."""
        if not self.buffers or self.buffers[-1] is not buffer:
            self.buffers.append(buffer)
        return len(self.buffers) - 1

    def reserve_ranges(self, count: int) -> None:
        while (self.ranges[0] + 1 + count) * RANGE_FIELD_COUNT > len(self.ranges):
            self.ranges *= 2

    def list_staged_buffers(self, queue: int) -> list[Buffer]:
        ranges, row, views = self.ranges, self.queues[queue + FIRST], []
        while row:
            _, size, index, offset, row = ranges[row : row + RANGE_FIELD_COUNT]
            views.append(self.buffers[index][offset : offset + size])
        return views

    def release_buffers(self) -> None:
        """Call this after each flush. Ranges that are still staged become messages."""
        if any(self.queues[STAGED_SIZE::QUEUE_FIELD_COUNT]):
            for queue in self._send_queues:
                queue.collect_messages()
        self.ranges[0] = 0
        self.buffers.clear()


class SendQueue:
    """A buffer is one message, or consecutive frames. It must not change while it is queued."""

    __slots__ = ("_queues", "_table", "messages", "row")

    def __init__(self, table: RangeTable, row: int) -> None:
        self._table, self._queues, self.row = table, table.queues, row
        self.messages: list[Buffer] = []  # Read-only.

    def __bool__(self) -> bool:
        return bool(self.messages or self._queues[self.row + STAGED_SIZE])

    @property
    def size_bytes(self) -> int:
        return self._queues[self.row + MESSAGE_SIZE] + self._queues[self.row + STAGED_SIZE]

    def append(self, buffer: Buffer) -> None:
        self.collect_messages().append(buffer)
        self._queues[self.row + MESSAGE_SIZE] += len(buffer)

    def prepend(self, buffer: Buffer) -> None:
        self.messages.insert(0, buffer)
        self._queues[self.row + MESSAGE_SIZE] += len(buffer)

    def collect_messages(self) -> list[Buffer]:
        """Turn the staged ranges into messages, and return `messages`."""
        queues, row = self._queues, self.row
        if queues[row + STAGED_SIZE]:
            self.messages += self._table.list_staged_buffers(row)
            queues[row + MESSAGE_SIZE] += queues[row + STAGED_SIZE]
            clear_ranges(queues, row)
        return self.messages

    def clear(self) -> None:
        clear_ranges(self._queues, self.row)
        self._queues[self.row + MESSAGE_SIZE] = 0
        self.messages.clear()


MessageQueue = SendQueue | list[Buffer]  # A list holds the messages of a subscription that is paced or deferred.
