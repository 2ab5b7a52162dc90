"""Real MPEG-TS through an origin's numbering and an edge's packager to fMP4, which ffmpeg decodes."""

import itertools
import re
import shutil
import subprocess

import pytest

from relaytree.node.ingest.mpegts_packets import read_pid, split_packets
from relaytree.runtime.http import HttpError
from tests.support.hls import sources
from tests.support.hls.clients import check_recordings, parse_playlist
from tests.support.hls.packaging import Origin, create_packager, read_resource, record_edge

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

PLAYLIST_NAME = "media-fmp4.m3u8"
AUDIO_PID = 0x101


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
