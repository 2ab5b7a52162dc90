"""Publishers of MPEG-TS: an encoder without input, a body in many requests, and metering by timestamps."""

import asyncio
import itertools

import aiohttp
import pytest

from relaytree.model.sizing import compute_declared_descriptor
from relaytree.model.topology import Channel
from relaytree.node.ingest import channel_input, partial_uploads
from relaytree.node.ingest.mpegts import NULL_PACKET, Segment
from relaytree.node.ingest.stream_meter import StreamMeter
from relaytree.runtime.config import hash_token
from tests.node.ingest.test_mpegts import GOP, IDR_PICTURE, TABLES
from tests.node.ingest.test_publishing import get_payloads, origin
from tests.support.waiting import wait_until

__all__ = ["origin"]

TARGET = "/v1/channels/channel-1/stream.ts?token=publish-token"
CHANNEL = Channel("channel-1", origin=0, bitrate_kbps=3760, fps=25, keyframe_interval_s=1, keyframe_ratio=1)


@pytest.fixture
async def start_encoder(origin):
    tasks = []

    async def send_chunks(query, chunks):
        _, writer = await asyncio.open_connection("127.0.0.1", origin.port)
        writer.write(f"PUT {TARGET}{query} HTTP/1.1\r\nHost: origin\r\nContent-Length: 1000000000\r\n\r\n".encode())
        try:
            for chunk in itertools.chain(chunks, itertools.repeat(chunks[-1])):
                writer.write(TABLES + chunk)
                await asyncio.sleep(0.04)
        finally:
            writer.transport.abort()

    yield lambda query, *chunks: tasks.append(asyncio.create_task(send_chunks(query, chunks)))
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


async def test_backup_takes_over_from_an_encoder_that_sends_only_padding(origin, start_encoder):
    start_encoder("", IDR_PICTURE, NULL_PACKET)
    await wait_until(lambda: NULL_PACKET in b"".join(get_payloads(origin.data_plane)))
    start_encoder("&role=backup", IDR_PICTURE.replace(b"data", b"back"))
    await wait_until(lambda: b"back" in b"".join(get_payloads(origin.data_plane)), 5)


async def test_new_encoder_without_input_does_not_take_over(origin, start_encoder):
    start_encoder("&role=backup", IDR_PICTURE)
    await wait_until(lambda: get_payloads(origin.data_plane))
    start_encoder("", NULL_PACKET)
    await wait_until(lambda: len(get_payloads(origin.data_plane)) > 20)
    assert NULL_PACKET not in b"".join(get_payloads(origin.data_plane))


async def test_only_encoder_counts_as_absent_while_it_sends_padding(origin, start_encoder, monkeypatch):
    monkeypatch.setattr(channel_input, "PUBLISHER_IDLE_TIMEOUT_S", 1.0)
    start_encoder("", IDR_PICTURE, *[NULL_PACKET] * 75, IDR_PICTURE)
    await wait_until(lambda: get_payloads(origin.data_plane))
    await wait_until(lambda: not origin.data_plane.has_publisher)
    await wait_until(lambda: origin.data_plane.has_publisher)


async def put_part(origin, data, offset):
    headers = {"Content-Range": f"bytes {offset}-{offset + len(data) - 1}/*"}
    async with aiohttp.request("PUT", origin.url + TARGET, data=data, headers=headers) as response:
        return response.status


async def test_consecutive_ranges_are_one_stream_that_ends_when_idle(origin, monkeypatch):
    monkeypatch.setattr(partial_uploads, "PUBLISHER_IDLE_TIMEOUT_S", 3.0)
    data = GOP * 3
    async with aiohttp.request("PUT", origin.url + TARGET, data=TABLES) as response:
        assert response.status == 200
    for offset in range(len(TABLES), len(data), 1000):
        assert await put_part(origin, data[offset : offset + 1000], offset) == 200
        assert origin.data_plane.has_publisher
    await wait_until(lambda: not origin.data_plane.has_publisher)
    assert b"".join(get_payloads(origin.data_plane)).count(GOP.removeprefix(TABLES)) == 3


async def test_next_range_gets_the_error_of_its_stream(origin):
    assert await put_part(origin, GOP, 5000) == 200
    assert await put_part(origin, GOP, 0) == 200
    assert await put_part(origin, GOP, 5000 + len(GOP)) == 409


async def test_ranges_outlast_the_overlap_of_their_token_but_not_its_revocation(origin):
    assert await put_part(origin, GOP, 0) == 200
    origin.data_plane.rotate_credential("publish", hash_token("second"), 0.01)
    await asyncio.sleep(0.02)
    assert await put_part(origin, GOP, 0) == 401
    assert await put_part(origin, GOP, len(GOP)) == 200
    assert origin.data_plane.has_publisher
    origin.data_plane.rotate_credential("publish", hash_token("third"), 0)
    await wait_until(lambda: not origin.data_plane.has_publisher)
    assert [await put_part(origin, GOP, 2 * len(GOP)) for _ in range(2)] == [401, 401]


def list_descriptors(arrivals, is_padded):
    """`arrivals` has the timestamp and the arrival time of each picture."""
    meter, descriptors = StreamMeter(CHANNEL, compute_declared_descriptor(CHANNEL)), []
    payload = NULL_PACKET * 100 if is_padded else bytes(int(CHANNEL.frame_size_bytes))
    for index, (time_s, now_s) in enumerate(arrivals):
        meter.announce_segment(Segment(payload, index % 25 == 0, True, True, False, time_s, time_s), now_s)
        meter.record_frame(len(payload), index % 25 == 0, True, now_s)
        descriptors.append(meter.descriptor)
    return descriptors


@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize(("stall_s", "speed"), [(0.6, 1.3), (3, 2), (12, 1.2), (20, 1.5), (60, 4)])
def test_backlog_of_any_stall_is_no_growth(stall_s, speed, is_padded):
    times_s = [index / 25 for index in range(3000)]
    arrivals = [
        (time_s, max(time_s, 10 + stall_s + (time_s - 10) / speed) if time_s > 10 else time_s) for time_s in times_s
    ]
    assert len(set(list_descriptors(arrivals, is_padded))) == 1


@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize("step_s", [-5000, -0.04, 5000])
def test_timestamp_discontinuity_is_no_growth(step_s, is_padded):
    arrivals = [(6000 + index / 25 + step_s * (index > 260), index / 25) for index in range(1000)]
    assert len(set(list_descriptors(arrivals, is_padded))) == 1


@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize(("timestamp_fps", "pause_s"), [(50, 3600), (25, 0)], ids=["after_pause", "fast_clock"])
def test_doubled_frame_rate_is_growth(timestamp_fps, pause_s, is_padded):
    arrivals = [(index / timestamp_fps, index / 50 + pause_s * (index > 5)) for index in range(300)]
    descriptor = list_descriptors(arrivals, is_padded)[-1]
    assert descriptor.mean_kbps + 3 * descriptor.deviation_kbps > 1.8 * CHANNEL.bitrate_kbps
