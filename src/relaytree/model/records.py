"""The record format of the frames API."""

import struct
from enum import IntEnum

import msgspec

from relaytree.model.errors import InputError

RECORD_HEADER = struct.Struct("!BBIQQ")  # kind, flags, length, sequence, origin_time_us
KEYFRAME_FLAG = 1
MAX_FRAME_SIZE_BYTES = 4 << 20


class RecordKind(IntEnum):
    FRAME = 0
    GAP = 1
    END = 2
    KEEPALIVE = 3
    MOVE = 4  # Invites a steered viewer to resume through /v1/watch.
    LATE = 5  # The following frames exceed the delay bound, or no longer do.


def encode_record(kind: int, payload: bytes = b"", flags: int = 0, sequence: int = 0, origin_time_us: int = 0) -> bytes:
    return RECORD_HEADER.pack(kind, flags, len(payload), sequence, origin_time_us) + payload


class Record(msgspec.Struct, frozen=True, gc=False):
    kind: int
    flags: int
    sequence: int
    origin_time_us: int
    payload: bytes

    @property
    def is_keyframe(self) -> bool:
        return bool(self.flags & KEYFRAME_FLAG)


class GapPayload(msgspec.Struct, frozen=True, gc=False):
    """The JSON payload of a gap record. The payload of an end record is a `Refusal`."""

    last_sequence: int
    reason: str


class LatePayload(msgspec.Struct, frozen=True, gc=False):
    """The JSON payload of a late record."""

    is_late: bool
    delay_ms: int  # The age of the next frame, from its arrival at the origin.


class RecordSizeError(InputError):
    """A record header announces more than `MAX_FRAME_SIZE_BYTES`."""


class RecordParser:
    """Splits a byte stream into records, in time linear in its size for any chunking."""

    def __init__(self) -> None:
        self._chunks: list[bytes] = []
        self._missing_size_bytes = 0  # Until the next header or record is complete.

    @property
    def has_partial_record(self) -> bool:
        return bool(self._chunks)

    def parse_chunk(self, chunk: bytes) -> list[Record]:
        """Return the records that `chunk` completes. Raise `RecordSizeError` at an oversized header."""
        if self._chunks:
            self._chunks.append(chunk)
            self._missing_size_bytes -= len(chunk)
            if self._missing_size_bytes > 0:
                return []
            chunk = b"".join(self._chunks)
            self._chunks = []
        records = []
        offset, chunk_size, header_size = 0, len(chunk), RECORD_HEADER.size
        while offset < chunk_size:
            end = payload_offset = offset + header_size
            if end <= chunk_size:
                kind, flags, length, sequence, origin_time_us = RECORD_HEADER.unpack_from(chunk, offset)
                if length > MAX_FRAME_SIZE_BYTES:
                    raise RecordSizeError(f"a record has length={length}; the limit is {MAX_FRAME_SIZE_BYTES} bytes")
                end += length
            if end > chunk_size:
                self._chunks = [chunk[offset:]]
                self._missing_size_bytes = end - chunk_size
                break
            records.append(Record(kind, flags, sequence, origin_time_us, chunk[payload_offset:end]))
            offset = end
        return records
