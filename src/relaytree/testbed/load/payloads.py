"""Frame payloads: the frame number and the channel, then pseudo-random bytes that differ from frame to frame."""

import random
import struct
from functools import cache

from relaytree.model.records import MAX_FRAME_SIZE_BYTES

_PREFIX = struct.Struct("<IH")  # frame_number, channel
_OFFSET_COUNT = 65_521  # A prime.


@cache
def _get_random_bytes() -> memoryview:
    return memoryview(random.Random(0).randbytes(MAX_FRAME_SIZE_BYTES + _OFFSET_COUNT))


def create_payload(channel: int, frame_number: int, size_bytes: int) -> bytes:
    """Return `size_bytes` bytes, or the 6-byte prefix if that is longer."""
    offset = (frame_number * 7919 + channel * 104_729) % _OFFSET_COUNT
    return (
        _PREFIX.pack(frame_number, channel) + _get_random_bytes()[offset : offset + max(0, size_bytes - _PREFIX.size)]
    )


def get_frame_number(payload: bytes) -> int:
    return int.from_bytes(payload[:4], "little")
