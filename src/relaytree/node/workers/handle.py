"""The relay process's side of one worker and of its connections."""

import asyncio
import socket
import subprocess
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping

from relaytree.model.refusal import Refusal
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.workers import messages
from relaytree.node.workers.frame_store import FrameStore, identify_frame
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.messages import Command, CommandBatch, Event, MessagePipe, RecordReference
from relaytree.node.workers.worker import Worker

HandleEvents = Callable[["WorkerHandle", list[Event]], None]


class WorkerHandle(ABC):
    """Commands are sent in one batch per loop iteration."""

    def __init__(self, report_number: int) -> None:
        self.load = WorkerLoad()
        self.transports: dict[int, WorkerTransport] = {}
        self.report_number = report_number  # Of the latest report.
        self.has_reported = False
        self.idle_report_count = 0
        self.certificate_pem: bytes | None = None
        self._loop = asyncio.get_running_loop()
        self._batch: CommandBatch | None = None
        self._descriptor_socket, self._worker_descriptor_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._descriptor_socket.setblocking(False)

    @abstractmethod
    def share_frame(self, frame: Buffer) -> RecordReference:
        """Return a reference for one command that is added in this loop iteration."""

    @abstractmethod
    def share_cached_frame(self, frame: Buffer) -> RecordReference:
        """Like `share_frame`. Streams that start together get the same reference, so the worker makes one copy."""

    @abstractmethod
    def _send_batch(self, batch: CommandBatch) -> None: ...

    def send_sockets(self, sockets: Mapping[int, socket.socket]) -> None:
        """Pass on copies of `sockets`, which are by connection id. Raise `OSError` if the worker cannot take them."""
        socket.send_fds(self._descriptor_socket, [b"\0"], [each.fileno() for each in sockets.values()])
        self.add_command(messages.Adopt(list(sockets)))

    def add_command(self, command: Command) -> None:
        if self._batch is None:
            self._batch = CommandBatch(time.monotonic(), [])
            self._loop.call_soon(self.flush_commands)
        self._batch.commands.append(command)

    def flush_commands(self) -> None:
        batch, self._batch = self._batch, None
        if batch is not None:
            self._send_batch(batch)


class LocalWorker(WorkerHandle):
    """The worker inside the relay process."""

    def __init__(self, handle_events: HandleEvents) -> None:
        super().__init__(0)
        self._worker = Worker(self._worker_descriptor_socket, None, lambda events: handle_events(self, events))
        self._records: dict[bytes, RecordReference] = {}  # The cached frames of the current batch.

    def share_frame(self, frame: Buffer) -> RecordReference:
        return memoryview(frame)[RECORD_OFFSET:]

    def share_cached_frame(self, frame: Buffer) -> RecordReference:
        return self._records.setdefault(identify_frame(frame), self.share_frame(frame))

    def has_due_output(self) -> bool:
        return self._worker.has_due_output()

    def close(self) -> None:
        self.flush_commands()
        self._worker.close()
        self._descriptor_socket.close()

    def _send_batch(self, batch: CommandBatch) -> None:
        self._records.clear()
        self._worker.apply_commands(batch)


class WorkerProcess(WorkerHandle):
    """A child process, in the node's process group. `handle_exit` is called when it has closed its socket."""

    def __init__(
        self,
        report_number: int,
        store: FrameStore,
        handle_events: HandleEvents,
        handle_exit: Callable[["WorkerProcess"], None],
    ) -> None:
        super().__init__(report_number)
        self._store = store
        self._command_socket, worker_socket = socket.socketpair()
        with worker_socket, self._worker_descriptor_socket:
            descriptors = worker_socket.fileno(), self._worker_descriptor_socket.fileno(), store.descriptor
            command = [sys.executable, "-P", "-m", "relaytree.node.workers", *map(str, descriptors)]
            # Unlike the event loop, Popen uses vfork, whose duration does not grow with the replay buffers.
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)
        self._pipe = MessagePipe(list[Event], lambda events: handle_events(self, events), lambda: handle_exit(self))
        connection = self._loop.create_unix_connection(lambda: self._pipe, sock=self._command_socket)
        self._connect_task = asyncio.create_task(connection)

    def share_frame(self, frame: Buffer) -> RecordReference:
        return self._store.store_frame(frame)

    def share_cached_frame(self, frame: Buffer) -> RecordReference:
        return self._store.store_cached_frame(frame)

    async def stop(self, timeout_s: float) -> int:
        """Let the process apply its commands for up to `timeout_s`, kill it, and return its exit status."""
        self._descriptor_socket.close()
        self.flush_commands()
        transport, _ = await self._connect_task
        transport.close()
        try:
            return await asyncio.to_thread(self.process.wait, timeout_s)
        except subprocess.TimeoutExpired:
            self.process.kill()
            return await asyncio.to_thread(self.process.wait)

    def _send_batch(self, batch: CommandBatch) -> None:
        self._pipe.send_message(batch)


class WorkerTransport(asyncio.Transport):
    """A connection of a worker, as the HTTP server sees it. Its protocol is created when the first data arrives."""

    def __init__(self, worker: WorkerHandle, connection_id: int, extra: Mapping[str, object]) -> None:
        super().__init__(extra)
        self.worker, self.connection_id = worker, connection_id
        self.request_time_s = time.monotonic()  # When the latest data arrived; for the first, the connection.
        self.handle_stream_failure: Callable[[Refusal], None] | None = None
        self._protocol: asyncio.Protocol | None = None
        self._read_size_bytes = 0
        self._is_closing = self._is_paused = False

    def receive_data(self, data: bytes, time_s: float, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        if self._is_closing:
            return
        if self._protocol is None:
            self._protocol = create_protocol()
            self._protocol.connection_made(self)
        else:
            self.request_time_s = time_s
        self._protocol.data_received(data)
        self._read_size_bytes += len(data)
        if not self._is_paused:
            self.resume_reading()

    def handle_closed(self) -> None:
        protocol, self._protocol, self.handle_stream_failure, self._is_closing = self._protocol, None, None, True
        if protocol is not None:
            protocol.connection_lost(None)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self._is_closing:
            self.worker.add_command(messages.Write(self.connection_id, bytes(data)))

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self.worker.add_command(messages.Close(self.connection_id))

    def abort(self) -> None:
        """A worker never waits for the client's TLS shutdown, so closing suffices."""
        self.close()

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        self._is_paused = True

    def resume_reading(self) -> None:
        self._is_paused = False
        if self._read_size_bytes >= messages.READ_WINDOW_BYTES:
            self._read_size_bytes = 0
            self.worker.add_command(messages.ResumeReading(self.connection_id))
