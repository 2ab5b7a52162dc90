"""What nodes tell the planner."""

from array import array
from collections.abc import Mapping
from itertools import chain
from typing import Annotated

import msgspec

from relaytree.model.rate_requests import RateRequest
from relaytree.model.sizing import Descriptor

PAIR_SIZE_BYTES, MAX_PACKED_VALUE = 8, (1 << 30) - 1  # Of `pack_channel_values`.


def pack_channel_values(values: Mapping[int, int]) -> bytes:
    """Return little-endian uint32 pairs (channel, value). A frontend forwards them without an object for each."""
    pairs = ((channel, min(value, MAX_PACKED_VALUE)) for channel, value in values.items())
    return array("I", chain(*pairs)).tobytes()


def unpack_channel_values(data: bytes) -> dict[int, int]:
    """The last pair of a channel counts."""
    words = memoryview(data).cast("I")
    return dict(zip(words[::2], words[1::2], strict=True))


class ViewerShortage(msgspec.Struct, frozen=True):
    """An edge's own capacity is too low for another viewer of a channel above `free_kbps`."""

    message: str
    free_kbps: float  # A channel of at most this rate still fits.
    has_refused_request: bool  # In the last few seconds. Otherwise the edge has redirected them all, or has had none.
    reason: str = "capacity"  # Of the refusals.
    displaceable_kbps: dict[int, float] = {}  # By priority: the rate of the streams that a higher one can displace.

    def can_admit_viewer(self, rate_kbps: float, priority: int) -> bool:
        displaced_kbps = sum(kbps for other, kbps in self.displaceable_kbps.items() if other < priority)
        return rate_kbps <= max(self.free_kbps, displaced_kbps + 1)  # The rates are rounded.


class NodeReport(msgspec.Struct, omit_defaults=True, tag=True, gc=False):
    """A node's state at the time it held `epoch`. Only `viewer_counts` is incremental; the rest is the whole state."""

    node: int
    incarnation: int
    epoch: int
    # True: channels that `viewer_counts` omits have no viewers. False: they are unchanged.
    is_snapshot: bool = False
    # Includes viewers that wait for admission; 0 ends the demand.
    viewer_counts: dict[int, int] = {}
    # Channels whose viewers have no upstream subscription, because no parent admitted one.
    blocked_channels: list[int] = []
    # Channels that the node receives from a node other than its primary parent.
    detoured_channels: list[int] = []
    # By channel: the parent, where it is not the primary one. Unlike the list above, this omits no overloaded path.
    detour_parents: dict[int, int] = {}
    # Channels that have viewers but no working parent, for any reason. Every other watched channel is served.
    unserved_channels: tuple[int, ...] = ()
    # From `pack_channel_values`: the frame age of each pair that is late, or was since the previous report.
    late_delays_ms: bytes = b""
    # By target: the rate of each outgoing link whose admitted load requires more than its limit_kbps. The node
    # promises that, until a later epoch raises a limit, no link exceeds the larger of its limit and this value.
    excess_kbps: dict[int, int] = {}
    # By target: the limits that each outgoing link requires for a short time. They are granted within a budget.
    rate_requests: dict[int, RateRequest] = {}
    # By target: the limit for the backlogs that stalled publishers may send. It gets what `rate_requests` leave.
    speculative_limits_kbps: dict[int, int] = {}
    # By target: the rate that the measured aggregate of a link's channels requires, where it exceeds the sizing rule.
    floor_kbps: dict[int, int] = {}
    # Sources of incoming links with reserved_kbps > limit_kbps to which the node has no connection.
    closed_sources: list[int] = []
    # Sources that the node requires and that are silent or refuse connections.
    suspected_sources: list[int] = []
    # Sources in other sites whose links are silent, but not for long enough to be suspected. They are only probed.
    quiet_sources: tuple[int, ...] = ()
    # By source: the measured delay of each incoming link that is slower than its hop_delay_ms.
    slow_sources_ms: dict[int, float] = {}
    # Sources whose links have a growing queue, or that the node avoids because they had one.
    lagging_sources: tuple[int, ...] = ()
    # By source: the rate to which lasting evidence has limited the admissions on an incoming link.
    measured_capacities_kbps: dict[int, int] = {}
    # Sources on whose links the node has recently shed running streams, and the node itself if its stalls end streams.
    shed_sources: tuple[int, ...] = ()
    # Sources whose links are nearly full, and the node itself if it has just stalled. They show how far a shortage has
    # spread, and cause no move.
    short_sources: tuple[int, ...] = ()
    # The (channel, reason) of each answer 503 that viewers got in the last few seconds.
    refused_requests: tuple[tuple[int, str], ...] = ()
    # Of those with the reason `no_publisher`: the channels that have no open stream either.
    streamless_channels: tuple[int, ...] = ()
    # Origins only: the channels whose publishers all stall, and those for which that has held in the last seconds.
    interrupted_channels: tuple[int, ...] = ()
    recently_interrupted_channels: tuple[int, ...] = ()
    # Origins only: the descriptors that the meters have published, where they differ from the plan's.
    descriptors: dict[int, Descriptor] = {}
    # Origins only: the descriptors without the meters' guesses, which apply if a link cannot grow.
    minimum_descriptors: dict[int, Descriptor] = {}
    # Origins only: the channels that have a working publisher, which may stand by.
    published_channels: list[int] = []
    # Origins only: the other channels whose publisher is connected, and has not been idle for long enough to be absent.
    stalled_channels: tuple[int, ...] = ()
    # Origins only: those of them whose publisher sends, but has not stood by for `BACKUP_START_DELAY_S` yet.
    starting_channels: tuple[int, ...] = ()
    # Origins only, by channel with two origins and MPEG-TS: whether a publisher has recently sent motion video.
    has_video: dict[int, bool] = {}
    # Origins only: the channels whose publisher stands by, and could start only at a keyframe that is not due soon.
    keyframeless_channels: tuple[int, ...] = ()
    # Origins only: a list of `InputHealth` in MessagePack, which only the operator's calls decode.
    input_health: bytes = b""
    # Set by a planner whose log has skipped `epoch`.
    is_epoch_lost: bool = False
    # Origins only: the predecessor's last frame, by channel with a running switchover from or to the node.
    final_sequences: dict[int, int] = {}
    # Origins only: the running switchovers that this process cannot complete.
    failed_switchovers: tuple[int, ...] = ()
    # The keys of `NodePlan.assignment_conflicts`. Each of these channels requires an assignment after `epoch`.
    conflicting_channels: tuple[int, ...] = ()
    # A later epoch than `epoch` that a child's handshake or move has named, or 0. The frontends send it at once.
    awaited_epoch: int = 0
    # The node sheds streams or stalls, because it lacks bandwidth or CPU time.
    is_overloaded: bool = False
    # The node received SIGTERM and asks to be relieved of its children.
    is_draining: bool = False
    # Its identity, its HTTPS certificate or its copy of the authority has ended.
    has_expired_certificate: bool = False
    is_unreachable_by_viewers: bool = False  # None of those that other edges redirected to its `http_url` has arrived.
    viewer_shortage: ViewerShortage | None = None
    child_subscription_count: int = 0
    # The share of the open subscriptions that came through /v1/watch.
    steered_percent: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
