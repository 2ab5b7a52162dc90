"""Makes the plan agree with the subscriptions that nodes report.

Nodes admit joins and repairs into headroom, and keep a branch until its move has finished. Such an *unplanned* branch
takes capacity that the plan may have given to an *unstarted* one, which the plan has and the nodes lack. Where both
fit, the unplanned branch becomes an overlap. Where they do not, the channels return to their real routes.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan, check_members, compute_pair_keys
from relaytree.model.token_bucket import TokenBucket
from relaytree.planning.demand.demand import Demand
from relaytree.planning.demand.reported_routes import ReportedRoutes, Routes, has_same_indexes
from relaytree.planning.routing.congestion import CongestionResolver
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.floors import hold_floors, release_floors
from relaytree.planning.tables.links import add_overlap, remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    ADMITTED,
    EXPECTED,
    LINK_COUNT,
    NO_LINK,
    REQUESTED,
    STALE,
    WAITING,
    WATCHED,
    Positions,
    State,
    entry_kernel,
    to_int,
)

# Channels times nodes: in one comparison, for which an epoch waits about 20 ms, and on average.
_MAX_ROUTE_COUNT, _ROUTES_PER_S = 150_000, 750_000
# Above this utilization by reservations and requirements, a raise can depend on the end of an unplanned branch.
_SCARCE_UTILIZATION = 0.9
_AMPLE_COPY_COUNT = 32  # A blocked pair waits for no resource that has this many times its rate unreserved.
_MOVE_TIMEOUT_S = 3.0
_OVERLAP_DURATION_S = 0.5  # A blocked viewer joins within it. The next comparison renews an overlap.


class _Branches(NamedTuple):
    channels: Positions
    links: Positions

    def compute_keys(self) -> Positions:
        return self.channels.astype(np.int64) << 32 | self.links


@entry_kernel
def _add_overlaps(state: State, channels: Positions, links: Positions, expiry_s: float) -> None:
    for row, channel_index in enumerate(channels):
        link = state.links[links[row]]
        add_overlap(state, channel_index, to_int(link.source), to_int(link.target), expiry_s)


@entry_kernel
def _find_waits(
    state: State, channels: Positions, nodes: Positions, sums_kbps: Floats, is_scarce: NDArray[np.bool_]
) -> bool:
    """Return whether a link or one of these blocked pairs may wait for the end of an unplanned branch.

    Writes `is_scarce`, which like the three rows of zeros in `sums_kbps` has the nodes and then the hops.
    """
    node_count, is_waiting = len(state.nodes), False
    for index in range(state.counters[LINK_COUNT]):
        link, ledger = state.links[index], state.ledger[index]
        for resource in (to_int(link.source), node_count + link.hop):
            sums_kbps[0, resource] += max(link.required_kbps, ledger.reserved_kbps)
            sums_kbps[1, resource] += max(link.required_kbps, ledger.excess_kbps)
            sums_kbps[2, resource] += max(ledger.excess_kbps - ledger.reserved_kbps, 0.0)
    for resource in range(len(is_scarce)):
        is_node = resource < node_count
        capacity_kbps = (
            state.nodes[resource].egress_kbps if is_node else state.hops[resource - node_count].capacity_kbps
        )
        is_scarce[resource] = sums_kbps[0, resource] > _SCARCE_UTILIZATION * capacity_kbps
        is_waiting |= sums_kbps[1, resource] > capacity_kbps or (is_scarce[resource] and sums_kbps[2, resource] > 0)
        sums_kbps[0, resource] = capacity_kbps - sums_kbps[0, resource] if is_scarce[resource] else math.inf
    for row, channel_index in enumerate(channels):
        node, ample_kbps = nodes[row], _AMPLE_COPY_COUNT * state.channels[channel_index].rate_kbps
        while state.flags[channel_index, node] & ACTIVE and not is_waiting:
            parent = to_int(state.parents[channel_index, node])
            hop_index = state.hop_indexes[state.nodes[parent].site, state.nodes[node].site]
            is_waiting, node = min(sums_kbps[0, parent], sums_kbps[0, node_count + hop_index]) < ample_kbps, parent
    return is_waiting


class Reconciler:
    def __init__(
        self, network: Network, demand: Demand, editor: TreeEditor, resolver: CongestionResolver, router: Router
    ) -> None:
        self._network, self._demand, self._editor = network, demand, editor
        self._resolver, self._router = resolver, router
        self._is_abandoned = np.zeros(len(network.state.channels), np.bool_)  # By channel: a move may fit later.
        self._move_deadline_s = math.inf  # For moves that conflict, but whose abandonment would end streams.
        self._has_added_overlaps = False
        self._route_budget = TokenBucket(0.0, _MAX_ROUTE_COUNT)
        self._route_budget.rate = _ROUTES_PER_S

    def reconcile_routes(self, reports: ReportedRoutes, plan: Plan, has_overdue_pair: bool) -> bool:
        """Compare the routes if a viewer or a link waits for capacity, and return whether any route has changed."""
        if not (reports.has_reports and has_same_indexes(plan, self._network.state)):
            return False
        return self._resolve_conflicts(reports, plan, has_overdue_pair) | self._retry_moves()

    def remove_excess_overlaps(self) -> None:
        """End the overlaps that exceed a capacity. Until this call, they keep other routing steps off their links."""
        if self._has_added_overlaps:
            self._remove_overlaps(self._check_overfull(self._network.overlaps["link"]))
        self._has_added_overlaps = False

    def _retry_moves(self) -> bool:
        """Repeat the abandoned moves that fit, in rounds, because each round frees capacity for the next."""
        network, channels, moved_count = self._network, np.flatnonzero(self._is_abandoned), self._editor.moved_count
        if len(channels) == 0 or self._is_abandoned[network.overlaps["channel"]].any():
            return False
        self._router.serve_channels(channels, is_damaged=True)
        self._is_abandoned &= self._editor.moved_count > moved_count
        return self._editor.moved_count > moved_count

    def _resolve_conflicts(self, reports: ReportedRoutes, plan: Plan, has_overdue_pair: bool) -> bool:
        network, state = self._network, self._network.state
        differences = reports.list_differences(*state.parents.shape)
        blocked_pairs = np.ascontiguousarray(differences[:2, differences[2] == NO_NODE])
        is_scarce = np.zeros(len(state.nodes) + len(state.hops), np.bool_)
        is_waiting = _find_waits(state, blocked_pairs[0], blocked_pairs[1], np.zeros((3, len(is_scarce))), is_scarce)
        congested_channels = self._resolver.find_congested_channels()
        if not (is_waiting or has_overdue_pair or len(congested_channels)):
            self._move_deadline_s = math.inf
            return False
        channels = self._select_channels(differences, congested_channels, plan.epoch)
        release_floors(network)
        routes = reports.compute_routes(network.state, plan, channels, self._demand.is_off_air[channels])
        self._record_streams(channels, routes)
        unstarted = self._list_branches(channels, network.copy_active_routes(channels), routes)
        unplanned = self._list_branches(channels, routes, network.copy_active_routes(channels))
        is_conflicting = self._find_unplanned_pairs(channels, routes).any(axis=1)
        is_added = self._check_resources(is_scarce, unplanned.links) | np.isin(unplanned.links, unstarted.links)
        is_added |= np.isin(unplanned.channels, channels[is_conflicting])
        self._hold_branches(_Branches(unplanned.channels[is_added], unplanned.links[is_added]))
        overlap_count = len(network.overlaps)
        is_finished = ~check_members(self._get_overlaps().compute_keys(), unplanned.compute_keys())
        self._remove_overlaps(is_finished & self._check_overfull(network.overlaps["link"]))
        is_conflicting |= np.isin(channels, unstarted.channels[self._check_overfull(unstarted.links)])
        channels, routes = channels[is_conflicting], routes[is_conflicting]
        old_routes = network.copy_active_routes(channels)
        if len(channels):
            self._adopt_routes(channels, routes)
        else:
            self._move_deadline_s = math.inf
        if len(channels) or len(network.overlaps) < overlap_count:
            hold_floors(network)
            self._resolver.retry_congested_channels()
        hold_floors(network)
        is_changed = (old_routes != network.copy_active_routes(channels)).any(axis=1)
        self._is_abandoned[channels[is_changed]] = True
        return bool(is_changed.any())

    def _record_streams(self, channels: NDArray[Any], routes: Routes) -> None:
        """Admit the pairs that the nodes serve along `routes`, so that no other waiting pair can displace them."""
        flags = self._network.state.flags
        is_served = (routes != NO_NODE) & ~self._demand.is_off_air[channels, None]
        flags[channels, : routes.shape[1]] &= ~(np.uint8(WAITING) * is_served)

    def _select_channels(self, differences: NDArray[np.intp], congested_channels: Positions, epoch: int) -> Positions:
        """Return the channels to compare, by value. In a large network, only those with a reported difference fit."""
        state, (channels, nodes, parents) = self._network.state, differences
        is_blocked = (parents == NO_NODE) & (state.flags[channels, nodes] & ACTIVE != 0)
        priorities = np.random.default_rng(epoch).random(len(state.channels))
        priorities[state.channels["is_changed"]] += 1
        priorities[channels[is_blocked | (parents != NO_NODE)]] += 2
        refused_pairs = find_unserved_pairs(self._network, congested_channels, WATCHED)
        unserved_keys = compute_pair_keys(channels, nodes)[parents == NO_NODE]
        is_served = ~check_members(compute_pair_keys(*refused_pairs), unserved_keys)
        priorities[refused_pairs[0][is_served]] += 4
        count = max(int(self._route_budget.refill_tokens(self._editor.now_s)) // len(state.nodes), 1)
        self._route_budget.tokens -= min(count, len(priorities)) * len(state.nodes)
        return self._demand.sort_by_value(np.sort(np.argsort(-priorities)[:count]))

    def _adopt_routes(self, channels: NDArray[Any], routes: Routes) -> None:
        """Plan `channels` along their real `routes` and extend those, unless that leaves more served pairs out."""
        network, editor, node_count = self._network, self._editor, routes.shape[1]
        snapshot, overlaps = network.create_snapshot(channels), network.overlaps.copy()
        old_count = self._find_unplanned_pairs(channels, routes).sum()
        flags, parents = network.state.flags[channels, :node_count], self._merge_routes(channels, routes)
        is_planned = (flags & ACTIVE != 0) & (flags & REQUESTED != 0)
        is_served = (routes != NO_NODE) & (flags & WATCHED != 0)
        self._remove_overlaps(np.isin(network.overlaps["channel"], channels))
        editor.admit_channels(channels, mask=0)
        network.state.flags[channels] &= ~np.uint8(ADMITTED)
        # An event's reservation is idle at first, and a join that nodes have admitted into it must leave it.
        for is_next in (is_planned & (flags & EXPECTED != 0), is_planned & is_served, is_served):
            self._admit_pairs(channels, parents, is_next, is_restoring=True)
        self._hold_branches(self._list_branches(channels, routes, network.copy_active_routes(channels)))
        self._admit_pairs(channels, parents, is_planned, is_restoring=False)
        hold_floors(network)
        self._router.serve_channels(channels)
        release_floors(network)
        # Real routes above a lowered capacity must end if their moves cannot finish.
        is_expired = editor.now_s >= self._move_deadline_s and self._find_overfull_resources().any()
        if self._find_unplanned_pairs(channels, routes).sum() > old_count and not is_expired:
            self._move_deadline_s = min(self._move_deadline_s, editor.now_s + _MOVE_TIMEOUT_S)
            network.restore_snapshot(snapshot)
            network.overlaps[:] = overlaps

    def _admit_pairs(
        self, channels: NDArray[Any], parents: Routes, is_added: NDArray[np.bool_], is_restoring: bool
    ) -> None:
        """Admit the pairs with `is_added` along `parents`, beside those of the earlier calls."""
        state = self._network.state
        state.flags[channels, : parents.shape[1]] |= np.uint8(ADMITTED) * is_added
        state.parents[channels], state.route_states[channels] = parents, STALE
        self._editor.admit_channels(channels, mask=ADMITTED, is_restoring=is_restoring)

    def _merge_routes(self, channels: NDArray[Any], routes: Routes) -> Routes:
        """Return `routes` and, for the other nodes, the planned ones. A plan has only one source for each site."""
        nodes, sites = self._network.state.nodes, self._network.state.nodes["site"]
        parents = np.where(routes != NO_NODE, routes, self._network.copy_active_routes(channels))
        parent_sites = np.where(nodes["is_edge"], sites, -1).take(parents, mode="clip")
        is_ingress = (parents != NO_NODE) & (parent_sites != sites)
        sources = np.full((len(channels), len(self._network.topology.sites)), NO_NODE)
        for rows, columns in (np.nonzero(is_ingress), np.nonzero(is_ingress & (routes != NO_NODE))):
            sources[rows, sites[columns]] = parents[rows, columns]
        parents[is_ingress & (parents != sources[:, sites])] = NO_NODE
        return parents

    def _find_unplanned_pairs(self, channels: NDArray[Any], routes: Routes) -> NDArray[np.bool_]:
        flags = self._network.state.flags[channels, : routes.shape[1]]
        return np.asarray((routes != NO_NODE) & (flags & (WATCHED | ACTIVE) == WATCHED))

    def _list_branches(self, channels: NDArray[Any], routes: Routes, other_routes: Routes) -> _Branches:
        """Return the branches of `routes` that `other_routes` lacks."""
        rows, nodes = np.nonzero((routes != NO_NODE) & (routes != other_routes))
        links = self._network.state.link_indexes[routes[rows, nodes], nodes].astype(np.int64)
        return _Branches(channels[rows[links != NO_LINK]].astype(np.int64), links[links != NO_LINK])

    def _get_overlaps(self) -> _Branches:
        return _Branches(self._network.overlaps["channel"], self._network.overlaps["link"])

    def _hold_branches(self, branches: _Branches) -> None:
        """Give each of `branches` an overlap, whatever the capacities."""
        is_missing = ~check_members(branches.compute_keys(), self._get_overlaps().compute_keys())
        self._network.reserve_overlaps(int(is_missing.sum()))
        expiry_s, self._has_added_overlaps = self._editor.now_s + _OVERLAP_DURATION_S, True
        _add_overlaps(self._network.state, branches.channels[is_missing], branches.links[is_missing], expiry_s)

    def _remove_overlaps(self, is_removed: NDArray[np.bool_]) -> None:
        self._network.overlaps["expiry_s"][is_removed] = -math.inf
        remove_overlaps(self._network.state, 0, -math.inf)

    def _find_overfull_resources(self) -> NDArray[np.bool_]:
        """Return whether the links of each node, and then of each hop, require more than its capacity."""
        nodes, hops = self._network.state.nodes, self._network.state.hops
        is_node_full = nodes["used_kbps"] - nodes["floor_kbps"] > nodes["egress_kbps"]
        return np.append(is_node_full, hops["used_kbps"] - hops["floor_kbps"] > hops["capacity_kbps"])

    def _check_overfull(self, rows: NDArray[Any]) -> NDArray[np.bool_]:
        return self._check_resources(self._find_overfull_resources(), rows)

    def _check_resources(self, is_selected: NDArray[np.bool_], rows: NDArray[Any]) -> NDArray[np.bool_]:
        """Return whether the sender or the hop of each of these links `is_selected`."""
        links, node_count = self._network.links, len(self._network.state.nodes)
        return np.asarray(is_selected[links["source"][rows]] | is_selected[node_count + links["hop"][rows]])
