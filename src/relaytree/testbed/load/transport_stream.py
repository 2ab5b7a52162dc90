"""MPEG-TS that carries the test bed's payloads as H.264 pictures. An origin can cut it, but no decoder can play it."""

import itertools
import re
from collections.abc import AsyncIterable, AsyncIterator

from relaytree.client import Frame
from relaytree.node.ingest.mpegts_packets import PAYLOAD_SIZE, TICKS_PER_S, create_packet
from relaytree.node.output.hls.elementary_streams import read_pes_packets

_VIDEO_PID = 0x100
_TABLES = {0: "0000b00d0001c100000001f0002ab104b2", 0x1000: "0002b0120001c10000e100f0001be100f00015bd4d56"}
# A delimiter, an SPS and a PPS for 320x180, and the start of a slice.
_KEYFRAME_HEADERS = bytes.fromhex(
    "0000000109f0 000000016742c00cd901419f9f011000000300100000030320f142a480 0000000168cb83cb20 0000016588840bf2"
)
_PICTURE_HEADERS = bytes.fromhex("0000000109f0 00000001419a3815e0")
_HEADERS = re.compile(re.escape(_KEYFRAME_HEADERS) + b"|" + re.escape(_PICTURE_HEADERS))


async def encode_frames(frames: AsyncIterable[Frame], period_s: float) -> AsyncIterator[bytes]:
    counter, keyframe_count, frame_count = itertools.count(), 0, 0
    async for frame in frames:
        ticks = round(frame_count * period_s * TICKS_PER_S) % (1 << 33)
        timestamp = 0x21_0001_0001 | ticks >> 30 << 33 | (ticks >> 15 & 0x7FFF) << 17 | (ticks & 0x7FFF) << 1
        headers = _KEYFRAME_HEADERS if frame.is_keyframe else _PICTURE_HEADERS
        data = b"\0\0\1\xe0\0\0\x80\x80\x05" + timestamp.to_bytes(5) + headers + frame.payload
        tables = _TABLES.items() if frame.is_keyframe else ()
        packets = [
            create_packet(pid, keyframe_count, bytes.fromhex(text).ljust(PAYLOAD_SIZE, b"\xff"), True)
            for pid, text in tables
        ]
        packets += (
            create_packet(_VIDEO_PID, next(counter), data[offset : offset + PAYLOAD_SIZE], not offset)
            for offset in range(0, len(data), PAYLOAD_SIZE)
        )
        keyframe_count, frame_count = keyframe_count + frame.is_keyframe, frame_count + 1
        yield b"".join(packets)


def decode_payloads(part: bytes) -> list[bytes]:
    return [_HEADERS.sub(b"", packet.data, count=1) for packet in read_pes_packets(part, _VIDEO_PID)]
