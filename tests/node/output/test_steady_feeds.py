"""A feed whose steady frames bypass it gives its viewers what a feed gives that sees every frame."""

import random
from array import array

import msgspec
import pytest

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.rate_meter import RateMeter
from relaytree.node.core.streams.steady_feeds import SteadyFeeds, SteadyRow
from relaytree.node.core.streams.viewer import SinkGroup, Viewer
from relaytree.node.core.wire import encode_frame
from relaytree.node.interface import RECORD_OFFSET
from tests.node.output.test_feed import BASE, RecordingSink, VirtualClock
from tests.support.fake_data_plane import FakeDataPlane, create_frame


class Edge:
    def __init__(self, has_steady_path: bool, delay_bound_ms: int) -> None:
        self.clock, self.data_plane = VirtualClock(), FakeDataPlane("edge-1")
        self.viewers: list[Viewer] = []
        self.groups: list[SinkGroup] = []
        self.rates_mbps: list[float | None] = []
        self.steady_count = 0
        self.set_delay_bound(delay_bound_ms)
        steady_feeds = SteadyFeeds(self.clock.get_time_s, self.write_records)
        self.data_plane.set_frame_filter(steady_feeds.write_frames)
        self.feed = ChannelFeed(
            0, self.data_plane, self.clock, self.create_group, steady_feeds if has_steady_path else None
        )

    def set_delay_bound(self, delay_bound_ms: int) -> None:
        plan = self.data_plane.plan
        channel = msgspec.structs.replace(plan.directory.channels[0], delay_bound_ms=delay_bound_ms)
        plan.directory = msgspec.structs.replace(plan.directory, channels=(channel,))
        for callback in plan.directory_callbacks:
            callback()

    def create_group(self) -> SinkGroup:
        group, group_id = SinkGroup(), len(self.groups)
        group.get_id = lambda: group_id
        self.groups.append(group)
        return group

    def write_records(self, data: bytes, records: array) -> None:
        group_id, offset, size, *times_us = records
        frame = data[offset - RECORD_OFFSET : offset + size]
        assert tuple(times_us) == self.feed.read_frame_times_us(frame)
        self.steady_count += 1
        self.groups[group_id].write_frame(frame)

    def play_events(self, seed: int) -> None:
        generator, data_plane, feed = random.Random(seed), self.data_plane, self.feed
        sequence, delay_s, lost_frames = BASE, 0.05, {}
        weights = {"frame": 300, "silence": 2, "add": 4, "delay": 3} | dict.fromkeys(
            ("loss", "replay", "keepalive", "grant", "remove", "pacing", "clock", "bound", "slowdown", "end"), 1
        )
        for event in generator.choices(list(weights), list(weights.values()), k=1500):
            choice = generator.random()
            if event in ("frame", "loss"):
                self.clock.advance(0.033 + 0.001 * choice)
                flags = KEYFRAME_FLAG * (sequence % 50 == 0)
                frame = create_frame(sequence, 0, bytes(int(100 * choice)), flags, self.clock.now_s - delay_s)
                if event == "frame":
                    data_plane.receive_frame(sequence, frame)
                else:
                    lost_frames[sequence] = frame
                sequence, delay_s = sequence + 1, max(0.05, delay_s - 0.01)
            elif event == "silence":
                self.clock.advance(2.5 * choice**2)
            elif event == "delay":
                delay_s = 1.5 * choice**2
            elif event == "replay":
                while lost_frames:
                    data_plane.receive_frame(*lost_frames.popitem())
            elif event == "clock":
                data_plane.clocks.add_offsets({BASE if choice < 0.5 else sequence + 3: int(500 * choice) - 400})
            elif event == "bound":
                self.set_delay_bound(int(100 + 900 * choice))
            elif event == "add":
                was_watched = data_plane.listener is not None
                self.viewers.append(Viewer(RecordingSink(self.clock), 1, sequence - 5 if choice < 0.3 else None))
                feed.add_viewer(self.viewers[-1])
                if not was_watched:
                    feed.handle_grant(sequence - 1)
            elif data_plane.listener is not None:
                self.play_listener_event(event, choice, sequence - 1)
            if self.viewers and len(self.viewers[-1].sink.items) == 1:
                feed.activate_viewer(self.viewers[-1])
            self.rates_mbps.append(feed.rate_meter.rate_mbps)

    def play_listener_event(self, event: str, choice: float, last_sequence: int) -> None:
        feed = self.feed
        if event == "keepalive":
            feed.handle_keepalive(last_sequence, choice > 0.2, self.clock.now_s - 0.05)
        elif event == "remove":
            feed.remove_viewer(self.viewers[int(choice * len(self.viewers))])
        elif event == "pacing":
            feed.set_pacing_wait(100 * (choice < 0.3))
        elif event == "slowdown":
            feed.handle_slowdown_deadline(Refusal("capacity", "slow"), is_gap_due=choice < 0.5)
        elif event == "end":
            feed.handle_end(Refusal("capacity", "shed"))
        if event in ("grant", "end") and self.data_plane.listener is not None:
            feed.handle_grant(last_sequence)

    def list_outputs(self) -> list[dict[str, object]]:
        return [vars(viewer.sink) | {"clock": None} for viewer in self.viewers]


@pytest.mark.parametrize("delay_bound_ms", [400, 1000])
def test_viewers_get_the_same_output_at_the_same_times(delay_bound_ms: int) -> None:
    steady_count = 0
    for seed in range(40):
        reference, edge = Edge(False, delay_bound_ms), Edge(True, delay_bound_ms)
        reference.play_events(seed)
        edge.play_events(seed)
        assert (edge.list_outputs(), edge.rates_mbps) == (reference.list_outputs(), reference.rates_mbps), seed
        steady_count += edge.steady_count
    assert steady_count > 40 * 1500 / 4


def test_frames_of_a_batch_keep_the_order_of_their_channel() -> None:
    written_records, meter = [], RateMeter()
    steady_feeds = SteadyFeeds(lambda: 10.0, lambda _data, records: written_records.extend(records))
    for channel in (0, 2):
        steady_feeds.add_row(channel, SteadyRow(7, 9.99, 9.9, 0, 100 + channel, 0, 0.4, 0.2, meter.address))
    # Channel 0 has a late frame, 1 is not steady, and 3 has no row.
    fields = [(0, 7, 9.9), (2, 7, 9.9), (0, 8, 9.5), (1, 0, 9.9), (0, 9, 9.9), (3, 7, 9.9), (2, 8, 9.9)]
    frames = [
        encode_frame(channel, 0, 0, sequence, 0, b"data", int(1e6 * time_s)) for channel, sequence, time_s in fields
    ]
    size = len(frames[0])
    other_offsets = steady_feeds.write_frames(b"".join(frames), array("q", range(0, len(frames) * size, size)))
    assert [offset // size for offset in other_offsets] == [2, 3, 4, 5]
    assert written_records == [
        value
        for group_id, index in [(100, 0), (102, 1), (102, 6)]
        for value in (group_id, index * size + RECORD_OFFSET, size - RECORD_OFFSET, 9_900_000, 400_000)
    ]
    assert steady_feeds.take_row(2)[:4] == (9, 10.0, 9.9, 2)
    assert meter.size_bytes == 3 * size


def test_offset_outside_the_buffer_raises_an_error() -> None:
    steady_feeds, meter = SteadyFeeds(lambda: 10.0, lambda _data, _records: None), RateMeter()
    steady_feeds.add_row(0, SteadyRow(7, 9.99, 9.9, 0, 0, 0, 0.4, 0.2, meter.address))
    with pytest.raises(IndexError):
        steady_feeds.write_frames(encode_frame(0, 0, 0, 7, 0, b"")[:20], array("q", [0]))
