"""What an origin reports about its publishers, and when it requests a switchover, on a virtual clock."""

import math

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import Directory, NodeUpdate, SiteUpdate, encode_directory
from relaytree.model.origin_assignment import OriginAssignment, Switchover
from relaytree.model.sizing import compute_declared_descriptor
from relaytree.node.core.wire import FRAME_HEADER
from relaytree.node.ingest.channel_input import ChannelInput, Publisher
from relaytree.node.ingest.stream_meter import StreamMeter
from tests.support.fake_data_plane import CHANNEL, FakeDataPlane

OWN_NODE, OTHER_NODE = 0, 5
TICKS_PER_S, LEAD_S = 300, 0.5


class OriginInput:
    """The input of the channel's declared `origin`. The channel has a `backup_origin`."""

    def __init__(self, active_node, **channel_fields):
        self.channel = replace(CHANNEL, backup_origin=OTHER_NODE, **channel_fields)
        self.data_plane = FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))
        directory = encode_directory(Directory(self.data_plane.plan.directory.nodes, (self.channel,)))
        self.data_plane.plan.apply_update(
            NodeUpdate(2, "", 1, directory=directory, site=SiteUpdate(None, b"\xff" * 8, None))
        )
        self.set_assignment(OriginAssignment(active_node))
        self.input, self.tick = ChannelInput(self.data_plane, 0), 0
        self.request_time_s = math.inf
        self.connect_publisher()

    def set_assignment(self, assignment):
        plan = self.data_plane.plan
        plan.apply_update(NodeUpdate(plan.epoch + 1, "", plan.epoch, origin_assignments={0: assignment}))

    def begin_switchover(self):
        self.set_assignment(OriginAssignment(OWN_NODE, epoch=9, switchover=Switchover(OTHER_NODE, 0)))

    def connect_publisher(self):
        meter, now_s = StreamMeter(self.channel, compute_declared_descriptor(self.channel)), self.tick / TICKS_PER_S
        self.input.publishers["main"] = Publisher("main", meter, False, now_s)
        self.input.update_state(now_s)

    def run_until(self, end_time_s, fps=0.0, keyframe_times_s=range(0, 100, 2)):
        """Return the values that `is_flowing` had."""
        states, keyframe_ticks = set(), {round(time_s * TICKS_PER_S) for time_s in keyframe_times_s}
        while (now_s := self.tick / TICKS_PER_S) < end_time_s:
            if now_s >= self.input.deadline_s:
                self.input.update_state(now_s)
            if fps and self.tick % round(TICKS_PER_S / fps) == 0:
                frame = b"tick=%d" % self.tick, self.tick in keyframe_ticks, True, now_s, round(now_s * 1e6)
                assert self.input.receive_frame(self.input.publishers["main"], *frame) is None
            if self.data_plane.plan.former_trees and self.input.schedule_switchover(LEAD_S, now_s):
                self.request_time_s = min(self.request_time_s, now_s)
            states.add(self.data_plane.is_flowing)
            self.tick += 1
        return states


def test_replacement_is_silent_only_after_the_takeover_timeout():
    origin = OriginInput(OWN_NODE)
    origin.run_until(2, fps=30)
    origin.connect_publisher()
    assert origin.run_until(2.55) == {True}
    origin.run_until(2.7)
    assert not origin.data_plane.is_flowing


@pytest.mark.parametrize("active_node", [OWN_NODE, OTHER_NODE])
@pytest.mark.parametrize(("declared_fps", "fps"), [(30, 1), (30, 0.25), (0.5, 0.5), (0.5, 30)])
def test_silence_counts_from_the_measured_frame_interval(active_node, declared_fps, fps):
    origin = OriginInput(active_node, fps=declared_fps)
    origin.run_until(10, fps)
    assert origin.run_until(20.01, fps) == {True}
    assert origin.run_until(20.55 + 1 / fps) == {True}
    origin.run_until(20.75 + 1 / fps)
    assert not origin.data_plane.is_flowing


def test_stall_of_both_encoders_is_reported_first_by_the_inactive_origin():
    active, inactive = OriginInput(OWN_NODE), OriginInput(OTHER_NODE)
    active.run_until(3.01, fps=30)
    inactive.run_until(3.08, fps=30)  # It gets two more frames.
    for tick in range(round(3.1 * TICKS_PER_S), 4 * TICKS_PER_S):
        for origin in active, inactive:
            origin.run_until(tick / TICKS_PER_S)
        assert active.data_plane.is_flowing or not inactive.data_plane.is_flowing
    assert not active.data_plane.is_flowing


def test_inactive_origin_reports_a_resumed_publisher_as_starting_until_it_offers_it():
    origin, states = OriginInput(OTHER_NODE), []
    for end_time_s, fps in ((2, 30), (3, 0), (3.1, 30), (4.3, 30)):
        origin.run_until(end_time_s, fps)
        states.append((origin.data_plane.is_flowing, origin.data_plane.is_starting))
    assert states == [(True, False), (False, False), (False, True), (True, False)]


def test_recovered_encoder_of_the_inactive_main_origin_stands_by_and_keeps_its_timeout():
    origin = OriginInput(OTHER_NODE)
    origin.run_until(3, fps=30)
    origin.run_until(6)
    assert origin.run_until(7, fps=30) == {False}
    assert True in origin.run_until(7.5, fps=30)
    origin.run_until(8.2)
    assert not origin.data_plane.is_flowing


@pytest.mark.parametrize(
    ("fps", "keyframe_times_s"),
    [
        (4, range(0, 40, 2)),
        (0.5, range(0, 40, 2)),
        (30, range(0, 40, 7)),
        (30, [0, 2, 4, 4.7, *range(6, 40, 2)]),
        (30, [0, 2, 4, *(4.7 + offset_s for offset_s in range(0, 40, 2))]),
    ],
    ids=["4 fps", "0.5 fps", "long GOP", "scene cut with a fixed schedule", "scene cut with a new schedule"],
)
def test_stop_is_requested_one_lead_before_a_keyframe(fps, keyframe_times_s):
    origin = OriginInput(OTHER_NODE)
    origin.run_until(4.8, fps, keyframe_times_s)
    origin.begin_switchover()
    origin.run_until(15, fps, keyframe_times_s)
    waits_s = [time_s - origin.request_time_s for time_s in keyframe_times_s if time_s > origin.request_time_s]
    assert waits_s and LEAD_S <= waits_s[0] < LEAD_S + 0.15


def test_unpredictable_keyframes_do_not_block_the_switchover():
    origin, keyframe_times_s = OriginInput(OTHER_NODE), [0, 3, 4.5, 5.2, 7.4, 8]
    origin.run_until(4.6, 30, keyframe_times_s)
    origin.begin_switchover()
    origin.run_until(15, 30, [*keyframe_times_s, 8.3, 9.1])
    assert origin.request_time_s == pytest.approx(9.1)


@pytest.mark.parametrize("answer_time_s", [5.45, 5.9, 6.05])
def test_switchover_continues_with_a_keyframe_that_is_on_time(answer_time_s):
    origin = OriginInput(OTHER_NODE, keyframe_interval_s=10)
    origin.run_until(4.6, fps=30)
    origin.begin_switchover()
    origin.run_until(answer_time_s, fps=30)
    assert origin.request_time_s < answer_time_s
    origin.data_plane.plan.leave_former_tree(0, 77)
    origin.run_until(7, fps=30)
    assert next(iter(origin.data_plane.child.frames.values())).endswith(b"tick=%d" % (6 * TICKS_PER_S))


def test_retained_frames_keep_the_times_of_their_arrival():
    origin = OriginInput(OTHER_NODE)
    origin.run_until(4.05, fps=30)
    origin.set_assignment(OriginAssignment(OWN_NODE, epoch=9, last_sequence=77))
    origin.run_until(4.09, fps=30)
    frames = origin.data_plane.child.frames.values()
    assert [FRAME_HEADER.unpack_from(frame)[-1] for frame in frames] == [4_000_000, 4_033_333, 4_066_667]
