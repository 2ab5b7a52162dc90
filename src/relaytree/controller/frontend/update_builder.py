"""Turns the saved plan and its recent deltas into each node's `NodeUpdate`."""

from collections import deque
from dataclasses import dataclass
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from relaytree.model.control_messages import MAX_BROADCAST_NODE_COUNT
from relaytree.model.neighbors import NeighborTable
from relaytree.model.node_plan import (
    INGRESS,
    NO_NODE,
    PRIMARY_SOURCE,
    PRIMARY_TREE,
    Directory,
    NodeUpdate,
    SiteUpdate,
    compress_site_update,
    encode_directory,
)
from relaytree.model.plan import Plan, compute_parents, compute_table_keys, select_used_parents, sort_distinct
from relaytree.model.plan_delta import PlanDelta, apply_delta, get_changed_keys, select_rows, view_route_words
from relaytree.model.refusal import Refusal, Resource, describe_refusal
from relaytree.model.topology import Node, NodeRole

# A node that is more epochs behind than this receives a snapshot.
MAX_HISTORY_LENGTH = 64
_MIN_COMPRESSED_ROUTE_BYTES = 8 << 10


class _LinkKeys:
    """Keys of links, grouped by the node at either end."""

    __slots__ = ("_keys", "_offsets", "nodes")

    def __init__(self, keys: NDArray[np.uint32], node_count: int) -> None:
        ends = keys.view(np.uint16)
        counts = np.bincount(ends, minlength=node_count)
        self.nodes = np.flatnonzero(counts)
        self._keys = keys.take(ends.argsort(kind="stable") // 2).data
        self._offsets = np.append(0, counts.cumsum()).data

    def get_keys(self, node: int) -> memoryview:
        return self._keys[self._offsets[node] : self._offsets[node + 1]]


@dataclass(frozen=True)
class _ChangedKeys:
    """What one delta changed, without the values."""

    site_channels: dict[int, bytes | None]  # As in SiteUpdate.channels.
    local_tree_sites: frozenset[int]
    link_keys: _LinkKeys
    refusal_keys: NDArray[np.uint32]
    descriptor_channels: tuple[int, ...]
    viewer_edge_sites: tuple[int, ...]
    reassigned_channels: tuple[int, ...]


class UpdateBuilder:
    """Holds the latest saved plan. Work that a site's nodes share is done once for each base epoch."""

    def __init__(self, snapshot: PlanDelta, epoch_hash: str) -> None:
        self.plan = apply_delta(None, snapshot)
        self.epoch_hash = epoch_hash
        self._history: deque[_ChangedKeys] = deque(maxlen=MAX_HISTORY_LENGTH)
        self._hashes = deque([epoch_hash], maxlen=MAX_HISTORY_LENGTH + 1)  # Of consecutive epochs, the latest first.
        self._changes_by_base: dict[int | None, _Changes] = {}
        self._event_targets, self._link_keys = _EventTargets(self.plan), compute_table_keys(self.plan.links)
        self._confirming_nodes: frozenset[int] | None = None  # As in the latest `PlanDelta`.
        # Of the result of the latest `apply_delta`: the nodes whose changes must not wait. None: all of them.
        self.urgent_nodes: set[int] | None = None
        self._load_topology()

    def apply_delta(self, delta: PlanDelta, epoch_hash: str) -> set[int]:
        """Advance to `delta.epoch`; return the nodes that it affects."""
        previous_confirming_nodes, self.urgent_nodes = self._confirming_nodes, None
        self._confirming_nodes = None if delta.confirming_nodes is None else frozenset(delta.confirming_nodes)
        self.plan = apply_delta(self.plan, delta, overwrite_routes=True)
        self.epoch_hash = epoch_hash
        self._changes_by_base.clear()
        self._event_targets, self._link_keys = _EventTargets(self.plan), compute_table_keys(self.plan.links)
        if delta.is_snapshot:
            self._hashes.clear()
        self._hashes.appendleft(epoch_hash)
        if delta.is_snapshot:
            self._history.clear()
            self._load_topology()
            return set(range(len(self.plan.topology.nodes)))
        keys = _ChangedKeys(
            site_channels={site: update.channels for site, update in delta.sites.items()},
            local_tree_sites=frozenset(site for site, update in delta.sites.items() if update.local_trees is not None),
            link_keys=_LinkKeys(get_changed_keys(self.plan.links, delta.links), len(self.plan.topology.nodes)),
            refusal_keys=get_changed_keys(self.plan.refusals, delta.refusals),
            descriptor_channels=tuple(delta.descriptors),
            viewer_edge_sites=tuple(delta.viewer_edges),
            reassigned_channels=tuple(delta.origin_assignments),
        )
        self._history.append(keys)
        if delta.origin_assignments or delta.directives is not None:
            return set(range(len(self.plan.topology.nodes)))
        nodes = set((keys.refusal_keys >> 16).tolist()).union(*map(self._site_nodes.__getitem__, delta.viewer_edges))
        if delta.urgent_nodes is not None:
            self.urgent_nodes = nodes.union(delta.urgent_nodes, delta.confirming_nodes or ())
        if self._confirming_nodes is not None and previous_confirming_nodes is not None:
            nodes |= self._confirming_nodes - previous_confirming_nodes  # They may have deferred a confirmation.
        nodes.update(keys.link_keys.nodes.tolist())
        if delta.rerouted_nodes is None or len(self.plan.topology.nodes) <= MAX_BROADCAST_NODE_COUNT:
            return nodes.union(*map(self._site_nodes.__getitem__, delta.sites))
        return nodes.union(delta.rerouted_nodes)

    def list_path(self, channel: int, node: int) -> list[int]:
        """Return the nodes of the primary route of `channel`, from its origin to `node`."""
        plan, path = self.plan, list[int]()
        while node < len(plan.topology.nodes) and channel < len(plan.topology.channels) and node not in path:
            path.append(node)
            site = plan.topology.nodes[node].site
            tree, source = plan.routes[site, channel, [PRIMARY_TREE, PRIMARY_SOURCE]].tolist()
            node = NO_NODE if tree == NO_NODE else int(plan.local_trees[site][tree, self._site_nodes[site].index(node)])
            node = source if node == INGRESS else node
        return path[::-1]

    def has_recent_epoch(self, epoch: int, epoch_hash: str) -> bool:
        """Return whether the plan is known to descend from `epoch` with `epoch_hash`."""
        index = self.plan.epoch - epoch
        return 0 <= index < len(self._hashes) and self._hashes[index] == epoch_hash

    def has_directory(self, epoch: int) -> bool:
        """Return whether a node that holds `epoch` is known to have the plan's node and channel indexes."""
        return epoch >= self._directory_epoch

    def create_exclusion(self, name: str, role: NodeRole) -> NodeUpdate:
        """Return a snapshot without channels or links, for a running node that only a lost epoch had."""
        directory = encode_directory(Directory((Node(name, 0, role, 0.0, is_removed=True),), ()))
        credentials = self.plan.directives.credentials
        return NodeUpdate(self.plan.epoch, self.epoch_hash, None, directory, is_drained=True, credentials=credentials)

    def create_update(self, node: int, base_epoch: int | None) -> NodeUpdate:
        """Return an update for a node that holds `base_epoch`. It is also valid for any later epoch of the node."""
        plan = self.plan
        has_directory = base_epoch is not None and self.has_directory(base_epoch)
        if base_epoch is not None and plan.epoch - base_epoch > len(self._history):
            base_epoch = None
        changes = self._changes_by_base.get(base_epoch)
        if changes is None:
            history = None if base_epoch is None else list(islice(reversed(self._history), plan.epoch - base_epoch))
            changes = self._changes_by_base[base_epoch] = _Changes(plan, self._link_keys, history)
        site = plan.topology.nodes[node].site
        compressed_site = changes.get_compressed_site_update(site)
        return NodeUpdate(
            epoch=plan.epoch,
            epoch_hash=self.epoch_hash,
            base_epoch=base_epoch,
            directory=None if has_directory else self._directory,
            neighbors=None if has_directory else self._neighbor_table.select_neighbors(node),
            site=None if compressed_site else changes.get_site_update(site),
            compressed_site=compressed_site,
            links=changes.get_links(node),
            descriptors=changes.descriptors,
            viewer_edges=changes.viewer_edges.get(site),
            origin_assignments=changes.origin_assignments,
            refusals=changes.describe_refusals(node),
            preempted_channels=changes.list_preempted_channels(node),
            credentials=plan.directives.credentials,
            origin_start=plan.origin_starts.get(node),
            is_drained=node in plan.directives.drained_nodes,
            is_origin_closed=node in plan.directives.closed_origins,
            transferred_channels=plan.directives.transferred_channels,
            event_channels=changes.event_channels,
            event_targets=self._event_targets.get_targets(node),
            is_topology_changing=plan.directives.capacity_change is not None,
            may_defer_confirmations=self._confirming_nodes is not None and node not in self._confirming_nodes,
        )

    def _load_topology(self) -> None:
        topology = self.plan.topology
        self.node_indexes = {node.name: index for index, node in enumerate(topology.nodes) if not node.is_removed}
        self._site_nodes = topology.group_nodes_by_site()
        self._neighbor_table = NeighborTable(topology)
        self._directory = encode_directory(Directory(topology.nodes, topology.channels))
        # Also for an equal directory: a node may hold another one, from an epoch that the snapshot skipped.
        self._directory_epoch = self.plan.epoch


class _EventTargets:
    """The branches to the confirmed edges of events. Other joins of their channels could take another event's rate."""

    def __init__(self, plan: Plan) -> None:
        edges_by_channel: dict[int, set[int]] = {}
        for event in plan.directives.events if plan.directives.are_events_early else ():
            edges_by_channel.setdefault(event.channel, set()).update(event.list_confirmed_edges())
        self._channels: list[int] = []  # Without those whose events have every edge.
        self._targets: dict[tuple[int, int], list[int]] = {}  # By (parent, channel).
        if len(edges_by_channel) < 2:
            return
        all_edges = {
            index for index, node in enumerate(plan.topology.nodes) if node.role == "edge" and not node.is_removed
        }
        self._channels = [channel for channel, edges in edges_by_channel.items() if not all_edges <= edges]
        pairs = [(row, edge) for row, channel in enumerate(self._channels) for edge in edges_by_channel[channel]]
        rows, edges = np.array(pairs, np.intp).reshape(-1, 2).T
        parents = select_used_parents(compute_parents(plan, np.array(self._channels, np.intp)), rows, edges)
        for row, target in np.argwhere(parents != NO_NODE).tolist():
            self._targets.setdefault((int(parents[row, target]), self._channels[row]), []).append(target)

    def get_targets(self, node: int) -> dict[int, tuple[int, ...]]:
        return {channel: tuple(self._targets.get((node, channel), ())) for channel in self._channels}


class _Changes:
    """The current values of every key in `history`, grouped by node; the whole plan if `history` is None."""

    def __init__(self, plan: Plan, plan_link_keys: NDArray[np.uint32], history: list[_ChangedKeys] | None) -> None:
        self._plan, self._plan_link_keys, self._history = plan, plan_link_keys, history
        self._route_words = view_route_words(plan.routes)
        self.event_channels = tuple({event.channel for event in plan.directives.events})
        self._site_updates: dict[int, SiteUpdate | None] = {}
        self._compressed_site_updates: dict[int, bytes | None] = {}
        if history is None:
            self._link_keys, self._refusals = [_LinkKeys(plan_link_keys, len(plan.topology.nodes))], plan.refusals
            self._is_refused = np.ones(len(plan.refusals), np.bool_)
            self.descriptors, self.origin_assignments = plan.descriptors, plan.origin_assignments
        else:
            self._link_keys = [keys.link_keys for keys in history]
            refusal_keys = sort_distinct(np.concatenate([keys.refusal_keys for keys in history]))
            refusals = plan.refusals if len(refusal_keys) else plan.refusals[:0]
            self._refusals, self._is_refused = select_rows(refusals, refusal_keys)
            self.descriptors = {
                channel: plan.descriptors[channel] for keys in history for channel in keys.descriptor_channels
            }
            self.origin_assignments = {
                channel: plan.origin_assignments[channel] for keys in history for channel in keys.reassigned_channels
            }
        sites = plan.viewer_edges if history is None else [site for keys in history for site in keys.viewer_edge_sites]
        self.viewer_edges = {site: plan.viewer_edges[site] for site in sites}
        self._refusal_offsets = np.searchsorted(self._refusals["edge"], np.arange(len(plan.topology.nodes) + 1)).data

    def get_links(self, node: int) -> bytes:
        if not (data := b"".join([each.get_keys(node) for each in self._link_keys])):
            return b""
        keys = np.frombuffer(data, np.uint32)
        if len(self._link_keys) > 1:
            keys = sort_distinct(keys)
        return select_rows(self._plan.links, keys, self._plan_link_keys)[0].tobytes()

    def describe_refusals(self, node: int) -> dict[int, Refusal | None]:
        start, end = self._refusal_offsets[node : node + 2]
        if start == end:
            return {}
        return {
            row[1]: describe_refusal(self._plan.topology, *row) if is_refused else None
            for row, is_refused in zip(self._refusals[start:end].tolist(), self._is_refused[start:end], strict=True)
        }

    def list_preempted_channels(self, node: int) -> tuple[int, ...]:
        start, end = self._refusal_offsets[node : node + 2]
        rows = self._refusals[start:end].tolist() if start < end else ()
        return tuple(channel for _, channel, resource, *_ in rows if resource >= Resource.PREEMPTED_TRUNK)

    def get_site_update(self, site: int) -> SiteUpdate | None:
        if site not in self._site_updates:
            self._site_updates[site] = self._create_site_update(site)
        return self._site_updates[site]

    def get_compressed_site_update(self, site: int) -> bytes | None:
        """Return None if the update is too small to gain from compression."""
        if site not in self._compressed_site_updates:
            self._compressed_site_updates[site] = None
            if (update := self.get_site_update(site)) and len(update.routes) >= _MIN_COMPRESSED_ROUTE_BYTES:
                self._compressed_site_updates[site] = compress_site_update(update)
                del self._site_updates[site]
        return self._compressed_site_updates[site]

    def _create_site_update(self, site: int) -> SiteUpdate | None:
        words, local_trees = self._route_words[site], self._plan.local_trees[site]
        if self._history is None:
            return SiteUpdate(None, words.tobytes(), local_trees.tobytes())
        changes = [keys.site_channels[site] for keys in self._history if site in keys.site_channels]
        if not changes:
            return None
        has_new_trees = any(site in keys.local_tree_sites for keys in self._history)
        encoded_trees = local_trees.tobytes() if has_new_trees else None
        if None in changes:
            return SiteUpdate(None, words.tobytes(), encoded_trees)
        channels = sort_distinct(np.frombuffer(b"".join(filter(None, changes)), np.uint16))
        return SiteUpdate(channels.tobytes(), words.take(channels).tobytes(), encoded_trees)
