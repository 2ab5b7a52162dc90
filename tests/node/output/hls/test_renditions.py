"""Programs and codecs, from an origin's numbering to an edge's playlists, with the clips of real encoders."""

import math
import shutil

import pytest

from relaytree.node.core.buffers.segment_history import SegmentHistory, take_section
from relaytree.node.interface import HistoryOutline
from relaytree.node.output.hls.fmp4_muxer import Muxer
from relaytree.node.output.hls.packager import Packager
from relaytree.node.output.hls.playlists import render_multivariant_playlist
from relaytree.node.stamps import NO_AUDIO_TRACK, split_frame
from tests.support.hls import sources
from tests.support.hls.clients import check_recordings, parse_playlist
from tests.support.hls.packaging import Origin, Picture, create_packager, list_pictures, read_resource, record_edge

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

SCRIPT_PLAYLIST_NAME = "media.m3u8?other_edge=1"
VIDEO_OPTIONS = "-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0"


@pytest.fixture(scope="module")
def clips(tmp_path_factory):
    """The frames of a rendition with video, and of an audio-only one."""
    directory = tmp_path_factory.mktemp("hls")
    return [
        sources.split_clip(sources.encode_clip(directory / f"{index}.ts", 40, f"{options} -c:a aac", "64x64"))
        for index, options in enumerate((VIDEO_OPTIONS, "-vn"))
    ]


def list_segment_stamps(frames):
    return [stamp for frame in frames if (stamp := split_frame(frame)[1]) and not stamp.part_index]


def create_warm_packager(frames):
    packager = create_packager()
    for frame in frames:
        packager.write_frame(frame)
    return packager


@pytest.mark.parametrize("audio_lag_s", [-3, -0.5, 0, 0.5, 3])
@pytest.mark.parametrize(
    ("video_range_s", "audio_range_s"), [((0, 50), (0, 50)), ((9, 50), (0, 50)), ((0, 50), (9, 50)), ((0, 15), (0, 50))]
)
def test_audio_only_rendition_follows_the_segments_of_the_video(clips, audio_lag_s, video_range_s, audio_range_s):
    origin = Origin()
    events = [
        (frame.decoding_time_s + channel * audio_lag_s, channel, index)
        for channel, (start_s, end_s) in enumerate((video_range_s, audio_range_s))
        for index, frame in enumerate(clips[channel])
        if frame.decoding_time_s is not None and start_s <= frame.decoding_time_s < end_s
    ]
    for time_s, channel, index in sorted(events):
        frame = clips[channel][index]
        origin.publish(Picture(frame.decoding_time_s, frame.is_keyframe), time_s, channel, payload=frame.payload)
    for frames in origin.frames:
        recording = record_edge(frames)
        assert len(set(check_recordings(recording).values())) == 1
        assert not any("GAP" in text for _, text in recording.playlists)
    video_stamps, audio_stamps = map(list_segment_stamps, origin.frames)
    audio_times_us = {stamp.segment_index: stamp.time_us for stamp in audio_stamps}
    assert all(abs(stamp.time_us - audio_times_us[stamp.segment_index]) < 400_000 for stamp in video_stamps[-3:-1])


@pytest.mark.parametrize("audio_lag_s", [-0.1, 0.1])
@pytest.mark.parametrize("video_delay_s", [0.3, 0.6, 1.0, 2.3])
def test_audio_only_rendition_stays_aligned_with_video_that_joins_later(clips, video_delay_s, audio_lag_s):
    origin = Origin()
    video_start_s = [frame.decoding_time_s for frame in clips[0] if frame.is_keyframe][2]
    events = [
        (frame.decoding_time_s + channel * audio_lag_s, channel, index)
        for channel, start_s in enumerate((video_start_s, video_start_s - video_delay_s))
        for index, frame in enumerate(clips[channel])
        if frame.decoding_time_s is not None and frame.decoding_time_s >= start_s
    ]
    for time_s, channel, index in sorted(events):
        frame = clips[channel][index]
        origin.publish(Picture(frame.decoding_time_s, frame.is_keyframe), time_s, channel, payload=frame.payload)
    video_stamps, audio_stamps = map(list_segment_stamps, origin.frames)
    audio_times_us = {stamp.segment_index: stamp.time_us for stamp in audio_stamps}
    offsets_us = [stamp.time_us - audio_times_us[stamp.segment_index] for stamp in video_stamps[1:-1]]
    assert max(map(abs, offsets_us)) < 400_000, offsets_us


def publish_program(origin, clips, gop, audio_keyframe_step, audio_lag_s, end_times_s, start_time_s=0.0):
    """Every `gop`th picture and every `audio_keyframe_step`th audio packet is a keyframe. Both start at timestamp 0."""
    origin.publishers, events = [object(), object()], []
    for channel, (step_s, keyframe_step) in enumerate(((0.04, gop), (0.35, audio_keyframe_step))):
        payload = next(frame.payload for frame in clips[channel] if frame.is_keyframe)
        for index in range(math.ceil(end_times_s[channel] / step_s)):
            picture = Picture(index * step_s, not index % keyframe_step)
            events.append((start_time_s + picture.timestamp_s + channel * audio_lag_s, channel, picture, payload))
    for time_s, channel, picture, payload in sorted(events):
        origin.publish(picture, time_s, channel, payload=payload)


@pytest.mark.parametrize("audio_lag_s", [-1.5, 0.5])
@pytest.mark.parametrize(
    ("gop", "audio_keyframe_step", "audio_interval_s"),
    [(20, 1, None), (60, 1, None), (62, 3, None), (50, 2, None), (40, 3, None), (100, 1, 1), (50, 1, 4)],
)
def test_audio_only_rendition_does_not_drift_from_the_video(
    clips, gop, audio_keyframe_step, audio_interval_s, audio_lag_s
):
    origin = Origin(keyframe_interval_s=gop / 25, second_interval_s=audio_interval_s)
    publish_program(origin, clips, gop, audio_keyframe_step, audio_lag_s, (120, 120))
    video_stamps, audio_stamps = map(list_segment_stamps, origin.frames)
    assert len({stamp.target_duration_s for stamp in video_stamps + audio_stamps}) == 1
    assert abs(len(video_stamps) - len(audio_stamps)) <= 1
    for video, audio in list(zip(video_stamps, audio_stamps, strict=False))[2:]:
        assert video.segment_index == audio.segment_index
        assert -10_000 <= audio.time_us - video.time_us <= 450_000 + 350_000 * audio_keyframe_step
    assert all(segment.is_independent for segment in create_warm_packager(origin.frames[1])._window.segments)


@pytest.mark.parametrize(
    "audio_end_s", [6.0, pytest.param(6.5, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="AR1"))]
)
def test_video_has_no_gap_after_a_reconnection_beside_audio(clips, audio_end_s):
    origin = Origin()
    publish_program(origin, clips, 50, 1, 0.1, (5.99, audio_end_s))
    publish_program(origin, clips, 50, 1, 0.1, (6, 6), start_time_s=7)
    indexes = [stamp.segment_index for stamp in list_segment_stamps(origin.frames[0])]
    assert indexes == list(range(indexes[0], indexes[0] + 6))


def create_cold_packager(frames):
    """It gets the last frame, and the others from the origin's history."""
    history, packager = SegmentHistory(), Packager(lambda: None, list, lambda _sequence: None)
    for sequence, frame in enumerate(frames, 1):
        history.add_frame(sequence, frame)
    data = bytearray(history.encode_history(len(frames)))
    packager.write_frame(frames[-1])
    packager.add_outline(HistoryOutline(*take_section(data)))
    while (section := take_section(data)) is not None:
        packager.add_segment_frames(section[0])
    return packager


def test_outline_of_audio_has_media_only_at_the_start_of_each_segment(clips):
    origin, history = Origin(keyframe_interval_s=10), SegmentHistory()
    publish_program(origin, clips, 250, 1, 0, (35, 35))
    for sequence, frame in enumerate(origin.frames[1], 1):
        history.add_frame(sequence, frame)
    frames, reduced_count = take_section(bytearray(history.encode_history(len(origin.frames[1]))))
    reduced_frames = frames[:reduced_count]
    media_count = sum(bool(split_frame(frame)[0]) for frame in reduced_frames)
    assert 3 <= media_count == len(list_segment_stamps(reduced_frames))


@pytest.mark.parametrize("create_edge", [create_warm_packager, create_cold_packager])
@pytest.mark.parametrize(("end_time_s", "audio_lag_s"), [(35, 0), (35, -0.5), (35, 0.5), (40, -0.5), (40, 0.5)])
def test_ffmpeg_starts_audio_only_rendition_at_the_same_segment_as_video_with_split_gops(
    tmp_path, clips, create_edge, end_time_s, audio_lag_s
):
    options = f"{VIDEO_OPTIONS} -g 250 -c:a aac"
    video_frames = sources.split_clip(sources.encode_clip(tmp_path / "clip.ts", 40, options, "64x64"))
    events = [
        (frame.decoding_time_s + channel * audio_lag_s, channel, frame)
        for channel, frames in enumerate((video_frames, clips[1]))
        for frame in frames
        if frame.decoding_time_s is not None and frame.decoding_time_s < end_time_s
    ]
    origin = Origin(keyframe_interval_s=10)
    for time_s, channel, frame in sorted(events, key=lambda event: event[:2]):
        origin.publish(Picture(frame.decoding_time_s, frame.is_keyframe), time_s, channel, payload=frame.payload)
    video, audio = (
        parse_playlist(read_resource(create_edge(frames), "segments.m3u8").decode()).segments
        for frames in origin.frames
    )
    assert video[-3].uri == audio[-3].uri


@pytest.mark.parametrize(
    ("old_names", "new_names"),
    [((None, None), ("sport", "sport")), (("sport", None), ("sport", "sport")), (("sport", "sport"), ("sport", None))],
)
@pytest.mark.parametrize("start_counts", [(0, 200), (200, 0)])
def test_running_channels_follow_a_change_of_their_program(old_names, new_names, start_counts):
    origin = Origin(program_names=old_names)
    for index, picture in enumerate(list_pictures(40)):
        if index == 420:
            origin.apply_programs(new_names)
        for channel in (0, 1):
            if index >= start_counts[channel]:
                origin.publish(picture, index / 25, channel)
    for frames in origin.frames:
        check_recordings(record_edge(frames))
    high, low = (list_segment_stamps(frames)[-1] for frames in origin.frames)
    channels = [sorted(rendition.channel for rendition in stamp.renditions) for stamp in (high, low)]
    if new_names[1] is None:
        assert channels == [[0], [1]]
    else:
        assert channels == [[0, 1]] * 2
        assert (high.segment_index, high.discontinuity_index) == (low.segment_index, low.discontinuity_index)


@pytest.mark.parametrize(
    ("encoder", "expected_codec"), [("aac", "mp4a.40.2"), ("libmp3lame", "mp4a.40.34"), ("mp2", "")]
)
def test_mpeg_audio_has_no_parts_for_scripts_and_no_wrong_codec(tmp_path, encoder, expected_codec):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 7, f"{VIDEO_OPTIONS} -c:a {encoder}", "64x64")
    packager = create_warm_packager(Origin().publish_clip(clip_path))
    assert b"#EXT-X-PART:" in read_resource(packager, "media.m3u8")
    assert (b"PART" in read_resource(packager, SCRIPT_PLAYLIST_NAME)) == (encoder == "aac")
    text = render_multivariant_playlist([("news", *packager.renditions)], [("", "media.m3u8")]).decode()
    assert (parse_playlist(text).playlists[0].stream_info.codecs or "").partition(",")[2] == expected_codec


@pytest.mark.parametrize("fps", [14, 15, 18, 23, 25])
def test_parts_of_video_fill_their_target_at_any_frame_rate(tmp_path, fps):
    options = VIDEO_OPTIONS.replace("50", str(2 * fps))
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 5, f"{options} -an", "64x64", fps)
    playlist = parse_playlist(
        read_resource(create_warm_packager(Origin(fps=fps).publish_clip(clip_path)), "media.m3u8").decode()
    )
    assert min(part.duration for part in playlist.segments[0].parts[:-1]) >= 0.85 * playlist.part_inf.part_target


def test_placeholder_has_an_initialization_section_that_exists(clips):
    origin = Origin()
    for index, frame in enumerate(clips[0][:25]):
        origin.publish(Picture(frame.decoding_time_s, frame.is_keyframe), index / 25, payload=frame.payload)
    packager = create_warm_packager(origin.frames[0])
    segments = parse_playlist(read_resource(packager, "media-fmp4.m3u8").decode()).segments
    assert segments[0].gap_tag and read_resource(packager, segments[0].init_section.uri)


def test_initialization_section_is_the_same_from_every_keyframe_of_intra_refresh(tmp_path):
    options = f"{VIDEO_OPTIONS} -g 25 -intra-refresh 1 -vf setsar=4/3 -an"
    frames = sources.split_clip(sources.encode_clip(tmp_path / "clip.ts", 3, options, "160x96"))
    sections = [Muxer(frame.payload, NO_AUDIO_TRACK).initialization for frame in frames if frame.is_keyframe]
    assert len(sections) == 3 and len(set(sections)) == 1 and b"pasp" in sections[0]
