"""Extends the floors that senders measure to all links, and moves channels off resources that cannot hold them.

A sender measures a link only after a burst has delayed its frames. Correlation is a property of the channels, so what
many links have measured also holds for new links, and for those that have not had their burst yet.
See journal/measured-loads.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.capacity.link_rates import MAX_ROUTED_FLOOR_SHARE
from relaytree.planning.capacity.reservations import ReportedRates, tabulate_rates
from relaytree.planning.lanes.layout import LaneLayout
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.steiner.graph import Floats, Tree
from relaytree.planning.tables.floors import hold_floors
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import Indexes

# Of the links' floor shares, weighted by mean rate. Independent channels have floors on a few percent of the traffic.
_COMMON_QUANTILE = 0.7
# Copies of a feed are most concentrated on the links of their origin. Other links get this part of their floor share.
_ORIGIN_SHARE_FACTOR = 0.5
# Other trunks make a tree deeper, so channels leave a trunk only if it holds less than this share of its floors.
_MIN_TRUNK_FLOOR_SHARE, _TARGET_UTILIZATION = 0.75, 0.95
# Moves that do not fit beside their old branches take several rounds, which must end before the third late keyframe.
_ROUND_DURATION_S, _RETRY_INTERVAL_S = 0.5, 2.5
_RELAY_FLOOR_SHARE = 0.85  # The rest fits the egress that a lane's relay leaves free, and saves hops.
_BATCH_SIZE = 100  # Trees that see the same loads.


def _select_common_share(shares: Floats, weights: Floats) -> float:
    rows = np.flatnonzero(shares * weights)
    rows = rows[np.argsort(-shares[rows])]
    index = np.searchsorted(np.cumsum(weights[rows]), (1 - _COMMON_QUANTILE) * weights.sum())
    return float(np.append(shares[rows], 0)[index])


class LinkFloors:
    """A link's *floor share* is the rate that its floor adds to the sizing rule, divided by its mean rate."""

    def __init__(self, network: Network, editor: TreeEditor, router: Router, lanes: LaneLayout) -> None:
        self._network, self._editor, self._router, self._lanes = network, editor, router, lanes
        self.common_share = 0.0  # The least floor share of every link.
        self._round_end_s = self._retry_time_s = self._trunk_round_s = -math.inf
        self._is_unrelieved = np.zeros(len(network.floor_kbps), np.bool_)  # By resource: the last round moved nothing.
        self._rng = np.random.default_rng(0)

    def set_reported_floors(self, floor_kbps: ReportedRates, request_kbps: ReportedRates) -> None:
        """Update `common_share` and `Network.floor_kbps`. `request_kbps` has the limits that late links request."""
        network, links = self._network, self._network.links
        self.common_share = network.floor_kbps[:] = 0.0
        if floor_kbps:
            limits_kbps, mean_kbps = network.state.ledger["limit_kbps"][: len(links)], self._sum_mean_rates()
            full_shares, granted_shares = (
                (rates_kbps - links["required_kbps"]).clip(0) / links["rate_kbps"].clip(1)
                for rates_kbps in (tabulate_rates(network, floor_kbps), limits_kbps)
            )
            shares = full_shares.clip(max=MAX_ROUTED_FLOOR_SHARE)
            origin_share = _select_common_share(shares, mean_kbps * ~network.state.nodes["is_edge"][links["source"]])
            self.common_share = max(_select_common_share(shares, mean_kbps), _ORIGIN_SHARE_FACTOR * origin_share)
            if self._editor.now_s >= self._retry_time_s:  # A link that is late with its routed floor requires the rest.
                is_routed = granted_shares >= _MIN_TRUNK_FLOOR_SHARE * MAX_ROUTED_FLOOR_SHARE
                is_late = tabulate_rates(network, request_kbps) > limits_kbps
                shares = np.where(is_routed & is_late, full_shares, shares)
            network.floor_kbps[:] = self._sum_by_resource(shares.clip(self.common_share) * mean_kbps)
        self._lanes.floor_share = _RELAY_FLOOR_SHARE * self.common_share
        hold_floors(network)

    def compute_floors_kbps(self, floor_kbps: ReportedRates) -> Floats:
        """Return each link's floor: that of `floor_kbps`, or of `common_share` for its current channels."""
        floors_kbps, links = tabulate_rates(self._network, floor_kbps), self._network.links
        if self.common_share == 0:
            return floors_kbps
        return np.asarray(np.maximum(floors_kbps, links["required_kbps"] + self.common_share * links["rate_kbps"]))

    def displace_channels(self) -> None:
        """Run one round of moves off the overfull resources, if one is due. The move limit does not apply."""
        network, editor = self._network, self._editor
        if editor.now_s < self._round_end_s:
            return
        if editor.now_s >= self._trunk_round_s and self.common_share == 0:
            has_failed = not self._router.leave_full_trunks(self._rng)
            self._trunk_round_s = editor.now_s + (_RETRY_INTERVAL_S if has_failed else _ROUND_DURATION_S)
        network.are_floors_held, kept_shares = True, self._compute_kept_shares()
        if not ((kept_shares < 1) & ~(self._is_unrelieved & (editor.now_s < self._retry_time_s))).any():
            return
        self._round_end_s, self._retry_time_s = editor.now_s + _ROUND_DURATION_S, editor.now_s + _RETRY_INTERVAL_S
        (node_shares, trunk_shares), moved_count = np.split(kept_shares, [len(network.state.nodes)]), editor.moved_count
        edges, trunks = np.flatnonzero(node_shares < 1), np.flatnonzero(trunk_shares < 1)
        is_rerouted, is_moving = np.zeros((2, len(network.state.channels)), np.bool_)
        for trunk in trunks[:, None]:
            is_rerouted[self._select_rest(network.find_channels_on(edges[:0], trunk), trunk_shares[trunk[0]])] = True
        proposals, added_kbps = self._propose_trees(np.flatnonzero(is_rerouted))
        if network.state.channels["follows_lane"].any():
            # A full gateway must also feed the further relays of its lane.
            network.are_floors_held, is_moving = False, self._lanes.relieve_relays(added_kbps)
            is_moving[network.find_channels_on(edges, trunks[:0])] = True
        else:
            for edge in edges[:, None]:
                is_moving[self._select_rest(network.find_channels_on(edge, trunks[:0]), node_shares[edge[0]])] = True
        hold_floors(network)
        self._router.refine_relays(np.flatnonzero(is_moving & ~is_rerouted))
        for channels, trees in proposals:
            editor.apply_trees(channels, trees, move_cost=0.0)
        self._is_unrelieved = (kept_shares < 1) & (editor.moved_count == moved_count)
        network.are_floors_held |= editor.moved_count == moved_count

    def _propose_trees(self, channels: NDArray[np.intp]) -> tuple[list[tuple[Indexes, Tree]], Floats]:
        """Return batches of `channels` with their new site trees, and the change of the mean rates by [lane, trunk]."""
        state, proposals = self._network.state, []
        added_kbps, floor_kbps = np.zeros(state.lane_senders.shape), self._network.floor_kbps.copy()
        for start in range(0, len(channels), _BATCH_SIZE):
            batch = self._editor.describe_channels(channels[start : start + _BATCH_SIZE])
            trees, records = self._router.propose_shallow_trees(batch), state.channels[batch.channels, None]
            old_kbps = added_kbps.sum(axis=0)
            np.add.at(added_kbps, (records["lane"], trees), records["rate_kbps"])
            np.subtract.at(added_kbps, (records["lane"], batch.trees), records["rate_kbps"])
            # The next batch sees this one's load on the trunks, and on the sites that send it.
            hop_kbps = (1 + self.common_share) * (added_kbps.sum(axis=0) - old_kbps)
            self._network.floor_kbps[len(state.nodes) :] += hop_kbps
            senders = state.lane_senders[0].clip(max=len(state.nodes))
            self._network.floor_kbps[: len(state.nodes)] += np.bincount(senders, hop_kbps, len(state.nodes) + 1)[:-1]
            proposals.append((batch.channels, trees))
        self._network.floor_kbps = floor_kbps
        return proposals, added_kbps[:, : len(self._network.trunks)]

    def _compute_kept_shares(self) -> Floats:
        """Return the share of its channels that each resource should keep; 1 unless it is overfull."""
        network, links, nodes = self._network, self._network.links, self._network.state.nodes
        if not network.floor_kbps.any():
            return np.ones(len(network.floor_kbps))
        rule_kbps = self._sum_by_resource(links["required_kbps"] * self._sum_mean_rates() / links["rate_kbps"].clip(1))
        capacities_kbps = np.append(nodes["egress_kbps"], network.state.hops["capacity_kbps"])
        weights = np.append(nodes["is_edge"], np.full(len(network.state.hops), _MIN_TRUNK_FLOOR_SHARE))
        is_overfull = weights * network.floor_kbps > (capacities_kbps - rule_kbps).clip(0)
        return np.where(is_overfull, _TARGET_UTILIZATION * capacities_kbps / (rule_kbps + network.floor_kbps + 1), 1)

    def _select_rest(self, channels: NDArray[np.intp], kept_share: float) -> NDArray[np.intp]:
        return self._rng.permutation(channels)[math.floor(kept_share * len(channels)) :]

    def _sum_mean_rates(self) -> Floats:
        """Return each link's mean rate without the old branches of moves."""
        links, overlaps = self._network.links, self._network.overlaps
        return np.asarray(links["rate_kbps"] - np.bincount(overlaps["link"], overlaps["rate_kbps"], len(links))).clip(0)

    def _sum_by_resource(self, rates_kbps: Floats) -> Floats:
        """Return the sums of the links' `rates_kbps` by sender, followed by those by hop."""
        links, state = self._network.links, self._network.state
        node_kbps = np.bincount(links["source"], rates_kbps, len(state.nodes))
        return np.append(node_kbps, np.bincount(links["hop"], rates_kbps, len(state.hops))).astype(np.float64)
