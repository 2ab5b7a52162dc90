"""The promises to a viewer, in virtual time."""

import itertools
from collections.abc import Callable, Iterable

import msgspec
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from relaytree.model.node_plan import Directory
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.records import RECORD_HEADER, LatePayload
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.admission import ADMISSION_TIMEOUT_S
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.interface import RECORD_OFFSET
from relaytree.node.timing import RETRY_GRACE_S
from tests.support.fake_data_plane import FakeDataPlane, create_frame

FRAME_INTERVAL_S = 0.04
KEYFRAME_PERIOD = 50
BASE = 5 << EPOCH_SHIFT


class VirtualClock:
    def __init__(self) -> None:
        self.now_s = 1000.0
        self.wall_offset_s = 1.8e9
        self.timers: dict[object, tuple[float, Callable[[], None]]] = {}

    def get_time_s(self) -> float:
        return self.now_s

    def get_wall_time_s(self) -> float:
        return self.now_s + self.wall_offset_s

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        key = object()
        self.timers[key] = deadline_s, callback
        return lambda: self.timers.pop(key)

    def advance(self, duration_s: float) -> None:
        end_s = self.now_s + duration_s
        while due := [
            (deadline_s, id(key), key) for key, (deadline_s, _) in self.timers.items() if deadline_s <= end_s
        ]:
            deadline_s, callback = self.timers.pop(min(due)[2])
            self.now_s = max(self.now_s, deadline_s)
            callback()
        self.now_s = end_s


class RecordingSink:
    def __init__(self, clock: VirtualClock) -> None:
        self.clock = clock
        self.items: list[int | Gap] = []
        self.times_s: list[float] = []
        self.gap_reasons: list[str] = []
        self.keepalive_count = 0
        self.late_records: list[tuple[int, LatePayload]] = []  # Each with the number of `items` before it.
        self.refusal: Refusal | None = None
        self.close_time_s = 0.0

    def write_frame(self, frame: bytes) -> None:
        self._add_item(RECORD_HEADER.unpack_from(frame, RECORD_OFFSET)[3])

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._add_item(gap)
        self.gap_reasons.append(reason)

    def write_keepalive(self) -> None:
        self.keepalive_count += 1

    def write_lateness(self, lateness: LatePayload) -> None:
        self.late_records.append((len(self.items), lateness))

    def close(self, refusal: Refusal) -> None:
        assert self.refusal is None
        self.refusal, self.close_time_s = refusal, self.clock.now_s

    def _add_item(self, item: int | Gap) -> None:
        assert self.refusal is None
        self.items.append(item)
        self.times_s.append(self.clock.now_s)


class Edge:
    """A feed, and an origin that creates a frame every `FRAME_INTERVAL_S`."""

    def __init__(self, first_sequence: int = BASE, path_delay_s: float = 0.05) -> None:
        self.clock = VirtualClock()
        self.data_plane = FakeDataPlane("edge-1")
        self.feed = ChannelFeed(0, self.data_plane, self.clock)
        self.next_sequence = first_sequence
        self.path_delay_s = path_delay_s
        self.origin_frames = self.data_plane.parent_frames

    def add_viewer(self, after: int | None = None, start_at_keyframe: bool = False) -> RecordingSink:
        sink = RecordingSink(self.clock)
        self.feed.add_viewer(Viewer(sink, 1, after, ADMISSION_TIMEOUT_S if start_at_keyframe else None))
        return sink

    def create_frames(self, count: int, is_delivered: bool = True, is_paused: bool = False) -> list[int]:
        sequences = list(range(self.next_sequence, self.next_sequence + count))
        self.next_sequence += count
        for sequence in sequences:
            if is_paused:
                self.clock.now_s += FRAME_INTERVAL_S
            else:
                self.clock.advance(FRAME_INTERVAL_S)
            origin_time_us = round(self.clock.get_wall_time_s() * 1e6)
            flags = (sequence % 2**EPOCH_SHIFT) % KEYFRAME_PERIOD == 0
            self.origin_frames[sequence] = create_frame(
                sequence, origin_time_us, b"", flags, self.clock.now_s - self.path_delay_s
            )
            if is_delivered and not is_paused:
                self.deliver_frames([sequence])
        return sequences

    def deliver_frames(self, sequences: Iterable[int]) -> None:
        for sequence in sequences:
            self.data_plane.receive_frame(sequence, self.origin_frames[sequence])

    def send_keepalives(self, duration_s: float, has_publisher: bool) -> None:
        for _ in range(round(duration_s / 0.25)):
            self.clock.advance(0.25)
            if self.data_plane.listener is not None:
                self.feed.handle_keepalive(self.next_sequence - 1, has_publisher, self.clock.now_s - self.path_delay_s)

    def grant(self) -> None:
        self.feed.handle_grant(self.next_sequence - 1)

    def raise_replay_limit(self, first_sequence: int) -> None:
        self.data_plane.replay_limit = max(self.data_plane.replay_limit, first_sequence)
        self.feed.handle_replay_limit()


@pytest.mark.parametrize("after_sequence", [None, BASE - 1])
def test_viewer_waits_for_a_frame_that_is_not_demoted(after_sequence: int | None) -> None:
    edge = Edge()
    edge.data_plane.demoted_sequences = range(BASE, BASE + 5)
    sink = edge.add_viewer(after_sequence)
    edge.grant()
    demoted_sequences = edge.create_frames(5)
    assert sink.items == []
    live_sequences = edge.create_frames(2)
    assert sink.items == (live_sequences if after_sequence is None else demoted_sequences + live_sequences)


def test_keepalive_after_a_demoted_frame_starts_the_stream() -> None:
    edge = Edge()
    edge.data_plane.demoted_sequences = range(BASE, BASE + 5)
    sink = edge.add_viewer(BASE - 1)
    edge.grant()
    sequences = edge.create_frames(5)
    edge.send_keepalives(0.25, has_publisher=True)
    assert sink.items == sequences


def test_refusal_does_not_blame_a_complete_replay_when_every_frame_is_demoted() -> None:
    edge = Edge()
    edge.data_plane.demoted_sequences = range(BASE, BASE + 50)
    sink = edge.add_viewer(BASE - 1)
    edge.grant()
    edge.create_frames(50)
    assert sink.refusal is not None
    assert sink.refusal.reason == "unreachable"


def test_viewer_starts_at_next_live_frame_and_ignores_replay() -> None:
    edge = Edge()
    replayed = edge.create_frames(10, is_delivered=False)
    sink = edge.add_viewer()
    edge.grant()
    edge.deliver_frames(replayed)
    live = edge.create_frames(5)
    assert sink.items == live


def test_repair_within_the_deadline_loses_no_frame() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    before, lost, after = edge.create_frames(5), edge.create_frames(15, is_delivered=False), edge.create_frames(15)
    edge.deliver_frames(lost)
    assert sink.items == before + lost + after


@pytest.mark.parametrize("path_delay_s", [0.0, 0.1, 0.39])
def test_lost_frames_are_one_gap_within_two_seconds_of_the_fault(path_delay_s: float) -> None:
    edge = Edge(path_delay_s=path_delay_s)
    sink = edge.add_viewer()
    before = edge.create_frames(5)
    fault_time_s = edge.clock.now_s - path_delay_s
    lost, after = edge.create_frames(15, is_delivered=False), edge.create_frames(50)
    edge.deliver_frames(lost)
    assert sink.items == [*before, Gap(lost[0], lost[-1]), *after]
    assert sink.times_s[len(before)] - fault_time_s < 1.6


def test_slow_replay_does_not_postpone_the_gap() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s
    lost = edge.create_frames(15, is_delivered=False)
    for sequence in lost:
        edge.create_frames(4)
        edge.deliver_frames([sequence])
    [gap_time_s] = [time_s for item, time_s in zip(sink.items, sink.times_s, strict=True) if isinstance(item, Gap)]
    assert gap_time_s - fault_time_s < 1.6


@pytest.mark.parametrize(("late_count", "live_count"), [(7, 10), (20, 18)])
def test_second_interruption_of_one_outage_does_not_postpone_the_gap(late_count: int, live_count: int) -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s
    edge.deliver_frames(edge.create_frames(late_count, is_delivered=False))
    edge.create_frames(live_count)
    lost = edge.create_frames(2, is_delivered=False)
    edge.create_frames(50)
    assert sink.times_s[sink.items.index(Gap(lost[0], lost[-1]))] - fault_time_s < 1.8


@pytest.mark.parametrize("is_replayed", [True, False])
def test_second_fault_during_a_replay_does_not_postpone_the_end(is_replayed: bool) -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s
    lost = edge.create_frames(8, is_delivered=False)
    edge.create_frames(12)
    edge.create_frames(12, is_delivered=False)
    edge.deliver_frames(lost if is_replayed else [])
    edge.clock.advance(3)
    assert sink.close_time_s - fault_time_s < 1.75


def deliver_with_growing_delay(edge: Edge, frame_count: int, max_increase_s: float) -> list[int]:
    """Delay each frame 0.1 s more than the previous one, which is no silence, up to `max_increase_s` in all."""
    sequences, increase_s = [], 0.0
    for _ in range(frame_count):
        step_s = min(0.1, max_increase_s - increase_s)
        increase_s += step_s
        edge.clock.advance(step_s)
        edge.path_delay_s += step_s
        sequences += edge.create_frames(1)
    return sequences


@pytest.mark.parametrize("delay_s", [0.405, 0.5, 0.59])
@pytest.mark.parametrize(("is_repaired", "late_count"), [(False, 12), (False, 25), (True, 12), (True, 100)])
def test_frames_slightly_over_the_bound_do_not_postpone_the_end(
    delay_s: float, is_repaired: bool, late_count: int
) -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s
    if is_repaired:
        edge.grant()
    deliver_with_growing_delay(edge, late_count, delay_s - 0.05)
    edge.clock.advance(3)
    assert sink.close_time_s - fault_time_s < 1.8


def test_replay_after_frames_over_the_bound_does_not_postpone_the_next_live_frame() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s
    deliver_with_growing_delay(edge, 15, 0.4)
    edge.path_delay_s -= 0.4
    lost = edge.create_frames(6, is_delivered=False)
    edge.create_frames(50)
    assert sink.times_s[sink.items.index(Gap(lost[0], lost[-1]))] - fault_time_s < 1.8


@pytest.mark.parametrize("clock_offset_s", [-5, 0, 0.3, 5])
@pytest.mark.parametrize("increase_s", [0.1, 0.19])
def test_frames_slightly_over_the_bound_end_no_stream_without_a_fault(clock_offset_s: float, increase_s: float) -> None:
    edge = Edge(path_delay_s=0.31)
    edge.clock.wall_offset_s += clock_offset_s
    sink = edge.add_viewer()
    edge.grant()
    edge.create_frames(20)
    expected = deliver_with_growing_delay(edge, 200, increase_s)
    assert (sink.items[-200:], sink.refusal) == (expected, None)


def test_continuous_reordering_within_the_delay_bound_causes_no_gap() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    expected, delayed = edge.create_frames(1), []
    for _ in range(100):
        delayed += edge.create_frames(1, is_delivered=False)
        expected += delayed[-1:] + edge.create_frames(1)
        edge.deliver_frames(delayed[-3:-2])
    edge.deliver_frames(delayed[-2:])
    assert sink.items == expected


def test_keepalive_time_of_a_grant_that_precedes_the_newest_frame_is_no_lateness() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    sequences = edge.create_frames(5)
    edge.feed.handle_keepalive(sequences[-1], True, edge.clock.now_s - 10)
    sequences = [*sequences, *edge.create_frames(5)]
    assert (sink.items, sink.refusal, edge.feed.late_delay_ms) == (sequences, None, 0)


def test_keepalive_time_of_a_grant_that_announced_the_newest_frame_is_no_lateness() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    sequences = edge.create_frames(5)
    edge.feed.handle_grant(sequences[-1] + 1)
    sequences = [*sequences, *edge.create_frames(1)]
    edge.feed.handle_keepalive(sequences[-1], True, edge.clock.now_s - 1000)
    sequences = [*sequences, *edge.create_frames(5)]
    assert (sink.items, sink.refusal, edge.feed.late_delay_ms) == (sequences, None, 0)


def test_keepalive_exposes_a_lost_tail() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    before, lost = edge.create_frames(5), edge.create_frames(2, is_delivered=False)
    edge.send_keepalives(1.75, has_publisher=False)
    assert sink.items == [*before, Gap(*lost)]


@pytest.mark.parametrize("path_delay_s", [0.0, 0.39])
def test_cut_off_edge_ends_streams_and_refuses_requests_within_two_seconds(path_delay_s: float) -> None:
    edge = Edge(path_delay_s=path_delay_s)
    streaming = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s - path_delay_s
    edge.clock.advance(0.5)
    edge.grant()  # From a backup parent that is cut off too.
    waiting, request_time_s = edge.add_viewer(), edge.clock.now_s
    edge.clock.advance(3)
    assert streaming.refusal.reason == waiting.refusal.reason == "unreachable"
    assert 1.65 < streaming.close_time_s - fault_time_s < 1.75
    assert waiting.close_time_s - request_time_s < 1.7
    assert waiting.items == []
    assert edge.data_plane.listener is None
    assert not edge.clock.timers


def test_late_replay_of_frames_from_before_the_fault_does_not_postpone_the_end() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    last_frames = edge.create_frames(1, is_delivered=False)
    fault_time_s = edge.clock.now_s
    edge.clock.advance(0.8)
    edge.deliver_frames(last_frames)
    edge.clock.advance(3)
    assert sink.close_time_s - fault_time_s < 1.75


@pytest.mark.parametrize(("late_count", "keepalive_count"), [(30, 0), (10, 0), (30, 2)])
def test_stream_that_stays_late_after_a_fault_is_ended(late_count: int, keepalive_count: int) -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    fault_time_s = edge.clock.now_s
    first_sequence = edge.create_frames(late_count, is_delivered=False)[0]
    for _ in range(keepalive_count):  # They have waited in the same queue as the frames.
        edge.feed.handle_keepalive(first_sequence - 1, True, fault_time_s - edge.path_delay_s)
    for sequence in range(first_sequence, edge.next_sequence + 100):
        edge.create_frames(1, is_delivered=False)
        edge.deliver_frames([sequence])
    assert sink.close_time_s - fault_time_s == pytest.approx(1.65, abs=0.05)


@pytest.mark.parametrize(("is_catching_up", "expected_reason"), [(False, "delay"), (True, "capacity")])
def test_end_of_a_late_stream_names_a_full_link_only_behind_a_backlog(is_catching_up, expected_reason) -> None:
    edge = Edge()
    edge.data_plane.is_catching_up = lambda channel: is_catching_up
    sink = edge.add_viewer()
    edge.create_frames(5)
    sequence = edge.create_frames(30, is_delivered=False)[0]
    while sink.refusal is None:
        edge.create_frames(1, is_delivered=False)
        edge.deliver_frames([sequence])
        sequence += 1
    assert (sink.refusal.reason, "full link" in sink.refusal.message) == (expected_reason, is_catching_up)
    assert edge.data_plane.listener is edge.feed  # A retry continues the subscription.


@pytest.mark.parametrize("clock_offset_s", [-5, 0, 5])
def test_stream_survives_an_outage_whatever_the_offset_of_the_wall_clocks(clock_offset_s: float) -> None:
    edge = Edge()
    edge.clock.wall_offset_s += clock_offset_s
    sink = edge.add_viewer()
    expected = edge.create_frames(20) + edge.create_frames(20, is_delivered=False)
    edge.deliver_frames(expected[20:])
    expected += edge.create_frames(100)
    assert (sink.items, sink.refusal) == (expected, None)


def test_first_subscription_does_not_start_inside_a_stale_burst() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    stale = edge.create_frames(20, is_delivered=False)
    edge.deliver_frames(stale[:2])
    assert edge.create_frames(60) == sink.items


def test_clock_step_back_while_the_channel_is_not_watched_does_not_delay_the_start() -> None:
    edge = Edge()
    edge.add_viewer()
    edge.create_frames(5)
    edge.clock.advance(100)
    edge.clock.wall_offset_s -= 50
    sink = edge.add_viewer()
    frames = edge.create_frames(100)
    assert (sink.items, sink.refusal) == (frames, None)


def test_backlog_after_own_pause_is_not_emitted_to_old_or_new_viewers() -> None:
    edge = Edge()
    old_sink = edge.add_viewer()
    before, backlog = edge.create_frames(5), edge.create_frames(125, is_paused=True)
    edge.deliver_frames(backlog[:1])
    assert old_sink.items == before
    assert old_sink.refusal is not None
    new_sinks = [edge.add_viewer(), edge.add_viewer(start_at_keyframe=True)]
    edge.deliver_frames(backlog[1:60])
    assert [sink.items for sink in new_sinks] == [[], []]
    edge.grant()
    live = edge.create_frames(3)
    assert new_sinks[0].items == live


def test_refusal_comes_within_two_seconds_and_names_the_resource() -> None:
    edge = Edge()
    sink, request_time_s = edge.add_viewer(), edge.clock.now_s
    edge.feed.handle_refusal(Refusal("capacity", "link a/b: 8 Mbit/s required, 5 Mbit/s available"))
    edge.clock.advance(3)
    assert sink.refusal == Refusal("capacity", "link a/b: 8 Mbit/s required, 5 Mbit/s available")
    assert sink.close_time_s - request_time_s < 1.7


def test_request_that_the_plan_refuses_is_answered_sooner() -> None:
    edge = Edge()
    edge.data_plane.plan.refusals[0] = refusal = Refusal("unreachable", "no available path")
    sink, request_time_s = edge.add_viewer(), edge.clock.now_s
    edge.clock.advance(3)
    assert sink.refusal == refusal
    assert 1 < sink.close_time_s - request_time_s < 1.35


def test_stream_whose_repair_is_refused_ends_as_unreachable() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.create_frames(5)
    edge.feed.handle_refusal(Refusal("capacity", "link a/b: 8 Mbit/s required, 5 Mbit/s available"))
    edge.clock.advance(3)
    assert sink.refusal.reason == "unreachable"
    assert sink.refusal.message.endswith("link a/b: 8 Mbit/s required, 5 Mbit/s available")


def test_retry_after_a_refusal_continues_the_join() -> None:
    edge = Edge()
    refused_sink = edge.add_viewer()
    edge.clock.advance(ADMISSION_TIMEOUT_S + 0.25)
    assert (refused_sink.refusal.reason, edge.data_plane.viewer_count) == ("unreachable", 1)
    edge.grant()
    sink = edge.add_viewer()
    assert edge.create_frames(30) == sink.items


def test_clock_step_back_during_an_outage_does_not_delay_a_retrying_viewer() -> None:
    edge = Edge()
    edge.add_viewer()
    edge.create_frames(5)
    for _ in range(10):
        edge.clock.advance(1)
        edge.add_viewer()
    edge.clock.wall_offset_s -= 5
    sink = edge.add_viewer()
    frames = edge.create_frames(100)
    assert (sink.items, sink.refusal) == (frames, None)


def test_grant_after_a_refusal_serves_the_waiting_viewer() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.feed.handle_refusal(Refusal("capacity", "no headroom"))
    edge.clock.advance(1)
    edge.grant()
    assert edge.create_frames(60) == sink.items


def test_ended_stream_is_not_replayed_as_live() -> None:
    edge = Edge()
    open_sink = edge.add_viewer()
    edge.create_frames(10)
    edge.send_keepalives(0.25, has_publisher=False)
    sinks = [edge.add_viewer(), edge.add_viewer(start_at_keyframe=True), edge.add_viewer(after=BASE)]
    edge.send_keepalives(5, has_publisher=False)
    assert [(sink.items, sink.refusal.reason) for sink in sinks] == [([], "no_publisher")] * 3
    assert (open_sink.refusal, open_sink.keepalive_count) == (None, 21)
    edge.create_frames(5)
    next_stream_sink = edge.add_viewer(start_at_keyframe=True)
    edge.create_frames(40)
    assert next_stream_sink.items[0] == BASE + KEYFRAME_PERIOD


def test_idle_publisher_is_served_from_its_first_frame() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.send_keepalives(3, has_publisher=True)
    assert sink.keepalive_count == 12
    assert edge.create_frames(3) == sink.items


def test_keyframe_start_at_a_cold_edge_waits_for_the_replay() -> None:
    edge = Edge()
    cached = edge.create_frames(20, is_delivered=False)
    sink = edge.add_viewer(start_at_keyframe=True)
    edge.data_plane.keyframe_sequence = BASE
    edge.grant()
    assert edge.data_plane.replay_requests == [BASE - 1]
    live = edge.create_frames(3)
    edge.deliver_frames(cached[:-1])
    assert sink.items == []
    edge.deliver_frames(cached[-1:])
    assert sink.items == cached + live


def test_keyframe_start_takes_a_newer_keyframe_when_the_replay_is_slow() -> None:
    edge = Edge()
    cached = edge.create_frames(40, is_delivered=False)
    sink = edge.add_viewer(start_at_keyframe=True)
    edge.grant()
    edge.deliver_frames(cached[:2])
    assert edge.create_frames(60)[10:] == sink.items


def test_stream_without_keyframes_is_refused() -> None:
    edge = Edge(first_sequence=BASE + 1)
    sink = edge.add_viewer(start_at_keyframe=True)
    edge.create_frames(48)
    assert (sink.items, sink.refusal.reason) == ([], "no_keyframe")


def test_resume_starts_only_when_no_live_frame_would_wait_for_the_replay() -> None:
    edge = Edge()
    cached = edge.create_frames(35, is_delivered=False)
    sink = edge.add_viewer(after=cached[0] - 1)
    edge.grant()
    live = []
    for sequence in cached:
        assert sink.items == []
        live += edge.create_frames(1)
        edge.deliver_frames([sequence])
    assert sink.items == cached + live


def test_resume_older_than_the_buffer_begins_with_one_gap() -> None:
    edge = Edge()
    cached = edge.create_frames(200, is_delivered=False)[-10:]
    sink, request_time_s = edge.add_viewer(after=BASE + 3), edge.clock.now_s
    edge.grant()
    edge.raise_replay_limit(cached[0])
    edge.deliver_frames(cached[:3])
    live = edge.create_frames(50)
    assert sink.items == [Gap(BASE + 4, cached[-1]), *live]
    assert sink.times_s[0] - request_time_s < 0.1


@pytest.mark.parametrize("replayed_count", [2, 5])
@pytest.mark.parametrize("start_at_keyframe", [True, False])
def test_request_within_the_buffer_is_refused_if_its_replay_stops(replayed_count: int, start_at_keyframe: bool) -> None:
    edge = Edge()
    cached = edge.create_frames(6, is_delivered=False)
    sink = edge.add_viewer(None if start_at_keyframe else BASE - 1, start_at_keyframe)
    edge.grant()
    edge.deliver_frames(cached[:replayed_count])
    edge.create_frames(50)
    assert (sink.items, sink.refusal.reason) == ([], "capacity")
    assert f"47 frames required, {41 + replayed_count} received" in sink.refusal.message


def test_later_viewer_asks_again_for_a_keyframe_whose_replay_was_lost() -> None:
    edge = Edge()
    edge.add_viewer()
    edge.create_frames(5)
    edge.add_viewer(start_at_keyframe=True)
    edge.create_frames(2, is_delivered=False)
    edge.create_frames(5)
    edge.data_plane.replay_requests.clear()
    edge.add_viewer(start_at_keyframe=True)
    assert edge.data_plane.replay_requests == [BASE - 1]


def test_resume_ahead_of_the_edge_waits_or_is_refused() -> None:
    edge = Edge()
    near, far = edge.add_viewer(after=BASE + 10), edge.add_viewer(after=BASE + 10_000)
    assert edge.create_frames(50)[11:] == near.items
    assert (far.items, far.refusal.reason) == ([], "sequence_ahead")


@pytest.mark.parametrize("idle_duration_s", [0, 3])
def test_origin_restart_is_one_gap(idle_duration_s: float) -> None:
    edge = Edge()
    sink = edge.add_viewer()
    before = edge.create_frames(5)
    edge.clock.advance(1)
    edge.next_sequence = 9 << EPOCH_SHIFT
    edge.send_keepalives(idle_duration_s, has_publisher=False)
    after = edge.create_frames(20)
    assert sink.items == [*before, Gap(before[-1] + 1, after[0] - 1), *after]
    assert sink.gap_reasons == ["origin_restart"]


@pytest.mark.parametrize("step_s", [-3600, -1, -0.03, 1, 3600])
def test_wall_clock_step_and_counter_past_32_bits_are_harmless(step_s: float) -> None:
    edge = Edge(first_sequence=(6 << EPOCH_SHIFT) - 30)
    sink = edge.add_viewer()
    expected = edge.create_frames(10)
    edge.clock.wall_offset_s += step_s
    expected += edge.create_frames(15)
    lost = edge.create_frames(10, is_delivered=False)
    expected += lost + edge.create_frames(5)
    edge.deliver_frames(lost)
    late_sink = edge.add_viewer()
    late_frames = edge.create_frames(100)
    assert (sink.items, late_sink.items) == (expected + late_frames, late_frames)


_ACTIONS = st.tuples(
    st.sampled_from(["deliver", "lose", "replay", "pause", "keepalive", "limit", "restart", "live", "key", "after"]),
    st.integers(1, 60),
)


@given(st.lists(_ACTIONS, max_size=40))
@example([("after", 1), ("deliver", 1), ("restart", 1), ("limit", 1)])
@example([("restart", 32), ("after", 25), ("live", 23), ("limit", 36), ("keepalive", 59)])
def test_every_schedule_gives_each_sequence_number_once_and_a_timely_answer(actions: list[tuple[str, int]]) -> None:
    edge = Edge()
    lost: list[int] = []
    requests: list[tuple[RecordingSink, str, int, float]] = []
    pause_duration_s = 0.0
    for action, value in actions:
        if action == "deliver":
            edge.create_frames(value)
        elif action in ("lose", "pause"):
            lost += edge.create_frames(value, is_delivered=False, is_paused=action == "pause")
            pause_duration_s += value * FRAME_INTERVAL_S if action == "pause" else 0
        elif action == "replay":
            edge.deliver_frames(lost[-value:])
            del lost[-value:]
        elif action == "keepalive":
            edge.send_keepalives(value / 20, has_publisher=value % 2 == 0)
        elif action == "limit" and edge.data_plane.listener is not None:
            edge.raise_replay_limit(edge.next_sequence - value)
        elif action == "restart":
            edge.next_sequence = ((edge.next_sequence >> EPOCH_SHIFT) + value) << EPOCH_SHIFT
        elif action != "limit":
            after = edge.next_sequence + 10 - 2 * value
            sink = edge.add_viewer(after if action == "after" else None, start_at_keyframe=action == "key")
            requests.append((sink, action, after, edge.clock.now_s))
    edge.clock.advance(2 + RETRY_GRACE_S)
    assert edge.data_plane.listener is None
    for sink, action, after, request_time_s in requests:
        ranges = [item if isinstance(item, Gap) else (item, item) for item in sink.items]
        assert all(first <= last for first, last in ranges)
        assert all(right[0] == left[1] + 1 for left, right in itertools.pairwise(ranges))
        if ranges and action == "after":
            assert ranges[0][0] == after + 1
        if ranges and action == "key":
            assert (sink.items[0] % 2**EPOCH_SHIFT) % KEYFRAME_PERIOD == 0
        assert sink.refusal is not None
        if not sink.keepalive_count:
            assert [*sink.times_s, sink.close_time_s][0] - request_time_s < 1.7 + pause_duration_s


@pytest.mark.parametrize("after_sequence", [None, BASE - 1])
def test_stream_does_not_start_on_a_replayed_frame_that_seems_the_newest(after_sequence: int | None) -> None:
    edge = Edge()
    sink = edge.add_viewer(after_sequence)
    replayed = edge.create_frames(4, is_delivered=False)
    edge.data_plane.announced_sequence = replayed[-1]
    edge.deliver_frames(replayed[:2])
    assert sink.items == []
    edge.deliver_frames(replayed[2:])
    live = edge.create_frames(3)
    assert sink.items == (replayed[-1:] if after_sequence is None else replayed) + live


@pytest.mark.parametrize(("grant_delay_s", "expected_reason"), [(1.63, "capacity"), (0.5, "unreachable")])
def test_refusal_names_the_cause_of_the_wait_until_data_is_due(grant_delay_s: float, expected_reason: str) -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.feed.handle_refusal(Refusal("capacity", "no headroom"))
    edge.clock.advance(grant_delay_s)
    edge.grant()
    edge.clock.advance(2)
    assert sink.refusal.reason == expected_reason


@pytest.mark.parametrize("replayed_count", [0, 60])
def test_incomplete_replay_older_than_the_buffer_is_one_gap_within_a_second(replayed_count: int) -> None:
    edge = Edge()
    cached = edge.create_frames(80, is_delivered=False)
    sink, request_time_s = edge.add_viewer(after=cached[0] - 1), edge.clock.now_s
    edge.grant()
    edge.deliver_frames(cached[:replayed_count])
    live = edge.create_frames(20)
    assert sink.items == [Gap(cached[0], cached[-1]), *live]
    assert sink.times_s[-len(live)] - request_time_s < 1


def test_replay_of_a_stream_below_its_declared_frame_rate_expires_by_origin_time() -> None:
    edge, cached = Edge(), []
    for _ in range(22):
        edge.clock.advance(0.12)
        cached += edge.create_frames(1, is_delivered=False)
    sink = edge.add_viewer(after=cached[0] - 1)
    edge.grant()
    edge.deliver_frames(cached[1:])
    live = edge.create_frames(45)
    assert sink.items == [Gap(cached[0], cached[0]), *cached[1:], *live]


@pytest.mark.parametrize(
    ("pauses_s", "replay_delay_count"), [([0, 0, 0.6, 0], 2), ([0, 0, 0.6, 0], 15), ([0.2] * 5, 2), ([0, 0.9], 2)]
)
def test_pause_of_the_publisher_does_not_expire_a_buffered_resume(pauses_s, replay_delay_count) -> None:
    edge, live = Edge(), []
    cached = edge.create_frames(25, is_delivered=False)
    edge.add_viewer()
    edge.grant()
    for pause_s in pauses_s:
        edge.clock.advance(pause_s)
        live += edge.create_frames(1)
    sink = edge.add_viewer(after=cached[0] - 1)
    live += edge.create_frames(replay_delay_count)
    edge.deliver_frames(cached)
    assert sink.items == cached + live


@pytest.mark.parametrize("declared_fps", [5, 25, 100])
@pytest.mark.parametrize(
    "max_duration_s",
    [1.45, pytest.param(1.35, marks=pytest.mark.xfail(reason="K41", strict=True, raises=AssertionError))],
)
def test_resumption_expires_by_the_measured_frame_rate(declared_fps: int, max_duration_s: float) -> None:
    edge = Edge()
    plan = edge.data_plane.plan
    channel = msgspec.structs.replace(plan.directory.channels[0], fps=declared_fps)
    plan.directory = Directory(plan.directory.nodes, (channel,))
    missed = edge.create_frames(round(1.8 / FRAME_INTERVAL_S), is_delivered=False)
    sink, request_time_s, live = edge.add_viewer(after=BASE - 1), edge.clock.now_s, []
    edge.grant()
    while sink.refusal is None:
        live += edge.create_frames(1)
    assert (sink.items, sink.refusal.reason) == ([], "capacity")
    sink = edge.add_viewer(after=BASE - 1)
    assert sink.items == [Gap(missed[0], missed[-1]), *live]
    assert 1.2 < sink.times_s[0] - request_time_s < max_duration_s


@pytest.mark.parametrize(("expired_count", "was_buffered"), [(1, True), (8, True), (30, False), (60, False)])
def test_age_of_a_resume_counts_at_its_request(expired_count: int, was_buffered: bool) -> None:
    edge = Edge()
    missed = edge.create_frames(50 + expired_count, is_delivered=False)
    sink, request_time_s = edge.add_viewer(after=BASE - 1), edge.clock.now_s
    edge.grant()
    live = edge.create_frames(25)
    edge.raise_replay_limit(missed[expired_count])
    live += edge.create_frames(1)
    if was_buffered:
        assert (sink.items, sink.refusal.reason) == ([], "capacity")
        sink = edge.add_viewer(after=BASE - 1)
    assert sink.items == [Gap(missed[0], missed[-1]), *live]
    assert sink.times_s[0] - request_time_s < 1.1


def test_redirected_resume_of_an_expired_frame_gets_its_gap() -> None:
    edge = Edge()
    missed = edge.create_frames(10, is_delivered=False)
    sink = RecordingSink(edge.clock)
    edge.feed.add_viewer(Viewer(sink, after_sequence=BASE - 1), request_time_s=edge.clock.now_s - 0.3)
    edge.raise_replay_limit(missed[1])
    edge.grant()
    live = edge.create_frames(2)
    assert sink.items == [Gap(missed[0], missed[-1]), *live]


@pytest.mark.parametrize("path_delay_s", [0.3, 0.005])
def test_fall_of_the_frame_rate_does_not_expire_a_buffered_resume(path_delay_s: float) -> None:
    edge, live = Edge(path_delay_s=path_delay_s), []
    missed = edge.create_frames(25, is_delivered=False)
    sink = edge.add_viewer(after=missed[0] - 1)
    edge.grant()
    for _ in range(5):
        edge.clock.advance(0.12)
        live += edge.create_frames(1)
    edge.deliver_frames(missed)
    assert sink.items == missed + live


@pytest.mark.parametrize("is_resume", [False, True])
def test_no_stream_starts_on_frames_that_a_growing_queue_has_made_late(is_resume: bool) -> None:
    edge = Edge()
    edge.add_viewer()
    edge.create_frames(25)
    late = deliver_with_growing_delay(edge, 6, 0.45)
    sink = edge.add_viewer(after=late[-1] if is_resume else None)
    edge.create_frames(3)
    assert sink.items == []
    edge.path_delay_s -= 0.45
    live = edge.create_frames(1)
    assert sink.items == (list(range(late[-1] + 1, live[0] + 1)) if is_resume else live)


@pytest.mark.parametrize("clock_offset_s", [0.0, 0.5, 1.0, 3600.0])
@pytest.mark.parametrize(("added_delay_s", "is_admitted"), [(0.12, True), (0.45, False)])
def test_admission_after_a_growth_of_the_delay_ignores_the_clock_offset(
    clock_offset_s: float, added_delay_s: float, is_admitted: bool
) -> None:
    edge = Edge()
    edge.clock.wall_offset_s += clock_offset_s
    edge.add_viewer()
    edge.create_frames(25)
    deliver_with_growing_delay(edge, 6, added_delay_s)
    sink = edge.add_viewer()
    live = edge.create_frames(3)
    assert sink.items == (live if is_admitted else [])


def test_resume_does_not_start_on_a_newest_frame_that_is_late() -> None:
    edge = Edge()
    edge.add_viewer()
    edge.grant()
    buffered = edge.create_frames(5)
    edge.clock.advance(0.45)
    sink = edge.add_viewer(after=buffered[0] - 1)
    assert sink.items == []
    live = edge.create_frames(1)
    assert sink.items == buffered + live
