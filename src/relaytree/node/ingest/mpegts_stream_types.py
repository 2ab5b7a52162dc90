"""What an entry of a PMT carries (ISO/IEC 13818-1, table 2-34; ETSI EN 300 468, table 12; SMPTE's registrations)."""

import enum

AV1_CODEC = 0x100  # It has no stream_type of its own.


class StreamKind(enum.IntEnum):
    """In the order of preference for the reference stream."""

    VIDEO = 0
    AUDIO = 1
    UNKNOWN = 2
    DATA = 3  # Cues, subtitles and metadata, which continue while the program has stopped.


_KIND_BY_STREAM_TYPE = (
    dict.fromkeys([0x01, 0x02, 0x10, 0x1B, 0x21, 0x24, 0x32, 0x33, 0x35, 0xD1, 0xEA], StreamKind.VIDEO)
    | dict.fromkeys([0x03, 0x04, 0x0F, 0x11, 0x1C, 0x2D, 0x81, 0x87], StreamKind.AUDIO)
    | dict.fromkeys([0x05, *range(0x0A, 0x0E), *range(0x15, 0x1A), 0x86], StreamKind.DATA)
)
_KIND_BY_DESCRIPTOR_TAG = dict.fromkeys([0x6A, 0x7A, 0x7B, 0x7C], StreamKind.AUDIO) | dict.fromkeys(
    [0x45, 0x46, 0x56, 0x59], StreamKind.DATA
)
_KIND_BY_REGISTRATION = (
    dict.fromkeys([b"AV01", b"AV1G", b"VP09", b"VC-1", b"drac"], StreamKind.VIDEO)
    | dict.fromkeys([b"AC-3", b"EAC3", b"AC-4", b"DTS1", b"DTS2", b"DTS3", b"Opus", b"BSSD"], StreamKind.AUDIO)
    | dict.fromkeys([b"CUEI", b"ID3 ", b"KLVA", b"VANC"], StreamKind.DATA)
)
_REGISTRATION_TAG = 0x05
# DVB signals AC-3 and E-AC-3 by a descriptor. Their codec is the stream_type that ATSC gives them.
_CODEC_BY_DESCRIPTOR_TAG, _CODEC_BY_REGISTRATION = {0x6A: 0x81, 0x7A: 0x87}, {b"AC-3": 0x81, b"EAC3": 0x87}


def identify_stream(stream_type: int, descriptors: bytes) -> tuple[StreamKind, int]:
    """Return the kind and the codec, which is a stream_type or `AV1_CODEC`."""
    kind, codec, offset = _KIND_BY_STREAM_TYPE.get(stream_type), stream_type, 0
    while kind is None and offset + 2 <= len(descriptors):
        tag, identifier = descriptors[offset], descriptors[offset + 2 : offset + 6]
        if tag == _REGISTRATION_TAG and identifier == b"AV01":
            return StreamKind.VIDEO, AV1_CODEC
        if tag == _REGISTRATION_TAG:
            kind, codec = _KIND_BY_REGISTRATION.get(identifier), _CODEC_BY_REGISTRATION.get(identifier, stream_type)
        else:
            kind, codec = _KIND_BY_DESCRIPTOR_TAG.get(tag), _CODEC_BY_DESCRIPTOR_TAG.get(tag, stream_type)
        offset += 2 + descriptors[offset + 1]
    while codec != stream_type and offset + 2 <= len(descriptors):  # E-AC-3 can also be registered as AC-3.
        codec = _CODEC_BY_DESCRIPTOR_TAG.get(descriptors[offset], codec)
        offset += 2 + descriptors[offset + 1]
    return StreamKind.UNKNOWN if kind is None else kind, codec


def identify_pes_packet(payload: bytes) -> StreamKind:
    """Return the kind that the stream_id gives."""
    if b"\0\0\1\xe0" <= payload[:4] <= b"\0\0\1\xef":
        return StreamKind.VIDEO
    return StreamKind.AUDIO if b"\0\0\1\xc0" <= payload[:4] <= b"\0\0\1\xdf" else StreamKind.UNKNOWN
