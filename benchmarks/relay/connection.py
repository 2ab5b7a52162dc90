"""The benchmark's end of a connection. With TLS, the load generator can continue either direction's records."""

import asyncio
import socket
import ssl
import struct
from pathlib import Path

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

RECORD_HEADER = struct.Struct("!3sH")
MAX_PLAINTEXT_SIZE, TAG_SIZE = 1 << 14, 16
APPLICATION_DATA = b"\x17"
CLIENT_RANDOM = slice(11, 43)  # Of the record with the ClientHello.


class TrafficKey:
    """One direction of a TLS_AES_128_GCM_SHA256 session (RFC 8446, sections 5.3 and 7.3)."""

    def __init__(self, secret: bytes) -> None:
        self._key, self._vector = (
            HKDFExpand(hashes.SHA256(), size, struct.pack("!HB", size, len(label)) + label + b"\0").derive(secret)
            for size, label in ((16, b"tls13 key"), (12, b"tls13 iv"))
        )
        self.cipher, self._sequence = AESGCM(self._key), 0

    def take_nonce(self) -> bytes:
        self._sequence += 1
        return (int.from_bytes(self._vector) ^ (self._sequence - 1)).to_bytes(len(self._vector))

    def list_parameters(self) -> list[int]:
        return [*self._key, *self._vector, self._sequence]


class Connection:
    def __init__(self, tcp_socket: socket.socket) -> None:
        self.socket = tcp_socket
        self.sending_key: TrafficKey | None = None
        self.receiving_key: TrafficKey | None = None
        self._plaintext = b""  # The load generator does not get it, so a record must end with a message.

    def list_parameters(self, key: TrafficKey | None) -> list[int]:
        """Return what `read_connection` in load_generator.c reads."""
        return [self.socket.fileno(), key is not None, *(key.list_parameters() if key else ())]

    async def start_tls(self, context: ssl.SSLContext, key_log_path: Path) -> None:
        is_server, incoming, outgoing = context.protocol == ssl.PROTOCOL_TLS_SERVER, ssl.MemoryBIO(), ssl.MemoryBIO()
        context.keylog_filename = key_log_path
        if is_server:
            context.num_tickets = 0
            context.options &= ~ssl.OP_CIPHER_SERVER_PREFERENCE
        host = None if is_server else self.socket.getpeername()[0]
        session, transcript = context.wrap_bio(incoming, outgoing, is_server, host), b""
        while True:
            try:
                session.do_handshake()
                break
            except ssl.SSLWantReadError:
                await self.write_all(output := outgoing.read())
                incoming.write(record := await self._read_record())
                transcript += output + record
        await self.write_all(outgoing.read())
        assert session.cipher()[0] == "TLS_AES_128_GCM_SHA256", session.cipher()
        client_random = transcript[CLIENT_RANDOM].hex()
        lines = [line.split() for line in key_log_path.read_text().splitlines() if client_random in line]
        secrets = {label: bytes.fromhex(secret) for label, _, secret in lines}
        keys = [TrafficKey(secrets[f"{role}_TRAFFIC_SECRET_0"]) for role in ("CLIENT", "SERVER")]
        self.sending_key, self.receiving_key = keys[is_server], keys[not is_server]

    async def read_exactly(self, size: int) -> bytes:
        if (key := self.receiving_key) is None:
            return await self._read_socket(size)
        while len(self._plaintext) < size:
            record = await self._read_record()
            plaintext = key.cipher.decrypt(key.take_nonce(), record[RECORD_HEADER.size :], record[: RECORD_HEADER.size])
            if plaintext.endswith(APPLICATION_DATA):
                self._plaintext += plaintext[:-1]
        data, self._plaintext = self._plaintext[:size], self._plaintext[size:]
        return data

    async def read_until(self, terminator: bytes) -> bytes:
        """Consume nothing after `terminator`, because the load generator continues to read."""
        data = await self.read_exactly(len(terminator))
        while not data.endswith(terminator):
            data += await self.read_exactly(1)
        return data

    async def write_all(self, data: bytes) -> None:
        if (key := self.sending_key) is not None:
            records = []
            for offset in range(0, len(data), MAX_PLAINTEXT_SIZE):
                plaintext = data[offset : offset + MAX_PLAINTEXT_SIZE] + APPLICATION_DATA
                header = RECORD_HEADER.pack(APPLICATION_DATA + b"\x03\x03", len(plaintext) + TAG_SIZE)
                records += header, key.cipher.encrypt(key.take_nonce(), plaintext, header)
            data = b"".join(records)
        await asyncio.get_running_loop().sock_sendall(self.socket, data)

    async def _read_record(self) -> bytes:
        header = await self._read_socket(RECORD_HEADER.size)
        return header + await self._read_socket(RECORD_HEADER.unpack(header)[1])

    async def _read_socket(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            chunk = await asyncio.get_running_loop().sock_recv(self.socket, size - len(data))
            if not chunk:
                raise ConnectionResetError(f"the relay closed a connection after {len(data)} of {size} bytes")
            data += chunk
        return data
