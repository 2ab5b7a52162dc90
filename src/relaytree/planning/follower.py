"""Keeps a follower's planner tables equal to the saved plan, so that it need not build them when it is elected.

It repeats the leader's results instead of its searches. See journal/control-plane-scale.md.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import BACKUP_SOURCE
from relaytree.model.plan import Plan, compute_parents
from relaytree.model.plan_delta import PlanDelta, get_changed_keys, select_rows
from relaytree.planning.capacity.reservations import restore_reservations
from relaytree.planning.planner import Planner
from relaytree.planning.tables.links import compute_hop_delay_ms, list_flagged_nodes, remove_overlaps
from relaytree.planning.tables.saved_state import decode_state
from relaytree.planning.tables.state import (
    ACTIVE,
    ENCODED,
    REQUESTED,
    STALE,
    STANDBY,
    Indexes,
    Positions,
    State,
    entry_kernel,
    to_int,
)

_CHANNELS_PER_BLOCK = 2000


class PlanFollower:
    def __init__(self, planner: Planner, plan: Plan) -> None:
        """`planner` was created from `plan`, and has admitted its routes."""
        self._planner, self._plan = planner, plan
        self._planner_state: bytes | None = None  # The last one that was found to match the planner's.
        # Channels with viewers that the leader has not planned yet, so that their route is still a default one.
        self._is_unplanned = np.zeros(len(plan.topology.channels), np.bool_)
        remove_overlaps(planner.network.state, 0, np.inf)

    def follow_plan(self, plan: Plan, deltas: Sequence[PlanDelta]) -> bool:
        """Advance by `deltas` to `plan`. Returns False if the topology or the role of a node has changed."""
        if not all(map(_is_incremental, deltas)):
            return False
        planner, network, demand = self._planner, self._planner.network, self._planner.demand
        self._follow_links(plan, deltas)
        if not self._follow_saved_state(plan):
            return False
        is_replaced = np.zeros_like(self._is_unplanned)
        descriptors = {channel: plan.descriptors[channel] for delta in deltas for channel in delta.descriptors}
        refused_pairs = plan.refusals["channel"], plan.refusals["edge"]
        is_replaced[[*descriptors, *refused_pairs[0][network.state.flags[refused_pairs] & ACTIVE != 0]]] = True
        planner.editor.admit_saved_channels(np.flatnonzero(is_replaced), mask=0)
        network.set_descriptors(descriptors)
        planner.descriptors.adopted, planner.descriptors.pending = plan.descriptors, {}
        demand.is_changed |= is_replaced
        channels = np.flatnonzero(self._find_rerouted_channels(plan, deltas) | network.state.channels["is_changed"])
        for start in range(0, len(channels), _CHANNELS_PER_BLOCK):
            self._follow_routes(plan, channels[start : start + _CHANNELS_PER_BLOCK])
        refused_flags = network.state.flags[refused_pairs] & REQUESTED
        network.state.flags[refused_pairs] ^= refused_flags
        self._admit_changed_channels()
        network.state.flags[refused_pairs] |= refused_flags
        demand.is_changed |= network.state.channels["unserved_count"] > 0
        demand.is_changed[refused_pairs[0]] = True
        demand.viewer_edges.restore_tables(plan)
        self._plan = plan
        return True

    def finish_following(self) -> None:
        """Plan what the last leader has left on default routes."""
        channels = np.flatnonzero(self._is_unplanned)
        self._planner.network.state.route_states[channels] = STALE
        self._planner.router.serve_channels(channels, is_damaged=True)

    def _follow_saved_state(self, plan: Plan) -> bool:
        if plan.planner_state != self._planner_state:
            saved_state = decode_state(plan.planner_state)
            self._planner.slow_links.set_saved_retentions(saved_state.slow_retentions)
            own_state = decode_state(self._planner.encode_state())
            own_state.leases = saved_state.leases  # The engine restores them when it leads.
            followed_state = msgspec.structs.replace(own_state, lanes=saved_state.lanes, trees=saved_state.trees)
            if saved_state.lanes is None or followed_state != saved_state:
                return False
            if own_state.trees != saved_state.trees:
                self._planner.standby_plane.restore_trees(saved_state.trees)
                self._planner.standby_plane.update_trees(is_optimizing=False)
                if decode_state(self._planner.encode_state()).trees != saved_state.trees:
                    return False
            self._planner.lanes.restore_lanes(saved_state.lanes)
            self._planner.network.remove_unused_links()
            self._planner_state = plan.planner_state
        return True

    def _follow_links(self, plan: Plan, deltas: Sequence[PlanDelta]) -> None:
        network = self._planner.network
        keys = np.concatenate([np.empty(0, np.uint32), *(get_changed_keys(plan.links, each.links) for each in deltas)])
        links, is_present = select_rows(plan.links, np.unique(keys))
        restore_reservations(network, links, plan.epoch)
        state, links = network.state, links[is_present]
        records = state.links[state.link_indexes[links["source"], links["target"]]]
        fixed_delays_ms = compute_hop_delay_ms(state.nodes, state.hops, records, 0.0)
        if not np.allclose(links["hop_delay_ms"] - links["queue_delay_ms"], fixed_delays_ms, atol=0.1):
            network.restore_scheduling_delays(plan.links)
            self._planner.graph.update_arcs()

    def _find_rerouted_channels(self, plan: Plan, deltas: Sequence[PlanDelta]) -> NDArray[np.bool_]:
        is_rerouted = np.zeros_like(self._is_unplanned)
        for site, update in (item for delta in deltas for item in delta.sites.items()):
            old_trees, trees = self._plan.local_trees[site], plan.local_trees[site]
            if update.channels is None or not (
                trees is old_trees or np.array_equal(trees[: len(old_trees)], old_trees)
            ):
                return np.ones_like(is_rerouted)
            is_rerouted[np.frombuffer(update.channels, np.uint16)] = True
        return is_rerouted

    def _follow_routes(self, plan: Plan, channels: NDArray[np.intp]) -> None:
        network, editor, demand = self._planner.network, self._planner.editor, self._planner.demand
        parents, is_moved = compute_parents(plan, channels), np.zeros(len(channels), np.bool_)
        network.run_kernel(_find_moved_channels, len(channels), channels.astype(np.int32), parents, is_moved)
        editor.admit_saved_channels(channels[is_moved], mask=0)
        demand.is_changed[channels[is_moved]] = True
        state = network.state
        state.parents[channels], state.backup_sources[channels] = parents, plan.routes[:, channels, BACKUP_SOURCE].T
        state.route_states[channels], state.channels["is_changed"][channels] = ENCODED, False

    def _admit_changed_channels(self) -> None:
        network, editor = self._planner.network, self._planner.editor
        channels, is_incremental = self._planner.demand.pop_changed_channels()
        editor.admit_saved_channels(channels[is_incremental[channels]], is_incremental=True)
        editor.admit_saved_channels(channels[~is_incremental[channels]])
        is_unplanned = np.zeros(len(channels), np.bool_)
        network.run_kernel(_find_standby_routes, len(channels), channels.astype(np.int32), is_unplanned)
        network.state.route_states[channels], self._is_unplanned[channels] = ENCODED, is_unplanned


def _is_incremental(delta: PlanDelta) -> bool:
    fields = delta.topology, delta.lost_nodes, delta.lost_trunks, delta.directives
    return all(field is None for field in fields) and not delta.origin_assignments


@entry_kernel
def _find_moved_channels(
    state: State, positions: Positions, channels: Indexes, parents: NDArray[np.uint16], is_moved: NDArray[np.bool_]
) -> None:
    for row in positions:
        for node in state.flagged_nodes[: list_flagged_nodes(state, to_int(channels[row]), ACTIVE)]:
            is_moved[row] |= parents[row, node] != state.parents[channels[row], node]


@entry_kernel
def _find_standby_routes(state: State, positions: Positions, channels: Indexes, is_found: NDArray[np.bool_]) -> None:
    for row in positions:
        for node in state.flagged_nodes[: list_flagged_nodes(state, to_int(channels[row]), ACTIVE)]:
            is_found[row] |= state.nodes[state.parents[channels[row], node]].rank == STANDBY
