"""Output without a copy: the receiver gets the original bytes, however late it reads them."""

import contextlib
import ctypes
import errno
import random
import socket

import pytest

from relaytree.node.io import splicer
from relaytree.node.io.connections import PlainConnection
from relaytree.node.io.receive_arena import BLOCK_SIZE, MIN_READ_SIZE, ReceiveArena
from relaytree.node.io.splicer import MIN_SPLICE_SIZE, Splicer


@pytest.fixture
def link():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * MIN_SPLICE_SIZE)
        receiver.settimeout(5)
        receiver.connect(listener.getsockname())
        with contextlib.closing(PlainConnection(listener.accept()[0])) as sender:
            sender.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * MIN_SPLICE_SIZE)
            sender.splicer = Splicer()
            with contextlib.closing(sender.splicer):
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


@pytest.mark.parametrize("pipe_size", [4096, 1 << 16, splicer.PIPE_SIZE])
def test_partial_writes_of_mixed_buffers_keep_the_stream_intact(link, monkeypatch, pipe_size):
    monkeypatch.setattr(splicer, "PIPE_SIZE", pipe_size)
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
    closed_sender = PlainConnection(socket.socket())
    closed_sender.splicer = sender.splicer
    with contextlib.closing(closed_sender):
        assert closed_sender.send_buffers([store_data(arena, bytes(MIN_SPLICE_SIZE))]) == 0
    assert sender.send_buffers([store_data(arena, data)]) == len(data)
    assert read_exactly(receiver, len(data)) == data


def test_connection_copies_if_the_system_refuses_vmsplice(link, monkeypatch):
    def refuse_call(*_):
        ctypes.set_errno(errno.ENOSYS)
        return -1

    monkeypatch.setattr(splicer, "_vmsplice", refuse_call)
    (sender, receiver), data = link, random.randbytes(MIN_SPLICE_SIZE)
    view = store_data(ReceiveArena(), data)
    assert [sender.send_buffers([view]) for _ in range(2)] == [0, len(data)]
    assert read_exactly(receiver, len(data)) == data
