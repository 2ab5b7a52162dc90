"""The CODECS (RFC 6381) and the RESOLUTION of a variant stream, from the tables and the SPS of a keyframe."""

import functools
import re
from collections.abc import Callable
from typing import NamedTuple

from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, get_payload, read_pid, split_packets
from relaytree.node.ingest.mpegts_programs import ProgramMap, Stream
from relaytree.node.ingest.mpegts_stream_types import StreamKind
from relaytree.node.ingest.mpegts_tables import TableVersions

_MAX_HEADER_BYTES = 24 * PACKET_SIZE
MP2_CODEC, _MP3_CODEC = "mp4a.40.33", "mp4a.40.34"
_AUDIO_CODECS = {0x03: _MP3_CODEC, 0x04: _MP3_CODEC, 0x0F: "mp4a.40.2", 0x81: "ac-3", 0x87: "ec-3"}
_H264_CHROMA_PROFILES = frozenset({44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244})
# By chroma_format_idc: the luma samples in one unit of a cropping offset, horizontally and vertically.
_CROP_UNITS = {0: (1, 1), 1: (2, 2), 2: (2, 1), 3: (1, 1)}


class MediaDescription(NamedTuple):
    codecs: str  # Empty if any is unknown, because a player takes the list for complete.
    width: int
    height: int
    audio_stream: tuple[int, int] = (0, 0)  # The PID and the stream_type of the first one.
    is_audio_only: bool = False

    def get_codecs(self, audio_codec_name: str) -> str:
        """`audio_codec_name` is from a frame of the first audio stream. A PMT does not tell MP2 from MP3."""
        return self.codecs.replace(_MP3_CODEC, MP2_CODEC) if audio_codec_name == "mp2" else self.codecs


class _BitReader:
    """Raises `ValueError` at the end of `unit`."""

    def __init__(self, unit: bytes) -> None:
        data = unit.replace(b"\0\0\3", b"\0\0")
        self._bits, self._offset = f"{int.from_bytes(data):0{8 * len(data)}b}", 0

    def read_bits(self, count: int) -> int:
        self._offset += count
        return int(self._bits[self._offset - count : self._offset], 2) if count else 0

    def read_golomb(self) -> int:
        return self.read_bits(2 * (self._bits.index("1", self._offset) - self._offset) + 1) - 1

    def skip_golombs(self, count: int) -> None:
        for _ in range(count):
            self.read_golomb()

    def read_cropped_size(self, width: int, height: int, chroma_format: int, field_count: int = 1) -> tuple[int, int]:
        if self.read_bits(1):
            horizontal_unit, vertical_unit = _CROP_UNITS.get(chroma_format, (1, 1))
            width -= horizontal_unit * (self.read_golomb() + self.read_golomb())
            height -= vertical_unit * field_count * (self.read_golomb() + self.read_golomb())
        if not (0 < width < 1 << 16 and 0 < height < 1 << 16):
            raise ValueError(f"the picture size is {width}x{height}")
        return width, height


def _skip_scaling_list(reader: _BitReader, size: int) -> None:
    scale = 8
    for _ in range(size):
        code = reader.read_golomb()
        if not (scale := (scale + ((code + 1) // 2 if code % 2 else -code // 2)) % 256):
            return


def _parse_h264_sps(unit: bytes) -> MediaDescription:
    """ITU-T H.264, 7.3.2.1.1."""
    reader, chroma_format = _BitReader(unit), 1
    profile_and_level = reader.read_bits(24)
    reader.skip_golombs(1)
    if profile_and_level >> 16 in _H264_CHROMA_PROFILES:
        chroma_format = reader.read_golomb()
        reader.read_bits(chroma_format == 3)
        reader.skip_golombs(2)
        if reader.read_bits(2) & 1:
            for index in range(12 if chroma_format == 3 else 8):
                if reader.read_bits(1):
                    _skip_scaling_list(reader, 16 if index < 6 else 64)
    reader.skip_golombs(1)
    if (order_count_type := reader.read_golomb()) == 0:
        reader.skip_golombs(1)
    elif order_count_type == 1:
        reader.read_bits(1)
        reader.skip_golombs(2)
        reader.skip_golombs(reader.read_golomb())
    reader.skip_golombs(1)
    reader.read_bits(1)
    width, height = 16 * (reader.read_golomb() + 1), 16 * (reader.read_golomb() + 1)
    field_count = 2 - reader.read_bits(1)
    reader.read_bits(field_count)
    size = reader.read_cropped_size(width, field_count * height, chroma_format, field_count)
    return MediaDescription(f"avc1.{profile_and_level:06x}", *size)


def _parse_h265_sps(unit: bytes) -> MediaDescription:
    """ITU-T H.265, 7.3.2.2.1; ISO/IEC 14496-15, annex E."""
    reader = _BitReader(unit)
    sub_layer_count = reader.read_bits(8) >> 1 & 7
    space, tier, profile = ("", "A", "B", "C")[reader.read_bits(2)], "LH"[reader.read_bits(1)], reader.read_bits(5)
    compatibility = int(f"{reader.read_bits(32):032b}"[::-1], 2)
    constraints = "".join(f".{value:X}" for value in reader.read_bits(48).to_bytes(6).rstrip(b"\0"))
    codec = f"hvc1.{space}{profile}.{compatibility:X}.{tier}{reader.read_bits(8)}{constraints}"
    presence_flags = [reader.read_bits(2) for _ in range(8 if sub_layer_count else 0)][:sub_layer_count]
    reader.read_bits(sum(88 * (flags >> 1) + 8 * (flags & 1) for flags in presence_flags))
    reader.skip_golombs(1)
    chroma_format = reader.read_golomb()
    reader.read_bits(chroma_format == 3)
    return MediaDescription(codec, *reader.read_cropped_size(reader.read_golomb(), reader.read_golomb(), chroma_format))


# By stream_type: the pattern of an SPS without its NAL unit header, and its parser.
_VIDEO_SYNTAXES: dict[int, tuple[re.Pattern[bytes], Callable[[bytes], MediaDescription]]] = {
    0x1B: (re.compile(rb"\0\0\x01[\x27\x47\x67](.+?)\0\0\x01", re.DOTALL), functools.lru_cache(_parse_h264_sps)),
    0x24: (re.compile(rb"\0\0\x01\x42\x01(.+?)\0\0\x01", re.DOTALL), functools.lru_cache(_parse_h265_sps)),
}


def read_media_streams(payload: bytes) -> list[Stream]:
    """`payload` begins with the PAT and the PMT."""
    programs = ProgramMap(TableVersions())
    for offset in range(0, min(len(payload), _MAX_HEADER_BYTES), PACKET_SIZE):
        packet = payload[offset : offset + PACKET_SIZE]
        if (table := programs.tables.get(read_pid(packet))) is None:
            break
        programs.add_packet(table, packet, 0.0)
    return programs.media_streams


def describe_keyframe(payload: bytes) -> MediaDescription:
    """`payload` begins with the PAT and the PMT."""
    streams, packets = read_media_streams(payload), split_packets(payload[:_MAX_HEADER_BYTES])
    audio_streams = [(stream.pid, stream.codec) for stream in streams if stream.kind is StreamKind.AUDIO]
    codecs = [_AUDIO_CODECS.get(stream_type, "") for _, stream_type in audio_streams]
    video = MediaDescription("", 0, 0)
    if streams and streams[0].is_video:
        headers = b"".join(get_payload(packet) for packet in packets if read_pid(packet) == streams[0].pid)
        video = _describe_video(streams[0].codec, headers)
        codecs.insert(0, video.codecs)
    codecs_text = ",".join(dict.fromkeys(codecs)) if all(codecs) else ""
    is_audio_only = bool(audio_streams) and not streams[0].is_video
    return MediaDescription(codecs_text, video.width, video.height, (*audio_streams, (0, 0))[0], is_audio_only)


def _describe_video(stream_type: int, headers: bytes) -> MediaDescription:
    if stream_type in _VIDEO_SYNTAXES:
        pattern, parse_sps = _VIDEO_SYNTAXES[stream_type]
        try:
            if match := pattern.search(headers):
                return parse_sps(match[1])
        except ValueError:  # The stream is carried regardless, as it is for viewers of MPEG-TS.
            pass
    return MediaDescription("", 0, 0)
