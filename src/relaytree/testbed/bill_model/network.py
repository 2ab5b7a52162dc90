"""The subscriptions and link loads of all nodes, which adopt each epoch at the same time."""

from collections import deque
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.admission import add_load, compute_link_requirement_kbps
from relaytree.model.errors import OperationError
from relaytree.model.node_plan import PRIMARY_TREE, Link
from relaytree.model.plan import Plan, compute_table_keys, find_keys
from relaytree.model.sizing import compute_channel_load
from relaytree.testbed.bill_model import subscriptions

Indexes = NDArray[np.int64]
_RECENT_JOIN_BATCH_COUNT = 100  # They span the time until the planner knows a join.
_MAX_JOIN_BATCH_SIZE = 10_000  # Only the initial viewers are more, and the first epoch has those.

_CLOSED_BRANCH = -1  # In place of the channel of an old branch that has closed before its move finished.


class Network:
    def __init__(self, plan: Plan) -> None:
        topology, self.plan = plan.topology, plan
        rows = [
            (plan.get_active_origin(index), channel.delay_bound_ms, *compute_channel_load(plan.get_descriptor(index)))
            for index, channel in enumerate(topology.channels)
        ]
        self._channels = np.array(rows, subscriptions.CHANNEL_DTYPE)
        self._site_nodes = topology.group_nodes_by_site()
        self._subscriptions = np.zeros((len(topology.channels), len(topology.nodes)), subscriptions.SUBSCRIPTION_DTYPE)
        self.overlay = self._create_overlay(np.zeros(len(plan.links), subscriptions.LOAD_DTYPE))
        self._may_have_detour = np.zeros(len(topology.channels), np.bool_)
        self._open_moves: dict[int, Indexes] = {}  # The unfinished results of `start_moves`, by identity.
        self._is_changed = np.zeros(len(topology.channels), np.bool_)
        self._previous_rates_kbps = np.zeros(len(plan.links), np.int64)  # Of the shapers, before the latest epoch.
        self._recent_joins = deque([np.empty((0, 2), np.int64)], _RECENT_JOIN_BATCH_COUNT)  # (channel, edge) rows.
        self.detour_count = 0  # Subscriptions whose last move to the primary parent was refused.

    def find_moved_channels(self, plan: Plan) -> list[int]:
        """Return the channels whose active origin differs in `plan`."""
        origins = self._channels["origin"]
        return [index for index, assignment in plan.origin_assignments.items() if assignment.node != origins[index]]

    def change_origins(self, plan: Plan, channels: list[int]) -> None:
        """Give `channels`, which have no subscription, their active origins in `plan`. Precedes `adopt_plan`."""
        self._channels["origin"][channels] = [plan.get_active_origin(channel) for channel in channels]

    def interrupt_subtrees(self, channels: Indexes, nodes: Indexes) -> tuple[Indexes, Indexes]:
        """Close the old branches of moves below these pairs, and return all pairs that are supplied through them."""
        distinct_channels, rows = np.unique(channels, return_inverse=True)
        received = self._subscriptions[distinct_channels]
        is_below = np.zeros(received.shape, np.bool_)
        is_below[rows, nodes] = True
        has_parent = received["user_count"] > 0
        has_parent[np.arange(len(received)), self._channels["origin"][distinct_channels]] = False
        while (is_new := np.take_along_axis(is_below, received["parent"], 1) & has_parent & ~is_below).any():
            is_below |= is_new
        for old_branches in self._open_moves.values():
            is_closed = np.isin(old_branches[:, 0], distinct_channels)
            rows = np.searchsorted(distinct_channels, old_branches[is_closed, 0])
            is_closed[is_closed] = is_below[rows, old_branches[is_closed, 1]]
            subscriptions.close_branches(self.overlay, old_branches[is_closed])
            old_branches[is_closed, 0] = _CLOSED_BRANCH
        self._is_changed[distinct_channels] = True
        rows, nodes = np.nonzero(is_below)
        return distinct_channels[rows], nodes

    def adopt_plan(self, plan: Plan) -> None:
        """Raise OperationError if `plan` deletes a link that has a subscription."""
        old_plan, old_loads = self.plan, self.overlay.loads
        busy_links = np.flatnonzero(old_loads["channel_count"])
        busy_keys, keys = compute_table_keys(old_plan.links)[busy_links], compute_table_keys(plan.links)
        rows, is_kept = find_keys(keys, busy_keys)
        for link in old_plan.links[busy_links[~is_kept]]:
            source, target = plan.topology.nodes[link["source"]].name, plan.topology.nodes[link["target"]].name
            raise OperationError(f"epoch {plan.epoch} deletes the link {source}/{target}, which has a subscription")
        loads = np.zeros(len(keys), subscriptions.LOAD_DTYPE)
        loads[rows] = old_loads[busy_links]
        rates_kbps, self._previous_rates_kbps = self.compute_rates_kbps(), np.zeros(len(keys), np.int64)
        self._previous_rates_kbps[rows] = rates_kbps[busy_links]
        self._may_have_detour |= (plan.routes != old_plan.routes).any(axis=0).any(axis=1)
        for site, (old_trees, trees) in enumerate(zip(old_plan.local_trees, plan.local_trees, strict=True)):
            if trees is not old_trees:
                count = min(len(old_trees), len(trees))
                changed_trees = np.flatnonzero((old_trees[:count] != trees[:count]).any(axis=1))
                self._may_have_detour |= np.isin(plan.routes[site, :, PRIMARY_TREE], changed_trees)
        self.plan = plan
        self.overlay = self._create_overlay(loads)
        if plan.descriptors is not old_plan.descriptors:
            old_branches = self._list_old_branches()
            for channel, descriptor in plan.descriptors.items():
                if descriptor != old_plan.descriptors.get(channel):
                    branches = old_branches[old_branches[:, 0] == channel]
                    subscriptions.resize_channel(self.overlay, channel, compute_channel_load(descriptor), branches)

    def join_channels(self, channels: Indexes, edges: Indexes) -> NDArray[np.bool_]:
        """Request each (channel, edge) pair in turn, and return whether it was admitted."""
        is_admitted: NDArray[np.bool_] = subscriptions.join_channels(self.overlay, channels, edges)
        self._may_have_detour[channels[is_admitted]] = self._is_changed[channels[is_admitted]] = True
        self._recent_joins.append(np.column_stack([channels, edges])[is_admitted][:_MAX_JOIN_BATCH_SIZE])
        return is_admitted

    def leave_channels(self, channels: Indexes, edges: Indexes) -> None:
        subscriptions.leave_channels(self.overlay, channels, edges)
        self._is_changed[channels] = True

    def start_moves(self) -> Indexes:
        """Move subscriptions to their primary parents, and return the old branches for `finish_moves`."""
        old_branches: Indexes
        old_branches, refused_channels = subscriptions.move_branches(self.overlay, self._may_have_detour.nonzero()[0])
        self._may_have_detour[:] = False
        self._may_have_detour[refused_channels] = self._is_changed[old_branches[:, 0]] = True
        self.detour_count = len(refused_channels)
        if len(old_branches):
            self._open_moves[id(old_branches)] = old_branches
        return old_branches

    def finish_moves(self, old_branches: Indexes) -> None:
        self._open_moves.pop(id(old_branches), None)
        old_branches = old_branches[old_branches[:, 0] != _CLOSED_BRANCH]
        subscriptions.close_branches(self.overlay, old_branches)
        self._is_changed[old_branches[:, 0]] = True

    def list_detours(self) -> list[tuple[int, int, int]]:
        """Return the (channel, node, parent) entries of the nodes' `NodeReport.detour_parents`."""
        return list(subscriptions.list_detours(self.overlay, self._may_have_detour.nonzero()[0]))

    def pop_changed_channels(self) -> Indexes:
        """Return the channels whose subscriptions changed since the previous call."""
        channels = np.flatnonzero(self._is_changed)
        self._is_changed[channels] = False
        return channels

    def compute_requirements_kbps(self) -> Indexes:
        """Return the rate that each link of `plan` requires for its subscriptions."""
        requirements_kbps: Indexes = subscriptions.compute_requirements_kbps(self.overlay)
        return requirements_kbps

    def compute_excess_kbps(self) -> dict[tuple[int, int], int]:
        """Return the nodes' `NodeReport.excess_kbps` by (source, target)."""
        links, requirements_kbps = (
            self.plan.links,
            np.maximum(self.compute_requirements_kbps(), self._compute_join_rates_kbps()),
        )
        rows = np.flatnonzero(requirements_kbps > links["limit_kbps"])
        return dict(zip(links[["source", "target"]][rows].tolist(), requirements_kbps[rows].tolist(), strict=True))

    def compute_rates_kbps(self) -> Indexes:
        """Return the rate of each link's shaper. Above the limit, it only falls."""
        rates_kbps: Indexes = np.minimum(self.compute_requirements_kbps(), self._previous_rates_kbps)
        rates_kbps = np.maximum(rates_kbps, self._compute_join_rates_kbps())
        return rates_kbps.clip(self.plan.links["limit_kbps"], self.plan.links["reserved_kbps"])

    def _compute_join_rates_kbps(self) -> Indexes:
        """Return the rate that each shaper keeps for the joins whose paths cannot afford the link's queue delay."""
        required_kbps = subscriptions.compute_join_requirements_kbps(self.overlay, np.concatenate(self._recent_joins))
        return np.asarray(np.minimum(required_kbps, self._previous_rates_kbps))

    def find_overloaded_links(self, acknowledged_plan: Plan) -> dict[int, int]:
        """Return the requirement in kbit/s of each row of `plan.links` whose reservation is below it.

        A sender admits joins that the planner does not know, and reports their growth with its acknowledgement. So a
        descriptor that has risen since `acknowledged_plan`, which changes no traffic, counts with its value there.
        """
        overloads_kbps, old_branches = {}, self._list_old_branches()
        for row in np.flatnonzero(self.compute_requirements_kbps() > self.plan.links["reserved_kbps"]).tolist():
            link, load = Link(*self.plan.links[row].tolist()), self.overlay.loads[row].tolist()[1:]
            received = self._subscriptions[:, link.target]
            channels = np.flatnonzero((received["user_count"] > 0) & (received["parent"] == link.source)).tolist()
            channels += old_branches[(old_branches[:, 1:] == link[:2]).all(axis=1), 0].tolist()
            for channel in channels:
                loads = [compute_channel_load(plan.get_descriptor(channel)) for plan in (self.plan, acknowledged_plan)]
                load = add_load(load, np.subtract(loads[0], loads[1]).clip(0).tolist(), -1)
            if (required_kbps := compute_link_requirement_kbps(link, load)) > link.reserved_kbps:
                overloads_kbps[row] = required_kbps
        return overloads_kbps

    def _list_old_branches(self) -> Indexes:
        old_branches = np.concatenate([np.empty((0, 3), np.int64), *self._open_moves.values()])
        return np.asarray(old_branches[old_branches[:, 0] != _CLOSED_BRANCH])

    def _create_overlay(self, loads: NDArray[Any]) -> subscriptions.Overlay:
        plan, offset = self.plan, 0
        nodes = np.zeros(len(plan.topology.nodes), subscriptions.NODE_DTYPE)
        for site, (site_nodes, trees) in enumerate(zip(self._site_nodes, plan.local_trees, strict=True)):
            nodes["site"][site_nodes], nodes["site_node_count"][site_nodes] = site, len(site_nodes)
            nodes["tree_offset"][site_nodes] = offset + np.arange(len(site_nodes))
            offset += trees.size
        return subscriptions.Overlay(
            channels=self._channels,
            nodes=nodes,
            routes=plan.routes.copy(),
            local_trees=np.concatenate([trees.ravel() for trees in plan.local_trees]),
            links=plan.links.copy(),
            link_offsets=np.searchsorted(plan.links["source"], np.arange(len(nodes) + 1)),
            loads=loads,
            subscriptions=self._subscriptions,
        )
