"""Batches of writes: the receiver gets the original bytes, however late it reads them and whichever thread wrote."""

import contextlib
import math
import os
import random
import socket
import threading
import time
from array import array

import pytest

from relaytree.node.core.buffers.send_queue import NO_QUEUE, NOT_SENT, SENT_SIZE, WRITE_FIELD_COUNT, RangeTable
from relaytree.node.io import record_kernels, writer
from relaytree.node.io.receive_arena import BLOCK_SIZE, MIN_READ_SIZE, ReceiveArena
from relaytree.node.io.write_kernels import MIN_SPLICE_SIZE
from relaytree.node.io.writer import BatchWriter
from tests.support.connections import Reader, connect_sockets, create_connection, create_key_state

SOCKET_BUFFER_SIZE = 512 << 10


@pytest.fixture
def link():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_SIZE)
        receiver.settimeout(5)
        receiver.connect(listener.getsockname())
        with contextlib.closing(create_connection(listener.accept()[0])) as sender:
            sender.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_SIZE)
            sender.writer.open_pipes()
            with contextlib.closing(sender.writer):
                yield sender, receiver


def store_data(arena: ReceiveArena, data: bytes) -> memoryview:
    view = arena.view[arena.offset : arena.offset + len(data)]
    view[:] = data
    arena.take_data(len(data), now_s=0.0)
    return view


def overwrite_blocks(arena: ReceiveArena) -> list[object]:
    """Fill four blocks without keeping a view, and return those that followed the current one."""
    blocks = []
    for _ in range(4):
        store_data(arena, bytes(BLOCK_SIZE - arena.offset))
        blocks.append(arena.view.obj)
    return blocks


def read_exactly(receiver: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        chunk = receiver.recv(size - len(data))
        assert chunk
        data += chunk
    return data


def send_writes(batch_writer, writes, deadline_s) -> list[int]:
    """`writes` has pairs of a connection and its buffers. Return the sent sizes."""
    rows = array("q", [value for sender, buffers in writes for value in (sender.handle, len(buffers), NO_QUEUE, 0, 0)])
    batch_writer.send_writes(rows, [buffer for _, buffers in writes for buffer in buffers], deadline_s)
    return list(rows[SENT_SIZE::WRITE_FIELD_COUNT])


def count_helpers() -> int:
    return sum(thread.name == "writer" for thread in threading.enumerate())


def test_large_write_refers_to_the_pages_of_the_arena(link):
    """The hazard that the other tests rely on."""
    (sender, receiver), view = link, store_data(ReceiveArena(), bytes(MIN_SPLICE_SIZE))
    assert sender.send_buffers([view]) == MIN_SPLICE_SIZE
    view[-1] = 1
    assert read_exactly(receiver, MIN_SPLICE_SIZE)[-1] == 1


@pytest.mark.parametrize("event", ["pause", "close", "partial_read", "early_confirmation"])
def test_paused_receiver_gets_the_original_bytes_after_the_arena_has_wrapped(link, event):
    (sender, receiver), arena, data = link, ReceiveArena(), random.randbytes(MIN_SPLICE_SIZE)
    if event == "early_confirmation":
        sender.confirm_consumption(1 << 40)
    assert sender.send_buffers([store_data(arena, data)]) == len(data)
    received_data = b""
    if event == "close":
        sender.close()
    elif event == "partial_read":
        received_data = read_exactly(receiver, len(data) - 1)
        sender.confirm_consumption(len(received_data))
    first_block = arena.view.obj
    assert all(block is not first_block for block in overwrite_blocks(arena))
    del first_block
    overwrite_blocks(arena)  # A new mapping may have the address of the first.
    assert received_data + read_exactly(receiver, len(data) - len(received_data)) == data


def test_block_is_reused_once_the_receiver_has_confirmed_it(link):
    (sender, receiver), arena = link, ReceiveArena()
    first_block = arena.view.obj
    size = sender.send_buffers([b"copied"]) + sender.send_buffers([store_data(arena, bytes(MIN_SPLICE_SIZE))])
    sender.confirm_consumption(len(read_exactly(receiver, size)))
    assert any(block is first_block for block in overwrite_blocks(arena))


@pytest.fixture(params=[4096, 1 << 16, writer.PIPE_SIZE])
def pipe_size(request, monkeypatch):
    monkeypatch.setattr(writer, "PIPE_SIZE", request.param)
    return request.param


def test_partial_writes_of_mixed_buffers_keep_the_stream_intact(pipe_size, link):
    (sender, receiver), arena, generator = link, ReceiveArena(), random.Random(pipe_size)
    partial_write_count = 0
    for _ in range(60):
        chunks = [generator.randbytes(generator.randint(1, MIN_READ_SIZE)) for _ in range(generator.randint(1, 60))]
        buffers = [chunk if generator.random() < 0.1 else store_data(arena, chunk) for chunk in chunks]
        size = sender.send_buffers(buffers)
        partial_write_count += size < sum(map(len, chunks))
        assert read_exactly(receiver, size) == b"".join(chunks)[:size]
    assert 0 < partial_write_count < 60


def test_write_to_a_reset_connection_leaves_no_bytes_in_the_pipe(link):
    (sender, receiver), arena, data = link, ReceiveArena(), random.randbytes(MIN_SPLICE_SIZE)
    closed_sender = create_connection(socket.socket(), writer=sender.writer)
    with contextlib.closing(closed_sender):
        assert closed_sender.send_buffers([store_data(arena, bytes(MIN_SPLICE_SIZE))]) == 0
    assert sender.send_buffers([store_data(arena, data)]) == len(data)
    assert read_exactly(receiver, len(data)) == data


def test_connection_copies_if_the_system_refuses_vmsplice(link):
    (sender, receiver), data = link, random.randbytes(MIN_SPLICE_SIZE)
    _, pipe_writer, null_descriptor = sender.writer._workspaces[0]._descriptors
    os.dup2(null_descriptor, pipe_writer)
    for _ in range(2):
        view = store_data(ReceiveArena(), data)
        assert sender.send_buffers([view]) == len(data)
        view[:] = bytes(len(data))
        assert read_exactly(receiver, len(data)) == data


def test_write_is_not_attempted_after_its_deadline(link):
    sender, receiver = link
    for data, timeout_s, expected_size in ((b"late", -0.001, NOT_SENT), (b"timely", 60, 6)):
        sizes = send_writes(sender.writer, [(sender, [data])], time.monotonic() + timeout_s)
        assert sizes == [expected_size]
    assert read_exactly(receiver, 6) == b"timely"


@pytest.mark.parametrize("cipher_suite", [None, "TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256"])
def test_helper_threads_keep_every_stream_intact(monkeypatch, cipher_suite):
    monkeypatch.setattr(record_kernels, "MAX_RECORDS_PER_KEY", 50)
    arena, reader, generator, data = ReceiveArena(), Reader(), random.Random(1), random.randbytes(BLOCK_SIZE)
    view = store_data(arena, data)
    with contextlib.ExitStack() as stack:
        batch_writer, links = stack.enter_context(contextlib.closing(BatchWriter(RangeTable(), 4))), []
        for _ in range(24):
            key_state = cipher_suite and create_key_state(cipher_suite)
            sockets = stack.enter_context(connect_sockets())
            links.append([create_connection(tcp_socket, key_state, batch_writer) for tcp_socket in sockets])
        for _ in range(12):
            starts = [generator.randrange(BLOCK_SIZE // 2) for _ in links]
            writes = [
                (sender, [view[start : start + 99], data[start + 99 : start + 200], view[start + 200 :]])
                for (sender, _), start in zip(links, starts, strict=True)
            ]
            sizes = send_writes(batch_writer, writes, math.inf)
            for (sender, receiver), start, size in zip(links, starts, sizes, strict=True):
                received_data = b""
                while len(received_data) < size:
                    sender.handle_writable()
                    received_data += reader.read_bytes(receiver)
                    assert not reader.ended_descriptors
                assert size > 0 and received_data == data[start : start + size]
        assert count_helpers() == 3
    assert count_helpers() == 0
