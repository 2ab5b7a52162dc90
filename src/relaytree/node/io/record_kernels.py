"""The compiled record protection of the TLS 1.3 sessions of links and viewers (RFC 8446, sections 5 and 7).

A record is encrypted from the frames where they lie, and decrypted into the receive arena, so no plaintext is copied.
"""

import ctypes
import struct
import weakref
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import get_array_address, view_memory
from relaytree.node.io import native

MAX_RECORDS_PER_KEY = 1 << 23  # Section 5.5 allows 2^24.5 with AES-GCM.
HEADER = struct.Struct("!3sH")
MAX_PLAINTEXT_BYTES = 1 << 14
TAG_BYTES, NONCE_BYTES = 16, 12
ALERT, HANDSHAKE, APPLICATION_DATA = 21, 22, 23  # An inner plaintext ends with its content type.

KeyState = tuple[str, bytes, int]  # The first arguments of a `TrafficKey`.

# In order of preference: the names of the cipher and of the digest in libcrypto, and the size of the key.
CIPHER_SUITES = {
    "TLS_AES_128_GCM_SHA256": ("EVP_aes_128_gcm", "EVP_sha256", 16),
    "TLS_AES_256_GCM_SHA384": ("EVP_aes_256_gcm", "EVP_sha384", 32),
    "TLS_CHACHA20_POLY1305_SHA256": ("EVP_chacha20_poly1305", "EVP_sha256", 32),
}
HEADER_BYTES, _MAX_DIGEST_BYTES = HEADER.size, 64
RECORD_OVERHEAD_BYTES = HEADER_BYTES + 1 + TAG_BYTES
MAX_RECORD_BYTES = MAX_PLAINTEXT_BYTES + RECORD_OVERHEAD_BYTES
_NEW_SESSION_TICKET = 4
_KEY_UPDATE_PLAINTEXT = (24, 0, 0, 1, 0, HANDSHAKE)  # With update_not_requested.
_CLOSE_NOTIFY_PLAINTEXT = (1, 0, ALERT)
KEY_UPDATE_BYTES = HEADER_BYTES + len(_KEY_UPDATE_PLAINTEXT) + TAG_BYTES
MAX_SEGMENT_BYTES = 12 * MAX_PLAINTEXT_BYTES  # The most that is encrypted at once for a viewer.
MAX_SEALED_SEGMENT_BYTES = 12 * (KEY_UPDATE_BYTES + MAX_RECORD_BYTES)
_KEY_LABEL, _VECTOR_LABEL, _UPDATE_LABEL = (
    np.frombuffer(b"tls13 " + label, np.uint8) for label in (b"key", b"iv", b"traffic upd")
)
_GET_TAG, _SET_TAG, _SAME_DIRECTION = 0x10, 0x11, -1

# Each key has its own `nonce`, `length` and `scratch`, because a kernel cannot take the address of a local variable.
TRAFFIC_KEY = np.dtype(
    [
        *((name, np.int64) for name in ("context", "digest", "key_size", "secret_size", "sequence", "max_sequence")),
        ("is_update_requested", np.int64),
        ("length", np.int32, (2,)),
        ("vector", np.uint8, (NONCE_BYTES,)),
        ("nonce", np.uint8, (NONCE_BYTES,)),
        ("secret", np.uint8, (_MAX_DIGEST_BYTES,)),
        ("scratch", np.uint8, (2, _MAX_DIGEST_BYTES)),
    ],
    align=True,
)


@compile_function
def get_traffic_key(address: int) -> Any:
    return view_memory(address, 1, TRAFFIC_KEY)[0]


@compile_function
def _check_result(result: int) -> None:
    if result == 0:
        raise RuntimeError("a call of libcrypto has failed")


@compile_function
def _expand_secret(key: Any, label: Any, size: int) -> Any:
    """HKDF-Expand-Label of section 7.1, with an empty context. `size` is at most that of the digest."""
    info, output, end = key.scratch[0], key.scratch[1], 3 + len(label)
    info[0], info[1], info[2], info[end], info[end + 1] = 0, size, len(label), 0, 1
    for index in range(len(label)):
        info[3 + index] = label[index]
    secret, size = key.secret.ctypes.data, key.secret_size
    _check_result(native.compute_hmac(key.digest, secret, size, info.ctypes.data, end + 2, output.ctypes.data, 0))
    return output


@compile_function
def _derive_key(key: Any) -> None:
    """Section 7.3."""
    cipher_key = _expand_secret(key, _KEY_LABEL, key.key_size).ctypes.data
    _check_result(native.initialize_cipher(key.context, 0, 0, cipher_key, 0, _SAME_DIRECTION))
    native.memmove(key.vector.ctypes.data, _expand_secret(key, _VECTOR_LABEL, NONCE_BYTES).ctypes.data, NONCE_BYTES)


@compile_function
def _update_key(key: Any) -> None:
    """Section 7.2."""
    size = key.secret_size
    native.memmove(key.secret.ctypes.data, _expand_secret(key, _UPDATE_LABEL, size).ctypes.data, size)
    key.sequence = key.is_update_requested = 0
    _derive_key(key)


@compile_function
def _process_bytes(key: Any, output_address: int, input_address: int, size: int) -> None:
    _check_result(native.update_cipher(key.context, output_address, key.length.ctypes.data, input_address, size))


@compile_function
def _start_record(key: Any, header_address: int) -> None:
    """Section 5.3. The header is the additional data."""
    for index in range(NONCE_BYTES):
        key.nonce[index] = key.vector[index] ^ (key.sequence >> min(63, 8 * (NONCE_BYTES - 1 - index)))
    key.sequence += 1
    _check_result(native.initialize_cipher(key.context, 0, 0, 0, key.nonce.ctypes.data, _SAME_DIRECTION))
    _process_bytes(key, 0, header_address, HEADER_BYTES)


@compile_function
def _start_sealing(key: Any, record: Any) -> Any:
    """Write the header of a record that fills `record`. Return the address of its ciphertext."""
    size = len(record) - HEADER_BYTES
    record[0], record[1], record[2], record[3], record[4] = APPLICATION_DATA, 3, 3, size >> 8, size
    _start_record(key, record.ctypes.data)
    return get_array_address(record) + HEADER_BYTES


@compile_function
def _finish_sealing(key: Any, tag_address: int) -> None:
    _check_result(native.finish_cipher(key.context, tag_address, key.length.ctypes.data))
    _check_result(native.control_cipher(key.context, _GET_TAG, TAG_BYTES, tag_address))


@compile_function
def _seal_message(key: Any, plaintext: Any, record: Any) -> None:
    address = _start_sealing(key, record)
    for index in range(len(plaintext)):
        record[HEADER_BYTES + index] = plaintext[index]
    _process_bytes(key, address, address, len(plaintext))
    _finish_sealing(key, address + len(plaintext))


@compile_function
def seal_records(key: Any, vectors: Any, size: int, output: Any) -> tuple[int, int, int]:
    """Encrypt the first `size` bytes of `vectors`, or as many full records as `output` holds, and remove them.

    `vectors` has rows of an address and a size. Return the sizes of the plaintext and of the records, and the index
    of the first remaining vector.
    """
    offset = sealed_size = index = 0
    while sealed_size < size and offset + KEY_UPDATE_BYTES + MAX_RECORD_BYTES <= len(output):
        if key.sequence >= key.max_sequence or key.is_update_requested:
            _seal_message(key, _KEY_UPDATE_PLAINTEXT, output[offset : offset + KEY_UPDATE_BYTES])
            _update_key(key)
            offset += KEY_UPDATE_BYTES
        plaintext_size = min(size - sealed_size, MAX_PLAINTEXT_BYTES)
        record = output[offset : offset + plaintext_size + RECORD_OVERHEAD_BYTES]
        address = _start_sealing(key, record)
        end_address = address + plaintext_size
        while address < end_address:
            part_size = min(end_address - address, vectors[index, 1])
            _process_bytes(key, address, vectors[index, 0], part_size)
            address += part_size
            vectors[index, 0] += part_size
            vectors[index, 1] -= part_size
            index += vectors[index, 1] == 0
        record[HEADER_BYTES + plaintext_size] = APPLICATION_DATA
        _process_bytes(key, address, address, 1)
        _finish_sealing(key, address + 1)
        offset += len(record)
        sealed_size += plaintext_size
    return sealed_size, offset, index


@compile_function
def _is_key_update(plaintext: Any) -> bool:
    is_equal = len(plaintext) == len(_KEY_UPDATE_PLAINTEXT)
    for index in range(len(_KEY_UPDATE_PLAINTEXT)):
        is_equal = is_equal and plaintext[index] == _KEY_UPDATE_PLAINTEXT[index]
    return is_equal


@compile_function
def open_records(key: Any, data: Any, output: Any) -> tuple[int, int]:
    """Decrypt the complete records of `data` into `output`, which is at least as large. Return the two sizes.

    The first size is -1 at an alert or an invalid record; the second then covers the authentic records before it.
    The peer is another node, which neither pads its records nor requests a key update.
    """
    if len(output) < len(data):
        raise ValueError("len(output) is less than len(data)")
    offset = output_size = 0
    while offset + HEADER_BYTES <= len(data):
        size = (data[offset + 3] << 8 | data[offset + 4]) - TAG_BYTES
        if not 0 < size <= MAX_PLAINTEXT_BYTES + 1:
            return -1, output_size
        end = offset + HEADER_BYTES + size + TAG_BYTES
        if end > len(data):
            break
        address, plaintext = get_array_address(data) + offset, output[output_size : output_size + size]
        _start_record(key, address)
        _process_bytes(key, plaintext.ctypes.data, address + HEADER_BYTES, size)
        _check_result(native.control_cipher(key.context, _SET_TAG, TAG_BYTES, address + HEADER_BYTES + size))
        if native.finish_cipher(key.context, key.scratch.ctypes.data, key.length.ctypes.data) != 1:
            return -1, output_size
        if plaintext[-1] == APPLICATION_DATA:
            output_size += size - 1
        elif _is_key_update(plaintext):
            _update_key(key)
        elif plaintext[0] != _NEW_SESSION_TICKET or plaintext[-1] != HANDSHAKE:
            return -1, output_size
        offset = end
    return offset, output_size


@compile_kernel("void(int64, int64, int64)")
def _install_key(address: int, cipher: int, is_sending: int) -> None:
    key = get_traffic_key(address)
    _check_result(native.initialize_cipher(key.context, cipher, 0, 0, 0, is_sending))
    _derive_key(key)


@compile_kernel("int64(int64, Buffer(uint8, 1, 'C', readonly=True), Buffer(uint8, 1, 'C'))")
def _seal_segment(address: int, data: Any, output: Any) -> int:
    vectors = np.array([[get_array_address(np.frombuffer(data, np.uint8)), len(data)]])
    size, output_size, _ = seal_records(get_traffic_key(address), vectors, len(data), np.frombuffer(output, np.uint8))
    if size < len(data):
        raise ValueError("len(data) exceeds MAX_SEGMENT_BYTES")
    return output_size


@compile_kernel("void(int64, Buffer(uint8, 1, 'C'))")
def _seal_close_notify(address: int, record: Any) -> None:
    _seal_message(get_traffic_key(address), _CLOSE_NOTIFY_PLAINTEXT, np.frombuffer(record, np.uint8))


_sealed_segment = memoryview(bytearray(MAX_SEALED_SEGMENT_BYTES))  # All keys use it, so it stays in the CPU's cache.


def _call_library(name: str) -> int:
    function = native.libcrypto[name]
    function.restype = ctypes.c_void_p
    if not (address := function()):
        raise MemoryError(f"{name} has returned NULL")
    return int(address)


class TrafficKey:
    """Owns the `TRAFFIC_KEY` at `address`: one direction of a session, whose next record has the number `sequence`."""

    def __init__(self, cipher_suite: str, secret: bytes, sequence: int, is_sending: bool) -> None:
        cipher_name, digest_name, key_size = CIPHER_SUITES[cipher_suite]
        self._state = state = np.zeros(1, TRAFFIC_KEY)
        self.address: int = state.ctypes.data
        state["context"] = context = _call_library("EVP_CIPHER_CTX_new")
        weakref.finalize(self, native.libcrypto.EVP_CIPHER_CTX_free, ctypes.c_void_p(context)).atexit = False
        state["digest"], state["key_size"], state["secret_size"] = _call_library(digest_name), key_size, len(secret)
        state["sequence"], state["max_sequence"] = sequence, MAX_RECORDS_PER_KEY
        state["secret"][0, : len(secret)] = list(secret)
        _install_key(self.address, _call_library(cipher_name), int(is_sending))

    def seal_segment(self, data: bytes | memoryview) -> memoryview:
        """Return the records of at most `MAX_SEGMENT_BYTES`. The next call for any key overwrites them."""
        return _sealed_segment[: _seal_segment(self.address, data, _sealed_segment)]

    def seal_close_notify(self) -> bytes:
        _seal_close_notify(self.address, record := bytearray(HEADER_BYTES + len(_CLOSE_NOTIFY_PLAINTEXT) + TAG_BYTES))
        return bytes(record)

    def request_update(self) -> None:
        """Make a KeyUpdate precede the next data, as the answer to the peer's (section 4.6.3)."""
        self._state["is_update_requested"] = True
