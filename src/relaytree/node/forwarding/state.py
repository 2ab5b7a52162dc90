"""The data structures of the forwarding core. The modules that `core` lists operate on them."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Protocol

from relaytree.model.admission import NO_LOAD, compute_typical_delay_ms
from relaytree.model.node_plan import NO_NODE, Link, NodePlan
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import REPLAY_DURATION_S, Load
from relaytree.node.forwarding.channel_table import ChannelTable
from relaytree.node.interface import Buffer, ChannelListener, NodeCounters
from relaytree.node.links.fragments import FragmentAssembler
from relaytree.node.links.heartbeats import HeartbeatTimer
from relaytree.node.links.parser import MessageParser
from relaytree.node.links.shaper import BackgroundQueue, Clock, Connection, Shaper
from relaytree.node.links.wire import ChildMessage, ParentMessage, PathState, Prepare, RequestKind, encode_message
from relaytree.node.recovery.replay_buffer import ReplayBuffer

MIN_REPLAY_REPEAT_INTERVAL_S = 0.3


def lower_sequence(current_sequence: int | None, sequence: int) -> int:
    return sequence if current_sequence is None else min(current_sequence, sequence)


class Environment(Protocol):
    """The effects of the core, other than writes to a `Connection`. No method calls back into the core."""

    def connect_to_source(self, source: int, epoch: int) -> None:
        """Start a connection. The result is one call of `IncomingLinkManager.attach_source`."""

    def schedule_processing(self) -> None:
        """Call `ForwardingCore.process_events` soon."""

    def record_event(self, event: str, **fields: object) -> None: ...


class Phase(Enum):
    """The progress of a subscription. Only a move passes through the first two."""

    PREPARING = auto()
    READY = auto()
    PENDING = auto()
    GRANTED = auto()


@dataclass(slots=True, eq=False)
class IncomingLink:
    source: int
    row: Link
    connection: Connection | None = None
    connecting_epoch: int | None = None  # The epoch in the handshake that is under way.
    failure_count: int = 0  # Since the last successful handshake.
    is_silent: bool = False
    is_probed: bool = False  # The link is idle, and a ping is unanswered.
    extra_silence_s: float = 0.0  # Positive while the source announces sparse traffic.
    is_required: bool = False  # A channel lost or skipped this source because it is silent or disconnected.
    receive_time_s: float = 0.0  # Silence counts from here.
    ping_time_s: float = 0.0
    min_round_trip_ms: float = math.inf
    delay_samples_ms: list[float] = field(default_factory=list)
    upstreams: dict[int, "Upstream"] = field(default_factory=dict)  # By channel.
    received_size: int = 0  # Bytes since the handshake.
    outbox: bytearray = field(default_factory=bytearray)
    parser: MessageParser = field(default_factory=MessageParser)

    @property
    def is_reachable(self) -> bool:
        """True also during the first connection attempt; requests wait in `outbox` meanwhile."""
        return not (self.failure_count or self.is_silent)

    @property
    def answer_delay_s(self) -> float:
        """The time from a request to the first byte of its answer; a handshake adds two round trips."""
        return compute_typical_delay_ms(self.row) / 1000 * (6 if self.connection is None else 2)

    def reset_connection(self) -> None:
        self.connection, self.is_silent, self.min_round_trip_ms = None, False, math.inf
        self.is_probed, self.received_size = False, 0
        self.outbox, self.delay_samples_ms = bytearray(), []
        self.parser = MessageParser()


@dataclass(slots=True, eq=False)
class OutgoingLink:
    target: int
    row: Link
    shaper: Shaper
    load: Load = NO_LOAD
    receive_time_s: float = 0.0
    heartbeats: HeartbeatTimer = field(default_factory=HeartbeatTimer)
    downstreams: dict[int, "Downstream"] = field(default_factory=dict)  # By channel.
    deferred_prepares: dict[int, Prepare] = field(default_factory=dict)  # By channel; they name a later epoch.
    has_been_connected: bool = False
    # The planner may have lowered the reservation on the target's word, while the bucket filled at the old rate.
    is_balance_uncertain: bool = False
    full_bucket_time_s: float = -math.inf
    short_backlog_time_s: float = 0.0
    demoted_bytes: int = 0  # Of backlogs since the bucket was last nearly full.
    drain_request_time_s: float = 0.0  # The earliest time of the next request for rate to drain a backlog.
    replay_demands: list[tuple[float, float]] = field(default_factory=list)  # End time and rate in kbit/s.
    is_rate_requested: bool = False  # Reports ask for the rate of `replay_demands`.
    parser: MessageParser = field(default_factory=MessageParser)

    def reset_connection(self) -> None:
        self.shaper.set_connection(None)
        self.deferred_prepares, self.parser = {}, MessageParser()


@dataclass(slots=True, eq=False)
class Upstream:
    """A subscription as its child sees it."""

    channel: "Channel"
    link: IncomingLink
    subscription_id: int
    kind: RequestKind
    phase: Phase
    deadline_s: float  # For the answer to a request; for the end of the overlap once it is the previous upstream.
    probe_time_s: float = math.inf  # Of the next `CycleProbe`, while the request is pending.
    has_alternative: bool = True  # As last told to the parent.
    after_sequence: int | None = None  # The parent sends every frame above this one.
    repair_sequence: int | None = None  # It sends the frames above this one before any replay for viewers.
    grant_sequence: int = 0  # The parent sends the frames above this one as live frames.
    overlap_sequence: int = 0  # The first frame that the previous parent had not sent at the grant.
    requires_replay: bool = True  # False while the previous parent is expected to send the frames before the grant.
    watermark: int = 0  # Not updated by the hot path, which raises the channel's watermark directly.
    delay_ms: float = 0.0
    notified_state: PathState = PathState.HEALTHY

    @property
    def path_state(self) -> PathState:
        return PathState.FAILED if self.link.is_silent else self.notified_state

    @property
    def is_healthy(self) -> bool:
        return self.path_state is PathState.HEALTHY

    def has_requested_frames_after(self, sequence: int) -> bool:
        return self.after_sequence is not None and self.after_sequence <= sequence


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
    background: BackgroundQueue  # The frames above `repair_sequence`, until they are overdue.
    viewer_replay: BackgroundQueue  # The older frames, which never have repair priority.
    has_alternative: bool = True
    is_backup: bool = False
    grant_sequence: int = 0  # The child expects the frames above this one as live frames.
    watermark: int = 0
    after_sequence: int | None = None
    repair_sequence: int | None = None
    notified_delay_ms: float = 0.0
    is_limit_withheld: bool = False  # The last `ReplayLimit` was lowered to a frame that was still queued.
    repair_time_s: float = -math.inf  # When it was admitted, if it is a repair.

    def replace_requests(self, repair_sequence: int) -> None:
        """Give the queued frames above `repair_sequence` repair priority, and drop the others."""
        self.after_sequence = self.repair_sequence = repair_sequence
        for queue in (self.background, self.viewer_replay):
            sequences = {*queue.sequences, *self.link.shaper.get_first_sequences(queue)}
            required_sequences = [sequence for sequence in sequences if sequence > repair_sequence]
            if queue is self.viewer_replay or len(required_sequences) < len(sequences):
                self.link.shaper.remove_background_queue(queue)
                queue.sequences = []
                for sequence in required_sequences:
                    self.queue_background_frame(sequence)

    def queue_background_frame(self, sequence: int) -> None:
        if sequence > (self.repair_sequence or 0):
            self.link.shaper.add_background_frame(self.background, sequence, self.channel.repair_deadline_s)
        else:
            self.link.shaper.add_background_frame(self.viewer_replay, sequence, 0.0)


@dataclass(slots=True, eq=False)
class Channel:
    """A channel that the node originates, receives or requests."""

    index: int
    is_origin: bool
    buffer: ReplayBuffer
    assembler: FragmentAssembler = field(default_factory=FragmentAssembler)
    queues: list[list[Buffer]] = field(default_factory=list)  # `Shaper.queue` of each granted downstream.
    listener: ChannelListener | None = None  # `watcher`, from its first `handle_grant` on.
    watcher: ChannelListener | None = None
    viewer_count: int = 0
    has_publisher: bool = False
    ended_sequence: int = 0
    keepalive_watermark: int = 0  # The origin's watermark in the latest keepalive.
    downstreams: dict[int, Downstream] = field(default_factory=dict)  # By target.
    waiting_downstreams: dict[int, Downstream] = field(default_factory=dict)  # Those that are not granted.
    active: Upstream | None = None  # Granted.
    previous: Upstream | None = None  # Granted earlier; kept until its frames are contiguous with those of `active`.
    candidate: Upstream | None = None  # Requested.
    parents: tuple[int, int] = (NO_NODE, NO_NODE)  # Primary and backup, in the adopted epoch.
    last_parent: int = NO_NODE  # The source of the latest healthy upstream.
    path_state: PathState = PathState.HEALTHY  # As last told to the children.
    notified_delay_ms: float | None = 0.0
    loss_time_s: float | None = None  # Set while a channel that the node received has no healthy upstream.
    repair_deadline_s: float = 0.0  # Until this time, its low-priority frames count as a repair.
    viewer_replay_deadline_s: float = 0.0  # Until this time, a viewer here or below waits for older frames.
    # Those viewers wait for the frames above this one. `buffer` awaits only the frames that running streams lack.
    viewer_replay_sequence: int = 0
    is_replay_repeat_due: bool = False
    outage_sequence: int = 0  # The last frame of the latest outage.
    stale_times_us: range = range(0)  # The origin times of the frames that count as stale until `stale_end_s`.
    stale_end_s: float = 0.0
    catch_up_time_s: float = 0.0  # Until this time, only a much longer `CatchUp` is passed on.
    catch_up_duration_ms: int = 0
    request_kind: RequestKind = RequestKind.MOVE  # That of the requests which filled `tried_parents`.
    tried_parents: set[int] = field(default_factory=set)
    retry_time_s: float = 0.0
    retry_count: int = 0
    move_parent: int = NO_NODE  # The parent and the time of the latest attempt to move.
    move_time_s: float = 0.0
    move_end_s: float = 0.0  # Until this time, missing frames may be those of the latest move.
    refusal: Refusal | None = None  # Why the last request failed.
    is_blocked: bool = False  # Every parent was tried since the channel was last healthy.
    is_detoured: bool = False
    notified_refusal: Refusal | None = None  # As last told to `watcher`.

    @property
    def watermark(self) -> int:
        return self.buffer.table.watermarks[self.buffer.slot]

    @watermark.setter
    def watermark(self, watermark: int) -> None:
        self.buffer.table.watermarks[self.buffer.slot] = watermark

    @property
    def is_steady(self) -> bool:
        """Whether the hot path forwards the frames, with the `queues` and `listener` of the last update."""
        return self.buffer.table.steady_sources[self.buffer.slot] != NO_NODE

    @property
    def is_healthy(self) -> bool:
        return self.is_origin or (self.active is not None and self.active.is_healthy)

    @property
    def is_frozen(self) -> bool:
        """Whether the watermark must not rise, because the node may have another parent than `active`."""
        has_request = self.candidate is not None and self.candidate.phase is Phase.PENDING
        return self.active is None or self.previous is not None or has_request

    @property
    def delay_ms(self) -> float:
        return 0.0 if self.active is None else self.active.delay_ms

    def leave_hot_path(self) -> None:
        self.buffer.table.steady_sources[self.buffer.slot] = NO_NODE

    def record_viewer_replay(self, after_sequence: int, now_s: float) -> None:
        """Require the frames above `after_sequence`, even those that an ancestor gave up after an outage."""
        if now_s >= self.viewer_replay_deadline_s or after_sequence < self.viewer_replay_sequence:
            self.viewer_replay_sequence = after_sequence
        if now_s + REPLAY_DURATION_S >= self.viewer_replay_deadline_s + MIN_REPLAY_REPEAT_INTERVAL_S:
            self.viewer_replay_deadline_s, self.is_replay_repeat_due = now_s + REPLAY_DURATION_S, True

    def advance_viewer_replay(self, now_s: float) -> int | None:
        """Return the sequence number before the first frame that a viewer's replay lacks, or None if none is recent."""
        if now_s >= self.viewer_replay_deadline_s:
            return None
        sequence = max(self.viewer_replay_sequence, self.buffer.replay_limit - 1)
        while sequence + 1 in self.buffer:
            sequence += 1
        self.viewer_replay_sequence = sequence
        return sequence

    def get_upstreams(self) -> list[Upstream]:
        return [upstream for upstream in (self.active, self.previous, self.candidate) if upstream is not None]

    def get_granted_downstreams(self) -> list[Downstream]:
        return [downstream for downstream in self.downstreams.values() if downstream.phase is Phase.GRANTED]


class NodeState:
    def __init__(self, name: str, clock: Clock, environment: Environment, generator: random.Random) -> None:
        self.clock, self.environment, self.generator = clock, environment, generator
        self.incarnation = generator.getrandbits(62)
        self.plan = NodePlan(name)
        self.epoch_time_s = -math.inf  # When the latest epoch was adopted.
        self.counters = NodeCounters()
        self.is_draining = False
        self.report_callback: Callable[[], None] = lambda: None
        self.channels: dict[int, Channel] = {}
        self.channel_table = ChannelTable()
        self.incoming_links: dict[int, IncomingLink] = {}  # By source.
        self.outgoing_links: dict[int, OutgoingLink] = {}  # By target.
        # Dictionaries with None values are ordered sets, which keep a simulation deterministic.
        self.changed_channels: dict[Channel, None] = {}
        self.channel_deadlines_s: dict[Channel, float] = {}
        self.pending_outboxes: dict[IncomingLink, None] = {}
        self.off_primary_channels: dict[Channel, None] = {}  # Not healthy, or not on the primary parent.
        self.slow_links: dict[IncomingLink, float] = {}  # The measured delay in ms, where it exceeds the plan's.
        self.active_outgoing_links: dict[OutgoingLink, None] = {}  # Those with subscriptions or queued messages.

    def get_node_name(self, node: int) -> str:
        return self.plan.directory.nodes[node].name

    def get_or_create_channel(self, index: int) -> Channel:
        channel = self.channels.get(index)
        if channel is None:
            is_origin = self.plan.directory.channels[index].origin == self.plan.index
            buffer = ReplayBuffer(self.channel_table, index)
            channel = self.channels[index] = Channel(index, is_origin, buffer, parents=self.plan.get_parents(index))
            self.mark_changed(channel)
        return channel

    def mark_changed(self, channel: Channel) -> None:
        """Have the next `process_events` bring the channel's subscriptions in line with its state."""
        self.changed_channels[channel] = None
        channel.leave_hot_path()

    def send_to_parent(self, link: IncomingLink, message: ChildMessage) -> None:
        link.outbox += encode_message(message)
        self.pending_outboxes[link] = None

    def send_to_child(self, link: OutgoingLink, message: ParentMessage) -> None:
        link.shaper.queue.append(encode_message(message))

    def send_to_children(self, channel: Channel, message: ParentMessage) -> None:
        if channel.queues:
            data = encode_message(message)
            for queue in channel.queues:
                queue.append(data)

    def record_subscription_event(self, event: str, channel: int, parent: int, child: int, identifier: int) -> None:
        self.environment.record_event(
            event,
            channel=self.plan.directory.channels[channel].name,
            parent=self.get_node_name(parent),
            child=self.get_node_name(child),
            subscription=identifier,
        )
