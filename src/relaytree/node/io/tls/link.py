"""A data link with mutual TLS 1.3."""

import select
import socket
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL

from relaytree.model.errors import InputError
from relaytree.node.interface import Buffer
from relaytree.node.io.connections import READ_EVENTS, PlainConnection
from relaytree.node.io.tls.records import HEADER, KeyState, compute_sealed_size
from relaytree.node.io.tls.session import TlsSession, create_context
from relaytree.node.io.tls.streams import RecordReceiver, RecordSender, create_ciphertext_buffer
from relaytree.runtime.config import CA_CERTIFICATE_FILE, IDENTITY_FILE, get_process_directory
from relaytree.runtime.tls import Identity, parse_identity_uri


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
        self._ciphertext_buffer = create_ciphertext_buffer()

    def wrap_socket(self, tcp_socket: socket.socket, is_server: bool) -> "TlsConnection":
        return TlsConnection(tcp_socket, TlsSession(self._context, is_server), self._ciphertext_buffer)


class TlsConnection(PlainConnection):
    """Encrypts in memory, so that the size of each write is known before it is made."""

    FULL_READ_DIVISOR = 2  # A full read leaves the space of the records' overhead and of one incomplete record.

    def __init__(self, tcp_socket: socket.socket, session: TlsSession, ciphertext_buffer: memoryview) -> None:
        super().__init__(tcp_socket)
        self._session, self._ciphertext_buffer = session, ciphertext_buffer
        self._processed_bytes = 0
        # Set once a link worker has that direction.
        self._plaintext_socket: socket.socket | None = None
        self._send_to_worker: Callable[[Sequence[Buffer]], int] | None = None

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
        sealer, opener = self._session.take_traffic_keys()
        self.sender = RecordSender(self.socket, sealer)
        self._receiver = RecordReceiver(self.socket, opener, self._ciphertext_buffer)
        return parse_identity_uri(self._session.get_peer_uri())

    def get_reader(self) -> Callable[[memoryview], int]:
        return self._receive_into

    def take_processed_bytes(self) -> int:
        """Return what this process has encrypted and decrypted since the previous call."""
        size, self._processed_bytes = self._processed_bytes, 0
        return size

    def delegate_sending(self, send_to_worker: Callable[[Sequence[Buffer]], int]) -> KeyState:
        assert not self.sender.unsent
        self._send_to_worker = send_to_worker
        return self.sender.sealer.take_state()

    def delegate_receiving(self, plaintext_socket: socket.socket) -> tuple[KeyState, bytes]:
        """Read `plaintext_socket` from now on. Return the key and the incomplete record."""
        self._plaintext_socket = plaintext_socket
        self.register_descriptor(plaintext_socket.fileno())
        self._update_events()
        return self._receiver.opener.take_state(), self._receiver.incomplete_record

    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        if self._send_to_worker is not None:
            return self._send_to_worker(buffers)
        if self.sender.unsent:
            return 0
        data = b"".join(buffers)
        self.sender.send_data(data)
        self._processed_bytes += len(data)
        if self.sender.unsent:
            self._update_events()
        return len(data)

    def handle_writable(self) -> None:
        self.sender.flush_unsent()
        if not self.sender.unsent:
            self._update_events()

    def compute_wire_size(self, size: int) -> int:
        return compute_sealed_size(size)

    def close(self) -> None:
        super().close()
        if self._plaintext_socket is not None:
            self._plaintext_socket.close()

    def _receive_into(self, buffer: memoryview) -> int:
        if self._plaintext_socket is not None:
            return self._plaintext_socket.recv_into(buffer)
        size = self._receiver.receive_into(buffer)
        self._processed_bytes += size
        return size

    def _update_events(self) -> None:
        if self.epoll is not None:
            read_events = READ_EVENTS if self._plaintext_socket is None else 0
            self.epoll.modify(self.socket, read_events | (select.EPOLLOUT if self.sender.unsent else 0))
