"""Tools for tentative changes of routes: an undo log, and the temporary removal of requests."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import LOAD_FIELDS, compute_required_kbps
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.network import Network, Snapshot
from relaytree.planning.tables.state import ADMITTED, REQUESTED, Records

Pairs = tuple[NDArray[Any], NDArray[Any]]  # Channels and edges.

_QUEUE_DELAY_MS = 20.0  # A new branch is assumed to require the rate for this short queue.
_SCARCE_COPY_COUNT = 8


class UndoLog:
    def __init__(self, network: Network, editor: TreeEditor) -> None:
        self._network, self._editor = network, editor
        self._entries: list[tuple[Snapshot, Records, tuple[int, int]]] = []

    def save_channels(self, channels: NDArray[Any]) -> int:
        """Precedes a change of the routes of `channels`. Returns the argument of `undo_changes` that reverts it."""
        network, moved_counts = self._network, (self._editor.moved_count, self._editor.moved_trunk_count)
        self._entries.append((network.create_snapshot(channels), network.overlaps.copy(), moved_counts))
        return len(self._entries) - 1

    def undo_changes(self, first_index: int = 0) -> None:
        while len(self._entries) > first_index:
            snapshot, overlaps, (self._editor.moved_count, self._editor.moved_trunk_count) = self._entries.pop()
            self._network.restore_snapshot(snapshot)
            self._network.overlaps[:] = overlaps


def select_pairs(pairs: Pairs, is_selected: NDArray[np.bool_]) -> Pairs:
    return pairs[0][is_selected], pairs[1][is_selected]


def find_flagged_pairs(network: Network, channels: NDArray[Any], mask: int) -> Pairs:
    """Return the requested pairs of `channels` that have every flag in `mask`."""
    rows, edges = np.nonzero(network.state.flags[channels] & mask == mask)
    return select_pairs((channels[rows], edges), network.state.flags[channels[rows], edges] & REQUESTED != 0)


@contextmanager
def withhold_pairs(network: Network, pairs: Pairs) -> Iterator[None]:
    """Within the block, `pairs` are not requested. Their channels require an admission after it."""
    flags = network.state.flags
    requested_flags = flags[pairs] & REQUESTED
    flags[pairs] &= ~np.uint8(REQUESTED | ADMITTED)
    yield
    flags[pairs] |= requested_flags


def estimate_required_kbps(network: Network, channels: NDArray[Any]) -> NDArray[np.float64]:
    """Return an upper estimate of the rate that one new branch of each of `channels` adds to a resource."""
    loads = network.state.channels[list(LOAD_FIELDS)][channels].tolist()
    return np.array([compute_required_kbps(rate, burst, variance, _QUEUE_DELAY_MS) for rate, burst, variance in loads])


def compute_free_kbps(network: Network) -> NDArray[np.float64]:
    """Return the free rate of each resource: of each node's egress, and then of each hop."""
    nodes, hops = network.state.nodes, network.state.hops
    return np.append(nodes["egress_kbps"] - nodes["used_kbps"], hops["capacity_kbps"] - hops["used_kbps"])


def check_scarce(network: Network, free_kbps: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return whether each of `free_kbps` holds only a few copies of the largest channel."""
    return np.asarray(free_kbps < _SCARCE_COPY_COUNT * network.state.channels["rate_kbps"].max(initial=0))


def find_resource_users(network: Network, is_selected: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return the channels with a branch on a resource that `is_selected`, in the order of `compute_free_kbps`."""
    return network.find_channels_on(*map(np.flatnonzero, np.split(is_selected, [len(network.state.nodes)])))
