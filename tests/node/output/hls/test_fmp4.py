"""Real MPEG-TS through an origin's numbering and an edge's packager to fMP4, which ffmpeg decodes."""

import itertools
import random
import re
import shutil
import subprocess
import sys

import pytest

from relaytree.node.ingest.mpegts import NULL_PACKET, TransportStreamSegmenter
from relaytree.node.ingest.mpegts_packets import create_packet, get_payload, is_unit_start, read_pid, split_packets
from relaytree.node.ingest.mpegts_tables import _compute_crc
from relaytree.node.output.hls import fmp4, fmp4_muxer
from relaytree.runtime.http import HttpError
from tests.support.hls import sources
from tests.support.hls.clients import check_recordings, parse_playlist
from tests.support.hls.packaging import Origin, Picture, create_packager, read_resource, record_edge

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

PLAYLIST_NAME = "media-fmp4.m3u8"
VIDEO_PID, AUDIO_PID, PMT_PID = 0x100, 0x101, 0x1000


def decode_frames(data: bytes, kind: str, is_adts: bool = False) -> list[tuple[int, str]]:
    """Return the presentation time and the checksum of each picture, or of each undecoded audio frame."""
    options = "-vsync passthrough" if kind == "v" else "-c copy" + " -bsf aac_adtstoasc" * is_adts
    command = [*sources.FFMPEG, "-xerror", "-i", "-", "-map", f"0:{kind}:0", *options.split(), "-f", "framecrc", "-"]
    result = subprocess.run(command, input=data, stdout=subprocess.PIPE, check=True)
    rows = [line.split(",") for line in result.stdout.decode().splitlines() if not line.startswith("#")]
    return [(int(row[2]), row[5]) for row in rows]


def join_segments(recording) -> bytes:
    return b"".join(data for name, data in recording.media.items() if name.count(".") == 1)


def interleave_audio(data: bytes) -> bytes:
    """Spread the audio packets between the others, as a broadcast multiplexer does. ffmpeg sends each PES at once."""
    output, audio = [], []
    for index, packet in enumerate(split_packets(data)):
        (audio if read_pid(packet) == AUDIO_PID else output).append(packet)
        if audio and not index % 4:
            output.append(audio.pop(0))
    return b"".join(output + audio)


@pytest.mark.parametrize(
    ("options", "kinds", "is_interleaved"),
    [
        (sources.VIDEO_OPTIONS, "va", False),
        (sources.VIDEO_OPTIONS + " -output_ts_offset 95438", "va", True),  # The timestamps wrap.
        (sources.HEVC_OPTIONS + " -ar 44100", "va", False),
        (sources.HEVC_OPTIONS + " -c:a ac3", "va", True),
        (sources.VIDEO_OPTIONS + " -c:a eac3", "va", False),
        (sources.VIDEO_OPTIONS + " -an", "v", False),
        ("-vn -c:a aac -b:a 64k", "a", False),
        ("-vn -c:a libmp3lame -b:a 128k", "a", False),
    ],
)
def test_fmp4_has_every_frame_and_the_same_bytes_at_every_edge(tmp_path, options, kinds, is_interleaved):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 13, options)
    if is_interleaved:
        clip_path.write_bytes(interleave_audio(clip_path.read_bytes()))
    frames = Origin().publish_clip(clip_path)
    recording = record_edge(frames, playlist_name=PLAYLIST_NAME)
    later_recording = record_edge(frames[len(frames) // 10 :], playlist_name=PLAYLIST_NAME)
    if is_interleaved:  # That edge lacks the start of the first audio frame.
        del later_recording.media[next(name for name in later_recording.media if name.count(".") == 2)]
    check_recordings(recording, later_recording)
    assert len(later_recording.media.keys() & recording.media.keys()) > 20
    data = join_segments(recording)
    assert (b"hvc1" in data[:1000]) == ("libx265" in options)
    for kind in kinds:
        times, checksums = zip(*decode_frames(data, kind), strict=True)
        expected_frames = decode_frames(
            clip_path.read_bytes(), kind, is_adts=b"esds" in data[:2000] and "mp3" not in options
        )
        expected_checksums = tuple(checksum for _, checksum in expected_frames)
        assert len(checksums) > 0.8 * len(expected_checksums)
        assert checksums[:-4] == expected_checksums[: len(checksums) - 4]  # An open GOP ends in the next segment.
        steps = [later - earlier for earlier, later in itertools.pairwise(times[:-4])]
        assert max(steps) <= 1.01 * min(steps)


def test_new_parameter_sets_get_a_new_initialization_section(tmp_path):
    clips = [
        sources.encode_clip(tmp_path / f"{size}.ts", 8, f"{sources.HEVC_OPTIONS} -an -output_ts_offset {start_s}", size)
        for size, start_s in (("320x180", 1), ("160x90", 9))
    ]
    (clip_path := tmp_path / "clip.ts").write_bytes(b"".join(path.read_bytes() for path in clips))
    recording = record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME)
    assert len(set(check_recordings(recording).values())) == 1
    segments = [segment for segment in parse_playlist(recording.playlists[-1][1]).segments if segment.uri]
    for segment, path in zip((segments[0], segments[-1]), clips, strict=True):
        frames = decode_frames(recording.media[segment.init_section.uri] + recording.media[segment.uri], "v")
        assert {checksum for _, checksum in frames} <= {
            checksum for _, checksum in decode_frames(path.read_bytes(), "v")
        }


def test_media_that_cannot_be_converted_is_refused_and_stays_available_as_mpegts(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 8)
    # ADTS frames with two raw data blocks and a checksum, which libavformat cannot convert.
    data = re.sub(b"(?s)\xff\xf1(\x4c\x40..)\xfc", b"\xff\xf0\\1\xfd", clip_path.read_bytes())
    clip_path.write_bytes(clip_path.read_bytes()[: len(data) // 2] + data[len(data) // 2 :])
    packager = create_packager()
    for frame in Origin().publish_clip(clip_path):
        packager.write_frame(frame)
    segment = parse_playlist(read_resource(packager, PLAYLIST_NAME).decode()).segments[-2]
    for name, message in (segment.uri, "cannot be converted"), ("1-1.mp4", "does not exist"):
        with pytest.raises(HttpError) as error:
            read_resource(packager, name)
        assert error.value.status == 404 and message in error.value.message
    assert read_resource(packager, segment.uri.replace("m4s", "ts"))


def list_complete_segments(recording) -> dict:
    segments = (segment for _, text in recording.playlists for segment in parse_playlist(text).segments)
    return {segment.uri: segment for segment in segments if segment.uri}


def read_segment(recording, segment) -> bytes:
    return recording.media[segment.init_section.uri] + recording.media[segment.uri]


def count_audio_channels(data: bytes) -> list[int]:
    """Return the number of channels of each decoded audio frame."""
    command = "ffprobe -v error -select_streams a -show_entries frame=channels -of csv=p=0 -"
    result = subprocess.run(command.split(), input=data, capture_output=True, check=True)
    assert not result.stderr
    return [int(line.strip(b",")) for line in result.stdout.split()]


@pytest.mark.parametrize(
    ("audio_options", "expected_channel_count"),
    [
        (("silent", "-ac 2", "-ac 2"), 2),
        (("-ac 2", "silent", "-ac 2"), 2),
        (("-ac 2", "-ac 6", "-ac 6"), 6),
        (("-ac 1 -ar 44100", "-ac 2", "-ac 1 -ar 32000"), 1),
        (("-c:a ac3 -ac 6", "-c:a ac3 -ac 2", "-c:a ac3 -ac 2"), 2),
    ],
)
def test_edges_that_join_at_any_time_serve_the_same_bytes(tmp_path, audio_options, expected_channel_count):
    chunks = []
    for index, (options, duration_s) in enumerate(zip(audio_options, (4, 6, 14), strict=True)):
        timing = f"-ar 48000 -bf 0 -output_ts_offset {(1, 5, 11)[index]}"
        all_options = f"{sources.VIDEO_OPTIONS} {timing} {options.replace('silent', '')}"
        packets = split_packets(sources.encode_clip(tmp_path / f"{index}.ts", duration_s, all_options).read_bytes())
        chunks += [packet for packet in packets if options != "silent" or read_pid(packet) != AUDIO_PID]
    (clip_path := tmp_path / "clip.ts").write_bytes(b"".join(chunks))
    frames = Origin().publish_clip(clip_path)
    starts = [0, *random.Random(1).sample(range(len(frames) // 2), 4)]
    recordings = [record_edge(frames[start:], playlist_name=PLAYLIST_NAME) for start in starts]
    assert len(set(check_recordings(*recordings).values())) == 1
    expected_segments = list_complete_segments(recordings[0])
    for recording in recordings:
        segments = list(list_complete_segments(recording).values())
        for segment in segments:
            assert read_segment(recording, segment) == read_segment(recordings[0], expected_segments[segment.uri])
        channel_counts = count_audio_channels(read_segment(recording, segments[-1]))
        assert len(channel_counts) > 50 and set(channel_counts) == {expected_channel_count}
    for segment in expected_segments.values():
        count_audio_channels(read_segment(recordings[0], segment))


def test_audio_whose_frames_do_not_begin_pes_packets_is_found(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 9, f"{sources.VIDEO_OPTIONS} -pes_payload_size 0")
    clip_path.write_bytes(b"".join(map(shift_audio_frame, split_packets(clip_path.read_bytes()))))
    recording = record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME)
    for segment in list_complete_segments(recording).values():
        assert len(decode_frames(read_segment(recording, segment), "a")) > 50


def shift_audio_frame(packet: bytes) -> bytes:
    """If `packet` begins a PES packet of audio, insert a byte before its first frame."""
    if read_pid(packet) != AUDIO_PID or not is_unit_start(packet):
        return packet
    payload = packet[packet.index(b"\0\0\1\xc0") :]
    payload = payload[:4] + (int.from_bytes(payload[4:6]) + 1).to_bytes(2) + payload[6:14] + b"\0" + payload[14:]
    return create_packet(AUDIO_PID, 0, payload[:100], True) + create_packet(AUDIO_PID, 0, payload[100:])


def replace_pmt_entry(packet: bytes, old_entry: bytes, new_entry: bytes) -> bytes:
    if read_pid(packet) != PMT_PID:
        return packet
    body = packet[8 : 4 + (int.from_bytes(packet[6:8]) & 0xFFF)].replace(old_entry, new_entry)
    assert new_entry in body
    section = b"\2" + (0xB000 | len(body) + 4).to_bytes(2) + body
    return (packet[:5] + section + _compute_crc(section)).ljust(len(packet), b"\xff")


def test_audio_stream_without_a_decoder_is_left_out(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 9, f"{sources.HEVC_OPTIONS} -map 0 -map 1 -map 1")
    # The first audio stream becomes AC-4, with DVB's extension descriptor.
    entries = b"\x0f\xe1\x01\xf0\x00", b"\x06\xe1\x01\xf0\x04\x7f\x02\x15\x00"
    packets = split_packets(clip_path.read_bytes())
    for old, new in (b"\xff\xf1", b"\xac\x40"), (b"\0\0\1\xc0", b"\0\0\1\xbd"):  # The sync word and the stream_id.
        packets = [packet.replace(old, new) if read_pid(packet) == AUDIO_PID else packet for packet in packets]
    clip_path.write_bytes(b"".join(replace_pmt_entry(packet, *entries) for packet in packets))
    recording = record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME)
    data = join_segments(recording)
    assert len(decode_frames(data, "v")) > 190 and len(decode_frames(data, "a")) > 300


def test_parts_after_a_timestamp_jump_inside_a_gop_are_served(tmp_path):
    frames = sources.split_clip(sources.encode_clip(tmp_path / "clip.ts", 12))
    (clip_path := tmp_path / "clip.ts").write_bytes(b"".join(frame.payload for frame in frames[:160] + frames[190:]))
    recording = record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME)
    assert len(set(check_recordings(recording).values())) == 2 and None not in recording.media.values()


@pytest.mark.parametrize(("target", "name"), [(fmp4, "Muxer"), (fmp4_muxer.Muxer, "create_fragment")])
def test_any_exception_of_the_muxer_fails_one_resource_once(tmp_path, monkeypatch, target, name):
    def raise_error(*arguments):
        calls.append(arguments)
        raise KeyError("unexpected")

    calls, packager = [], create_packager()
    for frame in Origin().publish_clip(sources.encode_clip(tmp_path / "clip.ts", 7)):
        packager.write_frame(frame)
    monkeypatch.setattr(target, name, raise_error)
    segment = parse_playlist(read_resource(packager, PLAYLIST_NAME).decode()).segments[0]
    for _ in range(3):
        with pytest.raises(HttpError, match="cannot be converted to MP4: KeyError"):
            read_resource(packager, segment.uri)
    assert len(calls) == 1


def test_node_imports_the_muxer_before_its_first_request():
    script = "import sys, relaytree.node.server; sys.exit('av' not in sys.modules)"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_picture_whose_end_arrives_with_the_next_one_is_whole(tmp_path):
    data = sources.encode_clip(tmp_path / "clip.ts", 9).read_bytes()
    origin, segmenter = Origin(), TransportStreamSegmenter(lambda: 0.0)
    for offset in range(0, len(data), 7 * 188):  # The timer closes the segment after each datagram.
        for frame in segmenter.parse_chunk(data[offset : offset + 7 * 188]) + segmenter.close_segment():
            origin.publish(
                Picture(frame.decoding_time_s, frame.is_keyframe), 9 * offset / len(data), payload=frame.payload
            )
    frames = decode_frames(join_segments(record_edge(origin.frames[0], playlist_name=PLAYLIST_NAME)), "v")
    assert [checksum for _, checksum in frames] == [checksum for _, checksum in decode_frames(data, "v")[:200]]


def test_audio_whose_pes_packets_span_three_parts_is_complete(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 13, f"{sources.VIDEO_OPTIONS} -b:a 64k -muxrate 1000000")
    packets, count = split_packets(clip_path.read_bytes()), 0
    audio_packets = [packet for packet in packets if read_pid(packet) == AUDIO_PID]
    for index, packet in enumerate(packets):
        if read_pid(packet) in (AUDIO_PID, 0x1FFF):
            is_due = count < (index - 200) * len(audio_packets) / len(packets)
            packets[index], count = audio_packets[count] if is_due else NULL_PACKET, count + is_due
    expected_frames = decode_frames(clip_path.read_bytes(), "a", is_adts=True)
    clip_path.write_bytes(b"".join(packets))
    frames = decode_frames(
        join_segments(record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME)), "a"
    )
    assert len(frames) > 450
    assert [checksum for _, checksum in frames] == [checksum for _, checksum in expected_frames[: len(frames)]]


def divide_pictures(data: bytes) -> bytes:
    """Give each NAL unit its own PES packet, with the header of its picture."""
    output, counter, packets = [], itertools.count(), split_packets(data)
    video_packets = [packet for packet in packets if read_pid(packet) == VIDEO_PID]
    starts = [index for index, packet in enumerate(video_packets) if is_unit_start(packet)]
    pictures = (
        b"".join(map(get_payload, video_packets[start:end])) for start, end in itertools.pairwise([*starts, None])
    )
    for packet in packets:
        if read_pid(packet) != VIDEO_PID:
            output.append(packet)
        elif is_unit_start(packet):
            header = (picture := next(pictures))[: 9 + picture[8]]
            for unit in picture[len(header) :].split(b"\0\0\1")[1:]:
                pes = header[:4] + bytes(2) + header[6:] + b"\0\0\0\1" + unit.rstrip(b"\0")
                offsets = range(0, len(pes), 184)
                output += [create_packet(VIDEO_PID, next(counter) % 16, pes[at : at + 184], not at) for at in offsets]
    return b"".join(output)


@pytest.mark.parametrize("options", [f"{sources.VIDEO_OPTIONS} -slices 3", sources.HEVC_OPTIONS])
def test_picture_in_several_pes_packets_is_one_sample(tmp_path, options):
    clip_path, recordings = sources.encode_clip(tmp_path / "clip.ts", 7, options), []
    for data in clip_path.read_bytes(), divide_pictures(clip_path.read_bytes()):
        clip_path.write_bytes(data)
        recordings.append(record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME))
    expected_frames, frames = (decode_frames(join_segments(recording), "v") for recording in recordings)
    assert frames == expected_frames and len(frames) >= 149


@pytest.mark.xfail(reason="TL3", strict=True, raises=AssertionError)
def test_audio_is_listed_while_its_video_has_stopped(tmp_path):
    origin, times_s = Origin(), [0.0]
    segmenter = TransportStreamSegmenter(lambda: times_s[-1])
    for index, picture in enumerate(sources.split_clip(sources.encode_clip(tmp_path / "clip.ts", 11))):
        times_s.append(index / sources.FPS)
        packets = (packet for packet in split_packets(picture.payload) if index < 175 or read_pid(packet) != 0x100)
        for frame in segmenter.parse_chunk(b"".join(packets)) + segmenter.close_segment():
            origin.publish(Picture(frame.decoding_time_s, frame.is_keyframe), times_s[-1], payload=frame.payload)
    segments = parse_playlist(record_edge(origin.frames[0]).playlists[-1][1]).segments
    assert sum(segment.duration or 0 for segment in segments) >= 8


@pytest.mark.parametrize("has_first_frame", [True, False])
def test_aac_whose_layout_is_only_in_its_first_frame_keeps_the_video(tmp_path, has_first_frame):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 11, f"{sources.VIDEO_OPTIONS} -af pan=5.1(side)|c0=c0")
    frames = sources.split_clip(clip_path)
    clip_path.write_bytes(b"".join(frame.payload for frame in frames[0 if has_first_frame else 40 :]))
    recording = record_edge(Origin().publish_clip(clip_path), playlist_name=PLAYLIST_NAME)
    data = read_segment(recording, list(list_complete_segments(recording).values())[-1])
    assert len(decode_frames(data, "v")) == 50
    assert set(count_audio_channels(data)) == ({6} if has_first_frame else set())
