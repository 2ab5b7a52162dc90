"""Chooses each lane's gateway in each site, and further relays where the gateway's egress is too small."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import RESERVE_RELAY, STANDBY, State

# A local tree is built for the first utilization of its relays' egress, and again when one exceeds the second. It loses
# a relay when the others would stay below the third. The rest of an egress is for busy scenes, joins, moves and replay.
TARGET_UTILIZATION, _MAX_UTILIZATION, _MERGE_UTILIZATION = 0.79, 0.87, 0.66
# A node relays a lane only if it can send this multiple of what it receives, or if no node of its site can.
_MIN_FAN_OUT = 2.0


class LaneRates(NamedTuple):
    """The expected requirements of each lane's links."""

    edge_kbps: Floats  # [lane, node]: of the link into an edge that does not relay the lane.
    relay_kbps: Floats  # [lane, site]: of the link into one that does.
    trunk_kbps: Floats  # [lane, trunk]


def find_broken_relays(state: State, lane_count: int) -> NDArray[np.bool_]:
    """Return whether each [lane, node] is an edge without a parent, or below or at a relay that may not relay."""
    parents, can_relay = state.lane_parents[:lane_count], state.nodes["rank"] <= RESERVE_RELAY
    is_broken = np.where(parents == INGRESS, ~can_relay, (parents == NO_NODE) | ~can_relay.take(parents, mode="clip"))
    lanes, trunks = np.nonzero(state.lane_senders[:lane_count] < INGRESS)
    senders = state.lane_senders[lanes, trunks]
    is_broken[lanes, senders] |= ~can_relay[senders]
    return np.asarray(is_broken & state.nodes["is_edge"])


def _assign_links(
    link_kbps: Floats,
    standby_count: int,
    budgets_kbps: Floats,
    is_old_source: NDArray[np.bool_],
    is_added: NDArray[np.bool_],
) -> NDArray[np.intp]:
    """Return the index of each link's relay. `is_old_source` is by [relay, link], and relay 0 is the gateway.

    The first `standby_count` links leave the gateway, and the next ones feed the other relays. A move requires capacity
    beside the old link, so a link keeps its source if that fits, and the relays that join a tree feed each other.
    """
    positions, free_kbps = (
        np.zeros(len(link_kbps), np.intp),
        budgets_kbps * max(link_kbps.sum() / budgets_kbps.sum(), 1),
    )
    if len(free_kbps) == 1:
        return positions
    free_kbps[0] -= link_kbps[:standby_count].sum()
    end = standby_count + len(free_kbps) - 1
    for relay, link in enumerate(range(standby_count, end), 1):
        keys = (
            ~is_added[:relay],
            ~is_old_source[:relay, link] | is_added[relay],
            free_kbps[:relay] < link_kbps[link] / 2,
        )
        positions[link] = np.lexsort(keys)[0]
        free_kbps[positions[link]] -= link_kbps[link]
    link_kbps, is_old_source = link_kbps[end:], is_old_source[:, end:]
    is_kept = is_old_source & (np.cumsum(is_old_source * link_kbps, axis=1) - link_kbps / 2 <= free_kbps[:, None])
    moved_kbps, limits_kbps = link_kbps * ~is_kept.any(axis=0), np.cumsum((free_kbps - is_kept @ link_kbps).clip(0))
    new_positions = np.searchsorted(limits_kbps, np.cumsum(moved_kbps) - moved_kbps / 2).clip(max=len(free_kbps) - 1)
    positions[end:] = np.where(is_kept.any(axis=0), is_kept.argmax(axis=0), new_positions)
    return positions


class LaneRelays:
    """One update of `lane_gateways`, `lane_parents` and `lane_senders`. It keeps every local tree that still fits."""

    def __init__(self, network: Network, rates: LaneRates, floor_share: float = 0.0) -> None:
        """`rates` include `floor_share` times the mean rates, which takes egress but no CPU time."""
        state, lane_count = network.state, len(rates.edge_kbps)
        self._rates, self._nodes, self._sites = rates, state.nodes, state.nodes["site"].copy()
        self._gateways, self._parents = state.lane_gateways[:lane_count], state.lane_parents[:lane_count]
        self._senders = state.lane_senders[:lane_count, : len(network.trunks)]
        self._egress_kbps = state.nodes["egress_kbps"].clip(
            max=(1 + floor_share) * state.nodes["preferred_kbps"] / TARGET_UTILIZATION
        )
        self._can_relay = state.nodes["is_edge"] & (state.nodes["rank"] <= RESERVE_RELAY)
        self._is_broken = find_broken_relays(state, lane_count)
        self._site_edges = np.split(state.site_edges, state.site_offsets[1:-1])
        trunks = np.argsort(network.trunks["source_site"], kind="stable")
        offsets = np.searchsorted(network.trunks["source_site"][trunks], np.arange(1, len(self._site_edges)))
        self._site_trunks = np.split(trunks, offsets)
        self._is_relay, self._loads_kbps = np.zeros(self._parents.shape, np.bool_), np.zeros(self._parents.shape)
        for lane in range(lane_count):
            self._sum_loads(lane)

    def update_relays(self, is_optimizing: bool) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return whether each [lane, site] has a new local tree, and whether it has one because a relay had too much.

        With `is_optimizing`, gateways are also spread evenly again, and relays that are not required are removed.
        """
        old_parents, is_changed = self._parents.copy(), np.zeros(self._gateways.shape, np.bool_)
        is_full = self._loads_kbps.sum(axis=0) > _MAX_UTILIZATION * self._egress_kbps
        is_overloaded = self._sum_by_site(self._is_relay & is_full) > 0
        is_due = is_overloaded | (self._sum_by_site(self._is_broken) > 0)
        if is_optimizing:
            is_due |= self._find_mergeable_trees()
            is_overloaded |= self._release_crowded_gateways()
            is_due |= is_overloaded
        for site in np.flatnonzero(is_due.any(axis=0)).tolist():
            edges, trunks, lanes = self._site_edges[site], self._site_trunks[site], np.flatnonzero(is_due[:, site])
            old_senders = self._senders[:, trunks]
            for lane in lanes.tolist():
                self._select_gateway(lane, site)
            if self._rates.relay_kbps[:, site].any() or self._rates.trunk_kbps[:, trunks].any():
                for lane in lanes.tolist():
                    self._build_tree(lane, site)
            else:
                gateways = self._senders[:, trunks] = self._gateways[:, site, None]
                self._parents[:, edges] = np.where(edges == gateways, INGRESS, gateways)
            is_changed[:, site] = (self._parents[:, edges] != old_parents[:, edges]).any(axis=1)
            is_changed[:, site] |= (self._senders[:, trunks] != old_senders).any(axis=1)
        return is_changed, is_changed & is_overloaded

    def _sum_loads(self, lane: int) -> None:
        parents, senders, node_count = self._parents[lane], self._senders[lane], len(self._sites)
        self._is_relay[lane, parents[parents < INGRESS]] = self._is_relay[lane, senders[senders < INGRESS]] = True
        self._is_relay[lane, parents == INGRESS] = True
        rates = self._rates
        node_kbps = np.where(self._is_relay[lane], rates.relay_kbps[lane, self._sites], rates.edge_kbps[lane])
        for sources, rates_kbps in ((parents, node_kbps), (senders, rates.trunk_kbps[lane])):
            self._loads_kbps[lane] += np.bincount(sources.clip(max=node_count), rates_kbps, node_count + 1)[:-1]

    def _sum_by_site(self, values: NDArray[Any]) -> Floats:
        return np.array([np.bincount(self._sites, row, len(self._site_edges)) for row in values], np.float64)

    def _find_mergeable_trees(self) -> NDArray[np.bool_]:
        counts, egress_kbps = self._sum_by_site(self._is_relay), self._sum_by_site(self._is_relay * self._egress_kbps)
        loads_kbps = self._sum_by_site(self._is_relay * self._loads_kbps.sum(axis=0)) - self._rates.relay_kbps
        return np.asarray((counts > 1) & (loads_kbps * counts <= _MERGE_UTILIZATION * egress_kbps * (counts - 1)))

    def _release_crowded_gateways(self) -> NDArray[np.bool_]:
        """Remove the gateway of each lane that an edge with two lanes less could take, and return those lanes."""
        is_released = np.zeros(self._gateways.shape, np.bool_)
        lane_counts = self._is_relay.sum(axis=0)
        for site in np.unique(self._sites[(self._parents == INGRESS).sum(axis=0) > 1]).tolist():
            for lane in reversed(range(len(self._gateways))):
                gateway = self._gateways[lane, site]
                if (
                    gateway == NO_NODE
                    or lane_counts[gateway] < 2
                    or not len(edges := self._list_candidates(lane, site))
                ):
                    continue
                if lane_counts[edges].min() + 2 <= lane_counts[gateway]:
                    lane_counts[edges[lane_counts[edges].argmin()]] += 1
                    lane_counts[gateway] -= 1
                    is_released[lane, site], self._gateways[lane, site] = True, NO_NODE
                    self._is_relay[lane, gateway], self._loads_kbps[lane, gateway] = False, 0
        return is_released

    def _list_candidates(self, lane: int, site: int) -> NDArray[np.int32]:
        edges = self._site_edges[site]
        edges = edges[self._can_relay[edges]]
        min_kbps = _MIN_FAN_OUT * self._rates.relay_kbps[lane, site] / TARGET_UTILIZATION
        egress_kbps = self._egress_kbps[edges]
        return np.asarray(edges[egress_kbps >= min(max(min_kbps, 1), egress_kbps.max(initial=0))])

    def _select_gateway(self, lane: int, site: int) -> None:
        """Replace a gateway that is missing or unavailable by the edge that relays the fewest lanes."""
        gateway = self._gateways[lane, site]
        if gateway != NO_NODE and self._can_relay[gateway]:
            return
        edges, self._gateways[lane, site] = self._list_candidates(lane, site), NO_NODE
        if len(edges):
            gateway = edges[np.lexsort((-self._egress_kbps[edges], self._is_relay[:, edges].sum(axis=0)))[0]]
            self._gateways[lane, site], self._is_relay[lane, gateway] = gateway, True

    def _build_tree(self, lane: int, site: int) -> None:
        """Divide the lane's outgoing links in `site` among the fewest relays, which form a breadth-first tree."""
        rates, edges, trunks = self._rates, self._site_edges[site], self._site_trunks[site]
        gateway = self._gateways[lane, site]
        self._loads_kbps[lane, edges] = 0
        if gateway == NO_NODE:
            self._parents[lane, edges] = self._senders[lane, trunks] = NO_NODE
            return
        relays, budgets_kbps = self._select_relays(lane, site)
        is_added = ~self._is_relay[lane, relays] & (self._parents[lane, gateway] == INGRESS)
        self._is_relay[lane, edges] = False
        self._is_relay[lane, relays] = True
        # Joins reach a standby from its primary parent, which must have every channel that the site has.
        is_standby = self._nodes["rank"][edges] == STANDBY
        first_nodes = np.append(edges[is_standby], relays[1:])
        last_nodes = edges[~is_standby & ~self._is_relay[lane, edges]]
        first_kbps = np.where(self._is_relay[lane, first_nodes], rates.relay_kbps[lane, site], 0)
        first_kbps = np.maximum(first_kbps, rates.edge_kbps[lane, first_nodes])
        link_kbps = np.concatenate([first_kbps, rates.trunk_kbps[lane, trunks], rates.edge_kbps[lane, last_nodes]])
        old_sources = self._parents[lane, first_nodes], self._senders[lane, trunks], self._parents[lane, last_nodes]
        is_old_source = np.concatenate(old_sources) == relays[:, None]
        positions = _assign_links(link_kbps, int(is_standby.sum()), budgets_kbps, is_old_source, is_added)
        sources = relays[positions]
        self._parents[lane, first_nodes], self._senders[lane, trunks], self._parents[lane, last_nodes] = np.split(
            sources, [len(first_nodes), len(first_nodes) + len(trunks)]
        )
        self._parents[lane, gateway] = INGRESS
        self._loads_kbps[lane, relays] = np.bincount(positions, link_kbps, len(relays))

    def _select_relays(self, lane: int, site: int) -> tuple[NDArray[Any], Floats]:
        """Return the gateway and the further relays, and the rate that each can send."""
        rates, gateway, feed_kbps = self._rates, self._gateways[lane, site], self._rates.relay_kbps[lane, site]
        required_kbps = rates.edge_kbps[lane, self._site_edges[site]].sum() - rates.edge_kbps[lane, gateway]
        required_kbps += rates.trunk_kbps[lane, self._site_trunks[site]].sum()
        gateway_kbps = TARGET_UTILIZATION * self._egress_kbps[gateway] - self._loads_kbps[:, gateway].sum()
        if required_kbps <= gateway_kbps:
            return np.array([gateway]), np.ones(1)
        edges = self._list_candidates(lane, site)
        budgets_kbps = TARGET_UTILIZATION * self._egress_kbps[edges] - self._loads_kbps[:, edges].sum(axis=0)
        gains_kbps = budgets_kbps - feed_kbps + rates.edge_kbps[lane, edges]
        # A relay of two lanes would double the failure spare of the edges that it feeds with both.
        is_old = self._is_relay[lane, edges]
        order = np.lexsort((-gains_kbps, ~is_old, self._is_relay[:, edges].sum(axis=0) - is_old))
        order = order[(gains_kbps[order] > 0) & (budgets_kbps[order] > 0) & (edges[order] != gateway)]
        order = order[: np.searchsorted(np.cumsum(gains_kbps[order]), required_kbps - gateway_kbps) + 1]
        return np.append(gateway, edges[order]), np.append(max(gateway_kbps, 1), budgets_kbps[order])
