"""An origin's numbering and an edge's packager, without a network between them."""

from typing import NamedTuple

from relaytree.model.node_plan import Directory, NodePlan, NodeUpdate, encode_directory
from relaytree.model.records import encode_record
from relaytree.model.topology import Channel, Node
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.core.wire import encode_frame
from relaytree.node.ingest.hls_numbering import SegmentNumbering
from relaytree.node.ingest.mpegts_packets import create_packet
from relaytree.node.interface import RECORD_OFFSET, HistoryOutline
from relaytree.node.output.hls.packager import Packager, parse_request
from relaytree.node.output.hls.playlists import render_media_playlist
from relaytree.node.stamps import STAMPED_FLAG, remove_stamp
from tests.support.hls import sources
from tests.support.hls.clients import Recording, parse_playlist

START_TIME_S = 1_800_000_000
TABLES = create_packet(0, 0, b"\xff" * 184) + create_packet(0x1000, 0, b"\xff" * 184)
WRAP_S = 2**33 / 90_000


class Picture(NamedTuple):
    timestamp_s: float
    is_keyframe: bool


def list_pictures(duration_s, fps=25.0, gop=50, start_s=1.4):
    return [Picture((start_s + index / fps) % WRAP_S, not index % gop) for index in range(round(duration_s * fps))]


class Origin:
    """Channels 0 and 1 are renditions of a program."""

    def __init__(self, keyframe_interval_s=2, program_names=("sport", "sport"), fps=25, second_interval_s=None):
        self._plan, self.programs = NodePlan("origin"), {}
        intervals_s = keyframe_interval_s, second_interval_s or keyframe_interval_s
        self._declarations = [(500, fps, interval_s, 8) for interval_s in intervals_s]
        self.apply_programs(program_names)
        self.numberings = [
            SegmentNumbering(self._plan, channel, self.programs, lambda: self._now_us) for channel in (0, 1)
        ]
        self.frames, self.publishers = ([], []), [object(), object()]

    def apply_programs(self, program_names):
        channels = tuple(
            Channel(name, 0, *declaration, program=program)
            for name, declaration, program in zip(("high", "low"), self._declarations, program_names, strict=True)
        )
        directory = encode_directory(Directory((Node("origin", 0, "origin", 1),), channels))
        self._plan.apply_update(NodeUpdate((self._plan.epoch or 0) + 1, "hash", None, directory=directory))

    def publish(self, picture, time_s, channel=0, packet_count=1, payload=b"", delay_s=0.0):
        """`delay_s` is the time for which the origin has retained the picture."""
        frames, time_us = self.frames[channel], round(1e6 * (START_TIME_S + time_s))
        self._now_us = time_us + round(1e6 * delay_s)
        payload = (
            payload or TABLES * picture.is_keyframe + create_packet(0x100, 0, len(frames).to_bytes(4)) * packet_count
        )
        if picture.timestamp_s is None:
            self.numberings[channel].audio.add_payload(payload)
        stamp = (
            b""
            if picture.timestamp_s is None
            else self.numberings[channel].stamp_picture(
                self.publishers[channel], payload, picture.is_keyframe, picture.timestamp_s, time_us, 0
            )
        )
        fields = channel, 1, picture.is_keyframe | STAMPED_FLAG * bool(stamp), len(frames) + 1, time_us
        frames.append(encode_frame(*fields, payload + stamp))
        if stamp:
            assert remove_stamp(frames[-1][RECORD_OFFSET:]) == encode_record(
                0, payload, picture.is_keyframe, *fields[3:]
            )

    def publish_clip(self, path):
        for index, frame in enumerate(sources.split_clip(path)):
            self.publish(Picture(frame.decoding_time_s, frame.is_keyframe), index / sources.FPS, payload=frame.payload)
        return self.frames[0]

    def publish_all(self, pictures, fps=25.0, **options):
        for picture in pictures:
            self.publish(picture, len(self.frames[0]) / fps, **options)
        return self.frames[0]


def create_packager():
    packager = Packager(lambda: None, list, lambda _sequence: None)
    packager.add_outline(HistoryOutline([], 0))
    return packager


def read_resource(packager, name, player_position=(0, False)):
    content = packager.find_content(request := parse_request(name, player_position))
    if content and name.endswith(".m3u8") and not packager._former_windows:  # The cache must change no playlist.
        view = packager._select_view(packager._window, request)
        assert content.chunks == [render_media_playlist(packager._window, (), request.format, view)]
    return content and b"".join(content.chunks)


def record_edge(frames, lost_indexes=(), playlist_name="media.m3u8"):
    """Return every playlist, part and segment that the first session gets at an edge that receives `frames`."""
    packager, recording = create_packager(), Recording()
    for index, frame in enumerate(frames):
        if index in lost_indexes:
            packager.write_gap(Gap(index, index), "upstream_failure")
            continue
        packager.write_frame(frame)
        packager.add_outline(HistoryOutline([], 0))
        text = read_resource(packager, playlist_name)
        if text and (recording.playlists[-1][1] != text.decode() if recording.playlists else packager.is_startable):
            recording.playlists.append((index, text.decode()))
            for segment in parse_playlist(text.decode()).segments:
                names = [segment.init_section.uri] if segment.init_section else []
                names += [part.uri for part in segment.parts if not part.gap]
                for name in names + [segment.uri] * bool(segment.uri and not segment.gap_tag):
                    data = read_resource(packager, name)
                    assert recording.media.setdefault(name, data) == data
    return recording
