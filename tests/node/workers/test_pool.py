import asyncio
import contextlib
import mmap
import os
import signal
import socket
import sys
import time
from types import SimpleNamespace

import aiohttp
import pytest
from yarl import URL

from relaytree.node.interface import RECORD_OFFSET
from relaytree.node.io.frame_store import BLOCK_SIZE_BYTES, FrameStore
from relaytree.node.workers import pool, request_queue
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.request_queue import RequestQueue
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import create_frame
from tests.support.waiting import wait_until

RELAY_SCRIPT = """
import asyncio
from relaytree.node.workers import pool
from tests.support.edges import serve_live_edge

async def serve_viewer():
    async with serve_live_edge(max_worker_count=1) as edge:
        await edge.subscribe()
        print("worker count:", len(edge.node.pool.processes))
        await asyncio.sleep(60)

pool.MAX_LOCAL_LOAD = 0
asyncio.run(serve_viewer())
"""


@pytest.fixture
def one_viewer_per_worker(monkeypatch) -> None:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0.5)
    monkeypatch.setattr(WorkerLoad, "is_below_target", lambda _load, connection_count: connection_count == 0)


async def test_worker_process_starts_only_for_a_large_audience_and_stops_when_idle(monkeypatch) -> None:
    monkeypatch.setattr(pool, "IDLE_PROCESS_TIMEOUT_S", 0.3)
    async with serve_live_edge(max_worker_count=4) as edge:
        await asyncio.gather(*(edge.subscribe() for _ in range(20)))
        assert not edge.node.pool.processes
        await asyncio.gather(*(edge.subscribe() for _ in range(100)))
        (process,) = edge.node.pool.processes
        await edge.client.close()
        await wait_until(lambda: process.child.process.returncode is not None)
        assert (process.child.process.returncode, edge.node.pool.processes, edge.node.pool.failure_count) == (0, [], 0)


async def test_burst_of_connections_forks_one_worker_in_each_iteration(one_viewer_per_worker) -> None:
    async with serve_live_edge(max_worker_count=3) as edge:
        url, worker_pool = URL(edge.node.url), edge.node.pool
        with contextlib.ExitStack() as stack:
            for _ in range(4):
                stack.enter_context(socket.create_connection((url.host, url.port)))
            worker_pool.accept_connections()
            assert len(worker_pool.processes) <= 1
            await wait_until(lambda: sum(len(worker.transports) for worker in worker_pool.list_workers()) == 4)
            assert len(worker_pool.processes) == 3


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_failed_worker_ends_only_its_viewers_and_is_replaced(one_viewer_per_worker, signal_number) -> None:
    async with serve_live_edge(max_worker_count=2) as edge:
        local, failed, other = [await edge.subscribe() for _ in range(3)]
        after = (await read_frames(failed, 1))[-1].sequence
        os.kill(edge.node.pool.processes[0].pid, signal_number)
        with pytest.raises(aiohttp.ClientPayloadError):
            async with asyncio.timeout(2):
                async for record in failed:
                    after = record.sequence
        assert (await read_frames(await edge.subscribe(), 5))[0].sequence > after
        await asyncio.gather(read_frames(local, 100), read_frames(other, 100))
        assert (len(edge.node.pool.processes), edge.node.pool.failure_count) == (2, 1)


async def test_channel_keeps_its_capacity_for_the_viewers_of_a_failed_worker(monkeypatch) -> None:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    async with serve_live_edge(max_worker_count=1) as edge:
        data_plane, worker_pool = edge.node.data_plane, edge.node.pool
        await read_frames(await edge.subscribe(), 1)
        worker_pool._remove_process(worker_pool.processes[0], "exit")
        assert data_plane.viewer_count == 1
        await wait_until(lambda: data_plane.listener is None)


async def test_worker_that_hangs_during_its_start_is_replaced(one_viewer_per_worker) -> None:
    async with serve_live_edge(max_worker_count=2) as edge:
        await edge.subscribe()
        request = asyncio.create_task(edge.subscribe())
        while not edge.node.pool.processes:
            await asyncio.sleep(0)
        os.kill(edge.node.pool.processes[0].pid, signal.SIGSTOP)
        async with asyncio.timeout(5):
            await asyncio.gather(request, return_exceptions=True)
            await read_frames(await edge.subscribe(), 5)
        await wait_until(lambda: edge.node.pool.failure_count == 1)


async def test_resume_gets_the_same_frames_from_shared_memory_and_from_the_replay_buffer(monkeypatch) -> None:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    monkeypatch.setattr(pool, "_RETAINED_REPORT_COUNT", 6)
    monkeypatch.setattr("relaytree.node.io.frame_store.BLOCK_SIZE_BYTES", 1 << 16)  # Blocks are reused within 1 s.
    async with serve_live_edge(max_worker_count=1, frame_sizes_bytes=(20_000,)) as edge:
        await read_frames(await edge.subscribe(), 90)
        last_sequence, counts = max(edge.node.data_plane.frames), (1, 10, 70)
        subscriptions = await asyncio.gather(*(edge.subscribe(after=last_sequence - count) for count in counts))
        for subscription, count in zip(subscriptions, counts, strict=True):
            assert (await read_frames(subscription, count + 5))[0].sequence == last_sequence - count + 1


async def test_worker_exits_when_the_relay_process_is_killed(pytestconfig) -> None:
    relay = await asyncio.create_subprocess_exec(
        sys.executable, "-uc", RELAY_SCRIPT, stdout=asyncio.subprocess.PIPE, cwd=pytestconfig.rootpath
    )
    try:
        await asyncio.wait_for(relay.stdout.readuntil(b"worker count: 1"), 30)
    finally:
        relay.kill()
    await asyncio.wait_for(relay.communicate(), 2)  # The worker has inherited the pipe, which ends only with it.


async def test_worker_keeps_no_socket_of_the_relay_process(monkeypatch) -> None:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    own_socket, peer_socket = socket.socketpair()
    async with serve_live_edge(max_worker_count=1) as edge:
        with peer_socket:
            with own_socket:
                await read_frames(await edge.subscribe(), 5)
            assert len(edge.node.pool.processes) == 1 and peer_socket.recv(1, socket.MSG_DONTWAIT) == b""


async def test_pipelined_requests_and_a_large_body_pass_the_read_window() -> None:
    async with serve_live_edge() as edge:
        subscription = await edge.subscribe()
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        writer.write(b"GET /healthz HTTP/1.1\r\nHost: edge\r\n\r\n" * 1000)
        writer.write(f"PATCH /v1/subscriptions/{subscription.id}?token=view-token HTTP/1.0\r\n".encode())
        writer.write(b"Content-Length: 900000\r\n\r\n" + b'{"viewers": 7}'.rjust(900_000))
        assert (await asyncio.wait_for(reader.read(), 20)).count(b" 200 OK\r\n") == 1001
        assert edge.node.data_plane.viewer_count == 7
        writer.close()


async def test_flood_of_requests_leaves_cpu_time_to_forwarding() -> None:
    class CostlyTransport:
        request_count = 0

        def receive_data(self, data: bytes, time_s: float) -> None:
            end_time_s, self.request_count = time.thread_time() + 0.0003, self.request_count + 1
            while time.thread_time() < end_time_s:
                pass

    start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
    queue, transport = RequestQueue(), CostlyTransport()
    for _ in range(2000):
        queue.add_event(transport, b"", start_time_s)
    await wait_until(lambda: transport.request_count == 2000)
    assert time.thread_time() - start_cpu_time_s < 0.9 * (time.monotonic() - start_time_s)


async def test_burst_of_requests_gets_the_idle_time_of_a_busy_relay(monkeypatch) -> None:
    clock = SimpleNamespace(time_s=0.0, cpu_time_s=0.0, request_count=0)
    monkeypatch.setattr(request_queue, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(request_queue, "_read_runnable_time_s", lambda: clock.cpu_time_s)

    def handle_request(data: bytes, time_s: float) -> None:
        """The process is never idle, and forwarding takes three quarters of its time."""
        clock.time_s += 4 * request_queue.EVENT_DURATION_S
        clock.cpu_time_s += 4 * request_queue.EVENT_DURATION_S
        clock.request_count += 1

    queue, batch_durations_s = RequestQueue(), []
    queue.record_work, clock.time_s, clock.cpu_time_s = batch_durations_s.append, 20.0, 15.0
    for _ in range(2100):
        queue.add_event(SimpleNamespace(receive_data=handle_request), b"", clock.time_s)
    await wait_until(lambda: clock.request_count == 2100)
    assert min(batch_durations_s[1:]) > request_queue.EVENT_DURATION_S  # No request has waited for the next interval.


async def test_overdue_requests_get_larger_batches_without_spare_time(monkeypatch) -> None:
    monkeypatch.setattr(request_queue, "time", SimpleNamespace(monotonic=lambda: 10.0))
    monkeypatch.setattr(request_queue, "_read_runnable_time_s", lambda: 0.0)
    queue, durations_s = RequestQueue(), []
    queue.record_work = durations_s.append
    for time_s in [9.0] * 8 + [10.0] * 2:
        queue.add_event(SimpleNamespace(handle_closed=lambda: None), None, time_s)
    await wait_until(lambda: len(durations_s) >= 3)
    assert [round(duration_s / request_queue.EVENT_DURATION_S) for duration_s in durations_s] == [8, 1, 1]


def test_store_overwrites_only_frames_that_every_worker_has_copied() -> None:
    store, unread_frames, offsets = FrameStore(0), [], set()
    memory = mmap.mmap(store.descriptor, 0, prot=mmap.PROT_READ)
    for number in range(1, 41):
        frame = create_frame(number, 0, bytes([number]) * (BLOCK_SIZE_BYTES // 3))
        unread_frames = [*unread_frames[-5:], (store.store_frame(frame), frame[RECORD_OFFSET:])]
        offsets.add(unread_frames[-1][0])
        assert all(memory[offset : offset + len(record)] == record for offset, record in unread_frames)
        store.record_reports(number, max(number - 5, 0))
    assert len(offsets) <= 8
    store.close()
