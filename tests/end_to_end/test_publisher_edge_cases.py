"""Publishers whose channel is removed, or whose source has an outage."""

import asyncio
import shutil
import subprocess
from collections.abc import AsyncIterator
from contextlib import suppress

import aiohttp
import pytest

from relaytree.client import Client, Frame, RequestError
from tests.support.operator import Operator

PACKET_SIZE = 188
FPS = 25
# The first three bytes of a packet that starts a PES packet, with ffmpeg's default PIDs.
VIDEO_START, AUDIO_START = b"\x47\x41\x00", b"\x47\x41\x01"
SPS_START_CODE = b"\x00\x00\x01\x67"


def split_packets(data: bytes) -> list[bytes]:
    return [data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE)]


@pytest.mark.parametrize("connects_first", [True, False])
async def test_frames_of_a_removed_channel_are_not_confirmed(cluster, tmp_path, connects_first) -> None:
    channel, operator = cluster.topology.channels[-1], Operator("--state-directory", tmp_path / "cluster")
    await operator.run_command("export", tmp_path / "export")
    channels_path = tmp_path / "export" / "channels.csv"
    channels_path.write_text("".join(channels_path.read_text().splitlines(keepends=True)[:-1]))

    async def generate_frames() -> AsyncIterator[Frame]:
        yield Frame(bytes(200), is_keyframe=True)
        if connects_first:
            await asyncio.shield(operator.run_command("apply", tmp_path / "export"))
        for _ in range(5 * FPS):
            yield Frame(bytes(200), is_keyframe=True)
            await asyncio.sleep(1 / FPS)

    if not connects_first:
        await operator.run_command("apply", tmp_path / "export")
        await asyncio.sleep(1)
    origin_url = cluster.urls[cluster.topology.nodes[channel.origin].name]
    async with Client(cluster.tokens["publish"]) as client:
        with pytest.raises(RequestError):
            await client.publish(origin_url, channel.name, generate_frames())


@pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")
@pytest.mark.parametrize("outage_s", [6, 4])
async def test_transport_stream_begins_at_a_video_keyframe_after_a_source_outage(cluster, outage_s) -> None:
    command = f"ffmpeg -nostdin -f lavfi -i testsrc2=size=320x180:rate={FPS} -f lavfi -i anoisesrc=seed=1 -t 8"
    command += f" -c:v libx264 -preset ultrafast -g {2 * FPS} -b:v 200k -c:a aac -f mpegts -"
    packets = split_packets(subprocess.run(command.split(), check=True, capture_output=True).stdout)
    channel, has_resumed = cluster.topology.channels[0], asyncio.Event()

    async def generate_body() -> AsyncIterator[bytes]:
        """The source stops before an audio packet, early in the second GOP."""
        picture_count = 0
        for packet in packets:
            if packet.startswith(VIDEO_START):
                picture_count += 1
                await asyncio.sleep(1 / FPS)
            elif packet.startswith(AUDIO_START) and picture_count > 2 * FPS + 2 and not has_resumed.is_set():
                await asyncio.sleep(outage_s)
                has_resumed.set()
            yield packet

    def get_url(node: str, role: str) -> str:
        return f"{cluster.urls[node]}/v1/channels/{channel.name}/stream.ts?token={cluster.tokens[role]}"

    async with aiohttp.ClientSession() as session:
        origin = cluster.topology.nodes[channel.origin].name
        publication = asyncio.ensure_future(session.put(get_url(origin, "publish"), data=generate_body()))
        await asyncio.wait_for(has_resumed.wait(), 30)
        await asyncio.sleep(0.5)
        async with session.get(get_url("chicago-001", "view"), raise_for_status=True) as response:
            while not (packet := await response.content.readexactly(PACKET_SIZE)).startswith(VIDEO_START):
                pass
        publication.cancel()
        with suppress(asyncio.CancelledError):
            await publication
    assert SPS_START_CODE in packet, "the first picture of the response is not a keyframe"
