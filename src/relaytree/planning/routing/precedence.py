"""Admitted pairs get capacity before `WAITING` ones, whichever stage has routed them.

A pair is waiting from its first request until an epoch serves it while its channel has a publisher. It is waiting again
once it is preempted, or has had no route for longer than its streams stay open. The stages route by channel and ignore
the difference. `enforce_order` corrects their result, and costs nothing unless an admitted pair lacks capacity.
See journal/admission-order.md.
"""

import math
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import Table, check_members, compute_pair_keys, sort_distinct
from relaytree.model.refusal import Resource
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.routing.trials import (
    Pairs,
    UndoLog,
    check_scarce,
    compute_free_kbps,
    estimate_required_kbps,
    find_flagged_pairs,
    find_resource_users,
    select_pairs,
    withhold_pairs,
)
from relaytree.planning.steiner.graph import NO_ARC, Tree
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    EXPECTED,
    REQUESTED,
    UNUSABLE,
    WAITING,
    WATCHED,
    Positions,
    State,
    entry_kernel,
)

# An edge has ended a stream this long after its fault.
INTERRUPTION_TIMEOUT_S = 2.0


@entry_kernel
def _clear_waiting_flags(
    state: State, positions: Positions, channels: Positions, is_off_air: NDArray[np.bool_]
) -> None:
    """Clear `WAITING` of the active pairs of `channels`. Without a publisher, only of those that an event lists."""
    for position in positions:
        flags = state.flags[channels[position]]
        mask = np.uint8(ACTIVE | EXPECTED * is_off_air[channels[position]])
        for node in range(len(flags)):
            flags[node] &= ~np.uint8(WAITING * (flags[node] & mask == mask))


class Precedence:
    def __init__(self, network: Network, graph: SiteGraph, demand: Demand, editor: TreeEditor, router: Router) -> None:
        self._network, self._graph, self._demand, self._editor, self._router = network, graph, demand, editor, router
        self._all_channels = np.arange(len(network.state.channels))
        no_pairs = self._all_channels[:0], self._all_channels[:0]
        self._blocked_pairs: Pairs = no_pairs  # The edges reported these as unserved when this planner started.
        self._is_new_leader = False  # It cannot tell which of those have an interrupted stream.
        # The admitted pairs that the last epoch did not serve, sorted by their keys, and when each becomes waiting.
        self._interrupted_pairs, self._timeouts_s = no_pairs, np.empty(0)
        # Until `_hold_end_s`, other channels' waiting pairs get only what was free before the fault.
        self._hold_end_s = self._edge_loss_end_s = -math.inf  # The latter is that of `_has_lost_edge`.
        self._spare_kbps = np.full(len(self._get_used_kbps()), np.inf)  # By resource; infinite unless it was scarce.
        self._taken_kbps = np.zeros(len(self._spare_kbps))  # Of that, by the pairs that the next epoch admits.
        self._former_trees: dict[int, Tree] = {}  # By channel: its site tree before the fault.
        self._has_lost_edge = np.zeros(demand.site_viewers.shape, np.bool_)  # By [channel, site], with a stream.
        self._has_refused_pair = False  # For capacity, at or after that loss. A lost edge's refusals leave the plan.

    def copy_state(self, old: "Precedence", watched_pairs: Pairs) -> None:
        """Continue from the planner of the previous topology."""
        state, old_state = self._network.state, old._network.state
        state.flags[watched_pairs] &= ~np.uint8(WAITING)
        state.flags[old._find_waiting_pairs()] |= WAITING
        (channel_count, site_count), node_count = old._has_lost_edge.shape, len(old_state.nodes)
        self._hold_end_s, self._has_lost_edge[:channel_count, :site_count] = old._hold_end_s, old._has_lost_edge
        self._edge_loss_end_s, self._has_refused_pair = old._edge_loss_end_s, old._has_refused_pair
        self._interrupted_pairs, self._timeouts_s = old._interrupted_pairs, old._timeouts_s
        hops = len(state.nodes) + state.hop_indexes[:site_count, :site_count]
        self._spare_kbps[hops] = old._spare_kbps[node_count + old_state.hop_indexes]
        self._spare_kbps[:node_count], self._spare_kbps[-1] = old._spare_kbps[:node_count], np.inf
        old_trunks = old._network.trunks
        arcs = np.append(state.hop_indexes[old_trunks["source_site"], old_trunks["target_site"]], NO_ARC)
        arcs[arcs >= len(self._network.trunks)] = NO_ARC
        padding = np.full(len(state.main_standbys) - site_count, NO_ARC)
        for channel, tree in old._former_trees.items():
            self._former_trees[channel] = np.append(arcs[tree], padding).astype(tree.dtype)

    def restore_flags(self, refusals: Table, blocked_pairs: Pairs, is_new_leader: bool) -> None:
        """Record which pairs the edges lack. A new leader assumes that all others are admitted, unless refused."""
        flags, self._blocked_pairs, self._is_new_leader = self._network.state.flags, blocked_pairs, is_new_leader
        if is_new_leader:
            flags &= ~np.uint8(WAITING)
            flags[refusals["channel"], refusals["edge"]] |= WAITING
            flags[blocked_pairs] |= np.uint8(WAITING) * (flags[blocked_pairs] & (WATCHED | ACTIVE) == WATCHED)

    def admit_saved_pairs(self, channels: NDArray[Any], refusals: Table, has_events: bool) -> None:
        """Activate the saved routes of `channels`, which are ordered by value, except for the refused pairs.

        The admitted pairs are first, then the events' idle edges, the joins that nodes have admitted, and the others.
        """
        network, editor = self._network, self._editor
        with withhold_pairs(network, (refusals["channel"], refusals["edge"])):
            pairs = self._find_waiting_pairs()
            is_blocked = check_members(compute_pair_keys(*pairs), compute_pair_keys(*self._blocked_pairs))
            is_blocked |= self._demand.is_off_air[pairs[0]] | (network.state.flags[pairs] & WATCHED == 0)
            with withhold_pairs(network, select_pairs(pairs, is_blocked)):
                with withhold_pairs(network, select_pairs(pairs, ~is_blocked)):
                    if has_events:  # The refusals omit the edges of an event that have no branch.
                        editor.admit_saved_channels(channels, mask=REQUESTED & ~EXPECTED)
                    editor.admit_saved_channels(channels)
                editor.admit_saved_channels(channels[np.isin(channels, pairs[0][~is_blocked])])
                self._record_served_pairs(sort_distinct(pairs[0]))
            editor.admit_saved_channels(channels[np.isin(channels, pairs[0][is_blocked])])
            editor.complete_routes(channels)
        if self._is_new_leader:
            self._record_served_pairs(sort_distinct(pairs[0]))
            pairs = find_unserved_pairs(network, channels, EXPECTED)
            network.state.flags[select_pairs(pairs, network.state.flags[pairs] & WATCHED == 0)] |= WAITING

    def set_off_air_channels(self, is_off_air: NDArray[np.bool_]) -> bool:
        """Replace `Demand.is_off_air`, and return whether that may change a refusal or a reservation."""
        demand, records = self._demand, self._network.state.channels
        is_changed, demand.is_off_air = is_off_air != demand.is_off_air, is_off_air
        self._record_served_pairs(np.flatnonzero(is_changed & ~records["is_changed"]))
        is_used = records["branch_count"] + records["unserved_count"] > 0
        # On leases with a term, their waiting pairs have no join headroom, and possibly no branch.
        is_starting = is_changed & is_used & ~is_off_air & self._network.tariffs.has_terms
        demand.is_changed |= is_starting
        demand.changed_pair_count += int((records["served_count"] + records["unserved_count"])[is_starting].sum())
        return bool(is_starting.any() or ((is_changed & is_used).any() and records["unserved_count"].any()))

    def mark_idle_pairs(self, streamless_pairs: Pairs) -> None:
        """Make the off-air pairs waiting whose edges report that they have only requests, and no open stream."""
        flags = self._network.state.flags
        is_idle = self._demand.is_off_air[streamless_pairs[0]] & (flags[streamless_pairs] & REQUESTED == WATCHED)
        flags[select_pairs(streamless_pairs, is_idle)] |= WAITING

    def find_idle_pairs(self) -> Pairs:
        """Return the waiting pairs of off-air channels that only viewers request, if any of them has a branch."""
        network, flags = self._network, self._network.state.flags
        channels = np.flatnonzero(self._demand.is_off_air & (network.state.channels["branch_count"] > 0))
        pairs = find_flagged_pairs(network, channels, WAITING)
        pairs = select_pairs(pairs, flags[pairs] & REQUESTED == WATCHED)
        return select_pairs(pairs, np.isin(pairs[0], pairs[0][flags[pairs] & ACTIVE != 0]))

    def withdraw_idle_pairs(self, is_exceeded: NDArray[np.bool_]) -> None:
        """Remove the branches of `find_idle_pairs` whose route enters the target site of a trunk in `is_exceeded`.

        They are served again when their channel gets a publisher.
        """
        state, pairs = self._network.state, self.find_idle_pairs()
        is_target = np.isin(state.nodes["site"], self._network.trunks["target_site"][is_exceeded])
        is_selected, rows, nodes = np.zeros(len(pairs[0]), np.bool_), np.arange(len(pairs[0])), pairs[1]
        for _ in range(len(state.nodes)):
            if not len(rows):
                break
            is_selected[rows] |= is_target[nodes]
            nodes = state.parents[pairs[0][rows], nodes]
            is_pending = ~is_selected[rows] & (nodes < len(state.nodes))
            is_pending &= state.nodes["is_edge"].take(nodes, mode="clip")
            rows, nodes = rows[is_pending], nodes[is_pending]
        pairs = select_pairs(pairs, is_selected)
        with withhold_pairs(self._network, pairs):
            self._editor.admit_channels(sort_distinct(pairs[0]))
        is_unserved = (state.flags[pairs] & ACTIVE == 0) & (state.nodes["rank"][pairs[1]] < UNUSABLE)
        np.add.at(state.channels["unserved_count"], pairs[0][is_unserved], 1)

    def record_epoch(self, retained_channels: NDArray[np.intp]) -> None:
        """Admit the pairs that the epoch serves. `retained_channels` have branches, but have lost their origin."""
        network, state = self._network, self._network.state
        self._record_served_pairs(np.flatnonzero(state.channels["is_changed"]))
        self._spare_kbps, self._taken_kbps[:] = (self._spare_kbps - self._taken_kbps).clip(0), 0
        self._router.former_trees.clear()
        parts = (
            find_unserved_pairs(network, self._all_channels, REQUESTED),
            find_flagged_pairs(network, retained_channels, ACTIVE),
        )
        channels, edges = (np.concatenate(columns) for columns in zip(*parts, strict=True))
        channels, edges = select_pairs((channels, edges), state.flags[channels, edges] & WAITING == 0)
        keys, rows = np.unique(compute_pair_keys(channels, edges), return_index=True)
        timeouts_s = np.full(len(keys), self._editor.now_s + INTERRUPTION_TIMEOUT_S)
        _, new_rows, old_rows = np.intersect1d(keys, compute_pair_keys(*self._interrupted_pairs), True, True)
        timeouts_s[new_rows] = self._timeouts_s[old_rows]
        self._interrupted_pairs, self._timeouts_s = (channels[rows], edges[rows]), timeouts_s

    def get_deadline_s(self) -> float | None:
        """Return when `expire_interruptions` may next free capacity for a waiting pair."""
        if not (self._has_refused_pair or self._network.state.channels["unserved_count"].any()):
            return None
        times_s = np.append(self._timeouts_s, [self._hold_end_s, self._edge_loss_end_s])
        return float(times_s.min(initial=math.inf, where=np.isfinite(times_s)))

    def expire_interruptions(self) -> bool:
        """Make the pairs whose streams have ended waiting, and return whether held capacity has become free."""
        is_expired = self._timeouts_s <= self._editor.now_s
        self._network.state.flags[select_pairs(self._interrupted_pairs, is_expired)] |= WAITING
        self._interrupted_pairs = select_pairs(self._interrupted_pairs, ~is_expired)
        self._timeouts_s = self._timeouts_s[~is_expired]
        if has_ended := -math.inf < self._hold_end_s <= self._editor.now_s:
            self._hold_end_s, self._former_trees = -math.inf, {}
        if has_loss_ended := -math.inf < self._edge_loss_end_s <= self._editor.now_s:
            self._edge_loss_end_s, self._has_lost_edge[:], self._has_refused_pair = -math.inf, False, False
        return has_ended or has_loss_ended or bool(is_expired.any() and self._hold_end_s > -math.inf)

    def start_hold(self, lost_edges: NDArray[np.intp]) -> None:
        """Precedes a repair. The capacity that it frees stays available to the interrupted streams, for a heal."""
        state, free_kbps = self._network.state, compute_free_kbps(self._network)
        if self._hold_end_s > -math.inf:
            free_kbps = np.minimum(free_kbps, self._spare_kbps)
        if (is_scarce := check_scarce(self._network, free_kbps)).any():
            trees = self.get_former_trees()
            self._router.former_trees |= trees  # This may be the heal.
            self._former_trees = self._router.copy_scarce_trees(self._all_channels) | trees
            self._hold_end_s = self._editor.now_s + INTERRUPTION_TIMEOUT_S
            self._spare_kbps = np.where(is_scarce, free_kbps.clip(0), np.inf)
            channels, columns = np.nonzero(state.flags[:, lost_edges] & (WATCHED | WAITING) == WATCHED)
            self._has_lost_edge[channels, state.nodes["site"][lost_edges[columns]]] = True
            self._edge_loss_end_s = self._hold_end_s if len(channels) else self._edge_loss_end_s

    def get_former_trees(self) -> dict[int, Tree]:
        """Return the site trees that the channels with an interrupted stream had on nearly full trunks."""
        is_held = self._find_held_channels()
        is_held[self._interrupted_pairs[0]] = True  # A new planner has not counted its unserved pairs yet.
        return {channel: tree for channel, tree in self._former_trees.items() if is_held[channel]}

    @contextmanager
    def hold_capacity(self) -> Iterator[None]:
        """Within the block, the capacity that is held for interrupted streams counts as used."""
        if not self._find_held_channels().any():
            yield
            return
        free_kbps = compute_free_kbps(self._network)
        held_kbps = np.where(np.isfinite(self._spare_kbps), free_kbps, 0) - self._spare_kbps
        self._add_used_kbps(held_kbps.clip(0))
        yield
        self._add_used_kbps(-held_kbps.clip(0))

    def hold_capacity_unless_repairing(self) -> AbstractContextManager[None]:
        """For stages that move admitted pairs to make room, which `enforce_order` cannot undo."""
        is_repairing = self._hold_end_s > -math.inf and len(self._find_repairable_pairs(self._all_channels)[0])
        return nullcontext() if is_repairing else self.hold_capacity()

    def lower_join_limits(self, links: Table, old_refusals: Table) -> None:
        """After the loss of an edge, let only the planned channels join on the held resources.

        Its refused viewers retry at other edges, where no refusal binds them, and a node cannot tell them from resumes.
        """
        if self._edge_loss_end_s == -math.inf:
            return
        self._has_refused_pair |= bool(np.isin(old_refusals["resource"], [Resource.TRUNK, Resource.EGRESS]).any())
        if not self._has_refused_pair:
            return
        state, is_held = self._network.state, np.isfinite(self._spare_kbps)
        records = state.links[state.link_indexes[links["source"], links["target"]]]
        is_selected = is_held[records["source"]] | is_held[len(state.nodes) + records["hop"]]
        rows = np.flatnonzero(is_selected & (state.nodes["rank"][records["target"]] < UNUSABLE))  # A heal may follow.
        planned_kbps = np.ceil(records["rate_kbps"][rows].clip(0))
        links["join_limit_kbps"][rows] = np.minimum(links["join_limit_kbps"][rows], planned_kbps)

    def check_kept_refusals(self, refusals: Table, old_refusals: Table) -> NDArray[np.bool_]:
        """Return whether each of `old_refusals` stays in place of the same pair's row of `refusals`.

        Only a refusal for capacity binds an edge. Without it, a waiting pair could join at a heal before the repairs.
        """
        is_kept = (refusals["resource"] == Resource.PATH) & (old_refusals["resource"] >= Resource.TRUNK)
        is_kept &= self._network.state.flags[refusals["channel"], refusals["edge"]] & WAITING != 0
        return np.asarray(is_kept & (is_kept.any() and self._find_held_channels().any()))

    def mark_refusals(self, refusals: Table) -> None:
        """Replace `capacity` by `no_publisher` for waiting pairs. That ends their edges' subscriptions, too."""
        is_marked = (refusals["resource"] >= Resource.TRUNK) & self._demand.is_off_air[refusals["channel"]]
        is_marked &= self._network.state.flags[refusals["channel"], refusals["edge"]] & WAITING != 0
        refusals["resource"][is_marked] = Resource.PUBLISHER
        for field in ("resource_index", "required", "available"):
            refusals[field][is_marked] = 0

    def enforce_order(self, undo_log: UndoLog, channels: NDArray[Any] | None = None) -> bool:
        """Take capacity from waiting pairs for the admitted ones of `channels`, and return whether a route changed.

        By default, this is done for all channels, and also for the held capacity.
        """
        network, demand, state = self._network, self._demand, self._network.state
        pairs = self._find_repairable_pairs(self._all_channels if channels is None else channels)
        is_held = self._find_held_channels() & (channels is None)
        if not (len(pairs[0]) or is_held.any()):
            return False
        short_channels, free_kbps = sort_distinct(pairs[0]), compute_free_kbps(network)
        is_contested = (free_kbps < estimate_required_kbps(network, short_channels).sum()) & (len(short_channels) > 0)
        users = find_resource_users(network, is_contested | (np.isfinite(self._spare_kbps) & is_held.any()))
        users = users[state.channels["is_changed"][users] | demand.is_off_air[users]]
        users = sort_distinct(find_flagged_pairs(network, users, WAITING | ACTIVE)[0])
        if len(users) == 0:
            return False
        all_channels = np.union1d(users, short_channels)
        index, waiting = undo_log.save_channels(all_channels), find_flagged_pairs(network, all_channels, WAITING)
        is_watched = (state.flags[waiting] & WATCHED != 0) & ~demand.is_off_air[waiting[0]]
        is_expected = state.flags[waiting] & EXPECTED != 0
        # The hold applies neither to a higher priority, nor to the viewers of a lost edge who resume at another one.
        is_exempt = self._has_lost_edge[waiting[0], state.nodes["site"][waiting[1]]]
        is_exempt |= is_held.any() and demand.priorities[waiting[0]] > demand.priorities[is_held].max()
        groups = np.select([is_exempt & is_watched, is_expected, is_watched], [0, 1, 2], 3)
        with withhold_pairs(network, waiting):
            self._editor.admit_channels(users)
            indexes = self._former_trees.keys() & short_channels.tolist()
            self._router.former_trees |= {index: self._former_trees[index] for index in indexes}
            self._router.serve_channels(short_channels)
        if not (is_held.any() or (state.flags[pairs] & ACTIVE).any()):
            undo_log.undo_changes(index)
            return False
        self._serve_group(waiting, groups, 0)
        with self.hold_capacity():
            used_kbps = self._get_used_kbps()
            for group in (1, 2, 3):
                self._serve_group(waiting, groups, group)
            self._taken_kbps = (self._get_used_kbps() - used_kbps).clip(0) * is_held.any()
        return True

    def _serve_group(self, pairs: Pairs, groups: NDArray[Any], group: int) -> None:
        with withhold_pairs(self._network, select_pairs(pairs, groups > group)):
            self._router.serve_channels(sort_distinct(pairs[0][groups == group]))

    def _find_held_channels(self) -> NDArray[np.bool_]:
        """Return whether each channel has an interrupted stream for which capacity is held."""
        is_held = np.zeros(len(self._all_channels), np.bool_)
        if self._hold_end_s > -math.inf:
            is_held |= self._has_lost_edge.any(axis=1)
            is_held[self._find_admitted_unserved_pairs(self._all_channels, WATCHED)[0]] = True
        return is_held

    def _find_waiting_pairs(self) -> Pairs:
        has_waiting_pair = self._network.state.flags.max(axis=1) >= WAITING  # It is the highest bit.
        return find_flagged_pairs(self._network, np.flatnonzero(has_waiting_pair), WAITING)

    def _find_repairable_pairs(self, channels: NDArray[Any]) -> Pairs:
        """Return the admitted pairs of `channels` that lack only capacity."""
        pairs = self._find_admitted_unserved_pairs(channels)
        return select_pairs(pairs, self._graph.check_feasible(pairs[0], self._network.state.nodes["site"][pairs[1]]))

    def _find_admitted_unserved_pairs(self, channels: NDArray[Any], mask: int = REQUESTED) -> Pairs:
        pairs = find_unserved_pairs(self._network, channels, mask)
        return select_pairs(pairs, self._network.state.flags[pairs] & WAITING == 0)

    def _record_served_pairs(self, channels: NDArray[Any]) -> None:
        self._network.run_kernel(
            _clear_waiting_flags, len(channels), channels.astype(np.int64), self._demand.is_off_air
        )

    def _get_used_kbps(self) -> NDArray[np.float64]:
        return np.append(self._network.state.nodes["used_kbps"], self._network.state.hops["used_kbps"])

    def _add_used_kbps(self, rates_kbps: NDArray[np.float64]) -> None:
        state = self._network.state
        state.nodes["used_kbps"] += rates_kbps[: len(state.nodes)]
        state.hops["used_kbps"] += rates_kbps[len(state.nodes) :]
