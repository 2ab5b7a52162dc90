"""One entry of the timeline, and what it concerns. The epoch log stores both."""

from collections.abc import Collection, Iterable
from enum import StrEnum

import msgspec
import numpy as np

from relaytree.model.topology import Topology

# A larger set is replaced by the next wider scope, which bounds the size of an entry.
MAX_NODE_COUNT, _MAX_SITE_COUNT = 16, 64

COUNT_DTYPE = np.dtype("<u4")
EdgeValues = tuple[tuple[int, int], ...]  # (edge, value)


class ChangeKind(StrEnum):
    """The kinds of entries other than problems."""

    description: str

    def __new__(cls, value: str, description: str = "") -> "ChangeKind":
        kind = str.__new__(cls, value)
        kind._value_, kind.description = value, description
        return kind

    LEADER_CHANGE = "leader_change", "new leader"
    PUBLISHER_CONNECTED = "publisher_connected", "publishers connected"
    PUBLISHER_DISCONNECTED = "publisher_disconnected", "publishers disconnected or idle"
    PUBLISHER_REPLACED = "publisher_replaced", "publishers replaced by another sender"
    FAILOVER = "failover", "channels changed their origin"
    DRAIN = "drain", "drained"
    UNDRAIN = "undrain", "back in service"
    APPLY = "apply", "topology changed"
    EVENT = "event", "audience events changed"
    TOKEN_ROTATION = "token_rotation", "credentials rotated"


class Scope(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Indexes of the topology, which never change. The default is the whole cluster."""

    channel: int | None = None  # None: any channel.
    nodes: frozenset[int] = frozenset()  # Empty: any node of `sites`.
    sites: frozenset[int] | None = None  # Whose viewers can be affected. None: all.

    def merge(self, other: "Scope") -> "Scope":
        if self == other:
            return self
        nodes = self.nodes | other.nodes if self.nodes and other.nodes else frozenset()
        sites = None if self.sites is None or other.sites is None else self.sites | other.sites
        return create_scope(self.channel if self.channel == other.channel else None, nodes, sites)


def create_scope(
    channel: int | None = None, nodes: Collection[int] = (), sites: Collection[int] | None = None
) -> Scope:
    return Scope(
        channel,
        frozenset(nodes if len(nodes) <= MAX_NODE_COUNT else ()),
        None if sites is None or len(sites) > _MAX_SITE_COUNT else frozenset(sites),
    )


def create_node_scope(topology: Topology, nodes: Collection[int], channel: int | None = None) -> Scope:
    return create_scope(channel, nodes, {topology.nodes[node].site for node in nodes})


class Breakdown(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The largest values of a channel's problem at each location. None: there are too many locations."""

    site_viewer_counts: bytes | None  # `COUNT_DTYPE` by site. Later sites have 0.
    edge_viewer_counts: EdgeValues | None
    edge_delays_ms: EdgeValues | None = ()


def merge_breakdowns(first: Breakdown | None, second: Breakdown | None) -> Breakdown | None:
    if first is None or second is None or first == second:
        return second if first is None else first
    return Breakdown(
        _merge_site_counts(first.site_viewer_counts, second.site_viewer_counts),
        _merge_edge_values(first.edge_viewer_counts, second.edge_viewer_counts),
        _merge_edge_values(first.edge_delays_ms, second.edge_delays_ms),
    )


def _merge_site_counts(first: bytes | None, second: bytes | None) -> bytes | None:
    if first is None or second is None:
        return None
    first, second = first.ljust(len(second), b"\0"), second.ljust(len(first), b"\0")
    return bytes(np.maximum(np.frombuffer(first, COUNT_DTYPE), np.frombuffer(second, COUNT_DTYPE)).data)


def _merge_edge_values(first: EdgeValues | None, second: EdgeValues | None) -> EdgeValues | None:
    if first is None or second is None:
        return None
    values = dict(sorted(first + second))  # The last value of an edge is its largest.
    return tuple(values.items()) if len(values) <= MAX_NODE_COUNT else None


class TimelineEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    kind: str  # A `ProblemKind` or `ChangeKind`, or the kind of a later release.
    name: str
    start_time_s: int  # Unix time.
    end_time_s: int | None  # None: the problem persists.
    scope: Scope = Scope()
    detail: str = ""
    state: str | None = None  # Of a problem.
    viewer_count: int | None = None  # The most that were affected at one time. None: unknown.
    occurrence_count: int = 1  # Above 1 after `merge_repeated_entries`.
    breakdown: Breakdown | None = None
    watch_time_s: int = 0  # Of a missing publisher: when its channel last had a viewer. 0: unknown.


def find_largest_count(counts: Iterable[int | None]) -> int | None:
    return max((count for count in counts if count is not None), default=None)


def merge_repeated_entries(entries: Iterable[TimelineEntry]) -> list[TimelineEntry]:
    """Return one entry for each problem or change of the ended `entries`, from its first start to its last end."""
    merged: dict[tuple[str, str, str], TimelineEntry] = {}
    for entry in entries:
        key = entry.kind, entry.name, entry.state or entry.detail
        if (earlier := merged.pop(key, None)) is not None:
            entry = msgspec.structs.replace(
                entry,
                start_time_s=min(earlier.start_time_s, entry.start_time_s),
                end_time_s=max(earlier.end_time_s or 0, entry.end_time_s or 0),
                scope=earlier.scope.merge(entry.scope),
                viewer_count=find_largest_count((earlier.viewer_count, entry.viewer_count)),
                occurrence_count=earlier.occurrence_count + entry.occurrence_count,
                breakdown=merge_breakdowns(earlier.breakdown, entry.breakdown),
            )
        merged[key] = entry
    return list(merged.values())
