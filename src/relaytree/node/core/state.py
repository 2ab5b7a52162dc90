"""The data structures of the forwarding core. The packages of `core` operate on them."""

import math
import random
from array import array
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import InitVar, dataclass, field
from enum import Enum, auto
from typing import Protocol

from relaytree.model.admission import NO_LOAD, compute_typical_delay_ms
from relaytree.model.control_messages import MAX_BROADCAST_NODE_COUNT
from relaytree.model.node_plan import NO_NODE, Link, NodePlan
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.rate_requests import BACKLOG_STATE_SIZE, Purpose, RateRequest
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import Load
from relaytree.node.core.buffers.channel_table import ChannelTable
from relaytree.node.core.buffers.fragments import FragmentAssembler, PartialFrame
from relaytree.node.core.buffers.paced_queue import NO_PACING, PacedQueue, PacingState
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.buffers.replay_buffer import ReplayBuffer
from relaytree.node.core.buffers.replay_queue import QueuedFrame
from relaytree.node.core.buffers.segment_history import HistoryTransfer, SegmentHistory
from relaytree.node.core.buffers.send_queue import MessageQueue
from relaytree.node.core.buffers.steady_kernel import ReceiveState
from relaytree.node.core.channel_parts import CatchUpState, SlowdownState, StreamState, ViewerState
from relaytree.node.core.check_schedule import CheckSchedule
from relaytree.node.core.links.bottleneck import BottleneckDetector
from relaytree.node.core.links.capacity import CapacityEstimator
from relaytree.node.core.links.clock_offset import ClockOffsetEstimator
from relaytree.node.core.links.deferred_frames import DeferredFrames
from relaytree.node.core.links.excess_delay import ExcessDelayMeter
from relaytree.node.core.links.heartbeats import HeartbeatTimer
from relaytree.node.core.links.lag import LagMeter
from relaytree.node.core.links.overload import OverloadState
from relaytree.node.core.links.parser import MessageParser
from relaytree.node.core.links.shaper import Clock, Connection, Shaper
from relaytree.node.core.update_queue import UpdateQueue, Urgency
from relaytree.node.core.wire import (
    MAX_VIEWER_COUNT,
    AdmissionState,
    BatchingHeartbeat,
    ChildMessage,
    Grant,
    Heartbeat,
    LagReport,
    ParentMessage,
    PathState,
    Ping,
    Prepare,
    RequestKind,
    StreamMessage,
    Subscribe,
    encode_message,
)
from relaytree.node.interface import Buffer, FrameFilter, NodeCounters
from relaytree.node.origin_clocks import OriginClocks
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    CHILD_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    KEEPALIVE_INTERVAL_S,
    OVERLAP_DURATION_S,
    PING_INTERVAL_S,
    RECOVERY_BOUND_S,
    REROUTING_DURATION_S,
    SPARSE_PING_DELAY_S,
    STALL_TIMEOUT_S,
)

NO_RATE_REQUEST: RateRequest = (0, 0, 0)
LINK_CAPACITY_RETENTION_S = 600.0  # Of a measured capacity that nothing confirms or refutes.
ROUND_TRIP_SAMPLE_COUNT = 3
MIN_UNPLANNED_DELAY_MS = 60.0  # Above the least excess that the planner allows for.


def has_count_changed(old_count: int, new_count: int) -> bool:
    """Return whether two viewer counts differ by over a quarter. They only rank channels, so less does not matter."""
    return 4 * abs(new_count - old_count) > old_count


class Environment(Protocol):
    """The effects of the core. No method calls back into the core."""

    def connect_to_source(self, source: int, epoch: int) -> None:
        """Start a connection. The result is one call of `IncomingLinkManager.attach_source`."""

    def send_writes(self, writes: "array[int]", buffers: Sequence[Buffer], deadline_s: float) -> None:
        """`writes` has the rows of `send_queue`, which take their `buffers` in order.

        Set each `SENT_SIZE` to what the connection has accepted, or to `NOT_SENT` if its turn came after `deadline_s`.
        """

    def join_frame(self, header: bytes, payload: Buffer) -> Buffer:
        """Return the concatenation, which lasts about as long as a received frame."""

    def schedule_processing(self) -> None:
        """Call `ForwardingCore.process_events` soon."""

    def record_event(self, event: str, **fields: object) -> None: ...


class Phase(Enum):
    """The progress of a subscription. A join or a repair is only `PENDING` and `GRANTED`; see `moves`."""

    PREPARING = auto()
    READY = auto()
    PENDING = auto()
    STANDBY = auto()
    GRANTED = auto()


# Reading a member of an enum takes as long as a call, so the most frequent comparisons use these.
_UNSUBSCRIBED_PHASES, _GRANTED, _ADMITTED = (Phase.PREPARING, Phase.READY), Phase.GRANTED, AdmissionState.ADMITTED


@dataclass(slots=True, eq=False)
class IncomingLink(ReceiveState):
    source_index: InitVar[int]
    row: Link
    connection: Connection | None = None
    connecting_epoch: int | None = None  # The epoch in the handshake that is under way.
    failure_count: int = 0  # Since the last successful handshake.
    is_probed: bool = False  # The link is idle, and a ping is unanswered.
    extra_silence_s: float = 0.0  # Positive while the source announces sparse traffic.
    is_required: bool = False  # A channel lost or skipped this source because it is silent or disconnected.
    answer_time_s: float = 0.0  # Or from here, since the last frames of a closed subscription are no answer.
    quiet_time_s: float = -math.inf  # The `receive_time_s` after which it was last reported as quiet.
    ping_time_s: float = 0.0
    min_round_trip_ms: float = math.inf
    round_trips_ms: deque[float] = field(default_factory=lambda: deque(maxlen=ROUND_TRIP_SAMPLE_COUNT))
    move_hold_time_s: float = -math.inf  # When a move last waited because of `unplanned_delay_ms`.
    move_window_kbps: float = 0.0  # The load that moves may still add at `move_window_time_s`.
    move_window_time_s: float = -math.inf
    clock: ClockOffsetEstimator = field(default_factory=ClockOffsetEstimator)
    lag: LagMeter = field(default_factory=LagMeter)
    capacity: CapacityEstimator = field(default_factory=lambda: CapacityEstimator(LINK_CAPACITY_RETENTION_S))
    bottleneck: BottleneckDetector = field(default_factory=BottleneckDetector)
    delay: ExcessDelayMeter = field(default_factory=ExcessDelayMeter)
    is_source_slow: bool = False
    busy_time_s: float = -math.inf  # Of the latest heartbeat, if it said that the source is busy.
    short_trunk_times_s: dict[int, float] = field(default_factory=dict)  # By site: when the source last reported it.
    avoidance_end_s: float = -math.inf  # Until this time, the link is the last resort of a request.
    slow_time_s: float = -math.inf  # When the node last avoided it for its lag or for its source's stalls.
    upstreams: dict[int, "Upstream"] = field(default_factory=dict)  # By channel.
    load_kbps: float = 0.0  # The sum over `upstreams`.
    transient_upstreams: dict["Upstream", None] = field(default_factory=dict)  # Those that another one may replace.
    outbox: bytearray = field(default_factory=bytearray)
    parser: MessageParser = field(default_factory=MessageParser)

    def __post_init__(self, source_index: int) -> None:
        self.source = source_index

    @property
    def is_reachable(self) -> bool:
        """True also during the first connection attempt; requests wait in `outbox` meanwhile."""
        return not (self.failure_count or self.is_silent)

    @property
    def answer_delay_s(self) -> float:
        """The time from a request to the first byte of its answer; a handshake adds two round trips."""
        return compute_typical_delay_ms(self.row) / 1000 * (6 if self.connection is None else 2)

    @property
    def unplanned_delay_ms(self) -> float:
        """How far the latest ping exceeded the planned delay each way, or 0 if the plan leaves time for that."""
        excess_ms = self.round_trips_ms[-1] / 2 - self.row.fixed_delay_ms if self.round_trips_ms else 0.0
        return excess_ms if excess_ms > max(self.row.queue_delay_ms, MIN_UNPLANNED_DELAY_MS) else 0.0

    def set_silent(self, is_silent: bool) -> None:
        self.is_silent = is_silent
        for upstream in self.upstreams.values():
            upstream.update_path_state()

    def set_upstream_rate(self, upstream: "Upstream", rate_kbps: float) -> None:
        """The sum is rounded so that no error accumulates."""
        self.load_kbps = round(self.load_kbps + round(rate_kbps, 6) - round(upstream.rate_kbps, 6), 6)
        upstream.rate_kbps = rate_kbps

    def remove_upstream(self, upstream: "Upstream") -> None:
        del self.upstreams[upstream.channel.index]
        self.transient_upstreams.pop(upstream, None)
        self.load_kbps = round(self.load_kbps - round(upstream.rate_kbps, 6), 6)

    def is_slow(self, now_s: float) -> bool:
        return now_s < min(self.avoidance_end_s, self.slow_time_s + AVOIDANCE_DURATION_S)

    def is_source_busy(self, now_s: float) -> bool:
        return now_s < self.busy_time_s + OVERLAP_DURATION_S  # An idle link has no heartbeats.

    def is_avoided(self, now_s: float) -> bool:
        return now_s < self.avoidance_end_s

    def reset_connection(self) -> None:
        self.connection, self.min_round_trip_ms = None, math.inf
        self.set_silent(False)
        self.is_probed, self.is_inside_message, self.received_size = False, False, 0
        self.outbox, self.parser, self.is_source_slow = bytearray(), MessageParser(), False
        self.lag.reset_connection()
        self.delay.reset_connection()
        self.round_trips_ms.clear()
        self.capacity.clear_samples()
        self.bottleneck = BottleneckDetector()


@dataclass(slots=True)
class Overdraft:
    """A subscription that its link's limit does not cover yet. See `overdrafts`."""

    messages: list[Buffer] = field(default_factory=list)
    notified_watermark: int = 0


@dataclass(slots=True, eq=False)
class OutgoingLink:
    target: int
    row: Link
    shaper: Shaper
    load: Load = NO_LOAD
    join_slack_ms: float = math.inf  # At most the queue delay that the path of each granted join can afford.
    # Until the time, a repair of at most this rank finds no subscription that it may displace.
    displacement_limit: tuple[float, tuple[int, int]] = (-math.inf, (0, 0))
    receive_time_s: float = 0.0
    heartbeats: HeartbeatTimer = field(default_factory=HeartbeatTimer)
    downstreams: dict[int, "Downstream"] = field(default_factory=dict)  # By channel.
    recent_repairs: dict["Downstream", None] = field(default_factory=dict)  # Those that no epoch has planned yet.
    deferred_prepares: dict[int, Prepare] = field(default_factory=dict)  # By channel; they name a later epoch.
    has_been_connected: bool = False
    # The planner may have lowered the reservation on the target's word, while the bucket filled at the old rate.
    is_balance_uncertain: bool = False
    replaying_downstreams: dict["Downstream", None] = field(default_factory=dict)
    deferred_frames: DeferredFrames = field(default_factory=DeferredFrames)
    overdrafts: dict[int, Overdraft] = field(default_factory=dict)  # By channel.
    backlog_state: list[float] = field(default_factory=lambda: [0.0] * BACKLOG_STATE_SIZE)
    late_check_count: int = 0  # Consecutive checks with a backlog above the planned queue delay.
    lag_report: LagReport | None = None
    lag_report_time_s: float = -math.inf
    rate_request: RateRequest = NO_RATE_REQUEST
    polled_channels: set[int] = field(default_factory=set)  # See `spare_rates`.
    peak_catch_up_kbps: int = 0  # The largest sum of `catch_up_rates_kbps` that `rate_request` includes.
    catch_up_rates_kbps: dict[int, int] = field(default_factory=dict)  # By channel: what its catch-up asks for.
    speculative_channels: set[int] = field(default_factory=set)  # Those whose backlog has not reached the origin.
    speculative_limit_kbps: int = 0  # Requested for `speculative_channels`, which `rate_request` excludes.
    paced_queues: dict["Downstream", PacedQueue] = field(default_factory=dict)
    frame_searches: dict["FrameSearch", None] = field(default_factory=dict)  # Those that the target has sent.
    parser: MessageParser = field(default_factory=MessageParser)

    def reset_connection(self) -> None:
        self.shaper.set_connection(None)
        self.deferred_prepares, self.deferred_frames, self.parser = {}, DeferredFrames(), MessageParser()
        self.frame_searches = {}
        self.withdraw_rate_request()

    def is_lagging(self, now_s: float) -> bool:
        """Return whether the network provides less than is reserved."""
        return self.shaper.is_socket_limited(now_s) or now_s < self.lag_report_time_s + HEARTBEAT_INTERVAL_S

    def set_poll(self, channel: int, requested_kbps: int, is_speculative: bool) -> None:
        self.remove_poll(channel)
        self.polled_channels.add(channel)
        if requested_kbps:
            self.catch_up_rates_kbps[channel] = requested_kbps
            if is_speculative:
                self.speculative_channels.add(channel)

    def remove_poll(self, channel: int) -> None:
        self.polled_channels.discard(channel)
        self.speculative_channels.discard(channel)
        self.catch_up_rates_kbps.pop(channel, None)

    def withdraw_rate_request(self) -> None:
        self.backlog_state, self.rate_request = [0.0] * BACKLOG_STATE_SIZE, NO_RATE_REQUEST
        self.speculative_limit_kbps = 0


@dataclass(slots=True)
class Standby:
    """A granted move that no stream depends on yet. See `moves`."""

    grant: Grant
    timely_start_s: float  # Since then, the new path has reached every checkpoint in time.
    checkpoint_time_s: float
    checkpoint_sequence: int = 0  # The last frame of the old path at that time.
    messages: list[bytes | StreamMessage] = field(default_factory=list)


@dataclass(slots=True, eq=False)
class Upstream:
    """A subscription as its child sees it."""

    channel: "Channel"
    link: IncomingLink
    subscription_id: int
    kind: RequestKind
    phase: Phase
    deadline_s: float  # For the answer to a request; for the end of the overlap once it is the previous upstream.
    rate_kbps: float = 0.0  # The mean of the channel's descriptor.
    probe_time_s: float = math.inf  # Of the next `CycleProbe`, while the request is pending.
    has_alternative: bool = True  # As last told to the parent.
    viewer_count: int = 0  # As last told to the parent.
    spare_rates_kbps: tuple[int, int] | None = None  # As last told to the parent.
    pacing_state: PacingState = NO_PACING  # Of the latest pacing notice.
    is_behind_origin: bool = False  # As last told to the parent.
    requested_ranges: list[FrameRange] = field(default_factory=list)  # As last told to the parent.
    grant_time_s: float = math.inf
    standby: Standby | None = None  # In `Phase.STANDBY`.
    grant_sequence: int = 0  # The parent sends the frames above this one as live frames.
    overlap_sequence: int = 0  # The first frame that the previous parent had not sent at the grant.
    admission_time_s: float = -math.inf  # The earliest end of its admission probe.
    own_admission_state: AdmissionState = AdmissionState.ADMITTED  # Only a join has another.
    parent_admission_state: AdmissionState = AdmissionState.ADMITTED
    is_leaving: bool = False  # It counts as failed while the node asks its other parent, but still delivers frames.
    last_sequence: int = 0  # Not updated by the hot path.
    watermark: int = 0  # Not updated by the hot path, which raises the channel's watermark directly.
    delay_ms: float = 0.0
    excess_delay_ms: float = 0.0  # Without that of `link`.
    clock_offsets_ms: dict[int, int] = field(default_factory=dict)  # Of the latest `ClockNotice`.
    notified_state: PathState = PathState.HEALTHY
    failure_time_s: float = -math.inf  # The parent's `Channel.failure_time_s`, on this node's clock.
    # `update_path_state` derives these two, which one update of a channel reads a dozen times.
    path_state: PathState = PathState.HEALTHY
    is_healthy: bool = True
    is_repair: bool = field(init=False)

    def __post_init__(self) -> None:
        self.is_repair = self.kind is RequestKind.REPAIR

    @property
    def is_subscribed(self) -> bool:
        """Whether `Subscribe` has been sent, so that the parent may be sending the channel."""
        return self.phase not in _UNSUBSCRIBED_PHASES

    @property
    def admission_state(self) -> AdmissionState:
        own_state, parent_state = self.own_admission_state, self.parent_admission_state
        return max(own_state, parent_state) if own_state else parent_state

    def update_path_state(self) -> None:
        """Call this after a change of `notified_state`, `is_leaving` or `link.is_silent`."""
        self.path_state = PathState.FAILED if self.link.is_silent or self.is_leaving else self.notified_state
        self.is_healthy = self.path_state is PathState.HEALTHY


@dataclass(slots=True, eq=False)
class Downstream:
    """A subscription as its parent sees it. Its load counts against the link from the request on."""

    channel: "Channel"
    link: OutgoingLink
    subscription_id: int
    kind: RequestKind
    phase: Phase
    hop_count: int
    load: Load
    viewer_count: int = 0  # At the child and below it.
    has_alternative: bool = True
    spare_kbps: int | None = None  # Of the widest path from the child to a viewer.
    min_spare_kbps: int = 0  # Of the narrowest one.
    is_behind_origin: bool = False  # Of `Prepare`.
    next_sequence: int | None = None  # Of `Prepare`, and then of `Subscribe`.
    next_offset: int = 0
    has_takeover: bool = False  # Of `Prepare`, and then of `Subscribe`.
    follows_shed_repair: bool = False  # Of `Subscribe`.
    subscribe_time_s: float = math.inf
    paced_queue: PacedQueue | None = None  # During a catch-up.
    slow_path_end_s: float = -math.inf  # Until this time its path counts as slow, because its backlog was abandoned.
    is_backup: bool = False
    grant_sequence: int = 0  # The child expects the frames above this one as live frames.
    watermark: int = 0
    notified_delay_ms: float = 0.0
    repair_time_s: float = -math.inf  # When it was admitted, if it is a repair.
    admission_time_s: float = -math.inf  # As in `Upstream`, for the node's egress.
    own_admission_state: AdmissionState = AdmissionState.ADMITTED
    notified_admission_state: AdmissionState = AdmissionState.ADMITTED
    requested_ranges: list[FrameRange] = field(default_factory=list)
    stale_deadline_s: float = -math.inf  # No running stream waits for a range whose deadline is earlier.
    checked_span: tuple[FrameRange, int] | None = None  # The range and the newest frame of the latest check of that.
    withheld_sequences: set[int] = field(default_factory=set)  # Frames after the grant that were not sent live.
    # Of the requested frames, by sequence number: those that are queued or sent, and those that the node lacks too.
    queued_frames: dict[int, QueuedFrame] = field(default_factory=dict)
    awaited_frames: dict[int, FrameRange] = field(default_factory=dict)
    history_blocks: dict[int, list[QueuedFrame]] = field(default_factory=dict)  # Queued or sent, by `end_sequence`.

    @property
    def admission_state(self) -> AdmissionState:
        own_state, channel_state = self.own_admission_state, self.channel.admission_state
        return max(own_state, channel_state) if own_state else channel_state

    @property
    def queue(self) -> MessageQueue:
        """Receives the channel's live frames and keepalives."""
        return self.output_queue if self.paced_queue is None else self.paced_queue.new_messages

    @property
    def output_queue(self) -> MessageQueue:
        """Receives them after `paced_queue`."""
        if (overdraft := self.link.overdrafts.get(self.channel.index)) is not None:
            return overdraft.messages
        deferral = self.link.deferred_frames.deferrals.get(self.channel.index)
        return self.link.shaper.queue if deferral is None else deferral.queue


@dataclass(slots=True, eq=False)
class FrameSearch:
    """A node's part in one search for the frames of a former origin. See `former_frames`."""

    search_id: int
    channel: int
    sequences: range
    deadline_s: float
    receiver: "Channel | OutgoingLink"  # The channel at the edge of the resume, and otherwise the link towards it.
    accepts_prefix: bool  # As in `FindFrames`.
    pending_links: set[IncomingLink] = field(default_factory=set)  # Their sources have not answered.
    source: IncomingLink | None = None  # Of the first offer.
    awaited_bytes: int = 0  # Of that offer, as far as they are not passed to `receiver`.
    frames: list[Buffer] = field(default_factory=list)  # Those that this node has offered from its own buffer.
    is_fetched: bool = False  # The edge of the resume has selected this node's offer.
    assembler: FragmentAssembler = field(default_factory=FragmentAssembler)
    received_sequences: set[int] = field(default_factory=set)  # `source` sends a frame once for each search.


@dataclass(slots=True)
class SparePoll:
    """A series of keepalives of one channel. See `spare_rates`."""

    start_s: float
    end_s: float = math.inf
    backlog_time_s: float = -math.inf  # Of the latest request that was not speculative.
    requested_kbps: int = 0
    is_speculative: bool = False  # See `KeepaliveKind.STALL`.
    spare_kbps: int = 0  # Of the widest path from the node to a viewer.
    min_spare_kbps: int = 0  # Of the narrowest one, without the tokens in its buckets.
    is_link_lagging: bool = False  # One of the node's own links had no spare rate for that reason.


@dataclass(slots=True)
class RouteState:
    """A channel's subscriptions to parents, and the search for one. Only `subscriptions.upstream` assigns it."""

    active: Upstream | None = None  # Granted.
    previous: Upstream | None = None  # Granted earlier; kept until its frames are contiguous with those of `active`.
    candidate: Upstream | None = None  # Requested.
    parents: tuple[int, int] = (NO_NODE, NO_NODE)  # Primary and backup, in the adopted epoch.
    last_parent: int = NO_NODE  # The source of the latest healthy upstream.
    loss_time_s: float | None = None  # Set while a channel that the node received has no healthy upstream.
    failure_time_s: float = -math.inf  # The node or link that caused the latest outage still worked at this time.
    request_kind: RequestKind = RequestKind.MOVE  # That of the requests which filled `tried_parents`.
    tried_parents: set[int] = field(default_factory=set)
    cut_off_parent: int = NO_NODE  # The last of them, if it answered that it has no path to the origin.
    retry_time_s: float = 0.0
    retry_count: int = 0
    move_parent: int = NO_NODE  # The parent and the time of the latest attempt to move.
    move_time_s: float = 0.0
    leave_time_s: float = -math.inf  # When it last began to leave a slow parent.
    overload: Refusal | None = None  # An overload, here or upstream, has ended or refused it since it was last healthy.
    is_shed: bool = False  # An overload has removed its parent, and its viewers and children are not yet ended.
    # The former origin has served it until a failover's late adoption, so the new one's earlier frames are repetitions.
    has_missed_failover: bool = False
    was_live_at_failover: bool = False  # The next grant shows whether that adoption was late.
    is_held: bool = False  # The node's own overload keeps it from asking any parent.
    has_retry_slot: bool = False  # A `RetryBudget` has set `retry_time_s`.
    refusal: Refusal | None = None  # Why the last request failed.
    is_blocked: bool = False  # Every parent was tried since the channel was last healthy.
    probe_failure_time_s: float = -math.inf  # When an overload last ended a granted subscription.
    is_detoured: bool = False
    # The plan's latest refusal that closed its subscriptions. Until the time, it is the cause of missing frames.
    displacement: Refusal | None = None
    displacement_end_s: float = -math.inf


@dataclass(slots=True)
class ChildState:
    """The subscriptions of a channel's children, and what they have been told. Only its methods assign it."""

    downstreams: dict[int, Downstream] = field(default_factory=dict)  # By target.
    waiting_downstreams: dict[int, Downstream] = field(default_factory=dict)  # Those that are not granted.
    queues: list[MessageQueue] = field(default_factory=list)  # The `queue` of each granted downstream.
    viewer_count: int = 0  # The sum over `downstreams`.
    first_grant_sequence: int = 0  # Since this frame, the channel has always had a granted child.
    path_state: PathState = PathState.HEALTHY  # As last told to the children.
    notified_delay_ms: float | None = 0.0
    notified_excess_delay_ms: float = 0.0
    is_notice_due: bool = False  # The children do not know of the newest frame, because it was not sent live.
    hold_end_s: float = -math.inf  # Until then, the node stays subscribed without a viewer or a child.

    def hold_subscription(self, end_s: float) -> None:
        self.hold_end_s = end_s

    def add_request(self, downstream: Downstream) -> None:
        self.downstreams[downstream.link.target] = self.waiting_downstreams[downstream.link.target] = downstream

    def record_grant(self, downstream: Downstream) -> None:
        del self.waiting_downstreams[downstream.link.target]
        if not self.queues:
            self.first_grant_sequence = downstream.channel.buffer.last_sequence
        self.queues.append(downstream.queue)

    def remove_downstream(self, downstream: Downstream) -> None:
        del self.downstreams[downstream.link.target]
        self.set_viewer_count(downstream, 0)
        if downstream.phase is Phase.GRANTED:
            self.queues = [queue for queue in self.queues if queue is not downstream.queue]
        else:
            del self.waiting_downstreams[downstream.link.target]

    def update_queues(self) -> None:
        self.queues = [child.queue for child in self.downstreams.values() if child.phase is Phase.GRANTED]

    def set_viewer_count(self, downstream: Downstream, viewer_count: int) -> None:
        self.viewer_count += viewer_count - downstream.viewer_count
        downstream.viewer_count = viewer_count

    def require_notice(self) -> None:
        self.is_notice_due = True

    def clear_notified_delay(self) -> None:
        self.notified_delay_ms = None

    def record_notice(self, path_state: PathState, delay_ms: float, excess_delay_ms: float) -> None:
        self.path_state, self.notified_delay_ms, self.notified_excess_delay_ms = path_state, delay_ms, excess_delay_ms
        self.is_notice_due = False


@dataclass(slots=True, eq=False)
class Channel:
    """A channel that the node originates, receives or requests. One module assigns each part, and each other field."""

    index: int
    is_origin: bool
    buffer: ReplayBuffer
    route: RouteState
    children: ChildState = field(default_factory=ChildState)
    viewers: ViewerState = field(default_factory=ViewerState)
    stream: StreamState = field(default_factory=StreamState)
    slowdown: SlowdownState = field(default_factory=SlowdownState)
    catch_up: CatchUpState = field(default_factory=CatchUpState)
    assembler: FragmentAssembler = field(default_factory=FragmentAssembler)
    forwarded_fragment: tuple[PartialFrame, bytes] | None = None  # The latest of an incomplete live frame.
    missing_ranges: list[FrameRange] = field(default_factory=list)  # What viewers here or below wait for.
    history: SegmentHistory | None = None  # At an origin, since the first stamped frame of its publisher.
    history_transfers: dict[int, HistoryTransfer] = field(default_factory=dict)  # By `end_sequence`.
    stale_times_us: range = range(0)  # The ingest times of the frames that count as stale until `stale_end_s`.
    stale_end_s: float = 0.0
    clocks: OriginClocks = field(default_factory=OriginClocks)
    paced_sequences: range = range(0)  # The frames of the origin's latest catch-up.
    revocation_time_s: float = math.inf  # When its subscriptions end, unless the plan or its path changes first.

    @property
    def watermark(self) -> int:
        return self.buffer.table.watermarks[self.buffer.slot]

    @property
    def is_steady(self) -> bool:
        """Whether the hot path forwards the frames, with the `queues` and `listener` of the last update."""
        return self.buffer.table.steady_sources[self.buffer.slot] != NO_NODE

    @property
    def is_healthy(self) -> bool:
        return self.is_origin or (self.route.active is not None and self.route.active.is_healthy)

    @property
    def admission_state(self) -> AdmissionState:
        return _ADMITTED if self.route.active is None else self.route.active.admission_state

    @property
    def is_frozen(self) -> bool:
        """Whether the watermark must not follow that of `active`, because the node may have another parent."""
        route = self.route
        has_request = route.candidate is not None and route.candidate.is_subscribed
        return route.active is None or route.previous is not None or has_request

    @property
    def total_viewer_count(self) -> int:
        count = self.viewers.count + self.children.viewer_count
        return count if count < MAX_VIEWER_COUNT else MAX_VIEWER_COUNT

    @property
    def delay_ms(self) -> float:
        return 0.0 if self.route.active is None else self.route.active.delay_ms

    @property
    def excess_delay_ms(self) -> float:
        return (
            0.0
            if self.route.active is None
            else self.route.active.excess_delay_ms + self.route.active.link.delay.excess_ms
        )

    @property
    def pacing_state(self) -> PacingState:
        return self.catch_up.own_pacing_state if self.route.active is None else self.route.active.pacing_state

    @property
    def is_behind_origin(self) -> bool:
        """Whether a catch-up keeps the node further behind other paths than the overlap of a move can cover."""
        return self.pacing_state.lag_ms > 1000 * OVERLAP_DURATION_S / 2

    def get_urgency(self) -> Urgency:
        route, waiting = self.route, self.children.waiting_downstreams.values()
        kind = max([downstream.kind for downstream in waiting]) if waiting else None
        if not self.is_healthy:
            has_receiver = kind is RequestKind.REPAIR or self.viewers.listener is not None or self.children.queues
            return Urgency.REPAIR if has_receiver else Urgency.JOIN
        # Off the hot path, each frame costs about as much as the update that returns the channel to it.
        is_settled = not (self.is_steady or route.candidate or waiting)
        if is_settled or kind is RequestKind.REPAIR or route.loss_time_s is not None:
            return Urgency.COMPLETION
        has_hole = self.missing_ranges and any(each.purpose is Purpose.LIVE for each in self.missing_ranges)
        if has_hole or self.buffer.new_holes or self.children.is_notice_due:
            return Urgency.REPAIR
        is_joining = kind is RequestKind.JOIN or (self.viewers.watcher is not None and self.viewers.listener is None)
        return Urgency.JOIN if is_joining or self.missing_ranges else Urgency.MOVE

    def is_path_slow(self, now_s: float) -> bool:
        return now_s < self.slowdown.slow_path_time_s + RECOVERY_BOUND_S

    def raise_watermark(self, watermark: int) -> None:
        watermarks, slot = self.buffer.table.watermarks, self.buffer.slot
        if watermark > watermarks[slot]:
            watermarks[slot] = watermark

    def reset_watermark(self, watermark: int) -> None:
        """Only for a new channel, and at an origin. A relay with a lower watermark could close a loop."""
        self.buffer.table.watermarks[self.buffer.slot] = watermark

    def enter_hot_path(self, source: int) -> None:
        is_watched = self.viewers.listener is not None
        self.buffer.table.set_steady_source(self.buffer.slot, source, self.children.queues, is_watched)

    def leave_hot_path(self) -> None:
        self.buffer.table.steady_sources[self.buffer.slot] = NO_NODE

    def get_upstreams(self) -> list[Upstream]:
        route = self.route
        return [*filter(None, (route.active, route.previous, route.candidate))]

    def get_granted_downstreams(self) -> list[Downstream]:
        downstreams = self.children.downstreams.values()
        if self.children.waiting_downstreams:
            return [downstream for downstream in downstreams if downstream.phase is _GRANTED]
        return [*downstreams]


class NodeState:
    def __init__(self, name: str, clock: Clock, environment: Environment, generator: random.Random) -> None:
        self.clock, self.environment, self.generator = clock, environment, generator
        self.incarnation = generator.getrandbits(62)
        self.plan = NodePlan(name)
        self.epoch_time_s = -math.inf  # When the latest epoch was adopted.
        self.awaited_epoch = 0  # The latest that a child has named.
        self.checks = CheckSchedule()
        self.leaf_tick_s = 0.0  # How long the driver may leave sparse links unread. See `io.tick`.
        self.is_batching = False  # The node has only sparse channels, and its host is so busy that it uses long ticks.
        self.counters = NodeCounters()
        self.is_draining = False
        self.has_leader = True  # A planner that can save epochs receives the node's reports.
        self.site_notice_end_times_s: dict[int, float] = {}  # By site. See `subscriptions.site_losses`.
        self.filter_frames: FrameFilter = lambda _data, offsets: offsets
        self.report_callback: Callable[[], None] = lambda: None
        self.read_cpu_time_s: Callable[[], float] = lambda: 0.0
        self.backlog_poll_time_s = math.inf  # When the previous poll began, if it left work. Input has waited since.
        self.subscription_cpu_time_s = 0.0  # The total for updates, for the messages that cause them, and for replays.
        self.channels: dict[int, Channel] = {}
        self._priority_counts: Counter[int] = Counter()  # Of `channels`.
        self.plan.directory_callbacks.append(self._count_priorities)
        self.shed_repair_epochs: dict[int, int | None] = {}  # By channel: the epoch in which a repair was last shed.
        self.frame_searches: dict[int, dict[int, FrameSearch]] = {}  # By channel and `search_id`.
        self.channel_table = ChannelTable()
        self.incoming_links: dict[int, IncomingLink] = {}  # By source.
        self.outgoing_links: dict[int, OutgoingLink] = {}  # By target.
        self.probing_channels: dict[Channel, None] = {}  # With a granted subscription that is not admitted yet.
        self.deleted_link_sent_bytes = 0  # Of all former outgoing links.
        self.updates = UpdateQueue(Channel.get_urgency, self.get_rank)
        self.overload = OverloadState(name, generator, lambda: self.updates.backlog_start_s)
        # Dictionaries with None values are ordered sets, which keep a simulation deterministic.
        self.channel_deadlines_s: dict[Channel, float] = {}
        self.advanced_channels: dict[Channel, None] = {}  # Those of `note_progress` since the last poll.
        self.spare_polls: dict[Channel, SparePoll] = {}
        self.due_spare_polls: dict[Channel, None] = {}
        self.pending_outboxes: dict[IncomingLink, None] = {}
        self.off_primary_channels: dict[Channel, None] = {}  # Not healthy, or not on the primary parent.
        # Those that may have a paced queue, an overdraft or a deferral.
        self.holding_links: dict[OutgoingLink, None] = {}
        self.active_outgoing_links: dict[OutgoingLink, None] = {}  # Those with subscriptions or queued messages.

    def get_node_name(self, node: int) -> str:
        nodes = self.plan.directory.nodes  # A handshake may outlast the lost epoch that had its peer.
        return nodes[node].name if node < len(nodes) else f"unknown node {node}"

    def get_or_create_channel(self, index: int) -> Channel:
        channel = self.channels.get(index)
        if channel is None:
            is_origin = self.plan.directory.nodes[self.plan.index].role == "origin"
            buffer = ReplayBuffer(self.channel_table, index)
            channel = self.channels[index] = Channel(
                index, is_origin, buffer, RouteState(parents=self.plan.get_parents(index))
            )
            channel.reset_watermark(
                self.plan.get_assignment(index).epoch << EPOCH_SHIFT
            )  # No former origin exceeds it.
            self._priority_counts[self.plan.directory.channels[index].priority] += 1
            self.mark_changed(channel)
        return channel

    def remove_channel(self, channel: Channel) -> None:
        del self.channels[channel.index]
        priority = self.plan.directory.channels[channel.index].priority
        self._priority_counts[priority] -= 1
        if not self._priority_counts[priority]:
            del self._priority_counts[priority]
        self.updates.discard(channel)
        self.off_primary_channels.pop(channel, None)
        self.advanced_channels.pop(channel, None)
        self.channel_deadlines_s.pop(channel, None)
        channel.buffer.release_slot()

    def _count_priorities(self) -> None:
        self._priority_counts = Counter(self.plan.directory.channels[index].priority for index in self.channels)

    def get_rank(self, channel: Channel) -> tuple[int, int]:
        """Return a key that is higher for the channel that is admitted and repaired first, and shed last."""
        return self.plan.directory.channels[channel.index].priority, channel.total_viewer_count

    def has_high_priority(self, index: int) -> bool:
        """Return whether channel `index` has a higher priority than one that the node has, or else than the default."""
        if len(self.channels) == (index in self.channels):
            return self.plan.directory.channels[index].priority > 0
        return self.has_lower_priority(index)

    def has_lower_priority(self, index: int) -> bool:
        """Return whether one of the node's channels has a lower priority than channel `index`."""
        priority = self.plan.directory.channels[index].priority
        return bool(self._priority_counts) and min(self._priority_counts) < priority

    def get_child_rank(self, downstream: Downstream) -> tuple[int, int]:
        """Like `get_rank`, for the viewers at one child and below it."""
        return self.plan.directory.channels[downstream.channel.index].priority, downstream.viewer_count

    def mark_changed(self, channel: Channel) -> None:
        """Have `process_events` bring the channel's subscriptions in line with its state."""
        self.updates.requests[channel] = False
        channel.leave_hot_path()

    def note_progress(self, channel: Channel) -> None:
        """Like `mark_changed`, for an event that mostly continues a move's wait, such as a frame without a hole."""
        if channel.route.candidate is None:
            self.mark_changed(channel)
        else:
            self.advanced_channels[channel] = None

    def request_update(self, channel: Channel) -> None:
        """Like `mark_changed`, for an event that leaves the route of the frames as it is. They stay on the hot path."""
        self.updates.requests[channel] = False

    def request_poll(self, channel: Channel) -> None:
        """Like `request_update`, after an event that concerns many channels, and changes nothing for most of them."""
        self.updates.requests.setdefault(channel, True)

    def has_only_sparse_channels(self) -> bool:
        """Return whether the node has channels, and each has a longer frame interval than that of heartbeats."""
        definitions = self.plan.directory.channels
        return bool(self.channels) and all(definitions[index].fps * HEARTBEAT_INTERVAL_S < 1 for index in self.channels)

    def has_pending_repair(self) -> bool:
        """Return whether running streams, here or below, wait for a path or for their missed frames."""
        ranges = (frame_range for channel in self.channel_deadlines_s for frame_range in channel.missing_ranges)
        return any(frame_range.purpose is Purpose.LIVE for frame_range in ranges)

    def report_confirmation(self) -> None:
        """Report a change that only confirms an epoch or a move, and so lets the planner release a reservation.

        In a large network, these are most of a node's reports. On a busy host, the periodic one always suffices.
        """
        is_host_busy = self.is_batching and len(self.plan.directory.nodes) > MAX_BROADCAST_NODE_COUNT
        if not (self.plan.may_defer_confirmations or is_host_busy):
            self.report_callback()

    def await_epoch(self, epoch: int) -> bool:
        """Return whether the node lacks `epoch`. If so, ask for it: an epoch that concerns only a child comes late."""
        is_missing = epoch > (self.plan.epoch or 0)
        if is_missing and epoch > self.awaited_epoch:
            self.awaited_epoch = epoch
            self.report_callback()
        return is_missing

    def note_viewer_count(self, channel: Channel) -> None:
        """Have the parent told of the channel's `total_viewer_count` if that has changed enough."""
        for upstream in channel.get_upstreams():
            if has_count_changed(upstream.viewer_count, channel.total_viewer_count):
                self.request_update(channel)

    def avoid_link(self, link: IncomingLink, duration_s: float, is_slow: bool = True) -> None:
        """The duration varies, so that the children of one relay do not return together."""
        now_s = self.clock()
        if is_slow:
            if not link.is_slow(now_s):
                self.environment.record_event("link_avoided", parent=self.get_node_name(link.source))
                self.report_callback()
            link.slow_time_s = now_s
        if link.capacity.capacity_kbps == math.inf:  # A move back to the link is a probe, even without a measurement.
            link.capacity.capacity_kbps = 0.0
        if link.avoidance_end_s < now_s + duration_s:
            link.avoidance_end_s = now_s + duration_s * self.generator.uniform(1.0, 1.5)

    def get_path(self, peer: int) -> tuple[int, int]:
        """Return a key for the links to and from `peer`. All links of one trunk have the same."""
        nodes = self.plan.directory.nodes
        site = nodes[peer].site
        return site, peer if site == nodes[self.plan.index].site else NO_NODE

    def note_slow_path(self, channel: Channel, start_s: float | None = None) -> None:
        """Tell all descendants. They end the streams that lose frames, because one gap would follow another."""
        slowdown = channel.slowdown
        now_s = self.clock()
        if start_s is not None and slowdown.deadline_s == math.inf and not channel.is_path_slow(now_s):
            # A queue that grows slowly is noticed late, and an epoch must still have time to route around it.
            slowdown.start_deadline(start_s, max(start_s + STALL_TIMEOUT_S, now_s + REROUTING_DURATION_S))
            self.mark_changed(channel)
        if now_s > slowdown.slow_path_time_s + OVERLAP_DURATION_S:
            slowdown.record_slow_path(now_s)
            if channel.children.queues:
                channel.children.require_notice()
                self.mark_changed(channel)

    def is_busy(self, now_s: float) -> bool:
        return now_s > self.updates.backlog_start_s + HEARTBEAT_INTERVAL_S

    def create_heartbeat(self, link: OutgoingLink, ping_time_ms: int | None = None) -> bytes:
        now_s = self.clock()
        wait_ms = int(1000 * min(link.shaper.compute_token_wait_s(now_s), CHILD_TIMEOUT_S))
        # Every path to a channel starts at its origin, so leaving a slow origin gains nothing.
        is_slow = self.overload.is_slow(now_s) and self.plan.directory.nodes[self.plan.index].role == "edge"
        is_busy, message_type = self.is_busy(now_s), Heartbeat
        if link.heartbeats.is_sparse and not (is_slow or is_busy or link.shaper.has_backlog):
            link.shaper.heartbeat_time_s = now_s + PING_INTERVAL_S  # The answers to pings measure its delay.
            if self.is_batching:
                message_type = BatchingHeartbeat
                link.shaper.heartbeat_time_s += SPARSE_PING_DELAY_S
        else:
            link.shaper.heartbeat_time_s = now_s + HEARTBEAT_INTERVAL_S - now_s % HEARTBEAT_INTERVAL_S
        fields = link.heartbeats.is_sparse, int(1000 * now_s), wait_ms, is_slow
        return encode_message(message_type(*fields, ping_time_ms, is_busy))

    def create_ping(self, link: IncomingLink) -> bytes:
        now_s, interval_s = self.clock(), KEEPALIVE_INTERVAL_S if link.is_source_slow else PING_INTERVAL_S
        link.ping_time_s = now_s + interval_s * self.generator.uniform(0.8, 1.0)
        return encode_message(Ping(int(1000 * now_s), link.received_size))

    def send_to_parent(self, link: IncomingLink, message: ChildMessage) -> None:
        if isinstance(message, Subscribe) and link.connection is not None and link.ping_time_s <= self.clock():
            link.outbox += self.create_ping(link)  # Its answer gives the clock offset before the first frame.
        link.outbox += encode_message(message)
        self.pending_outboxes[link] = None

    def send_to_child(self, link: OutgoingLink, message: ParentMessage) -> None:
        link.shaper.queue.append(encode_message(message))

    def send_to_children(self, channel: Channel, message: ParentMessage) -> None:
        if channel.children.queues:
            data = encode_message(message)
            for queue in channel.children.queues:
                queue.append(data)

    def record_subscription_event(self, event: str, channel: int, parent: int, child: int, identifier: int) -> None:
        self.environment.record_event(
            event,
            channel=self.plan.directory.channels[channel].name,
            parent=self.get_node_name(parent),
            child=self.get_node_name(child),
            subscription=identifier,
        )
