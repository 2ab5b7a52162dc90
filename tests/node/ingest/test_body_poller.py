"""How much of a publisher's socket a poll reads, and what it tells the data plane about the wait (LM1)."""

import asyncio
import contextlib
import math
import socket
import ssl
import time
from unittest.mock import Mock

import pytest
import uvloop

from relaytree.model.records import RecordKind, encode_record
from relaytree.node.ingest.publication import MAX_RECORD_BURST_COUNT, Publication
from relaytree.node.timing import MAX_UNREAD_DURATION_S
from relaytree.runtime.http import HttpError
from relaytree.runtime.input_limits import LimitedConnection
from tests.node import test_https_certificates
from tests.node.ingest.test_publisher_close import encode_request
from tests.support.fake_data_plane import FIRST_SEQUENCE, FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until

certificate = test_https_certificates.certificate
both_schemes = pytest.mark.parametrize("has_tls", [False, True], ids=["http", "https"])


class PolledDataPlane(FakeDataPlane):
    """It polls only when the test does."""

    def __init__(self) -> None:
        super().__init__("origin-1")
        self.payloads = []

    def watch_publishers(self, descriptor, read_publishers):
        self.read_publishers = read_publishers

    def publish_frame(self, channel, payload, flags, origin_time_us, source=None):
        self.payloads.append(bytes(payload))
        self.source = source
        return FIRST_SEQUENCE

    async def poll_until(self, condition) -> None:
        await wait_until(lambda: self.read_publishers() is not None and condition())


def encode_chunk(payload: bytes) -> bytes:
    record = encode_record(RecordKind.FRAME, payload)
    return b"%x\r\n%b\r\n" % (len(record), record)


@contextlib.asynccontextmanager
async def connect_publisher(certificate=None):
    """Yield the data plane and the client's socket, after two frames."""
    data_plane, context = PolledDataPlane(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    async with serve_fake_node(data_plane, certificate=certificate) as origin:
        client = socket.create_connection(("127.0.0.1", origin.port), 30)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with await asyncio.to_thread(context.wrap_socket, client) if certificate else client as client:
            client.sendall(encode_request(1, has_last_chunk=False))
            await wait_until(lambda: data_plane.payloads)
            client.sendall(encode_chunk(b"second"))
            await data_plane.poll_until(lambda: len(data_plane.payloads) == 2)
            data_plane.payloads.clear()
            yield data_plane, client


@both_schemes
async def test_one_poll_publishes_all_frames_that_the_socket_holds(certificate, has_tls, monkeypatch):
    monkeypatch.setattr("relaytree.node.ingest.body_poller.MAX_POLL_DURATION_S", math.inf)
    async with connect_publisher(certificate if has_tls else None) as (data_plane, client):
        payloads = [bytes([index]) * 30_000 for index in range(3)]
        client.sendall(b"".join(map(encode_chunk, payloads)))
        await asyncio.sleep(0.1)
        assert not data_plane.payloads
        assert not data_plane.read_publishers()
        assert data_plane.payloads == payloads


@both_schemes
async def test_wait_counts_from_the_latest_time_at_which_the_socket_was_empty(certificate, has_tls):
    async with connect_publisher(certificate if has_tls else None) as (data_plane, client):
        idle_time_s = time.monotonic() + 0.1
        await asyncio.sleep(0.4)
        client.sendall(encode_chunk(b"frame"))
        send_time_s = time.monotonic()
        await asyncio.sleep(0.3)
        data_plane.read_publishers()
        assert data_plane.payloads == [b"frame"] and not data_plane.source.is_throttled
        assert idle_time_s < data_plane.source.drained_time_s < send_time_s


async def test_time_after_a_pause_of_an_empty_socket_is_no_wait():
    """XB2: the handler pauses the connection at the read that empties it, and the publisher is then silent."""
    async with connect_publisher() as (data_plane, client):
        (body,) = data_plane.read_publishers.__self__._bodies.values()
        body.pause_reading()
        body.resume_reading()
        idle_time_s = time.monotonic()
        await asyncio.sleep(0.3)
        client.sendall(encode_chunk(b"frame"))
        await data_plane.poll_until(lambda: data_plane.payloads)
        assert data_plane.source.drained_time_s > idle_time_s


async def test_socket_that_a_poll_cannot_empty_keeps_its_time_and_shows_the_full_window(monkeypatch):
    monkeypatch.setattr("relaytree.node.ingest.body_poller.MAX_READ_BYTES", 1)
    monkeypatch.setattr("relaytree.runtime.input_limits._AUTHENTICATED_READ_BYTES", 8192)
    async with connect_publisher() as (data_plane, client):
        client.setblocking(False)
        client.send(encode_chunk(bytes(1000)) * 10_000)
        send_time_s = time.monotonic()
        await asyncio.sleep(2 * MAX_UNREAD_DURATION_S)
        for _ in range(2):
            assert data_plane.read_publishers()
            assert data_plane.source.is_throttled and data_plane.source.drained_time_s < send_time_s
            await asyncio.sleep(0)


@both_schemes
async def test_last_frames_of_a_closed_connection_wait_for_no_poll(certificate, has_tls):
    async with connect_publisher(certificate if has_tls else None) as (data_plane, client):
        client.sendall(encode_chunk(b"last"))
        client.close()
        await wait_until(lambda: not data_plane.has_publisher)
        assert data_plane.payloads == [b"last"]


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("ending", ["close_notify", "invalid_record"])
def test_end_of_the_tls_session_ends_the_publisher_after_its_frames(certificate, ending, run_coroutine):
    async def end_session():
        async with connect_publisher(certificate) as (data_plane, client):
            client.sendall(encode_chunk(b"last"))
            client.setblocking(False)
            if ending == "close_notify":
                with pytest.raises(ssl.SSLWantReadError):
                    client.unwrap()
            else:
                socket.socket.send(client, b"\x17\3\3\0\x20" + bytes(32))
            await data_plane.poll_until(lambda: not data_plane.has_publisher)
            assert data_plane.payloads == [b"last"]

    run_coroutine(end_session())


@pytest.mark.parametrize("has_small_records", [False, True], ids=["small_chunks", "small_records"])
def test_expensive_framing_of_a_polled_body_takes_a_bounded_share_of_the_time(certificate, has_small_records):
    async def measure_share():
        def send_flood():
            client.settimeout(0.5)
            client.sendall(b"400000\r\n" * has_small_records + head)
            with contextlib.suppress(TimeoutError):
                while time.monotonic() < start_time_s + 2:
                    client.sendall(b"x" if has_small_records else b"1\r\nx\r\n" * 10_000)

        header = encode_record(RecordKind.FRAME, bytes(4_000_000))[:-4_000_000]
        head = header if has_small_records else b"%x\r\n%b\r\n" % (len(header), header)
        async with connect_publisher(certificate) as (data_plane, client):
            start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
            flood = asyncio.ensure_future(asyncio.to_thread(send_flood))
            while time.monotonic() < start_time_s + 2:
                await asyncio.sleep(0 if data_plane.read_publishers() else 0.005)
            share = (time.thread_time() - start_cpu_time_s) / (time.monotonic() - start_time_s)
            await flood
            return share

    assert uvloop.run(measure_share()) < 0.15


@pytest.mark.parametrize("is_unread", [True, False])
async def test_record_limit_excludes_the_frames_that_the_origin_has_left_unread(is_unread, monkeypatch):
    publication, now_s = Publication(Mock(), "main", Mock(), False), time.monotonic() + 20
    publication.source.drained_time_s = now_s - 20 * is_unread
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    with contextlib.nullcontext() if is_unread else pytest.raises(HttpError, match="frames per second"):
        publication.count_records(2 * MAX_RECORD_BURST_COUNT)


@both_schemes
async def test_whole_chunks_bypass_the_event_loop_and_the_http_parser(certificate, has_tls, monkeypatch):
    monkeypatch.setattr(time, "thread_time", lambda: 0.0)  # No read exceeds its CPU budget.
    async with connect_publisher(certificate if has_tls else None) as (data_plane, client):
        monkeypatch.setattr(LimitedConnection, "_run_protocol", run_protocol := Mock())
        for count in range(1, 11):
            client.sendall(encode_chunk(bytes(100 * count)))
            await data_plane.poll_until(lambda count=count: len(data_plane.payloads) == count)
        run_protocol.assert_not_called()


async def test_part_of_an_upload_has_the_time_at_which_it_reached_the_machine():
    data_plane, body = PolledDataPlane(), encode_record(RecordKind.FRAME, b"frame")
    head = encode_request(0).partition(b"Transfer-Encoding")[0] + b"Content-Length: %d\r\n" % len(body)
    async with serve_fake_node(data_plane) as origin:
        with socket.create_connection(("127.0.0.1", origin.port)) as client:
            earliest_time_s = time.monotonic()
            client.sendall(head + b"Content-Range: bytes 0-%d/*\r\n\r\n" % (len(body) - 1) + body)
            latest_time_s = time.monotonic()
            time.sleep(0.5)
            await wait_until(lambda: data_plane.payloads)
    assert earliest_time_s - 0.05 < data_plane.source.drained_time_s < latest_time_s + 0.3
    assert data_plane.source.is_throttled


@both_schemes
async def test_next_request_does_not_replace_a_complete_body_that_awaits_a_poll(certificate, has_tls):
    """SA2."""
    async with connect_publisher(certificate if has_tls else None) as (data_plane, client):
        client.sendall(encode_chunk(b"last") + b"0\r\n\r\n")
        _, writer = await asyncio.open_connection(*client.getpeername(), ssl=client.context if has_tls else None)
        with contextlib.closing(writer):
            writer.write(encode_request(1, has_last_chunk=False))
            assert b" 200 " in await asyncio.to_thread(client.recv, 1000)
            await data_plane.poll_until(lambda: len(data_plane.payloads) == 2)
        assert data_plane.payloads == [b"last", b"frame"]
