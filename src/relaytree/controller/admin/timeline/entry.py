"""One entry of the timeline, and what it concerns. The epoch log stores both."""

from collections.abc import Collection, Iterable
from enum import StrEnum

import msgspec

from relaytree.model.topology import Topology

# A larger set is replaced by the next wider scope, which bounds the size of an entry.
_MAX_NODE_COUNT, _MAX_SITE_COUNT = 16, 64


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
        frozenset(nodes if len(nodes) <= _MAX_NODE_COUNT else ()),
        None if sites is None or len(sites) > _MAX_SITE_COUNT else frozenset(sites),
    )


def create_node_scope(topology: Topology, nodes: Collection[int], channel: int | None = None) -> Scope:
    return create_scope(channel, nodes, {topology.nodes[node].site for node in nodes})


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
            )
        merged[key] = entry
    return list(merged.values())
