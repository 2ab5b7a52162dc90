"""The origin's side of a channel: sequence numbers, watermarks, keepalives and policing."""

import math
from collections.abc import Set
from dataclasses import dataclass

import msgspec

from relaytree.model.node_plan import NodeUpdate, StaleIndexes
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import RATE_MARGIN, REPLAY_DURATION_S, Descriptor, compute_declared_descriptor
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.forwarding import frames
from relaytree.node.forwarding.state import Channel, NodeState
from relaytree.node.links.wire import EXCESS_WATERMARK, FRAME_HEADER_SIZE, MAX_FRAME_MESSAGE_SIZE, encode_frame
from relaytree.node.recovery import replays
from relaytree.node.recovery.stale_frames import MAX_LIVE_LATENESS_S, MIN_SILENCE_S
from relaytree.node.timing import KEEPALIVE_INTERVAL_S, RECOVERY_BOUND_S

# The usual variation of a publisher's delay, and the largest after which its frames still conform to the envelope.
PUBLISHER_JITTER_S = 0.1
MAX_PUBLISHER_JITTER_S = 0.2
# The frames that a publisher sends at once after a stall of up to this long conform too.
MAX_PUBLISHER_STALL_S = 0.7
# The planner sizes a stream only after its first large keyframe. Once in this time, that gets the credit of a stall.
KEYFRAME_CREDIT_INTERVAL_S = 30.0
# After a stall of the origin or a publisher: how long the queued frames may take to be read.
CREDIT_DURATION_S = 0.5
BACKDATING_DURATION_S = 0.25
# Edges count their timeouts from origin times, so the error of a shorter stall must fit the timeouts' slack.
MIN_BACKDATED_STALL_S = 0.15
INTERVAL_SMOOTHING_FACTOR = 0.05
# The longest time for which conforming frames stay demoted after an excess.
MAX_RECOVERY_S = 0.5
# Frames above this multiple of the envelope, or the origin's egress, are refused, which bounds the replay buffer.
PEAK_RATE_FACTOR = 8
PEAK_BURST_BYTES = 4 * MAX_FRAME_MESSAGE_SIZE
# A failover is overdue this long after the last frame. The rest of the bound is for the path to the viewers.
FAILOVER_TIMEOUT_S = 0.8 * RECOVERY_BOUND_S
# For a publisher that starts to stand by during the silence, the planner has at least this long.
MIN_FAILOVER_WAIT_S = RECOVERY_BOUND_S / 4


@dataclass(slots=True)
class _Stream:
    """A two-rate marker as in RFC 2698: a frame is live, excess or refused."""

    channel: Channel
    committed_bucket: TokenBucket
    peak_bucket: TokenBucket
    keepalive_time_s: float = 0.0
    required_tokens: float = 0.0  # Positive during an excess, which ends at this balance.
    credit_bytes: float = 0.0  # May be sent in addition until `credit_end_s`.
    credit_end_s: float = 0.0
    keyframe_credit_s: float = 0.0  # From when a keyframe may exceed the declared envelope again.
    frame_time_s: float = -math.inf  # When the latest frame reached the machine.
    frame_interval_s: float = 0.0  # A moving average.
    backdating_end_s: float = 0.0
    stale_end_s: float = 0.0  # Equals `backdating_end_s` after a long stall, until the first frame that is not stale.
    assignment_epoch: int | None = None  # Of the latest assignment to this node, for which the counters are set.
    handover_end_s: float = math.inf  # When the last frame before a handover has reached every edge.
    has_unannounced_limit: bool = False  # The children do not know yet that the latest frames have expired.


def _consume_committed_tokens(stream: _Stream, size: int, now_s: float) -> bool:
    """Return whether a frame of `size` bytes conforms to the envelope."""
    credit_bytes = min(size, stream.credit_bytes) if now_s < stream.credit_end_s else 0.0
    if stream.committed_bucket.refill_tokens(now_s) + credit_bytes < max(size, stream.required_tokens):
        return False
    stream.committed_bucket.tokens -= size - credit_bytes
    stream.credit_bytes -= credit_bytes
    stream.required_tokens = 0.0
    return True


def _credit_large_keyframe(stream: _Stream, size: int, now_s: float) -> None:
    """Let a keyframe of `size` bytes conform that exceeds the whole bucket, and leave the tokens to the next frames."""
    bucket = stream.committed_bucket
    if size > bucket.capacity and now_s >= max(stream.keyframe_credit_s, stream.credit_end_s):
        stream.credit_bytes = min(size, bucket.rate * MAX_PUBLISHER_STALL_S)
        stream.credit_end_s, stream.keyframe_credit_s = (
            math.nextafter(now_s, math.inf),
            now_s + KEYFRAME_CREDIT_INTERVAL_S,
        )


def _estimate_socket_wait_s(stream: _Stream, now_s: float) -> float:
    """Return how long a frame waited for a stalled origin. Without this, edges would take a stale backlog for live."""
    if now_s < stream.backdating_end_s:
        stream.frame_time_s = min(now_s, stream.frame_time_s + stream.frame_interval_s)
        return max(0.0, now_s - stream.frame_time_s - PUBLISHER_JITTER_S / 2)
    interval_s = now_s - stream.frame_time_s
    stall_s = interval_s - stream.frame_interval_s
    if MAX_PUBLISHER_JITTER_S < stall_s < MAX_PUBLISHER_STALL_S and now_s >= stream.credit_end_s:
        stream.credit_bytes = stream.committed_bucket.rate * stall_s
        stream.credit_end_s = now_s + CREDIT_DURATION_S
    if interval_s < REPLAY_DURATION_S:
        stream.frame_interval_s += INTERVAL_SMOOTHING_FACTOR * (interval_s - stream.frame_interval_s)
    stream.frame_time_s = now_s
    return 0.0


def _expect_burst(stream: _Stream, stall_s: float, resume_time_s: float) -> None:
    """What the publisher sent during a stall of the origin arrives as one burst, which is no excess."""
    replay_s = min(stall_s, REPLAY_DURATION_S)
    unused_bytes = stream.credit_bytes if resume_time_s < stream.credit_end_s else 0.0
    stream.credit_bytes = unused_bytes + stream.committed_bucket.rate * replay_s
    stream.credit_end_s = resume_time_s + CREDIT_DURATION_S
    was_flowing = stream.frame_time_s > resume_time_s - stall_s - 2 * stream.frame_interval_s - PUBLISHER_JITTER_S
    if stall_s >= MIN_SILENCE_S:
        stream.backdating_end_s = stream.stale_end_s = resume_time_s + BACKDATING_DURATION_S
        if not was_flowing:  # It may have started at any time.
            stream.frame_time_s = resume_time_s - replay_s
    elif was_flowing and stall_s >= MIN_BACKDATED_STALL_S:
        stream.backdating_end_s = resume_time_s + BACKDATING_DURATION_S


class Origin:
    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._descriptors: dict[int, Descriptor] = {}  # As measured.
        self.flowing_channels: set[int] = set()
        # By other origin and channel: since when a publisher has been standing by there.
        self._standby_times_s: dict[int, dict[int, float]] = {}
        self._accepted_handovers: set[int] = set()
        self._final_sequences: dict[int, int] = {}
        self._streams: dict[int, _Stream] = {}  # Kept without a publisher, so that counters continue.
        self._long_stall: tuple[float, float] | None = None  # The duration and the end of the latest one.

    def is_started(self) -> bool:
        start = self._node.plan.origin_start
        return start is not None and start.incarnation == self._node.incarnation

    def start_channel(self, channel: Channel) -> None:
        """Initialize the counters of `channel`, unless that is done. Requires `is_started`."""
        if channel.index in self._streams:
            return
        now_s = self._node.clock()
        buckets = TokenBucket(now_s, PEAK_BURST_BYTES), TokenBucket(now_s, PEAK_BURST_BYTES)
        stream = self._streams[channel.index] = _Stream(channel, *buckets)
        stream.frame_interval_s = 1 / self._node.plan.directory.channels[channel.index].fps
        self._apply_assignment(stream)
        self._apply_envelope(stream)
        if self._long_stall is not None:
            _expect_burst(stream, *self._long_stall)

    def handle_epoch(self, update: NodeUpdate) -> None:
        get_assignment = self._node.plan.get_assignment
        self._accepted_handovers = {each for each in self._accepted_handovers if get_assignment(each).is_offered}
        is_complete = update.base_epoch is None or update.directory is not None
        for index in self._streams if is_complete else (*update.descriptors, *update.origin_assignments):
            if (stream := self._streams.get(index)) is not None:
                self._apply_assignment(stream)
                self._apply_envelope(stream)

    def discard_indexes(self, stale: StaleIndexes) -> None:
        for index in stale.channels:
            self._streams.pop(index, None)
            self._descriptors.pop(index, None)
            self._final_sequences.pop(index, None)
            self.flowing_channels.discard(index)
            self._accepted_handovers.discard(index)

    def report_input(self, index: int, descriptor: Descriptor, is_flowing: bool) -> None:
        if (descriptor, is_flowing) != (self._descriptors.get(index), index in self.flowing_channels):
            self._descriptors[index] = descriptor
            (self.flowing_channels.add if is_flowing else self.flowing_channels.discard)(index)
            self._node.report_callback()

    def set_standby_channels(self, origin: int, indexes: Set[int]) -> None:
        times_s, now_s = self._standby_times_s.get(origin, {}), self._node.clock()
        self._standby_times_s[origin] = {index: times_s.get(index, now_s) for index in indexes}

    def accept_handover(self, index: int) -> None:
        self._accepted_handovers.add(index)
        self._node.report_callback()

    def complete_report(self, report: NodeReport) -> None:
        plan = self._node.plan
        report.accepted_handovers = sorted(self._accepted_handovers)
        report.published_channels, report.final_sequences = sorted(self.flowing_channels), dict(self._final_sequences)
        report.descriptors = {
            index: descriptor
            for index, descriptor in self._descriptors.items()
            if descriptor != plan.get_descriptor(index) and plan.can_publish(index)
        }

    def handle_own_stall(self, stall_s: float) -> None:
        now_s = self._node.clock()
        if stall_s >= MIN_SILENCE_S:
            self._long_stall = stall_s, now_s
        for stream in self._streams.values():
            _expect_burst(stream, stall_s, now_s)

    def set_publisher_state(self, index: int, has_publisher: bool) -> None:
        channel = self._get_stream(index).channel
        channel.has_publisher, channel.ended_sequence = has_publisher, channel.buffer.last_sequence
        self.send_keepalive(channel)

    def publish_frame(self, index: int, payload: bytes | memoryview, flags: int, origin_time_us: int) -> int | Refusal:
        stream = self._get_stream(index)
        channel, now_s, size = stream.channel, self._node.clock(), FRAME_HEADER_SIZE + len(payload)
        if stream.peak_bucket.refill_tokens(now_s) < size:
            rate_kbps, limit_kbps = self._node.plan.get_envelope(index).rate_kbps, stream.peak_bucket.rate / 125
            return Refusal(
                "capacity", f"the stream exceeds {limit_kbps:.0f} kbit/s; its envelope has {rate_kbps:.0f} kbit/s"
            )
        if not self._advance_watermark(channel):
            return Refusal("unreachable", f"the sequence numbers of epoch {self._node.plan.epoch} are exhausted")
        stream.peak_bucket.tokens -= size
        if channel.waiting_downstreams:  # They wait for a higher watermark.
            self._node.mark_changed(channel)
        sequence = channel.buffer.last_sequence + 1
        wait_s = _estimate_socket_wait_s(stream, now_s)
        if wait_s > REPLAY_DURATION_S:  # Resuming viewers would otherwise request a replay of the whole stall.
            channel.buffer.abandon_frames_before(sequence + 1)
            stream.has_unannounced_limit = True
            return sequence
        if stream.has_unannounced_limit:
            stream.has_unannounced_limit = False
            replays.forward_replay_limit(self._node, channel)
        origin_time_us = max(0, origin_time_us - int(wait_s * 1e6))
        is_stale = wait_s > MAX_LIVE_LATENESS_S and now_s < stream.stale_end_s
        if not is_stale:  # Streams may start on this frame, so no later frame may be stale.
            stream.stale_end_s = 0.0
        if flags & KEYFRAME_FLAG and not self._node.plan.get_descriptor(index).deviation_kbps:
            _credit_large_keyframe(stream, size, now_s)
        is_conforming = not is_stale and _consume_committed_tokens(stream, size, now_s)
        frame = encode_frame(
            index, channel.watermark if is_conforming else EXCESS_WATERMARK, flags, sequence, origin_time_us, payload
        )
        channel.buffer.add_frame(sequence, frame, bool(flags & KEYFRAME_FLAG))
        if is_conforming:
            stream.keepalive_time_s = now_s + KEEPALIVE_INTERVAL_S
            frames.forward_live_frame(channel, sequence, frame)
        elif is_stale:
            stream.credit_bytes = max(0.0, stream.credit_bytes - size)
            frames.withhold_frame(self._node, channel, sequence, frame)
        else:
            self._node.counters.excess_frame_count += 1
            # The excess ends only when a keyframe would conform. Otherwise the next keyframes would be demoted too.
            burst_bytes = self._node.plan.get_envelope(index).burst_bytes
            stream.required_tokens = min(burst_bytes, stream.committed_bucket.rate * MAX_RECOVERY_S)
            frames.withhold_frame(self._node, channel, sequence, frame)
        return sequence

    def send_due_keepalives(self, now_s: float) -> None:
        for stream in self._streams.values():
            if stream.keepalive_time_s <= now_s and stream.channel.queues:
                self.send_keepalive(stream.channel)
            if stream.handover_end_s <= now_s and stream.channel.index not in self._final_sequences:
                self._final_sequences[stream.channel.index] = stream.channel.buffer.last_sequence
                self._node.report_callback()

    def send_keepalive(self, channel: Channel) -> None:
        stream, now_s = self._streams[channel.index], self._node.clock()
        if now_s < stream.backdating_end_s:  # Older frames may wait in the publisher's socket, so it is not idle.
            self._node.channel_deadlines_s[channel] = stream.backdating_end_s
        elif self._is_assigned(channel.index) and self._advance_watermark(channel):
            channel.keepalive_watermark = channel.watermark
            keepalive, deadline_s = frames.create_keepalive(channel), self._compute_failover_deadline_s(stream)
            stream.keepalive_time_s = now_s + KEEPALIVE_INTERVAL_S
            if now_s < deadline_s:
                stream.keepalive_time_s = min(stream.keepalive_time_s, deadline_s)
            else:
                keepalive = msgspec.structs.replace(keepalive, is_failover_overdue=True)
            frames.forward_keepalive(self._node, channel, keepalive)

    def _compute_failover_deadline_s(self, stream: _Stream) -> float:
        """Return when the streams of a silent channel end, because a publisher waits for an epoch; else infinity."""
        index = stream.channel.index
        if index in self.flowing_channels:  # It is silent only during a handover.
            return math.inf if self._node.plan.can_publish(index) else stream.frame_time_s + FAILOVER_TIMEOUT_S
        standby_time_s = min((each.get(index, math.inf) for each in self._standby_times_s.values()), default=math.inf)
        return max(stream.frame_time_s + FAILOVER_TIMEOUT_S, standby_time_s + MIN_FAILOVER_WAIT_S)

    def _advance_watermark(self, channel: Channel) -> bool:
        """Return whether the watermark, which bounds the sequence numbers, stays below those of a later process.

        A later process starts at an epoch above the adopted one, so a counter may pass 2^32 once any epoch follows.
        """
        if (channel.watermark + 1) >> EPOCH_SHIFT > (self._node.plan.epoch or 0):
            return False
        channel.watermark += 1
        return True

    def _is_assigned(self, index: int) -> bool:
        return self._node.plan.get_assignment(index).node == self._node.plan.index

    def _apply_assignment(self, stream: _Stream) -> None:
        """Raise the counters above those of the previous origin, and of an earlier process of this one."""
        plan, channel = self._node.plan, stream.channel
        assignment, start = plan.get_assignment(channel.index), plan.origin_start
        assert start is not None
        if (assignment.node, assignment.epoch) != (plan.index, stream.assignment_epoch):
            self._final_sequences.pop(channel.index, None)
            stream.handover_end_s = math.inf
            if assignment.node != plan.index:
                return
            stream.assignment_epoch = assignment.epoch
            # A channel that is added again after a loss of epochs must not repeat its earlier numbers.
            first_epoch = max(start.epoch, assignment.epoch, plan.channel_epochs.get(channel.index, 0))
            channel.watermark = channel.keepalive_watermark = first_epoch << EPOCH_SHIFT
            is_continued = assignment.last_sequence and start.epoch < assignment.epoch
            channel.buffer.abandon_frames_before(assignment.last_sequence + 1 if is_continued else channel.watermark)
            channel.ended_sequence = channel.buffer.last_sequence
        if assignment.handover_epoch and stream.handover_end_s == math.inf:
            stream.handover_end_s = self._node.clock() + plan.directory.channels[channel.index].delay_bound_ms / 1000

    def _get_stream(self, index: int) -> _Stream:
        if index not in self._streams:
            self.start_channel(self._node.get_or_create_channel(index))
        return self._streams[index]

    def _apply_envelope(self, stream: _Stream) -> None:
        plan, index = self._node.plan, stream.channel.index
        envelope = plan.get_envelope(index)
        now_s, rate, bucket = self._node.clock(), envelope.rate_kbps * 125, stream.committed_bucket
        capacity = envelope.burst_bytes + rate * MAX_PUBLISHER_JITTER_S
        added_capacity = max(0.0, capacity - bucket.capacity)
        bucket.set_rate(now_s, rate * RATE_MARGIN, capacity)
        bucket.tokens += added_capacity
        declared_kbps = compute_declared_descriptor(plan.directory.channels[index]).mean_kbps
        max_kbps = max(plan.directory.nodes[plan.index].egress_mbps * 1000, PEAK_RATE_FACTOR * declared_kbps)
        burst_bytes = min(MAX_FRAME_MESSAGE_SIZE + max_kbps * 125 * REPLAY_DURATION_S, PEAK_BURST_BYTES)
        stream.peak_bucket.set_rate(now_s, min(rate * PEAK_RATE_FACTOR, max_kbps * 125), burst_bytes)
