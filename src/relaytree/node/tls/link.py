"""A data link with mutual TLS 1.3."""

import os
import select
import socket
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL

from relaytree.model.errors import InputError
from relaytree.node.interface import Buffer
from relaytree.node.io.connections import READ_EVENTS, PlainConnection
from relaytree.node.tls.records import HEADER, MAX_PLAINTEXT_BYTES, RECORD_OVERHEAD_BYTES
from relaytree.node.tls.session import TlsSession, create_context
from relaytree.runtime.config import CA_CERTIFICATE_FILE, IDENTITY_FILE, get_process_directory
from relaytree.runtime.tls import Identity, parse_identity_uri

_MAX_BUFFER_COUNT = os.sysconf("SC_IOV_MAX")
_CIPHERTEXT_BUFFER_BYTES = 256 << 10  # It stays in the CPU's cache.


class LinkCredentials:
    """They accept any process of the cluster; check the identity that the handshake returns."""

    def __init__(self, config_directory: Path, name: str) -> None:
        path = get_process_directory(config_directory, name) / IDENTITY_FILE
        try:
            self._context = create_context(path.read_bytes())
            self._context.load_verify_locations(str(path := config_directory / CA_CERTIFICATE_FILE))
        except (OSError, ValueError, SSL.Error) as error:
            raise InputError(f"{path}: cannot load the TLS credentials of {name!r}: {error}") from error
        self._context.set_min_proto_version(SSL.TLS1_3_VERSION)
        self._context.set_tmp_ecdh(ec.SECP256R1())  # A hybrid key share would take 1.1 kB more of the reservation.
        self._context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        self._ciphertext_buffer = memoryview(bytearray(_CIPHERTEXT_BUFFER_BYTES))

    def wrap_socket(self, tcp_socket: socket.socket, is_server: bool) -> "TlsConnection":
        return TlsConnection(tcp_socket, TlsSession(self._context, is_server), self._ciphertext_buffer)


class TlsConnection(PlainConnection):
    """Encrypts in memory, so that the size of each write is known before it is made."""

    FULL_READ_DIVISOR = 2  # A full read leaves the space of the records' overhead and of one incomplete record.

    def __init__(self, tcp_socket: socket.socket, session: TlsSession, ciphertext_buffer: memoryview) -> None:
        super().__init__(tcp_socket)
        self._session, self._ciphertext_buffer = session, ciphertext_buffer
        self._incomplete_record = b""
        self._unsent = memoryview(b"")

    async def run_tls_handshake(self, write: Callable[[bytes], Awaitable[None]]) -> Identity:
        """Return the peer's identity. It reads record by record, so that later data stays in the socket."""
        record = b""
        while True:
            if output := self._session.continue_handshake(record):
                await write(output)
            if self._session.is_established:
                break
            header = await self.read_exactly(HEADER.size)
            record = header + await self.read_exactly(HEADER.unpack(header)[1])
        self._sealer, self._opener = self._session.take_traffic_keys()
        return parse_identity_uri(self._session.get_peer_uri())

    def get_reader(self) -> Callable[[memoryview], int]:
        return self._receive_into

    def _receive_into(self, buffer: memoryview) -> int:
        ciphertext, size = self._ciphertext_buffer, 0
        while size * self.FULL_READ_DIVISOR < len(buffer):
            start, limit = len(self._incomplete_record), min(len(buffer) - size, len(ciphertext))
            try:
                end = start + self.socket.recv_into(ciphertext[start:limit])
            except OSError:
                if size:
                    break
                raise
            if end == start:
                return size
            ciphertext[:start] = self._incomplete_record
            offset, opened_size = self._opener.open_records(ciphertext[:end], buffer[size:])
            self._incomplete_record = ciphertext[offset:end].tobytes()
            size += opened_size
            if end < limit:
                break
        if not size:
            raise BlockingIOError
        return size

    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        if self._unsent:
            return 0
        data = b"".join(buffers)
        records = self._sealer.seal_records(self._sealer.split_records(data))
        if (sent_size := self._write_buffers(records[:_MAX_BUFFER_COUNT])) < sum(map(len, records)):
            self._unsent = memoryview(b"".join(records))[sent_size:]
            if self.epoll is not None:
                self.epoll.modify(self.socket, READ_EVENTS | select.EPOLLOUT)
        return len(data)

    def handle_writable(self) -> None:
        self._unsent = self._unsent[self._write_buffers([self._unsent]) :]
        if not self._unsent and self.epoll is not None:
            self.epoll.modify(self.socket, READ_EVENTS)

    def compute_wire_size(self, size: int) -> int:
        return size + (size + MAX_PLAINTEXT_BYTES - 1) // MAX_PLAINTEXT_BYTES * RECORD_OVERHEAD_BYTES

    def _write_buffers(self, buffers: Sequence[Buffer]) -> int:
        try:
            sent_size = os.writev(self.socket.fileno(), buffers)
        except OSError:
            return 0
        self.progress.sent_size += sent_size
        return sent_size
