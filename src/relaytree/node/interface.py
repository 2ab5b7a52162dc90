"""What the HTTP API and the control connection call in the data plane, and the callbacks that they implement.

Everything runs on the node's event loop, and no method blocks. Channels and nodes are indexes of `NodePlan.directory`.
No callback runs inside `watch_channel`, `unwatch_channel` or `request_replay`, and a callback may call any method.
"""

import math
from array import array
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

import msgspec

from relaytree.model.node_plan import NodePlan, NodeUpdate
from relaytree.model.rate_requests import Purpose
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.node.origin_clocks import OriginClocks

Buffer = bytes | memoryview

# A *frame* is a link message that never changes. If it is a view, it keeps a whole block of `receive_arena` in memory,
# so nothing may hold it much longer than the replay buffer does. From this offset it is a complete record of the frames
# API, so `memoryview(frame)[RECORD_OFFSET:]` can be written to a viewer unchanged.
RECORD_OFFSET = 19

# Takes a buffer and the offsets of live frames in it, which it may overwrite. Returns those that it has not delivered.
FrameFilter = Callable[[Buffer, "array[int]"], Sequence[int]]


class ChannelListener(Protocol):
    """Receives one channel for all of the node's viewers."""

    def handle_grant(self, live_sequence: int) -> None:
        """The node receives the channel: every frame above `live_sequence` follows, unless a failure loses it.

        Called after `watch_channel`, before any frame or keepalive, and again after each repair.
        """

    def handle_frame(self, sequence: int, frame: Buffer) -> None:
        """Take a frame that is new to the node. Replayed frames arrive after frames with higher sequence numbers."""

    def handle_keepalive(self, last_sequence: int, has_publisher: bool, send_time_s: float) -> None:
        """At `send_time_s` on this node's clock, the channel had no frame above `last_sequence`."""

    def set_pacing_wait(self, wait_ms: int) -> None:
        """The next frames have waited for `wait_ms` in a catch-up. That part of their delay is no sign of a fault."""

    def handle_overdue_failover(self) -> None:
        """Replaces `handle_keepalive` while a publisher waits too long for an epoch that activates its origin."""

    def get_delay_s(self) -> float:
        """Return the age of the newest data at its arrival, without its wait in a catch-up."""

    def handle_replay_limit(self) -> None:
        """A parent has raised `DataPlane.get_replay_limit`."""

    def handle_refusal(self, refusal: Refusal) -> None:
        """No parent provides the channel. This is not final: the node retries until `unwatch_channel`."""

    def handle_slowdown_deadline(self, refusal: Refusal | None, is_gap_due: bool) -> None:
        """With `refusal`, the path is still slow and streams that are not live end. No later gap would be in time."""

    def handle_end(self, refusal: Refusal) -> None:
        """An overload has removed the channel, so every stream ends now. `handle_grant` precedes any further frame."""


class HistoryOutline(NamedTuple):
    """Consecutive frames of whole HLS segments. The first `reduced_count` have their stamps, but not their media."""

    frames: list[Buffer]
    reduced_count: int


class HistoryListener(Protocol):
    def add_outline(self, outline: HistoryOutline) -> None:
        """It has no frames if the origin has none."""

    def add_segment_frames(self, frames: list[Buffer]) -> None:
        """Follows `add_outline` with some of its reduced segments in full, from a keyframe. The newest come first."""


class ViewerLoad(Protocol):
    def get_free_share(self) -> float:
        """Return the share of the node's viewer capacity that is free; 0 if it accepts no new viewer."""

    def get_signed_share(self) -> float:
        """Return `get_free_share`, negated if the node is overloaded. It is then the last choice of steering."""

    def reserve_capacity(self, channel: int) -> bool:
        """Hold the rate of one viewer of `channel` for the last redirect of a request; return whether it fits."""

    def get_steered_share(self) -> float:
        """Return the share of the open subscriptions that came through /v1/watch."""


class FrameSource(msgspec.Struct, eq=False):
    """What has become of the frames of one publisher. The data plane updates it."""

    start_time_s: float = -math.inf  # On the monotonic clock. None of its frames reached the machine earlier.
    takeover_time_s: float = -math.inf  # When its retained frames were last published. The caller sets it.
    stall_time_s: float = math.inf  # Without another frame, it counts as stalled from then on. The caller sets it.
    has_backup: bool = False  # Another publisher of the channel is connected to this origin. The caller sets it.
    arrival_time_s: float = math.inf  # Of the frame that is being published, if it is earlier. The caller sets it.
    # The caller also sets these three for each frame. After the first, the origin may have left that frame unread.
    drained_time_s: float = math.inf
    is_throttled: bool = False  # That has filled the receive window, so the publisher holds further frames.
    decoding_time_s: float = math.nan  # Of the latest MPEG-TS picture.
    waiting_count: int = 0
    numbered_count: int = 0
    last_sequence: int | None = None

    def record_sequence(self, sequence: int) -> None:
        self.numbered_count, self.last_sequence = self.numbered_count + 1, sequence


class ChannelStatus(msgspec.Struct):
    parents: list[str]
    children: list[str]
    viewer_count: int
    last_sequence: int
    delay_ms: float  # Predicted, from the origin.
    backup_parent: str | None = None  # In the adopted epoch.


class LinkStatus(msgspec.Struct):
    target: str
    reserved_mbps: float
    sent_bytes: int
    rate_mbps: float  # The shaper's rate.
    required_mbps: float  # The requirement of the admitted channels.
    queued_bytes: int
    is_connected: bool


class NodeCounters(msgspec.Struct):
    """Totals since the start of the process."""

    received_bytes: int = 0
    duplicate_frame_count: int = 0
    replayed_frame_count: int = 0
    excess_frame_count: int = 0  # Published above the channel's envelope, so they waited at the origin.
    granted_subscription_count: int = 0
    refused_subscription_count: int = 0
    repair_count: int = 0
    switchover_count: int = 0
    suspicion_count: int = 0
    link_failure_count: int = 0
    shed_channel_count: int = 0


class NodeStatus(msgspec.Struct):
    """The data plane's part of `GET /v1/status`."""

    name: str
    epoch: int | None
    epoch_hash: str
    is_draining: bool
    channels: dict[str, ChannelStatus]
    links: list[LinkStatus]
    counters: NodeCounters


class DataPlane(Protocol):
    @property
    def plan(self) -> NodePlan:
        """The adopted epoch; read-only for callers. `plan.epoch` is None until the first `apply_update`."""

    @property
    def incarnation(self) -> int:
        """The random identifier of this process."""

    def is_ready(self) -> bool:
        """Return whether the node has an epoch and, on an origin, an `origin_start` that names this process."""

    def is_draining(self) -> bool:
        """Return whether the operator has drained the node, or it is stopping."""

    def get_status(self) -> NodeStatus: ...

    def set_viewer_load(self, load: ViewerLoad) -> None:
        """Set the source of the figures that other edges and the planner receive."""

    def set_frame_filter(self, frame_filter: FrameFilter) -> None:
        """Offer each batch of watched frames to `frame_filter`, before their listeners."""

    def record_deferrable_work(self, duration_s: float) -> None:
        """Leave `duration_s` out of the CPU time by which the node judges its load, because it yields to forwarding."""

    def get_subscription_cpu_time_s(self) -> float:
        """Return the total for joins, repairs and moves. That work ends, and yields to forwarding."""

    def is_forwarding_behind(self) -> bool:
        """Return whether the latest poll has left input of the links unread. Deferrable work should then wait."""

    async def probe_free_share(self, node: int, timeout_s: float) -> float | None:
        """Return `ViewerLoad.get_signed_share` of `node`, or None if it is not ready or silent on its data address."""

    async def reserve_viewer_capacity(self, node: int, channel: int, timeout_s: float) -> bool | None:
        """Return `ViewerLoad.reserve_capacity` of `node`, or None if it is silent."""

    # Viewers. These methods require `is_ready`.

    def watch_channel(self, channel: int, listener: ChannelListener) -> None:
        """Start to receive `channel`. A channel has at most one listener."""

    def unwatch_channel(self, channel: int) -> None:
        """Remove the listener and set the viewer count to 0. The branch is released if no child requires it."""

    def set_viewer_count(self, channel: int, viewer_count: int) -> None:
        """Set the demand that is reported for a watched channel, including viewers that wait for admission."""

    def get_buffered_frames(self, channel: int) -> Mapping[int, Buffer]:
        """Return the replay buffer of a watched channel by sequence number: a live view, unordered and with holes."""

    def is_newest_sequence(self, channel: int, sequence: int) -> bool:
        """Return whether the path is healthy and no frame above `sequence` is known to exist.

        Only then does the node obtain every later frame. It may give up those that preceded a recovery.
        """

    def is_catching_up(self, channel: int) -> bool:
        """Return whether frames of a publisher's backlog may wait on the path."""

    def is_frame_demoted(self, channel: int, sequence: int) -> bool:
        """Return whether frame `sequence` is buffered and is stale or excess, so that it has low priority on links."""

    def find_contiguous_start(self, channel: int, last_sequence: int) -> int:
        """Return the lowest sequence number from which every frame through `last_sequence` is buffered.

        That is `last_sequence + 1` if its frame is not buffered.
        """

    def get_keyframe_sequence(self, channel: int) -> int | None:
        """Return the latest keyframe of a granted channel. It may be buffered only upstream; see `request_replay`."""

    def get_replay_limit(self, channel: int) -> int:
        """Return the sequence number below which missing frames will not arrive, because they have expired."""

    def find_expiry_time_s(self, channel: int, sequence: int) -> float | None:
        """Return when frame `sequence` left the replay buffers, if that was recent and its time is known."""

    def find_retained_sequences(self, channel: int) -> range:
        """Return the frames below the replay limit that a resume can request, such as those of the former origin."""

    def get_announced_times_us(self, channel: int) -> Mapping[int, int]:
        """Return by sequence number the ingest times that the parent has sent for the first frames of resumes."""

    def get_origin_clocks(self, channel: int) -> OriginClocks:
        """Return a live view, which is valid until `unwatch_channel`."""

    def get_switchover_time_s(self, channel: int) -> float:
        """Return when the node learned that the former origin stops. The assignment must have a `last_sequence`."""

    def request_replay(self, channel: int, first_sequence: int, purpose: Purpose) -> None:
        """Fetch the missing frames from `first_sequence` on, at low priority and in ascending order.

        Frames that a failure interrupts are fetched without this call.
        """

    def end_cold_probe(self, channel: int) -> None:
        """End the admission probe of `channel` if its only cause is TCP's slow start."""

    def fetch_former_frames(self, channel: int, sequences: range) -> bool:
        """Fetch the missing frames of `sequences` along the former origin's tree. Return whether some are awaited.

        `handle_replay_limit` is called if no node there has them all, or after a failover the first missing one.
        Repeated calls share one transfer.
        """

    def request_history(self, channel: int, end_sequence: int, listener: HistoryListener) -> None:
        """Fetch the frames of the HLS segments before frame `end_sequence` of a watched channel, at low priority."""

    def get_overload(self, channel: int | None = None) -> Refusal | None:
        """Return why no stream of the watched `channel` may start now. Without one: why the node is overloaded."""

    def admit_channel(self, channel: int, viewer_count: int) -> Refusal | None:
        """Return why the node has no CPU time to join `channel`. After None, the caller must watch it."""

    def refuse_retry(self, channel: int) -> Refusal | None:
        """Return a refusal if `admit_channel` has recently refused `channel`, and would do so again."""

    def get_retry_grace_s(self) -> float:
        """Return how long a channel stays watched after a refusal, so that a retry continues its join or repair."""

    def get_present_overload(self) -> Refusal | None:
        """Like `get_overload` without a channel, but without a recent shortage that may have ended."""

    def get_loss_cause(self, channel: int) -> Refusal | None:
        """Return the overload on the present path of `channel`, if any, that explains its late or missing frames."""

    def get_failure_time_s(self, channel: int) -> float:
        """Return the earliest possible start of the latest failure on the path of `channel`, or -inf if unknown."""

    def get_path_delay_s(self, channel: int) -> float:
        """Return the delay of the present path of `channel` without its queues, which depends on no wall clock."""

    def check_measured_delay(self, channel: int) -> Refusal | None:
        """Return a refusal if the links of the present path of `channel` are measured to exceed its delay bound."""

    # Publishers. These methods require `is_ready` and a node with the role origin.

    def watch_publishers(self, descriptor: int, read_publishers: Callable[[], bool]) -> None:
        """Call `read_publishers` at the start of each poll, and poll within a tick while `descriptor` is readable.

        It returns whether input remains unread. The next poll then waits for no tick.
        """

    def set_publisher_state(self, channel: int, has_publisher: bool) -> None: ...

    def publish_frame(
        self, channel: int, payload: Buffer, flags: int, origin_time_us: int, source: FrameSource | None = None
    ) -> int | Refusal:
        """Number and forward a frame; return its sequence number. Requires `plan.can_publish(channel)`.

        A frame above `plan.get_envelope(channel)` first waits until the links can carry it, so that it delays no other
        channel. Its number is final once `source` has it.
        """

    def batch_frames(self) -> AbstractContextManager[None]:
        """Make the frames that are published within it cheaper. It must not span an `await`."""

    def can_drain_backlog(self, channel: int, size_bytes: int, timeout_s: float) -> bool:
        """Return False if a burst of `size_bytes` is known to keep some stream late for over `timeout_s`."""

    def discard_waiting_frames(self, channel: int, source: FrameSource) -> None:
        """Number no further frame of a publisher that gets an error, except for one that is partly sent."""

    def report_input(self, channel: int, descriptor: Descriptor, is_flowing: bool, is_starting: bool = False) -> None:
        """Set the channel's entries of `NodeReport.descriptors`, `published_channels` and `starting_channels`."""

    # Control connection.

    def apply_update(self, update: NodeUpdate) -> None:
        """Adopt a saved epoch with `NodePlan.apply_update`, and log `epoch_adopted`."""

    def create_report(self, is_snapshot: bool) -> NodeReport:
        """Return the state, with the viewer counts that changed since the previous call. Requires an epoch."""

    def set_report_callback(self, callback: Callable[[], None]) -> None:
        """Call `callback` when a report should be sent before the next periodic one.

        It may be called many times in a row and inside any method, so it should only schedule the report.
        """

    def record_silent_site(self, site: int) -> None:
        """Take a frontend's notice that the whole of `site` is silent, so that an epoch will probably replace it."""

    def set_leader_contact(self, has_leader: bool) -> None:
        """Record whether a leading planner receives the reports. Only then do the plan's refusals bind the node."""

    def is_peer_refusing(self, node: int) -> bool:
        """Return whether the host of `node` refused or closed the connection of the latest probe."""

    async def probe_peer(self, node: int, timeout_s: float) -> bool | None:
        """Return whether `node` answers on a new connection to its data address. No link is affected.

        None: no name server has answered for that address, so the path was not tested.
        """
