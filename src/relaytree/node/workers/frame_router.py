"""Sends each frame once to the workers that have streams of its *group*. The workers know the members."""

from array import array
from collections.abc import Callable
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_kernel
from relaytree.node.core.streams.steady_feeds import FRAME_FIELD_COUNT
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.io import native
from relaytree.node.workers import messages
from relaytree.node.workers.handle import CommandQueue, LocalQueue, ProcessQueue

_HISTORY_LENGTH = 128
_HISTORY_MARGIN_COUNT = 3  # A stream's command follows within two loop iterations, each with at most one request.
_GROUP_DTYPE = np.dtype(
    [
        ("local_count", "i8"),  # Of streams, like the next field.
        ("process_count", "i8"),
        ("stored_count", "i8"),  # The group's latest frames that are all in the store.
        ("history", "i8", (_HISTORY_LENGTH, 2)),  # A ring of their offsets, and the report numbers of their copies.
    ]
)
_WORDS = "Buffer(int64, 1, 'C')"


@compile_kernel(
    f"UniTuple(int64, 3)(uint8[::1], Buffer(uint8, 1, 'C', readonly=True), {_WORDS}, {_WORDS}, Buffer(uint8, 1, 'C'), "
    "int64, int64)"
)
def _store_records(
    group_bytes: Any, data: Any, records: Any, stored_records: Any, memory: Any, end: int, report_number: int
) -> tuple[int, int, int]:
    """Copy the records that worker processes require to `memory[end:]`, and list them in `stored_records`.

    Keep in `records` those that the local worker requires. Return the lengths of both lists, and the new `end`.
    """
    groups, local_length, stored_length = group_bytes.view(_GROUP_DTYPE), 0, 0
    source, target = np.frombuffer(data, np.uint8), np.frombuffer(memory, np.uint8)
    for index in range(0, len(records), FRAME_FIELD_COUNT):
        group_id, offset, size = records[index], records[index + 1], records[index + 2]
        group = groups[group_id]
        if group.local_count:
            for field in range(FRAME_FIELD_COUNT):
                records[local_length + field] = records[index + field]
            local_length += FRAME_FIELD_COUNT
        if group.process_count:
            if offset < 0 or size < 0 or offset + size > len(source) or end + size > len(target):
                raise IndexError("a record exceeds data or memory")
            native.memmove(np.intp(target.ctypes.data) + end, np.intp(source.ctypes.data) + offset, size)
            group.history[group.stored_count % _HISTORY_LENGTH, 0] = end
            group.history[group.stored_count % _HISTORY_LENGTH, 1] = report_number
            group.stored_count += 1
            for field in range(FRAME_FIELD_COUNT):
                stored_records[stored_length + field] = end if field == 1 else records[index + field]
            stored_length, end = stored_length + FRAME_FIELD_COUNT, end + size
    return local_length, stored_length, end


class FrameRouter:
    def __init__(self, local_queue: LocalQueue) -> None:
        self._local_queue = local_queue
        self._process_queue: ProcessQueue | None = None  # Set while a group has a stream in a worker process.
        self._process_stream_count = 0
        self._groups = np.zeros(0, _GROUP_DTYPE)  # By id.
        self._group_bytes = self._groups.view(np.uint8)
        self._free_ids: list[int] = []
        self._writers: dict[int, Callable[[Buffer], None]] = {}  # By group id. They take whole frames, with any stamp.

    def add_stream(self, group_id: int | None, queue: CommandQueue, connection_id: int) -> int:
        """Give the stream every later frame of a group, or of a new one if `group_id` is None. Return the id."""
        group_id = self._allocate_id() if group_id is None else group_id
        if isinstance(queue, ProcessQueue):
            if queue is not self._process_queue:  # It may have another store.
                self._groups["stored_count"] = 0
            self._process_queue, self._process_stream_count = queue, self._process_stream_count + 1
        self._groups[group_id]["process_count" if isinstance(queue, ProcessQueue) else "local_count"] += 1
        queue.add_command(messages.SetGroup(connection_id, group_id))
        return group_id

    def remove_stream(self, group_id: int, queue: CommandQueue, connection_id: int) -> int | None:
        """Return `group_id`, or None if that was its last stream."""
        queue.add_command(messages.SetGroup(connection_id, None))
        group = self._groups[group_id]
        group["process_count" if isinstance(queue, ProcessQueue) else "local_count"] -= 1
        self._process_stream_count -= isinstance(queue, ProcessQueue)
        if not self._process_stream_count:
            self._process_queue = None
        if not group["process_count"]:
            self.clear_history(group_id)
        return self._release_unused_id(group_id)

    def set_writer(self, group_id: int | None, write_frame: Callable[[Buffer], None]) -> int:
        """Like `add_stream`, for a function in this process."""
        group_id = self._allocate_id() if group_id is None else group_id
        self._writers[group_id] = write_frame
        return group_id

    def remove_writer(self, group_id: int) -> int | None:
        """Like `remove_stream`."""
        del self._writers[group_id]
        return self._release_unused_id(group_id)

    def write_records(self, data: Buffer, records: "array[int]") -> None:
        """Like `write_steady_records`, for a frame that more of its channel may follow in this iteration."""
        self._share_records(data, records)
        if records:
            self._local_queue.write_records(data, records, is_immediate=False)

    def write_steady_records(self, data: Buffer, records: "array[int]") -> None:
        """Implements `steady_feeds.WriteRecords`."""
        if self._writers or self._process_queue is not None:
            self._share_records(data, records)
        if records:
            self._local_queue.write_records(data, records, is_immediate=True)

    def _share_records(self, data: Buffer, records: "array[int]") -> None:
        """Pass them to writers and worker processes. Keep in `records` at least those of the local worker."""
        for index in range(0, len(records), FRAME_FIELD_COUNT) if self._writers else ():
            if (write_frame := self._writers.get(records[index])) is not None:
                offset = records[index + 1]
                write_frame(data[offset - RECORD_OFFSET : offset + records[index + 2]])
        if (queue := self._process_queue) is not None:
            store, stored_records = queue.store, records[:]
            memory, end = store.reserve_space(sum(records[2::FRAME_FIELD_COUNT]))
            local_length, stored_length, end = _store_records(
                self._group_bytes, data, records, stored_records, memory, end, store.requested_number
            )
            store.commit_space(end)
            if stored_length:
                queue.add_command(messages.WriteRecords(stored_records[:stored_length].tolist()))
            del records[local_length:]

    def clear_history(self, group_id: int) -> None:
        self._groups[group_id]["stored_count"] = 0

    def list_stored_offsets(self, group_id: int, queue: CommandQueue, max_count: int) -> list[int]:
        """Return those of the group's latest frames, for a stream of `queue` that starts with them without a copy."""
        if queue is not self._process_queue or self._process_queue is None:
            return []
        store, group = self._process_queue.store, self._groups[group_id]
        end = int(group["stored_count"])
        rows = group["history"].take(range(end - min(max_count, end, _HISTORY_LENGTH), end), axis=0, mode="wrap")
        min_number = store.requested_number - store.retained_report_count + _HISTORY_MARGIN_COUNT
        return [offset for offset, report_number in rows.tolist() if report_number >= min_number]

    def _release_unused_id(self, group_id: int) -> int | None:
        group = self._groups[group_id]
        if group["process_count"] or group["local_count"] or group_id in self._writers:
            return group_id
        self._free_ids.append(group_id)
        return None

    def _allocate_id(self) -> int:
        if not self._free_ids:
            count = len(self._groups)
            self._groups = np.concatenate((self._groups, np.zeros(count or 1, _GROUP_DTYPE)))
            self._group_bytes = self._groups.view(np.uint8)
            self._free_ids += reversed(range(count, len(self._groups)))
        return self._free_ids.pop()
