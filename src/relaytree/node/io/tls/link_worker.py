"""A link worker: a process that encrypts or decrypts the busy direction of data links. `offload` commands it."""

import asyncio
import contextlib
import math
import mmap
import socket
import time
from collections import deque
from collections.abc import Callable

import msgspec

from relaytree.model.token_bucket import TokenBucket
from relaytree.node.io.child_process import run_child
from relaytree.node.io.tls.records import KeyState, RecordOpener, RecordSealer, compute_sealed_size
from relaytree.node.io.tls.streams import RecordReceiver, RecordSender, create_ciphertext_buffer

_PLAINTEXT_BUFFER_BYTES = 512 << 10


class _Message(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class AdoptSender(_Message):
    """The link's socket is in the next message of the descriptor socket."""

    link_id: int
    key: KeyState
    tokens: float
    capacity: float


class AdoptReceiver(_Message):
    """The link's socket, and one for its plaintext, are in the next message of the descriptor socket."""

    link_id: int
    key: KeyState
    incomplete_record: bytes


class Send(_Message):
    link_id: int
    ranges: list[tuple[int, int]]  # Of the `FrameStore`.
    # Of the shaper's bucket.
    rate: float
    capacity: float


class Close(_Message):
    link_id: int


class Report(_Message):
    """The worker returns it once it has copied all earlier ranges."""

    number: int


class SocketState(_Message):
    link_id: int
    is_blocked: bool


class TokenShortage(_Message):
    """Writes wait for tokens. `balance` is the bucket's at `time_s`, minus those writes."""

    link_id: int
    accepted_bytes: int  # Of all `Send` commands so far.
    balance: float
    time_s: float


Command = Send | AdoptSender | AdoptReceiver | Close | Report
Event = Report | SocketState | TokenShortage


class _Sender:
    """It repeats the shaper's bucket, so that writes that waited for this process do not exceed the reservation."""

    def __init__(self, command: AdoptSender, tcp_socket: socket.socket, send_event: Callable[[Event], None]) -> None:
        self._link_id, self._socket, self._send_event = command.link_id, tcp_socket, send_event
        self._sender = RecordSender(tcp_socket, RecordSealer(*command.key))
        self._bucket = TokenBucket(time.monotonic(), command.capacity)
        self._bucket.tokens = command.tokens
        self._writes: deque[bytes] = deque()
        self._accepted_bytes = self._queued_bytes = 0
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._is_blocked = False

    def send_data(self, data: bytes, rate: float, capacity: float) -> None:
        added_capacity = max(capacity - self._bucket.capacity, 0)
        self._bucket.set_rate(time.monotonic(), rate, capacity)
        self._bucket.tokens += added_capacity
        self._writes.append(data)
        self._accepted_bytes += len(data)
        self._queued_bytes += compute_sealed_size(len(data))
        self._flush_writes()
        if self._writes and not self._is_blocked:
            balance = self._bucket.refill_tokens(now_s := time.monotonic()) - self._queued_bytes
            self._send_event(TokenShortage(self._link_id, self._accepted_bytes, balance, now_s))

    def close(self) -> None:
        self._cancel_timer()
        self._loop.remove_writer(self._socket.fileno())
        self._socket.close()

    def _flush_writes(self) -> None:
        sender, bucket, writes = self._sender, self._bucket, self._writes
        self._cancel_timer()
        if self._is_blocked:
            sender.flush_unsent()
        while writes and not sender.unsent:
            size = compute_sealed_size(len(writes[0]))
            if bucket.refill_tokens(time.monotonic()) < min(size, bucket.capacity):
                if (wait_s := bucket.compute_wait_s(min(size, bucket.capacity))) < math.inf:
                    self._timer = self._loop.call_later(wait_s + 0.001, self._flush_writes)
                break
            sender.send_data(writes.popleft())
            self._queued_bytes -= size
            bucket.consume_tokens(time.monotonic(), size)  # A pause before the write earns no tokens.
        if self._is_blocked != bool(sender.unsent):
            self._is_blocked = not self._is_blocked
            self._send_event(SocketState(self._link_id, self._is_blocked))
            if self._is_blocked:
                self._loop.add_writer(self._socket.fileno(), self._flush_writes)
            else:
                self._loop.remove_writer(self._socket.fileno())

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None


class LinkWorker:
    def __init__(
        self, descriptor_socket: socket.socket, memory: mmap.mmap, send_event: Callable[[Event], None]
    ) -> None:
        self._descriptor_socket, self._memory, self._send_event = descriptor_socket, memoryview(memory), send_event
        self._loop = asyncio.get_running_loop()
        self._senders: dict[int, _Sender] = {}
        self._receivers: dict[int, tuple[RecordReceiver, socket.socket, socket.socket]] = {}
        self._ciphertext_buffer = create_ciphertext_buffer()
        self._plaintext_buffer = memoryview(bytearray(_PLAINTEXT_BUFFER_BYTES))

    def apply_commands(self, commands: list[Command]) -> None:
        memory = self._memory
        for command in commands:
            if isinstance(command, Send):
                data = b"".join([memory[start:end] for start, end in command.ranges])
                self._senders[command.link_id].send_data(data, command.rate, command.capacity)
            elif isinstance(command, Report):
                self._send_event(command)
            elif isinstance(command, AdoptSender):
                self._senders[command.link_id] = _Sender(command, self._receive_sockets(1)[0], self._send_event)
            elif isinstance(command, AdoptReceiver):
                source, target = self._receive_sockets(2)
                receiver = RecordReceiver(source, RecordOpener(*command.key), self._ciphertext_buffer)
                receiver.incomplete_record = command.incomplete_record
                self._receivers[command.link_id] = receiver, source, target
                self._loop.add_reader(source.fileno(), self._decrypt_input, command.link_id)
            elif command.link_id in self._senders:
                self._senders.pop(command.link_id).close()
            elif command.link_id in self._receivers:
                self._close_receiver(command.link_id)

    def _receive_sockets(self, count: int) -> list[socket.socket]:
        sockets = [socket.socket(fileno=each) for each in socket.recv_fds(self._descriptor_socket, 1, count)[1]]
        for each in sockets:
            each.setblocking(False)
        return sockets

    def _decrypt_input(self, link_id: int) -> None:
        receiver, source, _ = self._receivers[link_id]
        try:
            size = receiver.receive_into(self._plaintext_buffer)
        except BlockingIOError:
            return
        except OSError:
            size = 0
        if not size:
            self._close_receiver(link_id)  # The relay process reads the end of the plaintext, and closes the link.
        elif not self._write_plaintext(link_id, self._plaintext_buffer[:size]):
            self._loop.remove_reader(source.fileno())

    def _write_plaintext(self, link_id: int, data: bytes | memoryview) -> bool:
        """Return whether all of `data` was written. If the socket has failed, a `Close` command follows."""
        target = self._receivers[link_id][2]
        with contextlib.suppress(OSError):
            data = data[target.send(data) :]
        if data:
            self._loop.add_writer(target.fileno(), self._resume_receiver, link_id, bytes(data))
        return not data

    def _resume_receiver(self, link_id: int, data: bytes) -> None:
        _, source, target = self._receivers[link_id]
        self._loop.remove_writer(target.fileno())
        if self._write_plaintext(link_id, data):
            self._loop.add_reader(source.fileno(), self._decrypt_input, link_id)

    def _close_receiver(self, link_id: int) -> None:
        _, source, target = self._receivers.pop(link_id)
        self._loop.remove_reader(source.fileno())
        self._loop.remove_writer(target.fileno())
        source.close()
        target.close()


if __name__ == "__main__":
    run_child(list[Command], lambda *arguments: LinkWorker(*arguments).apply_commands)
