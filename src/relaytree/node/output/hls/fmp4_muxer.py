"""Converts MPEG-TS parts to fragmented MP4 with libavformat's muxer. See journal/hls-fmp4.md.

A fragment has the first video and the first audio stream, on the timeline of the dates. It depends only on its part and
on the audio frame that the previous part left incomplete, so every edge produces the same bytes.
"""

import bisect
import io
import itertools
from collections.abc import Iterator
from fractions import Fraction
from typing import NamedTuple

import av
from av.bitstream import BitStreamFilterContext

from relaytree.node.ingest.mpegts_packets import TICKS_PER_S
from relaytree.node.output.hls.elementary_streams import PesPacket, extract_parameter_sets, read_pes_packets

ERRORS = (av.FFmpegError, ValueError)  # For damaged media, or a codec that MP4 cannot carry.
_TIMESTAMP_PERIOD = 1 << 33
_TIME_BASE = Fraction(1, TICKS_PER_S)
_MUXER_OPTIONS = {
    "movflags": "frag_custom+delay_moov+default_base_moof+frag_discont+skip_trailer",
    "fflags": "+bitexact",
    "avoid_negative_ts": "disabled",
    "use_editlist": "0",
    "write_btrt": "0",
}
_AUDIO_SYNC_BYTES = b"\xff", b"\x0b"  # Of AAC and MP3, and of AC-3.
_AC3_FRAME_SIZE = 1536  # libavformat reports none.


class _Sample(NamedTuple):
    data: bytes
    presentation_time: int
    decoding_time: int
    duration: int
    is_keyframe: bool


class Muxer:
    """For the parts that share one initialization section."""

    def __init__(self, media: bytes) -> None:
        """`media` begins with a keyframe."""
        self._source = av.open(io.BytesIO(media), format="mpegts", options={"skip_frame": "nokey"})
        streams = self._source.streams
        self._video = next(iter(streams.video), None)
        self._audio = next((stream for stream in streams.audio[:1] if stream.cctx.sample_rate), None)
        self._first_audio_samples = self._split_audio(self._read_audio(media), 0)[:1]
        pictures = [] if self._video is None else _merge_packets(read_pes_packets(media, self._video.id))
        self._first_video_samples = [_Sample(picture.data, 0, 0, 1, True) for picture in pictures[:1]]
        self._audio = self._audio if self._first_audio_samples else None
        self.lacks_audio = bool(streams.audio) and self._audio is None  # The PMT lists it, but `media` has no frame.

    def create_initialization(self) -> bytes:
        """The muxer reads the configuration of AAC and AC-3 from a frame."""
        audio_samples = [_Sample(sample.data, 0, 0, 1, True) for sample in self._first_audio_samples]
        return self._mux_samples(self._first_video_samples, audio_samples, 1)[0]

    def needs_previous_part(self, part: bytes) -> bool:
        return any(
            packet.decoding_time is None or not packet.data.startswith(_AUDIO_SYNC_BYTES)
            for packet in self._read_audio(part)[:1]
        )

    def create_fragment(
        self, part: bytes, previous_part: bytes, time_us: int, duration_us: int, is_keyframe: bool, number: int
    ) -> bytes:
        """`time_us` is the date of the first picture. `number` rises from part to part."""
        pictures = [] if self._video is None else _merge_packets(read_pes_packets(part, self._video.id))
        audio_packets, previous_packets = self._read_audio(part), self._read_audio(previous_part)
        times = (packet.decoding_time for packet in (*pictures, *audio_packets) if packet.decoding_time is not None)
        if (first_time := next(times, None)) is None:
            raise ValueError("the part has no timestamp")
        start_time, end_time = (value * TICKS_PER_S // 10**6 for value in (time_us, time_us + duration_us))

        def convert_time(time: int | None) -> int:
            assert time is not None
            return (
                start_time + (time - first_time + _TIMESTAMP_PERIOD // 2) % _TIMESTAMP_PERIOD - _TIMESTAMP_PERIOD // 2
            )

        decoding_times = [*(convert_time(picture.decoding_time) for picture in pictures), end_time]
        video_samples = [
            _Sample(
                picture.data,
                convert_time(picture.presentation_time),
                time,
                max(end - time, 1),
                is_keyframe and time == start_time,
            )
            for picture, (time, end) in zip(pictures, itertools.pairwise(decoding_times), strict=True)
        ]
        previous_size = sum(len(packet.data) for packet in previous_packets)
        audio_samples = [
            _Sample(sample.data, time := convert_time(sample.decoding_time), time, sample.duration, True)
            for sample in self._split_audio(previous_packets + audio_packets, previous_size)
        ]
        return self._mux_samples(video_samples, audio_samples, number)[1]

    def _read_audio(self, media: bytes) -> list[PesPacket]:
        return read_pes_packets(media, self._audio.id) if self._audio is not None and media else []

    def _split_audio(self, packets: list[PesPacket], skipped_size: int) -> list[_Sample]:
        """Return the complete frames that end after `skipped_size` bytes.

        A packet's timestamp is that of the first frame that begins in it.
        """
        if self._audio is None or not (packets := list(itertools.dropwhile(lambda packet: not packet.data, packets))):
            return []
        context = self._audio.cctx
        duration = (context.frame_size or _AC3_FRAME_SIZE) * TICKS_PER_S / context.sample_rate
        offsets = [0, *itertools.accumulate(len(packet.data) for packet in packets)]
        samples, offset, packet_index, time = [], 0, -1, None
        for frame in _parse_frames(context.name, b"".join(packet.data for packet in packets)):
            if (index := bisect.bisect_right(offsets, offset) - 1) != packet_index and index < len(packets):
                packet_index, packet_time = index, packets[index].decoding_time
                time = time if packet_time is None else float(packet_time)
            offset += len(frame)
            if time is not None and frame.startswith(_AUDIO_SYNC_BYTES):
                if skipped_size < offset <= offsets[-1]:
                    samples.append(_Sample(frame, round(time), round(time), round(duration), True))
                time += duration
        return samples

    def _mux_samples(
        self, video_samples: list[_Sample], audio_samples: list[_Sample], number: int
    ) -> tuple[bytes, bytes]:
        """Return the initialization section and the fragment."""
        file = io.BytesIO()
        with av.open(file, "w", format="mp4", options=_MUXER_OPTIONS | {"fragment_index": str(number)}) as output:
            packets = []
            if self._video is not None:
                video = output.add_stream_from_template(self._video, opaque=True)
                video.time_base, context = _TIME_BASE, video.cctx
                context.extradata = extract_parameter_sets(context.extradata or b"")  # Without SEI, which varies.
                if context.name == "hevc":
                    context.codec_tag = "hvc1"  # Apple devices refuse the default, hev1.
                packets += [_create_packet(video, sample) for sample in video_samples]
            if self._audio is not None and audio_samples:
                audio = output.add_stream_from_template(self._audio, opaque=True)
                audio.cctx.bit_rate = 0  # The estimate depends on the segment that an edge has probed.
                audio_packets = [_create_packet(audio, sample) for sample in audio_samples]
                if self._audio.cctx.name == "aac":
                    bitstream_filter = BitStreamFilterContext("aac_adtstoasc", self._audio)
                    audio_packets = [result for packet in audio_packets for result in bitstream_filter.filter(packet)]
                for packet in audio_packets:
                    packet.stream, packet.time_base = audio, _TIME_BASE
                packets += audio_packets
            output.mux(packets)
        data, offset = file.getvalue(), 0
        for _ in ("ftyp", "moov"):
            offset += int.from_bytes(data[offset : offset + 4])
        if data[offset + 4 : offset + 8] != b"moof":
            raise ValueError("the muxer wrote no fragment")
        return data[:offset], data[offset:]


def _merge_packets(packets: list[PesPacket]) -> list[PesPacket]:
    """Join each packet without a timestamp to the picture that it continues."""
    pictures: list[PesPacket] = []
    for packet in packets:
        if packet.decoding_time is not None:
            pictures.append(packet)
        elif pictures:
            pictures[-1] = pictures[-1]._replace(data=pictures[-1].data + packet.data)
    return pictures


def _parse_frames(codec_name: str, data: bytes) -> Iterator[bytes]:
    """The frames cover `data` without holes, up to the last complete one. Those after it end beyond `data`."""
    parser = av.CodecContext.create(codec_name, "r")
    frames = [bytes(packet) for packet in parser.parse(data)]
    yield from frames
    # AC-3's parser completes a frame only at the header of the next one.
    yield from map(bytes, parser.parse(frames[-1] if frames else data))


def _create_packet(stream: av.stream.Stream, sample: _Sample) -> "av.Packet[av.stream.Stream]":
    packet: av.Packet[av.stream.Stream] = av.Packet(sample.data)
    packet.stream, packet.time_base, packet.is_keyframe = stream, _TIME_BASE, sample.is_keyframe
    packet.pts, packet.dts, packet.duration = sample.presentation_time, sample.decoding_time, sample.duration
    return packet
