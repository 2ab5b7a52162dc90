"""Gives the capacity of channels with a lower `priority` to viewers whom no route with free capacity can serve.

A trial removes the least valuable channels of each full resource, serves the waiting ones, and admits the removed ones
again by value. What then fits neither its old route nor another is *preempted*: its refusal also ends running streams.
No overlap is kept. The raises of the reservations wait until the nodes have released the capacity.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Table, check_members, compute_pair_keys, compute_table_keys
from relaytree.model.refusal import Resource
from relaytree.model.sizing import LOAD_FIELDS, compute_required_kbps
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.congestion import CongestionResolver
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.links import remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, ADMITTED, REQUESTED, WATCHED, Positions

_MAX_CHANNEL_COUNT, _MAX_TRIAL_COUNT = 40, 8  # Of the waiting channels in one trial, and of the trials in one epoch.
_QUEUE_DELAY_MS = 20.0  # A new branch is assumed to require the rate for this short queue.
_RETRY_INTERVAL_S = 2.0  # Of a channel whose trial has failed, unless more of its pairs wait.


class Preemption:
    def __init__(
        self, network: Network, demand: Demand, editor: TreeEditor, resolver: CongestionResolver, router: Router
    ) -> None:
        self._network, self._demand, self._editor = network, demand, editor
        self._resolver, self._router = resolver, router
        self._priorities = demand.priorities
        self._min_priority = self._priorities[~network.is_channel_removed].min(initial=np.iinfo(np.int64).max)
        # By channel: until when no trial is repeated, and the number of its unserved pairs in the last one.
        self._retry_times_s, self._failed_counts = np.full((2, len(self._priorities)), -math.inf)
        self._preempted_keys: list[NDArray[np.uint32]] = []  # Since the last epoch.

    def preempt_channels(self) -> bool:
        """Serve the waiting pairs in descending priority, and return whether any route has changed."""
        has_changed, now_s = False, self._editor.now_s
        for _ in range(_MAX_TRIAL_COUNT):
            counts = self._network.state.channels["unserved_count"]
            is_due = (self._priorities > self._min_priority) & (counts > 0)
            is_due &= (now_s >= self._retry_times_s) | (counts > self._failed_counts)
            channels = self._resolver.find_congested_channels(np.flatnonzero(is_due))
            channels = self._demand.sort_by_value(np.unique(find_unserved_pairs(self._network, channels, WATCHED)[0]))
            if len(channels) == 0:
                break
            channels = channels[self._priorities[channels] == self._priorities[channels[0]]][:_MAX_CHANNEL_COUNT]
            if self._run_trial(channels):
                has_changed = True
            else:
                self._retry_times_s[channels], self._failed_counts[channels] = (
                    now_s + _RETRY_INTERVAL_S,
                    counts[channels],
                )
        return has_changed

    def mark_refusals(self, refusals: Table, old_refusals: Table) -> None:
        """Mark the refusals of the preempted pairs. A pair keeps its mark for as long as it lacks capacity."""
        old_keys = compute_table_keys(old_refusals[old_refusals["resource"] >= Resource.PREEMPTED_TRUNK])
        keys, self._preempted_keys = np.concatenate([old_keys, *self._preempted_keys]), []
        is_marked = np.isin(refusals["resource"], [Resource.TRUNK, Resource.EGRESS])
        is_marked &= check_members(compute_table_keys(refusals), keys)
        refusals["resource"][is_marked] += Resource.PREEMPTED_TRUNK - Resource.TRUNK

    def _run_trial(self, channels: Positions) -> bool:
        network, editor, records = self._network, self._editor, self._network.state.channels
        loads = records[list(LOAD_FIELDS)][channels].tolist()
        required_kbps = sum(
            compute_required_kbps(rate, burst, variance, _QUEUE_DELAY_MS) for rate, burst, variance in loads
        )
        nodes, hops = network.state.nodes, network.state.hops
        free_kbps = np.append(nodes["egress_kbps"] - nodes["used_kbps"], hops["capacity_kbps"] - hops["used_kbps"])
        victims = self._select_victims(required_kbps - free_kbps, self._priorities[channels[0]])
        if len(victims) == 0:
            return False
        snapshot, overlaps = network.create_snapshot(np.append(channels, victims)), network.overlaps.copy()
        moved_counts, served_count = (
            (editor.moved_count, editor.moved_trunk_count),
            records["served_count"][channels].sum(),
        )
        parents, was_served = network.state.parents[victims], self._check_served(victims)
        links, is_full = network.links[overlaps["link"]], free_kbps < required_kbps
        network.overlaps["expiry_s"][is_full[links["source"]] | is_full[len(nodes) + links["hop"]]] = -math.inf
        remove_overlaps(network.state, 0, -math.inf)
        editor.admit_channels(victims, mask=0)
        self._router.serve_channels(channels)
        if network.state.channels["served_count"][channels].sum() <= served_count:
            network.restore_snapshot(snapshot)
            network.overlaps[:], (editor.moved_count, editor.moved_trunk_count) = overlaps, moved_counts
            return False
        network.state.flags[victims] = (
            network.state.flags[victims] & ~np.uint8(ADMITTED) | np.uint8(ADMITTED) * was_served
        )
        editor.restore_routes(victims, parents, mask=ADMITTED, is_restoring=True)
        self._router.serve_channels(victims)
        rows, edges = np.nonzero(was_served & ~self._check_served(victims))
        self._preempted_keys.append(compute_pair_keys(edges, victims[rows]))
        return True

    def _select_victims(self, missing_kbps: NDArray[np.float64], priority: int) -> Positions:
        """Return, by value, the least valuable channels below `priority` that free `missing_kbps` of each resource."""
        network, state = self._network, self._network.state
        sites, victims = state.nodes["site"], []
        channels = network.find_channels_on(*map(np.flatnonzero, np.split(missing_kbps > 0, [len(sites)])))
        for channel in self._demand.sort_by_value(channels[self._priorities[channels] < priority])[::-1].tolist():
            targets = np.flatnonzero((routes := network.copy_active_routes(channel)) != NO_NODE)
            resources = np.append(
                routes[targets], len(sites) + state.hop_indexes[sites[routes[targets]], sites[targets]]
            )
            if (missing_kbps[resources] > 0).any():
                np.subtract.at(missing_kbps, resources, state.channels["rate_kbps"][channel])
                victims.append(channel)
        return np.array(victims[::-1], np.int64)

    def _check_served(self, channels: NDArray[Any]) -> NDArray[np.bool_]:
        flags = self._network.state.flags[channels]
        return np.asarray((flags & ACTIVE != 0) & (flags & REQUESTED != 0))
