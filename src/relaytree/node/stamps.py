"""The HLS numbers that an origin appends to the first frame of each part, so that every edge cuts alike.

A *stamped* frame has the record kind `STAMPED_KIND`. Its payload ends with the stamp in MessagePack, and that stamp's
size in two bytes. Relays treat it like any frame. Viewers of records or MPEG-TS get it without the stamp.
"""

import msgspec

from relaytree.model.records import RECORD_HEADER, RecordKind
from relaytree.node.interface import RECORD_OFFSET, Buffer

STAMPED_KIND = 0x80
STAMPED_FLAG = STAMPED_KIND << 8  # In the `flags` of `DataPlane.publish_frame`.
# A segment of 2 s has ten short parts, or five long ones, at 25, 29.97, 30, 50, 59.94 and 60 frames/s.
# Radio and slow video need the long ones: ffmpeg puts up to 0.35 s of audio into one PES packet.
SHORT_PART_TARGET_US, LONG_PART_TARGET_US = 210_000, 410_000
MAX_SEGMENT_EXCESS_S = 0.49  # A duration, rounded to an integer, must not exceed the target duration.
MIN_SEGMENT_COUNT = 3  # Chromium's player rejects a shorter live playlist.
KEYFRAME_START_BYTES = 10 * 188  # Its tables and parameter sets, which a playlist needs before the media.
PAYLOAD_OFFSET = RECORD_OFFSET + RECORD_HEADER.size
MIN_TARGET_DURATION_S, MAX_TARGET_DURATION_S = 2, 6
_SIZE_BYTES = 2


class Rendition(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The attributes of a variant stream. Those that are unknown or do not apply are empty or 0."""

    channel: int
    codecs: str
    width: int
    height: int
    peak_kbps: int
    mean_kbps: int


class AudioTrack(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The audio of a segment's fMP4. A later stamp with the same `version` can only supply a missing `header`."""

    version: int
    pid: int
    header: bytes | None  # The start of a frame. Empty without audio, and None before a timeline's first audio frame.


NO_AUDIO_TRACK = AudioTrack(0, 0, b"")


class Stamp(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    segment_index: int
    part_index: int
    discontinuity_index: int
    time_us: int  # A Unix time that advances with the media, within one `discontinuity_index`.
    audio: AudioTrack | None = None  # In a later part, only if the segment's first stamp lacked the header.
    # The remaining fields are set only in the first part of a segment.
    target_duration_s: int = 0
    part_target_us: int = 0
    is_discontinuity: bool = False  # It is the channel's first segment with its `discontinuity_index`.
    renditions: tuple[Rendition, ...] = ()  # Of the channel's program, with the channel itself.
    # In an audio-only rendition: the recent segments in which the program's video begins without a keyframe.
    dependent_indexes: tuple[int, ...] = ()


# For the first frame of another publisher, if it begins no part. The frames until the next stamp belong to none.
END_STAMP = Stamp(0, -1, 0, 0)
_decoder = msgspec.msgpack.Decoder(Stamp)


def select_target_duration_s(keyframe_interval_s: float) -> int:
    return min(max(round(keyframe_interval_s), MIN_TARGET_DURATION_S), MAX_TARGET_DURATION_S)


def compute_history_timeout_s(keyframe_interval_s: float) -> float:
    """After this long, the segments that a cold edge has requested from the origin have left its playlist."""
    return MIN_SEGMENT_COUNT * select_target_duration_s(keyframe_interval_s)


def encode_stamp(stamp: Stamp) -> bytes:
    """Return the suffix of the payload."""
    fields = msgspec.structs.astuple(stamp)[: 5 if stamp.audio else 4] if stamp.part_index else stamp
    data = msgspec.msgpack.encode(fields)
    return data + len(data).to_bytes(_SIZE_BYTES)


def _find_payload_end(frame: Buffer) -> int:
    return len(frame) - _SIZE_BYTES - int.from_bytes(frame[-_SIZE_BYTES:])


def split_frame(frame: Buffer) -> tuple[Buffer, Stamp | None]:
    """Return the publisher's payload, and the stamp."""
    if not frame[RECORD_OFFSET]:
        return frame[PAYLOAD_OFFSET:], None
    end = _find_payload_end(frame)
    return frame[PAYLOAD_OFFSET:end], _decoder.decode(frame[end:-_SIZE_BYTES])


def remove_stamp(record: Buffer) -> bytes:
    """Return the record as the publisher sent it. Requires that its kind is not 0."""
    end, (_, flags, _, sequence, origin_time_us) = _find_payload_end(record), RECORD_HEADER.unpack_from(record)
    header = RECORD_HEADER.pack(RecordKind.FRAME, flags, end - RECORD_HEADER.size, sequence, origin_time_us)
    return b"".join((header, memoryview(record)[RECORD_HEADER.size : end]))
