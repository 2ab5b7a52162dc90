"""Streams that join and leave a group while a worker holds its frames."""

import asyncio
import contextlib
import os
import socket
import time

import msgspec
import pytest

from relaytree.model.records import RECORD_HEADER, RecordKind, RecordParser, encode_record
from relaytree.node.io.child_process import create_descriptor_sockets
from relaytree.node.stamps import STAMPED_KIND, Stamp, encode_stamp
from relaytree.node.workers import messages, output
from relaytree.node.workers.messages import CommandBatch, SetGroup, StartStream, StreamFormat, WriteRecords
from relaytree.node.workers.worker import Worker
from tests.support.waiting import wait_until

GROUP_ID = 7
FORMAT = StreamFormat(is_chunked=False, record_offset=0, delay_bound_s=3600, frame_interval_s=0.01, rate_kbps=100)


class LocalStreams:
    """A worker with started streams, whose connection ids are their indexes."""

    def __init__(self, formats: list[StreamFormat]) -> None:
        self.sender, receiver = create_descriptor_sockets()
        self.worker = Worker(receiver, None, lambda _events: None)
        self.clients, self.outputs = [], [b""] * len(formats)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            for index, stream_format in enumerate(formats):
                self.clients.append(socket.create_connection(listener.getsockname()))
                self.clients[-1].setblocking(False)
                with listener.accept()[0] as accepted_socket:
                    socket.send_fds(self.sender, [b"\0"], [accepted_socket.fileno()])
                self.apply_commands(messages.Adopt(os.getpid(), [index]), StartStream(index, stream_format, []))

    def apply_commands(self, *commands) -> None:
        self.worker.apply_commands(CommandBatch(time.monotonic(), list(commands), time.monotonic()))

    def read_outputs(self) -> list[bytes]:
        for index, client in enumerate(self.clients):
            with contextlib.suppress(BlockingIOError):
                self.outputs[index] += client.recv(1 << 16)
        return self.outputs

    def close(self) -> None:
        self.worker.close()
        for open_socket in (self.sender, *self.clients):
            open_socket.close()


def create_command(sequence: int, kind: int = RecordKind.FRAME, suffix: bytes = b"") -> WriteRecords:
    record = encode_record(kind, b"%d;" % sequence + suffix, 0, sequence, time.time_ns() // 1000)
    return WriteRecords([GROUP_ID, 3, len(record)], memoryview(bytes(3) + record))


@pytest.mark.parametrize("is_batching", [False, True])
async def test_stream_gets_exactly_the_frames_of_its_membership_in_order(monkeypatch, is_batching: bool) -> None:
    payload_format = msgspec.structs.replace(FORMAT, record_offset=RECORD_HEADER.size)
    monkeypatch.setattr(output, "_MIN_BATCHING_LOAD", -2 if is_batching else 2)
    monkeypatch.setattr(output, "_MAX_BATCHING_LOAD", -1 if is_batching else 3)
    with contextlib.closing(LocalStreams([payload_format] * 3 + [FORMAT])) as streams:
        await asyncio.sleep(0.05)  # The streams get their first turn.
        streams.apply_commands(
            messages.RequestReport(1),
            *(SetGroup(index, GROUP_ID) for index in (0, 1, 3)),
            create_command(1),
            SetGroup(2, GROUP_ID),
            create_command(2, STAMPED_KIND, encode_stamp(Stamp(1, 1, 1, 1))),
            SetGroup(1, None),
            messages.WriteToStream(2, b"keepalive;"),
            create_command(3),
        )
        if is_batching:
            assert streams.read_outputs()[0] == b""
        await wait_until(lambda: streams.read_outputs()[:3] == [b"1;2;3;", b"1;2;", b"2;keepalive;3;"])
        await wait_until(lambda: streams.read_outputs()[3].endswith(b"3;"))
        records = RecordParser().parse_chunk(streams.outputs[3])
        assert [(record.kind, record.payload) for record in records] == [(0, b"1;"), (0, b"2;"), (0, b"3;")]
