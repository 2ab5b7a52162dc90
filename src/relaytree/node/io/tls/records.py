"""The record protection of a viewer's established TLS 1.3 session (RFC 8446, section 5; sans-I/O)."""

import struct

import msgspec
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from relaytree.node.io.record_format import (
    ALERT,
    APPLICATION_DATA,
    HANDSHAKE,
    HEADER,
    KEY_UPDATE,
    MAX_PLAINTEXT_BYTES,
    MAX_RECORDS_PER_KEY,
    NONCE_BYTES,
    TAG_BYTES,
)

# In order of preference.
CIPHER_SUITES: dict[str, tuple[type[AESGCM] | type[ChaCha20Poly1305], int, hashes.HashAlgorithm]] = {
    "TLS_AES_128_GCM_SHA256": (AESGCM, 16, hashes.SHA256()),
    "TLS_AES_256_GCM_SHA384": (AESGCM, 32, hashes.SHA384()),
    "TLS_CHACHA20_POLY1305_SHA256": (ChaCha20Poly1305, 32, hashes.SHA256()),
}
MAX_SPLIT_BYTES = 12 * MAX_PLAINTEXT_BYTES
_MAX_CIPHERTEXT_BYTES = MAX_PLAINTEXT_BYTES + 1 + TAG_BYTES
_HEADER_PREFIX = b"\x17\x03\x03"
_CLOSE_NOTIFY = bytes([1, 0])

KeyState = tuple[str, bytes, int]  # The arguments of a `RecordSealer`.


class PlainRecords(msgspec.Struct, gc=False):
    """Records that are the same for every session, until a `RecordSealer` fills `buffers`.

    All sessions of the process encrypt into the same memory, which therefore stays in the CPU's cache.
    """

    parts: list[tuple[bytes, bytes, memoryview]]  # The inner plaintext, the header and the memory of the ciphertext.
    buffers: tuple[bytes | memoryview, ...]
    size_bytes: int  # Of `buffers`.


_FULL_HEADER = HEADER.pack(_HEADER_PREFIX, _MAX_CIPHERTEXT_BYTES)
_FULL_RECORD_BYTES = HEADER.size + _MAX_CIPHERTEXT_BYTES
_full_records = memoryview(
    bytearray(_FULL_HEADER.ljust(_FULL_RECORD_BYTES, b"\0") * (MAX_SPLIT_BYTES // MAX_PLAINTEXT_BYTES))
)
_last_ciphertext = memoryview(bytearray(_MAX_CIPHERTEXT_BYTES))


def split_records(data: bytes, content_type: int = APPLICATION_DATA) -> PlainRecords:
    """Requires that `data` has at most `MAX_SPLIT_BYTES`."""
    view, suffix, parts, start, end = memoryview(data), bytes((content_type,)), [], 0, 0
    while len(data) - start > MAX_PLAINTEXT_BYTES:
        ciphertext = _full_records[end + HEADER.size : end + _FULL_RECORD_BYTES]
        parts.append((b"".join((view[start : start + MAX_PLAINTEXT_BYTES], suffix)), _FULL_HEADER, ciphertext))
        start, end = start + MAX_PLAINTEXT_BYTES, end + _FULL_RECORD_BYTES
    size = len(data) - start + 1 + TAG_BYTES
    header, ciphertext = HEADER.pack(_HEADER_PREFIX, size), _last_ciphertext[:size]
    parts.append((b"".join((view[start:], suffix)), header, ciphertext))
    buffers = (_full_records[:end], header, ciphertext) if end else (header, ciphertext)
    return PlainRecords(parts, buffers, end + HEADER.size + size)


class RecordSealer:
    """One direction of a session, whose next record has the number `sequence`."""

    __slots__ = ("_cipher", "_cipher_suite", "_initialization_vector", "_secret", "_sequence", "is_key_update_due")
    split_records = staticmethod(split_records)  # For callers that import this module only for TLS.

    def __init__(self, cipher_suite: str, secret: bytes, sequence: int) -> None:
        self._cipher_suite, self._secret, self._sequence = cipher_suite, secret, sequence
        self.is_key_update_due = False  # Also set it to answer the peer's KeyUpdate (section 4.6.3).
        self._derive_key()

    def seal_records(self, records: PlainRecords) -> None:
        """Fill `records.buffers`, which any sealer's next call overwrites. A due key update must precede this."""
        cipher, vector, sequence = self._cipher, self._initialization_vector, self._sequence
        for plaintext, header, ciphertext in records.parts:
            cipher.encrypt_into((vector ^ sequence).to_bytes(NONCE_BYTES), plaintext, header, ciphertext)
            sequence += 1
        self._sequence = sequence
        if sequence >= MAX_RECORDS_PER_KEY:
            self.is_key_update_due = True

    def seal_key_update(self) -> bytes:
        output = self._seal_message(KEY_UPDATE, HANDSHAKE)
        self._update_key()
        self.is_key_update_due = False
        return output

    def seal_data(self, data: bytes) -> bytes:
        output = self.seal_key_update() if self.is_key_update_due else b""
        for start in range(0, len(data), MAX_SPLIT_BYTES):
            output += self._seal_message(data[start : start + MAX_SPLIT_BYTES], APPLICATION_DATA)
        return output

    def seal_close_notify(self) -> bytes:
        return self._seal_message(_CLOSE_NOTIFY, ALERT)

    def _seal_message(self, data: bytes, content_type: int) -> bytes:
        self.seal_records(records := split_records(data, content_type))
        return b"".join(records.buffers)

    def _update_key(self) -> None:
        """Section 7.2."""
        self._secret, self._sequence = self._expand_secret(b"traffic upd", len(self._secret)), 0
        self._derive_key()

    def _derive_key(self) -> None:
        """Section 7.3."""
        cipher_type, key_size_bytes, _ = CIPHER_SUITES[self._cipher_suite]
        self._cipher = cipher_type(self._expand_secret(b"key", key_size_bytes))
        self._initialization_vector = int.from_bytes(self._expand_secret(b"iv", NONCE_BYTES))

    def _expand_secret(self, label: bytes, size_bytes: int) -> bytes:
        """HKDF-Expand-Label of section 7.1, with an empty context."""
        label = b"tls13 " + label
        info = struct.pack("!HB", size_bytes, len(label)) + label + b"\0"
        return HKDFExpand(CIPHER_SUITES[self._cipher_suite][2], size_bytes, info).derive(self._secret)
