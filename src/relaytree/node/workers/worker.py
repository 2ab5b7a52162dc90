"""A worker: it applies the relay process's commands to its connections."""

import asyncio
import functools
import mmap
import os
import random
import socket
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from relaytree.model.records import RECORD_HEADER
from relaytree.model.refusal import Refusal
from relaytree.node.stamps import remove_stamp
from relaytree.node.timing import MAX_LAG_S
from relaytree.node.workers import messages
from relaytree.node.workers.connection import Chunk, Connection, split_segments
from relaytree.node.workers.hls_cache import REQUEST_PREFIXES, HlsCache
from relaytree.node.workers.hls_messages import HlsCommand
from relaytree.node.workers.messages import Command, CommandBatch, Event, RecordReference
from relaytree.node.workers.output import OutputScheduler, encode_body
from relaytree.node.workers.slow_viewers import list_slow_streams

if TYPE_CHECKING:
    from relaytree.node.io.tls.session import TlsSession

# Keeps a stalled viewer's backlog in the process, where it is measured and shared, instead of in the kernel.
MAX_UNSENT_KERNEL_BYTES = 128 << 10
_SAMPLED_SOCKET_COUNT = 16  # Per report.
_MAX_CONGESTED_SAMPLE_COUNT = 2  # With more, all sockets are read, because the sample's error would decide admission.
MAX_UNREAD_RESPONSE_BYTES = 256 << 20  # Of the relay process's responses that wait for their clients to read.


class Worker:
    """`frame_memory` is that of the `FrameStore`; the worker inside the relay process has neither it nor a socket.

    `record_read` gets the CPU time of each read, which includes TLS handshakes.
    """

    def __init__(
        self,
        descriptor_socket: socket.socket | None,
        frame_memory: mmap.mmap | None,
        send_events: Callable[[list[Event]], None],
        record_read: Callable[[float], None] | None = None,
    ) -> None:
        self._descriptor_socket, self._send_events, self._record_read = descriptor_socket, send_events, record_read
        self._frame_memory = memoryview(b"" if frame_memory is None else frame_memory)
        self._scheduler = OutputScheduler(self._read_connection, self._fail_stream)
        self._hls = HlsCache(self._frame_memory, self._add_event, self._pass_on_input, self._scheduler.record_responses)
        self._connections: dict[int, Connection] = {}
        self._streams: dict[int, Connection] = {}
        self._unread_response_bytes: dict[Connection, int] = {}  # Oldest first.
        self._groups, self.write_records = self._scheduler.groups, self._scheduler.write_records
        self._events: list[Event] = []
        self._is_flush_pending = False
        self._create_session: Callable[[], TlsSession | None] = lambda: None
        # The cached frames of recent starts, with their references, by the reference's identity and the format.
        self._cached_chunks: dict[tuple[int, int, bool], tuple[Chunk, RecordReference]] = {}

    def apply_commands(self, batch: CommandBatch) -> None:
        start_time_s, other_duration_s = time.monotonic(), 0.0
        scheduler = self._scheduler
        for command in batch.commands:
            if type(command) is messages.WriteRecords:
                scheduler.add_records(command.memory or self._frame_memory, command.records, batch)
            else:
                other_duration_s -= time.monotonic()
                self._apply_command(command, batch.time_s)
                other_duration_s += time.monotonic()
        scheduler.record_work(time.monotonic() - start_time_s - other_duration_s, other_duration_s)
        scheduler.run_slice()

    def close(self) -> None:
        for connection in list(self._connections.values()):
            connection.abort()
        if self._descriptor_socket is not None:
            self._descriptor_socket.close()

    def adopt_connection(self, connection_id: int, client_socket: socket.SocketType) -> None:
        """Its first input has mostly arrived already. This may call `send_events`."""
        self._scheduler.observe_time()  # A worker without connections gets no command, which is no pause.
        self._connections[connection_id] = Connection(connection_id, client_socket, self._create_session(), self)
        self._read_if_idle(self._connections[connection_id])

    def handle_readable(self, connection: Connection) -> None:
        if not self._read_if_idle(connection):
            self._scheduler.add_readable(connection)

    def handle_writable(self, connection: Connection) -> None:
        self._scheduler.add_writable(connection)

    def handle_closed(self, connection: Connection) -> None:
        del self._connections[connection.id]
        self._hls.clients.pop(connection.id, None)
        self._unread_response_bytes.pop(connection, None)
        self._stop_stream(connection)
        self._add_event(messages.Closed(connection.id))

    def _apply_command(self, command: Command, time_s: float) -> None:
        assert not isinstance(command, messages.WriteRecords)
        if isinstance(command, HlsCommand):
            self._hls.apply_command(command)
        elif isinstance(command, messages.RequestReport):
            self._hls.remove_expired_entries(time.monotonic())
            self._groups.release_frames(time_s)
            self._limit_unread_responses()
            self._send_report(command.number)
        elif isinstance(command, messages.Adopt):
            if command.pid == os.getpid():
                self._adopt_connections(command.connection_ids)
        elif isinstance(command, messages.SetCertificate):
            from relaytree.node.io.tls import session

            self._create_session = functools.partial(session.TlsSession, session.create_context(command.pem))
        elif (connection := self._connections.get(command.connection_id)) is not None:
            self._apply_connection_command(connection, command, time_s)

    def _apply_connection_command(self, connection: Connection, command: Command, time_s: float) -> None:
        self._groups.demote_stream(connection)
        if isinstance(command, messages.Write):
            connection.send_segments(split_segments(command.data))
            if connection.is_blocked and connection.descriptor >= 0:
                sizes_bytes = self._unread_response_bytes
                sizes_bytes[connection] = sizes_bytes.get(connection, 0) + len(command.data)
        elif isinstance(command, messages.WriteToStream):
            if connection.id in self._streams:
                connection.chunks.append(Chunk(command.data, time_s))
                self._scheduler.add_stream(connection)
        elif isinstance(command, messages.SetGroup):
            self._groups.remove_stream(connection)
            self._scheduler.add_stream(connection)  # Its group may have held its last chunks.
            if command.group_id is not None and connection.id in self._streams and connection.format is not None:
                self._groups.add_stream(connection, connection.format, command.group_id)
        elif isinstance(command, messages.StartStream):
            self._start_stream(connection, command, time_s)
        elif isinstance(command, messages.EndStream):
            self._stop_stream(connection)
            if command.data and connection.format is not None:
                connection.send_segments(encode_body([command.data], connection.format.is_chunked))
        elif isinstance(command, messages.Close):
            connection.close()
        else:
            connection.resume_reading()

    def _limit_unread_responses(self) -> None:
        sizes_bytes = {
            connection: size for connection, size in self._unread_response_bytes.items() if connection.is_blocked
        }
        self._unread_response_bytes, excess_bytes = sizes_bytes, sum(sizes_bytes.values()) - MAX_UNREAD_RESPONSE_BYTES
        while excess_bytes > 0:
            connection, size_bytes = next(iter(sizes_bytes.items()))
            excess_bytes -= size_bytes
            connection.abort()

    def _adopt_connections(self, connection_ids: list[int]) -> None:
        assert self._descriptor_socket is not None
        descriptors = socket.recv_fds(self._descriptor_socket, 1, len(connection_ids))[1]
        for connection_id, descriptor in zip(connection_ids, descriptors, strict=False):
            self.adopt_connection(connection_id, socket.SocketType(fileno=descriptor))
        for connection_id in connection_ids[len(descriptors) :]:  # The process has no free descriptor.
            self._add_event(messages.Closed(connection_id))

    def _start_stream(self, stream: Connection, command: messages.StartStream, time_s: float) -> None:
        record_offset = command.format.record_offset
        if record_offset and not command.format.is_chunked:
            # Without records or chunks, a proxy takes a close for the end of the video, and its player would exit.
            stream.enable_reset_on_close()
        for item in command.cached_output:
            if isinstance(item, tuple):
                stream.chunks.append(Chunk(item[0], time_s))
                continue
            key = item if isinstance(item, int) else id(item), record_offset, command.format.is_chunked
            if (entry := self._cached_chunks.get(key)) is None:
                entry = self._cached_chunks[key] = Chunk(self._copy_record(item, record_offset), time_s), item
            if entry[0].data:
                stream.chunks.append(entry[0])
        self._streams[stream.id], stream.format = stream, command.format
        self._scheduler.start_stream(stream)

    def _copy_record(self, reference: RecordReference, record_offset: int) -> bytes:
        memory, offset = (self._frame_memory, reference) if isinstance(reference, int) else (reference, 0)
        record = memory[offset : offset + RECORD_HEADER.size + RECORD_HEADER.unpack_from(memory, offset)[2]]
        return bytes((remove_stamp(record) if record[0] else record)[record_offset:])

    def _send_report(self, number: int) -> None:
        streams = list(self._streams.values())
        congestion = _measure_congestion(streams, self._hls.list_active_connections(time.monotonic()))
        blocked_streams = [stream for stream in streams if stream.is_blocked]
        live_share = 1 - len(blocked_streams) / max(len(streams), 1)
        for stream in streams:
            if stream.is_blocked:
                stream.detect_buffering()
            elif not stream.chunks:
                stream.is_buffering = False
        for stream, refusal in list_slow_streams(blocked_streams, time.monotonic()):
            self._fail_stream(stream, refusal)
        self._cached_chunks.clear()
        self._add_event(self._scheduler.create_report(number, live_share, congestion))

    def _read_connection(self, connection: Connection) -> None:
        read_time_s, start_time_s = time.monotonic(), 0.0 if self._record_read is None else time.thread_time()
        data = connection.read_data()
        if self._record_read is not None:
            self._record_read(time.thread_time() - start_time_s)
        if not data:
            return
        if connection.id in self._hls.clients or (data.startswith(REQUEST_PREFIXES) and connection.format is None):
            self._hls.receive_input(connection, data, read_time_s)
        else:
            self._pass_on_input(connection, data)

    def _pass_on_input(self, connection: Connection, data: bytes) -> None:
        self._add_event(messages.Received(connection.id, data))

    def _fail_stream(self, stream: Connection, refusal: Refusal) -> None:
        self._stop_stream(stream)
        self._add_event(messages.StreamFailed(stream.id, refusal))

    def _stop_stream(self, stream: Connection) -> None:
        self._streams.pop(stream.id, None)
        self._scheduler.remove_stream(stream)

    def _read_if_idle(self, connection: Connection) -> bool:
        """Return whether `connection` was read, and its events were sent, without another iteration of the loop."""
        if self._is_flush_pending:
            return self._scheduler.read_if_idle(connection)
        self._is_flush_pending = True
        is_read = self._scheduler.read_if_idle(connection)
        self._flush_events()
        return is_read

    def _add_event(self, event: Event) -> None:
        if not self._is_flush_pending:
            self._is_flush_pending = True
            asyncio.get_running_loop().call_soon(self._flush_events)
        self._events.append(event)

    def _flush_events(self) -> None:
        events, self._events, self._is_flush_pending = self._events, [], False
        if events:
            self._send_events(events)


def _sample_connections(connections: list[Connection]) -> list[Connection]:
    return (
        random.sample(connections, _SAMPLED_SOCKET_COUNT) if len(connections) > _SAMPLED_SOCKET_COUNT else connections
    )


def _measure_congestion(streams: list[Connection], hls_connections: list[Connection]) -> messages.Congestion:
    samples, hls_samples = _sample_connections(streams), _sample_connections(hls_connections)
    congested_ids = [stream.id for stream in samples if _is_congested(stream)]
    if len(congested_ids) > _MAX_CONGESTED_SAMPLE_COUNT and samples is not streams:
        samples, congested_ids = streams, [stream.id for stream in streams if _is_congested(stream)]
    starting_ids, hls_count = [stream.id for stream in samples if stream.is_starting], len(hls_connections)
    hls_share = sum(each.count_congested_bytes() > 0 for each in hls_samples) / max(len(hls_samples), 1)
    return messages.Congestion(len(streams), congested_ids, starting_ids, hls_count, hls_share * hls_count)


def _is_congested(stream: Connection) -> bool:
    """Return whether `MAX_LAG_S` of live output waits for the network."""
    if stream.format is None or stream.is_starting:
        return False
    return stream.count_congested_bytes() > min(stream.format.rate_kbps * 125 * MAX_LAG_S, MAX_UNSENT_KERNEL_BYTES / 2)
