"""One node's part of a plan: its wire format and its lookups. Nodes use this module, so it imports no numpy.

A site has a table of *local trees*. Each is a row with one entry per node of the site: the node's parent, `INGRESS`
or `NO_NODE`. A *route* belongs to a (site, channel) pair and selects a local tree and a source node for each of two
planes, primary and backup. A node whose entry is `INGRESS` has the route's source as its parent.
"""

import math
import struct
import zlib
from array import array
from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec
import zstandard

from relaytree.model.credentials import Credential, SignedCredentials, merge_credentials
from relaytree.model.neighbors import Neighbor
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import Descriptor, Envelope, compute_declared_descriptor, compute_envelope
from relaytree.model.topology import Channel, Node

NO_NODE = 0xFFFF  # Also the tree index of a plane that has no route.
INGRESS = 0xFFFE
PRIMARY_TREE, PRIMARY_SOURCE, BACKUP_TREE, BACKUP_SOURCE = range(4)
ROUTE_FIELD_COUNT = 4
LINK_FORMAT = struct.Struct("<HHIIIff")
# A pair that joined just before a new descriptor is refused by one of the next epochs, when the planner knows it.
_MAX_REFUSAL_LAG_EPOCH_COUNT = 3


class Link(NamedTuple):
    """One overlay link; `join_limit_kbps <= limit_kbps <= reserved_kbps`."""

    source: int
    target: int
    reserved_kbps: int  # Billed, and never exceeded. 0 in an update deletes the link.
    limit_kbps: int  # The sender admits channels up to this requirement. 0: the link is closing.
    join_limit_kbps: int  # A join or a move must also keep the summed rate, without repairs, at or below this.
    queue_delay_ms: float  # The parameter of compute_required_kbps.
    hop_delay_ms: float  # Predicted propagation, scheduling and queueing delay.

    @property
    def fixed_delay_ms(self) -> float:
        """The predicted delay of a frame that does not wait for the reservation."""
        return self.hop_delay_ms - self.queue_delay_ms


class OriginStart(msgspec.Struct, frozen=True, array_like=True):
    """The process with this `incarnation` numbers its frames from `epoch << EPOCH_SHIFT`."""

    incarnation: int
    epoch: int


class SiteUpdate(msgspec.Struct, frozen=True, array_like=True):
    """Changed routes of one site. All arrays are little-endian uint16."""

    channels: bytes | None  # None: `routes` has every channel.
    routes: bytes
    local_trees: bytes | None  # The whole table, or None if it is unchanged.


def compress_site_update(update: SiteUpdate) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(update), level=1)


class Directory(msgspec.Struct, frozen=True):
    nodes: tuple[Node, ...]
    channels: tuple[Channel, ...]


def encode_directory(directory: Directory) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(directory))


class StaleIndexes(NamedTuple):
    """The indexes of a node's directory that the next one lacks or gives another name, because epochs were lost."""

    nodes: set[int]
    channels: dict[int, Refusal]  # With the error for the channel's viewers and publishers.


def find_stale_indexes(old: Directory, new: Directory, epoch: int) -> StaleIndexes:
    nodes = {
        index for index, node in enumerate(old.nodes) if index >= len(new.nodes) or new.nodes[index].name != node.name
    }
    channels, new_indexes = {}, {channel.name: index for index, channel in enumerate(new.channels)}
    for index, channel in enumerate(old.channels):
        if all(node.is_removed for node in new.nodes):
            channels[index] = Refusal("unreachable", f"epoch {epoch} replaces the lost epoch that added this node")
        elif new_indexes.get(channel.name) != index:
            reason = "unreachable" if channel.name in new_indexes else "unknown_channel"
            channels[index] = Refusal(reason, f"epoch {epoch} replaces the lost epoch that added {channel.name!r}")
    return StaleIndexes(nodes, channels)


class NodeUpdate(msgspec.Struct, frozen=True, omit_defaults=True, tag=True):
    """A saved epoch as one node receives it: changes since `base_epoch`, or a snapshot if that is None."""

    epoch: int
    epoch_hash: str
    base_epoch: int | None
    directory: bytes | None = None  # From encode_directory; omitted if the node has the current one.
    site: SiteUpdate | None = None
    links: bytes = b""  # LINK_FORMAT rows whose source or target is the node.
    descriptors: dict[int, Descriptor] = {}
    origin_assignments: dict[int, OriginAssignment] = {}  # By channel. Only a snapshot deletes an entry.
    refusals: dict[int, Refusal | None] = {}  # By channel; None withdraws a refusal.
    preempted_channels: tuple[int, ...] = ()  # Those of `refusals` that also end running streams.
    origin_start: OriginStart | None = None  # Origins only; omitted if unchanged.
    compressed_site: bytes | None = None  # Replaces a large `site`.
    is_drained: bool = False  # By the operator.
    is_origin_closed: bool = False  # See `Directives.closed_origins`.
    transferred_channels: tuple[int, ...] = ()  # A move of these may exceed the limit of its link.
    event_channels: tuple[int, ...] = ()  # Join limits do not apply to these, because they exclude idle event branches.
    event_targets: dict[int, tuple[int, ...]] = {}  # For some `event_channels`: the only children with that exemption.
    is_topology_changing: bool = False  # Refusals also end the streams that were admitted earlier.
    may_defer_confirmations: bool = False  # The planner waits for none of them, so the periodic report suffices.
    credentials: tuple[Credential, ...] = ()
    signed_credentials: SignedCredentials | None = None  # Set when they are new to this connection.
    viewer_edges: bytes | None = None  # The whole table of `Plan.viewer_edges` for the site; omitted if unchanged.
    neighbors: tuple[Neighbor, ...] | None = None  # Accompanies `directory`.


def decompress_update(update: NodeUpdate) -> NodeUpdate:
    """Return `update` with `site` instead of `compressed_site`."""
    if update.compressed_site is None:
        return update
    site = msgspec.msgpack.decode(zstandard.decompress(update.compressed_site), type=SiteUpdate)
    return msgspec.structs.replace(update, site=site, compressed_site=None)


class FormerTree(NamedTuple):
    """What a node keeps of a channel's previous epoch until the predecessor of its switchover has stopped."""

    assignment: OriginAssignment
    parents: tuple[int, int] | None  # None: they have failed, so the planned ones apply.


class NodePlan:
    """The adopted epoch of the node called `name`. Valid after the first `apply_update`."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.epoch: int | None = None
        self.epoch_hash = ""
        self.index = NO_NODE
        self.directory = Directory((), ())
        self.channel_indexes: dict[str, int] = {}
        self.outgoing_links: dict[int, Link] = {}  # By target.
        self.incoming_links: dict[int, Link] = {}  # By source.
        self.refusals: dict[int, Refusal] = {}
        self.origin_start: OriginStart | None = None
        self.is_drained = self.is_origin_closed = self.is_topology_changing = self.may_defer_confirmations = False
        self._descriptors: dict[int, Descriptor] = {}
        self._declared_descriptors: dict[int, tuple[Channel, Descriptor]] = {}  # A cache.
        self._revoked_channels: set[int] = set()  # Refused because of a new descriptor or a higher priority.
        self._descriptor_epochs: dict[int, int] = {}  # By channel: when its descriptor last rose.
        self._planned_assignments: dict[int, OriginAssignment] = {}
        self._assignments: dict[int, OriginAssignment] = {}  # They differ from those only during a switchover.
        self.former_trees: dict[int, FormerTree] = {}  # By channel.
        self.former_parents: dict[int, tuple[int, int]] = {}  # By channel: those before its latest change of origin.
        # By channel: a lost epoch in which it had another assignment. It is not published until it has a later one.
        self.assignment_conflicts: dict[int, int] = {}
        self.channel_epochs: dict[int, int] = {}  # By channel that was added while this process ran: its first epoch.
        # Called in reverse order while the previous directory is still valid. Each discards its state of the indexes.
        self.stale_index_callbacks: list[Callable[[StaleIndexes], None]] = []
        self.credentials: tuple[Credential, ...] = ()
        self.credential_callbacks: list[Callable[[], None]] = []  # Called after an update that changes them.
        self.directory_callbacks: list[Callable[[], None]] = []  # Called after an update that has a directory.
        # Called after those, with the channels for which `get_descriptor` may have another result.
        self.descriptor_callbacks: list[Callable[[Collection[int]], None]] = []
        self.transferred_channels: tuple[int, ...] = ()
        self.event_channels: tuple[int, ...] = ()
        self._event_targets: dict[int, tuple[int, ...]] = {}
        self.site_edges: list[int] = []
        self._site_nodes: list[int] = []
        self._viewer_edges: dict[int, list[int]] = {}
        self._routes, self._local_trees = array("H"), array("H")
        self._site_position = 0

    def apply_update(self, update: NodeUpdate) -> None:
        """Adopt `update`: a snapshot of a later epoch, or a delta whose `base_epoch` is the current epoch."""
        directory = self.directory
        if update.directory is not None:
            directory = msgspec.msgpack.decode(zlib.decompress(update.directory), type=Directory)
        self._complete_superseded_switchovers(update)
        former_trees = self._find_former_trees(update)
        for channel, assignment in update.origin_assignments.items():
            has_route = channel < min(len(self.directory.channels), len(self._routes) // ROUTE_FIELD_COUNT)
            if has_route and assignment.node != self.get_planned_assignment(channel).node:
                self.former_parents[channel] = self.get_parents(channel)
        if self.epoch is not None and update.base_epoch is None:
            self._discard_lost_state(update, directory, self.epoch)
        if update.directory is not None:
            self._load_directory(directory)
        self._find_outgrown_channels(update)
        if update.base_epoch is None:
            self.outgoing_links, self.incoming_links, self.refusals, self._descriptors = {}, {}, {}, {}
        if update.site is not None:
            self._apply_site_update(update.site)
        if update.viewer_edges is not None or update.base_epoch is None:
            self._viewer_edges = {}
            for channel, edge in struct.iter_unpack("<HH", update.viewer_edges or b""):
                self._viewer_edges.setdefault(channel, []).append(edge)
        for link in map(Link._make, LINK_FORMAT.iter_unpack(update.links)):
            is_outgoing = link.source == self.index
            links, peer = (self.outgoing_links, link.target) if is_outgoing else (self.incoming_links, link.source)
            if link.reserved_kbps:
                links[peer] = link
            else:
                links.pop(peer, None)
        for channel, refusal in update.refusals.items():
            if refusal is None:
                self.refusals.pop(channel, None)
            else:
                self.refusals[channel] = refusal
        self._revoked_channels = self._revoked_channels.union(update.preempted_channels) & self.refusals.keys()
        self._descriptors.update(update.descriptors)
        if self.epoch is None:
            former_trees = self._infer_former_trees(update)
        self._apply_assignments(update, former_trees)
        self.origin_start = update.origin_start or self.origin_start
        self.is_origin_closed, self.may_defer_confirmations = update.is_origin_closed, update.may_defer_confirmations
        self.is_drained, self.is_topology_changing = update.is_drained, update.is_topology_changing
        old_credentials, self.credentials = self.credentials, merge_credentials(update.credentials, self.credentials)
        self.transferred_channels, self.event_channels = update.transferred_channels, update.event_channels
        self._event_targets = update.event_targets
        self.epoch, self.epoch_hash = update.epoch, update.epoch_hash
        for callback in self.directory_callbacks if update.directory is not None else ():
            callback()
        for callback in self.credential_callbacks if self.credentials != old_credentials else ():
            callback()
        is_incremental = update.directory is None and update.base_epoch is not None
        for descriptor_callback in self.descriptor_callbacks:
            descriptor_callback(update.descriptors if is_incremental else range(len(self.directory.channels)))

    def is_event_branch(self, channel: int, target: int) -> bool:
        """Return whether a join of `channel` from `target` may use the rate that its link reserves for events."""
        return channel in self.event_channels and target in self._event_targets.get(channel, (target,))

    def is_channel_revoked(self, channel: int) -> bool:
        """Return whether the node must stop receiving `channel`, which is preempted or has outgrown its path."""
        return channel in (self.refusals if self.is_topology_changing else self._revoked_channels)

    def get_parents(self, channel: int) -> tuple[int, int]:
        """Return the primary and the backup parent; either may be `NO_NODE`, and they may be equal."""
        if self.is_channel_revoked(channel):
            return NO_NODE, NO_NODE
        if (former_tree := self.former_trees.get(channel)) is not None and former_tree.parents is not None:
            return former_tree.parents
        offset = channel * ROUTE_FIELD_COUNT
        primary_tree, primary_source, backup_tree, backup_source = self._routes[offset : offset + ROUTE_FIELD_COUNT]
        return self._get_parent(primary_tree, primary_source), self._get_parent(backup_tree, backup_source)

    def get_assignment(self, channel: int) -> OriginAssignment:
        """Return the assignment that is in effect at this node."""
        return self._assignments.get(channel) or OriginAssignment(self.directory.channels[channel].origin)

    def get_planned_assignment(self, channel: int) -> OriginAssignment:
        return self._planned_assignments.get(channel) or OriginAssignment(self.directory.channels[channel].origin)

    def leave_former_tree(self, channel: int, final_sequence: int | None = None) -> None:
        """Put the planned assignment and routes of `channel` into effect. `final_sequence` completes its switchover."""
        del self.former_trees[channel]
        assignment = self._planned_assignments[channel]
        if assignment.switchover is not None and final_sequence is not None:
            assignment = msgspec.structs.replace(assignment, switchover=None, last_sequence=final_sequence)
        self._assignments[channel] = assignment

    def can_publish(self, channel: int) -> bool:
        """Return whether this node is the channel's active origin, and knows where its sequence numbers continue."""
        if self.is_origin_closed or channel in self.assignment_conflicts:
            return False
        if (assignment := self._assignments.get(channel)) is None:
            return self.directory.channels[channel].origin == self.index
        return assignment.node == self.index and assignment.switchover is None

    def get_descriptor(self, channel: int) -> Descriptor:
        if (descriptor := self._descriptors.get(channel)) is not None:
            return descriptor
        definition, entry = self.directory.channels[channel], self._declared_descriptors.get(channel)
        if entry is None or entry[0] is not definition:
            entry = self._declared_descriptors[channel] = definition, compute_declared_descriptor(definition)
        return entry[1]

    def get_sources(self, channel: int) -> tuple[int, int]:
        """Return the nodes from which the site receives `channel` on the primary and on the backup plane."""
        offset = channel * ROUTE_FIELD_COUNT
        return self._routes[offset + PRIMARY_SOURCE], self._routes[offset + BACKUP_SOURCE]

    def get_envelope(self, channel: int) -> Envelope:
        return compute_envelope(self.get_descriptor(channel))

    def list_ingress_nodes(self, channel: int, tree_field: int) -> list[int]:
        """Return the nodes of this site that may receive `channel` from another site, in one plane."""
        tree, node_count = self._routes[channel * ROUTE_FIELD_COUNT + tree_field], len(self._site_nodes)
        parents = self._local_trees[tree * node_count : (tree + 1) * node_count]  # Empty for NO_NODE.
        return [node for node, parent in zip(self._site_nodes, parents, strict=False) if parent == INGRESS]

    def list_viewer_edges(self, channel: int) -> list[int]:
        """Return the edges of this site at which the plan expects the steered viewers of `channel`."""
        if channel in self._viewer_edges:
            return self._viewer_edges[channel]
        standbys = self.list_ingress_nodes(channel, BACKUP_TREE)
        edges = [node for node in self.list_ingress_nodes(channel, PRIMARY_TREE) if node in self.site_edges]
        return [edge for edge in edges if edge not in standbys] or edges

    def _get_parent(self, tree: int, source: int) -> int:
        if tree == NO_NODE:
            return NO_NODE
        parent = self._local_trees[tree * len(self._site_nodes) + self._site_position]
        return source if parent == INGRESS else parent

    def _find_outgrown_channels(self, update: NodeUpdate) -> None:
        for channel, descriptor in update.descriptors.items():
            old_fields = msgspec.structs.astuple(self.get_descriptor(channel))
            if any(new > old for new, old in zip(msgspec.structs.astuple(descriptor), old_fields, strict=True)):
                self._descriptor_epochs[channel] = update.epoch
        for channel, refusal in update.refusals.items():
            is_new = refusal is not None and refusal.reason == "capacity" and channel not in self.refusals
            if (
                is_new
                and update.epoch - self._descriptor_epochs.get(channel, -math.inf) <= _MAX_REFUSAL_LAG_EPOCH_COUNT
            ):
                self._revoked_channels.add(channel)

    def _discard_lost_state(self, snapshot: NodeUpdate, directory: Directory, epoch: int) -> None:
        """Prepare for `snapshot`, which does not descend from the adopted `epoch` if the planners have lost that."""
        stale = find_stale_indexes(self.directory, directory, snapshot.epoch)
        if stale.nodes or stale.channels:
            for callback in reversed(self.stale_index_callbacks):
                callback(stale)
        old_channels = self.directory.channels
        for channel in (*stale.channels, *range(len(old_channels), len(directory.channels))):
            self.channel_epochs[channel] = snapshot.epoch
            self.assignment_conflicts.pop(channel, None)
        pairs = enumerate(zip(old_channels, directory.channels, strict=False))
        channels = {index for index, (old, new) in pairs if old.origin != new.origin or old.origin in stale.nodes}
        channels.update(self._assignments, (each for each in snapshot.origin_assignments if each < len(old_channels)))
        for channel in channels - stale.channels.keys():
            old = self.get_planned_assignment(channel)
            new = snapshot.origin_assignments.get(channel) or OriginAssignment(directory.channels[channel].origin)
            is_same = (new.node, new.epoch) == (old.node, old.epoch) and old.node not in stale.nodes
            if new.epoch <= epoch and not is_same:
                self.assignment_conflicts[channel] = epoch
        for channel in (self._assignments.keys() - snapshot.origin_assignments.keys()) | stale.channels.keys():
            for table in (self._assignments, self._planned_assignments, self.former_trees):
                table.pop(channel, None)

    def _complete_superseded_switchovers(self, update: NodeUpdate) -> None:
        """Give this origin the final sequence number that it awaits, if `update` already moves the channel on."""
        for channel in self.former_trees.keys() & update.origin_assignments.keys():
            switchover, planned = update.origin_assignments[channel].switchover, self._planned_assignments[channel]
            if switchover is None or not planned.node == switchover.predecessor == self.index:
                continue
            if switchover.preceding_sequence and planned.epoch == switchover.predecessor_epoch:
                self.leave_former_tree(channel, switchover.preceding_sequence)

    def _find_former_trees(self, update: NodeUpdate) -> dict[int, FormerTree]:
        """Return the trees that the new switchovers of `update` replace, where this node has held their assignments.

        An origin that starts during a switchover has none, because its earlier process may have completed it.
        """
        former_trees = {}
        for channel, assignment in update.origin_assignments.items():
            if assignment.switchover and channel < len(self.directory.channels) and channel not in self.former_trees:
                held, switchover = self.get_assignment(channel), assignment.switchover
                is_held = (held.node, held.epoch) == (switchover.predecessor, switchover.predecessor_epoch)
                if is_held and channel not in self.assignment_conflicts:
                    former_trees[channel] = FormerTree(held, self.get_parents(channel))
        return former_trees

    def _infer_former_trees(self, snapshot: NodeUpdate) -> dict[int, FormerTree]:
        """Return those of an edge that starts during switchovers. A successor has no frame until its keyframe."""
        former_trees = {}
        for channel, assignment in snapshot.origin_assignments.items():
            if (switchover := assignment.switchover) is not None and self.index in self.site_edges:
                sources = dict.fromkeys((switchover.predecessor, *self.get_parents(channel), *self.incoming_links))
                links = (self.incoming_links.get(source) for source in sources if source != assignment.node)
                primary, backup, *_ = *(link.source for link in links if link and link.limit_kbps), NO_NODE, NO_NODE
                held = OriginAssignment(
                    switchover.predecessor, switchover.predecessor_epoch, switchover.preceding_sequence
                )
                former_trees[channel] = FormerTree(held, None if primary == NO_NODE else (primary, backup))
        return former_trees

    def _apply_assignments(self, update: NodeUpdate, former_trees: dict[int, FormerTree]) -> None:
        for channel, assignment in update.origin_assignments.items():
            old, self._planned_assignments[channel] = self._planned_assignments.get(channel), assignment
            is_same = old is not None and (old.node, old.epoch) == (assignment.node, assignment.epoch)
            if channel in former_trees and self.channel_epochs.get(channel) != update.epoch:
                self.former_trees[channel] = former_trees[channel]
                self._assignments[channel] = former_trees[channel].assignment
            elif not is_same or (assignment.switchover is None and channel not in self.former_trees):
                self.former_trees.pop(channel, None)
                self._assignments[channel] = assignment
        for channel, lost_epoch in list(self.assignment_conflicts.items()):
            if self.get_assignment(channel).epoch > lost_epoch:
                del self.assignment_conflicts[channel]

    def _load_directory(self, directory: Directory) -> None:
        self.directory = directory
        nodes = self.directory.nodes
        self.index = {node.name: index for index, node in enumerate(nodes)}[self.name]
        site_nodes = [index for index, node in enumerate(nodes) if node.site == nodes[self.index].site]
        self._site_position, self._site_nodes = site_nodes.index(self.index), site_nodes
        self.site_edges = [index for index in site_nodes if nodes[index].role == "edge" and not nodes[index].is_removed]
        self.channel_indexes = {
            channel.name: index for index, channel in enumerate(self.directory.channels) if not channel.is_removed
        }

    def _apply_site_update(self, update: SiteUpdate) -> None:
        if update.local_trees is not None:
            self._local_trees = array("H", update.local_trees)
        if update.channels is None:
            self._routes = array("H", update.routes)
            return
        # One route is one 64-bit word.
        routes = memoryview(self._routes).cast("B").cast("Q")
        for channel, route in zip(array("H", update.channels), array("Q", update.routes), strict=True):
            routes[channel] = route
