"""Viewers' TLS against the standard library's client, which uses another build of OpenSSL."""

import asyncio
import contextlib
import os
import shutil
import ssl

import pytest
from OpenSSL import SSL

from relaytree.node.io.tls.session import TlsSession, create_context
from relaytree.node.workers import pool
from relaytree.runtime.config import HTTPS_IDENTITY_FILE, IDENTITY_FILE
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.tls import create_http_client_context, get_peer_identity
from tests.support.edges import read_frames, serve_live_edge
from tests.support.replicas import create_replica_config
from tests.support.waiting import wait_until

FRAME_SIZES_BYTES = (0, 100, 16_384 - 30, 16_384 - 29, 65_536, 700_000)


@pytest.fixture
def process_directory(tmp_path):
    create_replica_config(tmp_path)
    return tmp_path / "processes" / "planner-1"


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_live_and_cached_frames_arrive_unchanged(process_directory, tmp_path, monkeypatch, version, worker_count):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    context = create_http_client_context(tmp_path)
    context.maximum_version = version
    async with serve_live_edge(worker_count, FRAME_SIZES_BYTES, ServerCertificate(process_directory), context) as edge:
        first = await edge.subscribe()
        after = (await read_frames(first, 20))[0].sequence
        second = await edge.subscribe(after=after)
        await second.set_viewer_count(5)
        _, frames = await asyncio.gather(read_frames(first, 20), read_frames(second, 40))
        assert frames[0].sequence == after + 1
        assert len(edge.node.pool.processes) == worker_count


async def test_worker_takes_a_new_certificate_and_keeps_its_streams(process_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    context = create_http_client_context(tmp_path)
    async with serve_live_edge(1, certificate=ServerCertificate(process_directory), client_context=context) as edge:
        subscription = await edge.subscribe()
        shutil.copy(process_directory.with_name("planner-2") / IDENTITY_FILE, process_directory / HTTPS_IDENTITY_FILE)
        _, writer = await asyncio.open_connection("127.0.0.1", edge.node.port, ssl=context)
        assert get_peer_identity(writer.get_extra_info("peercert")).name == "planner-2"
        writer.close()
        await read_frames(subscription, 20)


async def test_certificate_that_the_workers_cannot_load_is_ignored(process_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    context = create_http_client_context(tmp_path)
    async with serve_live_edge(1, certificate=ServerCertificate(process_directory), client_context=context) as edge:
        monkeypatch.setattr(ServerCertificate, "get_loaded_pem", lambda _certificate: b"accepted only by ssl")
        await read_frames(await edge.subscribe(), 5)


@pytest.mark.parametrize("data", [b"", b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x02\x00\x01"])
async def test_connection_without_a_handshake_is_closed(process_directory, monkeypatch, data):
    monkeypatch.setattr(pool, "FIRST_REQUEST_TIMEOUT_S", 0.3)
    async with serve_live_edge(certificate=ServerCertificate(process_directory)) as edge:
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        writer.write(data)
        await asyncio.wait_for(reader.read(), 5)
        await wait_until(lambda: not edge.node.pool.local_worker.transports)
        writer.close()


@contextlib.asynccontextmanager
async def run_openssl_client(port: int, *options: str):
    """Request a stream with `openssl s_client`, which also prints each TLS message."""
    if shutil.which("openssl") is None:
        pytest.skip("requires the openssl command")
    process = await asyncio.create_subprocess_exec(
        *("openssl", "s_client", "-connect", f"127.0.0.1:{port}", "-msg", *options),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=1 << 24,
    )
    try:
        process.stdin.write(b"GET /v1/channels/channel-1/frames?token=view-token HTTP/1.0\r\n\r\n")
        async with asyncio.timeout(20):
            yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()


async def test_records_keep_the_maximum_fragment_length_of_the_client(process_directory):
    async with (
        serve_live_edge(0, (50_000,), ServerCertificate(process_directory)) as edge,
        run_openssl_client(edge.node.port, "-tls1_3", "-maxfraglen", "1024") as client,
    ):
        assert b"Alert" not in await client.stdout.readexactly(500_000)


async def test_request_for_a_key_update_is_answered(process_directory):
    async with (
        serve_live_edge(0, (20_000,), ServerCertificate(process_directory)) as edge,
        run_openssl_client(edge.node.port, "-tls1_3") as client,
    ):
        for _ in range(2):
            await client.stdout.readexactly(100_000)
            client.stdin.write(b"K\n")
            await client.stdout.readuntil(b"<<< TLS 1.3, Handshake [length 0005], KeyUpdate")
        assert b"Alert" not in await client.stdout.readexactly(100_000)


async def test_failed_handshake_sends_an_alert(process_directory):
    context = ssl.create_default_context()
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("AES128-GCM-SHA256")  # It has no forward secrecy.
    async with serve_live_edge(certificate=ServerCertificate(process_directory)) as edge:
        with pytest.raises(ssl.SSLError, match="ALERT_HANDSHAKE_FAILURE"):
            await asyncio.open_connection("127.0.0.1", edge.node.port, ssl=context)


@pytest.mark.parametrize(
    "cipher_suite", ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"]
)
def test_sending_key_continues_the_session_through_key_updates(process_directory, monkeypatch, cipher_suite):
    monkeypatch.setattr("relaytree.node.io.record_kernels.MAX_RECORDS_PER_KEY", 5)
    session = TlsSession(create_context((process_directory / IDENTITY_FILE).read_bytes()))
    context = SSL.Context(SSL.TLS_CLIENT_METHOD)  # The standard library cannot select a TLS 1.3 cipher suite.
    context.set_tls13_ciphersuites(cipher_suite.encode())
    client = SSL.Connection(context)
    client.set_connect_state()

    def decrypt_output(output) -> bytes:
        plaintext = b""
        with contextlib.suppress(SSL.WantReadError):
            client.bio_write(output)
            while True:
                plaintext += client.recv(1 << 16)
        return plaintext

    with pytest.raises(SSL.WantReadError):
        client.do_handshake()
    for _ in range(2):
        decrypt_output(session.decrypt_data(client.bio_read(1 << 16))[1])
    data = os.urandom(40_000)
    assert (decrypt_output(session.encrypt_segment(b"headers")), session.sending_key) == (b"headers", None)
    assert decrypt_output(session.encrypt_segment(data)) == data
    outputs = [bytes(session.encrypt_segment(data)) for _ in range(4)]
    assert sorted(len(output) - len(data) for output in outputs) == [66, 93, 93, 93]  # A KeyUpdate has 27 bytes.
    assert [decrypt_output(output) for output in outputs] == [data] * 4
    for size in range(1, 60):  # Each split of two records. One piece has the size of the first record.
        for plaintext in b"a" * 10, b"b" * 5:
            client.sendall(plaintext)
        records = client.bio_read(1 << 16)
        pieces = (piece for piece in (records[:size], records[size:]) if piece)
        assert b"".join(session.decrypt_data(piece)[0] for piece in pieces) == b"a" * 10 + b"b" * 5
    with pytest.raises(SSL.ZeroReturnError):
        decrypt_output(session.encrypt_final_alert())
