"""A worker's streams, by the group of `frame_router` whose frames they get, and the state of `output_kernels`.

A stream is *steady* while it has neither chunks nor unsent output, and the kernel can encrypt for it. It then only has
a cursor in its group's ring. Anything else that writes to it must first *demote* it, which turns the frames from its
cursor on into chunks. The ring has addresses, so no steady stream may fall `_MAX_FRAME_AGE_S` behind.
"""

import ctypes
import math
import time
from array import array
from collections import deque
from collections.abc import Iterator

import numpy as np

from relaytree.model.records import RECORD_HEADER
from relaytree.node.core.streams.steady_feeds import FRAME_FIELD_COUNT
from relaytree.node.interface import Buffer
from relaytree.node.stamps import remove_stamp
from relaytree.node.workers import output_kernels as kernels
from relaytree.node.workers.connection import Chunk, Connection
from relaytree.node.workers.messages import StreamFormat
from relaytree.node.workers.output_kernels import CURSOR, RING_LENGTH, STREAM_FIELD_COUNT

_MAX_FRAME_AGE_S = 1.0  # At a report request. The `FrameStore` keeps a frame for over twice as many requests.
_STATISTICS = ["min_lag_s", "delay_sum_s", "sent_bytes", "delay_frame_counts"]


class _Group:
    __slots__ = ("fields", "id", "other_streams", "steady_indexes", "steady_streams")

    def __init__(self, group_id: int) -> None:
        self.id = group_id
        self.steady_streams: list[Connection] = []
        self.steady_indexes: dict[Connection, int] = {}
        self.fields = array("q")  # Of the steady streams.
        self.other_streams: dict[Connection, StreamFormat] = {}


class StreamGroups:
    def __init__(self) -> None:
        self._groups: dict[int, _Group] = {}  # By id, like `_rows`.
        self._memberships: dict[Connection, tuple[_Group, StreamFormat]] = {}
        self._schedule = kernels.create_schedule()
        self._schedule_address: int = self._schedule.ctypes.data
        self._statistics = self._schedule[_STATISTICS]
        self._set_rows(np.zeros(0, kernels.GROUP))
        self._memories: deque[tuple[float, Buffer]] = deque()  # Of the frames in the rings, with their arrival.
        self._chunks: dict[tuple[int, int, bool, int], Chunk] = {}  # By group, frame number and format.

    def add_stream(self, stream: Connection, stream_format: StreamFormat, group_id: int) -> None:
        if group_id >= len(self._rows):
            self._set_rows(np.concatenate((self._rows, np.zeros(group_id + 1, kernels.GROUP))))
        if (group := self._groups.get(group_id)) is None:
            group = self._groups[group_id] = _Group(group_id)
        self._rows[group_id]["frame_interval_s"] = stream_format.frame_interval_s  # The latest declaration.
        group.other_streams[stream], self._memberships[stream] = stream_format, (group, stream_format)
        self._update_row(group)

    def remove_stream(self, stream: Connection) -> None:
        """Do nothing if `stream` has no group."""
        if stream in self._memberships:
            self.demote_stream(stream)
            group, _ = self._memberships.pop(stream)
            del group.other_streams[stream]
            self._update_row(group)
            if not (group.other_streams or group.steady_streams):
                del self._groups[group.id]

    def promote_stream(self, stream: Connection) -> None:
        """Make `stream` steady, if it can be."""
        if (key_address := stream.key_address) is None or stream.chunks or stream.is_blocked or stream.is_starting:
            return
        if (membership := self._memberships.get(stream)) is None or stream not in membership[0].other_streams:
            return
        group, stream_format = membership
        del group.other_streams[stream]
        group.steady_indexes[stream] = len(group.steady_streams)
        group.steady_streams.append(stream)
        cursor = self._frame_counts.item(group.id)
        group.fields.extend(
            (stream.descriptor, key_address, stream_format.is_chunked, stream_format.record_offset, cursor)
        )
        self._update_row(group)

    def demote_stream(self, stream: Connection) -> None:
        """Do nothing unless `stream` is steady. Its group's next round, if one is due, writes its chunks."""
        if (membership := self._memberships.get(stream)) is None or stream not in membership[0].steady_indexes:
            return
        (group, stream_format), index = membership, membership[0].steady_indexes.pop(stream)
        start = index * STREAM_FIELD_COUNT
        for number in range(group.fields[start + CURSOR], self._frame_counts.item(group.id)):
            self._append_chunk(group, number, stream, stream_format)
        if (last_stream := group.steady_streams.pop()) is not stream:
            group.steady_streams[index], group.steady_indexes[last_stream] = last_stream, index
            group.fields[start : start + STREAM_FIELD_COUNT] = group.fields[-STREAM_FIELD_COUNT:]
        del group.fields[-STREAM_FIELD_COUNT:]
        group.other_streams[stream] = stream_format
        self._update_row(group)

    def add_frames(
        self, memory: Buffer, records: "array[int]", time_s: float, send_time_s: float, now_s: float, batching_s: float
    ) -> None:
        """Take the fields of `WriteRecords`, and the times of its `CommandBatch`."""
        self._memories.append((time_s, memory))
        (address, count), index = self._row_range, 0
        while True:
            result, index = kernels.add_frames(
                self._schedule_address, address, count, memory, records, index, time_s, send_time_s, now_s, batching_s
            )
            if result == kernels.FINISHED:
                return
            group = self._groups[records[index]]
            if result == kernels.DEMOTE_GROUP:
                self._demote_group(group)
                continue
            number, index = self._frame_counts.item(group.id) - 1, index + FRAME_FIELD_COUNT
            for stream, stream_format in group.other_streams.items():
                self._append_chunk(group, number, stream, stream_format)

    def write_groups(self, now_s: float, end_time_s: float, stale_time_s: float) -> Iterator[Connection] | float:
        """Write to steady streams. Return the other streams of a round, or else when to call this again."""
        (address, count), wall_offset_s = self._row_range, time.time() - time.monotonic()
        while True:
            result, group_id, index, size, time_s = kernels.write_groups(
                self._schedule_address, address, count, now_s, end_time_s, stale_time_s, wall_offset_s
            )
            if result == kernels.SERVE_OTHER_STREAMS:
                return iter(list(self._groups[group_id].other_streams))
            if result != kernels.DEMOTE_STREAM:
                if time_s == math.inf:
                    self._memories.clear()
                return time_s
            self.demote_stream(stream := self._groups[group_id].steady_streams[index])
            if size:
                stream.send_encrypted(self._schedule["output"][0, :size].data)

    def release_frames(self, request_time_s: float) -> None:
        """Call this before each report."""
        if self._memories:
            oldest_time_s = kernels.find_oldest_arrival_s(*self._row_range)
            if oldest_time_s < request_time_s - _MAX_FRAME_AGE_S:
                for group in self._groups.values():
                    self._demote_group(group)
            while self._memories and self._memories[0][0] < min(oldest_time_s, request_time_s) - _MAX_FRAME_AGE_S:
                self._memories.popleft()
        self._chunks.clear()

    def record_delay(self, delay_s: float, stream_count: int) -> None:
        kernels.record_delay(self._schedule_address, delay_s, stream_count)

    def record_round_lag(self, now_s: float) -> None:
        """The streams that `write_groups` has returned last are still being served."""
        schedule = self._schedule[0]
        schedule["min_lag_s"] = min(schedule["min_lag_s"], now_s - schedule["round_time_s"])

    def take_statistics(self) -> tuple[float, float, int, list[int]]:
        """Return the values of `_STATISTICS` since the previous call."""
        min_lag_s, delay_sum_s, sent_bytes, delay_frame_counts = self._statistics.item(0)
        result = min_lag_s, delay_sum_s, sent_bytes, delay_frame_counts.tolist()
        self._statistics[0] = math.inf, 0.0, 0, 0
        return result

    def _set_rows(self, rows: "np.ndarray[tuple[int], np.dtype[np.void]]") -> None:
        self._rows, self._frame_counts = rows, rows["frame_count"]
        self._row_range: tuple[int, int] = rows.ctypes.data, len(rows)
        self._stream_fields = rows[["streams_address", "stream_count", "has_other_streams"]]

    def _update_row(self, group: _Group) -> None:
        self._stream_fields[group.id] = (
            group.fields.buffer_info()[0],
            len(group.steady_streams),
            bool(group.other_streams),
        )

    def _demote_group(self, group: _Group) -> None:
        while group.steady_streams:
            self.demote_stream(group.steady_streams[-1])

    def _append_chunk(self, group: _Group, number: int, stream: Connection, stream_format: StreamFormat) -> None:
        key = group.id, number, stream_format.is_chunked, stream_format.record_offset
        if (chunk := self._chunks.get(key)) is None:
            address, size, *times_us = self._rows["frames"][group.id, number % RING_LENGTH].tolist()
            arrival_time_s, ingest_time_s, delay_bound_s = (time_us / 1e6 for time_us in times_us)
            record = ctypes.string_at(address, size)
            data = (remove_stamp(record) if record[0] else record)[stream_format.record_offset :]
            origin_time_s = RECORD_HEADER.unpack_from(record)[4] / 1e6
            chunk = self._chunks[key] = Chunk(data, arrival_time_s, origin_time_s, ingest_time_s, delay_bound_s)
        if chunk.data:  # An empty HTTP chunk would end the response.
            stream.chunks.append(chunk)
