"""When a worker writes what. Work runs in slices, so that the event loop stays responsive.

Live frames come first. Cached frames and handshakes get the remaining time, and at least an eighth of it all.
`output_kernels` orders the live output of groups, and writes it to their steady streams. This module writes chunks.
"""

import asyncio
import math
import time
from array import array
from collections import deque
from collections.abc import Callable, Iterator, Sequence

from relaytree.model.refusal import Refusal
from relaytree.node.interface import Buffer
from relaytree.node.io.record_kernels import MAX_SEGMENT_BYTES
from relaytree.node.timing import GAP_TIMEOUT_S, HEARTBEAT_INTERVAL_S, RECOVERY_BOUND_S
from relaytree.node.workers.connection import Chunk, Connection, Segment, split_segments
from relaytree.node.workers.lateness import OutputLateness
from relaytree.node.workers.messages import CommandBatch, Congestion, Report
from relaytree.node.workers.stream_groups import StreamGroups

MAX_BATCHING_S = 0.07
LOAD_SMOOTHING_WEIGHT = 0.15  # Of each report.
# Batching grows from nothing to its maximum between these shares of the time spent on live output.
_MIN_BATCHING_LOAD = 0.3
_MAX_BATCHING_LOAD = 0.5
_MAX_UNBATCHED_REQUEST_COUNT = 32  # If more wait, batching frees time for them.
_SLICE_DURATION_S, _IMMEDIATE_DURATION_S = 0.002, 0.0004
_MAX_WAITING_START_COUNT = 2  # With more, no request is read: the live frames of admitted viewers wait behind them.
_LIVE_TO_BACKGROUND_RATIO = 7  # Of the time, while live output is due.
_MAX_PAUSE_S = GAP_TIMEOUT_S


def encode_body(parts: list[bytes], is_chunked: bool) -> list[Segment]:
    return split_segments(b"".join((b"%x\r\n" % sum(map(len, parts)), *parts, b"\r\n") if is_chunked else parts))


class OutputScheduler:
    def __init__(
        self, read_connection: Callable[[Connection], None], fail_stream: Callable[[Connection, Refusal], None]
    ) -> None:
        self._busy_duration_s = 0.0  # Of live output, since the previous report.
        self._background_duration_s = 0.0
        self._read_connection, self._fail_stream = read_connection, fail_stream
        self._loop = asyncio.get_running_loop()
        self.groups, self._lateness = StreamGroups(), OutputLateness()
        self._round_time_s = math.inf  # When `groups` next has live output.
        self._due_streams: deque[Iterator[Connection]] = deque()
        self._round_streams: Iterator[Connection] | None = None  # The entry of `_due_streams` for the latest round.
        self._starting_streams: deque[tuple[float, Connection]] = deque()  # With the time at which each was added.
        self._readable_connections: deque[Connection] = deque()
        self._timer: asyncio.Handle | None = None
        self._timer_time_s = math.inf
        self._background_time_s = 0.0  # From then on, one step of other work precedes live output.
        self._busy_share = self._batching_s = 0.0
        self._report_time_s = self._observed_time_s = time.monotonic()
        self._stale_time_s = 0.0  # Output from before this time has waited through a pause of the process.
        self._sent_bytes = 0

    def add_records(self, memory: memoryview, records: list[int], batch: CommandBatch) -> None:
        """Take the fields of `WriteRecords`. Call `run_slice` afterwards."""
        times_s = batch.time_s, batch.send_time_s, time.monotonic()
        self.groups.add_frames(memory, array("q", records), *times_s, self._batching_s)
        self._round_time_s = 0.0

    def write_records(self, memory: Buffer, records: "array[int]", is_immediate: bool) -> None:
        """Like `add_records` and `run_slice`, inside the relay process, whose writes to links may still follow.

        With `is_immediate`, the first writes start at once. A few do not repay another iteration of the loop.
        """
        now_s, self._round_time_s = self.observe_time(), 0.0
        self.groups.add_frames(memory, records, now_s, now_s, now_s, self._batching_s)
        if is_immediate and self._timer_time_s and not self._due_streams:
            self._write_groups(now_s, now_s + _IMMEDIATE_DURATION_S)
        self._busy_duration_s += time.monotonic() - now_s
        if self._round_time_s < self._timer_time_s:
            self._set_timer(self._round_time_s)

    def add_stream(self, stream: Connection) -> None:
        """Write the chunks of `stream` without holding them. Call `run_slice` afterwards."""
        if stream.chunks:
            self._due_streams.append(iter((stream,)))

    def remove_stream(self, stream: Connection) -> None:
        self.groups.remove_stream(stream)
        self._lateness.deliveries.pop(stream, None)
        stream.chunks.clear()
        stream.is_feed_late = False

    def record_work(self, live_duration_s: float, background_duration_s: float) -> None:
        """Account for the time that commands took."""
        self._busy_duration_s += live_duration_s
        self._background_duration_s += background_duration_s
        self._background_time_s += _LIVE_TO_BACKGROUND_RATIO * min(background_duration_s, _SLICE_DURATION_S)

    def record_responses(self, duration_s: float, sent_bytes: int) -> None:
        """Account for HLS responses, which are live output too."""
        self._busy_duration_s += duration_s
        self._sent_bytes += sent_bytes

    def start_stream(self, stream: Connection) -> None:
        """Write the cached frames of `stream` in their turn. Call `run_slice` afterwards."""
        stream.is_starting = True
        if not stream.is_blocked:
            stream.is_blocked = True  # Live output skips the stream until then.
            self._starting_streams.append((time.monotonic(), stream))

    def add_writable(self, connection: Connection) -> None:
        """`connection` is blocked, and its socket may accept data."""
        if connection.is_starting:
            self._starting_streams.append((time.monotonic(), connection))
        else:
            connection.resume_writing()
            self._due_streams.append(iter((connection,)))
        self._set_timer(0)

    def add_readable(self, connection: Connection) -> None:
        if connection.is_handshaking:  # The relay process can handle its request during the next handshakes.
            self._readable_connections.appendleft(connection)
        else:
            self._readable_connections.append(connection)
        self._set_timer(0)

    def read_if_idle(self, connection: Connection) -> bool:
        """Read `connection` at once, if no slice is due and other work has its share of the time left."""
        if not self._timer_time_s or (start_time_s := time.monotonic()) < self._background_time_s:
            return False
        self._read_connection(connection)
        duration_s = time.monotonic() - start_time_s
        self._background_duration_s += duration_s
        self._background_time_s = start_time_s + _LIVE_TO_BACKGROUND_RATIO * min(duration_s, _SLICE_DURATION_S)
        return True

    def run_slice(self) -> None:
        start_time_s = self.observe_time()
        end_time_s, due_streams = start_time_s + _SLICE_DURATION_S, self._due_streams
        if due_streams and due_streams[0] is self._round_streams:
            self.groups.record_round_lag(start_time_s)
        while True:
            while due_streams and self._write_streams(due_streams[0], end_time_s):
                due_streams.popleft()
            if due_streams or self._round_time_s > start_time_s or not self._write_groups(start_time_s, end_time_s):
                break
        now_s, is_due = time.monotonic(), due_streams or self._round_time_s <= start_time_s
        self._busy_duration_s += now_s - start_time_s
        if (self._starting_streams or self._readable_connections) and (now_s >= self._background_time_s or not is_due):
            self._run_background_steps(now_s, end_time_s)
            self._background_duration_s += time.monotonic() - now_s
        if is_due or due_streams or self._starting_streams or self._readable_connections:
            self._set_timer(0)
        elif self._round_time_s < self._timer_time_s:
            self._set_timer(self._round_time_s)

    def create_report(self, number: int, live_share: float, congestion: Congestion) -> Report:
        now_s = time.monotonic()
        # A process that has just started answers several requests at once.
        busy_share = min(self._busy_duration_s / max(now_s - self._report_time_s, HEARTBEAT_INTERVAL_S), 1)
        self._busy_share += LOAD_SMOOTHING_WEIGHT * (busy_share - self._busy_share)
        batching_share = (self._busy_share - _MIN_BATCHING_LOAD) / (_MAX_BATCHING_LOAD - _MIN_BATCHING_LOAD)
        if len(self._readable_connections) > _MAX_UNBATCHED_REQUEST_COUNT:
            batching_share = 1
        self._batching_s = MAX_BATCHING_S * min(max(batching_share, 0), 1)
        min_lag_s, delay_sum_s, steady_bytes, delay_frame_counts = self.groups.take_statistics()
        report = Report(
            number=number,
            busy_share=self._busy_share,
            background_duration_s=self._background_duration_s,
            batching_s=self._batching_s,
            min_lag_s=0.0 if math.isinf(min_lag_s) else min_lag_s,
            start_lag_s=now_s - self._starting_streams[0][0] if self._starting_streams else 0.0,
            live_share=live_share,
            congestion=congestion,
            sent_bytes=self._sent_bytes + steady_bytes,
            delay_frame_counts=delay_frame_counts,
            delay_sum_s=delay_sum_s,
            late_channels=self._lateness.list_late_channels(),
        )
        self._report_time_s, self._busy_duration_s, self._background_duration_s, self._sent_bytes = now_s, 0.0, 0.0, 0
        return report

    def _run_background_steps(self, start_time_s: float, end_time_s: float) -> None:
        starting_streams, readable_connections = self._starting_streams, self._readable_connections
        while starting_streams or readable_connections:
            if readable_connections and len(starting_streams) <= _MAX_WAITING_START_COUNT:
                self._read_connection(readable_connections.popleft())
            if starting_streams:
                _, stream = starting_streams.popleft()
                stream.resume_writing()
                self._write_chunks(stream)
                stream.is_starting = stream.is_blocked
                if stream not in self._lateness.deliveries:
                    self.groups.promote_stream(stream)
            now_s = time.monotonic()
            self._background_time_s = now_s + _LIVE_TO_BACKGROUND_RATIO * min(now_s - start_time_s, _SLICE_DURATION_S)
            if now_s >= end_time_s:
                break

    def _write_groups(self, start_time_s: float, end_time_s: float) -> bool:
        """Write to steady streams. Return whether a round has added its other streams to `_due_streams`."""
        result = self.groups.write_groups(start_time_s, end_time_s, self._stale_time_s)
        if isinstance(result, float):
            self._round_time_s = result
            return False
        self._round_streams = result
        self._due_streams.append(result)
        return True

    def _write_streams(self, streams: Iterator[Connection], end_time_s: float) -> bool:
        """Return whether the slice has time left. Consecutive streams mostly have the same output."""
        shared_chunks: list[Chunk] = []
        shared_segments: Sequence[Segment] = ()
        shared_count, has_time, get_time_s, late_streams = 0, True, time.monotonic, self._lateness.deliveries
        for stream in streams:
            chunks = stream.chunks
            if not chunks or stream.is_blocked:
                continue
            if chunks == shared_chunks and stream not in late_streams:
                chunks.clear()
                stream.send_segments(shared_segments)
                shared_count += 1
            else:
                if shared_count:
                    self._record_writes(shared_chunks, shared_count)
                shared_chunks, shared_count = self._write_chunks(stream), 0
                shared_segments = shared_chunks[0].segments if shared_chunks else ()
            if stream not in late_streams:
                self.groups.promote_stream(stream)
            if get_time_s() >= end_time_s:  # After a pause of the process, the next slice checks the age of the output.
                has_time = False
                break
        if shared_count:
            self._record_writes(shared_chunks, shared_count)
        return has_time

    def _write_chunks(self, stream: Connection) -> list[Chunk]:
        """Write until the socket is full, and return the chunks of the last write if timely streams may share it."""
        chunks, stream_format = stream.chunks, stream.format
        written_chunks: list[Chunk] = []
        while chunks and stream_format is not None and not stream.is_blocked:
            first_chunk, now_s = chunks[0], self.observe_time()
            if first_chunk.arrival_time_s < self._stale_time_s:
                self._fail_stream(stream, Refusal("unreachable", f"the edge was paused for over {_MAX_PAUSE_S:g} s"))
                return []
            count, size_bytes = 1, len(first_chunk.data)
            while count < len(chunks) and (size_bytes := size_bytes + len(chunks[count].data)) < MAX_SEGMENT_BYTES:
                count += 1
            result = self._lateness.mark_chunks(stream, stream_format, chunks[:count], now_s)
            if isinstance(result, Refusal):
                self._fail_stream(stream, result)
                return []
            del chunks[:count]
            if not (written_chunks := result):
                continue
            first_chunk, following_chunks = written_chunks[0], written_chunks[1:]
            if following_chunks != first_chunk.following_chunks:
                first_chunk.following_chunks = following_chunks
                first_chunk.segments = encode_body([each.data for each in written_chunks], stream_format.is_chunked)
            stream.send_segments(first_chunk.segments)
            self._record_writes(written_chunks, 1, stream.is_buffering)
        return [] if stream in self._lateness.deliveries else written_chunks

    def observe_time(self) -> float:
        """Return the time, and detect a pause. While the worker has connections, it gets a command every 0.5 s."""
        now_s = time.monotonic()
        if (pause_s := now_s - self._observed_time_s) > _MAX_PAUSE_S:
            # A frame that the feed had just accepted gets its time only after the pause. A long one ends every stream.
            self._stale_time_s = now_s if pause_s > RECOVERY_BOUND_S else now_s - _MAX_PAUSE_S
        self._observed_time_s = now_s
        return now_s

    def _record_writes(self, chunks: list[Chunk], stream_count: int, is_buffering: bool = False) -> None:
        """A wait for the client's receive window is part of its own buffer, and no delay of the overlay."""
        wall_time_s = time.time()
        for chunk in chunks:
            self._sent_bytes += stream_count * len(chunk.data)
            if chunk.origin_time_s:
                wait_s = time.monotonic() - chunk.arrival_time_s if is_buffering else 0.0
                self.groups.record_delay(wall_time_s - wait_s - chunk.origin_time_s, stream_count)

    def _set_timer(self, time_s: float) -> None:
        """Make a slice run at `time_s` or earlier."""
        if time_s >= self._timer_time_s:
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_time_s = time_s
        if time_s:  # The added delay lets one slice take several groups, and covers the loop's rounding.
            self._timer = self._loop.call_later(time_s - time.monotonic() + _SLICE_DURATION_S, self._handle_timer)
        else:
            self._timer = self._loop.call_soon(self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_time_s = None, math.inf
        self.run_slice()
