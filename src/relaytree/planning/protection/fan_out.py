"""Moves subtrees of the standby trees away from main standbys whose egress cannot hold the spare of their trunks."""

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.protection.reverse_trunks import select_subtree
from relaytree.planning.steiner.graph import Floats, Graph, Tree, compute_arrivals_ms

# Protection precedes the speed of a repair, so a tree may exceed its bound by this factor, at this cost factor.
_BOUND_FACTOR, _LATE_COST_FACTOR = 1.3, 4.0
MAX_BOUND_FACTOR = 1.45  # For a subtree that would otherwise be unprotected.
_USED_TRUNK_FACTOR = 0.7


class FanOutLimiter:
    def __init__(
        self, graph: Graph, roots: NDArray[np.int32], bounds_ms: Floats, costs: Floats, is_closed: NDArray[np.bool_]
    ) -> None:
        """`bounds_ms` and the rows of `costs`, which replace the costs of `graph`, are by root.

        No subtree moves to a trunk with `is_closed`, until `set_shortage` replaces it.
        """
        self._graph, self._roots, self._bounds_ms, self._costs = graph, roots, bounds_ms, costs
        self._sources = np.append(graph.arcs["source"], graph.site_count)  # NO_ARC has a site of its own.
        self._short_trunks, self._is_closed = np.zeros(0, np.int32), is_closed
        self._margins_kbps = np.full(graph.site_count, np.inf)

    def set_shortage(self, short_trunks: NDArray[np.int32], is_closed: NDArray[np.bool_], margins_kbps: Floats) -> None:
        """Make `limit_fan_out` move the subtrees below `short_trunks` too, and none to a trunk with `is_closed`.

        A site that exceeds its budget by more than `margins_kbps` may then use the margins of other sites.
        """
        self._short_trunks, self._is_closed, self._margins_kbps = short_trunks, is_closed, margins_kbps

    def limit_fan_out(
        self, trees: Tree, spare_kbps: Floats, moved_kbps: Floats, budgets_kbps: Floats
    ) -> tuple[NDArray[np.bool_], Floats]:
        """Change `trees` until each site's trunks fit its budget, or have no alternative.

        `spare_kbps[root, site]` is the tree's share of the spare of the trunk into the site, and `moved_kbps` its spare
        on a trunk of its own. Returns whether each site was above its budget, and the rest of each budget.
        """
        free_kbps = (
            budgets_kbps - np.bincount(self._sources[trees].ravel(), spare_kbps.ravel(), len(budgets_kbps) + 1)[:-1]
        )
        is_hub = np.isin(np.arange(len(budgets_kbps)), self._sources[trees]) & (free_kbps < 0)
        for row, site in np.argwhere(np.isin(trees, self._short_trunks)).tolist():
            self._move_subtree(row, trees, site, spare_kbps, moved_kbps, free_kbps)
        for hub in np.flatnonzero(is_hub):
            rows, sites = np.nonzero(self._sources[trees] == hub)
            # Leaves move first, and then the sites with the most expensive trunks.
            has_children = (self._sources[trees[rows]] == sites[:, None]).any(axis=1)
            for index in np.lexsort((-self._graph.arcs["cost"][trees[rows, sites]], has_children)):
                if free_kbps[hub] < 0:
                    self._move_subtree(rows[index], trees, sites[index], spare_kbps, moved_kbps, free_kbps)
        return is_hub, free_kbps

    def _move_subtree(
        self, row: int, trees: Tree, site: int, spare_kbps: Floats, moved_kbps: Floats, free_kbps: Floats
    ) -> None:
        """Give `site` the cheapest other parent that has the egress, if there is one."""
        graph, tree, bound_ms = self._graph, trees[row], self._bounds_ms[row]
        arrivals_ms, parents = compute_arrivals_ms(graph, tree, int(self._roots[row])), self._sources[tree]
        is_below = select_subtree(parents, site)
        trunks = graph.incoming_arcs[graph.incoming_offsets[site] : graph.incoming_offsets[site + 1]]
        if arrivals_ms[site] == np.inf:
            return
        sources, height_ms = (
            self._sources[trunks],
            np.nan_to_num(arrivals_ms[is_below], posinf=0).max() - arrivals_ms[site],
        )
        latest_ms = arrivals_ms[sources] + graph.arcs["delay_ms"][trunks] + height_ms
        costs = self._costs[row, trunks]
        costs *= np.where(latest_ms > bound_ms, _LATE_COST_FACTOR, 1)
        is_used = (trunks == trees[:, site, None]).any(axis=0)
        costs *= np.where(is_used, _USED_TRUNK_FACTOR, 1)
        added_kbps = np.where(is_used, spare_kbps[row, site], moved_kbps[row, site])
        is_open, rest_kbps = ~is_below[sources] & ~self._is_closed[trunks], free_kbps[sources] - added_kbps
        is_open &= np.isfinite(costs)
        is_allowed = is_open & (rest_kbps >= 0) & (latest_ms < _BOUND_FACTOR * bound_ms)
        if not is_allowed.any() and free_kbps[parents[site]] < -self._margins_kbps[parents[site]]:
            is_allowed = (
                is_open & (rest_kbps >= -self._margins_kbps[sources]) & (latest_ms < MAX_BOUND_FACTOR * bound_ms)
            )
        if is_allowed.any():
            index = np.flatnonzero(is_allowed)[costs[is_allowed].argmin()]
            tree[site] = trunks[index]
            free_kbps[parents[site]] += spare_kbps[row, site]
            free_kbps[sources[index]] -= added_kbps[index]
