"""The record format of the frames API."""

import struct
from enum import IntEnum

RECORD_HEADER = struct.Struct("!BBIQQ")  # kind, flags, length, sequence, origin_time_us
KEYFRAME_FLAG = 1
MAX_FRAME_SIZE_BYTES = 4 << 20


class RecordKind(IntEnum):
    FRAME = 0
    GAP = 1
    END = 2
    KEEPALIVE = 3


def encode_record(kind: int, payload: bytes = b"", flags: int = 0, sequence: int = 0, origin_time_us: int = 0) -> bytes:
    return RECORD_HEADER.pack(kind, flags, len(payload), sequence, origin_time_us) + payload
