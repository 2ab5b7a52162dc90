"""An HLS client that records what it gets, and the rules of RFC 8216 and its second edition for those records."""

import asyncio
import itertools
import time
from dataclasses import dataclass, field
from urllib.parse import urljoin

import aiohttp
import m3u8
from yarl import URL


@dataclass
class Recording:
    playlists: list[tuple[float, str]] = field(default_factory=list)  # With the monotonic time.
    media: dict[str, bytes] = field(default_factory=dict)  # By the last segment of the path.
    errors: list[tuple[float, int | str]] = field(default_factory=list)  # The status, or the exception's name.


def parse_playlist(text: str) -> m3u8.M3U8:
    m3u8.parse(text, strict=True)
    return m3u8.loads(text)


def list_segment_numbers(playlist: m3u8.M3U8) -> dict[int, int]:
    """Return the discontinuity sequence number of each media sequence number, as a player counts them.

    The parser drops the tags of a segment that has only parts so far, so that one is left out.
    """
    tag_counts = itertools.accumulate(int(segment.discontinuity) for segment in playlist.segments if segment.uri)
    return {
        index: playlist.discontinuity_sequence + count
        for index, count in enumerate(tag_counts, playlist.media_sequence)
    }


def check_playlist(text: str, min_hold_back_count: int = 3) -> m3u8.M3U8:
    playlist = parse_playlist(text)
    extension = "m4s" if playlist.segment_map else "ts"
    assert playlist.segments and not playlist.is_endlist, text
    for index, segment in enumerate(playlist.segments, playlist.media_sequence):
        for part_index, part in enumerate(segment.parts):
            assert (
                part.uri == f"{index}.{part_index}.{extension}" and 0 < part.duration <= playlist.part_inf.part_target
            ), text
        if segment.uri is None:
            assert segment is playlist.segments[-1] and segment.parts, text
        else:
            assert segment.uri == f"{index}.{extension}" and segment.duration < playlist.target_duration + 0.5, text
    if playlist.server_control is not None:
        assert playlist.server_control.part_hold_back >= min_hold_back_count * playlist.part_inf.part_target, text
    return playlist


def check_recordings(*recordings: Recording) -> dict[int, int]:
    """Check one channel's recordings, each and against each other. Return `list_segment_numbers` of them all."""
    numbers, media = {}, {}
    for recording in recordings:
        playlists, entries = [check_playlist(text) for _, text in recording.playlists], {}
        for earlier, later in itertools.pairwise(playlists):
            assert later.media_sequence >= earlier.media_sequence
            assert later.discontinuity_sequence >= earlier.discontinuity_sequence
            assert later.target_duration == earlier.target_duration
        for playlist in playlists:
            for index, number in list_segment_numbers(playlist).items():
                assert numbers.setdefault(index, number) == number
            for segment in playlist.segments:
                for entry in (*segment.parts, *[segment] * (segment.uri is not None)):
                    attributes = entry.duration, getattr(entry, "gap", None)
                    assert entries.setdefault(entry.uri, attributes) == attributes, entry.uri
        for name, data in recording.media.items():
            if name.endswith(".ts"):
                assert len(data) % 188 == 0 and set(data[::188]) == {0x47}, name
            else:
                assert data[4:8] == (b"ftyp" if name.endswith(".mp4") else b"moof"), name
            if name.count(".") == 2 or name.endswith(
                ".mp4"
            ):  # A segment is shorter at an edge that lacks some of its frames.
                assert media.setdefault(name, data) == data, name
    assert [numbers[index] for index in sorted(numbers)] == sorted(numbers.values())
    return numbers


async def open_session(session: aiohttp.ClientSession, url: str) -> list[str]:
    """Return the URLs of the variant streams. `url` is that of a multivariant playlist."""
    async with session.get(url) as response:
        assert response.status == 200, await response.text()
        return [urljoin(str(response.url), variant.uri) for variant in parse_playlist(await response.text()).playlists]


async def fetch(session: aiohttp.ClientSession, url: str) -> tuple[int, bytes]:
    async with session.get(URL(url, encoded=True)) as response:
        return response.status, await response.read()


async def follow_playlist(url: str, recording: Recording, is_low_latency: bool = True) -> None:
    """Fetch each part with blocking reloads, or else each segment, until cancelled. Errors are recorded and retried."""
    query = ""
    async with aiohttp.ClientSession() as session:

        async def fetch_body(name: str) -> bytes | None:
            try:
                status, body = await fetch(session, urljoin(url, name))
            except aiohttp.ClientError as error:
                status, body = type(error).__name__, b""
            if status == 200:
                return body
            recording.errors.append((time.monotonic(), status))
            return None

        while True:
            if (body := await fetch_body(URL(url).name + query)) is None:
                await asyncio.sleep(0.25)
                continue
            recording.playlists.append((time.monotonic(), body.decode()))
            playlist = parse_playlist(body.decode())
            if is_low_latency:
                names = [part.uri for segment in playlist.segments for part in segment.parts if not part.gap]
            else:
                names = [segment.uri for segment in playlist.segments if segment.uri and not segment.gap_tag]
            for name in [*(section.uri for section in playlist.segment_map), *names]:
                if name not in recording.media and (data := await fetch_body(name)) is not None:
                    recording.media[name] = data
            if is_low_latency and playlist.preload_hint is not None:
                query = "?_HLS_msn={}&_HLS_part={}".format(*playlist.preload_hint.uri.split("."))
            else:
                await asyncio.sleep(playlist.target_duration / 2)
