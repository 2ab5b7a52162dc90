"""Moves channels to routes that fit lower capacities, while the old ones still leave room for both branches of a move.

With the lower capacities, the same moves would require the rate of streams that are still running.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.directives import CapacityChange
from relaytree.planning.planner import Planner

_MAX_ROUND_COUNT, _MAX_SEARCH_COUNT = 10, 4


class CapacityMigration:
    def __init__(self, planner: Planner, change: CapacityChange) -> None:
        """`planner` has the topology of `create_transition`, to which `change` applies."""
        self.change, self._planner = change, planner
        self.is_finished, self._packer = False, planner.resolver.packer
        self._round_count = self._search_count = 0

    def is_round_due(self) -> bool:
        return not self._packer.is_round_running()

    def move_channels(self) -> bool:
        """Run a round if one is due, and return whether a channel moved. A round without a move is the last."""
        if self.is_finished or not self.is_round_due():
            return False
        editor = self._planner.editor
        moved_count, self._round_count = editor.moved_count, self._round_count + 1
        if self._round_count <= _MAX_ROUND_COUNT:
            self._packer.advance_migration()
            while editor.moved_count == moved_count and self._search_count < _MAX_SEARCH_COUNT:
                self._search_count += 1
                self._packer.search_fitting_routes(self._compute_capacities_kbps())
                self._packer.advance_migration()
        self.is_finished = editor.moved_count == moved_count
        return not self.is_finished

    def _compute_capacities_kbps(self) -> NDArray[np.float64]:
        """Return the capacity of each node and then of each hop, after the change."""
        network, change = self._planner.network, self.change
        nodes_kbps, hops_kbps = network.state.nodes["egress_kbps"].copy(), network.state.hops["capacity_kbps"].copy()
        for values_kbps, new_mbps in (
            (nodes_kbps, change.egress_capacities_mbps),
            (hops_kbps, change.trunk_capacities_mbps),
        ):
            values_kbps[list(new_mbps)] = np.floor([1000 * each for each in new_mbps.values()])
        hops_kbps[len(network.trunks) - change.removed_trunk_count : len(network.trunks)] = 0
        return np.append(nodes_kbps, hops_kbps)
