"""The moves that nodes have not acknowledged. See journal/moves-by-acknowledgement.md.

The old branches of a move stay in their links' load as *overlaps*. A node acknowledges a move by a report that names
its epoch or a later one, and no longer names the old parent. The overlaps of one channel and epoch end together,
because a relay's old branch carries the channel until its last child has left.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import check_members
from relaytree.planning.capacity.reservations import Acknowledgements
from relaytree.planning.demand.reported_routes import ReportedRoutes
from relaytree.planning.tables.links import remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import UNUSABLE, Positions

# The plan stops counting the old branch of a move that a node keeps abandoning. Its sender keeps the reservation.
MOVE_TIMEOUT_S = 15.0

Branches = tuple[NDArray[Any], NDArray[Any], NDArray[Any]]  # Their channels, targets and sources.


class Moves:
    def __init__(self, acknowledgements: Acknowledgements, routes: ReportedRoutes) -> None:
        self._acknowledgements, self._routes = acknowledgements, routes
        self._has_new_reports = self._has_acknowledged_move = False

    def note_report(self) -> None:
        self._has_new_reports = True

    def start_moves(self, network: Network, epoch: int, now_s: float) -> None:
        """Record that `epoch` has the routes of the overlaps that were added since the last call."""
        is_new = network.overlaps["expiry_s"] == math.inf
        network.overlaps["epoch"][is_new], network.overlaps["expiry_s"][is_new] = epoch, now_s + MOVE_TIMEOUT_S
        self._has_new_reports |= bool(is_new.any())

    def has_acknowledged_move(self, network: Network) -> bool:
        if self._has_new_reports and not self._has_acknowledged_move:
            self._has_new_reports, self._has_acknowledged_move = False, bool(self._select_acknowledged(network).any())
        return self._has_acknowledged_move

    def release_overlaps(self, network: Network, now_s: float) -> bool:
        """Remove the overlaps that are acknowledged or have expired, and return whether there was one."""
        old_count, self._has_new_reports, self._has_acknowledged_move = len(network.overlaps), False, False
        network.overlaps["expiry_s"][self._select_acknowledged(network)] = now_s
        remove_overlaps(network.state, 0, now_s)
        return len(network.overlaps) < old_count

    def select_used_branches(self, network: Network, branches: Branches, epochs: Positions | int) -> NDArray[np.bool_]:
        """Return whether each of the branches that `epochs` have removed may still be the one that its target uses."""
        _, targets, _ = branches
        is_behind = self._acknowledgements.tabulate_epochs(len(network.state.nodes))[targets] < epochs
        reported_keys = _compute_keys(*self._routes.list_differences(*network.state.parents.shape))
        is_used = is_behind | check_members(_compute_keys(*branches), reported_keys)
        return np.asarray(is_used & (network.state.nodes["rank"][targets] < UNUSABLE))

    def _select_acknowledged(self, network: Network) -> NDArray[np.bool_]:
        overlaps = network.overlaps
        if not (is_move := overlaps["epoch"] > 0).any():
            return np.asarray(is_move)
        branches = (
            overlaps["channel"],
            network.links["target"][overlaps["link"]],
            network.links["source"][overlaps["link"]],
        )
        is_used = self.select_used_branches(network, branches, overlaps["epoch"])
        # By [epoch, channel]. A move expires within a few hundred epochs, and row 0 has the overlaps without one.
        rows = (overlaps["epoch"] + 1 - overlaps["epoch"][is_move].min()) * is_move
        has_used_branch = np.zeros((rows.max() + 1, len(network.state.channels)), np.bool_)
        has_used_branch[rows[is_used], overlaps["channel"][is_used]] = True
        return np.asarray(is_move & ~has_used_branch[rows, overlaps["channel"]])


def _compute_keys(channels: NDArray[Any], targets: NDArray[Any], sources: NDArray[Any]) -> Positions:
    return np.asarray(channels.astype(np.int64) << 32 | targets.astype(np.int64) << 16 | sources)
