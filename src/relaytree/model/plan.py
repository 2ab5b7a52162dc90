"""The plan of a whole cluster. `node_plan` defines routes, local trees and links."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.directives import Directives
from relaytree.model.node_plan import BACKUP_TREE, INGRESS, NO_NODE, PRIMARY_TREE, ROUTE_FIELD_COUNT, Link, OriginStart
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.sizing import Descriptor, compute_declared_descriptor
from relaytree.model.topology import Topology

# A table is a structured array that is sorted by its first two fields, which are its key.
Table = NDArray[Any]
LINK_DTYPE = np.dtype(list(zip(Link._fields, ["<u2", "<u2", "<u4", "<u4", "<u4", "<f4", "<f4"], strict=True)))
REFUSAL_DTYPE = np.dtype(
    [
        ("edge", "<u2"),
        ("channel", "<u2"),
        ("resource", "u1"),  # A refusal.Resource.
        ("resource_index", "<u4"),
        ("required", "<f4"),
        ("available", "<f4"),
    ]
)
# `term_end_time_s` is the Unix time before which the lease cannot fall.
LEASE_DTYPE = np.dtype(
    [("source_site", "<u2"), ("target_site", "<u2"), ("leased_kbps", "<f8"), ("term_end_time_s", "<f8")]
)
VIEWER_EDGE_DTYPE = np.dtype([("channel", "<u2"), ("edge", "<u2")])
_CHANNELS_PER_BATCH = 1000
_MIN_FILTERED_KEY_COUNT, _HASH_MULTIPLIER = 4096, np.uint64(0x9E3779B97F4A7C15)  # 2 ** 64 over the golden ratio.


@dataclass(frozen=True, eq=False)
class Plan:
    """The content of one epoch. Its arrays are never modified, so successive plans may share them."""

    epoch: int
    topology: Topology
    routes: NDArray[np.uint16]  # [site, channel, ROUTE_FIELD_COUNT]
    local_trees: tuple[NDArray[np.uint16], ...]  # By site: [tree, position of the node in the site]
    links: Table  # LINK_DTYPE; every row has reserved_kbps > 0.
    refusals: Table  # REFUSAL_DTYPE
    descriptors: dict[int, Descriptor] = field(default_factory=dict)  # Replace the declared ones; never deleted.
    origin_starts: dict[int, OriginStart] = field(default_factory=dict)
    lost_nodes: frozenset[int] = frozenset()
    lost_trunks: frozenset[tuple[int, int]] = frozenset()  # (source_site, target_site)
    directives: Directives = field(default_factory=Directives)
    # Opaque to all but the planning package: what a new leader requires to continue from this plan without churn.
    planner_state: bytes = b""
    origin_assignments: dict[int, OriginAssignment] = field(default_factory=dict)  # By channel; never deleted.

    def get_active_origin(self, channel: int) -> int:
        assignment = self.origin_assignments.get(channel)
        return self.topology.channels[channel].origin if assignment is None else assignment.node

    # By site, never deleted: a table of the edges for the steered viewers of each channel that outgrows its home edge.
    viewer_edges: dict[int, bytes] = field(default_factory=dict)
    # LEASE_DTYPE; every row has leased_kbps > 0, which includes the trunk's commitment.
    leases: Table = field(default_factory=lambda: np.empty(0, LEASE_DTYPE))

    def get_descriptor(self, channel: int) -> Descriptor:
        return self.descriptors.get(channel) or compute_declared_descriptor(self.topology.channels[channel])


def create_empty_plan(topology: Topology) -> Plan:
    """Return epoch 0, which has no route and no link and is never saved."""
    return Plan(
        epoch=0,
        topology=topology,
        routes=np.full((len(topology.sites), len(topology.channels), ROUTE_FIELD_COUNT), NO_NODE, np.uint16),
        local_trees=tuple(np.empty((0, len(nodes)), np.uint16) for nodes in topology.group_nodes_by_site()),
        links=np.empty(0, LINK_DTYPE),
        refusals=np.empty(0, REFUSAL_DTYPE),
    )


def compute_table_keys(table: Table) -> NDArray[np.uint32]:
    first_field, second_field = (table.dtype.names or ())[:2]
    return compute_pair_keys(table[first_field], table[second_field])


def compute_pair_keys(first_indexes: NDArray[Any], second_indexes: NDArray[Any]) -> NDArray[np.uint32]:
    """Return the keys of the table rows whose first two fields have these values."""
    keys: NDArray[np.uint32] = first_indexes.astype(np.uint32) << 16 | second_indexes.astype(np.uint32, copy=False)
    return keys


def find_keys(sorted_keys: NDArray[np.uint32], keys: NDArray[np.uint32]) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the insertion position of each of `keys`, and whether `sorted_keys` has the key there."""
    positions = np.searchsorted(sorted_keys, keys)
    is_present = positions < len(sorted_keys)
    is_present[is_present] = sorted_keys[positions[is_present]] == keys[is_present]
    return positions, is_present


def sort_distinct(values: NDArray[Any]) -> NDArray[Any]:
    """Return `np.unique(values)`, whose hash table takes 60 times as long on 20,000 keys."""
    values = np.sort(values)
    is_last = np.empty(len(values), np.bool_)
    is_last[:-1], is_last[-1:] = values[1:] != values[:-1], True
    return values.compress(is_last)


def check_members(values: NDArray[Any], members: NDArray[Any]) -> NDArray[np.bool_]:
    """Return `np.isin(values, members)` of integers, without the same hash table.

    The smaller array filters the larger one first, because sorting or searching a million keys takes 0.1 s.
    """
    if len(members) > max(_MIN_FILTERED_KEY_COUNT, 2 * len(values)):
        members = members[_find_candidates(members, values)]
    elif len(values) > _MIN_FILTERED_KEY_COUNT:
        is_member, rows = np.zeros(len(values), np.bool_), _find_candidates(values, members)
        is_member[rows] = find_keys(np.sort(members), values[rows])[1]
        return is_member
    return find_keys(np.sort(members), values)[1]


def _find_candidates(values: NDArray[Any], members: NDArray[Any]) -> NDArray[np.intp]:
    """Return the indexes of the `values` that are `members`, and of up to about an eighth of the others."""
    bit_count = (8 * len(members) + 1).bit_length()

    def compute_hashes(keys: NDArray[Any]) -> NDArray[np.int64]:
        hashes = keys.astype(np.uint64)
        hashes *= _HASH_MULTIPLIER
        hashes >>= np.uint64(64 - bit_count)
        return hashes.view(np.int64)

    has_member = np.zeros(1 << bit_count, np.bool_)
    has_member[compute_hashes(members)] = True
    return np.flatnonzero(has_member.take(compute_hashes(values)))


def compute_parents(plan: Plan, channels: NDArray[Any], is_backup: bool = False) -> NDArray[np.uint16]:
    """Return the matrix [position in `channels`, node] of parents in one plane; see `NodePlan.get_parents`."""
    parents = np.full((len(channels), len(plan.topology.nodes)), NO_NODE, np.uint16)
    write_parents(plan, channels, parents, is_backup)
    return parents


def write_parents(plan: Plan, channels: NDArray[Any], parents: NDArray[np.uint16], is_backup: bool = False) -> None:
    """Write the result of `compute_parents` to `parents`, which is filled with NO_NODE."""
    for site, nodes in enumerate(plan.topology.group_nodes_by_site()):
        trees, sources = plan.routes[site, channels, 2 * is_backup : 2 * is_backup + 2].T
        if nodes and len(plan.local_trees[site]):
            entries = plan.local_trees[site].take(trees, axis=0, mode="clip")
            entries = np.where(entries == INGRESS, sources[:, None], entries)
            entries[trees == NO_NODE] = NO_NODE
            # A slice is ten times faster than a list of columns.
            parents[:, slice(nodes[0], nodes[-1] + 1) if nodes[-1] - nodes[0] < len(nodes) else nodes] = entries


def compute_home_edges(plan: Plan, site: int) -> NDArray[np.uint16]:
    """Return the home edges (row 0) and standbys of `site` by channel; see `NodePlan.list_viewer_edges`."""
    nodes = [(index, node.role == "edge") for index, node in enumerate(plan.topology.nodes) if node.site == site]
    edges = np.array([*(index if is_edge else NO_NODE for index, is_edge in nodes), NO_NODE], np.uint16)
    # The last row stands for no tree, and the last column for no edge.
    is_ingress = np.pad(plan.local_trees[site] == INGRESS, (0, 1)) & (edges != NO_NODE)
    first_edges, second_edges = np.sort(np.where(is_ingress, edges, NO_NODE))[:, [0, min(len(nodes), 1)]].T
    primary_trees, backup_trees = plan.routes[site][:, [PRIMARY_TREE, BACKUP_TREE]].clip(max=len(is_ingress) - 1).T
    homes, others, standbys = first_edges[primary_trees], second_edges[primary_trees], first_edges[backup_trees]
    return np.stack([np.where((homes == standbys) & (others != NO_NODE), others, homes), standbys])


def find_refused_pairs(plan: Plan, channels: NDArray[Any], edges: NDArray[Any]) -> NDArray[np.bool_]:
    """Return whether `plan` refuses each (channel, edge) pair."""
    return np.isin(compute_pair_keys(edges, channels), compute_table_keys(plan.refusals))


def iterate_used_parents(
    plan: Plan, channels: NDArray[Any], edges: NDArray[Any]
) -> Iterator[tuple[int, NDArray[np.uint16]]]:
    """Yield the first channel and the primary parents of each batch, with NO_NODE off the paths to the given pairs."""
    channel_count = len(plan.topology.channels)
    for start in range(0, channel_count, _CHANNELS_PER_BATCH):
        stop = min(start + _CHANNELS_PER_BATCH, channel_count)
        parents, is_in_batch = compute_parents(plan, np.arange(start, stop)), (channels >= start) & (channels < stop)
        yield start, select_used_parents(parents, channels[is_in_batch] - start, edges[is_in_batch])


def select_used_parents(parents: NDArray[np.uint16], rows: NDArray[Any], nodes: NDArray[Any]) -> NDArray[np.uint16]:
    """Return `parents` with NO_NODE off the paths to the (row, node) pairs."""
    is_used = np.zeros(parents.shape, np.bool_)
    while len(rows):
        is_used[rows, nodes] = True
        nodes = parents[rows, nodes]
        rows, nodes = rows[nodes != NO_NODE], nodes[nodes != NO_NODE]
        is_new = ~is_used[rows, nodes]
        rows, nodes = rows[is_new], nodes[is_new]
    return np.where(is_used, parents, NO_NODE)
