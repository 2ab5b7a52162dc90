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
FIRST, LAST, STAGED_SIZE = range(3)
ADDRESS, SIZE, BUFFER_INDEX, NEXT = range(4)
QUEUE_FIELD_COUNT, RANGE_FIELD_COUNT = 3, 4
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
def stage_range(queues: Any, ranges: Any, queue: int, buffer_index: int, address: int, size: int) -> None:
    """A range that continues the queue's last one extends it."""
    last = queues[queue + LAST]
    queues[queue + STAGED_SIZE] += size
    if last and ranges[last + ADDRESS] + ranges[last + SIZE] == address and ranges[last + BUFFER_INDEX] == buffer_index:
        ranges[last + SIZE] += size
        return
    ranges[0] += 1
    queues[queue + LAST] = row = ranges[0] * RANGE_FIELD_COUNT
    ranges[row + ADDRESS], ranges[row + SIZE] = address, size
    ranges[row + BUFFER_INDEX], ranges[row + NEXT] = buffer_index, 0
    if last:
        ranges[last + NEXT] = row
    else:
        queues[queue + FIRST] = row


class RangeTable:
    """The staged ranges of all queues of a node, as linked lists. `ranges[0]` is the number of rows in use."""

    def __init__(self) -> None:
        self.queues = array("q", [0] * QUEUE_FIELD_COUNT)
        self.ranges = array("q", [0] * RANGE_FIELD_COUNT * _INITIAL_RANGE_COUNT)
        self.buffers: list[Buffer] = []
        self.buffer_addresses: list[int] = []
        self._send_queues: list[SendQueue] = []

    def create_queue(self) -> "SendQueue":
        self._send_queues.append(SendQueue(self, len(self.queues)))
        self.queues.extend([0] * QUEUE_FIELD_COUNT)
        return self._send_queues[-1]

    def add_buffer(self, buffer: Buffer) -> int:
        """Keep `buffer` until `release_buffers`, and return its index."""
        if not self.buffers or self.buffers[-1] is not buffer:
            self.buffers.append(buffer)
            self.buffer_addresses.append(get_address(buffer))
        return len(self.buffers) - 1

    def reserve_ranges(self, count: int) -> None:
        while (self.ranges[0] + 1 + count) * RANGE_FIELD_COUNT > len(self.ranges):
            self.ranges *= 2

    def list_staged_buffers(self, queue: int) -> list[Buffer]:
        ranges, row, views = self.ranges, self.queues[queue + FIRST], []
        while row:
            address, size, index, row = ranges[row : row + RANGE_FIELD_COUNT]
            offset = address - self.buffer_addresses[index]
            views.append(self.buffers[index][offset : offset + size])
        return views

    def release_buffers(self) -> None:
        """Call this after each flush. Ranges that are still staged become messages."""
        if any(self.queues[STAGED_SIZE::QUEUE_FIELD_COUNT]):
            for queue in self._send_queues:
                queue.collect_messages()
        self.ranges[0] = 0
        self.buffers.clear()
        self.buffer_addresses.clear()


class SendQueue:
    """A buffer is one message, or consecutive frames. It must not change while it is queued."""

    __slots__ = ("_message_bytes", "_queues", "_table", "messages", "row")

    def __init__(self, table: RangeTable, row: int) -> None:
        self._table, self._queues, self.row = table, table.queues, row
        self.messages: list[Buffer] = []  # Read-only.
        self._message_bytes = 0

    def __bool__(self) -> bool:
        return bool(self._message_bytes or self._queues[self.row + STAGED_SIZE])

    @property
    def size_bytes(self) -> int:
        return self._message_bytes + self._queues[self.row + STAGED_SIZE]

    def append(self, buffer: Buffer) -> None:
        self.collect_messages().append(buffer)
        self._message_bytes += len(buffer)

    def prepend(self, buffer: Buffer) -> None:
        self.messages.insert(0, buffer)
        self._message_bytes += len(buffer)

    def collect_messages(self) -> list[Buffer]:
        """Turn the staged ranges into messages, and return `messages`."""
        queues, row = self._queues, self.row
        if queues[row + STAGED_SIZE]:
            self.messages += self._table.list_staged_buffers(row)
            self._message_bytes += queues[row + STAGED_SIZE]
            queues[row + FIRST] = queues[row + LAST] = queues[row + STAGED_SIZE] = 0
        return self.messages

    def clear(self) -> None:
        queues, row = self._queues, self.row
        queues[row + FIRST] = queues[row + LAST] = queues[row + STAGED_SIZE] = self._message_bytes = 0
        self.messages.clear()


MessageQueue = SendQueue | list[Buffer]  # A list holds the messages of a subscription that is paced or deferred.
