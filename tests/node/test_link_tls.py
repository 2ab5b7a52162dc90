"""A TLS link against the standard library, which uses another build of OpenSSL."""

import asyncio
import itertools
import os
import socket
import struct

import pytest
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.node.core.buffers.send_queue import RangeTable
from relaytree.node.io import record_kernels
from relaytree.node.io.tls.link import LinkCredentials
from relaytree.node.io.writer import BatchWriter
from relaytree.runtime.tls import load_credentials
from tests.support.connections import Reader, connect_sockets, create_connection, create_key_state
from tests.support.replicas import create_replica_config

CIPHERS = {
    "TLS_AES_128_GCM_SHA256": (AESGCM, 16, hashes.SHA256()),
    "TLS_AES_256_GCM_SHA384": (AESGCM, 32, hashes.SHA384()),
    "TLS_CHACHA20_POLY1305_SHA256": (ChaCha20Poly1305, 32, hashes.SHA256()),
}


@pytest.mark.parametrize("is_server", [True, False])
async def test_data_returns_unchanged_through_key_updates(tmp_path, monkeypatch, is_server) -> None:
    monkeypatch.setattr(record_kernels, "MAX_RECORDS_PER_KEY", 3)
    create_replica_config(tmp_path)
    server_context, client_context = load_credentials(tmp_path, "planner-2")
    server_context.num_tickets = 2

    def echo_data(peer_socket: socket.socket) -> None:
        with (client_context if is_server else server_context).wrap_socket(peer_socket, not is_server) as peer:
            while data := peer.recv(1 << 16):
                peer.sendall(data)

    with connect_sockets() as (own_socket, peer_socket):
        echo_task = asyncio.create_task(asyncio.to_thread(echo_data, peer_socket))
        connection = LinkCredentials(tmp_path, "planner-1").wrap_socket(own_socket, is_server)
        assert await connection.run_tls_handshake(connection.write_all) == ("planner", "planner-2")
        connection.set_writer(BatchWriter(RangeTable(), 1))
        reader = Reader()
        for size in (1, 16_384, 16_385, 9_000_000, 5):
            data, received = os.urandom(size), bytearray()
            unsent = memoryview(data)
            while len(received) < size:
                unsent = unsent[connection.send_buffers([unsent[:1], unsent[1:]]) :]
                received += reader.read_bytes(connection)
            assert received == data
    await echo_task


@pytest.mark.parametrize("is_server", [True, False])
async def test_certificate_of_another_authority_is_rejected(tmp_path, is_server) -> None:
    for name in ("own", "other"):
        create_replica_config(tmp_path / name)
    context = load_credentials(tmp_path / "other", "planner-2")[is_server]
    context.load_verify_locations(tmp_path / "own" / "ca.pem")
    with connect_sockets() as (own_socket, peer_socket):
        peer_task = asyncio.create_task(asyncio.to_thread(context.wrap_socket, peer_socket, not is_server))
        connection = LinkCredentials(tmp_path / "own", "planner-1").wrap_socket(own_socket, is_server)
        with pytest.raises(ConnectionError, match="certificate verify failed"):
            await connection.run_tls_handshake(connection.write_all)
    await asyncio.gather(peer_task, return_exceptions=True)


def receive_chunks(key_state, chunks):
    """Return the plaintext that a link reads from `chunks`, and whether that closes it."""
    own_socket, peer_socket = socket.socketpair()
    with own_socket, peer_socket, connect_sockets() as (tcp_socket, _):
        connection, reader, plaintext = create_connection(tcp_socket, key_state), Reader(), b""
        own_socket.setblocking(False)
        connection.state.descriptor = own_socket.fileno()  # Unlike TCP, it has delivered when `sendall` returns.
        for chunk in chunks:
            peer_socket.sendall(chunk)
            plaintext += reader.read_bytes(connection)
            if reader.ended_descriptors:
                break
        return plaintext, bool(reader.ended_descriptors)


def seal_parts(key_state, parts):
    """Encrypt with `cryptography`, and update the key before every third part."""
    (cipher_suite, secret, sequence), outputs = key_state, []
    cipher_type, key_size, digest = CIPHERS[cipher_suite]

    def expand_secret(label, size):
        return HKDFExpand(digest, size, struct.pack("!HB6s", size, 6 + len(label), b"tls13 ") + label + b"\0").derive(
            secret
        )

    def seal_record(plaintext):
        nonlocal sequence
        nonce, sequence = (int.from_bytes(expand_secret(b"iv", 12)) ^ sequence).to_bytes(12), sequence + 1
        header = struct.pack("!3sH", b"\x17\x03\x03", len(plaintext) + 16)
        return header + cipher_type(expand_secret(b"key", key_size)).encrypt(nonce, plaintext, header)

    for index, part in enumerate(parts):
        outputs.append(seal_record(bytes([24, 0, 0, 1, 0, 22])) if index % 3 == 2 else b"")
        if outputs[-1]:
            secret, sequence = expand_secret(b"traffic upd", len(secret)), 0
        for start in range(0, len(part), 1 << 14):
            outputs[-1] += seal_record(part[start : start + (1 << 14)] + b"\x17")
    return outputs


def test_changed_repeated_and_omitted_records_are_rejected() -> None:
    key_state = create_key_state()
    first, second = seal_parts(key_state, [b"first", bytes(1000)])
    assert receive_chunks(key_state, [first + second[:-1]]) == (b"first", False)
    changed = [first[:index] + bytes([first[index] ^ 1]) + first[index + 1 :] + second for index in range(len(first))]
    for data in (*changed, second):
        assert receive_chunks(key_state, [data]) == (b"", True)
    assert receive_chunks(key_state, [first + first]) == (b"first", True)


@settings(deadline=None)
@given(
    st.sampled_from(list(record_kernels.CIPHER_SUITES)),
    st.lists(st.integers(1, 20_000), max_size=7),
    st.lists(st.integers(0, 60_000), max_size=8),
    st.binary(max_size=300),
)
def test_only_authentic_plaintext_is_read_for_any_splits_and_suffix(cipher_suite, sizes, boundaries, suffix) -> None:
    key_state, parts = create_key_state(cipher_suite), list(map(os.urandom, sizes))
    data = b"".join(seal_parts(key_state, parts)) + suffix
    chunks = [data[start:end] for start, end in itertools.pairwise([0, *sorted(boundaries), None])]
    plaintext, is_closed = receive_chunks(key_state, chunks)
    assert plaintext == b"".join(parts)
    assert suffix or not is_closed
