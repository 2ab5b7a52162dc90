"""The relay process's side of one worker and of its connections."""

import asyncio
import os
import re
import socket
import time
from abc import ABC, abstractmethod
from array import array
from collections.abc import Callable, Mapping
from functools import partial

from relaytree.model.refusal import Refusal
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.io.child_process import ChildProcess, Descriptors, handle_messages
from relaytree.node.io.frame_store import FrameStore, identify_frame
from relaytree.node.workers import messages
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.messages import Command, CommandBatch, Event, RecordReference
from relaytree.node.workers.worker import Worker

HandleEvents = Callable[["WorkerHandle", list[Event]], None]

_END_OF_HEADERS = re.compile(rb"[^\r\n]\r?\n\r?\n")


class CommandQueue(ABC):
    """Sends the commands of one loop iteration as one batch."""

    store: FrameStore | None = None

    def __init__(self, send_batch: Callable[[CommandBatch], None]) -> None:
        self._send_batch, self._loop = send_batch, asyncio.get_running_loop()
        self._batch: CommandBatch | None = None

    def add_command(self, command: Command) -> None:
        if self._batch is None:
            self._batch = CommandBatch(time.monotonic(), [])
            self._loop.call_soon(self.flush_commands)
        self._batch.commands.append(command)

    def flush_commands(self) -> None:
        batch, self._batch = self._batch, None
        if batch is not None:
            batch.send_time_s = time.monotonic()
            self._send_batch(batch)

    @abstractmethod
    def share_cached_frame(self, frame: Buffer) -> RecordReference:
        """Return a reference for a command of this iteration. Streams that start together get the same one."""


class ProcessQueue(CommandQueue):
    store: FrameStore

    def __init__(self, send_batch: Callable[[CommandBatch], None], store: FrameStore) -> None:
        super().__init__(send_batch)
        self.store = store

    def share_cached_frame(self, frame: Buffer) -> RecordReference:
        return self.store.store_cached_frame(frame)


class LocalQueue(CommandQueue):
    def __init__(self, worker: Worker) -> None:
        super().__init__(worker.apply_commands)
        self._write_records = worker.write_records
        self._cached_records: dict[bytes, RecordReference] = {}

    def flush_commands(self) -> None:
        self._cached_records.clear()
        super().flush_commands()

    def write_records(self, data: Buffer, records: "array[int]", is_immediate: bool) -> None:
        """They require no command unless earlier ones are queued. See `OutputScheduler.write_records`."""
        if self._batch is None:
            self._write_records(data, records, is_immediate)
        else:
            self.add_command(messages.WriteRecords(records.tolist(), memoryview(data)))

    def share_cached_frame(self, frame: Buffer) -> RecordReference:
        return self._cached_records.setdefault(identify_frame(frame), memoryview(frame)[RECORD_OFFSET:])


class WorkerHandle:
    def __init__(self, pid: int, queue: CommandQueue, report_number: int) -> None:
        self.pid, self.queue = pid, queue
        self.load = WorkerLoad()
        self.transports: dict[int, WorkerTransport] = {}
        self.new_transports: dict[WorkerTransport, None] = {}  # Without a complete request so far, oldest first.
        self.report_number = report_number  # Of the latest report.
        self.late_channels: dict[int, messages.LateChannel] = {}  # Of the latest report.
        self.congestion = messages.Congestion()  # Likewise.
        self.has_reported = self.has_sent_events = False
        self.idle_report_count = 0
        self.certificate_pem: bytes | None = None


class LocalWorker(WorkerHandle):
    """The worker inside the relay process."""

    queue: LocalQueue

    def __init__(self, handle_events: HandleEvents, record_read: Callable[[float], None]) -> None:
        self._worker = Worker(None, None, partial(handle_events, self), record_read)
        self.adopt_connection = self._worker.adopt_connection
        super().__init__(os.getpid(), LocalQueue(self._worker), 0)

    def close(self) -> None:
        self.queue.flush_commands()
        self._worker.close()


def _run_worker_process(descriptors: Descriptors) -> None:
    os.nice(5)  # A burst of handshakes must not keep the relay process's threads from their CPUs.
    handle_messages(descriptors, CommandBatch, lambda *arguments: Worker(*arguments).apply_commands)


class WorkerProcess(WorkerHandle):
    def __init__(
        self,
        report_number: int,
        queue: ProcessQueue,
        handle_events: HandleEvents,
        handle_exit: Callable[["WorkerProcess"], None],
    ) -> None:
        self.child = ChildProcess(
            _run_worker_process,
            queue.store.descriptor,
            list[Event],
            lambda events: handle_events(self, events),
            lambda: handle_exit(self),
        )
        super().__init__(self.child.process.pid, queue, report_number)

    def send_sockets(self, sockets: Mapping[int, socket.SocketType]) -> None:
        """Pass on copies of `sockets`, which are by connection id. Raise `OSError` if the worker cannot take them."""
        socket.send_fds(self.child.descriptor_socket, [b"\0"], [each.fileno() for each in sockets.values()])
        self.queue.add_command(messages.Adopt(self.pid, list(sockets)))


class WorkerTransport(asyncio.Transport):
    """A connection of a worker, as the HTTP server sees it. It has no protocol until the first data arrives."""

    def __init__(
        self,
        worker: WorkerHandle,
        connection_id: int,
        create_protocol: Callable[[], asyncio.Protocol],
        extra: Mapping[str, object],
    ) -> None:
        super().__init__(extra)
        self.worker, self.connection_id, self._create_protocol = worker, connection_id, create_protocol
        self.request_time_s = time.monotonic()  # When the latest data arrived; for the first, the connection.
        self.connect_time_s = self.receive_time_s = self.request_time_s
        self.refusal: Refusal | None = None  # Set above the connection limit: it gets this or a redirect, and closes.
        self._header_tail = b""
        self.handle_stream_failure: Callable[[Refusal], None] | None = None
        self.credential_id = b""  # With which its stream was requested.
        self._protocol: asyncio.Protocol | None = None
        self._read_size_bytes = 0
        self._is_closing = self._is_paused = False

    def scan_for_end_of_headers(self, data: bytes) -> bool:
        """Return whether `data`, the next input, completes the headers of a request."""
        data = self._header_tail + data
        self._header_tail = data[-4:]
        return _END_OF_HEADERS.search(data) is not None

    def receive_data(self, data: bytes, time_s: float) -> None:
        if self._is_closing:
            return
        self.receive_time_s = time_s
        if self._protocol is None:
            self._protocol = self._create_protocol()
            self._protocol.connection_made(self)
        else:
            self.request_time_s = time_s
        self._protocol.data_received(data)
        self._read_size_bytes += len(data)
        if not self._is_paused:
            self.resume_reading()

    def switch_protocol(self, protocol: asyncio.Protocol) -> asyncio.Protocol:
        """Return `protocol`, which gets all further input. For the previous one, the connection is lost."""
        previous_protocol, self._protocol = self._protocol, protocol
        if previous_protocol is not None:
            was_closing, self._is_closing = self._is_closing, True  # aiohttp closes a transport that it has lost.
            previous_protocol.connection_lost(None)
            self._is_closing = was_closing
        protocol.connection_made(self)
        return protocol

    def detach_protocol(self) -> None:
        """The worker answers the next requests, so no timer of the previous protocol may close the connection."""
        self.switch_protocol(self._create_protocol())
        if self.refusal is not None:
            self.close()

    def handle_closed(self) -> None:
        protocol, self._protocol, self.handle_stream_failure, self._is_closing = self._protocol, None, None, True
        if protocol is not None:
            protocol.connection_lost(None)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self._is_closing:
            self.worker.queue.add_command(messages.Write(self.connection_id, bytes(data)))

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self.worker.queue.add_command(messages.Close(self.connection_id))

    def abort(self) -> None:
        """A worker never waits for the client's TLS shutdown, so closing suffices."""
        self.close()

    def is_closing(self) -> bool:
        return self._is_closing

    def is_reading(self) -> bool:
        return not self._is_paused

    def pause_reading(self) -> None:
        self._is_paused = True

    def resume_reading(self) -> None:
        self._is_paused = False
        if self._read_size_bytes >= messages.READ_WINDOW_BYTES:
            self._read_size_bytes = 0
            self.worker.queue.add_command(messages.ResumeReading(self.connection_id))
