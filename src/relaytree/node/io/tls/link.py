"""A data link with mutual TLS 1.3."""

import socket
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL

from relaytree.model.errors import InputError
from relaytree.node.io.connections import PlainConnection
from relaytree.node.io.record_kernels import (
    HEADER,
    MAX_PLAINTEXT_BYTES,
    MAX_RECORD_BYTES,
    RECORD_OVERHEAD_BYTES,
    KeyState,
    TrafficKey,
)
from relaytree.node.io.tls.session import TlsSession, create_context
from relaytree.node.io.write_kernels import SEAL_BUFFER_SIZE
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

    def wrap_socket(self, tcp_socket: socket.socket, is_server: bool) -> "TlsConnection":
        return TlsConnection(tcp_socket, TlsSession(self._context, is_server))


class TlsConnection(PlainConnection):
    """OpenSSL does the handshake. The compiled reads and writes then protect the records with its keys."""

    record_size_bytes, record_overhead_bytes = MAX_PLAINTEXT_BYTES, RECORD_OVERHEAD_BYTES

    def __init__(self, tcp_socket: socket.socket, session: TlsSession) -> None:
        super().__init__(tcp_socket)
        self._session = session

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
        self.start_records(*self._session.take_traffic_keys())
        return parse_identity_uri(self._session.get_peer_uri())

    def start_records(self, sending_state: KeyState, receiving_state: KeyState) -> None:
        self._keys = TrafficKey(*sending_state, is_sending=True), TrafficKey(*receiving_state, is_sending=False)
        self._buffers = np.empty(SEAL_BUFFER_SIZE, np.uint8), np.empty(MAX_RECORD_BYTES, np.uint8)
        self.state.sending_key_address, self.state.receiving_key_address = (key.address for key in self._keys)
        self.state.unsent_address, self.state.incomplete_address = (buffer.ctypes.data for buffer in self._buffers)
