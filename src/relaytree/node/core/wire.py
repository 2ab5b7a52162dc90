"""The messages of a link, after its handshake. The first byte of each is a `MessageKind`; integers are big-endian.

frame     kind, channel (2), watermark (8), ingest time (8), then a record of the frames API. Relays change no byte.
fragment  the header of a frame, with another kind; offset (4) and size (4) of a part of its payload; then that part.
control   kind, length (4), then a MessagePack array.
"""

import struct
from collections.abc import Iterator
from enum import IntEnum
from typing import Annotated, TypeAlias

import msgspec

from relaytree.model.rate_requests import Purpose
from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.refusal import Refusal

# kind, channel, watermark, ingest_time_us, record kind, flags, length, sequence, origin_time_us
FRAME_HEADER = struct.Struct("!BHQqBBIQQ")
# The fields that a relay reads: kind, channel, watermark, flags, length, sequence. The counters are read as signed,
# so that one above the range of `Counter` is negative, and its frame is discarded as old.
FRAME_ROUTING_HEADER = struct.Struct("!BHq9xBIq8x")
FRAME_HEADER_SIZE = FRAME_HEADER.size
MAX_FRAME_MESSAGE_SIZE = FRAME_HEADER_SIZE + MAX_FRAME_SIZE_BYTES
MESSAGE_HEADER = struct.Struct("!BI")
FRAGMENT_RANGE = struct.Struct("!II")  # offset, size
FRAGMENT_HEADER_SIZE = FRAME_HEADER_SIZE + FRAGMENT_RANGE.size
_FRAGMENT_EXTENT = struct.Struct("!21xI16xII")  # The frame's length, and `FRAGMENT_RANGE`.
MAX_CONTROL_SIZE_BYTES = 4096
MAX_RANGE_COUNT = 128
MAX_VIEWER_COUNT = 2**32 - 1
MAX_RATE_KBPS = 2**31 - 1

EXCESS_WATERMARK = 0  # Marks a frame that is stale or has waited too long for rate. It is never forwarded as live.

_FRAME_PREFIX = struct.Struct("!BHQ")

ChannelIndex = Annotated[int, msgspec.Meta(ge=0, le=0xFFFF)]
Counter = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
ShortDuration = Annotated[int, msgspec.Meta(ge=0, le=10_000)]
ViewerCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_VIEWER_COUNT)]
SignedTime = Annotated[int, msgspec.Meta(ge=-(2**52), le=2**52)]
Delay = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
SequenceRange = tuple[Counter, Counter]  # The first sequence number, and the one after the last.
# The sequence number after the expired frames, and the frame count and age in ms of each recent expiry, newest first.
ExpiryAges = tuple[Counter, list[tuple[Counter, ShortDuration]]]


class LinkProtocolError(Exception):
    """The peer sent invalid bytes. Only its connection is closed."""


class MessageKind(IntEnum):
    FRAME = 0
    FRAGMENT = 1  # Of a frame that travels at low priority.
    CONTROL = 2
    LIVE_FRAGMENT = 3


# For each message. Reading a member of an enum takes as long as a call.
FRAME_KIND, FRAGMENT_KIND, CONTROL_KIND, LIVE_FRAGMENT_KIND = map(int, MessageKind)


class RequestKind(IntEnum):
    MOVE = 0  # The child has a working parent, and follows its plan.
    JOIN = 1
    REPAIR = 2


class AdmissionState(IntEnum):
    """See `subscriptions.admission_probes`. The highest value along a path applies."""

    ADMITTED = 0
    COLD = 1
    DOUBTFUL = 2
    ABOVE_CAPACITY = 3


class PathState(IntEnum):
    """The state of the path from the origin to a node."""

    HEALTHY = 0
    LOST = 1  # A child that has an alternative parent should use it; the node repairs the path for the others.
    FAILED = 2  # The node has tried all of its parents.
    AWAITING_PLAN = 3  # A site on the path is silent. A child asks no other parent, unless that is its primary one.


class KeepaliveKind(IntEnum):
    IDLE = 0  # Only this kind gives viewers a keepalive record.
    CATCH_UP = 1
    TAKEOVER = 2  # A catch-up whose backlog is the retained GOP of a publisher that has taken over.
    STALL = 3  # The request is speculative: its backlog has not reached the origin.


class Message(msgspec.Struct, gc=False, array_like=True):
    pass


class Prepare(Message, tag=0):
    """Asks for admission, and for `Ready` once the parent has adopted `epoch` and made its own move."""

    channel: ChannelIndex
    subscription_id: Counter
    hop_count: Counter
    epoch: Counter
    is_behind_origin: bool = False  # In a catch-up. Otherwise `Ready` waits while the parent is.
    next_sequence: Counter | None = None  # As in `Subscribe`. A parent that lacks the channel starts there.
    has_takeover: bool = False  # As in `Subscribe`.


class Subscribe(Message, tag=1):
    channel: ChannelIndex
    subscription_id: Counter
    hop_count: Counter  # The number of nodes that passed this request on without receiving the channel.
    kind: RequestKind
    is_backup: bool  # The parent is the child's backup parent.
    has_alternative: bool
    watermark: Counter
    viewer_count: ViewerCount  # At the child and below it.
    channel_name: str | None = None  # After a loss of epochs, two nodes may give `channel` different names.
    next_sequence: Counter | None = None  # Where the child continues a catch-up.
    next_offset: Counter = 0  # The child has this many bytes of that frame's payload.
    has_takeover: bool = False  # The child's catch-up includes a retained GOP; see `KeepaliveKind.TAKEOVER`.
    follows_shed_repair: bool = False  # This join may use the failure spare, as that repair did.
    is_admission_probe: bool = False  # The parent may end it if another child's link lags.
    is_host_contended: bool = False  # The child limits its own joins, so a saturated parent need not waste this one.


class UpdateDemand(Message, tag=2):
    channel: ChannelIndex
    has_alternative: bool
    viewer_count: ViewerCount
    # While keepalives arrive: the rate above the channel's mean that the widest path to a viewer can carry.
    spare_kbps: Annotated[int, msgspec.Meta(ge=-MAX_RATE_KBPS, le=MAX_RATE_KBPS)] | None = None
    min_spare_kbps: Counter = 0  # The same for the narrowest path.


class RequestedRange(Message):
    first_sequence: Counter
    last_sequence: Counter
    purpose: Purpose
    timeout_ms: ShortDuration


class RequestFrames(Message, tag=3):
    """Replaces the subscription's previous request. The parent leaves out the frames that it has already sent."""

    channel: ChannelIndex
    ranges: Annotated[list[RequestedRange], msgspec.Meta(max_length=MAX_RANGE_COUNT)]


class RequestHistory(Message, tag=30):
    """Asks for the origin's HLS segments that precede frame `end_sequence`. See `forwarding.histories`."""

    channel: ChannelIndex
    end_sequence: Counter
    first_index: Counter  # The child has the blocks before it.


class FindFrames(Message, tag=40):
    """Asks for a `FrameOffer`. It requires no subscription; see `forwarding.former_frames`."""

    channel: ChannelIndex
    search_id: Counter
    sequences: SequenceRange
    timeout_ms: ShortDuration  # For the offer and the frames.
    accepts_prefix: bool = False  # The former origin's last frame is unknown, as after a failover.


class FrameOffer(Message, tag=41):
    channel: ChannelIndex
    search_id: Counter
    size_bytes: Counter = 0  # Of all of the frames, or 0 if the search has not found them.
    clock_offsets_ms: dict[Counter, SignedTime] = {}  # As in `ClockNotice`.


class FetchFrames(Message, tag=42):
    """Accepts a `FrameOffer`."""

    channel: ChannelIndex
    search_id: Counter


class Unsubscribe(Message, tag=4):
    channel: ChannelIndex


class Ping(Message, tag=5):
    send_time_ms: SignedTime
    received_size: Counter = 0  # The child has read at least this many bytes since the handshake.


class LagReport(Message, tag=13):
    """Sent at each check while the link has a queue, whose cause may be the parent's egress."""

    lag_ms: ShortDuration
    is_short: bool  # The link delivers less than its load, and the child has no shortage of its own.
    short_trunk_site: Counter | None = None  # From a gateway to its standby: the trunk from this site is full.
    excess_kbps: Annotated[int, msgspec.Meta(ge=0)] = 0  # The load above a capacity for which it has lasting evidence.


class Ready(Message, tag=6):
    channel: ChannelIndex
    subscription_id: Counter


class Keepalive(Message, tag=7):
    channel: ChannelIndex
    watermark: Counter
    origin_watermark: Counter  # Orders the keepalives that arrive over different paths.
    last_sequence: Counter
    has_publisher: bool
    ended_sequence: Counter  # The last frame of the publishers that have ended.
    is_failover_overdue: bool = False  # The channel is silent although one of its origins has a publisher.
    requested_kbps: Annotated[int, msgspec.Meta(ge=0, le=MAX_RATE_KBPS)] = 0  # Above the mean, for a catch-up.
    kind: KeepaliveKind = KeepaliveKind.IDLE
    send_time_ms: SignedTime = 0  # When the origin sent it, on the parent's monotonic clock.


class PacingNotice(Message, tag=15):
    """The `PacingState` of the messages that follow on a subscription."""

    channel: ChannelIndex
    wait_ms: Counter
    lag_ms: Counter
    requested_kbps: Annotated[int, msgspec.Meta(ge=0, le=MAX_RATE_KBPS)]
    is_idle: bool  # No frame or keepalive has left the parent's queue for a keepalive interval.


class Grant(Message, tag=8):
    channel: ChannelIndex
    subscription_id: Counter
    state: Keepalive  # Every frame above `state.last_sequence` follows.
    keyframe_sequence: Counter | None
    replay_limit: Counter  # As in `ReplayLimit`, so that the child asks for no replay that has expired.
    delay_ms: Delay  # Predicted, from the origin to the child.
    admission_state: AdmissionState = AdmissionState.ADMITTED
    is_slow: bool = False  # As in `PathNotice`.
    excess_delay_ms: Delay = 0.0  # As in `PathNotice`.
    retained_range: SequenceRange | None = None  # As in `ReplayLimit`.
    expiry_ages: ExpiryAges | None = None  # As in `ReplayLimit`.
    clock_offsets_ms: dict[Counter, SignedTime] = {}  # As in `ClockNotice`.


class AdmissionNotice(Message, tag=20):
    """Lowers `Grant.admission_state`."""

    channel: ChannelIndex
    state: AdmissionState


class Refuse(Message, tag=9):
    channel: ChannelIndex
    subscription_id: Counter
    refusal: Refusal
    is_overload: bool = False  # A node or a link cannot carry its reservation, so a larger one would not help.


class PathNotice(Message, tag=10):
    channel: ChannelIndex
    state: PathState
    watermark: Counter
    last_sequence: Counter
    delay_ms: Delay
    keyframe_sequence: Counter | None = None  # The child has missed it if the path has just recovered.
    is_slow: bool = False  # A node of the path keeps stalling, or a link lags.
    excess_delay_ms: Delay = 0.0  # Measured above the prediction, from the origin to the parent.
    slowdown_age_ms: ShortDuration | None = None  # Since `SlowdownState.start_s`.
    failure_age_ms: ShortDuration | None = None  # Since `RouteState.failure_time_s`.


class ReplayLimit(Message, tag=11):
    channel: ChannelIndex
    first_sequence: Counter
    retained_range: SequenceRange | None = None  # Frames below `first_sequence` that a resume can still request.
    expiry_ages: ExpiryAges | None = None  # They show whether a resume was still buffered at its request.


class IngestTimeNotice(Message, tag=16):
    """Precedes the first frames of resumes."""

    channel: ChannelIndex
    times_us: dict[Counter, int]  # By sequence number, on the parent's clock.


class ClockNotice(Message, tag=27):
    channel: ChannelIndex
    offsets_ms: dict[Counter, SignedTime]  # The parent's `OriginClocks.offsets_ms`.


class Heartbeat(Message, tag=12):
    is_sparse: bool  # Until the next heartbeat, the link may be silent for as long as an idle channel is.
    send_time_ms: SignedTime  # On the sender's monotonic clock, when it was queued behind the live frames.
    token_wait_ms: ShortDuration = 0  # The part of its delay that the link's reservation causes.
    is_slow: bool = False  # The sender itself receives or forwards frames late.
    ping_time_ms: SignedTime | None = None  # Set in the answer to a `Ping`.
    is_busy: bool = False  # Requests wait for the sender's CPU time. Frames do not.


class BatchingHeartbeat(Heartbeat, tag=31):
    """On a sparse link of a batching node. The next heartbeat may follow `SPARSE_PING_DELAY_S` later than usual."""


class Padding(Message, tag=32):
    """The child ignores it. See `links.warm_up`."""

    data: bytes


class CycleProbe(Message, tag=14):
    """Follows unanswered requests upwards. If it returns to `initiator`, they wait for each other."""

    channel: ChannelIndex
    initiator: Counter
    hop_count: Counter
    has_alternative: bool  # `initiator` can leave the cycle for another parent.
    subscription_id: Counter  # Of the request of `initiator`.


ChildMessage: TypeAlias = (
    Prepare
    | Subscribe
    | UpdateDemand
    | RequestFrames
    | RequestHistory
    | Unsubscribe
    | Ping
    | LagReport
    | CycleProbe
    | FindFrames
    | FetchFrames
)
# These apply only to a granted subscription, in order with its frames.
StreamMessage: TypeAlias = Keepalive | PacingNotice | PathNotice | ReplayLimit | IngestTimeNotice | ClockNotice
ChannelMessage: TypeAlias = Ready | Grant | AdmissionNotice | Refuse | StreamMessage
ParentMessage: TypeAlias = ChannelMessage | FrameOffer | Heartbeat | BatchingHeartbeat | Padding

_encoder = msgspec.msgpack.Encoder()
_child_decoder: msgspec.msgpack.Decoder[ChildMessage] = msgspec.msgpack.Decoder(ChildMessage)
_parent_decoder: msgspec.msgpack.Decoder[ParentMessage] = msgspec.msgpack.Decoder(ParentMessage)


def encode_message(message: Message) -> bytes:
    body = _encoder.encode(message)
    return MESSAGE_HEADER.pack(CONTROL_KIND, len(body)) + body


PADDING_MESSAGE = encode_message(Padding(bytes(MAX_CONTROL_SIZE_BYTES // 2)))


def decode_child_message(data: bytes) -> ChildMessage:
    try:
        return _child_decoder.decode(data[MESSAGE_HEADER.size :])
    except (ValueError, RecursionError) as error:
        raise LinkProtocolError(f"invalid control message: {error}") from error


def decode_parent_message(data: bytes) -> ParentMessage:
    try:
        return _parent_decoder.decode(data[MESSAGE_HEADER.size :])
    except (ValueError, RecursionError) as error:
        raise LinkProtocolError(f"invalid control message: {error}") from error


def encode_frame_header(
    channel: int, watermark: int, flags: int, sequence: int, origin_time_us: int, length: int, ingest_time_us: int
) -> bytes:
    """The bits of `flags` above its first byte are the record kind; see `stamps.STAMPED_FLAG`."""
    return FRAME_HEADER.pack(
        FRAME_KIND, channel, watermark, ingest_time_us, flags >> 8, flags & 0xFF, length, sequence, origin_time_us
    )


def encode_frame(
    channel: int,
    watermark: int,
    flags: int,
    sequence: int,
    origin_time_us: int,
    payload: bytes | memoryview,
    ingest_time_us: int = 0,
) -> bytes:
    fields = channel, watermark, flags, sequence, origin_time_us
    return encode_frame_header(*fields, len(payload), ingest_time_us) + payload


def replace_watermark(frame: bytes | memoryview, channel: int, watermark: int) -> bytes:
    return _FRAME_PREFIX.pack(FRAME_KIND, channel, watermark) + memoryview(frame)[_FRAME_PREFIX.size :]


def get_payload_range(message: bytes | memoryview) -> range:
    """Return the offsets, in its frame's payload, of the bytes at the end of a frame or fragment."""
    if message[0] == FRAME_KIND:
        return range(len(message) - FRAME_HEADER_SIZE)
    offset, size = FRAGMENT_RANGE.unpack_from(message, FRAME_HEADER_SIZE)
    return range(offset, offset + size)


def is_end_of_frame(message: bytes | memoryview) -> bool:
    """Return whether a frame or fragment contains the last byte of its frame."""
    if message[0] == FRAME_KIND:
        return True
    length, offset, size = _FRAGMENT_EXTENT.unpack_from(message)
    return bool(offset + size == length)


def encode_fragment(kind: int, message: bytes | memoryview, offset: int, max_size: int) -> bytes:
    """Return the part of a frame or fragment that starts at `offset` of its frame's payload."""
    view = memoryview(message)
    start = FRAME_HEADER_SIZE + offset if view[0] == FRAME_KIND else len(view) - get_payload_range(view).stop + offset
    data = view[start : start + max_size]
    return b"".join((kind.to_bytes(), view[1:FRAME_HEADER_SIZE], FRAGMENT_RANGE.pack(offset, len(data)), data))


def split_frames(buffer: bytes | memoryview) -> Iterator[bytes | memoryview]:
    """Yield each of the consecutive frames in `buffer`, or all of `buffer` if it starts with another message."""
    offset = 0
    while offset < len(buffer):
        size = (
            len(buffer) if buffer[offset] else FRAME_HEADER_SIZE + FRAME_ROUTING_HEADER.unpack_from(buffer, offset)[4]
        )
        yield buffer[offset : offset + size]
        offset += size


def compute_message_size(prefix: bytes | memoryview) -> int:
    """Return the size of the message that starts with `prefix`, or of its header if `prefix` is shorter than that."""
    kind = prefix[0]
    if kind == FRAME_KIND:
        if len(prefix) < FRAME_HEADER_SIZE:
            return FRAME_HEADER_SIZE
        length: int = FRAME_ROUTING_HEADER.unpack_from(prefix)[4]
        header_size, min_length, max_length = FRAME_HEADER_SIZE, 0, MAX_FRAME_SIZE_BYTES
    elif kind == CONTROL_KIND:
        if len(prefix) < MESSAGE_HEADER.size:
            return MESSAGE_HEADER.size
        length = MESSAGE_HEADER.unpack_from(prefix)[1]
        header_size, min_length, max_length = MESSAGE_HEADER.size, 1, MAX_CONTROL_SIZE_BYTES
    elif kind in (FRAGMENT_KIND, LIVE_FRAGMENT_KIND):
        if len(prefix) < FRAGMENT_HEADER_SIZE:
            return FRAGMENT_HEADER_SIZE
        offset, length = FRAGMENT_RANGE.unpack_from(prefix, FRAME_HEADER_SIZE)
        payload_size = min(FRAME_ROUTING_HEADER.unpack_from(prefix)[4], MAX_FRAME_SIZE_BYTES)
        header_size, min_length, max_length = FRAGMENT_HEADER_SIZE, 0, payload_size - offset
    else:
        raise LinkProtocolError(f"unknown message kind {kind}")
    if not min_length <= length <= max_length:
        raise LinkProtocolError(f"a message of kind {kind} has length={length}; expected {min_length} to {max_length}")
    return header_size + length
