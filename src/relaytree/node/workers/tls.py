"""The TLS of viewers' connections, with the OpenSSL that `cryptography` bundles. Importing this adds 14 MiB.

OpenSSL does the handshake and all decryption. Once a stream starts, a `RecordSealer` takes over the sending direction
of a TLS 1.3 session, as kernel TLS would, and no output of OpenSSL is sent again. See journal/viewer-workers.md.
"""

import contextlib
import struct
from collections.abc import Sequence

from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from OpenSSL import SSL

# RFC 8446, section 5.5 allows 2^24.5 records per AES-GCM key.
MAX_RECORDS_PER_KEY = 1 << 23

_MAX_PLAINTEXT_BYTES = 1 << 14
_TAG_SIZE_BYTES = 16
_NONCE_SIZE_BYTES = 12
_READ_SIZE_BYTES = 1 << 16
_RECORD_HEADER = struct.Struct("!3sH")
_HEADER_PREFIX = b"\x17\x03\x03"
_APPLICATION_DATA_TYPE = b"\x17"
_KEY_UPDATE = b"\x18\x00\x00\x01\x00\x16"  # update_not_requested, and the content type of a handshake message.
# In order of preference.
_CIPHER_SUITES: dict[str, tuple[type[AESGCM] | type[ChaCha20Poly1305], int, hashes.HashAlgorithm]] = {
    "TLS_AES_128_GCM_SHA256": (AESGCM, 16, hashes.SHA256()),
    "TLS_AES_256_GCM_SHA384": (AESGCM, 32, hashes.SHA384()),
    "TLS_CHACHA20_POLY1305_SHA256": (ChaCha20Poly1305, 32, hashes.SHA256()),
}

PlainRecord = tuple[bytes, bytes]  # The header and the inner plaintext (RFC 8446, section 5.2).


class RecordSealer:
    """Encrypts the records of one direction of a TLS 1.3 session, beginning with number `sequence`."""

    __slots__ = ("_cipher", "_cipher_suite", "_initialization_vector", "_secret", "_sequence")

    def __init__(self, cipher_suite: str, secret: bytes, sequence: int) -> None:
        self._cipher_suite, self._secret, self._sequence = _CIPHER_SUITES[cipher_suite], secret, sequence
        self._derive_key()

    @staticmethod
    def split_records(data: bytes) -> list[PlainRecord]:
        """The result is the same for every session."""
        view = memoryview(data)
        return [
            _create_record(b"".join((view[offset : offset + _MAX_PLAINTEXT_BYTES], _APPLICATION_DATA_TYPE)))
            for offset in range(0, len(data), _MAX_PLAINTEXT_BYTES)
        ]

    def seal_records(self, records: Sequence[PlainRecord]) -> list[bytes]:
        buffers = [] if self._sequence < MAX_RECORDS_PER_KEY else self._update_key()
        cipher, vector, sequence = self._cipher, self._initialization_vector, self._sequence
        self._sequence += len(records)
        for header, plaintext in records:
            buffers += header, cipher.encrypt((vector ^ sequence).to_bytes(_NONCE_SIZE_BYTES), plaintext, header)
            sequence += 1
        return buffers

    def seal_close_notify(self) -> list[bytes]:
        return self.seal_records([_create_record(b"\x01\x00\x15")])

    def follows_record(self, record: bytes) -> bool:
        """Return whether `record` is application data under this key, with the previous sequence number."""
        nonce = (self._initialization_vector ^ (self._sequence - 1)).to_bytes(_NONCE_SIZE_BYTES)
        try:
            plaintext = self._cipher.decrypt(nonce, record[_RECORD_HEADER.size :], record[: _RECORD_HEADER.size])
        except InvalidTag:
            return False
        return plaintext.endswith(_APPLICATION_DATA_TYPE)

    def _update_key(self) -> list[bytes]:
        """Return the KeyUpdate record (RFC 8446, sections 4.6.3 and 7.2)."""
        header, plaintext = _create_record(_KEY_UPDATE)
        nonce = (self._initialization_vector ^ self._sequence).to_bytes(_NONCE_SIZE_BYTES)
        buffers = [header, self._cipher.encrypt(nonce, plaintext, header)]
        self._secret, self._sequence = self._expand_secret(b"traffic upd", len(self._secret)), 0
        self._derive_key()
        return buffers

    def _derive_key(self) -> None:
        cipher_type, key_size_bytes, _ = self._cipher_suite
        self._cipher = cipher_type(self._expand_secret(b"key", key_size_bytes))
        self._initialization_vector = int.from_bytes(self._expand_secret(b"iv", _NONCE_SIZE_BYTES))

    def _expand_secret(self, label: bytes, size_bytes: int) -> bytes:
        """HKDF-Expand-Label with an empty context (RFC 8446, section 7.1)."""
        label = b"tls13 " + label
        info = struct.pack("!HB", size_bytes, len(label)) + label + b"\0"
        return HKDFExpand(self._cipher_suite[2], size_bytes, info).derive(self._secret)


def _create_record(plaintext: bytes) -> PlainRecord:
    return _RECORD_HEADER.pack(_HEADER_PREFIX, len(plaintext) + _TAG_SIZE_BYTES), plaintext


class TlsSession:
    """The server's side of one connection (sans-I/O)."""

    def __init__(self, context: SSL.Context) -> None:
        self._connection = SSL.Connection(context)
        self._connection.set_accept_state()
        self._is_established = self._has_sealer = False
        self._record_count, self._last_record = 0, b""  # Of the output since the client's Finished message.

    def decrypt_data(self, data: bytes) -> tuple[bytes, bytes]:
        """Return the plaintext and the bytes to send. Raise `ConnectionError` if the session has ended."""
        connection, plaintext, output = self._connection, b"", b""
        try:
            connection.bio_write(data)
            if not self._is_established:
                connection.do_handshake()
                self._is_established = True
            while True:
                plaintext += connection.recv(_MAX_PLAINTEXT_BYTES)
        except SSL.WantReadError:
            output = self._take_output()
        except SSL.Error as error:
            raise ConnectionResetError(f"the TLS session has ended: {error!r}") from error
        return plaintext, b"" if self._has_sealer else output

    def encrypt_data(self, data: bytes) -> bytes:
        assert not self._has_sealer
        try:
            self._connection.sendall(data)
        except SSL.Error as error:
            raise ConnectionResetError(f"the TLS session has ended: {error!r}") from error
        return self._take_output()

    def encrypt_close_notify(self) -> bytes:
        assert not self._has_sealer
        with contextlib.suppress(SSL.Error):  # The handshake is incomplete.
            self._connection.shutdown()
        return self._take_output()

    def create_sealer(self) -> RecordSealer | None:
        """Return None with TLS 1.2, or if OpenSSL has updated its key. Otherwise only the sealer may encrypt."""
        secret, cipher_suite = self._connection.get_app_data(), self._connection.get_cipher_name()
        if self._has_sealer or secret is None or cipher_suite not in _CIPHER_SUITES or not self._record_count:
            return None
        sealer = RecordSealer(cipher_suite, secret, self._record_count)
        self._has_sealer = sealer.follows_record(self._last_record)  # This proves that no nonce is used twice.
        return sealer if self._has_sealer else None

    def _take_output(self) -> bytes:
        output = b""
        with contextlib.suppress(SSL.WantReadError):
            while len(output) % _READ_SIZE_BYTES == 0:
                output += self._connection.bio_read(_READ_SIZE_BYTES)
        start = end = 0
        while self._is_established and end < len(output):
            start, end = end, end + _RECORD_HEADER.size + _RECORD_HEADER.unpack_from(output, end)[1]
            self._record_count += 1
        self._last_record = output[start:end] or self._last_record
        return output


class TlsServer:
    """`pem` has a private key and its certificate chain."""

    def __init__(self, pem: bytes) -> None:
        self._context = context = SSL.Context(SSL.TLS_SERVER_METHOD)
        certificate, *issuers = x509.load_pem_x509_certificates(pem)
        context.use_certificate(certificate)
        for issuer in issuers:
            context.add_extra_chain_cert(issuer)
        # `ServerCertificate` has loaded the key before. Validating an RSA key would block the worker for over 50 ms.
        key = serialization.load_pem_private_key(pem, None, unsafe_skip_rsa_key_validation=True)
        context.use_privatekey(key)  # type: ignore[arg-type]
        context.set_min_proto_version(SSL.TLS1_2_VERSION)
        context.set_cipher_list(b"ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+AES:!SHA1:!AESCCM")
        context.set_tls13_ciphersuites(":".join(_CIPHER_SUITES).encode())
        # A client's next connection may reach another worker, so sessions are not resumed.
        context.set_options(SSL.OP_CIPHER_SERVER_PREFERENCE | SSL.OP_NO_RENEGOTIATION | SSL.OP_NO_TICKET)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        context.set_mode(SSL.MODE_RELEASE_BUFFERS)
        context.set_keylog_callback(_store_traffic_secret)

    def create_session(self) -> TlsSession:
        return TlsSession(self._context)


def _store_traffic_secret(connection: SSL.Connection, line: bytes) -> None:
    if line.startswith(b"SERVER_TRAFFIC_SECRET_0 "):
        connection.set_app_data(bytes.fromhex(line.split()[2].decode()))
