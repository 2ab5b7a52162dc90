"""The origin's side of a channel: sequence numbers, watermarks, keepalives and policing."""

import math
from collections.abc import Set
from dataclasses import dataclass, field

import msgspec

from relaytree.model.meter import EstimatedDescriptor
from relaytree.model.node_plan import NodeUpdate, StaleIndexes
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.records import KEYFRAME_FLAG, MAX_FRAME_SIZE_BYTES
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import REPLAY_DURATION_S, Descriptor, compute_declared_descriptor
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.buffers.fragments import PartialFrame
from relaytree.node.core.buffers.paced_queue import PacingState
from relaytree.node.core.buffers.segment_history import SegmentHistory
from relaytree.node.core.forwarding import clock_notices, frames, paced_subscriptions, replays, spare_rates
from relaytree.node.core.forwarding.pacing import (
    PEAK_RATE_FACTOR,
    FramePacer,
    WaitingFrame,
    update_request_kbps,
)
from relaytree.node.core.forwarding.stale_frames import MAX_LIVE_LATENESS_S, MIN_SILENCE_S
from relaytree.node.core.origin.frame_batch import FrameBatch
from relaytree.node.core.origin.steady_kernel import BACKDATING_DURATION_S, StreamState, admit_steady_frame
from relaytree.node.core.state import Channel, NodeState
from relaytree.node.core.wire import (
    EXCESS_WATERMARK,
    FRAME_HEADER_SIZE,
    MAX_FRAME_MESSAGE_SIZE,
    KeepaliveKind,
    MessageKind,
    encode_fragment,
    encode_frame_header,
)
from relaytree.node.interface import Buffer, FrameSource
from relaytree.node.stamps import STAMPED_FLAG
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    KEEPALIVE_INTERVAL_S,
    MAX_LATE_DURATION_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
)

# The usual variation of a publisher's delay.
PUBLISHER_JITTER_S = 0.1
# Edges count their timeouts from origin times, so the error of a shorter stall must fit the timeouts' slack.
MIN_BACKDATED_STALL_S = 0.15
PEAK_BURST_BYTES = 4 * MAX_FRAME_MESSAGE_SIZE
# A failover is overdue this long after the last frame. The rest of the bound is for the path to the viewers.
FAILOVER_TIMEOUT_S = 0.8 * RECOVERY_BOUND_S
# For a publisher that starts to stand by during the silence, the planner has at least this long.
MIN_FAILOVER_WAIT_S = RECOVERY_BOUND_S / 4
# The same from the report of a silence, which is late if frames are rare.
FAILOVER_EPOCH_TIMEOUT_S = 0.4 * RECOVERY_BOUND_S
# A new active origin waits this long for its first child, which would otherwise have to request the retained GOP.
FIRST_CHILD_TIMEOUT_S = RECOVERY_BOUND_S / 4
# The request during a publisher's stall covers this much more backlog, and outlasts the stall by as long.
STALL_REQUEST_LEAD_S = KEEPALIVE_INTERVAL_S


@dataclass(slots=True, eq=False)
class _Stream(StreamState):
    """A two-rate marker as in RFC 2698: a frame is live, waits or is refused."""

    channel: Channel
    pacer: FramePacer
    slot: int = 0
    state_address: int = 0
    poll_time_s: float = 0.0  # Of the next keepalive of a catch-up.
    source: FrameSource = field(default_factory=FrameSource)  # Of the latest frame.
    stall_request_kbps: int = 0  # Above the mean rate, for the backlog that a stalled publisher is about to send.
    stall_request_end_s: float = -math.inf
    is_end_pending: bool = False  # The publisher has left, and its last frames wait.
    release_time_s: float = -math.inf  # When the latest frame that waited was numbered.
    timely_time_s: float = 0.0  # When the oldest waiting frame was last within the delay bound.
    stale_end_s: float = 0.0  # Equals `backdating_end_s` after a long stall, until the first frame that is not stale.
    backlog_read_end_s: float = math.inf  # Without a further frame until then, the backlog of that stall is complete.
    assignment_epoch: int | None = None  # Of the assignment for which the counters are set. None after a stop.

    def __post_init__(self) -> None:
        self.slot, self.state_address = self.channel.buffer.slot, self.address
        self.frame_time_s = self.first_child_deadline_s = self.source_start_time_s = -math.inf
        self.backlog_end_s = self.unread_end_s = -math.inf
        self.envelope_address = self.pacer.envelope_address


def _is_awaiting_child(stream: _Stream, now_s: float) -> bool:
    return now_s < stream.first_child_deadline_s and not stream.channel.children.queues


def _is_takeover_recent(stream: _Stream, now_s: float) -> bool:
    return now_s < stream.source.takeover_time_s + RECOVERY_BOUND_S / 2


def _expect_burst(stream: _Stream, stall_s: float, resume_time_s: float) -> None:
    """What the publisher sent during a stall of the origin arrives as one burst, which is no excess."""
    replay_s = min(stall_s, REPLAY_DURATION_S)
    stream.pacer.add_credit(replay_s, resume_time_s)
    stream.backlog_read_end_s = math.inf
    was_flowing = stream.frame_time_s > resume_time_s - stall_s - 2 * stream.frame_interval_s - PUBLISHER_JITTER_S
    if stall_s >= MIN_SILENCE_S:
        stream.backdating_end_s = stream.stale_end_s = resume_time_s + BACKDATING_DURATION_S
        if not was_flowing:  # It may have started at any time.
            stream.frame_time_s = resume_time_s - replay_s
    elif was_flowing and stall_s >= MIN_BACKDATED_STALL_S:
        stream.backdating_end_s = resume_time_s + BACKDATING_DURATION_S


def _reset_watermarks(channel: Channel, watermark: int) -> None:
    channel.reset_watermark(watermark)
    channel.stream.record_keepalive(watermark, channel.stream.keepalive_time_ms)


def _set_pacing_wait(channel: Channel, wait_s: float, now_s: float) -> None:
    paced_subscriptions.collect_messages(channel, now_s)
    channel.catch_up.set_pacing_state(PacingState(int(1000 * wait_s)))


def _encode_next_frame(node: NodeState, stream: _Stream, frame: WaitingFrame, watermark: int) -> Buffer:
    channel, sequence = stream.channel, stream.channel.buffer.last_sequence + 1
    if sequence > stream.next_sequence:  # The previous frame may be of an origin with another clock.
        clock_notices.record_offsets(node, channel, {sequence: 0})
    stream.next_sequence, ingest_time_us = sequence + 1, round(1e6 * frame.arrival_time_s)
    header = encode_frame_header(
        channel.index, watermark, frame.flags, sequence, frame.origin_time_us, len(frame.payload), ingest_time_us
    )
    return node.environment.join_frame(header, frame.payload)


def _record_frame(channel: Channel, source: FrameSource, sequence: int, message: Buffer, flags: int) -> None:
    if channel.history is None and flags & STAMPED_FLAG:
        channel.history = SegmentHistory()
    if channel.history is not None:
        channel.history.add_frame(sequence, message)
    source.record_sequence(sequence)


def _send_fragment(node: NodeState, stream: _Stream, frame: WaitingFrame, size: int) -> None:
    """Send the next `size` bytes of the next frame, so that a large one does not block the links' other channels."""
    channel = stream.channel
    if frame.partial is None:
        frame.partial = PartialFrame(len(frame.payload), receivers=frozenset(channel.get_granted_downstreams()))
        frame.message = _encode_next_frame(node, stream, frame, channel.watermark)
    fragment = encode_fragment(MessageKind.LIVE_FRAGMENT, frame.message, frame.partial.forwarded_size, size)
    frame.partial.forwarded_size += size
    frame.partial.chunks.append(memoryview(fragment)[-size:])
    frames.forward_fragment(channel, frame.partial, fragment)


class Origin:
    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._descriptors: dict[int, Descriptor] = {}  # As measured.
        self.flowing_channels: set[int] = set()
        self._starting_channels: set[int] = set()
        # By other origin and channel: since when a publisher has been standing by there.
        self._standby_times_s: dict[int, dict[int, float]] = {}
        self.unreachable_origins: set[int] = set()  # Their entries above are the last known ones.
        self._silence_times_s: dict[int, float] = {}  # By channel: when it last left `flowing_channels`.
        self._streams: dict[int, _Stream] = {}  # Kept without a publisher, so that counters continue.
        self._paced_streams: dict[int, _Stream] = {}  # Those in a catch-up.
        self._long_stall: tuple[float, float] | None = None  # The duration and the end of the latest one.
        self.batch = FrameBatch(node)

    def is_started(self) -> bool:
        start = self._node.plan.origin_start
        return start is not None and start.incarnation == self._node.incarnation

    def start_channel(self, channel: Channel) -> None:
        """Initialize the counters of `channel`, unless that is done. Requires `is_started`."""
        if channel.index in self._streams:
            return
        now_s = self._node.clock()
        stream = self._streams[channel.index] = _Stream(channel, FramePacer(now_s))
        TokenBucket.__init__(stream.peak_bucket, now_s, PEAK_BURST_BYTES)
        stream.frame_interval_s = 1 / self._node.plan.directory.channels[channel.index].fps
        self._set_counters(stream)
        self._apply_envelope(stream)
        if self._long_stall is not None:
            _expect_burst(stream, *self._long_stall)

    def handle_epoch(self, update: NodeUpdate) -> None:
        is_complete = update.base_epoch is None or update.directory is not None
        for index in self._streams if is_complete else (*update.descriptors, *update.origin_assignments):
            self.apply_assignment(index)

    def apply_assignment(self, index: int) -> None:
        if (stream := self._streams.get(index)) is not None:
            self._set_counters(stream)
            self._apply_envelope(stream)

    def stop_channel(self, index: int, end_watermark: int) -> int:
        """End this origin's part in a switchover irrevocably, and return the final sequence number."""
        stream = self._get_stream(index)
        self._node.plan.leave_former_tree(index)
        stream.assignment_epoch, stream.first_child_deadline_s = None, -math.inf
        self._release_frames(stream, self._node.clock())
        _reset_watermarks(stream.channel, end_watermark)
        self.send_end_mark(stream.channel)
        name, final_sequence = self._node.plan.directory.channels[index].name, stream.channel.buffer.last_sequence
        self._node.environment.record_event("channel_stopped", channel=name, final_sequence=final_sequence)
        return final_sequence

    def send_end_mark(self, channel: Channel) -> None:
        channel.stream.record_keepalive(channel.stream.keepalive_watermark, round(1000 * self._node.clock()))
        frames.forward_keepalive(self._node, channel, frames.create_keepalive(channel))

    def discard_indexes(self, stale: StaleIndexes) -> None:
        for index in stale.channels:
            self._streams.pop(index, None)
            if (stream := self._paced_streams.pop(index, None)) is not None:
                stream.pacer.clear_frames()
            self._descriptors.pop(index, None)
            self.flowing_channels.discard(index)
            self._starting_channels.discard(index)

    def report_input(self, index: int, descriptor: Descriptor, is_flowing: bool, is_starting: bool) -> None:
        old_state = self._descriptors.get(index), index in self.flowing_channels, index in self._starting_channels
        if (descriptor, is_flowing, is_starting) != old_state:
            (self._starting_channels.add if is_starting else self._starting_channels.discard)(index)
            self._descriptors[index] = descriptor
            if not is_flowing and index in self.flowing_channels:
                self._silence_times_s[index] = self._node.clock()
            (self.flowing_channels.add if is_flowing else self.flowing_channels.discard)(index)
            self._node.report_callback()

    def set_standby_channels(self, origin: int, indexes: Set[int]) -> None:
        times_s, now_s = self._standby_times_s.get(origin, {}), self._node.clock()
        self._standby_times_s[origin] = {index: times_s.get(index, now_s) for index in indexes}
        self.unreachable_origins.discard(origin)

    def has_standby_publisher(self, index: int) -> bool:
        return any(index in times_s for times_s in self._standby_times_s.values())

    def find_connected_channels(self) -> set[int]:
        """Return the channels that have a publisher, including a stalled one."""
        return {index for index, stream in self._streams.items() if stream.channel.stream.has_publisher}

    def complete_report(self, report: NodeReport) -> None:
        plan = self._node.plan
        waiting_channels = {index for index, stream in self._paced_streams.items() if stream.pacer.frames}
        report.published_channels = sorted(self.flowing_channels | waiting_channels)
        report.stalled_channels = tuple(sorted(self.find_connected_channels().difference(report.published_channels)))
        report.starting_channels = tuple(sorted(self._starting_channels.intersection(report.stalled_channels)))
        for index, measured in self._descriptors.items():
            if not plan.can_publish(index):
                continue
            descriptor = Descriptor(measured.mean_kbps, measured.burst_kbit, measured.deviation_kbps)
            if is_new := descriptor != plan.get_descriptor(index):
                report.descriptors[index] = descriptor
            if isinstance(measured, EstimatedDescriptor) and (is_new or measured.is_mostly_guessed()):
                report.minimum_descriptors[index] = measured.minimum

    def handle_own_stall(self, stall_s: float) -> None:
        now_s = self._node.clock()
        if stall_s >= MIN_SILENCE_S:
            self._long_stall = stall_s, now_s
        for stream in self._streams.values():
            _expect_burst(stream, stall_s, now_s)
            stream.source.stall_time_s += stall_s  # Its frames may wait in the socket.

    def set_publisher_state(self, index: int, has_publisher: bool) -> None:
        self.batch.forward_frames()
        stream = self._get_stream(index)
        channel, waiting_count = stream.channel, len(stream.pacer.frames)
        stream.is_end_pending = waiting_count > 0 and not has_publisher
        ended_sequence = channel.buffer.last_sequence + waiting_count
        channel.stream.set_publisher_state(has_publisher or stream.is_end_pending, ended_sequence)
        channel.history = None  # New viewers get no frame of a publisher that has ended.
        self.send_keepalive(channel)

    def publish_frame(
        self, index: int, payload: Buffer, flags: int, origin_time_us: int, source: FrameSource | None
    ) -> int | Refusal:
        """A steady frame reads few of the channel's objects. Any other requires a decision."""
        node, batch, stream = self._node, self.batch, self._streams.get(index) or self._get_stream(index)
        now_s, length, slot, table = node.clock(), len(payload), stream.slot, node.channel_table
        if (source := source or stream.source) is not stream.source:
            self._change_source(stream, source, FRAME_HEADER_SIZE + length, now_s)
        frame_count = batch.frame_counts.get(index, 0) + 1
        sequence, watermark = table.last_sequences[slot] + frame_count, table.watermarks[slot] + frame_count
        is_steady = (
            table.steady_sources[slot] == node.plan.index
            and index not in self._paced_streams
            and length <= MAX_FRAME_SIZE_BYTES  # With its stamp.
            and watermark >> EPOCH_SHIFT <= self._get_max_epoch(index)
        )
        if not admit_steady_frame(
            stream.state_address,
            sequence if is_steady else -1,
            FRAME_HEADER_SIZE + length,
            now_s,
            source.drained_time_s,
            source.is_throttled,
            source.decoding_time_s,
        ):
            return self._decide_frame(stream, payload, flags, origin_time_us, now_s)
        if wait_s := stream.wait_s:
            origin_time_us, now_s = max(0, origin_time_us - int(wait_s * 1e6)), now_s - wait_s
        ingest_time_us = round(1e6 * (now_s if now_s < source.arrival_time_s else source.arrival_time_s))
        header = encode_frame_header(index, watermark, flags, sequence, origin_time_us, length, ingest_time_us)
        batch.messages.append(message := node.environment.join_frame(header, payload))
        batch.frame_counts[index] = frame_count
        _record_frame(stream.channel, source, sequence, message, flags)
        if not batch.is_open:
            batch.forward_frames()
        return sequence

    def _decide_frame(
        self, stream: _Stream, payload: Buffer, flags: int, origin_time_us: int, now_s: float
    ) -> int | Refusal:
        self.batch.forward_frames()
        index, size = stream.channel.index, FRAME_HEADER_SIZE + len(payload)
        channel, pacer, wait_s = stream.channel, stream.pacer, stream.wait_s
        if (refusal := self._police_peak_rate(stream, size, now_s)) is not None:
            return refusal
        if not self._advance_watermark(channel):
            return Refusal("unreachable", f"the sequence numbers of epoch {self._node.plan.epoch} are exhausted")
        if channel.children.waiting_downstreams:  # They wait for a higher watermark.
            self._node.mark_changed(channel)
        sequence = channel.buffer.last_sequence + len(pacer.frames) + 1
        arrival_time_s = min(now_s - wait_s, stream.source.arrival_time_s)
        frame = WaitingFrame(payload, flags, stream.source, arrival_time_s, max(0, origin_time_us - int(wait_s * 1e6)))
        if wait_s > REPLAY_DURATION_S and now_s < stream.backdating_end_s:
            # Resuming viewers would otherwise request a replay of the whole stall.
            self._withhold_waiting_frames(stream)
            channel.buffer.abandon_frames_before(sequence + 1)
            frame.source.record_sequence(sequence)
            stream.has_unannounced_limit = True
            return sequence
        if stream.has_unannounced_limit:
            stream.has_unannounced_limit = False
            replays.forward_replay_limit(self._node, channel)
        is_backlog_held = stream.source.is_throttled and wait_s > KEEPALIVE_INTERVAL_S
        stream.backlog_read_end_s = math.inf if is_backlog_held else now_s + CHECK_INTERVAL_S
        if wait_s > MAX_LIVE_LATENESS_S and now_s < stream.stale_end_s:
            pacer.consume_credit(size)
            self._withhold_waiting_frames(stream)
            self._number_frame(stream, frame, is_live=False)
            return sequence
        stream.stale_end_s = 0.0  # Streams may start on this frame, so no later frame may be stale.
        is_unused = not (channel.children.queues or pacer.frames)
        if not _is_awaiting_child(stream, now_s) and (is_unused or pacer.admit_frame(size, now_s)):
            self._number_frame(stream, frame, is_live=True)
            stream.has_children = not is_unused
            self.batch.enter_hot_path(channel)
        else:
            self._node.counters.excess_frame_count += 1
            if not pacer.frames:
                stream.timely_time_s = now_s
            pacer.add_frame(frame)
            self._paced_streams[index] = stream
        return sequence

    def discard_waiting_frames(self, index: int, source: FrameSource | None) -> None:
        """Remove the newest waiting frames as far as they are of `source`, or all of them if it is None."""
        if index not in self._paced_streams:
            return
        pacer = self._paced_streams[index].pacer
        while pacer.frames and pacer.frames[-1].partial is None and source in (None, pacer.frames[-1].source):
            pacer.pop_frame(is_newest=True)

    def release_waiting_frames(self, now_s: float) -> float:
        """Send what the links can carry. Return the delay until the next call, which is infinite if nothing waits."""
        delay_s = math.inf
        for index, stream in list(self._paced_streams.items()):
            channel, pacer, previous_kbps = stream.channel, stream.pacer, stream.pacer.requested_kbps
            pacer.update_rate(spare_rates.get_spare_kbps(self._node, channel), now_s)
            if now_s >= stream.poll_time_s or pacer.requested_kbps != previous_kbps:
                stream.poll_time_s = now_s + spare_rates.POLL_INTERVAL_S
                self.send_keepalive(channel, is_idle=False)  # Behind the frames, it would wait for their tokens.
            self._release_frames(stream, now_s)
            if not pacer.frames:
                _set_pacing_wait(channel, 0.0, now_s)
            if stream.is_end_pending and not pacer.frames:
                self.set_publisher_state(index, False)
            if not pacer.requested_kbps:
                del self._paced_streams[index]
            if not _is_awaiting_child(stream, now_s):
                delay_s = min(delay_s, pacer.compute_wait_s())
        return delay_s

    def _change_source(self, stream: _Stream, source: FrameSource, size: int, now_s: float) -> None:
        """Whatever its predecessor has sent, a publisher may begin with a retained GOP."""
        stream.source, stream.source_start_time_s = source, source.start_time_s
        stream.decoding_time_s, stream.backlog_end_s = math.nan, -math.inf
        bucket, envelope = stream.peak_bucket, self._node.plan.get_envelope(stream.channel.index)
        allowance_bytes = size + envelope.burst_bytes + envelope.rate_kbps * 125 * REPLAY_DURATION_S
        bucket.tokens = min(max(bucket.refill_tokens(now_s), allowance_bytes), stream.peak_burst_bytes)

    def _police_peak_rate(self, stream: _Stream, size: int, now_s: float) -> Refusal | None:
        bucket, get_envelope = stream.peak_bucket, self._node.plan.get_envelope
        bucket.refill_tokens(now_s)
        if bucket.tokens < size:
            rate_kbps, limit_kbps = get_envelope(stream.channel.index).rate_kbps, bucket.rate / 125
            message = f"the stream exceeds {limit_kbps:.0f} kbit/s; its envelope has {rate_kbps:.0f} kbit/s"
            return Refusal("capacity", message)
        bucket.tokens -= size
        return None

    def _release_frames(self, stream: _Stream, now_s: float) -> None:
        channel, pacer = stream.channel, stream.pacer
        if not (can_publish := self._node.plan.can_publish(channel.index)):
            self.discard_waiting_frames(channel.index, None)
        elif pacer.frames and self._check_catch_up_timeout(stream, now_s):
            self._node.note_slow_path(channel)
            self._withhold_waiting_frames(stream)
        while pacer.frames and not _is_awaiting_child(stream, now_s):
            # A frame that is partly sent is completed before a switchover, or the next origin would reuse its number.
            frame = pacer.frames[0]
            size = pacer.consume_tokens() if can_publish and channel.children.queues else frame.unsent_size
            if not size:
                return
            _set_pacing_wait(channel, now_s - frame.arrival_time_s, now_s)
            if size < frame.unsent_size:
                _send_fragment(self._node, stream, frame, size)
                return
            stream.release_time_s = now_s
            self._number_frame(stream, pacer.pop_frame(), is_live=True)
            if not pacer.frames and channel.index not in self.flowing_channels:
                self._node.report_callback()

    def _check_catch_up_timeout(self, stream: _Stream, now_s: float) -> bool:
        """Return whether the waiting frames must leave as a replay, which ends the streams that cannot get it."""
        bound_s = self._node.plan.directory.channels[stream.channel.index].delay_bound_ms / 1000
        if now_s < stream.pacer.frames[0].arrival_time_s + bound_s:
            stream.timely_time_s = now_s
        return now_s > stream.timely_time_s + MAX_LATE_DURATION_S

    def _withhold_waiting_frames(self, stream: _Stream) -> None:
        while stream.pacer.frames:
            self._number_frame(stream, stream.pacer.pop_frame(), is_live=False)

    def _number_frame(self, stream: _Stream, frame: WaitingFrame, is_live: bool) -> None:
        channel = stream.channel
        sequence, watermark = channel.buffer.last_sequence + 1, channel.watermark if is_live else EXCESS_WATERMARK
        message = _encode_next_frame(self._node, stream, frame, watermark)
        channel.buffer.add_frame(sequence, message, bool(frame.flags & KEYFRAME_FLAG))
        _record_frame(channel, frame.source, sequence, message, frame.flags)
        if is_live:
            stream.keepalive_time_s = self._node.clock() + KEEPALIVE_INTERVAL_S
            frames.forward_live_frame(channel, sequence, message, frame.partial)
        else:
            frames.withhold_frame(self._node, channel, sequence, message)

    def send_due_keepalives(self, now_s: float) -> None:
        # After such a stall the children subscribe again, and their streams end unless live data follows at once.
        stall_s, resume_time_s = self._long_stall or (0.0, 0.0)
        is_recovering = stall_s > PARENT_TIMEOUT_S and now_s < resume_time_s + 2 * KEEPALIVE_INTERVAL_S
        due_time_s = now_s + (KEEPALIVE_INTERVAL_S - CHECK_INTERVAL_S) * is_recovering
        for stream in self._streams.values():
            if stream.source.stall_time_s <= now_s or stream.stall_request_kbps:
                self._update_stall_request(stream, now_s)
            if stream.keepalive_time_s <= due_time_s and stream.channel.children.queues:
                self.send_keepalive(stream.channel)

    def _update_stall_request(self, stream: _Stream, now_s: float) -> None:
        """Request the rate for a backlog before it arrives, so that it waits for no epoch and no round trip."""
        channel, previous_kbps = stream.channel, stream.stall_request_kbps
        if self._is_backlog_expected(stream, now_s):
            descriptor = self._node.plan.get_descriptor(channel.index)
            backlog_bytes = int(descriptor.mean_kbps * 125 * (now_s - stream.frame_time_s + STALL_REQUEST_LEAD_S))
            stream.stall_request_kbps = update_request_kbps(previous_kbps, backlog_bytes, descriptor, math.inf)
            stream.stall_request_end_s = now_s + STALL_REQUEST_LEAD_S
        elif now_s >= stream.stall_request_end_s:
            stream.stall_request_kbps = 0
        if stream.stall_request_kbps != previous_kbps or (previous_kbps and now_s >= stream.poll_time_s):
            stream.poll_time_s = now_s + spare_rates.POLL_INTERVAL_S
            self.send_keepalive(channel, is_idle=False)

    def _is_backlog_expected(self, stream: _Stream, now_s: float) -> bool:
        """If a publisher stands by only at another origin, a stall causes a failover, whose tree needs the capacity."""
        channel = stream.channel
        return (
            0 <= now_s - stream.source.stall_time_s < REPLAY_DURATION_S
            and channel.stream.has_publisher
            and not stream.is_end_pending
            and not self._node.overload.cpu.crowding_delay_s
            and self._node.plan.can_publish(channel.index)
            and (stream.source.has_backup or not self.has_standby_publisher(channel.index))
        )

    def send_keepalive(self, channel: Channel, is_idle: bool = True) -> None:
        stream, now_s = self._streams[channel.index], self._node.clock()
        end_s = max(min(stream.backdating_end_s, stream.backlog_read_end_s), stream.unread_end_s)
        if is_idle and now_s < end_s:
            self._node.channel_deadlines_s[channel] = end_s  # Older frames may wait in the publisher's socket.
        elif self._is_assigned(channel.index) and self._advance_watermark(channel):
            channel.stream.record_keepalive(channel.watermark, int(1000 * now_s))
            keepalive, deadline_s = frames.create_keepalive(channel), self._compute_failover_deadline_s(stream)
            is_overdue = is_idle and now_s >= deadline_s
            if is_idle:
                stream.keepalive_time_s = min(now_s + KEEPALIVE_INTERVAL_S, math.inf if is_overdue else deadline_s)
            requested_kbps = max(stream.pacer.requested_kbps, stream.stall_request_kbps)
            keepalive = msgspec.structs.replace(
                keepalive, is_failover_overdue=is_overdue, requested_kbps=requested_kbps
            )
            if not is_idle and requested_kbps and not stream.pacer.requested_kbps:
                keepalive.kind = KeepaliveKind.STALL
            elif not is_idle:
                is_takeover = _is_takeover_recent(stream, now_s)
                keepalive.kind = KeepaliveKind.TAKEOVER if is_takeover else KeepaliveKind.CATCH_UP
            frames.forward_keepalive(self._node, channel, keepalive)

    def _compute_failover_deadline_s(self, stream: _Stream) -> float:
        """Return when the streams of a silent channel end, because a publisher waits for an epoch; else infinity."""
        index, frame_time_s = stream.channel.index, max(stream.frame_time_s, stream.release_time_s)
        if index in self.flowing_channels or stream.pacer.frames:
            return math.inf if self._node.plan.can_publish(index) else frame_time_s + FAILOVER_TIMEOUT_S
        if self._node.has_leader and self._node.plan.get_assignment(index).is_blocked:
            return math.inf  # The other origin cannot carry the streams, so they wait for this one's publisher.
        # A leader knows whether an unreachable origin still has its publisher, and then fails over.
        origins = self._standby_times_s.keys() - (self.unreachable_origins if self._node.has_leader else set())
        standby_time_s = min((self._standby_times_s[each].get(index, math.inf) for each in origins), default=math.inf)
        epoch_deadline_s = self._silence_times_s.get(index, -math.inf) + FAILOVER_EPOCH_TIMEOUT_S
        return max(frame_time_s + FAILOVER_TIMEOUT_S, standby_time_s + MIN_FAILOVER_WAIT_S, epoch_deadline_s)

    def _advance_watermark(self, channel: Channel) -> bool:
        """Return whether the watermark, which bounds the sequence numbers, stays below those of a later process.

        A later process starts at an epoch above the adopted one, so a counter may leave its range after any epoch.
        """
        if (channel.watermark + 1) >> EPOCH_SHIFT > self._get_max_epoch(channel.index):
            return False
        channel.raise_watermark(channel.watermark + 1)
        return True

    def _get_max_epoch(self, index: int) -> int:
        plan = self._node.plan
        return plan.get_planned_assignment(index).epoch - 1 if index in plan.former_trees else plan.epoch or 0

    def _is_assigned(self, index: int) -> bool:
        assignment = self._node.plan.get_assignment(index)
        return assignment.node == self._node.plan.index and assignment.switchover is None

    def _set_counters(self, stream: _Stream) -> None:
        """Raise the counters above those of the previous origin, and of an earlier process of this one."""
        plan, channel = self._node.plan, stream.channel
        assignment, start = plan.get_assignment(channel.index), plan.origin_start
        assert start is not None
        if not self._is_assigned(channel.index):
            stream.pacer.clear_frames()
            return
        if assignment.epoch == stream.assignment_epoch:
            return
        is_resumed = stream.assignment_epoch is not None and stream.assignment_epoch == assignment.resumed_epoch
        stream.assignment_epoch = assignment.epoch
        # A channel that is added again after a loss of epochs must not repeat its earlier numbers.
        first_epoch = max(start.epoch, assignment.epoch, plan.channel_epochs.get(channel.index, 0))
        _reset_watermarks(channel, first_epoch << EPOCH_SHIFT)
        self._node.mark_changed(channel)
        if is_resumed:
            return
        stream.pacer.clear_frames()
        if channel.index in self.flowing_channels and start.epoch < assignment.epoch:
            stream.first_child_deadline_s = self._node.clock() + FIRST_CHILD_TIMEOUT_S
        if not assignment.last_sequence or start.epoch >= assignment.epoch:
            channel.buffer.abandon_frames_before(channel.watermark)
        elif assignment.last_sequence != channel.buffer.last_sequence:  # Otherwise the predecessor numbered no frame.
            channel.buffer.abandon_frames_before(assignment.last_sequence + 1)
        channel.stream.set_publisher_state(channel.stream.has_publisher, channel.buffer.last_sequence)

    def _get_stream(self, index: int) -> _Stream:
        if index not in self._streams:
            self.start_channel(self._node.get_or_create_channel(index))
        return self._streams[index]

    def _apply_envelope(self, stream: _Stream) -> None:
        plan, index = self._node.plan, stream.channel.index
        now_s, rate = self._node.clock(), plan.get_envelope(index).rate_kbps * 125
        stream.pacer.set_descriptor(plan.get_descriptor(index), plan.directory.channels[index].fps, now_s)
        declared_kbps = compute_declared_descriptor(plan.directory.channels[index]).mean_kbps
        max_kbps = max(plan.directory.nodes[plan.index].egress_mbps * 1000, PEAK_RATE_FACTOR * declared_kbps)
        stream.peak_burst_bytes = min(MAX_FRAME_MESSAGE_SIZE + max_kbps * 125 * REPLAY_DURATION_S, PEAK_BURST_BYTES)
        # Only a frame refills the bucket, because its capacity depends on how long that frame was left unread.
        stream.peak_bucket.rate = min(rate * PEAK_RATE_FACTOR, max_kbps * 125)
