"""The encoding of `Plan.planner_state`: what a new leader cannot derive from the routes and the nodes' reports."""

import math
import zlib

import msgspec

_VERSION = 1

# The arguments of a slow_links.SlowResource, its retention in seconds, and the Unix time of its expiry.
SavedRetention = tuple[str, int, int, float, float]


class SavedLanes(msgspec.Struct, array_like=True):
    lane_count: int
    is_followed: bool
    is_demand_assumed: bool
    channel_lanes: bytes  # One byte for each channel.
    parents: bytes  # `State.lane_parents`, in little-endian order.
    senders: list[tuple[int, int, int]]  # (lane, sender, target site), where the sender is not the gateway.
    trunk_factors: list[tuple[int, int, float]]  # (source site, target site, price factor)
    unused_trunk_factor: float  # Of all other trunks.


class SavedLease(msgspec.Struct, array_like=True):
    """What `Plan.leases` omits."""

    source_site: int
    target_site: int
    ordered_kbps: float  # The lease without the commitment, and without unreleased reservations.
    term_s: float  # The trunk's `min_term_s`.
    hold_start_time_s: float  # The Unix time since which `lower_kbps` has sufficed, or infinity.
    lower_kbps: float
    has_fault_excess: bool = False  # See `LeaseRises`.
    bound_kbps: float = math.inf  # The most that the term binds. The rest of the order is bound until the next field.
    rise_end_time_s: float = 0.0


class SavedState(msgspec.Struct, array_like=True):
    """A field that is appended with a default needs no new version: older code ignores it."""

    version: int = _VERSION
    standbys: list[list[int]] = []  # By site, the main standby first.
    trees: dict[int, list[tuple[int, int]]] = {}  # By root site: the standby plane's (source_site, target_site) trunks.
    disconnected_channels: dict[int, bytes] = {}  # By edge: a bitmap of the channels that it would request on a heal.
    retained_nodes: dict[int, bytes] = {}  # By channel of a lost origin: a bitmap of the nodes of its tree.
    # The arguments of each slow_links.SlowResource, and its extra delay in ms.
    slow_resources: list[tuple[str, int, int, float]] = []
    lanes: SavedLanes | None = None
    expected_spare_kbps: list[
        list[float]
    ] = []  # The rows of `LaneLayout.spare_kbps` for which the standbys were chosen.
    slow_retentions: list[SavedRetention] = []
    interrupted_resources: frozenset[int | tuple[int, int]] = frozenset()  # `DrainedResources.interrupted`.
    event_source_sites: dict[int, dict[int, int]] = {}  # `EventSubstitutes.saved_source_sites`.
    leases: list[SavedLease] = []


def encode_state(state: SavedState) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(state))


def decode_state(data: bytes) -> SavedState:
    """Return the empty state if `data` is empty or has another version."""
    fields = msgspec.msgpack.decode(zlib.decompress(data)) if data else [None]
    return msgspec.convert(fields, SavedState) if fields[0] == _VERSION else SavedState()
