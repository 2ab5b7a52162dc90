"""Conversion between the planner's parent matrix and the routes and local trees of a `Plan`."""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import BACKUP_SOURCE, BACKUP_TREE, INGRESS, NO_NODE, PRIMARY_SOURCE, PRIMARY_TREE
from relaytree.model.plan import Plan
from relaytree.planning.state import Indexes, State, entry_kernel, to_int

Matrix = NDArray[np.uint16]

# A site's table is rebuilt when it has grown to twice its used rows plus this many.
_MAX_UNUSED_TREE_COUNT = 64


@entry_kernel
def _find_local_trees(
    parents: Matrix,
    rows: Indexes,
    site_nodes: Indexes,
    is_site_edge: NDArray[np.bool_],
    trees: Matrix,
    hashes: NDArray[np.uint64],
    tree_count: int,
    routes: Matrix,
) -> int:
    """Write the (tree, source) of each of `rows`, append missing trees, and return the new number of trees."""
    hashed_count = 0
    for position in range(len(rows)):
        row, source, is_routed = parents[rows[position]], NO_NODE, False
        for column in range(len(site_nodes)):
            parent = to_int(row[site_nodes[column]])
            if parent < INGRESS and not is_site_edge[parent]:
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
        routes[position, 0], routes[position, 1] = tree if is_routed else NO_NODE, source
    return tree_count


def encode_routes(state: State, base: Plan, channels: Indexes) -> tuple[Matrix, tuple[Matrix, ...]]:
    """Return the routes and local trees of `base`, which has the same topology, with those of `channels` replaced."""
    if len(channels) == 0:
        return base.routes, base.local_trees
    routes, local_trees = base.routes.copy(), []
    backup_parents = state.nodes["local_backup"].astype(np.uint16)[None]
    node_sites, is_edge = state.nodes["site"].copy(), state.nodes["is_edge"].copy()
    backup_sources = state.backup_sources[channels].T
    site_routes, backup_route = np.empty((len(channels), 2), np.uint16), np.empty((1, 2), np.uint16)
    for site, old_trees in enumerate(base.local_trees):
        is_in_site = node_sites == site
        site_nodes, is_site_edge = np.flatnonzero(is_in_site).astype(np.int32), is_in_site & is_edge
        trees = np.empty((len(old_trees) + len(channels) + 2, len(site_nodes)), np.uint16)
        trees[: len(old_trees)] = old_trees
        table = (site_nodes, is_site_edge, trees, np.empty(len(trees), np.uint64))
        tree_count = _find_local_trees(backup_parents, np.zeros(1, np.int32), *table, len(old_trees), backup_route)
        tree_count = _find_local_trees(state.parents, channels, *table, tree_count, site_routes)
        routes[site, channels, PRIMARY_TREE : PRIMARY_SOURCE + 1] = site_routes
        routes[site, channels, BACKUP_TREE] = np.where(backup_sources[site] == NO_NODE, NO_NODE, backup_route[0, 0])
        routes[site, channels, BACKUP_SOURCE] = backup_sources[site]
        is_extended = tree_count > len(old_trees)
        local_trees.append(_remove_unused_trees(routes[site], trees[:tree_count]) if is_extended else old_trees)
    return routes, tuple(local_trees)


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
