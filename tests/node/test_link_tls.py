"""A TLS link against the standard library, which uses another build of OpenSSL."""

import asyncio
import contextlib
import os
import signal
import socket
import time

import pytest

from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.links.shaper import Shaper
from relaytree.node.io.frame_store import FrameStore
from relaytree.node.io.tls import link_worker, offload, records
from relaytree.node.io.tls.link import LinkCredentials
from relaytree.runtime.tls import load_credentials
from tests.support.replicas import create_replica_config
from tests.support.waiting import wait_until


@contextlib.contextmanager
def connect_sockets():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname(), 10) as peer,
        listener.accept()[0] as own,
    ):
        yield own, peer


@pytest.mark.parametrize("is_server", [True, False])
async def test_data_returns_unchanged_through_key_updates(tmp_path, monkeypatch, is_server) -> None:
    monkeypatch.setattr(records, "MAX_RECORDS_PER_KEY", 3)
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
        buffer = memoryview(bytearray(64 << 10))
        for size in (1, 16_384, 16_385, 9_000_000, 5):
            data, received = os.urandom(size), bytearray()
            assert connection.send_buffers([data[:1], data[1:]]) == size
            while len(received) < size:
                connection.handle_writable()
                with contextlib.suppress(BlockingIOError):
                    received += buffer[: connection.get_reader()(buffer)]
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


def test_changed_repeated_and_omitted_records_are_rejected() -> None:
    key = "TLS_AES_128_GCM_SHA256", os.urandom(32), 0
    sealer = records.RecordSealer(*key)
    first, second = (b"".join(sealer.seal_records(sealer.split_records(data))) for data in (b"first", bytes(1000)))

    def open_records(data: bytes) -> tuple[int, int]:
        return records.RecordOpener(*key).open_records(memoryview(data), memoryview(bytearray(len(data))))

    assert open_records(first + second[:-1]) == (len(first), 5)
    changed = [first[:index] + bytes([first[index] ^ 1]) + first[index + 1 :] + second for index in range(len(first))]
    for data in (*changed, first + first, second):
        with pytest.raises(ConnectionError):
            open_records(data)


async def test_links_share_the_copy_of_a_frame_of_which_each_has_its_own_view() -> None:
    links, block = offload.LinkOffload(4), memoryview(bytearray(1000))
    link, worker, links._store = offload._Link(1, None, None), offload._Worker(0), FrameStore(0)
    for start, end in ((100, 300), (100, 300), (100, 200), (300, 500)):
        links._send_buffers(link, worker, TokenBucket(0), [block[start:end]])
    links._store.close()
    assert [command.ranges for command in worker.commands] == [[(0, 200)], [(0, 200)], [(200, 300)], [(300, 500)]]


async def test_link_worker_keeps_the_reservation_after_a_stall_and_reports_a_full_socket() -> None:
    rate, capacity, size, events = 1e6, 100_000, 50_000, []
    descriptor_sockets, (own_socket, peer_socket) = socket.socketpair(), socket.socketpair()
    with descriptor_sockets[0], descriptor_sockets[1], own_socket, peer_socket:
        worker = link_worker.LinkWorker(descriptor_sockets[1], bytes(size), events.append)
        socket.send_fds(descriptor_sockets[0], [b"\0"], [own_socket.fileno()])
        own_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, capacity)
        peer_socket.setblocking(False)
        adoption = link_worker.AdoptSender(1, ("TLS_AES_128_GCM_SHA256", os.urandom(32), 0), capacity, capacity)
        start_time_s, received_size = time.monotonic(), 0
        worker.apply_commands([adoption, *[link_worker.Send(1, [(0, size)], rate, capacity)] * 20])
        while link_worker.SocketState(1, True) not in events:
            await asyncio.sleep(0.01)
        while received_size < 20 * records.compute_sealed_size(size):
            received_size += len(await asyncio.get_running_loop().sock_recv(peer_socket, 1 << 20))
            assert received_size <= capacity + rate * (time.monotonic() - start_time_s)
        socket_states = [event for event in events if isinstance(event, link_worker.SocketState)]
        assert socket_states[:2] == [link_worker.SocketState(1, True), link_worker.SocketState(1, False)]
        worker.apply_commands([link_worker.Close(1)])


async def test_backlog_of_a_stalled_link_worker_is_charged_to_the_shaper(tmp_path, monkeypatch) -> None:
    for name in ("MIN_TOTAL_MBPS", "MIN_LINK_MBPS"):
        monkeypatch.setattr(offload, name, 0)
    create_replica_config(tmp_path)
    links, shaper = offload.LinkOffload(4), Shaper(time.monotonic, is_new_link=True)
    shaper.set_rate(8)
    with connect_sockets() as (own_socket, peer_socket):
        context = load_credentials(tmp_path, "planner-2")[1]
        peer_task = asyncio.create_task(asyncio.to_thread(context.wrap_socket, peer_socket))
        connection = LinkCredentials(tmp_path, "planner-1").wrap_socket(own_socket, True)
        await connection.run_tls_handshake(connection.write_all)
        own_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        connection.set_unsent_limit(1 << 20)
        links.add_connection(connection, shaper.bucket)
        worker_task = asyncio.create_task(links.run_workers())
        with await peer_task:
            try:
                process = (await wait_until(lambda: links._links[0].worker, 30)).child.process
                await wait_until(lambda: connection.send_buffers([b"\0"]))
                process.send_signal(signal.SIGSTOP)
                for _ in range(4):  # The shaper's bucket stays full, as if it had refilled after each write.
                    assert connection.send_buffers([bytes(int(shaper.bucket.capacity) // 2)])
                await wait_until(lambda: not connection.send_buffers([b"\0"]))
                process.send_signal(signal.SIGCONT)
                await wait_until(lambda: shaper.compute_deficit_bytes(time.monotonic()) > 1.5 * shaper.bucket.capacity)
                await wait_until(lambda: connection.send_buffers([b"\0"]))
            finally:
                worker_task.cancel()
                await asyncio.gather(worker_task, return_exceptions=True)
