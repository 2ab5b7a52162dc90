"""The audio track of a channel's fMP4, which the origin reads from frame headers and puts into its stamps (sans-I/O).

An edge derives the track from the stamps alone, so it does not matter which audio frames that edge has received.
"""

import re
from typing import NamedTuple

from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, get_payload
from relaytree.node.stamps import NO_AUDIO_TRACK, AudioTrack

_MIN_HEADER_BYTES = 7
_MAX_HEADER_BYTES = 48  # With AAC's program_config_element, or the additional bit stream information of E-AC-3.
_PADDED_HEADER_BYTES = 512  # That element ends with a comment of up to 255 bytes.
_AAC_SAMPLE_RATES = (96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350)
_MPEG_SAMPLE_RATES, _AC3_SAMPLE_RATES = (44100, 48000, 32000), (48000, 44100, 32000)
_MPEG_SYNC, _AC3_SYNC = re.compile(rb"\xff[\xe2-\xe5\xf2-\xf5\xfa-\xfd]"), re.compile(rb"\x0b\x77")
# By stream_type.
_SYNC_PATTERNS = {
    0x03: _MPEG_SYNC,
    0x04: _MPEG_SYNC,
    0x0F: re.compile(rb"\xff[\xf0\xf1\xf8\xf9]"),
    0x81: _AC3_SYNC,
    0x87: _AC3_SYNC,
}


class AudioFormat(NamedTuple):
    codec_name: str  # In libavcodec.
    sample_rate: int
    frame_sample_count: int
    configuration: int  # The bits of the header that give the profile and the channels.


def parse_audio_header(header: bytes) -> AudioFormat | None:
    """Return None unless `header` begins a frame of ADTS, of MPEG audio layer II or III, of AC-3 or of E-AC-3."""
    if len(header) < _MIN_HEADER_BYTES:
        return None
    if _SYNC_PATTERNS[0x0F].match(header):  # ISO/IEC 14496-3, 1.A.2.2.
        if (rate_index := header[2] >> 2 & 15) >= len(_AAC_SAMPLE_RATES):
            return None
        return AudioFormat("aac", _AAC_SAMPLE_RATES[rate_index], 1024, int.from_bytes(header[2:4]) & 0xC1C0)
    if _MPEG_SYNC.match(header):  # ISO/IEC 11172-3, 2.4.2.3.
        if (rate_index := header[2] >> 2 & 3) == 3 or header[2] >> 4 == 15:
            return None
        rate_shift, is_layer_3 = (2, 0, 1, 0)[header[1] >> 3 & 3], header[1] & 6 == 2
        sample_rate, sample_count = (
            _MPEG_SAMPLE_RATES[rate_index] >> rate_shift,
            1152 >> (is_layer_3 and rate_shift > 0),
        )
        return AudioFormat("mp3" if is_layer_3 else "mp2", sample_rate, sample_count, header[3] >> 6 == 3)
    if not _AC3_SYNC.match(header) or (rate_index := header[4] >> 6) == 3:  # ETSI TS 102 366, 4.3 and E.1.2.
        return None
    if header[5] >> 3 <= 8:
        return AudioFormat("ac3", _AC3_SAMPLE_RATES[rate_index], 1536, header[6] >> 5)
    if header[5] >> 3 > 16 or header[2] & 0x78:  # Only the first independent substream begins a frame.
        return None
    return AudioFormat("eac3", _AC3_SAMPLE_RATES[rate_index], 256 * (1, 2, 3, 6)[header[4] >> 4 & 3], header[4] & 15)


def is_mpeg_audio(header: bytes | None) -> bool:
    return header is not None and _MPEG_SYNC.match(header) is not None


def pad_audio_header(header: bytes) -> bytes:
    """Return a stand-in for the frame that begins with the valid `header`. Only E-AC-3 needs the exact size."""
    if not _AC3_SYNC.match(header) or header[5] >> 3 <= 8:
        return header.ljust(_PADDED_HEADER_BYTES, b"\0")
    size_bytes = 2 * ((int.from_bytes(header[2:4]) & 0x7FF) + 1)
    return header.ljust(size_bytes, b"\0")[:size_bytes]


def _lacks_channel_layout(header: bytes, audio_format: AudioFormat) -> bool:
    """AAC with channel_configuration 0 needs a program_config_element, which ffmpeg puts only into its first frame."""
    if audio_format.codec_name != "aac" or audio_format.configuration & 0x01C0:
        return False
    return int.from_bytes(header[7 if header[1] & 1 else 9 :][:1]) >> 5 != 5


class AudioTracker:
    """One channel's. It reads at most one header in each part."""

    def __init__(self) -> None:
        self._pid = self._stream_type = 0
        self._track = NO_AUDIO_TRACK  # Of the open segment.
        self._header: bytes | None = None  # The first one with the stream's present format.
        self._format: AudioFormat | None = None  # Of `_header`.
        self._former_header = b""  # The latest `_header`, also after a reset.
        self._sampled_format: AudioFormat | None = None  # Of the latest header.
        self._is_reset = self._is_sample_due = self._was_unknown = False

    @property
    def codec_name(self) -> str:
        """Empty until a header has been read."""
        return "" if self._format is None else self._format.codec_name

    def select_stream(self, pid: int, stream_type: int) -> None:
        if (pid, stream_type) != (self._pid, self._stream_type):
            self._pid, self._stream_type = pid, stream_type
            self.reset_format()

    def reset_format(self) -> None:
        """The next segment has the format of the next header."""
        self._header = self._format = self._sampled_format = None
        self._is_reset, self._is_sample_due = True, self._stream_type in _SYNC_PATTERNS

    def add_payload(self, payload: bytes) -> None:
        if not self._is_sample_due:
            return
        start_bytes, start_byte, index = payload[1::PACKET_SIZE], 0x40 | self._pid >> 8, -1
        while self._is_sample_due and (index := start_bytes.find(start_byte, index + 1)) >= 0:
            if payload[(offset := index * PACKET_SIZE) + 2] == self._pid & 0xFF:
                self._read_pes_packet(get_payload(payload[offset : offset + PACKET_SIZE]))

    def start_segment(self) -> AudioTrack:
        """Return the track for its stamp."""
        version, pid, header = self._track.version, self._pid, self._header
        self._is_sample_due = is_supported = self._stream_type in _SYNC_PATTERNS
        if self._is_reset:
            self._track = AudioTrack(version + 1, pid, header if is_supported else b"")
        elif self._track.header is None:
            self._track = AudioTrack(version, pid, header or b"")
        elif header is not None and header != self._track.header:
            self._track = AudioTrack(version + 1, pid, header)
        self._is_reset, self._was_unknown = False, self._track.header is None
        return self._track

    def start_part(self) -> AudioTrack | None:
        """Return the track for the stamp of a later part, if the segment's own stamp lacked the header."""
        self._is_sample_due = self._stream_type in _SYNC_PATTERNS
        if self._track.header is None and self._header is not None and not self._is_reset:
            self._track = AudioTrack(self._track.version, self._pid, self._header)
        return self._track if self._was_unknown and self._track.header else None

    def _read_pes_packet(self, packet: bytes) -> None:
        """Audio data can resemble a header. So a format must occur twice, except a first one at offset 0."""
        data = packet[9 + int.from_bytes(packet[8:9]) :]
        if (match := _SYNC_PATTERNS[self._stream_type].search(data)) is None:
            return
        header = data[match.start() : match.start() + _MAX_HEADER_BYTES]
        if (audio_format := parse_audio_header(header)) is None:
            return
        if _lacks_channel_layout(header, audio_format):
            header = self._former_header
            if parse_audio_header(header) != audio_format:
                return
        is_confirmed = audio_format == self._sampled_format or (self._format is None and not match.start())
        if is_confirmed and audio_format != self._format:
            self._header, self._former_header, self._format = header, header, audio_format
        self._sampled_format, self._is_sample_due = audio_format, audio_format != self._format
