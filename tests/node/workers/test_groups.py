"""Streams that join and leave a group while a worker holds its frames."""

import asyncio
import contextlib
import itertools
import os
import random
import socket
import time

import msgspec
import pytest

from relaytree.model.records import RECORD_HEADER, RecordKind, RecordParser, encode_record
from relaytree.node.io.child_process import create_descriptor_sockets
from relaytree.node.stamps import STAMPED_KIND, Stamp, encode_stamp
from relaytree.node.timing import GAP_TIMEOUT_S
from relaytree.node.workers import messages, output
from relaytree.node.workers.messages import CommandBatch, SetGroup, StartStream, StreamFormat, WriteRecords
from relaytree.node.workers.worker import Worker
from tests.support.waiting import wait_until

GROUP_ID = 7
FORMAT = StreamFormat(is_chunked=False, record_offset=0, channel=0, frame_interval_s=0.01, rate_kbps=100)


class LocalStreams:
    """A worker with started streams, whose connection ids are their indexes."""

    def __init__(self, formats: list[StreamFormat]) -> None:
        self.sender, receiver = create_descriptor_sockets()
        self.events = []
        self.worker = Worker(receiver, None, self.events.extend)
        self.clients, self.outputs = [], [b""] * len(formats)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            for index, stream_format in enumerate(formats):
                self.clients.append(socket.create_connection(listener.getsockname()))
                self.clients[-1].setblocking(False)
                with listener.accept()[0] as accepted_socket:
                    accepted_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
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


def get_frame_times_us() -> tuple[int, int]:
    """Return the present time, and a delay bound that no test reaches."""
    return time.monotonic_ns() // 1000, 3600 * 10**6


def create_command(sequence: int, kind: int = RecordKind.FRAME, suffix: bytes = b"") -> WriteRecords:
    record = encode_record(kind, b"%d;" % sequence + suffix, 0, sequence, time.time_ns() // 1000)
    return WriteRecords([GROUP_ID, 3, len(record), *get_frame_times_us()], memoryview(bytes(3) + record))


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


def decode_chunks(data: bytes) -> bytes:
    """Return the body of the complete chunks."""
    body, offset = b"", 0
    while (line_end := data.find(b"\r\n", offset)) >= 0:
        end = line_end + 2 + int(data[offset:line_end], 16)
        if end + 2 > len(data):
            break
        assert end > line_end + 2 and data[end : end + 2] == b"\r\n"
        body, offset = body + data[line_end + 2 : end], end + 2
    return body


@pytest.mark.parametrize("seed", range(8))
async def test_output_is_exact_through_full_sockets_bursts_and_changes_of_membership(monkeypatch, seed: int) -> None:
    generator, is_batching = random.Random(seed), seed % 2
    monkeypatch.setattr(output, "_MIN_BATCHING_LOAD", -2 if is_batching else 2)
    monkeypatch.setattr(output, "_MAX_BATCHING_LOAD", -1 if is_batching else 3)
    monkeypatch.setattr(output, "_SLICE_DURATION_S", 0.0002)  # Commands arrive during a round.
    monkeypatch.setattr("relaytree.node.workers.slow_viewers.MAX_BACKLOG_AGE_S", 3600)
    monkeypatch.setattr(output, "_MAX_PAUSE_S", 3600)
    formats = [
        msgspec.structs.replace(FORMAT, is_chunked=is_chunked, record_offset=record_offset)
        for _, is_chunked, record_offset in itertools.product(range(3), (False, True), (0, RECORD_HEADER.size))
    ]
    expected, group_ids = [bytearray() for _ in formats], [None] * len(formats)

    def create_frame(sequence: int) -> WriteRecords:
        size = generator.choices([0, 15, 3000, 60_000, 200_000], [5, 40, 40, 6, 0.5])[0]
        payload, group_id, is_stamped = generator.randbytes(size), generator.randrange(2), generator.random() < 0.2
        fields = 1, sequence, time.time_ns() // 1000
        record = encode_record(RecordKind.FRAME, payload, *fields)
        for index, stream_format in enumerate(formats):
            expected[index] += record[stream_format.record_offset :] * (group_ids[index] == group_id)
        if is_stamped:
            record = encode_record(STAMPED_KIND, payload + encode_stamp(Stamp(1, 1, 1, 1)), *fields)
        return WriteRecords([group_id, 0, len(record), *get_frame_times_us()], memoryview(bytearray(record)))

    with contextlib.closing(LocalStreams(formats)) as streams:
        for step in range(300):
            index, action = generator.randrange(len(formats)), generator.random()
            if action < 0.1 or step < 20:
                group_ids[index] = generator.choice([0, 0, 1, None])
                streams.apply_commands(SetGroup(index, group_ids[index]))
            elif action < 0.15:
                expected[index] += b"keepalive"
                streams.apply_commands(messages.WriteToStream(index, b"keepalive"))
            elif action < 0.2:
                streams.apply_commands(messages.RequestReport(step))
            else:
                streams.apply_commands(*(create_frame(step) for _ in range(150 if action > 0.99 else 1)))
            await asyncio.sleep(generator.choice([0, 0, 0.003]))
            if generator.random() < 0.3:
                streams.read_outputs()

        def has_read_all() -> bool:
            for _ in range(50):
                outputs = streams.read_outputs()
            bodies = [
                decode_chunks(data) if form.is_chunked else data for data, form in zip(outputs, formats, strict=True)
            ]
            assert all(data.startswith(body) for data, body in zip(expected, bodies, strict=True))
            return bodies == expected

        await wait_until(has_read_all, 60)


async def test_held_frames_are_not_written_after_a_pause(monkeypatch) -> None:
    monkeypatch.setattr(output, "_MIN_BATCHING_LOAD", -2)
    monkeypatch.setattr(output, "_MAX_BATCHING_LOAD", -1)
    with contextlib.closing(LocalStreams([FORMAT])) as streams:
        streams.apply_commands(messages.RequestReport(1), SetGroup(0, GROUP_ID), create_command(1))
        await wait_until(lambda: streams.read_outputs()[0].endswith(b"1;"))
        streams.apply_commands(create_command(2))
        time.sleep(GAP_TIMEOUT_S + 0.2)
        await wait_until(lambda: any(isinstance(event, messages.StreamFailed) for event in streams.events))
        assert streams.read_outputs()[0].endswith(b"1;")
