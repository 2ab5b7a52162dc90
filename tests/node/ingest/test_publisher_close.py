"""Publishers that close without awaiting their answer, and the answers of those that await it."""

import asyncio
import io
import random
import socket
import time

import pytest

from relaytree.model.records import RecordKind, encode_record
from tests.support.fake_data_plane import CHANNEL, FIRST_SEQUENCE, FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until


class PacingDataPlane(FakeDataPlane):
    """Every frame waits."""

    source = None

    def publish_frame(self, channel, payload, flags, origin_time_us, source=None):
        self.source = source
        source.waiting_count += 1
        return FIRST_SEQUENCE


def encode_request(frame_count: int, has_last_chunk: bool = True) -> bytes:
    body = encode_record(RecordKind.FRAME, b"frame") * frame_count
    target = f"/v1/channels/{CHANNEL.name}/frames?token=publish-token"
    head = f"PUT {target} HTTP/1.1\r\nHost: origin\r\nTransfer-Encoding: chunked\r\n\r\n{len(body):x}\r\n"
    return head.encode() + body + b"\r\n" + b"0\r\n\r\n" * has_last_chunk


@pytest.mark.parametrize("has_last_chunk", [True, False])
@pytest.mark.parametrize("frame_count", [3, 1000])
async def test_publisher_that_closes_at_once_loses_no_frame(frame_count, has_last_chunk):
    data_plane = FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))
    async with serve_fake_node(data_plane) as origin:
        with socket.create_connection(("127.0.0.1", origin.port)) as connection:
            connection.sendall(encode_request(frame_count, has_last_chunk))
        await wait_until(lambda: data_plane.last_sequence == FIRST_SEQUENCE + frame_count - 1)
        await wait_until(lambda: not data_plane.has_publisher)


async def test_answer_waits_for_the_waiting_frames_and_counts_only_the_numbered_ones():
    data_plane = PacingDataPlane("origin-1")
    async with serve_fake_node(data_plane) as origin:
        reader, writer = await asyncio.open_connection("127.0.0.1", origin.port)
        writer.write(encode_request(3))
        await wait_until(lambda: data_plane.source is not None and not data_plane.has_publisher)
        data_plane.source.record_sequence(7)
        data_plane.source.waiting_count = 0
        assert (await reader.readuntil(b"}")).endswith(b'{"frame_count":1,"last_sequence":7}')
        writer.close()


async def test_publisher_that_connects_during_a_pause_has_the_time_of_its_connection():
    data_plane = PacingDataPlane("origin-1")
    async with serve_fake_node(data_plane) as origin:
        earliest_time_s = time.monotonic()
        with socket.create_connection(("127.0.0.1", origin.port)) as connection:
            connection.sendall(encode_request(1, has_last_chunk=False))
            latest_time_s = time.monotonic()
            time.sleep(0.5)
            await wait_until(lambda: data_plane.source is not None)
            data_plane.source.waiting_count = 0
        assert earliest_time_s - 0.05 < data_plane.source.start_time_s < latest_time_s + 0.3


@pytest.mark.parametrize("ending", [b"0\r\n\r\n", b"3\r\nabcde\r\n"], ids=["last_chunk", "invalid_chunk"])
@pytest.mark.parametrize("seed", range(4))
async def test_chunks_of_any_size_and_split_lose_no_frame(seed, ending):
    generator, data_plane = random.Random(seed), FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))
    payloads = [generator.randbytes(size) for size in generator.choices([5, 3000, 150_000], [40, 8, 0.3], k=1500)]
    body, data, published = io.BytesIO(b"".join(encode_record(RecordKind.FRAME, p) for p in payloads)), b"", []
    data_plane.publish_frame = lambda _channel, payload, *_: published.append(bytes(payload)) or FIRST_SEQUENCE
    async with serve_fake_node(data_plane) as origin:
        reader, writer = await asyncio.open_connection("127.0.0.1", origin.port)
        writer.write(encode_request(1, has_last_chunk=False))
        while part := body.read(generator.choices([1, 188, 4000, 90_000], [5, 5, 10, 0.3])[0]):
            data += b"%x%b\r\n%b\r\n" % (len(part), b";name=value" * (generator.random() < 0.02), part)
            end = generator.choice([0, 1, len(data) // 2, len(data) - 1, *[len(data)] * 4])
            writer.write(data[:end])
            data = data[end:]
            await asyncio.sleep(generator.choice([0, 0, 0.001]))
        writer.write(data)
        await wait_until(lambda: len(published) > len(payloads))
        writer.write(ending)
        assert (await reader.readline()).split()[1] == (b"200" if ending.startswith(b"0") else b"400")
        assert published[1:] == payloads
        writer.close()
