"""Converts MPEG-TS parts to fragmented MP4 with libavformat's muxer. See journal/hls-fmp4.md.

A fragment has the first video and the first audio stream, on the timeline of the dates. It depends only on its part, on
the stamps and on the audio frame that earlier parts left incomplete, so every edge produces the same bytes.
"""

import bisect
import io
import itertools
import re
from collections.abc import Iterator
from fractions import Fraction
from typing import NamedTuple

import av
from av.bitstream import BitStreamFilterContext

from relaytree.node.ingest.audio_headers import AudioFormat, pad_audio_header, parse_audio_header
from relaytree.node.ingest.mpegts_keyframes import has_first_slice
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, TICKS_PER_S, read_pid, split_packets
from relaytree.node.output.hls.elementary_streams import PesPacket, extract_parameter_sets, read_pes_packets
from relaytree.node.output.hls.window import extract_tables
from relaytree.node.stamps import AudioTrack

_TIMESTAMP_PERIOD = 1 << 33
_TIME_BASE = Fraction(1, TICKS_PER_S)
_MUXER_OPTIONS = {
    "movflags": "frag_custom+delay_moov+default_base_moof+frag_discont+skip_trailer",
    "fflags": "+bitexact",
    "avoid_negative_ts": "disabled",
    "use_editlist": "0",
    "write_btrt": "0",
}
_STREAM_TYPES = {"h264": 0x1B, "hevc": 0x24}
_AUDIO_SYNC_BYTE = re.compile(rb"[\xff\x0b]")  # Of AAC and MPEG audio, and of AC-3.


class _Sample(NamedTuple):
    data: bytes
    presentation_time: int
    decoding_time: int
    duration: int
    is_keyframe: bool


class Muxer:
    """For the parts that share one initialization section."""

    def __init__(self, keyframe_part: bytes, audio_track: AudioTrack) -> None:
        """libavformat probes only the stream of the keyframe, so no other stream affects the result."""
        tables = extract_tables(keyframe_part)
        pid = read_pid(keyframe_part[len(tables) : len(tables) + PACKET_SIZE])
        self._video, self._audio, self._audio_pid = None, None, audio_track.pid
        video_samples, audio_samples = [], []
        if pid != audio_track.pid:
            media = tables + b"".join(packet for packet in split_packets(keyframe_part) if read_pid(packet) == pid)
            self._source = av.open(io.BytesIO(media), format="mpegts")
            self._video = next((stream for stream in self._source.streams.video if stream.id == pid), None)
            if self._video is None or self._video.cctx is None or self._video.cctx.name not in _STREAM_TYPES:
                raise ValueError(f"PID {pid} has an unknown video codec; expected H.264 or H.265")
            video_samples = [_Sample(self._read_pictures(media)[0].data, 0, 0, 1, True)]
        self._audio_format = parse_audio_header(header := audio_track.header or b"")
        if self._audio_format is not None:
            self._audio_template = av.open(io.BytesIO(), "w", format="null")
            self._audio = self._audio_template.add_stream(self._audio_format.codec_name, self._audio_format.sample_rate)
            self._header_sample = _Sample(pad_audio_header(header), 0, 0, 1, True)
            audio_samples = [self._header_sample]  # The muxer reads the configuration.
        elif self._video is None:
            raise ValueError(f"PID {pid} has no audio frame of AAC in ADTS, MP2, MP3, AC-3 or E-AC-3")
        self.initialization = self._mux_samples(video_samples, audio_samples, 1)[0]

    def needs_earlier_part(self, part: bytes, previous_parts: bytes) -> bool:
        """Return whether the first audio frame that ends in `part`, or its timestamp, may precede `previous_parts`."""
        if not (packets := self._read_audio(part)[:1]):
            return False
        packets = [packet for packet in self._read_audio(previous_parts) + packets if packet.decoding_time is not None]
        return len(packets) < 2 and not any(parse_audio_header(packet.data) for packet in packets)

    def create_fragment(
        self, part: bytes, previous_parts: bytes, time_us: int, duration_us: int, is_keyframe: bool, number: int
    ) -> bytes:
        """`time_us` is the date of the first picture. `number` rises from part to part."""
        pictures = self._read_pictures(part)
        audio_packets, previous_packets = self._read_audio(part), self._read_audio(previous_parts)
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

    def _read_pictures(self, media: bytes) -> list[PesPacket]:
        if self._video is None:
            return []
        packets = _merge_packets(read_pes_packets(media, self._video.id))
        return _merge_units(packets, _STREAM_TYPES[self._video.cctx.name])

    def _read_audio(self, media: bytes) -> list[PesPacket]:
        return read_pes_packets(media, self._audio_pid) if self._audio is not None and media else []

    def _is_decodable(self, frame_format: AudioFormat | None) -> bool:
        """MP4 omits the headers of AAC, so only the other codecs can change their format within a track."""
        if frame_format is None or self._audio_format is None:
            return False
        return frame_format == self._audio_format or frame_format.codec_name == self._audio_format.codec_name != "aac"

    def _find_audio_frame(self, data: bytes) -> int | None:
        offsets = (match.start() for match in _AUDIO_SYNC_BYTE.finditer(data))
        return next((offset for offset in offsets if self._is_decodable(parse_audio_header(data[offset:]))), None)

    def _split_audio(self, packets: list[PesPacket], skipped_size: int) -> list[_Sample]:
        """Return the complete frames that end after `skipped_size` bytes.

        A packet's timestamp is that of the first frame that begins in it.
        """
        if (track_format := self._audio_format) is None:
            return []
        # The parser would follow a false sync word in the remainder of an earlier frame.
        for index, packet in enumerate(packets):
            start = None if packet.decoding_time is None else self._find_audio_frame(packet.data)
            skipped_size -= len(packet.data) if start is None else start
            if start is not None:
                packets = [packet._replace(data=packet.data[start:]), *packets[index + 1 :]]
                break
        else:
            return []
        offsets = [0, *itertools.accumulate(len(packet.data) for packet in packets)]
        samples, offset, packet_index, time = [], 0, -1, None
        for frame in _parse_frames(track_format.codec_name, b"".join(packet.data for packet in packets)):
            if (index := bisect.bisect_right(offsets, offset) - 1) != packet_index and index < len(packets):
                packet_index, packet_time = index, packets[index].decoding_time
                time = time if packet_time is None else float(packet_time)
            offset += len(frame)
            if time is not None and (frame_format := parse_audio_header(frame)) is not None:
                duration = frame_format.frame_sample_count * TICKS_PER_S / frame_format.sample_rate
                if self._is_decodable(frame_format) and skipped_size < offset <= offsets[-1]:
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
            if self._audio is not None and self._audio_format is not None and audio_samples:
                audio = output.add_stream_from_template(self._audio, opaque=True)
                audio_context = audio.cctx
                assert isinstance(audio_context, av.AudioCodecContext)
                # The sample entry has the default of two channels. Players read the codec's configuration.
                audio_context.sample_rate, audio_context.layout = self._audio_format.sample_rate, "stereo"
                audio_context.bit_rate = 0
                audio_packets = [_create_packet(audio, sample) for sample in audio_samples]
                if self._audio_format.codec_name == "aac":
                    bitstream_filter = BitStreamFilterContext("aac_adtstoasc", "aac")
                    if audio_samples[0] is not self._header_sample:  # Perhaps only that frame describes the channels.
                        bitstream_filter.filter(_create_packet(audio, self._header_sample))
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


def _merge_units(packets: list[PesPacket], stream_type: int) -> list[PesPacket]:
    """Join the packets of each picture. A muxer can give every NAL unit its own, with another picture's timestamp."""
    groups: list[list[PesPacket]] = []
    start = 0
    for end, packet in enumerate(packets, 1):
        if (is_first := has_first_slice(stream_type, packet.data)) is not None:
            if is_first or not groups:
                groups.append([])
            groups[-1] += packets[start:end]
            start = end
    return [group[0]._replace(data=b"".join(packet.data for packet in group)) for group in groups]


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
