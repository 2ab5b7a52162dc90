"""Conversion between the planner's parent matrix and the routes and local trees of a `Plan`."""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import BACKUP_SOURCE, BACKUP_TREE, INGRESS, NO_NODE, PRIMARY_SOURCE, PRIMARY_TREE
from relaytree.model.plan import Plan, write_parents
from relaytree.planning.jit.parallel import copy_array, map_batches
from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.tables.state import ENCODED, NO_INDEX, STALE, Indexes, State, entry_kernel, to_int

Matrix = NDArray[np.uint16]

# A site's table is rebuilt when it has grown to twice its used rows plus this many.
_MAX_UNUSED_TREE_COUNT = 64
_COMPACTION_INTERVAL = 16  # That is tested whenever the table has grown by this many rows.
_PARENTS_PER_CACHE_LINE, _PREFETCH_DISTANCE = 32, 8
# With fewer changed channels, a site's time is spent in the interpreter, and threads only contend for its lock.
_MIN_PARALLEL_CHANNEL_COUNT = 1000
_CHANNELS_PER_BLOCK = 4000


@entry_kernel
def _find_local_trees(
    parents: Matrix,
    rows: Indexes,
    site_nodes: Indexes,
    edge_sites: Indexes,
    site: int,
    trees: Matrix,
    hashes: NDArray[np.uint64],
    tree_count: int,
    routes: Matrix,
) -> int:
    """Write the primary route of each of `rows`, append missing trees, and return the new number of trees."""
    hashed_count = 0
    for position in range(len(rows)):
        row, source, is_routed = parents[rows[position]], NO_NODE, False
        for column in range(0, len(site_nodes), _PARENTS_PER_CACHE_LINE):
            prefetch(parents[rows[min(position + _PREFETCH_DISTANCE, len(rows) - 1)]], site_nodes[column])
        for column in range(len(site_nodes)):
            parent = to_int(row[site_nodes[column]])
            if parent < INGRESS and edge_sites[parent] != site:
                source, parent = parent, INGRESS
            trees[tree_count, column] = parent
            is_routed |= parent != NO_NODE
        hashed_count = min(hashed_count, tree_count)
        while hashed_count <= tree_count:
            value = np.uint64(0)
            for column in range(len(site_nodes)):
                value = (value + np.uint64(trees[hashed_count, column])) * np.uint64(0x9E3779B97F4A7C15)
                value ^= value >> np.uint64(32)
            hashes[hashed_count], hashed_count = value, hashed_count + 1
        tree = 0
        while hashes[tree] != hashes[tree_count]:
            tree += 1
        tree_count += is_routed and tree == tree_count
        route = routes[rows[position]]
        route[PRIMARY_TREE], route[PRIMARY_SOURCE] = tree if is_routed else NO_NODE, source
    return tree_count


@entry_kernel
def _write_backup_routes(backup_sources: Matrix, site: int, channels: Indexes, tree: int, routes: Matrix) -> None:
    for channel in channels:
        source = backup_sources[channel, site]
        routes[channel, BACKUP_TREE], routes[channel, BACKUP_SOURCE] = NO_NODE if source == NO_NODE else tree, source


def encode_routes(state: State, base: Plan, channels: Indexes) -> tuple[Matrix, tuple[Matrix, ...]]:
    """Return the routes and local trees of `base`, which has the same topology, with the changes of `channels`."""
    if len(channels) == 0:
        return base.routes, base.local_trees
    routes, local_trees = copy_array(base.routes), list(base.local_trees)
    backup_parents = state.nodes["local_backup"].astype(np.uint16)[None]
    edge_sites = np.where(state.nodes["is_edge"], state.nodes["site"], np.int32(NO_INDEX))
    sorted_nodes = np.argsort(state.nodes["site"], kind="stable").astype(np.int32)
    offsets = np.searchsorted(state.nodes["site"][sorted_nodes], np.arange(len(local_trees) + 1)).tolist()
    route_states = state.route_states[channels]
    is_changed = (route_states != ENCODED).T.copy()
    state.route_states[channels] = np.where(route_states == STALE, route_states, np.uint8(ENCODED))

    def encode_sites(sites: NDArray[np.int64]) -> None:
        for site in sites.tolist():
            rows = channels[is_changed[site]]
            if len(rows) == 0:
                continue
            old_trees, site_nodes = base.local_trees[site], sorted_nodes[offsets[site] : offsets[site + 1]]
            trees = np.empty((len(old_trees) + len(rows) + 2, len(site_nodes)), np.uint16)
            trees[: len(old_trees)] = old_trees
            table = (site_nodes, edge_sites, site, trees, np.empty(len(trees), np.uint64))
            backup_route, first_row = np.empty((1, 2), np.uint16), np.zeros(1, np.int32)
            tree_count = _find_local_trees(backup_parents, first_row, *table, len(old_trees), backup_route)
            tree_count = _find_local_trees(state.parents, rows, *table, tree_count, routes[site])
            _write_backup_routes(state.backup_sources, site, rows, backup_route[0, 0], routes[site])
            if tree_count // _COMPACTION_INTERVAL > len(old_trees) // _COMPACTION_INTERVAL:
                local_trees[site] = _remove_unused_trees(routes[site], trees[:tree_count])
            elif tree_count > len(old_trees):
                local_trees[site] = trees[:tree_count].copy()

    is_parallel = np.count_nonzero(is_changed) >= _MIN_PARALLEL_CHANNEL_COUNT * len(local_trees)
    map_batches(encode_sites, len(local_trees), 1 if is_parallel else len(local_trees) + 1)
    return routes, tuple(local_trees)


def decode_routes(plan: Plan, parents: Matrix) -> None:
    """Write the primary parents of `plan` to `parents`, which may have more channels and nodes."""
    channel_count = len(plan.topology.channels)

    def decode_blocks(blocks: NDArray[np.int64]) -> None:
        for start in blocks * _CHANNELS_PER_BLOCK:
            end = min(start + _CHANNELS_PER_BLOCK, channel_count)
            write_parents(plan, np.arange(start, end), parents[start:end])

    map_batches(decode_blocks, -(-channel_count // _CHANNELS_PER_BLOCK), 1)


def _remove_unused_trees(site_routes: Matrix, trees: Matrix) -> Matrix:
    """Return a copy of `trees`, compacted if most rows are unused; renumbers `site_routes` in place."""
    if len(trees) <= _MAX_UNUSED_TREE_COUNT:
        return trees.copy()
    tree_indexes = site_routes[:, PRIMARY_TREE::BACKUP_TREE]
    is_used = np.zeros(NO_NODE + 1, np.bool_)
    is_used[tree_indexes] = True
    used_trees = np.flatnonzero(is_used[: len(trees)])
    if len(trees) <= 2 * len(used_trees) + _MAX_UNUSED_TREE_COUNT:
        return trees.copy()
    new_indexes = np.full(NO_NODE + 1, NO_NODE, np.uint16)
    new_indexes[used_trees] = np.arange(len(used_trees))
    tree_indexes[:] = new_indexes[tree_indexes]
    compacted_trees: Matrix = trees[used_trees]
    return compacted_trees
