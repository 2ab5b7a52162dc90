"""A television channel changes only to a publisher that has a decodable picture. The clock is simulated."""

import math
from types import SimpleNamespace

import pytest

from relaytree.model.sizing import compute_declared_descriptor
from relaytree.node.ingest import publication
from relaytree.node.ingest.mpegts import TransportStreamSegmenter
from relaytree.node.ingest.publication import Publication, TransportStreamBodyParser
from relaytree.node.ingest.stream_meter import StreamMeter
from tests.node.ingest.test_encoders import create_timed_picture
from tests.node.ingest.test_mpegts import AAC, AUDIO, AUDIO_PID, TABLES, VIDEO_PID, create_packet, create_tables
from tests.node.ingest.test_origin_readiness import OTHER_NODE, OWN_NODE, OriginInput

FPS = 25
RADIO_TABLES = create_tables([(AAC, AUDIO_PID)])


class Encoders:
    def __init__(self, monkeypatch, active_node):
        origin, self._index, self._encoders = OriginInput(active_node), 0, {}
        self.channel, self.data_plane, self.input = origin.channel, origin.data_plane, origin.input
        self.input.publishers.clear()
        monkeypatch.setattr(publication, "time", SimpleNamespace(monotonic=self.get_time_s, time_ns=lambda: 0))

    def get_time_s(self):
        return self._index / FPS

    def connect_encoder(self, role, video_end_s=math.inf, tables=TABLES, picture_step=1):
        """Keyframes are at even seconds, whenever it connects."""
        meter = StreamMeter(self.channel, compute_declared_descriptor(self.channel))
        publisher = self.input.publishers[role] = Publication(self.input, role, meter, True)
        timer = SimpleNamespace(add_deadline=lambda _parser: math.inf)
        parser = TransportStreamBodyParser(publisher, TransportStreamSegmenter(self.get_time_s), timer)
        self._encoders[role] = parser, video_end_s, tables, picture_step
        self.input.update_state(self.get_time_s())

    def run_until(self, end_time_s, stalled_role=None):
        """Return the roles that were published."""
        roles = set()
        while (now_s := self.get_time_s()) < end_time_s:
            picture = create_timed_picture(now_s)
            if self._index % (2 * FPS):
                picture = create_packet(VIDEO_PID, picture[4:18] + b"\0\0\1\x41\x9a", True)
            for role, (parser, video_end_s, tables, picture_step) in self._encoders.items():
                if role != stalled_role:
                    parser.receive_chunk(
                        tables + picture * (now_s < video_end_s and self._index % picture_step == 0) + AUDIO
                    )
                    parser.close_segment()
            self.input.update_state(now_s)
            roles |= {role for role, publisher in self.input.publishers.items() if self.input.is_published(publisher)}
            self._index += 1
        return roles


@pytest.fixture
async def encoders(monkeypatch):
    return Encoders(monkeypatch, OWN_NODE)


@pytest.mark.parametrize("tables", [TABLES, RADIO_TABLES], ids=["listed video", "no video"])
async def test_new_main_encoder_without_video_does_not_take_over(encoders, tables):
    encoders.connect_encoder("backup")
    encoders.run_until(3)
    encoders.connect_encoder("main", 0, tables)
    assert encoders.run_until(30) == {"backup"}


async def test_new_main_encoder_takes_over_at_its_first_keyframe(encoders):
    encoders.connect_encoder("backup")
    encoders.run_until(2.2)
    encoders.connect_encoder("main")
    assert (encoders.run_until(4), encoders.run_until(5)) == ({"backup"}, {"main"})


@pytest.mark.parametrize("stall_s", [1, 20])
async def test_backup_whose_video_has_stopped_does_not_keep_the_channel(encoders, stall_s):
    encoders.connect_encoder("main")
    encoders.connect_encoder("backup", 2)
    encoders.run_until(10)
    assert encoders.run_until(11, stalled_role="main") == {"main"}
    encoders.run_until(10 + stall_s, stalled_role="main")
    encoders.run_until(11 + stall_s)
    assert encoders.run_until(20 + stall_s) == {"main"}


async def test_later_backup_takes_over_from_an_encoder_without_video(encoders):
    encoders.connect_encoder("main", 2)
    encoders.run_until(10)
    assert encoders.data_plane.is_flowing and encoders.input.get_video_state(10) is False
    encoders.connect_encoder("backup")
    encoders.run_until(11)
    assert encoders.run_until(20) == {"backup"} and encoders.input.get_video_state(20)


@pytest.mark.parametrize("tables", [TABLES, RADIO_TABLES], ids=["listed video", "no video"])
async def test_radio_changes_to_its_backup(encoders, tables):
    encoders.connect_encoder("main", 0, tables)
    encoders.connect_encoder("backup", 0, tables)
    assert encoders.run_until(10) == {"main"}
    encoders.run_until(10.8, stalled_role="main")
    assert encoders.run_until(20) == {"backup"}


@pytest.mark.parametrize(("video_end_s", "has_video"), [(math.inf, True), (2, False), (0, False)])
async def test_inactive_origin_offers_its_publisher_and_tells_whether_it_has_video(monkeypatch, video_end_s, has_video):
    encoders = Encoders(monkeypatch, OTHER_NODE)
    encoders.connect_encoder("main", video_end_s)
    encoders.run_until(9)
    assert encoders.data_plane.is_flowing and encoders.input.get_video_state(9) is has_video


@pytest.mark.parametrize("arguments", [(0, RADIO_TABLES), (math.inf, TABLES, 2 * FPS), (math.inf, TABLES, 10 * FPS)])
async def test_backup_with_a_slate_does_not_displace_radio(encoders, arguments):
    encoders.connect_encoder("main", *arguments)
    encoders.run_until(3)
    assert encoders.input.get_video_state(3) is None
    encoders.connect_encoder("backup")
    assert encoders.run_until(30) == {"main"}


async def test_inactive_origin_does_not_report_slides_as_missing_pictures(monkeypatch):
    encoders = Encoders(monkeypatch, OTHER_NODE)
    encoders.connect_encoder("main", picture_step=FPS)
    encoders.run_until(9)
    assert encoders.data_plane.is_flowing and encoders.input.get_video_state(9) is None
