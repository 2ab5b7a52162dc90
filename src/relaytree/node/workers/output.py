"""When a worker writes what. Work runs in slices, so that the event loop stays responsive.

Live frames come first. Cached frames and handshakes get the remaining time, and at least an eighth of it all.
A stream that waits for its turn accumulates frames, so the number of system calls falls as the load rises.
"""

import asyncio
import bisect
import math
import struct
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence

from relaytree.model.delay_histogram import DELAY_BUCKET_BOUNDS_MS, DELAY_BUCKET_COUNT
from relaytree.model.refusal import Refusal
from relaytree.node.io.record_kernels import MAX_SEGMENT_BYTES
from relaytree.node.stamps import remove_stamp
from relaytree.node.timing import GAP_TIMEOUT_S, HEARTBEAT_INTERVAL_S, RECOVERY_BOUND_S
from relaytree.node.workers.connection import Chunk, Connection, Segment, split_segments
from relaytree.node.workers.messages import CommandBatch, Report
from relaytree.node.workers.stream_groups import FormatGroup

MAX_BATCHING_S = 0.07
LOAD_SMOOTHING_WEIGHT = 0.15  # Of each report.
# Batching grows from nothing to its maximum between these shares of the time spent on live output.
_MIN_BATCHING_LOAD = 0.3
_MAX_BATCHING_LOAD = 0.5
_MAX_UNBATCHED_REQUEST_COUNT = 32  # If more wait, batching frees time for them.
# A frame is written at once if batching would leave less than this of its channel's delay bound.
_BATCHING_MARGIN_S = 0.08
_FRAME_JITTER_S = 0.004
_SLICE_DURATION_S = 0.002
# Of the writes of one batch that need no queue. Frames that are older are queued, so that they accumulate.
_MAX_DIRECT_DURATION_S, _MAX_DIRECT_DELAY_S = 3 * _SLICE_DURATION_S, 10 * _SLICE_DURATION_S
_MAX_WAITING_START_COUNT = 2  # With more, no request is read: the live frames of admitted viewers wait behind them.
_LIVE_TO_BACKGROUND_RATIO = 7  # Of the time, while live output is due.
_MAX_PAUSE_S = GAP_TIMEOUT_S
_unpack_kind_and_time = struct.Struct("!B13xQ").unpack_from  # Of `RECORD_HEADER`.
_DELAY_BUCKET_BOUNDS_S = [bound_ms / 1000 for bound_ms in DELAY_BUCKET_BOUNDS_MS]


def encode_body(parts: list[bytes], is_chunked: bool) -> list[Segment]:
    return split_segments(b"".join((b"%x\r\n" % sum(map(len, parts)), *parts, b"\r\n") if is_chunked else parts))


def _release_streams(group: FormatGroup) -> Iterator[Connection]:
    """Frames that arrive until the first write are part of it."""
    group.is_held = False
    yield from list(group.streams)


class OutputScheduler:
    def __init__(
        self, read_connection: Callable[[Connection], None], fail_stream: Callable[[Connection, Refusal], None]
    ) -> None:
        self._busy_duration_s = 0.0  # Of live output, since the previous report.
        self._background_duration_s = 0.0
        self._read_connection, self._fail_stream = read_connection, fail_stream
        self._loop = asyncio.get_running_loop()
        # Groups of streams, with the time at which their output is due.
        self._held_groups: deque[tuple[float, Iterator[Connection]]] = deque()
        self._due_groups: deque[tuple[float, Iterator[Connection]]] = deque()
        self._starting_streams: deque[tuple[float, Connection]] = deque()  # With the time at which each was added.
        self._readable_connections: deque[Connection] = deque()
        self._timer: asyncio.Handle | None = None
        self._timer_time_s = math.inf
        self._background_time_s = 0.0  # From then on, one step of other work precedes live output.
        self._busy_share = self._batching_s = 0.0
        self._report_time_s = self._observed_time_s = time.monotonic()
        self._stale_time_s = 0.0  # Output from before this time has waited through a pause of the process.
        self._min_lag_s = math.inf
        self._sent_bytes, self._delay_sum_s, self._delay_frame_counts = 0, 0.0, [0] * DELAY_BUCKET_COUNT

    def add_records(
        self, groups: Mapping[int, list[FormatGroup]], memory: memoryview, records: list[int], batch: CommandBatch
    ) -> None:
        """Take the fields of `WriteRecords`. Call `run_slice` afterwards.

        An idle worker writes a frame that no other stream shares at once, without a copy.
        """
        now_s, get_time_s, fields = self._observe_time(), time.monotonic, iter(records)
        is_idle, wall_offset_s = not self._due_groups and batch.time_s >= self._stale_time_s, time.time() - now_s
        end_time_s = min(now_s + _MAX_DIRECT_DURATION_S, batch.time_s + _MAX_DIRECT_DELAY_S) if is_idle else 0.0
        batching_s = self._batching_s
        for group_id, offset, size in zip(fields, fields, fields, strict=True):
            if group_id not in groups:
                continue
            kind, origin_time_us = _unpack_kind_and_time(memory, offset)
            record = (
                memoryview(remove_stamp(memory[offset : offset + size])) if kind else memory[offset : offset + size]
            )
            for group in groups[group_id]:
                stream_format, stream = group.format, group.only_stream
                data = record[stream_format.record_offset :] if stream_format.record_offset else record
                if not (size := len(data)):  # An empty HTTP chunk would end the response.
                    continue
                if (
                    stream is None
                    or stream.is_blocked
                    or stream.chunks
                    or batching_s >= stream_format.frame_interval_s
                    or (now_s := get_time_s()) > end_time_s
                ):
                    self._add_chunk(group, Chunk(data.tobytes(), batch.time_s, origin_time_us / 1e6), batch.send_time_s)
                    continue
                stream.send_segments(encode_body([data.tobytes()], stream_format.is_chunked))
                self._sent_bytes += size
                self._record_delay(now_s + wall_offset_s - origin_time_us / 1e6, 1)

    def add_stream(self, stream: Connection) -> None:
        """Write the chunks of `stream` without holding them. Call `run_slice` afterwards."""
        if stream.chunks:
            self._due_groups.append((time.monotonic(), iter((stream,))))

    def record_work(self, live_duration_s: float, background_duration_s: float) -> None:
        """Account for the time that commands took."""
        self._busy_duration_s += live_duration_s
        self._background_duration_s += background_duration_s
        self._background_time_s += _LIVE_TO_BACKGROUND_RATIO * min(background_duration_s, _SLICE_DURATION_S)

    def record_responses(self, duration_s: float, sent_bytes: int) -> None:
        """Account for HLS responses, which are live output too."""
        self._busy_duration_s += duration_s
        self._sent_bytes += sent_bytes

    def add_writable(self, connection: Connection) -> None:
        """`connection` is blocked, and its socket may accept data."""
        if connection.is_starting:
            self._starting_streams.append((time.monotonic(), connection))
        else:
            connection.resume_writing()
            self._due_groups.append((math.inf, iter((connection,))))
        self._set_timer(0)

    def add_readable(self, connection: Connection) -> None:
        if connection.is_handshaking:  # The relay process can handle its request during the next handshakes.
            self._readable_connections.appendleft(connection)
        else:
            self._readable_connections.append(connection)
        self._set_timer(0)

    def run_slice(self) -> None:
        start_time_s = now_s = self._observe_time()
        end_time_s, held_groups, due_groups = now_s + _SLICE_DURATION_S, self._held_groups, self._due_groups
        if not (due_groups or held_groups or self._starting_streams or self._readable_connections):
            return
        while held_groups and held_groups[0][0] <= now_s:
            due_groups.append(held_groups.popleft())
        if due_groups and due_groups[0][0] <= now_s:
            self._min_lag_s = min(self._min_lag_s, now_s - due_groups[0][0])
        while due_groups and self._write_group(due_groups[0][1], end_time_s):
            due_groups.popleft()
        now_s = time.monotonic()
        self._busy_duration_s += now_s - start_time_s
        if now_s >= self._background_time_s or not due_groups:
            self._run_background_steps(now_s, end_time_s)
            self._background_duration_s += time.monotonic() - now_s
        if due_groups or self._starting_streams or self._readable_connections:
            self._set_timer(0)
        elif held_groups:
            self._set_timer(held_groups[0][0])

    def create_report(self, number: int, live_share: float, sampled_count: int, congested_count: int) -> Report:
        now_s = time.monotonic()
        # A process that has just started answers several requests at once.
        busy_share = min(self._busy_duration_s / max(now_s - self._report_time_s, HEARTBEAT_INTERVAL_S), 1)
        self._busy_share += LOAD_SMOOTHING_WEIGHT * (busy_share - self._busy_share)
        batching_share = (self._busy_share - _MIN_BATCHING_LOAD) / (_MAX_BATCHING_LOAD - _MIN_BATCHING_LOAD)
        if len(self._readable_connections) > _MAX_UNBATCHED_REQUEST_COUNT:
            batching_share = 1
        self._batching_s = MAX_BATCHING_S * min(max(batching_share, 0), 1)
        report = Report(
            number=number,
            busy_share=self._busy_share,
            background_duration_s=self._background_duration_s,
            batching_s=self._batching_s,
            min_lag_s=0.0 if math.isinf(self._min_lag_s) else self._min_lag_s,
            start_lag_s=now_s - self._starting_streams[0][0] if self._starting_streams else 0.0,
            live_share=live_share,
            sampled_count=sampled_count,
            congested_count=congested_count,
            sent_bytes=self._sent_bytes,
            delay_frame_counts=self._delay_frame_counts,
            delay_sum_s=self._delay_sum_s,
        )
        self._report_time_s, self._busy_duration_s, self._min_lag_s = now_s, 0.0, math.inf
        self._sent_bytes, self._delay_sum_s, self._delay_frame_counts = 0, 0.0, [0] * DELAY_BUCKET_COUNT
        self._background_duration_s = 0.0
        return report

    def _add_chunk(self, group: FormatGroup, chunk: Chunk, time_s: float) -> None:
        """Queue `chunk`, which was sent to the worker at `time_s`."""
        group.append_chunk(chunk)
        # Only whole frame intervals add frames to a write.
        hold_s = self._batching_s - self._batching_s % group.format.frame_interval_s
        if not hold_s or time.time() + hold_s + _BATCHING_MARGIN_S >= chunk.origin_time_s + group.format.delay_bound_s:
            self._due_groups.append((time_s, iter(list(group.streams))))
        elif not group.is_held:
            group.is_held = True
            self._held_groups.append((time_s + hold_s + _FRAME_JITTER_S, _release_streams(group)))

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
            now_s = time.monotonic()
            self._background_time_s = now_s + _LIVE_TO_BACKGROUND_RATIO * min(now_s - start_time_s, _SLICE_DURATION_S)
            if now_s >= end_time_s:
                break

    def _write_group(self, streams: Iterator[Connection], end_time_s: float) -> bool:
        """Return whether the slice has time left. Consecutive streams mostly have the same output."""
        shared_chunks: list[Chunk] = []
        shared_segments: Sequence[Segment] = ()
        shared_count, has_time, get_time_s = 0, True, time.monotonic
        for stream in streams:
            chunks = stream.chunks
            if not chunks or stream.is_blocked:
                continue
            if chunks == shared_chunks:
                chunks.clear()
                stream.send_segments(shared_segments)
                shared_count += 1
            else:
                if shared_count:
                    self._record_writes(shared_chunks, shared_count)
                shared_chunks, shared_count = self._write_chunks(stream), 0
                shared_segments = shared_chunks[0].segments if shared_chunks else ()
            if get_time_s() >= end_time_s:  # After a pause of the process, the next slice checks the age of the output.
                has_time = False
                break
        if shared_count:
            self._record_writes(shared_chunks, shared_count)
        return has_time

    def _write_chunks(self, stream: Connection) -> list[Chunk]:
        """Write until the socket is full, and return the chunks of the last write."""
        chunks, stream_format = stream.chunks, stream.format
        written_chunks: list[Chunk] = []
        while chunks and stream_format is not None and not stream.is_blocked:
            first_chunk = chunks[0]
            self._observe_time()
            if first_chunk.arrival_time_s < self._stale_time_s:
                self._fail_stream(stream, Refusal("unreachable", f"the edge was paused for over {_MAX_PAUSE_S:g} s"))
                return []
            count, size_bytes = 1, len(first_chunk.data)
            while count < len(chunks) and (size_bytes := size_bytes + len(chunks[count].data)) < MAX_SEGMENT_BYTES:
                count += 1
            written_chunks, following_chunks = chunks[:count], chunks[1:count]
            del chunks[:count]
            if following_chunks != first_chunk.following_chunks:
                first_chunk.following_chunks = following_chunks
                first_chunk.segments = encode_body([each.data for each in written_chunks], stream_format.is_chunked)
            stream.send_segments(first_chunk.segments)
            self._record_writes(written_chunks, 1, stream.is_buffering)
        return written_chunks

    def _observe_time(self) -> float:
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
                self._record_delay(wall_time_s - wait_s - chunk.origin_time_s, stream_count)

    def _record_delay(self, delay_s: float, stream_count: int) -> None:
        self._delay_frame_counts[bisect.bisect_left(_DELAY_BUCKET_BOUNDS_S, delay_s)] += stream_count
        if delay_s > 0.0:
            self._delay_sum_s += stream_count * delay_s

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
