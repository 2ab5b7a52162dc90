"""Takes capacity for viewers whom no route with free capacity can serve: from lower priorities and off-air channels.

An attempt removes the least valuable branches of each full resource, serves the waiting channels, and admits the
removed pairs again by value. What then fits neither its old route nor another is *preempted*: its refusal also ends
running streams. No overlap is kept. The raises of the reservations wait until the nodes have released the capacity.
So a victim with another route moves there as in a transfer, without first waiting for the new path to prove itself.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Table, check_members, compute_pair_keys, compute_table_keys
from relaytree.model.refusal import Resource
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.congestion import CongestionResolver
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.routing.trials import (
    Pairs,
    UndoLog,
    compute_free_kbps,
    estimate_required_kbps,
    select_pairs,
    withhold_pairs,
)
from relaytree.planning.routing.victims import Victims, select_victims
from relaytree.planning.tables.links import remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, EXPECTED, REQUESTED, WAITING, WATCHED, Positions

_MAX_CHANNEL_COUNT, _MAX_TRIAL_COUNT = 40, 8  # Of the waiting channels in one trial, and of the trials in one epoch.
_MAX_ATTEMPT_COUNT = 4  # Of one trial, each with less valuable victims.
_RETRY_INTERVAL_S = 2.0  # Of a channel whose trial has failed, unless more of its pairs wait.
_URGENT_MOVE_DURATION_S = 2.0  # After it, the request that waits for a victim's move has been answered.
_LOWEST_PRIORITY = np.iinfo(np.int64).min


class _Cost(NamedTuple):
    """The result of an attempt. Lower is better."""

    unserved_count: int  # Of the waiting pairs.
    preempted_priority: int  # The highest.
    preempted_viewer_count: int


class Preemption:
    def __init__(
        self, network: Network, demand: Demand, editor: TreeEditor, resolver: CongestionResolver, router: Router
    ) -> None:
        self._network, self._demand, self._editor = network, demand, editor
        self._resolver, self._router = resolver, router
        self._priorities = demand.priorities
        min_priority = self._priorities[~network.is_channel_removed].min(initial=np.iinfo(np.int64).max)
        self.is_enabled = True
        self.can_preempt = self._priorities > min_priority  # By channel.
        # By channel: until when no trial is repeated, and the number of its unserved pairs in the last one.
        self._retry_times_s, self._failed_counts = np.full((2, len(self._priorities)), -math.inf)
        self._preempted_keys: list[NDArray[np.uint32]] = []  # Since the last epoch.
        self._moved_victims: dict[int, tuple[float, Positions]] = {}  # By channel: an expiry time, and the moved nodes.

    def preempt_channels(self) -> bool:
        """Serve the unserved pairs in descending priority, and return whether any route has changed."""
        has_changed, now_s, counts = False, self._editor.now_s, self._network.state.channels["unserved_count"]
        channels = np.flatnonzero((counts > 0) & ((now_s >= self._retry_times_s) | (counts > self._failed_counts)))
        channels = self._select_candidates(channels, is_priority_used=True)
        for _ in range(_MAX_TRIAL_COUNT):
            if len(channels) == 0:
                break
            group, channels = self._split_first_group(channels)
            victims = self._select_victims(group, self._priorities[group[0]])
            if len(victims.channels) == 0:
                continue
            old_routes = self._network.copy_active_routes(victim_channels := np.unique(victims.channels))
            if self._run_trial(group, victims, UndoLog(self._network, self._editor)):
                has_changed = True
                self._record_moves(victim_channels, old_routes)
                channels = np.concatenate([group, channels, victims.channels])
                channels = self._select_candidates(np.unique(channels), is_priority_used=True)
                continue
            self._retry_times_s[group], self._failed_counts[group] = now_s + _RETRY_INTERVAL_S, counts[group]
            if not self.can_preempt[group[0]]:  # In a large shortage, most channels are of this kind.
                break
        return has_changed

    def preempt_for_channels(self, channels: NDArray[Any], is_priority_used: bool, undo_log: UndoLog) -> None:
        """Serve the unserved pairs of `channels`, also if a recent trial has failed."""
        channels = self._select_candidates(channels, is_priority_used)
        for _ in range(_MAX_TRIAL_COUNT):
            if len(channels):
                group, channels = self._split_first_group(channels)
                priority = self._priorities[group[0]] if is_priority_used else _LOWEST_PRIORITY
                if len((victims := self._select_victims(group, priority)).channels):
                    self._run_trial(group, victims, undo_log)

    def get_deadline_s(self) -> float | None:
        """Return when `list_urgent_channels` next omits a channel."""
        return min((expiry_s for expiry_s, _ in self._moved_victims.values()), default=None)

    def list_urgent_channels(self) -> tuple[int, ...]:
        """Return the moving victims whose new links have their rate. Follows the epoch's `issue_reservations`."""
        state, channels = self._network.state, []
        for channel, (expiry_s, nodes) in list(self._moved_victims.items()):
            nodes = nodes[state.flags[channel, nodes] & ACTIVE != 0]
            links = state.link_indexes[state.parents[channel, nodes], nodes]
            if self._editor.now_s >= expiry_s:
                del self._moved_victims[channel]
            elif (state.ledger["limit_kbps"][links] >= state.links["required_kbps"][links]).all():
                channels.append(channel)
        return tuple(channels)

    def _record_moves(self, channels: Positions, old_routes: NDArray[np.uint16]) -> None:
        routes = self._network.copy_active_routes(channels)
        for channel, is_moved in zip(channels.tolist(), (routes != old_routes) & (routes != NO_NODE), strict=True):
            if is_moved.any():
                self._moved_victims[channel] = self._editor.now_s + _URGENT_MOVE_DURATION_S, np.flatnonzero(is_moved)

    def list_event_pairs(self, old_pairs: frozenset[tuple[int, int]]) -> frozenset[tuple[int, int]]:
        """Return `Directives.preempted_event_pairs` of the epoch after `old_pairs`. Precedes `mark_refusals`."""
        if not (old_pairs or self._preempted_keys):
            return old_pairs
        channels = np.array(sorted({event.channel for event in self._demand.active_events}), np.intp)
        channels, edges = find_unserved_pairs(self._network, channels, EXPECTED)
        old_channels, old_edges = np.array(list(old_pairs), np.intp).reshape(-1, 2).T
        keys = np.concatenate([compute_pair_keys(old_edges, old_channels), *self._preempted_keys])
        is_preempted = check_members(compute_pair_keys(edges, channels), keys)
        return frozenset(zip(channels[is_preempted].tolist(), edges[is_preempted].tolist(), strict=True))

    def mark_refusals(self, refusals: Table, old_refusals: Table) -> None:
        """Mark the refusals of the preempted pairs. A pair keeps its mark for as long as it lacks capacity."""
        is_preempted = np.isin(old_refusals["resource"], [Resource.PREEMPTED_TRUNK, Resource.PREEMPTED_EGRESS])
        keys = np.concatenate([compute_table_keys(old_refusals[is_preempted]), *self._preempted_keys])
        is_marked, self._preempted_keys = np.isin(refusals["resource"], [Resource.TRUNK, Resource.EGRESS]), []
        is_marked &= check_members(compute_table_keys(refusals), keys)
        refusals["resource"][is_marked] += Resource.PREEMPTED_TRUNK - Resource.TRUNK

    def _select_candidates(self, channels: NDArray[Any], is_priority_used: bool) -> Positions:
        """Return, by value, those of `channels` that have a publisher, unserved viewers and a possible victim."""
        is_off_air, channels = self._demand.is_off_air, channels if self.is_enabled else channels[:0]
        if not self._network.state.channels["branch_count"][is_off_air].any():
            channels = channels[self.can_preempt[channels] & is_priority_used]
        channels = self._resolver.find_congested_channels(channels[~is_off_air[channels]])
        return self._demand.sort_by_value(np.unique(find_unserved_pairs(self._network, channels, WATCHED)[0]))

    def _split_first_group(self, channels: Positions) -> tuple[Positions, Positions]:
        count = min(np.count_nonzero(self._priorities[channels] == self._priorities[channels[0]]), _MAX_CHANNEL_COUNT)
        return channels[:count], channels[count:]

    def _select_victims(self, channels: Positions, priority: int) -> Victims:
        missing_kbps = estimate_required_kbps(self._network, channels).sum() - compute_free_kbps(self._network)
        return select_victims(self._network, self._demand, missing_kbps, priority)

    def _run_trial(self, channels: Positions, victims: Victims, undo_log: UndoLog) -> bool:
        """Serve more pairs of `channels`, or change nothing. A dearer route is used if it ends fewer viewers."""
        pairs = find_unserved_pairs(self._network, channels, WATCHED)
        best_cost, best_victims = _Cost(len(pairs[0]), _LOWEST_PRIORITY, 0), None
        for _ in range(_MAX_ATTEMPT_COUNT):
            index = undo_log.save_channels(np.union1d(channels, victims.channels))
            lost = self._displace_victims(channels, pairs, victims)
            cost, is_cheaper = self._compute_cost(pairs, lost), victims.ranks < lost.ranks.max(initial=0)
            if cost < best_cost and not is_cheaper.any():
                self._record_preemption(pairs, lost)
                return True
            undo_log.undo_changes(index)
            if cost >= best_cost:
                break
            best_cost, best_victims, victims = cost, victims, victims.select_rows(is_cheaper)
        if best_victims is None:
            return False
        index = undo_log.save_channels(np.union1d(channels, best_victims.channels))
        lost = self._displace_victims(channels, pairs, best_victims)
        if has_gain := self._compute_cost(pairs, lost).unserved_count < len(pairs[0]):  # The search is random.
            self._record_preemption(pairs, lost)
        else:
            undo_log.undo_changes(index)
        return has_gain

    def _compute_cost(self, pairs: Pairs, lost: Victims) -> _Cost:
        flags, rows = self._network.state.flags, np.unique(compute_pair_keys(*lost.pairs), return_index=True)[1]
        channels, edges = lost.channels[rows], lost.edges[rows]
        is_counted = ~self._demand.is_off_air[channels] | (flags[channels, edges] & WAITING == 0)
        return _Cost(
            int(np.count_nonzero(flags[pairs] & ACTIVE == 0)),
            int(self._priorities[channels[is_counted]].max(initial=_LOWEST_PRIORITY)),
            int(self._demand.count_viewers(channels, edges)[is_counted].sum()),
        )

    def _displace_victims(self, channels: Positions, pairs: Pairs, victims: Victims) -> Victims:
        """Serve `pairs` of `channels`, then `victims`, then other unserved pairs. Return the unserved victims."""
        network, editor, victim_channels = self._network, self._editor, np.unique(victims.channels)
        others = find_unserved_pairs(network, np.append(channels, victim_channels), REQUESTED)
        others = select_pairs(others, ~check_members(compute_pair_keys(*others), compute_pair_keys(*pairs)))
        is_full = compute_free_kbps(network) < estimate_required_kbps(network, channels).sum()
        links, node_count = network.links[network.overlaps["link"]], len(network.state.nodes)
        network.overlaps["expiry_s"][is_full[links["source"]] | is_full[node_count + links["hop"]]] = -math.inf
        remove_overlaps(network.state, 0, -math.inf)
        with withhold_pairs(network, others):
            with withhold_pairs(network, victims.pairs):
                editor.admit_saved_channels(victim_channels)
                free_kbps = compute_free_kbps(network)
                is_waiting = network.state.flags[pairs] & WAITING != 0
                with withhold_pairs(network, select_pairs(pairs, is_waiting)):
                    self._router.serve_channels(np.unique(pairs[0][~is_waiting]))
                self._router.serve_channels(np.unique(pairs[0][is_waiting]))
            is_taken = (compute_free_kbps(network) < free_kbps)[victims.resources]
            ranks = np.full(len(self._priorities), -1)
            np.maximum.at(ranks, victims.channels[is_taken], victims.ranks[is_taken])
            victim_channels = victim_channels[np.lexsort((-ranks[victim_channels], ranks[victim_channels] >= 0))]
            editor.admit_channels(victim_channels, is_restoring=True)
            for channel in victim_channels[network.state.channels["unserved_count"][victim_channels] > 0, None]:
                self._router.serve_channels(channel)
        editor.admit_channels(np.unique(others[0]))
        return victims.select_rows(network.state.flags[victims.pairs] & ACTIVE == 0)

    def _record_preemption(self, pairs: Pairs, lost: Victims) -> None:
        flags, is_off_air = self._network.state.flags, self._demand.is_off_air[lost.channels]
        is_idle = is_off_air & (flags[lost.pairs] & WAITING != 0)
        if not (flags[lost.pairs] & WAITING).all():  # No later stage may take the capacity that has cost streams.
            flags[select_pairs(pairs, flags[pairs] & ACTIVE != 0)] &= ~np.uint8(WAITING)
        self._preempted_keys.append(compute_pair_keys(lost.edges, lost.channels)[~is_idle])
        # An open stream without a publisher must end with `capacity`, so its pair waits only after the timeout.
        flags[select_pairs(lost.pairs, ~is_off_air)] |= WAITING
