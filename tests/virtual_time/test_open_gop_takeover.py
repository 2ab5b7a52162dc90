"""A player decodes a backup's open GOP after the pictures of the main encoder."""

import asyncio
import shutil
import subprocess

import pytest

from relaytree.node.ingest.broken_links import BrokenLinkMarker
from relaytree.node.ingest.mpegts_packets import create_packet
from tests.support.hls import sources
from tests.virtual_time.test_hls import simulate

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

H265_OPTIONS = "-c:v libx265 -x265-params open-gop=1:keyint=48:scenecut=0:bframes=2:b-adapt=0:log-level=none -b:v 200k"
MPEG2_OPTIONS = "-c:v mpeg2video -g 48 -bf 2 -sc_threshold 1000000000 -b:v 200k"


def decode_picture_hashes(data):
    options = "-threads 1 -i - -map 0:v -vsync passthrough -f framemd5 -"
    command = *sources.FFMPEG, *options.split()
    lines = subprocess.run(command, input=data, capture_output=True, check=True).stdout.splitlines()
    return [line.split()[-1] for line in lines if not line.startswith(b"#")]


async def watch_failover(session, clip_paths):
    data = bytearray()

    async def read_stream():
        url = sources.get_index_url(session.cluster, "edge-1", "news").replace("index.m3u8", "stream.ts")
        async with session.http.get(url) as response:
            async for chunk in response.content.iter_any():
                data.extend(chunk)

    encoder = session.publish(clip_paths[0])
    session.tasks.append(asyncio.create_task(read_stream()))
    await asyncio.sleep(0.7)
    session.publish(clip_paths[1], origin="origin-2")
    await asyncio.sleep(4.5)
    encoder.cancel()
    await asyncio.sleep(6)
    return bytes(data)


@pytest.mark.parametrize(
    "options",
    [
        H265_OPTIONS,
        pytest.param(MPEG2_OPTIONS, marks=pytest.mark.xfail(reason="K37", strict=True, raises=AssertionError)),
    ],
    ids=["h265", "mpeg2"],
)
def test_failover_into_an_open_gop_shows_no_wrong_picture(tmp_path, options):
    clip_paths = [
        sources.encode_clip(tmp_path / f"{name}.ts", 9, f"{options} -an -vf {name}", "160x96")
        for name in ("null", "negate")
    ]
    main_hashes, backup_hashes = (set(decode_picture_hashes(path.read_bytes())) for path in clip_paths)
    hashes = decode_picture_hashes(simulate(tmp_path, 1, watch_failover, clip_paths))
    if min(len(main_hashes.intersection(hashes)), len(backup_hashes.intersection(hashes))) < 50:
        pytest.fail("the viewer did not get both streams")
    assert sum(each not in main_hashes | backup_hashes for each in hashes) == 0


@pytest.mark.parametrize("split_offset", range(1, 14))
def test_each_cra_slice_becomes_a_bla_slice_wherever_its_packets_end(split_offset):
    def create_payloads(header):
        data, other_packet = (b"\0\0\x01" + header + b"\x01\x2a\x80") * 2, create_packet(0x200, 0, b"\0\0\x01\x2a\x01")
        return [create_packet(0x100, 0, part) + other_packet for part in (data[:split_offset], data[split_offset:])]

    marker = BrokenLinkMarker(0x100)
    assert list(map(marker.convert_payload, create_payloads(b"\x2a"))) == create_payloads(b"\x20")
