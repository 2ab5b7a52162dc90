"""Finds the trunks of a standby tree whose reverse carries primary traffic to the same sites. A cut affects both."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.steiner.graph import NO_ARC, Floats, Graph, Tree

_MIN_SHARE = 0.1


def select_subtree(parents: NDArray[Any], site: int) -> NDArray[np.bool_]:
    """Return whether each site is `site` or below it. A site without a parent has `len(parents)`."""
    is_below = np.arange(len(parents) + 1) == site
    while (is_new := is_below[parents] & ~is_below[:-1]).any():
        is_below[:-1] |= is_new
    return np.asarray(is_below[:-1])


def find_opposed_trunks(graph: Graph, tree: Tree, primary_shares: Floats) -> list[int]:
    """Return those trunks of `tree`. `primary_shares` has each trunk's share of what its target receives."""
    sources, targets, reverse_trunks = (graph.arcs[field] for field in ("source", "target", "reverse"))
    primary_parents, parents = np.full(graph.site_count, graph.site_count), np.append(sources, graph.site_count)[tree]
    used_trunks = np.flatnonzero(primary_shares)
    used_trunks = used_trunks[np.argsort(primary_shares[used_trunks])]
    primary_parents[targets[used_trunks]] = sources[used_trunks]
    trunks = tree[tree != NO_ARC]
    trunks = trunks[np.append(primary_shares, 0)[reverse_trunks[trunks]] > _MIN_SHARE]
    return [
        trunk
        for trunk in trunks.tolist()
        if (select_subtree(parents, targets[trunk]) & select_subtree(primary_parents, sources[trunk])).any()
    ]
