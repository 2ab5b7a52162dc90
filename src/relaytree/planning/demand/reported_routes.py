"""The routes along which nodes really receive their channels: those of their epochs, with the reported differences."""

from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan, compute_parents
from relaytree.model.refusal import Resource
from relaytree.planning.tables.state import UNUSABLE, WAITING, WATCHED, State

_RECENT_PLAN_COUNT = 3  # A node reports at once after an epoch that changes its links.

Routes = NDArray[np.uint16]  # Rows of `State.parents`, with NO_NODE for each node that lacks the channel.


def remove_broken_paths(parents: Routes, origins: NDArray[Any], is_terminal: NDArray[np.bool_]) -> Routes:
    """Return the paths of `parents` that lead from each row's origin to a node with `is_terminal`."""
    node_count, all_rows = parents.shape[1], np.arange(len(parents))
    # The added column stands for NO_NODE. Each step doubles the distance to the ancestor.
    ancestors = np.pad(parents.clip(max=node_count), ((0, 0), (0, 1)), constant_values=node_count)
    ancestors[all_rows, origins] = origins
    for _ in range(node_count.bit_length()):
        ancestors, old_ancestors = np.take_along_axis(ancestors, ancestors, axis=1), ancestors
        if np.array_equal(ancestors, old_ancestors):
            break
    routes, (rows, nodes) = np.full_like(parents, NO_NODE), np.nonzero(is_terminal)
    is_open = ancestors[rows, nodes] == origins[rows]
    while is_open.any():
        rows, nodes = rows[is_open], nodes[is_open]
        routes[rows, nodes] = parents[rows, nodes]
        nodes = parents[rows, nodes].astype(np.intp)
        is_open = (nodes != origins[rows]) & (routes[rows, nodes] == NO_NODE)
    return routes


class ReportedRoutes:
    def __init__(self) -> None:
        self._epochs: dict[int, int] = {}  # By node.
        self._parents: dict[int, dict[int, int]] = {}  # By node, then by channel. NO_NODE: the viewers are unserved.
        self._rows: dict[int, NDArray[np.intp]] = {}  # By node: its `_parents` as (channel, node, parent), on demand.
        self._streamless_channels: dict[int, tuple[int, ...]] = {}  # By edge.
        self._earlier_plans = deque[Plan](maxlen=_RECENT_PLAN_COUNT - 1)  # The latest first.

    @property
    def has_reports(self) -> bool:
        return bool(self._epochs)

    def record_report(self, node: int, epoch: int, parents: dict[int, int]) -> bool:
        """Replace the parents of `node` that are not the primary ones of `epoch`, and return whether they changed."""
        self._epochs[node], old_parents = epoch, self._parents.pop(node, {})
        if parents:
            self._parents[node] = parents
        if parents != old_parents:
            self._rows.pop(node, None)
        return parents != old_parents

    def record_streamless_channels(self, node: int, channels: tuple[int, ...]) -> bool:
        """Replace `NodeReport.streamless_channels` of `node`, and return whether it has a new one."""
        old_channels = self._streamless_channels.pop(node, ())
        if channels:
            self._streamless_channels[node] = channels
        return not set(channels).issubset(old_channels)

    def list_streamless_pairs(self, channel_count: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        rows = [(channel, node) for node, channels in self._streamless_channels.items() for channel in channels]
        channels, edges = np.array([row for row in rows if 0 <= row[0] < channel_count], np.intp).reshape(-1, 2).T
        return channels, edges

    def record_epochs(self, epochs: dict[int, int]) -> None:
        """Replace the epochs of nodes that have only primary parents."""
        self._epochs |= epochs

    def replace_reports(self, node_count: int, epoch: int, rows: Iterable[tuple[int, int, int]]) -> bool:
        """Call `record_report` for every node, with its (channel, node, parent) `rows`."""
        self._epochs, old_parents, self._parents = dict.fromkeys(range(node_count), epoch), self._parents, {}
        self._rows = {}
        for channel, node, parent in rows:
            self._parents.setdefault(node, {})[channel] = parent
        return self._parents != old_parents

    def record_earlier_plan(self, plan: Plan) -> None:
        self._earlier_plans.appendleft(plan)

    def list_differences(self, channel_count: int, node_count: int) -> NDArray[np.intp]:
        """Return the channels, the nodes and the parents of the reports. Unknown indexes are left out."""
        for node in self._parents.keys() - self._rows:
            parents = self._parents[node]
            self._rows[node] = np.array([list(parents), [node] * len(parents), list(parents.values())], np.intp)
        rows = np.concatenate([np.empty((3, 0), np.intp), *map(self._rows.__getitem__, self._parents)], axis=1)
        is_known = (rows >= 0).all(axis=0) & (rows[0] < channel_count) & (rows[1] < node_count)
        is_known &= (rows[2] < node_count) | (rows[2] == NO_NODE)
        return rows if is_known.all() else rows[:, is_known]

    def list_unserved_pairs(self, channel_count: int, node_count: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return the channels and the edges of the pairs that have viewers and no working parent."""
        channels, nodes, parents = self.list_differences(channel_count, node_count)
        return channels[parents == NO_NODE], nodes[parents == NO_NODE]

    def compute_routes(self, state: State, plan: Plan, channels: NDArray[Any], is_off_air: NDArray[np.bool_]) -> Routes:
        """Return the working paths to the watching edges of `channels`. `plan` is the latest, and fits `state`.

        The subscription of a waiting pair has no stream if its row `is_off_air`, so it does not count.
        """
        node_count, sites = len(state.nodes), state.nodes["site"]
        epochs, parents = np.zeros(node_count, np.int64), compute_parents(plan, channels)
        epochs[list(self._epochs)] = list(self._epochs.values())
        for earlier_plan in self._earlier_plans:
            is_held = (epochs > 0) & (epochs <= earlier_plan.epoch)
            if is_held.any() and has_same_indexes(earlier_plan, state):
                parents[:, is_held] = compute_parents(earlier_plan, channels)[:, is_held]
        rows = np.full(len(state.channels), -1)
        rows[channels] = np.arange(len(channels))
        differences = self.list_differences(len(state.channels), node_count)
        reported_channels, nodes, reported_parents = differences[:, rows[differences[0]] >= 0]
        parents[rows[reported_channels], nodes] = reported_parents
        is_usable = state.nodes["rank"] < UNUSABLE
        has_hop = state.hops["is_usable"][state.hop_indexes[sites.take(parents, mode="clip"), sites]]
        parents[~(has_hop & is_usable & is_usable.take(parents, mode="clip"))] = NO_NODE
        flags = state.flags[channels, :node_count]
        is_watched = (flags & WATCHED != 0) & (epochs > 0) & ~((flags & WAITING != 0) & is_off_air[:, None])
        ending = plan.refusals[
            (plan.refusals["resource"] >= Resource.PREEMPTED_TRUNK) & (rows[plan.refusals["channel"]] >= 0)
        ]
        is_watched[rows[ending["channel"]], ending["edge"]] = False
        return remove_broken_paths(parents, state.channels["origin"][channels], is_watched)


def has_same_indexes(plan: Plan, state: State) -> bool:
    return state.parents.shape == (len(plan.topology.channels), len(plan.topology.nodes))
