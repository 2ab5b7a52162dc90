"""HLS sessions in the whole system. The checker judges the reservations, and a channel of records beside them."""

import asyncio
import itertools
import shutil
import time
from functools import partial
from urllib.parse import urljoin

import aiohttp
import msgspec
import pytest

from relaytree.client import Client
from relaytree.model.records import RecordKind
from relaytree.testbed.emulator.network import NetworkFaults
from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.history.manifest import LoadSettings
from tests.support.cluster import assert_passed
from tests.support.hls import sources
from tests.support.hls.clients import (
    Recording,
    check_playlist,
    check_recordings,
    fetch,
    follow_playlist,
    list_segment_numbers,
    open_session,
    parse_playlist,
)
from tests.support.virtual_time import simulate_scenario
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

WARM_UP_S = 9.3  # The origin then has a whole history.


@pytest.fixture(scope="module")
def clip_path(tmp_path_factory):
    return sources.encode_clip(tmp_path_factory.mktemp("hls") / "clip.ts", 70)


class Session:
    """The publishers and players of one script."""

    def __init__(self, run, http: aiohttp.ClientSession) -> None:
        self.cluster, self.injector, self.http, self.tasks = run.cluster, run.injector, http, []

    def publish(self, clip_path, channel="news", origin="origin-1") -> asyncio.Task:
        url = sources.get_publisher_url(self.cluster, origin, channel)
        self.tasks.append(task := asyncio.create_task(sources.publish_clip(url, clip_path)))
        return task

    async def open_session(self, edge, name="news", collection="channels") -> list[str]:
        return await open_session(self.http, sources.get_index_url(self.cluster, edge, name, collection))

    def follow(self, url, is_low_latency=True) -> Recording:
        self.tasks.append(asyncio.create_task(follow_playlist(url, recording := Recording(), is_low_latency)))
        return recording

    async def count_viewers(self, edge, channel="news") -> int:
        return (await self.cluster.fetch_status(edge))["channels"].get(channel, {}).get("viewer_count", 0)


async def run_script(script, arguments, run):
    async with aiohttp.ClientSession() as http:
        session = Session(run, http)
        try:
            return await script(session, *arguments)
        finally:
            for task in session.tasks:
                task.cancel()
            await asyncio.gather(*session.tasks, return_exceptions=True)


def simulate(directory, duration_s, script, *arguments, **scenario_options):
    load = LoadSettings(warm_up_s=1, channel_share=0.2)
    scenario, script = sources.create_scenario(**scenario_options), partial(run_script, script, arguments)
    report, result = simulate_scenario(scenario, directory / "run", duration_s, script, load)
    assert_passed(report)
    return result


def join_media(recording: Recording) -> bytes:
    return b"".join(recording.media.values())


def find_longest_wait_s(recording: Recording) -> float:
    """Return the longest time for which the playlist did not change."""
    changes = [next(group)[0] for _, group in itertools.groupby(recording.playlists, lambda entry: entry[1])]
    return max(later - earlier for earlier, later in itertools.pairwise(changes))


async def reload_playlist(http, url, recording: Recording) -> None:
    """Unlike `follow_playlist`, it waits for no media."""
    query = ""
    while True:
        status, body = await fetch(http, url + query)
        assert status == 200
        recording.playlists.append((time.monotonic(), body.decode()))
        query = "?_HLS_msn={}&_HLS_part={}".format(*parse_playlist(body.decode()).preload_hint.uri.split("."))


async def start_at_each_edge(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    start_durations_s, recordings, reloads = [], [], []
    for edge in sources.EDGES:
        start_time_s = time.monotonic()
        url, _ = await session.open_session(edge)
        start_durations_s.append(time.monotonic() - start_time_s)
        recordings.append(session.follow(url, is_low_latency=edge != "edge-3"))
        reloads.append(Recording())
        session.tasks.append(asyncio.create_task(reload_playlist(session.http, url, reloads[-1])))
        await asyncio.sleep(0.7)
    async with (
        Client(session.cluster.tokens["view"]) as client,
        client.subscribe(session.cluster.urls["edge-1"], "news", start_at_keyframe=True) as subscription,
    ):
        records = []
        while len(records) < 6 * sources.FPS:
            records += await subscription.read_records()
    return start_durations_s, recordings, reloads, records


@pytest.mark.parametrize("thread_count", [6, 11])  # The frame sizes of x264 depend on it.
def test_cold_edges_start_from_the_origins_history_and_serve_the_publishers_bytes(tmp_path, thread_count):
    options = sources.VIDEO_OPTIONS.replace("300k", "2600k") + f" -threads {thread_count}"
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 25, options, "640x360")
    result = simulate(tmp_path, 20, start_at_each_edge, clip_path, bitrate_kbps=2900)
    start_durations_s, recordings, reloads, records = result
    assert max(start_durations_s) < 1.0
    assert len(set(check_recordings(*recordings).values())) == 1
    stream = b"".join(frame.payload for frame in sources.split_clip(clip_path))
    for recording in recordings:
        assert not recording.errors
        assert sum(segment.uri is not None for segment in parse_playlist(recording.playlists[0][1]).segments) >= 3
        assert len(join_media(recording)) > len(stream) / 3 and join_media(recording) in stream
    assert find_longest_wait_s(recordings[0]) < 0.6  # This player waits for the history's older segments.
    assert all(len(reload.playlists) > 20 and find_longest_wait_s(reload) < 0.3 for reload in reloads)
    assert {record.kind for record in records} == {RecordKind.FRAME}
    assert b"".join(record.payload for record in records) in stream


async def interrupt_source(session, clip_path, event):
    encoder = session.publish(clip_path)
    if event in ("failover", "switchover"):
        await asyncio.sleep(0.7)
        session.publish(clip_path, origin="origin-2")
    await asyncio.sleep(WARM_UP_S)
    urls = [(await session.open_session(edge))[0] for edge in sources.EDGES[:2]]
    recordings = [session.follow(urls[0]), session.follow(urls[1], is_low_latency=False)]
    await asyncio.sleep(3)
    if event == "encoder restart":
        encoder.cancel()
        await asyncio.sleep(1)
        session.publish(clip_path)
    elif event == "switchover":
        await session.injector.terminate_process("node:origin-1")
    else:
        fault = await session.injector.apply_fault("kill", "node:origin-1")
        if event == "origin restart":
            await asyncio.sleep(1)
            await session.injector.undo_fault(fault)
            while await session.cluster.fetch_unready_reason("origin-1"):
                await asyncio.sleep(0.1)
            session.publish(clip_path)
    await asyncio.sleep(4)
    recordings.append(session.follow((await session.open_session("edge-3"))[0]))
    await asyncio.sleep(6)
    return recordings


@pytest.mark.parametrize("event", ["encoder restart", "origin restart", "failover", "switchover"])
def test_numbers_rise_with_one_discontinuity_when_the_source_changes(tmp_path, clip_path, event):
    recordings = simulate(tmp_path, 30, interrupt_source, clip_path, event)
    numbers = check_recordings(*recordings)
    playlists = [parse_playlist(text) for recording in recordings for _, text in recording.playlists]
    fetched_indexes = {int(name.split(".")[0]) for recording in recordings for name in recording.media}
    first_number, second_number = sorted({numbers[index] for index in fetched_indexes & numbers.keys()})
    if event == "encoder restart":
        assert second_number == first_number + 1 and len(numbers) == max(numbers) - min(numbers) + 1
    first_index = min(index for index, number in numbers.items() if number == second_number)
    parts_recording, segments_recording, _ = recordings
    segments = [segment for playlist in playlists for segment in playlist.segments]
    assert {segment.discontinuity for segment in segments if segment.uri == f"{first_index}.ts"} == {True}
    assert {f"{first_index}.0.ts", f"{first_index + 3}.0.ts"} <= parts_recording.media.keys()
    gap_names = {segment.uri for playlist in playlists for segment in playlist.segments if segment.gap_tag}
    # A player of whole segments gets every one, also the last before the change.
    assert {
        f"{index}.ts" for index in numbers if min(numbers) + 1 < index < max(numbers) - 1
    } - gap_names <= segments_recording.media.keys()
    assert not segments_recording.errors
    assert find_longest_wait_s(parts_recording) < (1 if event == "switchover" else 2)


async def lose_frames(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    recordings = [session.follow((await session.open_session(edge))[0]) for edge in sources.EDGES[:2]]
    await asyncio.sleep(2)
    fault = await session.injector.apply_fault("pause", "node:edge-1")
    await asyncio.sleep(5)
    await session.injector.undo_fault(fault)
    await asyncio.sleep(8)
    return recordings


def test_lost_frames_become_gaps_without_changing_the_numbers(tmp_path, clip_path):
    damaged, whole = simulate(tmp_path, 26, lose_frames, clip_path)
    numbers = check_recordings(damaged, whole)
    assert len(set(numbers.values())) == 1 and len(numbers) == max(numbers) - min(numbers) + 1
    segments = [segment for _, text in damaged.playlists for segment in parse_playlist(text).segments]
    assert any(part.gap == "YES" for segment in segments for part in segment.parts)
    assert not any("GAP" in text for _, text in whole.playlists)
    # The recordings can end between the arrivals of one part at the two edges.
    names = [name for name in whole.media if name != list(whole.media)[-1] or name in damaged.media]
    assert list(damaged.media)[-20:] == names[-20:]
    assert (
        damaged.playlists[-1][0]
        - next(time_s for time_s, text in whole.playlists if text.endswith(damaged.playlists[-1][1][-40:]))
        < 0.1
    )
    # A segment continues only up to its first loss, because later pictures could not be decoded.
    for name in damaged.media:
        segment_index, part_index, _ = name.split(".")
        assert part_index == "0" or f"{segment_index}.{int(part_index) - 1}.ts" in damaged.media


async def crash_edge(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    first_url, second_url = await session.open_session("edge-1", collection="watch")
    first_recording = session.follow(first_url)
    await asyncio.sleep(2.7)
    edges = [
        next(edge for edge in sources.EDGES if url.startswith(session.cluster.urls[edge]))
        for url in (first_url, second_url)
    ]
    viewer_counts = [await session.count_viewers(edge) for edge in edges]
    await session.injector.apply_fault("kill", f"node:{edges[0]}")
    crash_time_s, second_recording = time.monotonic(), session.follow(second_url)
    await asyncio.sleep(4)
    return viewer_counts, await session.count_viewers(edges[1]), crash_time_s, first_recording, second_recording


def test_session_continues_at_the_second_edge_without_a_missing_part(tmp_path, clip_path):
    viewer_counts, second_count, crash_time_s, first, second = simulate(tmp_path, 20, crash_edge, clip_path)
    assert (viewer_counts, second_count) == ([1, 0], 1)
    check_recordings(first, second)
    assert not second.errors
    stream = b"".join(frame.payload for frame in sources.split_clip(clip_path))
    assert b"".join((first.media | second.media).values()) in stream
    assert second.playlists[0][0] < crash_time_s + 1


async def resume_like_hls_js(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    index_url = sources.get_index_url(session.cluster, "edge-1", "news")
    async with aiohttp.ClientSession(headers={"Origin": "null"}) as http:
        first_url, second_url = await open_session(http, index_url)
    await asyncio.sleep(1)
    first_text = (await fetch(session.http, first_url))[1].decode()
    await session.injector.apply_fault("kill", "node:edge-1")
    crash_time_s, (report,) = time.monotonic(), parse_playlist(first_text).rendition_reports
    assert second_url.startswith(report.uri)
    _, second_text = await fetch(session.http, f"{second_url}&_HLS_msn={report.last_msn}&_HLS_part={report.last_part}")
    duration_s = time.monotonic() - crash_time_s
    return duration_s, first_text, second_text.decode(), (await fetch(session.http, second_url))[1].decode()


def test_second_edge_offers_a_script_only_the_parts_after_those_of_the_first(tmp_path, clip_path):
    duration_s, *texts = simulate(tmp_path, 15, resume_like_hls_js, clip_path)
    first, resumed, later = (
        [part for segment in check_playlist(text, 2).segments for part in segment.parts] for text in texts
    )
    assert duration_s < 1
    assert parse_playlist(texts[0]).part_inf.part_target == 0.21
    count = [part.uri for part in resumed].index(first[-1].uri) + 1
    assert [part.gap for part in resumed] == ["YES"] * count + [None] * (len(resumed) - count)
    assert not resumed[count].independent and not any(part.gap for part in later)


async def resume_during_transfer(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    async with aiohttp.ClientSession(headers={"Origin": "null"}) as http:
        first_url, second_url = await open_session(http, sources.get_index_url(session.cluster, "edge-1", "news"))
    playlist = parse_playlist((await fetch(session.http, first_url))[1].decode())
    *fetched_parts, lost_part = playlist.segments[-1].parts
    for part in fetched_parts:
        await fetch(session.http, urljoin(first_url, part.uri))
    await session.injector.apply_fault("kill", "node:edge-1")
    (report,) = playlist.rendition_reports
    _, text = await fetch(session.http, f"{second_url}&_HLS_msn={report.last_msn}&_HLS_part={report.last_part}")
    return lost_part.uri, text.decode()


@pytest.mark.xfail(reason="U24", strict=True, raises=AssertionError)
def test_second_edge_offers_a_script_the_part_whose_transfer_has_failed(tmp_path, clip_path):
    lost_uri, text = simulate(tmp_path, 12, resume_during_transfer, clip_path)
    parts = {part.uri: part for segment in parse_playlist(text).segments for part in segment.parts}
    assert not parts[lost_uri].gap


async def reload_during_partition(session, clip_path, isolated_groups):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    async with aiohttp.ClientSession(headers={"Origin": "null"}) as http:
        script_url, _ = await open_session(http, sources.get_index_url(session.cluster, "edge-1", "news"))
    await session.cluster.set_network_faults(NetworkFaults(isolated_groups=tuple(map(frozenset, isolated_groups))))
    await asyncio.sleep(0.1)
    hint = parse_playlist((await fetch(session.http, script_url))[1].decode()).preload_hint
    start_time_s, query = time.monotonic(), "&_HLS_msn={}&_HLS_part={}".format(*hint.uri.split("."))
    statuses = [(await fetch(session.http, url))[0] for url in (script_url + query, script_url)]
    return statuses, time.monotonic() - start_time_s


@pytest.mark.parametrize("isolated_groups", [[sources.EDGES], [[edge] for edge in sources.EDGES]])
def test_script_gets_only_retryable_statuses_while_both_of_its_edges_are_cut_off(tmp_path, clip_path, isolated_groups):
    statuses, duration_s = simulate(tmp_path, 5, reload_during_partition, clip_path, isolated_groups)
    assert statuses == [503, 200] and duration_s < 2


@pytest.mark.xfail(reason="YB6", strict=True, raises=AssertionError)
def test_isolated_edge_does_not_keep_a_script_from_its_second_edge(tmp_path, clip_path):
    statuses, _ = simulate(tmp_path, 5, reload_during_partition, clip_path, [sources.EDGES[:1]])
    assert 200 not in statuses


async def replace_publisher_inside_a_gop(session, clip_path, second_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    index_url = sources.get_index_url(session.cluster, "edge-1", "news") + "&container=fmp4"
    recording = session.follow((await open_session(session.http, index_url))[0], is_low_latency=False)
    await asyncio.sleep(1.5)
    session.publish(second_path)
    await asyncio.sleep(6)
    return recording


def test_audio_before_a_new_publishers_first_keyframe_joins_no_segment_of_the_previous_one(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 14, f"{sources.VIDEO_OPTIONS} -pes_payload_size 0")
    frames = sources.split_clip(clip_path)
    (second_path := tmp_path / "second.ts").write_bytes(b"".join(frame.payload for frame in frames[30:]))
    recording = simulate(tmp_path, 5, replace_publisher_inside_a_gop, clip_path, second_path)
    assert not recording.errors and len(set(check_recordings(recording).values())) == 2


async def watch_hevc(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    recordings = []
    for edge in sources.EDGES[:2]:
        recordings.append(session.follow((await session.open_session(edge))[0]))
        await asyncio.sleep(2.5)
    index_url = sources.get_index_url(session.cluster, "edge-1", "news")
    return recordings, [await fetch(session.http, f"{index_url}&container={name}") for name in ("mpegts", "avi")]


def test_hevc_is_served_as_fmp4_with_the_same_bytes_at_cold_edges(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 20, sources.HEVC_OPTIONS)
    (first, second), ((_, text), (status, _)) = simulate(tmp_path, 16, watch_hevc, clip_path)
    check_recordings(first, second)
    assert not first.errors and not second.errors
    common_names = first.media.keys() & second.media.keys()
    assert {name.rpartition(".")[2] for name in common_names} == {"mp4", "m4s"} and len(common_names) > 20
    assert b"/media.m3u8" in text and status == 400


async def stop_polling(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    polled_urls, idle_urls = [await session.open_session("edge-1") for _ in range(2)]
    recording = session.follow(polled_urls[0], is_low_latency=False)
    viewer_counts = [await session.count_viewers("edge-1")]
    await asyncio.sleep(30)
    viewer_counts.append(await session.count_viewers("edge-1"))
    answers = [await fetch(session.http, url) for url in idle_urls]
    session.tasks[-1].cancel()
    await asyncio.sleep(30)
    return viewer_counts, recording, answers, (await session.cluster.fetch_status("edge-1"))["channels"]


def test_session_counts_while_it_polls_and_then_expires_at_both_edges(tmp_path, clip_path):
    viewer_counts, recording, answers, channels = simulate(tmp_path, 10, stop_polling, clip_path)
    assert viewer_counts == [2, 1] and not recording.errors
    assert [(status, msgspec.json.decode(body)["reason"]) for status, body in answers] == [(403, "session_expired")] * 2
    assert "news" not in channels


async def misuse_session(session, clip_path):
    for channel in ("news", "sport-high"):
        session.publish(clip_path, channel)
    await asyncio.sleep(WARM_UP_S)
    url, second_url = await session.open_session("edge-1")
    await session.open_session("edge-1", "sport-high")
    token = url.split("/")[-3]
    forged_token = token[:5] + ("B" if token[5] == "A" else "A") + token[6:]
    unlisted_edge = next(edge for edge in sources.EDGES[1:] if not second_url.startswith(session.cluster.urls[edge]))
    urls = {
        "other channel": url.replace("/news/", "/sport-high/"),
        "forged": url.replace(token, forged_token),
        "unlisted edge": url.replace(session.cluster.urls["edge-1"], session.cluster.urls[unlisted_edge]),
        "no token": sources.get_index_url(session.cluster, "edge-1", "news").partition("?")[0],
        "records": sources.get_index_url(session.cluster, "edge-2", "records"),
        "no publisher": sources.get_index_url(session.cluster, "edge-2", "sport-low"),
        "unknown": sources.get_index_url(session.cluster, "edge-2", "weather"),
        "full edge": sources.get_index_url(session.cluster, "edge-1", "news"),
    }
    statuses = {name: (await fetch(session.http, url))[0] for name, url in urls.items()}
    recordings = [session.follow(url) for _ in range(20)]
    await asyncio.sleep(30)
    return statuses, recordings


def test_session_is_one_viewer_of_one_channel(tmp_path, clip_path):
    statuses, recordings = simulate(tmp_path, 15, misuse_session, clip_path, viewer_egress_mbps=1.3)
    assert statuses == {
        **dict.fromkeys(["other channel", "forged", "unlisted edge"], 403),
        "no token": 401,
        "records": 409,
        "no publisher": 503,
        "unknown": 404,
        "full edge": 503,
    }
    media_s = 0.2 * sum(len(recording.media) for recording in recordings)
    assert 30 < media_s < 3 * 30
    assert {status for recording in recordings for _, status in recording.errors} == {429}


async def watch_program(session, clip_paths):
    for channel, clip_path in clip_paths.items():
        session.publish(clip_path, channel)
        await asyncio.sleep(0.3)
    await asyncio.sleep(WARM_UP_S)
    list_url = f"{session.cluster.urls['edge-2']}/v1/channels.m3u?token={session.cluster.tokens['view']}"
    lines = (await fetch(session.http, list_url))[1].decode().splitlines()
    entries, variants, recordings = dict(zip(lines[1::2], lines[2::2], strict=True)), {}, {}
    for name in ("sport", "radio 1"):
        async with session.http.get(entries[f"#EXTINF:-1,{name}"]) as response:
            text = await response.text()
        playlists = parse_playlist(text).playlists
        variants[name] = text
        for variant in playlists[: len(playlists) // 2]:
            recordings[variant.uri.split("/")[-2]] = session.follow(urljoin(str(response.url), variant.uri), False)
    await asyncio.sleep(8)
    return lines[0], list(entries), variants, recordings


def test_channel_list_leads_to_aligned_renditions_and_to_radio(tmp_path, clip_path):
    low_options = sources.VIDEO_OPTIONS.replace("300k", "100k -profile:v baseline")
    clip_paths = {
        "sport-low": sources.encode_clip(tmp_path / "low.ts", 25, low_options, "160x90"),
        "sport-high": clip_path,
        "radio 1": sources.encode_clip(tmp_path / "radio.ts", 25, "-vn -c:a aac -b:a 128k"),
    }
    header, entries, variants, recordings = simulate(tmp_path, 10, watch_program, clip_paths)
    assert [header, *entries] == [
        "#EXTM3U",
        *(f"#EXTINF:-1,{name}" for name in ("records", "news", "sport", "radio 1")),
    ]
    infos = [variant.stream_info for text in variants.values() for variant in parse_playlist(text).playlists]
    assert [(info.codecs, info.resolution) for info in infos] == [
        *[("avc1.64000d,mp4a.40.2", (320, 180)), ("avc1.42c00c,mp4a.40.2", (160, 90))] * 2,
        *[("mp4a.40.2", None)] * 2,
    ]
    for info, recording in zip((infos[0], infos[1], infos[4]), recordings.values(), strict=True):
        assert not recording.errors
        segments = [segment for _, text in recording.playlists for segment in check_playlist(text).segments]
        rates = [
            8 * len(recording.media[entry.uri]) / entry.duration for entry in segments if entry.uri in recording.media
        ]
        assert 0.85 < info.bandwidth / max(rates) < 1.15
    high, low = (check_recordings(recordings[name]) for name in ("sport-high", "sport-low"))
    common_indexes = high.keys() & low.keys()
    assert len(common_indexes) > 5
    for index in common_indexes:
        assert high[index] == low[index]
    for name in recordings["sport-high"].media.keys() & recordings["sport-low"].media.keys():
        times_s = [
            sources.read_first_decoding_time_s(recordings[key].media[name]) for key in ("sport-high", "sport-low")
        ]
        assert times_s[0] == pytest.approx(times_s[1], abs=0.1)


async def open_program_like_ffmpeg(session, clip_path):
    """Load each rendition's playlist, and then its first two segments in real time. Return their names and statuses."""
    for channel in "sport-high", "sport-low":
        session.publish(clip_path, channel)
    await asyncio.sleep(25)

    async def open_program(edge):
        async with aiohttp.ClientSession(headers={"Range": "bytes=0-"}) as http:
            urls = await open_session(http, sources.get_index_url(session.cluster, edge, "sport"))
            playlists, answers = [parse_playlist((await fetch(http, url))[1].decode()) for url in urls], []
            for url, playlist in zip(urls, playlists, strict=True):
                for segment in playlist.segments[-3:-1]:
                    answers.append((segment.uri, (await fetch(http, urljoin(url, segment.uri)))[0]))
                    await asyncio.sleep(6)
            return answers

    return await asyncio.gather(*map(open_program, sources.EDGES))


def test_cold_edges_serve_the_listed_segments_of_a_program_with_long_gops(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 60, f"{sources.VIDEO_OPTIONS} -g 150")
    for answers in simulate(tmp_path, 10, open_program_like_ffmpeg, clip_path, keyframe_interval_s=6):
        assert [status for _, status in answers] == [200] * 4
        assert abs(int(answers[0][0].removesuffix(".ts")) - int(answers[2][0].removesuffix(".ts"))) <= 1


async def time_first_answers(session, clip_path, warm_up_s):
    session.publish(clip_path)
    await asyncio.sleep(warm_up_s)
    durations_s = []
    for edge in sources.EDGES:
        start_time_s = time.monotonic()
        async with aiohttp.ClientSession(headers={"Range": "bytes=0-", "User-Agent": "Lavf/61"}) as http:
            (url,) = await open_session(http, sources.get_index_url(session.cluster, edge, "news"))
            for segment in parse_playlist((await fetch(http, url))[1].decode()).segments:
                assert (await fetch(http, urljoin(url, segment.uri)))[0] == 200
        durations_s.append(time.monotonic() - start_time_s)
    return durations_s


@pytest.mark.parametrize(("interval_s", "warm_up_s"), [(2, 9.3), (6, 6.3), (6, 25)])
def test_ffmpeg_has_all_listed_segments_of_a_cold_edge_within_2_s(tmp_path, interval_s, warm_up_s):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 35, f"{sources.VIDEO_OPTIONS} -g {25 * interval_s}")
    durations_s = simulate(tmp_path, 5, time_first_answers, clip_path, warm_up_s, keyframe_interval_s=interval_s)
    assert max(durations_s) < 2, durations_s


@pytest.mark.parametrize(("warm_up_s", "declared_interval_s"), [(35, 10), (34.5, 10), (38, 10), (37, 2)])
def test_cold_edge_starts_a_session_within_2_s_in_the_middle_of_a_gop_of_10_s(tmp_path, warm_up_s, declared_interval_s):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 50, f"{sources.VIDEO_OPTIONS} -g 250")
    durations_s = simulate(
        tmp_path, 5, time_first_answers, clip_path, warm_up_s, keyframe_interval_s=declared_interval_s
    )
    assert max(durations_s) < 2, durations_s


async def time_script_start(session, clip_path, delay_s):
    session.publish(clip_path)
    await asyncio.sleep(delay_s)
    start_time_s = time.monotonic()
    async with aiohttp.ClientSession(headers={"Origin": "null"}) as http:
        url, _ = await open_session(http, sources.get_index_url(session.cluster, "edge-1", "news"))
        duration_s = time.monotonic() - start_time_s
        return duration_s, parse_playlist((await fetch(http, url))[1].decode())


@pytest.mark.parametrize("delay_s", [25.5, 29.3])
def test_cold_edge_behind_a_narrow_trunk_starts_a_script_by_the_next_keyframe(tmp_path, delay_s):
    rate_options = "-b:v 2000k -minrate 2000k -maxrate 2000k -bufsize 500k -x264-params nal-hrd=cbr"
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 45, f"{sources.VIDEO_OPTIONS} -g 250 {rate_options}", "64x64")
    options = {"bitrate_kbps": 2250, "keyframe_interval_s": 10, "trunk_capacity_mbps": 3.5}
    duration_s, playlist = simulate(tmp_path, 5, time_script_start, clip_path, delay_s, **options)
    assert duration_s < 30 - delay_s + 1 and len(playlist.segments) >= 3


async def list_start_segments(session, video_path, audio_path, delay_s):
    """Return the segment at which ffmpeg starts each rendition, for sessions at intervals of 0.1 s."""
    session.publish(video_path, "sport-high")
    await asyncio.sleep(0.5)
    session.publish(audio_path, "sport-low")
    start_time_s = time.monotonic() + delay_s
    await asyncio.sleep(12)
    for url in await session.open_session("edge-1", "sport"):
        session.follow(url, is_low_latency=False)

    async def open_program(index):
        await asyncio.sleep(start_time_s + index / 10 - time.monotonic())
        async with aiohttp.ClientSession(headers={"Range": "bytes=0-", "User-Agent": "Lavf/61"}) as http:
            urls = await open_session(http, sources.get_index_url(session.cluster, "edge-1", "sport"))
            playlists = [parse_playlist((await fetch(http, url))[1].decode()) for url in urls]
        return [int(playlist.segments[-3:][0].uri.removesuffix(".ts")) for playlist in playlists]

    return await asyncio.gather(*map(open_program, range(20)))


def test_ffmpeg_starts_audio_beside_video_that_has_completed_one_more_segment(tmp_path):
    video_path = sources.encode_clip(tmp_path / "video.ts", 45, f"{sources.VIDEO_OPTIONS} -g 250", "64x64")
    audio_path = sources.encode_clip(tmp_path / "audio.ts", 45, "-vn -c:a aac -b:a 48k")
    starts = simulate(tmp_path, 5, list_start_segments, video_path, audio_path, 34.5, keyframe_interval_s=10)
    assert len({video_index for video_index, _ in starts}) == 2
    # ffmpeg moves a rendition that starts one segment before another.
    assert all(0 <= video_index - audio_index <= 1 for video_index, audio_index in starts), starts


async def join_during_drain(session, clip_path):
    async def request_status(edge, delay_s):
        await asyncio.sleep(delay_s)
        url = sources.get_index_url(session.cluster, edge, "news")
        async with session.http.get(url) as response:
            return response.status

    session.publish(clip_path, origin="origin-2")
    await asyncio.sleep(10)
    session.publish(clip_path)
    await asyncio.sleep(23.5)
    leader_url = session.cluster.urls[await wait_until(partial(find_planner, session.cluster, "leader"))]
    async with session.cluster.session.put(f"{leader_url}/v1/drains/node:origin-2") as response:
        assert response.ok, await response.text()
    requests = (request_status(sources.EDGES[index % 3], index / 4) for index in range(24))
    return await asyncio.gather(*requests)


def test_drain_refuses_no_session_that_starts_inside_a_gop_of_10_s(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 60, f"{sources.VIDEO_OPTIONS} -g 250")
    assert set(simulate(tmp_path, 5, join_during_drain, clip_path, keyframe_interval_s=10)) == {200}


async def stop_one_encoder(session, clip_path):
    channels = "sport-high", "sport-low"
    encoders = [session.publish(clip_path, channel) for channel in channels]
    await asyncio.sleep(0.7)
    for channel in channels:
        session.publish(clip_path, channel, "origin-2")
    await asyncio.sleep(WARM_UP_S)
    recordings = [session.follow(url) for url in (await session.open_session("edge-1", "sport"))[:2]]
    await asyncio.sleep(2)
    encoders[0].cancel()
    await asyncio.sleep(16)
    publishers = (await session.cluster.fetch_status("origin-2"))["publishers"]
    return recordings, [publishers[channel]["is_active"] for channel in channels]


def test_program_follows_a_rendition_to_its_backup_origin_and_stays_aligned(tmp_path, clip_path):
    (high, low), activities = simulate(tmp_path, 10, stop_one_encoder, clip_path)
    assert activities == [True, True]
    check_recordings(high)
    check_recordings(low)
    names = list(high.media)[-31:-1]
    assert [high.media[name] for name in names] == [low.media.get(name) for name in names]


async def request_variant_uris(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    uris = []
    for edge, headers in itertools.product(sources.EDGES, ({}, {"Range": "bytes=0-"})):
        async with session.http.get(
            sources.get_index_url(session.cluster, edge, "news", "watch"), headers=headers
        ) as response:
            uris.append(
                (
                    str(response.url.origin()),
                    parse_playlist(await response.text()).playlists[0].uri,
                    len(response.history),
                )
            )
    return uris


def test_steered_session_names_its_edge_also_without_a_redirect(tmp_path, clip_path):
    uris = simulate(tmp_path, 10, request_variant_uris, clip_path)
    assert all(uri.startswith(f"{edge_url}/v1/hls/") for edge_url, uri, _ in uris)
    assert not all(redirects for _, _, redirects in uris)


async def pause_edge(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    url, _ = await session.open_session("edge-1")
    await fetch(session.http, url)
    fault = await session.injector.apply_fault("pause", "node:edge-1")
    await asyncio.sleep(25)
    await session.injector.undo_fault(fault)
    await asyncio.sleep(4)
    return (await fetch(session.http, url))[0]


def test_pause_of_an_edge_expires_no_session(tmp_path, clip_path):
    assert simulate(tmp_path, 10, pause_edge, clip_path) == 200


async def share_session(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    urls = await session.open_session("edge-1")
    recordings = [session.follow(url, is_low_latency=False) for url in urls * 2]
    await asyncio.sleep(30)
    return recordings


def test_two_edges_of_a_session_share_its_rate_limit(tmp_path, clip_path):
    recordings = simulate(tmp_path, 10, share_session, clip_path)
    assert 60 < 2 * sum(len(recording.media) for recording in recordings) <= 30 + 1.5 * 30 + 20
    assert {status for recording in recordings for _, status in recording.errors} == {429}


async def end_publication(session, clip_path):
    publisher = session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    url, _ = await session.open_session("edge-1")
    recordings = [session.follow(url), session.follow(urljoin(url, "segments.m3u8"), is_low_latency=False)]
    await publisher
    end_time_s = time.monotonic()
    await asyncio.sleep(18)
    return recordings, end_time_s, await fetch(session.http, url)


def test_last_pictures_of_a_publication_are_listed_and_its_playlist_then_expires(tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 12.5)
    recordings, end_time_s, (status, body) = simulate(tmp_path, 10, end_publication, clip_path)
    check_recordings(*recordings)
    stream = b"".join(frame.payload for frame in sources.split_clip(clip_path))
    assert all(stream.endswith(join_media(recording)) for recording in recordings)
    assert recordings[0].playlists[-1][0] < end_time_s + 0.1
    assert end_time_s + 14.5 < recordings[1].errors[0][0]
    assert (status, msgspec.json.decode(body)["reason"]) == (503, "no_publisher")


async def wait_for_short_publication(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(1)
    start_time_s, answer = (
        time.monotonic(),
        await fetch(session.http, sources.get_index_url(session.cluster, "edge-1", "news")),
    )
    return time.monotonic() - start_time_s, *answer


def test_waiting_request_is_refused_when_the_publisher_leaves(tmp_path):
    duration_s, status, body = simulate(
        tmp_path, 6, wait_for_short_publication, sources.encode_clip(tmp_path / "clip.ts", 3)
    )
    assert (status, msgspec.json.decode(body)["reason"]) == (503, "no_publisher") and duration_s < 4.5


async def read_like_ffmpeg(session, clip_path):
    """Fetch a segment in each target duration, from three before the end. Skip those that are no longer listed."""
    for origin in "origin-1", "origin-2":
        session.publish(clip_path, origin=origin)
    await asyncio.sleep(WARM_UP_S)
    url = urljoin((await session.open_session("edge-1"))[0], "segments.m3u8")
    recording, indexes = session.follow((await session.open_session("edge-1"))[0], is_low_latency=False), []
    start_time_s, stall_s = time.monotonic(), 0
    for count in range(11):
        await asyncio.sleep(start_time_s + 2 * count - time.monotonic())
        if count == 2:
            session.tasks.append(asyncio.create_task(session.injector.terminate_process("node:origin-1")))
        while True:
            listed = list_segment_numbers(parse_playlist((await fetch(session.http, url))[1].decode()))
            if index := min((key for key in listed if key > indexes[-1]), default=None) if indexes else max(listed) - 2:
                break
            await asyncio.sleep(1)  # Half a target duration (RFC 8216, 6.3.4).
            stall_s += 1
            assert stall_s <= 2
        assert (await fetch(session.http, urljoin(url, f"{index}.ts")))[0] == 200
        indexes.append(index)
    await asyncio.sleep(2)
    return indexes, sorted(int(name.removesuffix(".ts")) for name in recording.media)


def test_real_time_player_skips_no_segment_at_a_switchover(tmp_path, clip_path):
    indexes, all_indexes = simulate(tmp_path, 35, read_like_ffmpeg, clip_path)
    assert indexes == [index for index in all_indexes if indexes[0] <= index <= indexes[-1]]
    assert len(indexes) == 11 and indexes[-1] > indexes[0] + 20


async def return_to_second_edge(session, clip_path):
    session.publish(clip_path)
    await asyncio.sleep(WARM_UP_S)
    first_url, second_url = await session.open_session("edge-1")
    fault = await session.injector.apply_fault("pause", "node:edge-1")
    statuses = [(await fetch(session.http, second_url))[0]]
    await asyncio.sleep(2)
    statuses.append((await fetch(session.http, second_url))[0])
    await asyncio.sleep(3)
    await session.injector.undo_fault(fault)
    session.follow(first_url, is_low_latency=False)
    await asyncio.sleep(26)
    await session.injector.apply_fault("kill", "node:edge-1")
    return [*statuses, (await fetch(session.http, second_url))[0]]


def test_session_fails_over_to_its_second_edge_twice(tmp_path, clip_path):
    assert simulate(tmp_path, 8, return_to_second_edge, clip_path) == [200] * 3
