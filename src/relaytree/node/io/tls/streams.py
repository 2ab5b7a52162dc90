"""The two directions of an established TLS 1.3 connection, on a non-blocking socket."""

import os
import socket
from collections.abc import Sequence

from relaytree.node.io.tls.records import RecordOpener, RecordSealer

_MAX_BUFFER_COUNT = os.sysconf("SC_IOV_MAX")


def create_ciphertext_buffer() -> memoryview:
    """Return a buffer for all receivers of a process, which is small enough to stay in the CPU's cache."""
    return memoryview(bytearray(256 << 10))


class RecordReceiver:
    def __init__(self, tcp_socket: socket.socket, opener: RecordOpener, ciphertext_buffer: memoryview) -> None:
        self._socket, self.opener, self._ciphertext_buffer = tcp_socket, opener, ciphertext_buffer
        self.incomplete_record = b""

    def receive_into(self, buffer: memoryview) -> int:
        """Like `socket.recv_into`. Unless it fills half of `buffer`, it has emptied the socket."""
        ciphertext, size = self._ciphertext_buffer, 0
        while size * 2 < len(buffer):
            start, limit = len(self.incomplete_record), min(len(buffer) - size, len(ciphertext))
            try:
                end = start + self._socket.recv_into(ciphertext[start:limit])
            except OSError:
                if size:
                    break
                raise
            if end == start:
                return size
            ciphertext[:start] = self.incomplete_record
            offset, opened_size = self.opener.open_records(ciphertext[:end], buffer[size:])
            self.incomplete_record = ciphertext[offset:end].tobytes()
            size += opened_size
            if end < limit:
                break
        if not size:
            raise BlockingIOError
        return size


class RecordSender:
    """An error in a write is not reported, because the next read repeats it."""

    def __init__(self, tcp_socket: socket.socket, sealer: RecordSealer) -> None:
        self._socket, self.sealer = tcp_socket, sealer
        self.unsent = memoryview(b"")

    def send_data(self, data: bytes) -> None:
        """Requires that `unsent` is empty."""
        records = self.sealer.seal_records(self.sealer.split_records(data))
        if (sent_size := self._write_buffers(records[:_MAX_BUFFER_COUNT])) < sum(map(len, records)):
            self.unsent = memoryview(b"".join(records))[sent_size:]

    def flush_unsent(self) -> None:
        self.unsent = self.unsent[self._write_buffers([self.unsent]) :]

    def _write_buffers(self, buffers: Sequence[bytes | memoryview]) -> int:
        try:
            return os.writev(self._socket.fileno(), buffers)
        except OSError:
            return 0
