"""An origin's numbering and an edge's packager together, on frames without real pictures."""

import itertools
import random
import re

import pytest

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.core.buffers.segment_history import SegmentHistory, take_section
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.ingest.hls_numbering import Program
from relaytree.node.interface import RECORD_OFFSET, HistoryOutline
from relaytree.node.output.hls import window
from relaytree.node.output.hls.packager import Packager
from relaytree.node.output.hls.playlists import PlaylistFormat
from relaytree.node.stamps import split_frame
from relaytree.node.workers.hls_messages import NO_POSITION
from relaytree.runtime.http import HttpError
from tests.support.hls.clients import check_recordings, parse_playlist
from tests.support.hls.packaging import (
    START_TIME_S,
    TABLES,
    WRAP_S,
    Origin,
    Picture,
    create_packager,
    list_pictures,
    read_resource,
    record_edge,
)

RUNNING_POSITION = 1, False  # Of a player that has fetched media.


def collect_segments(recording):
    segments = (
        segment
        for _, text in recording.playlists
        for segment in parse_playlist(text).segments
        if segment.uri and not segment.gap_tag
    )
    return list({segment.uri: segment for segment in segments}.values())


@pytest.mark.parametrize(
    ("fps", "gop", "declared_interval_s", "expected_duration_s"),
    [
        (25, 50, 2, 2),
        (30000 / 1001, 60, 2, 2.002),
        (24000 / 1001, 48, 2, 2.002),
        (50, 96, 2, 1.92),
        (60, 60, 1, 2),
        (25, 1, 1, 2),
        (25, 36, 2, 1.44),
        (25, 100, 4, 4),
    ],
)
def test_segments_begin_at_keyframes_and_parts_fill_their_target(fps, gop, declared_interval_s, expected_duration_s):
    pictures = list_pictures(30, fps, gop, start_s=WRAP_S - 9)
    recording = record_edge(Origin(declared_interval_s).publish_all(pictures, fps))
    assert len(set(check_recordings(recording).values())) == 1
    segments = collect_segments(recording)
    assert [segment.duration for segment in segments] == [pytest.approx(expected_duration_s, abs=0.001)] * len(segments)
    for _, text in recording.playlists[-6:]:
        for segment in parse_playlist(text).segments:
            assert all(part.duration >= 0.85 * 0.41 for part in segment.parts[:-1])
            if segment.parts and segment.uri:
                assert segment.parts[0].independent == "YES"
                assert recording.media[segment.uri] == b"".join(recording.media[part.uri] for part in segment.parts)


def test_scene_cuts_cause_no_segment_without_a_keyframe():
    generator, pictures, next_index = random.Random(1), [], 0
    for index in range(1500):
        pictures.append(Picture(index / 25, index == next_index))
        next_index += generator.choice([50, 50, generator.randint(5, 49)]) if index == next_index else 0
    recording = record_edge(Origin().publish_all(pictures))
    check_recordings(recording)
    keyframe_numbers = {index for index, picture in enumerate(pictures) if picture.is_keyframe}
    for segment in collect_segments(recording):
        assert int.from_bytes(recording.media[segment.uri][3 * 188 - 4 : 3 * 188]) in keyframe_numbers


def test_long_gop_is_split_into_segments_with_tables_and_each_playlist_has_a_keyframe():
    recording = record_edge(Origin().publish_all(list_pictures(45, gop=250)))
    check_recordings(recording)
    segments = collect_segments(recording)
    assert all(recording.media[segment.uri].startswith(TABLES) for segment in segments)
    assert len(segments) == 22
    first_index = parse_playlist(recording.playlists[0][1]).media_sequence
    assert {(parse_playlist(text).media_sequence - first_index) % 5 for _, text in recording.playlists} == {0}


def test_slides_get_a_playlist_without_parts():
    recording = record_edge(Origin().publish_all(list_pictures(30, fps=1, gop=2), fps=1))
    check_recordings(recording)
    assert not any("PART" in text for _, text in recording.playlists)
    assert {segment.duration for segment in collect_segments(recording)} == {2}


@pytest.mark.parametrize("jump_s", [-5, 3, 5000])
def test_timestamp_jump_is_a_discontinuity(jump_s):
    pictures = list_pictures(7, start_s=100) + list_pictures(9, start_s=107 + jump_s)
    recording = record_edge(Origin().publish_all(pictures))
    numbers = list(check_recordings(recording).values())
    assert [len(list(group)) for _, group in itertools.groupby(numbers)] == [4, 4]
    assert numbers[-1] == numbers[0] + 1


@pytest.mark.parametrize("seed", range(12))
def test_edges_with_any_losses_agree_on_numbers_and_bytes(seed):
    generator, origin = random.Random(seed), Origin()
    for _ in range(3):
        origin.publishers[0] = object()
        frames = origin.publish_all(list_pictures(generator.uniform(3, 12), gop=generator.choice([25, 50, 125])))
    starts = generator.sample(range(30, len(frames)), 3)
    lost_indexes = {index for start in starts for index in range(start, start + generator.choice([1, 20, 70, 160]))}
    whole, damaged = record_edge(frames), record_edge(frames, lost_indexes)
    numbers = check_recordings(whole)
    for index, number in check_recordings(damaged).items():
        assert numbers.get(index, number) == number or f"{index}.ts" not in damaged.media
    for name, data in damaged.media.items():
        assert whole.media[name].startswith(data) if name.count(".") == 1 else whole.media[name] == data


def test_playlist_for_one_edge_has_a_discontinuity_after_each_gap():
    frames = Origin().publish_all(list_pictures(41))
    recording = record_edge(frames, {260, *range(470, 560)}, "segments.m3u8")
    assert [len(list(group)) for _, group in itertools.groupby(check_recordings(recording).values())] == [6, 6, 8]
    assert not any("PART" in text for _, text in recording.playlists)
    assert len(collect_segments(recording)) == 16


@pytest.mark.parametrize(("first_lost_indexes", "expected_count"), [((), 2), ((260,), 3)])
def test_playlist_for_one_edge_has_a_discontinuity_after_a_loss_that_is_longer_than_a_playlist(
    first_lost_indexes, expected_count
):
    frames = Origin().publish_all(list_pictures(41))
    recording = record_edge(frames, {*first_lost_indexes, *range(470, 800)}, "segments.m3u8")
    assert len(set(check_recordings(recording).values())) == expected_count
    segments = collect_segments(recording)
    first_index = int(segments[0].uri.removesuffix(".ts"))
    assert next(segment for segment in segments if segment.uri == f"{first_index + 16}.ts").discontinuity


def read_first_timestamps(recording, frames_start_s):
    """Return the timestamp of each segment's first picture, by its URI."""
    return {
        segment.uri: round(frames_start_s + int.from_bytes(recording.media[segment.uri][3 * 188 - 4 : 3 * 188]) / 25, 2)
        for segment in collect_segments(recording)
    }


@pytest.mark.parametrize(
    ("gop", "lag_count", "skipped_count"),
    [(25, 0, 0), (25, 30, 0), (25, 5, 75), (25, -20, 125), (50, 70, 100), (50, -20, 100), (50, -80, 150)],
)
def test_renditions_share_boundaries_whenever_they_start(gop, lag_count, skipped_count):
    origin, pictures = Origin(), list_pictures(27, gop=gop)
    events = [(index, 0, picture) for index, picture in enumerate(pictures)]
    events += [(index + lag_count, 1, picture) for index, picture in enumerate(pictures) if index >= skipped_count]
    for index, channel, picture in sorted(events):
        origin.publish(picture, index / 25, channel)
    high, low = (record_edge(frames) for frames in origin.frames)
    high_numbers, low_numbers = check_recordings(high), check_recordings(low)
    assert low_numbers.items() <= high_numbers.items()
    high_times_s, low_times_s = read_first_timestamps(high, 0), read_first_timestamps(low, skipped_count / 25)
    assert len(low_times_s) >= 9 and set(list(low_times_s.items())[1:]) <= high_times_s.items()


def test_renditions_stay_aligned_when_their_encoder_restarts():
    origin = Origin()
    for start_s, frame_counts in ((0, (160, 145)), (8, (250, 250))):
        origin.publishers = [object(), object()]
        for index, picture in enumerate(list_pictures(10)):
            for channel in (1, 0):
                if index < frame_counts[channel]:
                    origin.publish(picture, start_s + index / 25, channel)
    high, low = (check_recordings(record_edge(frames)) for frames in origin.frames)
    assert high == low and len(set(high.values())) == 2


@pytest.mark.parametrize("gop", [25, 50, 250])
def test_history_lets_an_edge_start_at_any_keyframe(gop):
    frames, history = Origin().publish_all(list_pictures(32, gop=gop)), SegmentHistory()
    whole = record_edge(frames)
    for index, frame in enumerate(frames):
        history.add_frame(index + 1, frame)
        if index >= 250 and index % gop == min(gop - 1, 60):
            start = index - index % gop
            packager = Packager(lambda: None, list, lambda _sequence: None)
            for live_frame in frames[start : index + 1]:
                packager.write_frame(live_frame)
            assert read_resource(packager, "media.m3u8") is None
            packager.add_outline(HistoryOutline(*take_section(data := bytearray(history.encode_history(start + 1)))))
            assert not packager.is_startable and read_resource(packager, "media.m3u8")
            packager.add_segment_frames(take_section(data)[0])
            assert packager.is_startable == (not data) and packager.prepare_start(PlaylistFormat(is_for_script=True))
            text = read_resource(packager, "media.m3u8")
            names = [segment.uri for segment in parse_playlist(text.decode()).segments if segment.uri]
            assert (read_resource(packager, names[0]) is None) == bool(data) == (gop <= 50)
            assert read_resource(packager, names[-1]) == whole.media[names[-1]]
            while data:
                packager.add_segment_frames(take_section(data)[0])
            assert packager.is_startable and read_resource(packager, "media.m3u8") == text
            assert [read_resource(packager, name) for name in names] == [whole.media[name] for name in names]
    assert take_section(bytearray(history.encode_history(len(frames) - 25 * (10 if gop <= 50 else 22)))) == ([], 0)


@pytest.mark.parametrize(("max_bytes", "expected_count"), [(window.MAX_WINDOW_BYTES, 9), (400_000, 4)])
def test_retention_is_bounded_by_time_and_by_size(monkeypatch, max_bytes, expected_count):
    monkeypatch.setattr(window, "MAX_WINDOW_BYTES", max_bytes)
    packager = create_packager()
    for frame in Origin().publish_all(list_pictures(41), packet_count=10):
        packager.write_frame(frame)
    playlist = parse_playlist(read_resource(packager, "media.m3u8").decode())
    open_index = int(playlist.preload_hint.uri.split(".")[0])
    assert playlist.media_sequence == open_index - 4
    assert read_resource(packager, f"{open_index - expected_count}.ts")
    with pytest.raises(HttpError, match="404"):
        read_resource(packager, f"{open_index - expected_count - 1}.ts")


def test_exception_in_a_window_fails_hls_until_the_next_segment(monkeypatch):
    frames, packager = Origin().publish_all(list_pictures(21)), create_packager()
    for index, frame in enumerate(frames):
        with monkeypatch.context() as patch:
            if 200 <= index < 220:
                patch.setattr(window.SegmentWindow, "add_stamped_frame", lambda *_: 1 / 0)
            packager.write_frame(frame)
        if index == 220:
            assert "ZeroDivisionError" in packager.fault.message and not packager.is_startable
    assert packager.fault is None and packager.is_startable
    monkeypatch.setattr(window.SegmentWindow, "list_segments", lambda _: 1 / 0)
    with pytest.raises(HttpError, match=r"503 packaging_failed.*ZeroDivisionError"):
        read_resource(packager, "media.m3u8")
    assert packager.is_startable


def read_playlist(packager, name="segments.m3u8", player_position=(0, False)):
    return parse_playlist(read_resource(packager, name, player_position).decode())


def list_media_names(playlist):
    return [segment.uri for segment in playlist.segments if segment.uri and not segment.gap_tag]


@pytest.mark.parametrize("picture_count", [399, 401, 407])
@pytest.mark.parametrize("is_same_publisher", [False, True])
def test_end_of_a_publication_lists_the_same_last_pictures_as_a_later_discontinuity(picture_count, is_same_publisher):
    origin, pictures, ended, unaware = Origin(), list_pictures(24), create_packager(), create_packager()
    recently_ended = create_packager()
    origin.publish_all(pictures[:picture_count])
    origin.numberings[0].end_segment()
    origin.publishers[0] = origin.publishers[0] if is_same_publisher else object()
    frames = origin.publish_all(pictures[picture_count:] if is_same_publisher else list_pictures(8))
    for index, frame in enumerate(frames):
        if index == picture_count:
            recently_ended.end_publication(0.0)
            for silence_s in 0.0, 1.0:
                ended.end_publication(silence_s)
            last_name = list_media_names(read_playlist(ended))[-1]
            assert int.from_bytes(read_resource(ended, last_name)[-4:]) == picture_count - 1
            assert not ended.is_startable and read_playlist(ended).segments[-1].duration >= 1.2
        for packager in ended, recently_ended, unaware:
            packager.write_frame(frame)
        if index >= picture_count:
            for name, position in itertools.product(("media.m3u8", "segments.m3u8"), (NO_POSITION, RUNNING_POSITION)):
                assert read_resource(recently_ended, name, position) == read_resource(unaware, name, position)
            assert read_resource(ended, "media.m3u8") == read_resource(unaware, "media.m3u8")
            # A short last segment that has been listed with its media cannot become a gap.
            for position in NO_POSITION, RUNNING_POSITION:
                last_gap = rb"#EXT-X-GAP\n(?=#EXTINF:.*\n%b)" % last_name.encode()
                expected = re.sub(last_gap, b"", read_resource(unaware, "segments.m3u8", position))
                actual = read_resource(ended, "segments.m3u8", position)
                start_segments = read_playlist(unaware, player_position=RUNNING_POSITION).segments[-3:-1]
                # That gap can move a new session's start.
                if position == NO_POSITION and any(segment.gap_tag for segment in start_segments):
                    assert actual.startswith(expected)
                else:
                    assert actual == expected
    for name in last_name, *list_media_names(read_playlist(ended)):
        assert read_resource(ended, name) == read_resource(unaware, name)
    assert ended.is_startable


@pytest.mark.parametrize(("absence_s", "expected_start_index"), [(1, 0), (8, 150), (46, 150)])
def test_new_session_starts_with_an_ended_publication_only_after_a_reconnection(absence_s, expected_start_index):
    origin, packager = Origin(), create_packager()
    for frame in origin.publish_all(list_pictures(14)):
        packager.write_frame(frame)
    packager.end_publication(0.0)
    old_names, origin.publishers[0] = list_media_names(read_playlist(packager)), object()
    for index, picture in enumerate(list_pictures(7)):
        origin.publish(picture, 14 + absence_s + index / 25)
        packager.write_frame(origin.frames[0][-1])
        assert packager.is_startable == (index >= expected_start_index)
    assert set(old_names).isdisjoint(list_media_names(read_playlist(packager))) == (absence_s > 15)


def test_next_publication_lists_no_segment_of_the_previous_one_as_a_gap():
    origin, packager = Origin(), create_packager()
    for frame in origin.publish_all(list_pictures(9)):
        packager.write_frame(frame)
    packager.end_publication(0.0)
    old_playlist, origin.publishers[0] = read_playlist(packager, "media.m3u8"), object()
    query, texts = "?_HLS_msn={}&_HLS_part={}".format(*old_playlist.preload_hint.uri.split(".")), []
    for index, picture in enumerate(list_pictures(3)):
        origin.publish(picture, 30 + index / 25)
        packager.write_frame(origin.frames[0][-1])
        texts.append(read_resource(packager, f"media.m3u8{query}") or b"")
    assert texts[-1] and not any(old_playlist.segments[-1].uri.encode() in text for text in texts)


@pytest.mark.parametrize("is_end_known", [False, True])
def test_short_end_of_a_clip_is_only_ever_a_gap_for_chromium_if_the_next_follows_at_once(is_end_known):
    origin, packager = Origin(), create_packager()
    for frame in (frames := list(origin.publish_all(list_pictures(8.6)))):
        packager.write_frame(frame)
    names, origin.publishers[0] = list_media_names(read_playlist(packager)), object()
    if is_end_known:
        packager.end_publication(0.0)
    assert list_media_names(read_playlist(packager)) == names
    packager.write_frame(origin.publish_all(list_pictures(0.04))[len(frames)])
    assert read_playlist(packager).segments[-1].gap_tag


def test_former_origin_is_listed_until_the_player_has_its_last_segment():
    packager, successor = create_packager(), Origin()
    for frame in Origin().publish_all(list_pictures(14.4)):
        packager.write_frame(frame)
    first_index = read_playlist(packager).media_sequence
    for index, picture in enumerate(list_pictures(12)):
        successor.publish(picture, 3600 + index / 25)
        packager.write_frame(successor.frames[0][-1])
        if index == 190:
            positions = [(first_index + 1, False), (first_index + 4, True), (first_index + 4, False), (0, False)]
            numbers = [read_playlist(packager, player_position=position).media_sequence for position in positions]
            assert [number == first_index for number in numbers] == [True, True, False, False]
    assert read_playlist(packager, player_position=(first_index + 1, False)).media_sequence > first_index + 1000
    assert all(read_resource(packager, f"{first_index + offset}.ts") for offset in range(5))


@pytest.mark.parametrize(("hole_s", "is_continuation"), [(0.4, True), (8, False)])
def test_warm_edge_starts_sessions_throughout_a_change_of_origin(hole_s, is_continuation):
    packager, successor = create_packager(), Origin()
    successor.numberings[0]._segment_index = 10**9
    for frame in Origin().publish_all(list_pictures(14)):
        packager.write_frame(frame)
    for index, picture in enumerate(list_pictures(7)):
        successor.publish(picture, 14 + hole_s + index / 25)
        packager.write_frame(successor.frames[0][-1])
        assert packager.is_startable == packager.prepare_start(PlaylistFormat()) == (is_continuation or index >= 150)
        for name in ("segments.m3u8", "media.m3u8") if packager.is_startable else ():
            playlist = read_playlist(packager, name)
            assert len(list_media_names(playlist)) >= 3 and (playlist.media_sequence > 10**9) == (index >= 150)


@pytest.mark.parametrize(
    ("lost_indexes", "has_other_rendition", "expected_wait_count"),
    [(range(360, 361), False, 50), (range(360, 480), False, 100), (range(360, 361), True, 100)],
)
def test_chromium_starts_only_with_two_segments_that_are_no_gaps(
    lost_indexes, has_other_rendition, expected_wait_count
):
    origin, packager, wait_count = Origin(), create_packager(), 0
    for index, picture in enumerate(list_pictures(30)):
        for channel in range(1 + has_other_rendition):
            origin.publish(picture, index / 25, channel)
        if index in lost_indexes:
            packager.write_gap(Gap(index, index), "upstream_failure")
            continue
        packager.write_frame(origin.frames[0][-1])
        if packager.can_start_strict_player(PlaylistFormat(is_local=True)):
            assert not any(segment.gap_tag for segment in read_playlist(packager, "segments.m3u8").segments[-3:-1])
        else:
            wait_count += packager.can_start_strict_player(PlaylistFormat())
    assert wait_count == expected_wait_count


@pytest.mark.parametrize(("stall_s", "expected_lengths"), [(2.5, [14]), (9, [6, 8])])
def test_backlog_that_chromium_may_skip_is_followed_by_a_discontinuity(stall_s, expected_lengths):
    origin = Origin()
    for index, picture in enumerate(list_pictures(30)):
        origin.publish(picture, index / 25 if index < 268 else max(index / 25, 268 / 25 + stall_s))
    numbers = check_recordings(record_edge(origin.frames[0], playlist_name="segments.m3u8"))
    assert [len(list(group)) for _, group in itertools.groupby(numbers.values())] == expected_lengths
    assert len(set(check_recordings(record_edge(origin.frames[0])).values())) == 1


@pytest.mark.parametrize(("name", "expected_gaps"), [("segments.m3u8", [True, False]), ("media.m3u8", [False, False])])
def test_discontinuity_inside_a_gop_is_a_gap_for_chromium_until_the_next_keyframe(name, expected_gaps):
    origin, packager = Origin(), create_packager()
    for index, picture in enumerate(list_pictures(14.1)):
        if index == 268:
            origin.numberings[0].end_segment()
        origin.publish(picture, index / 25 + 12 * (index >= 268))
        packager.write_frame(origin.frames[0][-1])
    segments = parse_playlist(read_resource(packager, name, RUNNING_POSITION).decode()).segments
    first, second = [segment for segment in segments if segment.uri][-2:]
    assert first.discontinuity and [bool(first.gap_tag), bool(second.gap_tag)] == expected_gaps


@pytest.mark.xfail(reason="LE1", strict=True, raises=AssertionError)
def test_playout_of_clips_that_end_inside_their_second_gop_has_no_gap_for_chromium():
    """Chromium's player fails before its first picture if every second segment is a gap."""
    origin = Origin()
    for _ in range(5):
        origin.publishers[0] = object()
        origin.publish_all(list_pictures(2.6))
    _, text = record_edge(origin.frames[0], playlist_name="segments.m3u8").playlists[-1]
    assert text.count("#EXT-X-GAP") == 0


@pytest.mark.parametrize(("stop_s", "is_gap"), [(1.5, False), (4, True)])
def test_segment_whose_audio_outlasts_its_video_is_a_gap_for_chromium(stop_s, is_gap):
    pictures = list_pictures(8) + [Picture(None, False)] * round(25 * stop_s) + list_pictures(3, start_s=9.4 + stop_s)
    frames = Origin().publish_all(pictures)
    assert ("#EXT-X-GAP" in record_edge(frames, playlist_name="segments.m3u8").playlists[-1][1]) == is_gap
    assert "GAP" not in record_edge(frames).playlists[-1][1]


def test_origin_that_takes_over_within_its_predecessors_first_gop_repeats_no_number():
    origin, successor = Origin(), Origin()
    origin.publish_all(list_pictures(0.6))
    for index, picture in enumerate(list_pictures(1)):
        successor.publish(picture, index / 25, delay_s=max(0.6 - index / 25, 0))
    first, second = (split_frame(each.frames[0][0])[1] for each in (origin, successor))
    assert second.segment_index > first.segment_index and second.discontinuity_index > first.discontinuity_index


@pytest.mark.parametrize(
    "report_time_s",
    [0, 7, pytest.param(None, marks=pytest.mark.xfail(reason="U5", strict=True, raises=AssertionError))],
)
def test_successor_with_a_slow_clock_repeats_no_number(report_time_s):
    origin, successor = Origin(), Origin()
    origin.publish_all(list_pictures(8))
    if report_time_s is not None:
        segment_index = split_frame(origin.frames[0][0])[1].segment_index + report_time_s // 2
        program = successor.programs["sport"] = Program()
        program.record_peer_index(segment_index, 10**6 * (START_TIME_S + report_time_s - 7))
    for index, picture in enumerate(list_pictures(8)):
        successor.publish(picture, 8 + index / 25 - 7)  # Its clock is 7 s behind.
    assert (
        check_recordings(record_edge(origin.frames[0]))
        .keys()
        .isdisjoint(check_recordings(record_edge(successor.frames[0])))
    )


def test_one_freeze_of_the_source_changes_neither_the_parts_nor_the_target_duration():
    pictures = [picture for index, picture in enumerate(list_pictures(30)) if not 293 <= index < 315]
    recording = record_edge(Origin().publish_all(pictures))
    check_recordings(recording)
    assert all("#EXT-X-PART:" in text and "TARGETDURATION:2\n" in text for _, text in recording.playlists)


@pytest.mark.parametrize("is_takeover", [False, True])
def test_short_jump_of_a_program_is_a_discontinuity_without_gaps(is_takeover):
    origin = Origin()
    for index, picture in enumerate(list_pictures(12) + list_pictures(9, start_s=18.4)):
        if index == 300 and is_takeover:
            origin.publishers = [object(), object()]
        for channel in (0, 1):
            origin.publish(picture, index / 25, channel)
    high, low = (record_edge(frames) for frames in origin.frames)
    assert check_recordings(high) == check_recordings(low) and len(set(check_recordings(high).values())) == 2
    assert not any("GAP" in text for _, text in high.playlists)


def start_with_newest_segment(frames):
    """Return the packager of an edge that joins at frame 500, and gets no older segment of the history."""
    history, packager = SegmentHistory(), Packager(lambda: None, list, lambda _sequence: None)
    for index, frame in enumerate(frames[:501]):
        history.add_frame(index + 1, frame)
    packager.write_frame(frames[500])
    packager.add_outline(HistoryOutline(*take_section(data := bytearray(history.encode_history(501)))))
    packager.add_segment_frames(take_section(data)[0])
    return packager


def test_segments_that_a_slow_history_lacks_leave_the_playlist():
    packager = start_with_newest_segment(frames := Origin().publish_all(list_pictures(24.2)))
    first_names = list_media_names(read_playlist(packager, "media.m3u8"))
    for frame in frames[501:]:
        packager.write_frame(frame)
    names = list_media_names(read_playlist(packager))
    assert len(names) == 3 and all(read_resource(packager, name) for name in names)
    packager.abandon_history()
    with pytest.raises(HttpError, match="is a gap"):
        read_resource(packager, first_names[1])


def test_first_playlist_of_a_cold_edge_has_only_segments_that_arrive():
    packager = start_with_newest_segment(Origin().publish_all(list_pictures(21)))
    playlist_formats = PlaylistFormat(is_local=True), PlaylistFormat()
    assert not any(map(packager.prepare_start, playlist_formats)) and read_resource(packager, "segments.m3u8") is None
    packager.is_history_late = True
    assert all(map(packager.prepare_start, playlist_formats)) and not packager.is_startable
    for playlist_format in playlist_formats:
        (name,) = list_media_names(read_playlist(packager, playlist_format.name))
        assert read_resource(packager, name)


@pytest.mark.xfail(reason="HC1", strict=True, raises=HttpError)
def test_segments_that_a_cold_edge_has_listed_survive_the_loss_of_their_history():
    packager = start_with_newest_segment(Origin().publish_all(list_pictures(21)))
    names = list_media_names(read_playlist(packager, "media.m3u8"))
    packager.abandon_history()
    assert all(read_resource(packager, name) for name in names)


def test_playlist_without_parts_has_no_placeholder():
    packager = create_packager()
    for frame in Origin().publish_all(list_pictures(1)):
        packager.write_frame(frame)
    assert read_playlist(packager, "media.m3u8").segments[0].gap_tag and not read_resource(packager, "segments.m3u8")


@pytest.mark.parametrize("gop", [50, 100, 150, 250])
def test_new_channel_starts_after_6_s_with_any_gop(gop):
    packager = create_packager()
    for index, frame in enumerate(Origin(gop / 25).publish_all(list_pictures(7, gop=gop))):
        packager.write_frame(frame)
        assert packager.prepare_start(PlaylistFormat(is_local=True)) == (index >= 150)
    assert all(read_resource(packager, name) for name in list_media_names(read_playlist(packager)))


def read_first_picture_number(packager, name):
    return int.from_bytes(read_resource(packager, name)[3 * 188 - 4 : 3 * 188])


@pytest.mark.parametrize("declared_interval_s", [2, 10])
def test_players_start_at_a_keyframe_of_a_split_gop_and_keep_their_segments(declared_interval_s):
    packager, starts = create_packager(), []
    for index, frame in enumerate(Origin(declared_interval_s).publish_all(list_pictures(70, gop=250))):
        packager.write_frame(frame)
        if index % 15 or not packager.is_startable:
            continue
        name = list_media_names(read_playlist(packager))[-3]
        starts.append((index, number := read_first_picture_number(packager, name)))
        assert not number % 250
        # A player in real time has requested its present segment, and finds the next one listed.
        playlist = read_playlist(packager, player_position=RUNNING_POSITION)
        listed_number = read_first_picture_number(packager, list_media_names(playlist)[0])
        assert all(listed_number <= first + index - start + 25 * playlist.target_duration for start, first in starts)
        playlist = read_playlist(packager, "media.m3u8?other_edge=1")
        offset_s = playlist.start.time_offset + 0.25  # The tolerance of hls.js.
        segment = next(each for each in playlist.segments if (offset_s := offset_s - (each.duration or 7)) < 0)
        assert not read_first_picture_number(packager, segment.uri or segment.parts[0].uri) % 250
        assert read_playlist(packager, "media.m3u8?other_edge=1", RUNNING_POSITION).start is None


@pytest.mark.parametrize("hole_s", [-1.0, 0.4, 3.0])
def test_first_playlist_of_the_next_origin_continues_the_players_dates(hole_s):
    packager, successor = create_packager(), Origin()
    successor.numberings[0]._segment_index = 10**9
    for frame in Origin().publish_all(list_pictures(13)):
        packager.write_frame(frame)
    last_index, texts = read_playlist(packager).media_sequence + 4, []
    for index, picture in enumerate(list_pictures(5)):
        successor.publish(picture, 13 + hole_s + index / 25)
        packager.write_frame(successor.frames[0][-1])
        texts.append(read_resource(packager, "media.m3u8", (last_index, False)).decode())
    former = parse_playlist(texts[0]).segments[-1]
    playlist = next(each for each in map(parse_playlist, texts) if each.media_sequence > last_index)
    assert former.uri == f"{last_index}.ts" and len(list_media_names(playlist)) == 2
    step_s = (playlist.segments[0].program_date_time - former.program_date_time).total_seconds()
    assert step_s == pytest.approx(former.duration, abs=0.002)


@pytest.mark.parametrize("seed", range(8))
def test_edges_that_join_at_different_times_serve_the_same_playlists_and_bytes(seed):
    generator, origin, history = random.Random(seed), Origin(), SegmentHistory()
    gop = generator.choice([25, 48, 50, 125, 250])
    for _ in range(3):
        origin.publishers[0] = object()
        pictures = list_pictures(generator.uniform(20, 30), gop=gop)
        freeze_index = generator.randrange(1, len(pictures))
        del pictures[freeze_index : freeze_index + generator.choice([0, 20, 40])]
        frames = origin.publish_all(pictures)
    keyframe_indexes = [index for index, frame in enumerate(frames[:1000]) if frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG]
    join_indexes, packagers = {0, *generator.sample(keyframe_indexes, 3)}, []
    for index, frame in enumerate(frames):
        history.add_frame(index + 1, frame)
        packagers += [Packager(lambda: None, list, lambda _sequence: None)] * (index in join_indexes)
        for packager in packagers:
            packager.write_frame(frame)
        if index in join_indexes:
            data = bytearray(history.encode_history(index + 1))
            packagers[-1].add_outline(HistoryOutline(*take_section(data)))
            while data:
                packagers[-1].add_segment_frames(take_section(data)[0])
        for packager in packagers[1:] if index % 20 == 0 else ():
            if (text := read_resource(packager, "media.m3u8")) and packager.is_startable:
                # The later edge can lack the first segments.
                body = text[text.index(b"#EXT-X-PROGRAM-DATE-TIME") :]
                assert read_resource(packagers[0], "media.m3u8").endswith(body)
                for name in list_media_names(parse_playlist(text.decode())):
                    assert read_resource(packager, name) == read_resource(packagers[0], name)
    assert len({read_resource(packager, "media.m3u8") for packager in packagers}) == 1
